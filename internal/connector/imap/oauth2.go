package imap

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/oauth2"
	"golang.org/x/oauth2/jwt"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/transport/network"
)

const (
	gmailScope          = "https://mail.google.com/"
	tokenRequestTimeout = 10 * time.Second
)

type oauth2Options struct {
	network.OAuth2Credentials `yaml:",inline"`
	// ServiceAccountFile is the JSON key of a Google service account with domain-wide delegation.
	ServiceAccountFile string `yaml:"service_account_file"`
}

// accessTokenGetter returns a token for the account loginName, and a function that discards it after a refusal.
type accessTokenGetter func(ctx context.Context, loginName string) (token string, discard func(), err error)

// buildAccessTokenGetter returns nil without the key oauth2.
func (o *options) buildAccessTokenGetter(settings *config.Source) (accessTokenGetter, error) {
	if o.OAuth2 == nil {
		return nil, nil
	}
	if o.OAuth2.ServiceAccountFile != "" {
		getToken, err := o.buildServiceAccountGetter(settings)
		if err != nil {
			return nil, settings.Errorf("oauth2.service_account_file", "%v", err)
		}
		return getToken, nil
	}
	tokens, err := o.OAuth2.BuildTokenSource(settings, o.TLS, o.Proxy, false)
	if err != nil {
		return nil, settings.Errorf("oauth2", "%s", strings.ReplaceAll(err.Error(), "credentials.oauth2.", ""))
	}
	return func(ctx context.Context, _ string) (string, func(), error) {
		token, err := tokens.GetToken(ctx)
		if err != nil {
			return "", nil, err
		}
		return token.Value, func() { tokens.DiscardToken(token.Value) }, nil
	}, nil
}

// buildServiceAccountGetter uses the JWT grant of RFC 7523, in which each account needs a token of its own.
func (o *options) buildServiceAccountGetter(settings *config.Source) (accessTokenGetter, error) {
	content, err := os.ReadFile(settings.ResolvePath(o.OAuth2.ServiceAccountFile))
	if err != nil {
		return nil, err
	}
	var key struct {
		Email      string `json:"client_email"`
		PrivateKey string `json:"private_key"`
		KeyID      string `json:"private_key_id"`
		TokenURL   string `json:"token_uri"`
	}
	if json.Unmarshal([]byte(strings.TrimPrefix(string(content), "\ufeff")), &key) != nil || key.Email == "" || key.PrivateKey == "" {
		return nil, errors.New("expected a JSON key with client_email, private_key and token_uri")
	}
	tokenURL, err := network.ParseHTTPURL(cmp.Or(o.OAuth2.TokenURL, key.TokenURL), true)
	if err != nil {
		return nil, fmt.Errorf("token_uri: %w", err)
	}
	dialer, err := o.Proxy.BuildHTTPDialer(tokenURL)
	if err != nil {
		return nil, err
	}
	client := network.NewHTTPClient(&http.Transport{Proxy: http.ProxyURL(dialer.ProxyURL), IdleConnTimeout: time.Minute}, tokenRequestTimeout)
	grant := jwt.Config{Email: key.Email, PrivateKey: []byte(key.PrivateKey), PrivateKeyID: key.KeyID, TokenURL: tokenURL.String(), Scopes: o.OAuth2.Scopes}
	if len(grant.Scopes) == 0 {
		grant.Scopes = []string{gmailScope}
	}
	var tokensByLogin sync.Map
	return func(_ context.Context, loginName string) (string, func(), error) {
		delegated := grant
		delegated.Subject = loginName
		tokens, _ := tokensByLogin.LoadOrStore(loginName, delegated.TokenSource(context.WithValue(context.Background(), oauth2.HTTPClient, client)))
		token, err := tokens.(oauth2.TokenSource).Token()
		if err != nil {
			failure := source.Errorf(api.SourceUnreachable,
				"no token was issued for %q; check oauth2.service_account_file and its domain-wide delegation", loginName)
			// Google refuses a user who does not exist here, before any login.
			refusal, isRefused := errors.AsType[*oauth2.RetrieveError](err)
			failure.IsAuthenticationFailure = isRefused &&
				slices.Contains([]int{http.StatusBadRequest, http.StatusUnauthorized, http.StatusForbidden}, refusal.Response.StatusCode)
			return "", nil, failure
		}
		return token.AccessToken, func() { tokensByLogin.Delete(loginName) }, nil
	}, nil
}
