package auth

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"

	"github.com/fedsearch/fedsearch/api"
)

const (
	providerTimeout = 10 * time.Second
	// discoveryRetryInterval is the least time between two discovery requests.
	discoveryRetryInterval = time.Second
	// maxProviderReplyBytes holds the 11,000 group ids that Microsoft Graph returns at most.
	maxProviderReplyBytes = 1 << 20
)

// providerClient does not follow redirects, which could carry the client secret to another host.
var providerClient = &http.Client{
	Timeout:       providerTimeout,
	Transport:     providerTransport{},
	CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
}

// providerTransport turns a status that asks for a retry, and an incomplete body, into an error. Through every library,
// an unavailable provider is then a *url.Error, and any other failure is a refusal.
type providerTransport struct{}

func (providerTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := http.DefaultTransport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	status := response.StatusCode
	if status >= http.StatusInternalServerError || status == http.StatusTooManyRequests || status == http.StatusRequestTimeout {
		return nil, fmt.Errorf("status %d", status)
	}
	body, err := io.ReadAll(http.MaxBytesReader(nil, response.Body, maxProviderReplyBytes))
	if err != nil {
		return nil, fmt.Errorf("read the response body: %w", err)
	}
	// A body without Content-Length or chunks shows a truncation only in its syntax.
	if status == http.StatusOK && strings.HasPrefix(response.Header.Get("Content-Type"), "application/json") && !json.Valid(body) {
		return nil, errors.New("the response body is not valid JSON")
	}
	buffered := *response
	buffered.Body = io.NopCloser(bytes.NewReader(body))
	return &buffered, nil
}

// stickyErrorTransport repeats its first error. After any failure, x/oauth2 sends a token request again with the client
// secret in the body, and reports only the second result, which would turn an outage into invalid_client.
type stickyErrorTransport struct{ err error }

func (t *stickyErrorTransport) RoundTrip(request *http.Request) (response *http.Response, _ error) {
	if t.err == nil {
		response, t.err = providerTransport{}.RoundTrip(request)
	}
	return response, t.err
}

// newProviderContext returns the context for one call of go-oidc or x/oauth2.
func newProviderContext(ctx context.Context) context.Context {
	client := *providerClient
	client.Transport = new(stickyErrorTransport)
	return oidc.ClientContext(ctx, &client)
}

func fetchJSON(request *http.Request, target any) (http.Header, error) {
	response, err := providerClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("status %d", response.StatusCode)
	}
	return response.Header, json.NewDecoder(response.Body).Decode(target)
}

// Provider is an OpenID provider. Discovery happens on first use, so a node starts while the provider is down.
// A Provider caches the signing keys and the users of bearer tokens, and is therefore kept across reloads.
type Provider struct {
	issuer     string
	discovered atomic.Pointer[oidc.Provider]
	getTime    func() time.Time

	// userByBearer holds verified bearer tokens, so a signature is checked once a node.
	userByBearer *lru.Cache[bearerKey, *cachedUser]

	keys       atomic.Pointer[keySet]
	keyFetches singleflight.Group
	// lastKeyFetch is used only within keyFetches.
	lastKeyFetch time.Time

	mutex       sync.Mutex
	lastError   error
	lastFailure time.Time
}

// NewProvider returns the provider at the issuer URL. It performs no I/O.
func NewProvider(issuer string) *Provider {
	userByBearer, _ := lru.New[bearerKey, *cachedUser](bearerCacheSize) // The size is positive.
	return &Provider{issuer: issuer, getTime: time.Now, userByBearer: userByBearer}
}

func (p *Provider) discover() (*oidc.Provider, *api.Problem) {
	if provider := p.discovered.Load(); provider != nil {
		return provider, nil
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.discovered.Load() == nil && time.Since(p.lastFailure) >= discoveryRetryInterval {
		// Every waiting request shares this result, so no request's context may cancel it.
		provider, err := oidc.NewProvider(newProviderContext(context.Background()), p.issuer)
		p.discovered.Store(provider)
		p.lastError, p.lastFailure = err, time.Now()
	}
	if p.lastError != nil {
		return nil, newProviderProblem(p.lastError)
	}
	return p.discovered.Load(), nil
}

func newProviderProblem(err error) *api.Problem {
	problem := api.NewProblem(api.CodeOverloaded, "the identity provider is unavailable: %.300v", err)
	problem.RetryAfterSeconds = 5
	return problem
}
