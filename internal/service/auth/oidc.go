package auth

import (
	"context"
	"crypto/sha256"
	"net/http"
	"strings"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/engine/token"
)

// bearerCacheSize exceeds the number of users that are active at once, at about 400 bytes each.
const bearerCacheSize = 16_384

// user holds the claims that fedsearch uses. Groups holds only groups that have a grant.
type user struct {
	Subject string   `json:"s"`
	Name    string   `json:"n"`
	Groups  []string `json:"g"`
	// DenialReason is set if Groups is empty.
	DenialReason string `json:"d,omitempty"`
}

// cachedIdentity holds until its token expires or the provider's keys change.
type cachedIdentity struct {
	Identity
	expiresAt time.Time
	keyDigest [sha256.Size]byte
}

// OIDC implements mode oidc: bearer tokens for programs, and a session cookie for the web page.
type OIDC struct {
	settings    config.OIDC
	provider    *Provider
	grants      grantTable
	cookies     *cookieCodec
	crossOrigin http.CrossOriginProtection
	// identityByDigest holds verified bearer tokens by SHA-256, so a signature is checked once a node.
	identityByDigest *lru.Cache[[sha256.Size]byte, cachedIdentity]
	getTime          func() time.Time
}

// NewOIDC returns an authenticator that grants access to sourceNames as settings.Grants says.
func NewOIDC(settings config.OIDC, provider *Provider, keys *token.KeyRing, sourceNames []string) (*OIDC, error) {
	o := &OIDC{settings: settings, provider: provider, grants: buildGrantTable(settings.Grants, sourceNames), getTime: time.Now}
	var err error
	o.cookies, err = newCookieCodec(keys, settings)
	if err != nil {
		return nil, err
	}
	if settings.PublicURL != "" {
		if err := o.crossOrigin.AddTrustedOrigin(settings.PublicURL); err != nil {
			return nil, err
		}
	}
	o.identityByDigest, err = lru.New[[sha256.Size]byte, cachedIdentity](bearerCacheSize)
	return o, err
}

func (*OIDC) GetMode() string { return config.AuthModeOIDC }

func (o *OIDC) CheckOrigin(request *http.Request) *api.Problem {
	return checkCrossOrigin(&o.crossOrigin, request)
}

// Authenticate uses the Authorization header if there is one, and otherwise the session cookie.
func (o *OIDC) Authenticate(request *http.Request) (Identity, *api.Problem) {
	authorization := request.Header.Get("Authorization")
	if authorization == "" {
		return o.authenticateSession(sessionCookieName, o.cookies.getValue(request, sessionCookieName), "the request has no bearer token and no current session")
	}
	scheme, bearerToken, _ := strings.Cut(authorization, " ")
	bearerToken = strings.TrimSpace(bearerToken)
	if !strings.EqualFold(scheme, "Bearer") {
		return Identity{}, api.NewProblem(api.CodeUnauthenticated, `the Authorization header must have the form "Bearer TOKEN"`)
	}
	if session, isSession := strings.CutPrefix(bearerToken, accessTokenPrefix); isSession {
		return o.authenticateSession(accessPurpose, session, "the session has expired or is not valid")
	}
	return o.authenticateBearer(request.Context(), bearerToken)
}

func (o *OIDC) authenticateSession(purpose, session, refusal string) (Identity, *api.Problem) {
	var caller user
	issuedAt, ok := o.cookies.open(purpose, session, &caller)
	if !ok || o.getTime().Sub(issuedAt) >= o.settings.SessionLifetime {
		return Identity{}, api.NewProblem(api.CodeUnauthenticated, "%s", refusal)
	}
	return o.grants.buildIdentity(caller), nil
}

func (o *OIDC) authenticateBearer(ctx context.Context, bearerToken string) (Identity, *api.Problem) {
	digest := sha256.Sum256([]byte(bearerToken))
	if cached, ok := o.identityByDigest.Get(digest); ok && o.getTime().Before(cached.expiresAt) {
		if keys, problem := o.provider.getKeys(ctx); problem == nil && keys.digest == cached.keyDigest {
			return cached.Identity, nil
		}
	}
	verified, problem := o.provider.verify(ctx, bearerToken, oidc.Config{ClientID: o.settings.Audience, Now: o.getTime})
	if problem != nil {
		return Identity{}, problem
	}
	caller, problem := o.resolveUser(ctx, verified, bearerToken, false)
	if problem != nil {
		return Identity{}, problem
	}
	identity := o.grants.buildIdentity(caller)
	o.identityByDigest.Add(digest, cachedIdentity{Identity: identity, expiresAt: verified.Expiry, keyDigest: verified.keyDigest})
	return identity, nil
}
