package network

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"sync/atomic"
	"time"

	"golang.org/x/oauth2"
	"golang.org/x/oauth2/clientcredentials"
	"golang.org/x/sync/singleflight"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	// tokenRequestTimeout bounds a token request, which outlives the page that caused it.
	tokenRequestTimeout = 30 * time.Second
	// refreshRetryInterval is the delay after a failed refresh of a token that is still valid.
	refreshRetryInterval = 10 * time.Second
)

// OAuth2Credentials configures the OAuth 2 client credentials grant (RFC 6749, section 4.4).
type OAuth2Credentials struct {
	TokenURL         string   `yaml:"token_url"`
	ClientID         string   `yaml:"client_id"`
	ClientSecret     string   `yaml:"client_secret"`
	ClientSecretFile string   `yaml:"client_secret_file"`
	Scopes           []string `yaml:"scopes"`
	// Parameters holds further form values of the token request, such as audience.
	Parameters map[string]string `yaml:"parameters"`
}

// TokenSource caches one access token, and replaces it in the background before it expires so that
// pages do not wait for the token endpoint. oauth2.ReuseTokenSource does neither that nor honour a request's context.
type TokenSource struct {
	grant    *clientcredentials.Config
	client   *http.Client
	requests singleflight.Group
	cached   atomic.Pointer[AccessToken]
}

// AccessToken is immutable. Its times are zero if the token endpoint gave no lifetime.
type AccessToken struct {
	// Type is the scheme of the Authorization header, usually Bearer.
	Type, Value string
	refreshTime time.Time
	expiryTime  time.Time
}

// BuildTokenSource reads the client secret. The token request uses the source's tlsOptions and proxy. TokenURL must
// be https:// unless its host is loopback or allowPlaintext is true.
func (c *OAuth2Credentials) BuildTokenSource(settings *config.Source, tlsOptions TLSOptions, proxy Proxy, allowPlaintext bool) (*TokenSource, error) {
	tokenURL, err := ParseHTTPURL(c.TokenURL, !allowPlaintext)
	if err != nil {
		return nil, fmt.Errorf("credentials.oauth2.token_url: %w", err)
	}
	dialer, err := proxy.BuildHTTPDialer(tokenURL)
	if err != nil {
		return nil, err
	}
	if c.ClientID == "" {
		return nil, errors.New("credentials.oauth2.client_id is required")
	}
	secret, err := ReadSecret(settings, "credentials.oauth2.client_secret", c.ClientSecret, c.ClientSecretFile)
	if err != nil {
		return nil, err
	}
	tlsConfig, err := tlsOptions.BuildConfig(settings)
	if err != nil {
		return nil, err
	}
	tlsConfig.ServerName = "" // tls.server_name names the source, not the token endpoint.
	// One request an hour gains nothing from a pool.
	transport := &http.Transport{Proxy: http.ProxyURL(dialer.ProxyURL), TLSClientConfig: tlsConfig, DisableKeepAlives: true}
	parameters := url.Values{}
	for name, value := range c.Parameters {
		parameters.Set(name, value)
	}
	return &TokenSource{
		client: NewHTTPClient(transport, tokenRequestTimeout),
		grant: &clientcredentials.Config{
			TokenURL: c.TokenURL, ClientID: c.ClientID, ClientSecret: secret,
			Scopes: c.Scopes, EndpointParams: parameters,
		},
	}, nil
}

// GetToken returns a valid access token. Its errors are of type *source.Error.
func (s *TokenSource) GetToken(ctx context.Context) (*AccessToken, error) {
	token := s.cached.Load()
	switch {
	case token == nil || hasPassed(token.expiryTime):
		select {
		case result := <-s.startRefresh(ctx):
			if result.Err != nil {
				return nil, result.Err
			}
			token, _ = result.Val.(*AccessToken)
		case <-ctx.Done():
			return nil, source.Errorf(api.SourceTimeout, "OAuth 2 token request: no reply in time")
		}
	case hasPassed(token.refreshTime):
		postponed := *token
		postponed.refreshTime = time.Now().Add(refreshRetryInterval)
		if s.cached.CompareAndSwap(token, &postponed) {
			s.startRefresh(ctx)
		}
	}
	return token, nil
}

func hasPassed(deadline time.Time) bool { return !deadline.IsZero() && !time.Now().Before(deadline) }

// startRefresh starts a token request unless one is in flight. The channel is buffered, so it need not be read.
func (s *TokenSource) startRefresh(ctx context.Context) <-chan singleflight.Result {
	return s.requests.DoChan("", func() (any, error) {
		startTime := time.Now()
		issued, err := s.grant.Token(context.WithValue(context.WithoutCancel(ctx), oauth2.HTTPClient, s.client))
		if err != nil {
			return nil, classifyTokenError(err)
		}
		token := &AccessToken{Type: issued.Type(), Value: issued.AccessToken}
		if !issued.Expiry.IsZero() {
			// The last twentieth of the lifetime is left for the request that carries the token.
			lifetime := issued.Expiry.Sub(startTime)
			token.refreshTime = startTime.Add(lifetime / 4 * 3)
			token.expiryTime = startTime.Add(lifetime / 20 * 19)
		}
		s.cached.Store(token)
		return token, nil
	})
}

// DiscardToken forgets the token whose Value the source has rejected.
func (s *TokenSource) DiscardToken(value string) {
	if token := s.cached.Load(); token != nil && token.Value == value {
		s.cached.CompareAndSwap(token, nil)
	}
}

func classifyTokenError(err error) *source.Error {
	failure := source.Errorf(api.SourceInvalidResponse, "the reply holds no access token")
	if rejection, ok := errors.AsType[*oauth2.RetrieveError](err); ok {
		failure = ClassifyStatus(rejection.Response.StatusCode, rejection.Response.Header)
		if failure == nil || failure.Code == api.SourceInvalidResponse || failure.Code == api.SourceCursorExpired {
			failure = source.Errorf(api.SourceInvalidResponse, "refused with HTTP status %d; check credentials.oauth2",
				rejection.Response.StatusCode)
			failure.IsAuthenticationFailure = true
		}
	} else if transportError, ok := errors.AsType[*url.Error](err); ok {
		failure = ClassifyError(transportError)
	}
	failure.Detail = "OAuth 2 token request: " + failure.Detail
	return failure
}
