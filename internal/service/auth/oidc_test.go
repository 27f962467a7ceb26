package auth

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/engine/token"
	"github.com/fedsearch/fedsearch/internal/service/auth/authtest"
)

var sourceNames = []string{"mail-de", "mail-fr", "tickets"}

func newTestOIDC(t testing.TB, provider *authtest.Provider, keys ...string) *OIDC {
	t.Helper()
	ring, err := token.ParseKeyRing([]byte(strings.Join(append(keys, token.GenerateKey()), "\n")))
	require.NoError(t, err)
	authenticator, err := NewOIDC(config.OIDC{
		Issuer: provider.URL, Audience: authtest.ClientID, ClientID: authtest.ClientID, ClientSecret: authtest.ClientSecret,
		PublicURL: "https://search.example", GroupsClaim: "groups", SessionLifetime: 15 * time.Minute,
		Grants: map[string][]string{"legal": {"mail-*"}, "support": {"tickets"}},
	}, NewProvider(provider.URL), ring, sourceNames)
	require.NoError(t, err)
	return authenticator
}

func newBearerRequest(bearerToken string) *http.Request {
	request := httptest.NewRequest(http.MethodPost, "/v1/search", nil)
	request.Header.Set("Authorization", "Bearer "+bearerToken)
	return request
}

func listReadableSources(identity Identity) (names []string) {
	for _, name := range sourceNames {
		if identity.CanRead(name) {
			names = append(names, name)
		}
	}
	return names
}

func assertProblem(t *testing.T, problem *api.Problem, code api.ErrorCode, detail string) {
	t.Helper()
	require.NotNil(t, problem)
	assert.Equal(t, code, problem.Code)
	assert.Contains(t, problem.Detail, detail)
}

func TestGroupsGrantSourcesAndTheDefaultIsToDeny(t *testing.T) {
	provider := authtest.StartProvider(t)
	authenticator := newTestOIDC(t, provider)
	for _, test := range []struct {
		groups   any
		expected []string
	}{
		{nil, nil},
		{[]string{"sales", "*"}, nil},
		{"support", []string{"tickets"}},
		{[]string{"legal"}, []string{"mail-de", "mail-fr"}},
		{[]string{"support", "legal"}, sourceNames},
	} {
		identity, problem := authenticator.Authenticate(newBearerRequest(provider.SignToken(authtest.Claims{"sub": "u1", "groups": test.groups})))
		require.Nil(t, problem)
		assert.Equal(t, test.expected, listReadableSources(identity), "groups %v", test.groups)
	}
}

func TestGroupsClaimMayBeAPathOrAURL(t *testing.T) {
	claims := authtest.Claims{
		"realm_access": authtest.Claims{"roles": []any{"a"}}, "https://example.com/groups": []any{"b"},
		"resource_access": authtest.Claims{"search": authtest.Claims{}, "search.example": authtest.Claims{"roles": []any{"c"}}},
	}
	for name, expected := range map[string]string{"realm_access.roles": "a", "https://example.com/groups": "b", "resource_access.search.example.roles": "c"} {
		actual, _ := findGroups(claims, name)
		assert.Equal(t, []string{expected}, actual)
	}
}

func TestInvalidBearerTokensAreRefused(t *testing.T) {
	provider, otherProvider := authtest.StartProvider(t), authtest.StartProvider(t)
	authenticator := newTestOIDC(t, provider)
	for detail, bearerToken := range map[string]string{
		"malformed":          "text",
		"expired":            provider.SignToken(authtest.Claims{"sub": "u1", "exp": 1}),
		"expected audience":  provider.SignToken(authtest.Claims{"sub": "u1", "aud": "other"}),
		"different provider": provider.SignToken(authtest.Claims{"sub": "u1", "iss": otherProvider.URL}),
		"signature":          otherProvider.SignToken(authtest.Claims{"sub": "u1", "iss": provider.URL}),
		`no "sub"`:           provider.SignToken(nil),
	} {
		_, problem := authenticator.Authenticate(newBearerRequest(bearerToken))
		assertProblem(t, problem, api.CodeUnauthenticated, detail)
	}
}

func TestCachedBearerTokenExpires(t *testing.T) {
	provider := authtest.StartProvider(t)
	authenticator := newTestOIDC(t, provider)
	request := newBearerRequest(provider.SignToken(authtest.Claims{"sub": "u1"}))
	_, problem := authenticator.Authenticate(request)
	require.Nil(t, problem)

	authenticator.getTime = func() time.Time { return time.Now().Add(2 * time.Hour) }
	_, problem = authenticator.Authenticate(request)
	assertProblem(t, problem, api.CodeUnauthenticated, "expired")
}

func TestUnavailableProviderIsRetryable(t *testing.T) {
	provider := authtest.StartProvider(t)
	authenticator := newTestOIDC(t, provider)
	request := newBearerRequest(provider.SignToken(authtest.Claims{"sub": "u1"}))
	provider.IsDown.Store(true)
	_, problem := authenticator.Authenticate(request)
	assertProblem(t, problem, api.CodeOverloaded, "identity provider is unavailable")

	provider.IsDown.Store(false)
	authenticator.provider.lastFailure = time.Time{}
	_, problem = authenticator.provider.discover()
	require.Nil(t, problem)
	provider.IsDown.Store(true)
	_, problem = authenticator.Authenticate(request)
	assertProblem(t, problem, api.CodeOverloaded, "fetching keys")
}

func TestWithdrawnKeyIsNotTrusted(t *testing.T) {
	for name, test := range map[string]struct {
		cacheControl string
		elapsed      time.Duration
		usesNewKey   bool
	}{
		"after the longest lifetime": {"max-age=86400", maxKeyLifetime, false},
		"after max-age":              {"public, max-age=5", 5 * time.Second, false},
		"once a token has a new key": {"", minKeyFetchInterval, true},
	} {
		provider := authtest.StartProvider(t)
		provider.KeysCacheControl = test.cacheControl
		authenticator := newTestOIDC(t, provider)
		cached, unseen := provider.SignToken(authtest.Claims{"sub": "u1"}), provider.SignToken(authtest.Claims{"sub": "u2"})
		_, problem := authenticator.Authenticate(newBearerRequest(cached))
		require.Nil(t, problem)

		provider.ReplaceKey(t)
		var elapsed atomic.Int64
		elapsed.Store(int64(test.elapsed))
		authenticator.provider.getTime = func() time.Time { return time.Now().Add(time.Duration(elapsed.Load())) }
		if test.usesNewKey {
			_, problem = authenticator.Authenticate(newBearerRequest(provider.SignToken(authtest.Claims{"sub": "u3"})))
			require.Nil(t, problem)
		}
		for _, bearerToken := range []string{cached, unseen} {
			elapsed.Add(int64(minKeyFetchInterval))
			_, problem = authenticator.Authenticate(newBearerRequest(bearerToken))
			require.NotNil(t, problem, name)
			assertProblem(t, problem, api.CodeUnauthenticated, "signature")
		}
	}
}

func TestKnownKeysServeWhileTheProviderIsDown(t *testing.T) {
	provider := authtest.StartProvider(t)
	authenticator := newTestOIDC(t, provider)
	for index := range 20 {
		if index == 10 {
			assert.EqualValues(t, 1, provider.KeyRequestCount.Load())
			provider.IsDown.Store(true)
			authenticator.provider.getTime = func() time.Time { return time.Now().Add(2 * maxKeyLifetime) }
		}
		_, problem := authenticator.Authenticate(newBearerRequest(provider.SignToken(authtest.Claims{"sub": "u1", "groups": "legal"})))
		require.Nil(t, problem)
	}
}

func BenchmarkAuthenticateBearer(b *testing.B) {
	provider := authtest.StartProvider(b)
	authenticator := newTestOIDC(b, provider)
	request := newBearerRequest(provider.SignToken(authtest.Claims{"sub": "u1", "groups": []string{"legal"}}))
	for _, name := range []string{"cached", "uncached"} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if name == "uncached" {
					authenticator.provider.userByBearer.Purge()
				}
				if _, problem := authenticator.Authenticate(request); problem != nil {
					b.Fatal(problem)
				}
			}
		})
	}
}

func TestExclusionNarrowsAGrantAndGrantsNothingAlone(t *testing.T) {
	actual := buildGrantTable(map[string][]string{
		"exclusion": {"mail-*", "-mail-fr"}, "class": {"mail-[!f]*"}, "alone": {"!mail-fr"}, "empty": {},
	}, sourceNames)
	assert.Equal(t, grantTable{"exclusion": {"mail-de": true}, "class": {"mail-de": true}, "alone": {}, "empty": {}}, actual)
}
