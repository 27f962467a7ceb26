package connpool

import (
	"context"
	"net"
	"os"
	"sync"
	"time"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	// minHostTimeout covers a login of five round trips over a long link.
	minHostTimeout = 2 * time.Second
	// hostEjectionDuration is how long a host that has timed out is passed over.
	hostEjectionDuration = 30 * time.Second
)

// DialFunction opens a socket.
type DialFunction = func(ctx context.Context, networkName, address string) (net.Conn, error)

// Hosts remembers which of the alternative hosts of a source are silent. It is safe for concurrent use.
type Hosts struct {
	Count int
	Dial  DialFunction
	// SourceTimeout is source_timeout. One host gets a third of it, so that the next can still serve the request that waits.
	SourceTimeout time.Duration

	mutex                 sync.Mutex
	ejectionTimeByAddress map[string]time.Time
	// silenceTimeByAddress holds when each host last left a request unanswered.
	silenceTimeByAddress sync.Map
}

// Connect calls connect, which tries the hosts in order. It bounds the login at each by hostTimeout, unless that is zero, and opens
// the socket with dial and the context of that login. If the prompt hosts fail, a second call gives every host a longer timeout.
func Connect[C any](hosts *Hosts, connect func(hostTimeout time.Duration, dial DialFunction) (C, error)) (C, error) {
	if hosts.Count == 1 {
		return connect(0, hosts.Dial)
	}
	first := &hostPass{Hosts: hosts}
	connection, err := connect(max(hosts.SourceTimeout/3, minHostTimeout), first.dial)
	if hasSilentHost := first.finish(); err == nil || !hasSilentHost || source.IsAuthenticationFailure(err) {
		return connection, err
	}
	connection, err = connect(connectTimeout/time.Duration(hosts.Count+1), hosts.Dial)
	if err == nil {
		hosts.mutex.Lock()
		defer hosts.mutex.Unlock()
		clear(hosts.ejectionTimeByAddress)
	}
	return connection, err
}

// errSilentHost makes a pool replace all of its connections, although the operation that returns it was interrupted.
var errSilentHost = source.Errorf(api.SourceUnreachable, "a host left a request unanswered")

// RecordSilence is called when a request on a connection to address is interrupted. If the host has sent nothing for SourceTimeout since
// progressTime and has an alternative, the operation must return the error. The next login then shows whether the host hangs. It is not
// ejected here, since the query may merely be slow, and the next host may lack rows.
func (h *Hosts) RecordSilence(address string, progressTime time.Time) error {
	if h.Count == 1 || time.Since(progressTime) < h.SourceTimeout {
		return nil
	}
	h.silenceTimeByAddress.Store(address, time.Now())
	return errSilentHost
}

// WasSilent reports whether address has left a request unanswered within hostEjectionDuration.
func (h *Hosts) WasSilent(address string) bool {
	silenceTime, isKnown := h.silenceTimeByAddress.Load(address)
	return isKnown && time.Since(silenceTime.(time.Time)) < hostEjectionDuration
}

// hostPass is one pass over the hosts. The mutex of Hosts guards it.
type hostPass struct {
	*Hosts
	// address is that of the login in progress, which ends at deadline.
	address       string
	deadline      time.Time
	hasSilentHost bool
	// isFinished keeps the sockets that a driver opens later, to cancel a statement, out of the pass.
	isFinished bool
}

func (p *hostPass) dial(ctx context.Context, networkName, address string) (net.Conn, error) {
	if isEjected := p.startLogin(ctx, address); isEjected {
		return nil, os.ErrDeadlineExceeded
	}
	return p.Dial(ctx, networkName, address)
}

func (p *hostPass) startLogin(ctx context.Context, address string) (isEjected bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isFinished {
		return false
	}
	p.endLogin()
	if time.Since(p.ejectionTimeByAddress[address]) < hostEjectionDuration {
		p.hasSilentHost = true
		return true
	}
	p.address = address
	p.deadline, _ = ctx.Deadline()
	return false
}

// endLogin ejects the host of the login in progress if its deadline has passed.
func (p *hostPass) endLogin() {
	if now := time.Now(); !p.deadline.IsZero() && !now.Before(p.deadline) {
		if p.ejectionTimeByAddress == nil {
			p.ejectionTimeByAddress = map[string]time.Time{}
		}
		p.ejectionTimeByAddress[p.address] = now
		p.hasSilentHost = true
	}
	p.deadline = time.Time{}
}

func (p *hostPass) finish() (hasSilentHost bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.endLogin()
	p.isFinished = true
	return p.hasSilentHost
}
