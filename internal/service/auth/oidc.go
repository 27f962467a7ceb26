package auth

import (
	"context"
	"crypto/sha256"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"
	"unique"

	"github.com/coreos/go-oidc/v3/oidc"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/engine/token"
)

const (
	// bearerCacheSize exceeds the number of users that are active at once, at about 400 bytes each and 8 for each group.
	bearerCacheSize = 16_384
	// failedLookupLifetime bounds how long a refusal by UserInfo denies a bearer token its groups.
	failedLookupLifetime = 5 * time.Second
)

// bearerKey holds a bearer token's SHA-256, and the settings that decide its user.
type bearerKey struct {
	digest                [sha256.Size]byte
	audience, groupsClaim string
}

// cachedUser holds until its token expires or the provider's keys change. It does not depend on the grants.
type cachedUser struct {
	// user has no Groups. They are interned in groups, because most users share them.
	user      user
	groups    []unique.Handle[string]
	expiresAt time.Time
	keyDigest [sha256.Size]byte
}

func newCachedUser(caller user, verified *verifiedToken) *cachedUser {
	cached := &cachedUser{user: caller, groups: make([]unique.Handle[string], len(caller.Groups)), expiresAt: verified.Expiry, keyDigest: verified.keyDigest}
	for index, group := range caller.Groups {
		cached.groups[index] = unique.Make(group)
	}
	cached.user.Groups = nil
	return cached
}

func (c *cachedUser) getUser() user {
	caller := c.user
	caller.Groups = make([]string, len(c.groups))
	for index, group := range c.groups {
		caller.Groups[index] = group.Value()
	}
	return caller
}

// OIDC implements mode oidc: bearer tokens for programs, and a session cookie for the web page.
type OIDC struct {
	settings    config.OIDC
	provider    *Provider
	grants      grantTable
	cookies     *cookieCodec
	crossOrigin http.CrossOriginProtection
	// grantedGroups holds the sorted keys of grants, and grantDigest identifies them.
	grantedGroups []string
	grantDigest   []byte
	getTime       func() time.Time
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
	o.grantedGroups = slices.Sorted(maps.Keys(o.grants))
	o.grantDigest = computeGrantDigest(o.grantedGroups)
	return o, nil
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
	if bearerToken == pendingAccessToken {
		return Identity{}, newProviderProblem(errRenewalPending)
	}
	if session, isSession := strings.CutPrefix(bearerToken, accessTokenPrefix); isSession {
		return o.authenticateSession(accessPurpose, session, "the session has expired or is not valid")
	}
	return o.authenticateBearer(request.Context(), bearerToken)
}

func (o *OIDC) authenticateBearer(ctx context.Context, bearerToken string) (Identity, *api.Problem) {
	key := bearerKey{digest: sha256.Sum256([]byte(bearerToken)), audience: o.settings.Audience, groupsClaim: o.settings.GroupsClaim}
	if cached, ok := o.provider.userByBearer.Get(key); ok && o.getTime().Before(cached.expiresAt) {
		if keys, problem := o.provider.getKeys(ctx); problem == nil && keys.digest == cached.keyDigest {
			return o.buildIdentity(cached.getUser()), nil
		}
	}
	verified, problem := o.provider.verify(ctx, bearerToken, oidc.Config{ClientID: o.settings.Audience, Now: o.getTime})
	if problem != nil {
		return Identity{}, problem
	}
	search, problem := o.searchGroups(ctx, verified, bearerToken, false)
	if problem != nil {
		return Identity{}, problem
	}
	caller := search.buildUser(verified.Subject)
	cached := newCachedUser(caller, verified)
	if retryAt := o.getTime().Add(failedLookupLifetime); search.failure != "" && retryAt.Before(cached.expiresAt) {
		cached.expiresAt = retryAt
	}
	o.provider.userByBearer.Add(key, cached)
	return o.buildIdentity(caller), nil
}
