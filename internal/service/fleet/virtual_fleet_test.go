package fleet

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/fedsearch/fedsearch/internal/engine/token"
)

// virtualFleet is nodes that are connected by net.Pipe, so that they can run in a synctest bubble.
type virtualFleet struct {
	t *testing.T
	// addresses and nodes are in the order of their candidacy for the one source.
	addresses      []string
	nodes          []*testNode
	key, extraKeys string
	sourceTimeout  time.Duration
	// listenerByAddress holds a *pipeListener.
	listenerByAddress sync.Map
	// dialDelay holds the time.Duration of each dial.
	dialDelay atomic.Int64
}

// pipeListener is the port of one process. Close also closes every connection from and to that process.
type pipeListener struct {
	sockets chan net.Conn
	ctx     context.Context //nolint:containedctx // It is the lifetime of the process.
	cancel  context.CancelFunc
	// readDelay holds the time.Duration by which the process receives each write of its clients late.
	readDelay atomic.Int64
}

type delayedConn struct {
	net.Conn
	delay *atomic.Int64
}

func (c delayedConn) Read(buffer []byte) (int, error) {
	length, err := c.Conn.Read(buffer)
	time.Sleep(time.Duration(c.delay.Load()))
	return length, err
}

func (l *pipeListener) Accept() (net.Conn, error) {
	select {
	case socket := <-l.sockets:
		return socket, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (l *pipeListener) Close() error {
	l.cancel()
	return nil
}

func (*pipeListener) Addr() net.Addr { return new(net.TCPAddr) }

func startVirtualFleet(t *testing.T, nodeCount int, extraKeys string, sourceTimeout time.Duration) *virtualFleet {
	f := &virtualFleet{t: t, nodes: make([]*testNode, nodeCount), key: token.GenerateKey(), extraKeys: extraKeys, sourceTimeout: sourceTimeout}
	for index := range nodeCount {
		f.addresses = append(f.addresses, fmt.Sprintf("node-%d.invalid:80", index))
	}
	f.addresses = rankAddresses(sourceName, f.addresses)
	t.Cleanup(func() { time.Sleep(time.Minute) }) // The bubble must outlast the timers of the nodes.
	for index := range nodeCount {
		f.startNode(index)
	}
	return f
}

func (f *virtualFleet) startNode(index int) {
	listener := &pipeListener{sockets: make(chan net.Conn)}
	listener.ctx, listener.cancel = context.WithCancel(f.t.Context())
	n := &testNode{t: f.t, sourceTimeout: f.sourceTimeout, Fleet: New(Options{MemoryLimit: 256 << 20, Logger: slog.New(slog.DiscardHandler)})}
	n.endpoint.DialContext = func(ctx context.Context, _, address string) (net.Conn, error) {
		return f.connectTo(ctx, listener, address)
	}
	n.settings.Peers.Addresses = f.addresses
	n.setKeys(f.key)
	n.setSource(f.extraKeys)
	f.nodes[index] = n
	f.listenerByAddress.Store(f.addresses[index], listener)
	go func() { _ = http.Serve(listener, n.WrapHandler(http.NotFoundHandler())) }()
}

func (f *virtualFleet) getListener(address string) *pipeListener {
	listener, _ := f.listenerByAddress.Load(address)
	return listener.(*pipeListener)
}

func (f *virtualFleet) killNode(index int) { f.getListener(f.addresses[index]).cancel() }

// silenceNode makes each dial of the node time out.
func (f *virtualFleet) silenceNode(index int) {
	f.killNode(index)
	f.listenerByAddress.Store(f.addresses[index], &pipeListener{ctx: f.t.Context()})
}

func (f *virtualFleet) connectTo(ctx context.Context, origin *pipeListener, address string) (net.Conn, error) {
	time.Sleep(time.Duration(f.dialDelay.Load()))
	target := f.getListener(address)
	clientEnd, serverEnd := net.Pipe()
	context.AfterFunc(origin.ctx, func() { _ = clientEnd.Close() })
	context.AfterFunc(target.ctx, func() { _ = serverEnd.Close() })
	select {
	case target.sockets <- delayedConn{serverEnd, &target.readDelay}:
		return clientEnd, nil
	case <-target.ctx.Done():
		return nil, syscall.ECONNREFUSED
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
