// Package httpserve ties the lifetime of an HTTP server to a context.
package httpserve

import (
	"context"
	"errors"
	"net"
	"net/http"
)

// ServeUntilDone serves on listener. When ctx is done it closes every connection, without a drain, and returns nil.
func ServeUntilDone(ctx context.Context, server *http.Server, listener net.Listener) error {
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}
