package httppool

import (
	"context"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync"

	"github.com/klauspost/compress/gzip"
)

// connectionHeaders lists the headers that the client writes itself.
var connectionHeaders = []string{"Host", "Content-Length", "Transfer-Encoding", "Connection", "Keep-Alive", "Upgrade"}

// Transport is an http.RoundTripper with a Client for each origin. Like http.Transport it asks for gzip and decodes
// it, unless the request names an encoding.
type Transport struct {
	// BuildOptions returns the options for origin, which has only a scheme and a host.
	BuildOptions func(origin *url.URL) (Options, error)

	mutex          sync.Mutex
	clientByOrigin map[url.URL]*Client
}

func (t *Transport) RoundTrip(request *http.Request) (response *http.Response, err error) {
	sent := &Request{Method: request.Method, URL: request.URL, Header: request.Header.Clone()}
	if request.Body != nil {
		defer request.Body.Close()
		sent.Body, err = io.ReadAll(request.Body)
		if err != nil {
			return nil, err
		}
	}
	client, err := t.getClient(url.URL{Scheme: request.URL.Scheme, Host: request.URL.Host})
	if err != nil {
		return nil, err
	}
	for _, name := range connectionHeaders {
		sent.Header.Del(name)
	}
	if sent.Header.Get("User-Agent") == "" {
		sent.Header.Set("User-Agent", "fedsearch")
	}
	decodesGzip := sent.Header.Get("Accept-Encoding") == ""
	if decodesGzip {
		sent.Header.Set("Accept-Encoding", "gzip")
	}
	response, err = client.Send(request.Context(), sent)
	if err != nil {
		return nil, err
	}
	body := &transportBody{encoded: response.Body, decoded: response.Body}
	if decodesGzip && strings.EqualFold(response.Header.Get("Content-Encoding"), "gzip") {
		body.decoded = nil
		response.ContentLength = -1
		response.Uncompressed = true
		response.Header.Del("Content-Encoding")
		response.Header.Del("Content-Length")
	}
	response.Request = request
	response.Body = body
	return response, nil
}

// KeepWarm is Client.KeepWarm for the origin of address. Invalid options are left to the first request to report.
func (t *Transport) KeepWarm(ctx context.Context, address *url.URL) {
	client, err := t.getClient(url.URL{Scheme: address.Scheme, Host: address.Host})
	if err == nil {
		client.KeepWarm(ctx)
	}
}

// GetCapacity is Client.GetCapacity for the origin of address. Invalid options are left to the first request to report.
func (t *Transport) GetCapacity(address *url.URL) int {
	client, err := t.getClient(url.URL{Scheme: address.Scheme, Host: address.Host})
	if err != nil {
		return 1
	}
	return client.GetCapacity()
}

// ClaimConnection is Client.ClaimConnection for the origin of address. Invalid options are left to the request to report.
func (t *Transport) ClaimConnection(address *url.URL) bool {
	client, err := t.getClient(url.URL{Scheme: address.Scheme, Host: address.Host})
	return err != nil || client.ClaimConnection()
}

func (t *Transport) getClient(origin url.URL) (*Client, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.clientByOrigin[origin] == nil {
		options, err := t.BuildOptions(&origin)
		if err != nil {
			return nil, err
		}
		if t.clientByOrigin == nil {
			t.clientByOrigin = map[url.URL]*Client{}
		}
		t.clientByOrigin[origin] = New(options)
	}
	return t.clientByOrigin[origin], nil
}

// CloseIdleConnections closes the clients. Requests in flight continue, and a later one gets a new client.
func (t *Transport) CloseIdleConnections() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, client := range t.clientByOrigin {
		client.Close()
	}
	t.clientByOrigin = nil
}

// gzipPool spares each reply the 40 KB of a decoder, which is ten times a small reply.
var gzipPool = sync.Pool{New: func() any { return new(gzip.Reader) }}

// transportBody decodes gzip from its first read if decoded is nil. It may be closed more than once.
type transportBody struct {
	encoded  io.ReadCloser
	decoded  io.Reader
	isClosed bool
}

func (b *transportBody) Read(buffer []byte) (int, error) {
	if b.isClosed {
		return 0, http.ErrBodyReadAfterClose
	}
	if b.decoded == nil {
		decoder := gzipPool.Get().(*gzip.Reader)
		if err := decoder.Reset(b.encoded); err != nil {
			return 0, err
		}
		b.decoded = decoder
	}
	return b.decoded.Read(buffer)
}

func (b *transportBody) Close() error {
	if b.isClosed {
		return nil
	}
	b.isClosed = true
	if decoder, isGzip := b.decoded.(*gzip.Reader); isGzip {
		gzipPool.Put(decoder)
	}
	return b.encoded.Close()
}
