package link

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"

	"github.com/fedsearch/fedsearch/internal/base/batchwriter"
)

// maxPreconnectCount bounds the repeated handshakes that no request waits for. Without it, those of a fleet that starts with little CPU
// time out together, and are repeated without end.
const maxPreconnectCount = 4

// Endpoint is one node's end of all its links. It is safe for concurrent use.
type Endpoint struct {
	// DialContext opens the connections to other nodes. It may be replaced before the first link.
	DialContext func(ctx context.Context, network, address string) (net.Conn, error)

	id              instanceID
	handler         Handler
	logger          *slog.Logger
	credentials     atomic.Pointer[Credentials]
	preconnectSlots chan struct{}

	mutex    sync.Mutex
	links    map[*openLink]struct{}
	isClosed bool
}

// openLink is an authenticated connection in either direction.
type openLink struct {
	socket *tls.Conn
	queue  *batchwriter.Writer
	// retire makes the link take no new request, and end after those in flight. It may be called repeatedly.
	retire func()
}

// NewEndpoint returns an endpoint whose incoming requests go to handler. SetCredentials must precede any link.
func NewEndpoint(handler Handler, logger *slog.Logger) *Endpoint {
	e := &Endpoint{handler: handler, logger: logger, links: map[*openLink]struct{}{}, preconnectSlots: make(chan struct{}, maxPreconnectCount)}
	e.DialContext = new(net.Dialer).DialContext
	_, _ = rand.Read(e.id[:]) // It never fails.
	return e
}

// SetCredentials applies credentials to new links, and retires the links that they would refuse.
func (e *Endpoint) SetCredentials(credentials *Credentials) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.credentials.Store(credentials)
	for opened := range e.links {
		if credentials.verifyPeer(opened.socket.ConnectionState()) != nil {
			opened.retire()
		}
	}
}

// Close ends all links once their queued frames are sent, and with them their requests.
func (e *Endpoint) Close() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.isClosed = true
	for opened := range e.links {
		opened.queue.Close()
	}
}

// ServeHTTP serves a request for which IsUpgrade is true, until the link ends.
func (e *Endpoint) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	socket, err := e.credentials.Load().accept(writer, request.Header, e.id)
	if err != nil {
		e.logger.Debug("a link was refused", "remote_address", request.RemoteAddr, "error", err)
		return
	}
	queue := batchwriter.New()
	session := newServerSession(e.handler, newSocketSender(queue))
	defer session.cancelAll()
	opened := &openLink{socket: socket, queue: queue, retire: session.retire}
	_ = e.runSocket(opened, session.receive) // The client reports the failure of a link.
}

// runSocket moves frames in both directions until either fails, and then closes the link's socket and queue.
func (e *Endpoint) runSocket(opened *openLink, receive func(frame)) error {
	go opened.queue.Run(opened.socket, writeStallTimeout)
	defer opened.queue.Close()
	e.mutex.Lock()
	// The credentials may have changed during the handshake.
	err := e.credentials.Load().verifyPeer(opened.socket.ConnectionState())
	if e.isClosed {
		err = context.Canceled
	}
	e.links[opened] = struct{}{}
	e.mutex.Unlock()
	if err == nil {
		err = readFrames(opened.socket, receive)
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	delete(e.links, opened)
	return err
}
