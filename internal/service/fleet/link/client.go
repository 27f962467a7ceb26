package link

import (
	"context"
	"errors"
	"sync"
	"time"
)

// MaxQueuedChunks chunks of a reply may wait for Receive. A further one stops the link's reader, which slows the sender.
const MaxQueuedChunks = 2

// The failures of a call.
var (
	// ErrSilent means that the node has left a ping unanswered for the call's silence timeout.
	ErrSilent = errors.New("link: the node is silent")
	// ErrDisconnected means that the connection could not be opened, or has ended.
	ErrDisconnected = errors.New("link: the connection to the node failed")
)

// Call is the client's side of one request. One goroutine at a time uses it.
type Call struct {
	// SignalTrigger, if set, makes Receive call Signal once after the channel is closed.
	SignalTrigger <-chan struct{}

	session *clientSession
	id      uint64
	watcher *silenceWatcher
	// silent receives a value from watcher.
	silent chan struct{}
	chunks chan frame
	// current is the chunk that Receive returned last.
	current *Buffer
	closed  chan struct{}
}

// Receive returns the next chunk of the reply, which is valid until the next call of Receive or Close. Its error is
// ErrSilent, ErrDisconnected or that of ctx. A reply may take any time while its node answers pings.
func (c *Call) Receive(ctx context.Context) (chunk []byte, isLast bool, err error) {
	c.releaseChunk()
	c.watcher.add(c)
	defer c.watcher.remove(c)
	for {
		select {
		case received := <-c.chunks:
			if received.kind == frameRefused {
				return nil, false, ErrDisconnected
			}
			c.current = received.payload
			return received.payload.Bytes, received.kind == frameLastChunk, nil
		case <-c.session.failed:
			if len(c.chunks) == 0 {
				return nil, false, ErrDisconnected
			}
		case <-c.SignalTrigger:
			c.SignalTrigger = nil
			c.Signal()
		case <-c.silent:
			return nil, false, ErrSilent
		case <-ctx.Done():
			return nil, false, ctx.Err()
		}
	}
}

// Signal sends a value to the Signals of the server's Exchange.
func (c *Call) Signal() { c.session.send(frameSignal, c.id, nil) }

// Close cancels the request unless its reply has ended. It must be called exactly once.
func (c *Call) Close() {
	c.releaseChunk()
	close(c.closed)
	wasInFlight := c.session.findCall(c.id, true) != nil
	if wasInFlight {
		c.session.send(frameCancel, c.id, nil)
	}
	c.session.closeIfUnused()
}

func (c *Call) releaseChunk() {
	if c.current != nil {
		c.current.Release()
		c.current = nil
	}
}

// clientSession holds the requests in flight on one connection.
type clientSession struct {
	send sendFunc
	// failed is closed when the connection has ended.
	failed chan struct{}

	mutex            sync.Mutex
	lastID           uint64
	callByID         map[uint64]*Call
	watcherByTimeout map[time.Duration]*silenceWatcher
	// closeRetired ends the connection. It is nil until the session is retired.
	closeRetired func()
}

func newClientSession(send sendFunc) *clientSession {
	return &clientSession{send: send, failed: make(chan struct{}), callByID: map[uint64]*Call{}, watcherByTimeout: map[time.Duration]*silenceWatcher{}}
}

func (s *clientSession) startCall(peer *Peer, request []byte, silenceTimeout time.Duration) *Call {
	call := &Call{session: s, silent: make(chan struct{}, 1), chunks: make(chan frame, MaxQueuedChunks), closed: make(chan struct{})}
	s.mutex.Lock()
	if s.watcherByTimeout[silenceTimeout] == nil {
		s.watcherByTimeout[silenceTimeout] = newSilenceWatcher(peer, silenceTimeout)
	}
	call.watcher = s.watcherByTimeout[silenceTimeout]
	s.lastID++
	call.id = s.lastID
	s.callByID[call.id] = call
	s.mutex.Unlock()
	s.send(frameRequest, call.id, request)
	return call
}

// findCall returns nil if the call has ended.
func (s *clientSession) findCall(id uint64, shouldRemove bool) *Call {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	call := s.callByID[id]
	if shouldRemove {
		delete(s.callByID, id)
	}
	return call
}

// retire calls closeConnection once the calls in flight have ended. No call may start afterwards.
func (s *clientSession) retire(closeConnection func()) {
	s.mutex.Lock()
	s.closeRetired = closeConnection
	s.mutex.Unlock()
	s.closeIfUnused()
}

func (s *clientSession) closeIfUnused() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.closeRetired != nil && len(s.callByID) == 0 {
		s.closeRetired()
	}
}

// receive blocks while the call's reader is behind.
func (s *clientSession) receive(received frame) {
	if received.kind == framePing {
		s.send(framePong, 0, nil)
		return
	}
	call := s.findCall(received.id, received.kind == frameLastChunk)
	if call == nil {
		received.payload.Release()
		return
	}
	select {
	case call.chunks <- received:
	case <-call.closed:
	}
}
