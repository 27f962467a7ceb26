package auth

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"

	"github.com/fedsearch/fedsearch/api"
)

// maxHintLength bounds, in characters, each part of a denial's reason that comes from the provider. The reason is
// stored in the session cookie.
const maxHintLength = 150

// groupSearch looks for the claim groups_claim wherever providers put it.
type groupSearch struct {
	*OIDC
	groups  []string
	isFound bool
	// name is the first name to display that was seen.
	name string
	// userID is the claim uid of the first token.
	userID string
	// otherLists names the claims that were seen and could hold groups. failure says why a further lookup failed.
	otherLists []string
	failure    string
}

// searchGroups finds the groups of a verified ID token or bearer token. They come from the first of these that
// has the claim: that token, Microsoft Graph if the token says that Entra left them out, the access token (Keycloak's
// roles), and UserInfo (Okta).
func (o *OIDC) searchGroups(ctx context.Context, verified *verifiedToken, accessToken string, isSignIn bool) (*groupSearch, *api.Problem) {
	if verified.Subject == "" {
		return nil, api.NewProblem(api.CodeUnauthenticated, `the token has no "sub" claim`)
	}
	search := &groupSearch{OIDC: o}
	search.userID, _ = verified.claims["uid"].(string)
	var err error
	search.addClaims(verified.claims)
	switch {
	case search.isFound:
	case hasGroupOverage(verified.claims, o.settings.GroupsClaim):
		err = search.fetchGraphGroups(ctx, accessToken, isSignIn)
	default:
		if isSignIn {
			search.readAccessToken(ctx, accessToken)
		}
		if !search.isFound {
			err = search.fetchUserInfo(ctx, accessToken, verified.Subject)
		}
	}
	if _, isUnavailable := errors.AsType[*url.Error](err); isUnavailable {
		return nil, newProviderProblem(err)
	}
	if err != nil {
		search.failure = fmt.Sprintf("; %.*v", 2*maxHintLength, err)
	}
	return search, nil
}

func (s *groupSearch) buildUser(subject string) user {
	resolved := user{Subject: subject, Name: cmp.Or(s.name, subject), Groups: s.groups, HasAllGroups: true}
	if len(resolved.Groups) == 0 {
		resolved.DenialReason = s.explainDenial()
	}
	return resolved
}

func (s *groupSearch) addClaims(claims map[string]any) {
	userName, _ := claims["preferred_username"].(string)
	email, _ := claims["email"].(string)
	s.name = cmp.Or(s.name, userName, email)
	s.groups, s.isFound = findGroups(claims, s.settings.GroupsClaim)
	s.otherLists = appendListPaths(s.otherLists, "", claims)
}

// readAccessToken ignores a token that the node cannot verify: it may be opaque, or signed for the provider's own
// use. It came from the provider together with the ID token, so its audience and subject need no check.
func (s *groupSearch) readAccessToken(ctx context.Context, accessToken string) {
	if keys := s.provider.keys.Load(); keys != nil {
		settings := &oidc.Config{SkipClientIDCheck: true, SupportedSigningAlgs: signingAlgorithms, Now: s.getTime}
		var claims map[string]any
		if token, err := oidc.NewVerifier(s.settings.Issuer, &keys.StaticKeySet, settings).Verify(ctx, accessToken); err == nil && token.Claims(&claims) == nil {
			s.addClaims(claims)
		}
	}
}

func (s *groupSearch) fetchUserInfo(ctx context.Context, accessToken, subject string) error {
	provider := s.provider.discovered.Load()
	if provider.UserInfoEndpoint() == "" {
		return nil
	}
	info, err := provider.UserInfo(newProviderContext(ctx), oauth2.StaticTokenSource(&oauth2.Token{AccessToken: accessToken}))
	var claims map[string]any
	if err == nil {
		err = info.Claims(&claims)
	}
	if err != nil {
		return fmt.Errorf("UserInfo failed: %w", err)
	}
	// Okta's access tokens hold the user's login in sub, and the subject of UserInfo in uid.
	if info.Subject != subject && info.Subject != cmp.Or(s.userID, subject) {
		return errors.New("UserInfo describes another subject")
	}
	s.addClaims(claims)
	return nil
}

// hasGroupOverage reports whether Entra has replaced the claim by a marker, which it does above 200 groups.
func hasGroupOverage(claims map[string]any, name string) bool {
	markers, _ := claims["_claim_names"].(map[string]any)
	return name == "groups" && (markers[name] != nil || claims["hasgroups"] != nil)
}

// fetchGraphGroups asks the host of the provider's UserInfo endpoint, which for Entra is Microsoft Graph in the
// tenant's cloud. The address in the marker may name the retired Azure AD Graph.
func (s *groupSearch) fetchGraphGroups(ctx context.Context, accessToken string, isSignIn bool) error {
	const cause = "the provider leaves it out above 200 groups"
	userInfoURL, err := url.Parse(s.provider.discovered.Load().UserInfoEndpoint())
	if !isSignIn || err != nil || userInfoURL.Host == "" {
		return errors.New(cause + ": use fedsearch login, or have it send only the groups assigned to the application")
	}
	graphURL := url.URL{Scheme: userInfoURL.Scheme, Host: userInfoURL.Host, Path: "/v1.0/me/getMemberObjects"}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, graphURL.String(), strings.NewReader(`{"securityEnabledOnly":false}`))
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+accessToken)
	request.Header.Set("Content-Type", "application/json")
	var reply struct{ Value []string }
	if _, err := fetchJSON(request, &reply); err != nil {
		return fmt.Errorf("%s, and Microsoft Graph, which needs User.Read in auth.scopes, failed: %w", cause, err)
	}
	s.groups = reply.Value
	s.isFound = true
	return nil
}

func (o *OIDC) describeGroupsClaim() string {
	return fmt.Sprintf("the claim %q (auth.groups_claim)", o.settings.GroupsClaim)
}

// explainDenial says why s.groups is empty.
func (s *groupSearch) explainDenial() string {
	claim := s.describeGroupsClaim()
	if s.isFound {
		return claim + " is empty"
	}
	reason := "the identity provider did not send " + claim + s.failure
	if len(s.otherLists) > 0 {
		slices.Sort(s.otherLists)
		reason += fmt.Sprintf("; it sent these lists: %.*s", maxHintLength, strings.Join(slices.Compact(s.otherLists), ", "))
	}
	return reason
}

// findGroups reads the claim with the given name, which may be a dotted path such as realm_access.roles.
func findGroups(claims map[string]any, name string) (groups []string, isFound bool) {
	switch value := claims[name].(type) {
	case string:
		return []string{value}, true
	case []any:
		for _, item := range value {
			if group, ok := item.(string); ok {
				groups = append(groups, group)
			}
		}
		return groups, true
	}
	// A name on the path may itself hold dots, as a client's does in resource_access.search.example.roles.
	for _, parentName := range slices.Sorted(maps.Keys(claims)) {
		childName, isOnPath := strings.CutPrefix(name, parentName+".")
		if parent, isObject := claims[parentName].(map[string]any); isOnPath && isObject {
			groups, isFound = findGroups(parent, childName)
			if isFound {
				break
			}
		}
	}
	return groups, isFound
}

// appendListPaths appends the dotted path of each array in claims, but for the standard ones.
func appendListPaths(paths []string, prefix string, claims map[string]any) []string {
	for name, value := range claims {
		switch value := value.(type) {
		case map[string]any:
			paths = appendListPaths(paths, prefix+name+".", value)
		case []any:
			if !slices.Contains([]string{"aud", "amr", "scp", "allowed-origins"}, name) {
				paths = append(paths, prefix+name)
			}
		}
	}
	return paths
}
