package link

import (
	"context"
	"sync"
)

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
	send      sendFunc
	cancel    context.CancelFunc
}

// Send sends a chunk of the reply, and copies data. It blocks while the link has a long backlog.
func (x *Exchange) Send(data []byte, isLast bool) {
	kind := frameChunk
	if isLast {
		kind = frameLastChunk
	}
	x.send(kind, x.id, data)
}

// serverSession holds the requests in flight of one client.
type serverSession struct {
	handler Handler
	send    sendFunc

	mutex        sync.Mutex
	exchangeByID map[uint64]*Exchange
}

func newServerSession(handler Handler, send sendFunc) *serverSession {
	return &serverSession{handler: handler, send: send, exchangeByID: map[uint64]*Exchange{}}
}

// receive never blocks.
func (s *serverSession) receive(received frame) {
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
	ctx, cancel := context.WithCancel(context.Background())
	exchange := &Exchange{
		Request: received.payload.Bytes, Signals: make(chan struct{}, 1), Signaled: make(chan struct{}), id: received.id, send: s.send, cancel: cancel,
	}
	s.mutex.Lock()
	s.exchangeByID[exchange.id] = exchange
	s.mutex.Unlock()
	go func() {
		s.handler(ctx, exchange)
		cancel()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.exchangeByID, exchange.id)
	}()
}

func (s *serverSession) cancelAll() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, exchange := range s.exchangeByID {
		exchange.cancel()
	}
}
