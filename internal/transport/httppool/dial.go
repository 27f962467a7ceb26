package httppool

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"time"

	"github.com/fedsearch/fedsearch/internal/base/rawconn"
	"github.com/fedsearch/fedsearch/internal/base/sleep"
	"github.com/fedsearch/fedsearch/internal/transport/network"
)

const (
	protocolHTTP1 = "http/1.1"
	protocolHTTP2 = "h2"

	defaultDialTimeout = 30 * time.Second
)

// A TLS server chose the protocol of the other pool.
var (
	errNegotiatedHTTP1 = errors.New("httppool: server negotiated HTTP/1.1")
	errNegotiatedHTTP2 = errors.New("httppool: server negotiated HTTP/2")
)

// dial opens a connection and, for https, completes the handshake. It fails unless the server accepts protocol.
func (o *Options) dial(ctx context.Context, protocol string) (net.Conn, error) {
	ctx, cancel := sleep.WithRunningTimeout(ctx, cmp.Or(o.DialTimeout, defaultDialTimeout))
	defer cancel()
	endDial := network.TrackDial()
	defer endDial()
	if o.isForwarded(protocol) {
		return o.Dialer.DialProxy(ctx)
	}
	opened, err := o.Dialer.DialContext(ctx, "tcp", o.formatAddress())
	if err != nil {
		return nil, err
	}
	opened = rawconn.Wrap(opened)
	if o.URL.Scheme == "http" {
		return opened, nil
	}

	config := o.TLSConfig.Clone()
	config.ServerName = cmp.Or(config.ServerName, o.URL.Hostname())
	config.NextProtos = []string{protocolHTTP2, protocolHTTP1}
	if o.requiresHTTP1.Load() {
		config.NextProtos = []string{protocolHTTP1}
	}
	socket := tls.Client(opened, config)
	if err := socket.HandshakeContext(ctx); err != nil {
		_ = opened.Close()
		return nil, err
	}
	if cmp.Or(socket.ConnectionState().NegotiatedProtocol, protocolHTTP1) == protocol {
		return socket, nil
	}
	_ = socket.Close()
	if protocol == protocolHTTP1 {
		return nil, errNegotiatedHTTP2
	}
	return nil, errNegotiatedHTTP1
}

// isForwarded reports whether requests go to an HTTP proxy as they are. Proxies commonly allow tunnels only to port 443.
func (o *Options) isForwarded(protocol string) bool {
	return protocol == protocolHTTP1 && o.URL.Scheme == "http" && o.Dialer.IsHTTPProxy()
}

func (o *Options) formatAddress() string {
	defaultPort := "80"
	if o.URL.Scheme == "https" {
		defaultPort = "443"
	}
	return net.JoinHostPort(o.URL.Hostname(), cmp.Or(o.URL.Port(), defaultPort))
}
