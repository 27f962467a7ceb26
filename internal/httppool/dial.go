package httppool

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net"
)

const (
	protocolHTTP1 = "http/1.1"
	protocolHTTP2 = "h2"
)

// A TLS server chose the protocol of the other pool.
var (
	errNegotiatedHTTP1 = errors.New("httppool: server negotiated HTTP/1.1")
	errNegotiatedHTTP2 = errors.New("httppool: server negotiated HTTP/2")
)

// dial opens a connection and, for https, completes the handshake. It fails unless the server accepts protocol.
func (o *Options) dial(ctx context.Context, protocol string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, o.DialTimeout)
	defer cancel()
	if o.URL.Scheme == "http" {
		return new(net.Dialer).DialContext(ctx, "tcp", o.formatAddress())
	}

	dialer := tls.Dialer{Config: o.TLSConfig.Clone()}
	dialer.Config.NextProtos = []string{protocolHTTP2, protocolHTTP1}
	socket, err := dialer.DialContext(ctx, "tcp", o.formatAddress())
	if err != nil {
		return nil, err
	}
	if cmp.Or(socket.(*tls.Conn).ConnectionState().NegotiatedProtocol, protocolHTTP1) == protocol {
		return socket, nil
	}
	_ = socket.Close()
	if protocol == protocolHTTP1 {
		return nil, errNegotiatedHTTP2
	}
	return nil, errNegotiatedHTTP1
}

func (o *Options) formatAddress() string {
	defaultPort := "80"
	if o.URL.Scheme == "https" {
		defaultPort = "443"
	}
	return net.JoinHostPort(o.URL.Hostname(), cmp.Or(o.URL.Port(), defaultPort))
}
