package httppool

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"os"
)

// usesStandardTransport sends every request through http.Transport, for a comparison. See journal/source-transport.md.
var usesStandardTransport = os.Getenv("FEDSEARCH_NET_HTTP") != ""

func newStandardTransport(options Options) *http.Transport {
	transport := &http.Transport{
		DialContext: options.Dialer.DialContext, TLSClientConfig: options.TLSConfig, DisableCompression: true,
		MaxConnsPerHost: options.MaxConnections, MaxIdleConnsPerHost: options.MaxConnections, Protocols: new(http.Protocols),
	}
	transport.Protocols.SetHTTP1(!options.UnencryptedHTTP2)
	transport.Protocols.SetHTTP2(true)
	transport.Protocols.SetUnencryptedHTTP2(options.UnencryptedHTTP2)
	return transport
}

func (c *Client) sendStandard(ctx context.Context, request *Request) (*http.Response, error) {
	sent := &http.Request{
		Method: request.Method, URL: request.URL, Header: request.Header,
		Body: io.NopCloser(bytes.NewReader(request.Body)), ContentLength: int64(len(request.Body)),
	}
	return meterRequest(ctx, func() (*http.Response, error) { return c.standard.RoundTrip(sent.WithContext(ctx)) })
}
