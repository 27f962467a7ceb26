// Package authtest runs an OpenID provider inside a test process.
package authtest

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/coreos/go-oidc/v3/oidc/oidctest"
	"github.com/go-jose/go-jose/v4"
	"github.com/stretchr/testify/require"
	"golang.org/x/oauth2"
)

// The credentials of the provider's only client.
const (
	ClientID     = "fedsearch"
	ClientSecret = "client-secret"
)

// Claims are the claims of a token.
type Claims = map[string]any

// Provider implements discovery, the key set, the authorization code flow with PKCE, refresh tokens, UserInfo, and
// the request of Microsoft Graph that lists a user's groups.
type Provider struct {
	*httptest.Server
	// SignInClaims describes the user whom the authorization endpoint signs in without a prompt.
	SignInClaims Claims
	// AccessTokenClaims, if set, makes the access token a JWT with these claims.
	AccessTokenClaims Claims
	// UserInfoClaims and GraphGroups are the replies of their endpoints, which refuse the request if they are nil.
	UserInfoClaims Claims
	GraphGroups    []string
	// KeysCacheControl is the Cache-Control header of the key set.
	KeysCacheControl string
	// IsDown makes every endpoint answer 503, and IsUserDisabled makes the token endpoint refuse.
	IsDown, IsUserDisabled atomic.Bool
	KeyRequestCount        atomic.Int64
	// RotatesRefreshTokens makes each refresh token single-use. OmitsRenewedIDToken leaves the ID token out of a renewal.
	RotatesRefreshTokens, OmitsRenewedIDToken bool

	refreshTokenVersion atomic.Int64
	// faultByPath holds an http.HandlerFunc for the next request of each path.
	faultByPath sync.Map

	key atomic.Pointer[ecdsa.PrivateKey]
	// parametersByCode holds the query of each authorization request whose code is not redeemed yet.
	parametersByCode sync.Map
}

func (p *Provider) getRefreshToken() string {
	return fmt.Sprintf("refresh-token-%d", p.refreshTokenVersion.Load())
}

// InjectFault lets handler answer the next request for path.
func (p *Provider) InjectFault(path string, handler http.HandlerFunc) {
	p.faultByPath.Store(path, handler)
}

// StartProvider starts a provider on a loopback port, and stops it when the test ends.
func StartProvider(t testing.TB) *Provider {
	t.Helper()
	p := new(Provider)
	p.ReplaceKey(t)
	routes := http.NewServeMux()
	routes.HandleFunc("GET /.well-known/openid-configuration", func(writer http.ResponseWriter, _ *http.Request) {
		writeJSON(writer, http.StatusOK, Claims{
			"issuer": p.URL, "authorization_endpoint": p.URL + "/auth", "token_endpoint": p.URL + "/token",
			"jwks_uri": p.URL + "/keys", "userinfo_endpoint": p.URL + "/oidc/userinfo",
		})
	})
	routes.HandleFunc("GET /keys", p.serveKeys)
	routes.HandleFunc("GET /auth", p.serveAuthorization)
	routes.HandleFunc("POST /token", p.serveToken)
	routes.HandleFunc("GET /oidc/userinfo", func(writer http.ResponseWriter, request *http.Request) {
		serveResource(writer, request, p.UserInfoClaims != nil, p.UserInfoClaims)
	})
	routes.HandleFunc("POST /v1.0/me/getMemberObjects", func(writer http.ResponseWriter, request *http.Request) {
		serveResource(writer, request, p.GraphGroups != nil, Claims{"value": p.GraphGroups})
	})
	p.Server = httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if p.IsDown.Load() {
			writer.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		if fault, isInjected := p.faultByPath.LoadAndDelete(request.URL.Path); isInjected {
			fault.(http.HandlerFunc)(writer, request)
			return
		}
		routes.ServeHTTP(writer, request)
	}))
	t.Cleanup(p.Close)
	return p
}

// ReplaceKey withdraws the signing key, and publishes a new one.
func (p *Provider) ReplaceKey(t testing.TB) {
	t.Helper()
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	p.key.Store(key)
}

func getKeyID(key *ecdsa.PrivateKey) string { return fmt.Sprintf("key-%p", key) }

// SignToken returns a token for ClientID that is valid for an hour, unless claims says otherwise.
func (p *Provider) SignToken(claims Claims) string {
	merged := Claims{"iss": p.URL, "aud": ClientID, "exp": time.Now().Add(time.Hour).Unix()}
	maps.Copy(merged, claims)
	payload, err := json.Marshal(merged)
	if err != nil {
		panic(err)
	}
	key := p.key.Load()
	return oidctest.SignIDToken(key, getKeyID(key), oidc.ES256, string(payload))
}

func writeJSON(writer http.ResponseWriter, status int, body any) {
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(status)
	_ = json.NewEncoder(writer).Encode(body) // The client's test observes a failed write.
}

func serveResource(writer http.ResponseWriter, request *http.Request, isPermitted bool, body any) {
	if !isPermitted || !strings.HasPrefix(request.Header.Get("Authorization"), "Bearer ") {
		writer.WriteHeader(http.StatusForbidden)
		return
	}
	writeJSON(writer, http.StatusOK, body)
}

// serveKeys also publishes a key of an unknown type, which a client must ignore.
func (p *Provider) serveKeys(writer http.ResponseWriter, _ *http.Request) {
	p.KeyRequestCount.Add(1)
	key := p.key.Load()
	writer.Header().Set("Cache-Control", p.KeysCacheControl)
	writeJSON(writer, http.StatusOK, Claims{"keys": []any{
		Claims{"kty": "unknown"}, jose.JSONWebKey{Key: key.Public(), KeyID: getKeyID(key), Algorithm: oidc.ES256, Use: "sig"},
	}})
}

func (p *Provider) serveAuthorization(writer http.ResponseWriter, request *http.Request) {
	parameters, code := request.URL.Query(), rand.Text()
	p.parametersByCode.Store(code, parameters)
	response := url.Values{"code": {code}, "state": {parameters.Get("state")}}
	http.Redirect(writer, request, parameters.Get("redirect_uri")+"?"+response.Encode(), http.StatusFound)
}

func (p *Provider) serveToken(writer http.ResponseWriter, request *http.Request) {
	stored, _ := p.parametersByCode.LoadAndDelete(request.PostFormValue("code"))
	parameters, _ := stored.(url.Values)
	_, secret, _ := request.BasicAuth()
	isGranted := request.PostFormValue("refresh_token") == p.getRefreshToken() ||
		parameters.Get("code_challenge") == oauth2.S256ChallengeFromVerifier(request.PostFormValue("code_verifier"))
	if secret != ClientSecret || !isGranted || p.IsUserDisabled.Load() {
		writeJSON(writer, http.StatusBadRequest, Claims{"error": "invalid_grant"})
		return
	}
	if p.RotatesRefreshTokens {
		p.refreshTokenVersion.Add(1)
	}
	claims := Claims{"nonce": parameters.Get("nonce")}
	maps.Copy(claims, p.SignInClaims)
	tokens := Claims{"access_token": "opaque", "token_type": "Bearer", "id_token": p.SignToken(claims), "refresh_token": p.getRefreshToken()}
	if p.OmitsRenewedIDToken && request.PostForm.Has("refresh_token") {
		delete(tokens, "id_token")
	}
	if p.AccessTokenClaims != nil {
		tokens["access_token"] = p.SignToken(p.AccessTokenClaims)
	}
	writeJSON(writer, http.StatusOK, tokens)
}
