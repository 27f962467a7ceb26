package link

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fedsearch/fedsearch/internal/base/batchwriter"
)

const (
	// redialDelay is how long a node that has refused a connection counts as unavailable.
	redialDelay = 250 * time.Millisecond
	// maxSilence ends a connection. After a partition a new one works sooner than TCP's next retransmission.
	maxSilence      = 3 * time.Second
	retirementDelay = time.Minute
	// downDelay exceeds the time between the starts of nodes that are started together.
	downDelay = 3 * time.Second
	// A node that has answered late is busy, not dead, and a failover would repeat its work. For graceDuration it gets graceFactor
	// times that delay beyond each silence timeout, up to maxGrace.
	graceFactor   = 3
	maxGrace      = time.Second
	graceDuration = 5 * time.Second
)

var errSelf = errors.New("link: the address is that of this node")

// Peer is the client of one node. It connects on demand, and is safe for concurrent use.
type Peer struct {
	endpoint               *Endpoint
	address                string
	isSelf, isIncompatible atomic.Bool
	isPreconnecting        atomic.Bool

	mutex sync.Mutex
	// session is nil while there is no connection and no dial. disconnect ends it.
	session    *clientSession
	disconnect context.CancelFunc
	// pingTime is the start of the ping or the dial that the node has yet to answer, or zero.
	pingTime                             time.Time
	receiveTime, connectTime, redialTime time.Time
	grace                                time.Duration
	graceEndTime                         time.Time
	// outageStartTime is the first pingTime since the node last answered, or zero.
	outageStartTime time.Time
	// hasFailed limits the log to one line for each outage.
	hasFailed bool
}

// NewPeer returns the client of the node that listens on address.
func (e *Endpoint) NewPeer(address string) *Peer { return &Peer{endpoint: e, address: address} }

// GetAddress returns the argument of NewPeer.
func (p *Peer) GetAddress() string { return p.address }

// IsSelf reports whether a dial has shown that the address is that of this process. Calls to it fail.
func (p *Peer) IsSelf() bool { return p.isSelf.Load() }

// IsReachable sends an empty request, and reports whether a server answers it, even one with another version of the protocol.
func (p *Peer) IsReachable(ctx context.Context, silenceTimeout time.Duration) bool {
	if p.IsSilent(silenceTimeout) {
		return false
	}
	call := p.Start(nil, silenceTimeout)
	defer call.Close()
	_, _, err := call.Receive(ctx)
	return err == nil || p.isIncompatible.Load()
}

// Start sends request, and copies it. The call fails if the node leaves a ping unanswered for silenceTimeout.
func (p *Peer) Start(request []byte, silenceTimeout time.Duration) *Call {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.connect().startCall(p, request, silenceTimeout)
}

// Preconnect keeps a connection ready for the first request. After a failed dial, the next one waits for a free slot of the endpoint.
// The caller does not wait.
func (p *Peer) Preconnect() {
	p.mutex.Lock()
	isRedial := p.session == nil && p.hasFailed
	p.mutex.Unlock()
	if !isRedial {
		p.Ping(time.Hour)
		return
	}
	wasWaiting := p.isPreconnecting.Swap(true)
	if wasWaiting || p.IsSelf() {
		return
	}
	go func() {
		p.endpoint.preconnectSlots <- struct{}{}
		call := p.Start(nil, handshakeTimeout)
		_, _, _ = call.Receive(context.Background()) // The session records its own failure.
		call.Close()
		<-p.endpoint.preconnectSlots
		p.isPreconnecting.Store(false)
	}()
}

// Ping connects to the node, or asks it for a frame unless one has arrived within maxAge. It does not wait.
func (p *Peer) Ping(maxAge time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	switch {
	case p.session == nil:
		if now.After(p.redialTime) && !p.IsSelf() {
			p.connect()
		}
	case p.pingTime.IsZero():
		if now.Sub(p.receiveTime) >= maxAge {
			p.awaitAnswer(now)
			p.session.send(framePing, 0, nil)
		}
	case min(now.Sub(p.pingTime), now.Sub(p.connectTime)) > maxSilence:
		p.disconnect()
	}
}

// awaitAnswer is called with the mutex held.
func (p *Peer) awaitAnswer(now time.Time) {
	p.pingTime = now
	if p.outageStartTime.IsZero() {
		p.outageStartTime = now
	}
}

// GetOutageStartTime returns when the node was first pinged or dialed after its last answer, or the zero time.
func (p *Peer) GetOutageStartTime() time.Time {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.outageStartTime
}

// IsDown reports whether another node has answered no ping or dial for downDelay.
func (p *Peer) IsDown() bool {
	startTime := p.GetOutageStartTime()
	return !p.IsSelf() && !startTime.IsZero() && time.Since(startTime) >= downDelay
}

// IsSilent reports whether the node has left a ping or a dial unanswered for timeout.
func (p *Peer) IsSilent(timeout time.Duration) bool { return p.getSilence() >= timeout }

// HasAnsweredWithin reports whether a frame or a handshake of the node is at most maxAge old.
func (p *Peer) HasAnsweredWithin(maxAge time.Duration) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return time.Since(p.receiveTime) <= maxAge
}

// HasJustRefused reports whether a dial has failed within redialDelay, other than by a timeout.
func (p *Peer) HasJustRefused() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.session == nil && time.Now().Before(p.redialTime)
}

// getSilence returns the age of the unanswered ping or dial beyond the grace, or zero.
func (p *Peer) getSilence() time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.pingTime.IsZero() {
		return 0
	}
	now := time.Now()
	return max(now.Sub(p.pingTime)-p.getGrace(now), 0)
}

// getGrace is called with the mutex held.
func (p *Peer) getGrace(now time.Time) time.Duration {
	if now.After(p.graceEndTime) {
		return 0
	}
	return p.grace
}

// Retire ends the connection to a node that has left the fleet, once its requests have had time to end.
func (p *Peer) Retire() {
	time.AfterFunc(retirementDelay, func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if p.disconnect != nil {
			p.disconnect()
		}
	})
}

// connect returns a session, which queues its frames until the dial has ended. The mutex is held.
func (p *Peer) connect() *clientSession {
	if p.session != nil {
		return p.session
	}
	queue := batchwriter.New()
	session := newClientSession(newSocketSender(queue))
	ctx, cancel := context.WithCancel(context.Background())
	p.session = session
	p.disconnect = cancel
	p.connectTime = time.Now()
	if p.pingTime.IsZero() {
		p.awaitAnswer(p.connectTime)
	}
	go func() {
		defer cancel()
		err := p.runSession(ctx, session, queue)
		queue.Close()
		p.recordFailure(session, err, ctx.Err() != nil)
		close(session.failed)
	}()
	return session
}

func (p *Peer) runSession(ctx context.Context, session *clientSession, queue *batchwriter.Writer) error {
	socket, remoteID, err := p.endpoint.dial(ctx, p.address)
	p.isIncompatible.Store(errors.Is(err, errNoUpgrade))
	if err != nil {
		return err
	}
	if remoteID == p.endpoint.id {
		p.isSelf.Store(true)
		_ = socket.Close()
		return errSelf
	}
	defer context.AfterFunc(ctx, func() { _ = socket.SetReadDeadline(time.Now()) })()
	p.recordReceipt()
	retire := func() {
		p.detachSession(session)
		session.retire(queue.Close)
	}
	return p.endpoint.runSocket(&openLink{socket: socket, queue: queue, retire: retire}, func(received frame) {
		p.recordReceipt()
		if received.kind == frameRetired {
			retire()
		} else {
			session.receive(received)
		}
	})
}

// detachSession makes the next call dial again.
func (p *Peer) detachSession(session *clientSession) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.session == session {
		p.session = nil
	}
}

func (p *Peer) recordReceipt() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.hasFailed {
		p.endpoint.logger.Info("a peer is reachable", "peer", p.address)
	}
	p.hasFailed = false
	p.outageStartTime = time.Time{}
	p.receiveTime = time.Now()
	if p.pingTime.IsZero() {
		return
	}
	if grace := min(graceFactor*p.receiveTime.Sub(p.pingTime), maxGrace); grace >= p.getGrace(p.receiveTime)/2 {
		p.grace = max(grace, p.getGrace(p.receiveTime))
		p.graceEndTime = p.receiveTime.Add(graceDuration)
	}
	p.pingTime = time.Time{}
}

// recordFailure leaves a silent node silent until it answers. Trying one that refuses costs a request no time.
func (p *Peer) recordFailure(session *clientSession, err error, wasDisconnected bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.session != session {
		return // It was retired.
	}
	p.session = nil
	networkError, isNetworkError := errors.AsType[net.Error](err)
	isSilent := wasDisconnected || isNetworkError && networkError.Timeout()
	if !isSilent {
		p.pingTime = time.Time{}
	}
	// A connection that worked may have ended for a reason of its own.
	if p.receiveTime.After(p.connectTime) || p.IsSelf() {
		return
	}
	if !isSilent {
		p.redialTime = time.Now().Add(redialDelay)
	}
	if !p.hasFailed {
		p.hasFailed = true
		p.endpoint.logger.Warn("a peer is unreachable; the next owners serve its sources", "peer", p.address, "error", err)
	}
}
