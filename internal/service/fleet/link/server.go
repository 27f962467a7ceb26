package link

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fedsearch/fedsearch/internal/base/sleep"
)

const clientCheckInterval = 250 * time.Millisecond

// Handler answers one request, on a goroutine of its own. ctx ends when the client cancels or the link fails.
type Handler func(ctx context.Context, exchange *Exchange)

// Exchange is the server's side of one request.
type Exchange struct {
	Request []byte
	// Signals receives a value after the client has called Signal, and Signaled is closed after the first such call.
	Signals, Signaled chan struct{}

	// hasSignal belongs to the link's reader.
	hasSignal bool
	id        uint64
	session   *serverSession
	cancel    context.CancelFunc
}

// Send sends a chunk of the reply, and copies data. It blocks while the link has a long backlog.
func (x *Exchange) Send(data []byte, isLast bool) {
	kind := frameChunk
	if isLast {
		kind = frameLastChunk
	}
	x.session.send(kind, x.id, data)
}

// GetLinkClosure returns a channel that is closed when the link of x has ended, as it does when the client's process exits.
func (x *Exchange) GetLinkClosure() <-chan struct{} { return x.session.closed }

// WatchClient returns a context that also ends when the client has left pings unanswered for silenceTimeout. It counts checks and
// not time, so a pause of this process does not count against the client.
func (x *Exchange) WatchClient(ctx context.Context, silenceTimeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		seenCount := int64(-1)
		for silence := time.Duration(0); silence < silenceTimeout && sleep.For(ctx, clientCheckInterval) == nil; {
			silence += clientCheckInterval
			if frameCount := x.session.frameCount.Load(); frameCount != seenCount {
				seenCount = frameCount
				silence = 0
			}
			x.session.send(framePing, 0, nil)
		}
	}()
	return ctx, cancel
}

// serverSession holds the requests in flight of one client.
type serverSession struct {
	handler Handler
	send    sendFunc
	// frameCount counts the frames that have arrived.
	frameCount atomic.Int64
	// closed is closed by cancelAll.
	closed chan struct{}

	mutex        sync.Mutex
	exchangeByID map[uint64]*Exchange
	isRetired    bool
}

func newServerSession(handler Handler, send sendFunc) *serverSession {
	return &serverSession{handler: handler, send: send, closed: make(chan struct{}), exchangeByID: map[uint64]*Exchange{}}
}

// retire refuses all later requests. The client closes the connection after those in flight.
func (s *serverSession) retire() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isRetired = true
	s.send(frameRetired, 0, nil)
}

// receive never blocks.
func (s *serverSession) receive(received frame) {
	s.frameCount.Add(1)
	if received.kind == frameRequest {
		s.startExchange(received)
		return
	}
	s.mutex.Lock()
	exchange := s.exchangeByID[received.id]
	s.mutex.Unlock()
	switch {
	case received.kind == framePing:
		s.send(framePong, 0, nil)
	case exchange == nil:
	case received.kind == frameCancel:
		exchange.cancel()
	case received.kind == frameSignal:
		exchange.addSignal()
	}
}

func (x *Exchange) addSignal() {
	if !x.hasSignal {
		x.hasSignal = true
		close(x.Signaled)
	}
	select {
	case x.Signals <- struct{}{}:
	default:
	}
}

func (s *serverSession) startExchange(received frame) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isRetired {
		s.send(frameRefused, received.id, nil)
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	exchange := &Exchange{
		Request: received.payload.Bytes, Signals: make(chan struct{}, 1), Signaled: make(chan struct{}), id: received.id, session: s, cancel: cancel,
	}
	s.exchangeByID[exchange.id] = exchange
	go func() {
		s.handler(ctx, exchange)
		cancel()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.exchangeByID, exchange.id)
	}()
}

func (s *serverSession) cancelAll() {
	close(s.closed)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, exchange := range s.exchangeByID {
		exchange.cancel()
	}
}
