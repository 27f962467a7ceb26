package rawconn

import (
	"net"
	"syscall"
)

// Exchanger sends a request on a socket and waits for the response without reading it. One system call both shows that no input
// precedes the request, and stands in for the read that must fail before the runtime's poller waits. It is not safe for concurrent use.
type Exchanger struct {
	raw  syscall.RawConn
	send func() error
	// attempt is the bound method sendOnce, so that a call allocates nothing.
	attempt func(descriptor uintptr) bool

	isSent    bool
	sendError error
}

// NewExchanger returns the Exchanger of socket, to which send writes a request.
func NewExchanger(socket net.Conn, send func() error) *Exchanger {
	e := &Exchanger{send: send}
	if inspectable, canInspect := socket.(syscall.Conn); canInspect && canPeek {
		e.raw, _ = inspectable.SyscallConn() // The send of a closed socket fails too.
	}
	e.attempt = e.sendOnce
	return e
}

// SendAndWait calls send, and waits until the socket is likely to be readable or its read deadline has passed. It does neither, and
// returns false and nil, if the socket has input already or cannot be inspected. isSent is false if send has failed.
func (e *Exchanger) SendAndWait() (isSent bool, err error) {
	if e.raw == nil {
		return false, nil
	}
	e.isSent, e.sendError = false, nil
	if err := e.raw.Read(e.attempt); err != nil {
		return e.isSent, err
	}
	return e.isSent, e.sendError
}

// sendOnce returns false to wait. The poller has forgotten earlier events by now, so it cannot miss the response.
func (e *Exchanger) sendOnce(descriptor uintptr) bool {
	if e.isSent || hasInput(descriptor) {
		return true
	}
	e.sendError = e.send()
	e.isSent = e.sendError == nil
	return !e.isSent
}
