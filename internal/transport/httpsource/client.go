package httpsource

import (
	"context"
	"net/http"
	"net/url"
	"strings"

	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/transport/httppool"
	"github.com/fedsearch/fedsearch/internal/transport/network"
)

const (
	// defaultMaxConnections bounds the pool of a source that has no limits.max_concurrency.
	defaultMaxConnections = 128
)

// BuildClient returns a client that adds the credentials to every request, so the caller must send requests
// only to the source's own URL. It follows no redirect, holds a bounded pool and decodes gzip. A request's context
// bounds its duration. CloseIdleConnections releases the pool.
func (o *Options) BuildClient(settings *config.Source, environment source.Environment) (*http.Client, error) {
	tlsConfig, err := o.BuildTLSConfig(settings)
	if err != nil {
		return nil, err
	}
	authorizer, err := o.BuildAuthorizer(settings)
	if err != nil {
		return nil, err
	}
	maxConnections := max(o.Pool.WarmCount+o.Pool.BurstCount, defaultMaxConnections)
	if limit := settings.Limits.MaxConcurrency; limit > 0 {
		maxConnections = max(1, limit/max(1, environment.FleetSize))
	}
	if _, err := o.Proxy.BuildDialer(); err != nil {
		return nil, err
	}
	transport := &httppool.Transport{BuildOptions: func(origin *url.URL) (httppool.Options, error) {
		dialer, err := o.Proxy.BuildHTTPDialer(origin)
		return httppool.Options{
			URL: origin, TLSConfig: tlsConfig, Dialer: dialer, DialTimeout: environment.Timeout, WaitsForCancelled: settings.Limits.MaxConcurrency > 0,
			WarmConnections: min(o.Pool.WarmCount, maxConnections), BurstConnections: o.Pool.BurstCount, MaxConnections: maxConnections,
		}, err
	}}
	if authorizer == nil {
		return network.NewHTTPClient(transport, 0), nil
	}
	return network.NewHTTPClient(&authorizingTransport{Transport: transport, authorizer: authorizer}, 0), nil
}

// KeepWarm holds the connections of client, which BuildClient has returned, to the server at address open until ctx is done.
func KeepWarm(ctx context.Context, client *http.Client, address *url.URL) {
	type warmer interface {
		KeepWarm(ctx context.Context, address *url.URL)
	}
	client.Transport.(warmer).KeepWarm(ctx, address)
}

// GetCapacity returns the number of requests that client can have in flight to the server at address.
func GetCapacity(client *http.Client, address *url.URL) int {
	if pool, isPool := client.Transport.(interface{ GetCapacity(*url.URL) int }); isPool {
		return pool.GetCapacity(address)
	}
	return defaultMaxConnections
}

// ClaimConnection is httppool.Client.ClaimConnection for the connections of client to the server at address.
func ClaimConnection(client *http.Client, address *url.URL) bool {
	pool, isPool := client.Transport.(interface{ ClaimConnection(*url.URL) bool })
	return !isPool || pool.ClaimConnection(address)
}

type authorizingTransport struct {
	*httppool.Transport
	authorizer Authorizer
}

func (t *authorizingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	request = request.Clone(request.Context())
	if err := t.authorizer.Authorize(request.Context(), request.Header); err != nil {
		if request.Body != nil {
			_ = request.Body.Close()
		}
		return nil, err
	}
	response, err := t.Transport.RoundTrip(request)
	if err == nil && response.StatusCode == http.StatusUnauthorized {
		DiscardRejectedToken(t.authorizer, request.Header)
	}
	return response, err
}

// DiscardRejectedToken makes authorizer obtain a new access token, after a 401 reply to a request with header.
// It does nothing for constant credentials. The client of BuildClient calls it by itself.
func DiscardRejectedToken(authorizer Authorizer, header http.Header) {
	if refreshable, ok := authorizer.(oauth2Authorizer); ok {
		_, value, _ := strings.Cut(header.Get("Authorization"), " ")
		refreshable.DiscardToken(value)
	}
}
