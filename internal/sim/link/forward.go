package link

import (
	"context"
	"io"
	"net"
)

// Forward connects each client of l to the server at target, until l is closed. ctx ends the connections.
func (l *Listener) Forward(ctx context.Context, target string) {
	for {
		client, err := l.Accept()
		if err != nil {
			return
		}
		go forwardConnection(ctx, client, target)
	}
}

// forwardConnection copies until either side closes, which the other side learns from its own connection.
func forwardConnection(ctx context.Context, client net.Conn, target string) {
	defer client.Close()
	server, err := new(net.Dialer).DialContext(ctx, "tcp", target)
	if err != nil {
		return
	}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	go func() {
		defer server.Close()
		_, _ = io.Copy(server, client)
	}()
	_, _ = io.Copy(client, server)
}
