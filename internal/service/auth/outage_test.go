package auth

import (
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/service/auth/authtest"
)

const userInfoPath = "/oidc/userinfo"

func respondWithStatus(status int) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(status) }
}

// startUserInfoProvider starts a provider that has the groups only at UserInfo.
func startUserInfoProvider(t *testing.T) (*authtest.Provider, *OIDC) {
	t.Helper()
	provider := authtest.StartProvider(t)
	provider.SignInClaims = authtest.Claims{"sub": "u1", "email": "u1@example.com"}
	provider.UserInfoClaims = authtest.Claims{"sub": "u1", "groups": "support"}
	return provider, newTestOIDC(t, provider)
}

func requestFirstToken(t *testing.T, authenticator *OIDC) api.TokenResponse {
	t.Helper()
	code := signInProgram(t, authenticator).Get("code")
	tokens, problem := requestToken(t, authenticator, "grant_type=authorization_code&code="+code+"&code_verifier="+programVerifier)
	require.Nil(t, problem)
	return tokens
}

func renewToken(t *testing.T, authenticator *OIDC, previous api.TokenResponse) (api.TokenResponse, *api.Problem) {
	t.Helper()
	return requestToken(t, authenticator, "grant_type=refresh_token&refresh_token="+previous.RefreshToken)
}

func TestTruncatedUserInfoIsAnOutage(t *testing.T) {
	for _, contentLength := range []string{"900", "8"} {
		provider, authenticator := startUserInfoProvider(t)
		provider.InjectFault(userInfoPath, func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Content-Type", "application/json")
			writer.Header().Set("Content-Length", contentLength)
			_, _ = io.WriteString(writer, `{"sub":"`)
		})
		request := newBearerRequest(provider.SignToken(provider.SignInClaims))
		_, problem := authenticator.Authenticate(request)
		assertProblem(t, problem, api.CodeOverloaded, "identity provider is unavailable")
		assert.Equal(t, []string{"tickets"}, listReadableSources(requireIdentity(t, authenticator, request)))
	}
}

func TestRefusalByUserInfoIsCachedBriefly(t *testing.T) {
	provider, authenticator := startUserInfoProvider(t)
	provider.InjectFault(userInfoPath, respondWithStatus(http.StatusNotFound))
	request := newBearerRequest(provider.SignToken(provider.SignInClaims))
	assert.Contains(t, requireIdentity(t, authenticator, request).DenialReason, "UserInfo failed: 404")
	authenticator.getTime = func() time.Time { return time.Now().Add(10 * time.Second) }
	assert.Equal(t, []string{"tickets"}, listReadableSources(requireIdentity(t, authenticator, request)))
}

func TestBearerTokenSurvivesAReloadDuringAnOutage(t *testing.T) {
	provider, authenticator := startUserInfoProvider(t)
	request := newBearerRequest(provider.SignToken(provider.SignInClaims))
	requireIdentity(t, authenticator, request)
	provider.IsDown.Store(true)
	reloaded := reloadGrants(t, authenticator, map[string][]string{"support": {"mail-de"}})
	assert.Equal(t, []string{"mail-de"}, listReadableSources(requireIdentity(t, reloaded, request)))

	reloaded.settings.Audience = "other"
	_, problem := reloaded.Authenticate(request)
	assertProblem(t, problem, api.CodeUnauthenticated, "expected audience")
}

func TestRenewalKeepsASingleUseRefreshTokenThroughAnOutage(t *testing.T) {
	provider, authenticator := startUserInfoProvider(t)
	provider.RotatesRefreshTokens = true
	tokens := requestFirstToken(t, authenticator)
	provider.InjectFault(userInfoPath, respondWithStatus(http.StatusServiceUnavailable))
	tokens, problem := renewToken(t, authenticator, tokens)
	require.Nil(t, problem)
	assert.Equal(t, 1, tokens.ExpiresIn)
	_, problem = authenticator.Authenticate(newBearerRequest(tokens.AccessToken))
	assertProblem(t, problem, api.CodeOverloaded, "identity provider is unavailable")

	tokens, problem = renewToken(t, authenticator, tokens)
	require.Nil(t, problem)
	assert.Equal(t, []string{"tickets"}, listReadableSources(requireIdentity(t, authenticator, newBearerRequest(tokens.AccessToken))))
}

func TestRenewalWithoutIDToken(t *testing.T) {
	provider, authenticator := startUserInfoProvider(t)
	provider.OmitsRenewedIDToken = true
	tokens := requestFirstToken(t, authenticator)
	provider.UserInfoClaims["groups"] = "legal"
	tokens, problem := renewToken(t, authenticator, tokens)
	require.Nil(t, problem)
	identity := requireIdentity(t, authenticator, newBearerRequest(tokens.AccessToken))
	assert.Equal(t, []string{"mail-de", "mail-fr"}, listReadableSources(identity))
	assert.Equal(t, "u1@example.com", identity.Name)

	provider.UserInfoClaims["sub"] = "u2"
	_, problem = renewToken(t, authenticator, tokens)
	assertProblem(t, problem, api.CodeUnauthenticated, "another subject")
}

func TestOutageOfTheTokenEndpointIsRetryable(t *testing.T) {
	provider, authenticator := startUserInfoProvider(t)
	tokens := requestFirstToken(t, authenticator)
	provider.InjectFault("/token", respondWithStatus(http.StatusServiceUnavailable))
	_, problem := renewToken(t, authenticator, tokens)
	assertProblem(t, problem, api.CodeOverloaded, "status 503")
	_, problem = renewToken(t, authenticator, tokens)
	assert.Nil(t, problem)
}

func TestWithdrawnKeyIsNotTrustedWhileTheProviderIsSlow(t *testing.T) {
	provider, authenticator := startUserInfoProvider(t)
	request := newBearerRequest(provider.SignToken(provider.SignInClaims))
	requireIdentity(t, authenticator, request)
	provider.ReplaceKey(t)
	provider.InjectFault("/keys", func(writer http.ResponseWriter, request *http.Request) {
		time.Sleep(staleKeyTimeout + 200*time.Millisecond)
		provider.Config.Handler.ServeHTTP(writer, request)
	})
	authenticator.provider.getTime = func() time.Time { return time.Now().Add(2 * maxKeyLifetime) }
	_, problem := authenticator.Authenticate(request)
	assertProblem(t, problem, api.CodeUnauthenticated, "signature")
}
