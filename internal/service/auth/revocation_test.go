package auth

import (
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/service/auth/authtest"
	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
)

func newOIDCWithUser(t *testing.T) *OIDC {
	provider := authtest.StartProvider(t)
	provider.SignInClaims = authtest.Claims{"sub": "u1", "groups": "support"}
	return newTestOIDC(t, provider)
}

func TestCopiedCookieIsRefusedAfterSignOut(t *testing.T) {
	knownbug.Run(t, "the cookie is accepted", func(t *testing.T) {
		authenticator := newOIDCWithUser(t)
		request := signInBrowser(t, authenticator)
		require.Nil(t, authenticator.SignOut(httptest.NewRecorder(), request))
		_, problem := authenticator.Authenticate(request)
		assert.NotNil(t, problem, "the cookie is accepted")
	})
}

func TestLoginCodeIsRedeemedOnlyOnce(t *testing.T) {
	knownbug.Run(t, "the code is accepted again", func(t *testing.T) {
		authenticator := newOIDCWithUser(t)
		redemption := "grant_type=authorization_code&code=" + signInProgram(t, authenticator).Get("code") + "&code_verifier=" + programVerifier
		_, problem := requestToken(t, authenticator, redemption)
		require.Nil(t, problem)
		_, problem = requestToken(t, authenticator, redemption)
		assert.NotNil(t, problem, "the code is accepted again")
	})
}
