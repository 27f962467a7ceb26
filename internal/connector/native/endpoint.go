package native

import (
	"context"
	"maps"
	"net/http"
	"net/url"

	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/transport/httppool"
	"github.com/fedsearch/fedsearch/internal/transport/httpsource"
)

// endpoint holds the connections and the credentials of one origin.
type endpoint struct {
	client      *httppool.Client
	poolOptions httppool.Options
	authorizer  httpsource.Authorizer
	// isGateway is true if the body of a failure is a GatewayProblem.
	isGateway bool
	// extraHeader is added to each request.
	extraHeader http.Header
}

// openEndpoint takes a nil primingURL unless it opens a gateway.
func openEndpoint(settings *config.Source, environment source.Environment, o *options, baseURL, primingURL *url.URL) (*endpoint, error) {
	tlsConfig, err := o.BuildTLSConfig(settings)
	if err != nil {
		return nil, settings.Errorf("", "%v", err)
	}
	authorizer, err := o.BuildAuthorizer(settings)
	if err != nil {
		return nil, settings.Errorf("", "%v", err)
	}
	dialer, err := o.Proxy.BuildHTTPDialer(baseURL)
	if err != nil {
		return nil, settings.Errorf("", "%v", err)
	}
	poolOptions := httppool.Options{
		URL:               baseURL,
		TLSConfig:         tlsConfig,
		Dialer:            dialer,
		UnencryptedHTTP2:  o.HTTP2,
		WarmConnections:   o.WarmConnections,
		IsWarmCountFixed:  o.isWarmCountFixed,
		MaxConnections:    o.MaxConnections,
		WaitsForCancelled: settings.Limits.MaxConcurrency > 0,
		PrimingURL:        primingURL,
		DialTimeout:       environment.Timeout,
	}
	return &endpoint{authorizer: authorizer, client: httppool.New(poolOptions), poolOptions: poolOptions}, nil
}

// authorizeHeader returns header with the source's credentials. It does not change header, which requests share.
func (e *endpoint) authorizeHeader(ctx context.Context, header http.Header) (http.Header, error) {
	if e.authorizer == nil && e.extraHeader == nil {
		return header, nil
	}
	header = header.Clone()
	maps.Copy(header, e.extraHeader)
	if e.authorizer == nil {
		return header, nil
	}
	return header, e.authorizer.Authorize(ctx, header)
}

// post returns a response with status 200, or a *source.Error.
func (e *endpoint) post(ctx context.Context, address *url.URL, header http.Header, body []byte) (*http.Response, error) {
	header, err := e.authorizeHeader(ctx, header)
	if err != nil {
		return nil, err
	}
	response, err := e.client.Send(ctx, &httppool.Request{Method: http.MethodPost, URL: address, Header: header, Body: body})
	if err != nil {
		return nil, httpsource.ClassifyTransportError(err)
	}
	if failure := httpsource.ClassifyStatus(response.StatusCode, response.Header); failure != nil {
		defer response.Body.Close()
		if response.StatusCode == http.StatusUnauthorized {
			httpsource.DiscardRejectedToken(e.authorizer, header)
		}
		if e.isGateway {
			return nil, readGatewayFailure(response, failure)
		}
		return nil, failure
	}
	return response, nil
}
