package auth

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/token"
	"github.com/fedsearch/fedsearch/internal/service/auth/authtest"
)

// reloadGrants returns the authenticator that follows previous after a reload.
func reloadGrants(t *testing.T, previous *OIDC, grants map[string][]string) *OIDC {
	t.Helper()
	settings := previous.settings
	settings.Grants = grants
	ring, err := token.ParseKeyRing([]byte(token.GenerateKey()))
	require.NoError(t, err)
	next, err := NewOIDC(settings, previous.provider, ring, sourceNames)
	require.NoError(t, err)
	next.cookies = previous.cookies
	return next
}

// signInBrowser returns a request with a new session cookie.
func signInBrowser(t *testing.T, authenticator *OIDC) *http.Request {
	t.Helper()
	recorder := httptest.NewRecorder()
	require.Nil(t, authenticator.FinishSignIn(recorder, requestCallback(t, authenticator, "")))
	return newCookieRequest("/", getLastCookie(t, recorder))
}

func requireIdentity(t *testing.T, authenticator *OIDC, request *http.Request) Identity {
	t.Helper()
	identity, problem := authenticator.Authenticate(request)
	require.Nil(t, problem)
	return identity
}

func TestSessionFollowsAGrantBetweenItsGroups(t *testing.T) {
	provider := authtest.StartProvider(t)
	provider.SignInClaims = authtest.Claims{"sub": "u1", "groups": []string{"support", "legal", "legal-new"}}
	authenticator := newTestOIDC(t, provider)
	request := signInBrowser(t, authenticator)

	moved := reloadGrants(t, authenticator, map[string][]string{"legal-new": {"mail-*"}, "support": {"tickets"}})
	assert.Equal(t, sourceNames, listReadableSources(requireIdentity(t, moved, request)))

	removed := reloadGrants(t, authenticator, map[string][]string{"other": {"*"}})
	identity := requireIdentity(t, removed, request)
	assert.Empty(t, listReadableSources(identity))
	assert.Contains(t, identity.DenialReason, "which holds: support, legal, legal-new")

	identity = requireIdentity(t, moved, signInBrowser(t, removed))
	assert.Equal(t, sourceNames, listReadableSources(identity))
	assert.Empty(t, identity.DenialReason)
}

func TestSessionOfAUserInManyGroups(t *testing.T) {
	for _, counts := range []struct{ groups, granted int }{{60, 60}, {60, 2}, {3000, 2000}} {
		t.Run(fmt.Sprint(counts), func(t *testing.T) {
			groups, grants := make([]string, counts.groups), map[string][]string{"CN=search-source-0000": {"mail-fr"}}
			for index := range groups {
				groups[index] = fmt.Sprintf("CN=search-source-%04d,OU=Groups,DC=corp,DC=example,DC=com", index)
				if index < counts.granted {
					grants[groups[index]] = []string{"mail-de"}
				}
			}
			grants[groups[counts.granted-1]] = []string{"tickets"}
			provider := authtest.StartProvider(t)
			provider.SignInClaims = authtest.Claims{"sub": "u1", "groups": append([]string{"granted-later"}, groups...)}
			authenticator := reloadGrants(t, newTestOIDC(t, provider), grants)
			request := signInBrowser(t, authenticator)
			assert.Equal(t, []string{"mail-de", "tickets"}, listReadableSources(requireIdentity(t, authenticator, request)))

			grants["granted-later"] = []string{"mail-fr"}
			authenticator = reloadGrants(t, authenticator, grants)
			_, problem := authenticator.Authenticate(request)
			assertProblem(t, problem, api.CodeUnauthenticated, "auth.grants have changed")
			assert.Equal(t, sourceNames, listReadableSources(requireIdentity(t, authenticator, signInBrowser(t, authenticator))))
		})
	}
}

func TestSessionFitsInACookieAtEveryLength(t *testing.T) {
	provider := authtest.StartProvider(t)
	authenticator := newTestOIDC(t, provider)
	for length := 2800; length < 3100; length += 10 {
		provider.SignInClaims = authtest.Claims{"sub": "u1", "groups": []string{"support", fmt.Sprintf("%*s", length, "")}}
		assert.Equal(t, []string{"tickets"}, listReadableSources(requireIdentity(t, authenticator, signInBrowser(t, authenticator))))
	}
}

// newUnmarkedSessionRequest returns a request with a session in the format of release 311a144, which holds only granted groups.
func newUnmarkedSessionRequest(authenticator *OIDC, grantedGroups ...string) *http.Request {
	session := authenticator.cookies.seal(sessionCookieName, map[string]any{"s": "u1", "n": "u1", "g": grantedGroups}, authenticator.getTime())
	return newCookieRequest("/", &http.Cookie{Name: authenticator.cookies.qualifyName(sessionCookieName), Value: session})
}

// restartWithGrants returns the authenticator of a new process with the keys of previous.
func restartWithGrants(t *testing.T, previous *OIDC, grants map[string][]string) *OIDC {
	t.Helper()
	return reloadGrants(t, &OIDC{settings: previous.settings, cookies: previous.cookies, provider: NewProvider(previous.settings.Issuer)}, grants)
}

func TestUnmarkedSessionEndsWhenGrantedGroupsChange(t *testing.T) {
	grants := map[string][]string{"legal": {"mail-*"}, "support": {"tickets"}}
	upgraded := restartWithGrants(t, newTestOIDC(t, authtest.StartProvider(t)), grants)
	request := newUnmarkedSessionRequest(upgraded, "legal", "support")
	assert.Equal(t, sourceNames, listReadableSources(requireIdentity(t, reloadGrants(t, upgraded, grants), request)))

	_, problem := reloadGrants(t, upgraded, map[string][]string{"legal": {"mail-de"}, "legal-fr": {"mail-fr"}, "support": {"tickets"}}).Authenticate(request)
	assertProblem(t, problem, api.CodeUnauthenticated, "auth.grants have changed")
	_, problem = restartWithGrants(t, upgraded, map[string][]string{"legal-new": {"mail-*"}, "support": {"tickets"}}).Authenticate(request)
	assertProblem(t, problem, api.CodeUnauthenticated, "auth.grants have changed")
}

func TestUnmarkedSessionEndsWhenARestartAddsAGrantedGroup(t *testing.T) {
	grants := map[string][]string{"legal": {"mail-de"}, "legal-fr": {"mail-fr"}, "support": {"tickets"}}
	upgraded := restartWithGrants(t, newTestOIDC(t, authtest.StartProvider(t)), grants)
	// The user is in legal-fr too, which had no grant at the sign-in.
	_, problem := upgraded.Authenticate(newUnmarkedSessionRequest(upgraded, "legal", "support"))
	assertProblem(t, problem, api.CodeUnauthenticated, "earlier release")
}

// By default, nginx answers 502 to a response whose header exceeds 4 KiB.
func TestCallbackHeaderFitsInAProxyBuffer(t *testing.T) {
	const maxHeaderBytes = 4096 - 400 // The server adds the status line and its own fields.
	provider := authtest.StartProvider(t)
	authenticator := newTestOIDC(t, provider)
	requireShortHeader := func(recorder *httptest.ResponseRecorder) {
		var header strings.Builder
		require.NoError(t, recorder.Header().Write(&header))
		require.LessOrEqual(t, header.Len(), maxHeaderBytes)
	}
	for groups := []string{"support"}; len(groups) < 60; {
		groups = append(groups, fmt.Sprintf("CN=department-group-%02d,OU=Groups,DC=corp,DC=example,DC=com", len(groups)))
		provider.SignInClaims = authtest.Claims{"sub": "u1", "groups": groups}
		recorder := httptest.NewRecorder()
		require.Nil(t, authenticator.FinishSignIn(recorder, requestCallback(t, authenticator, "")))
		requireShortHeader(recorder)

		grant := programGrant{RefreshToken: strings.Repeat("r", 1500)}
		_, isValid := authenticator.cookies.open(sessionCookieName, getLastCookie(t, recorder).Value, &grant.User)
		require.True(t, isValid)
		program := &programRequest{RedirectURI: "http://127.0.0.1:50000/callback", State: strings.Repeat("s", 26), CodeChallenge: strings.Repeat("c", codeChallengeLength)}
		recorder = httptest.NewRecorder()
		authenticator.redirectToProgram(recorder, httptest.NewRequest(http.MethodGet, "/auth/callback", nil), program, grant, nil)
		requireShortHeader(recorder)
	}
}
