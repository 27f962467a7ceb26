// Package proxy puts an emulated link in front of another process.
package proxy

import (
	"context"
	"net"
	"net/http"
	"time"

	"github.com/fedsearch/fedsearch/internal/sim/admin"
	"github.com/fedsearch/fedsearch/internal/sim/httpserve"
	"github.com/fedsearch/fedsearch/internal/sim/link"
)

const readHeaderTimeout = 10 * time.Second

// Serve forwards the connections of listener to target until ctx is done. adminListener serves the link's settings and counters.
func Serve(ctx context.Context, listener *link.Listener, adminListener net.Listener, target string) error {
	defer listener.Close()
	go listener.Forward(ctx, target)
	return ServeAdmin(ctx, listener, adminListener)
}

// ServeAdmin serves the settings and the counters of listener's link on adminListener until ctx is done.
func ServeAdmin(ctx context.Context, listener *link.Listener, adminListener net.Listener) error {
	mux := admin.NewLinkMux(listener, func() admin.Counters { return admin.Counters{} })
	return httpserve.ServeUntilDone(ctx, &http.Server{Handler: mux, ReadHeaderTimeout: readHeaderTimeout}, adminListener)
}
