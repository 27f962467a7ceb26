package mysql

import (
	"context"
	"sync"
	"time"

	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/transport/network"
)

// A server blocks the address of a client, for all of its users, after max_connect_errors unfinished handshakes without a successful
// login between them. The default is 100, and only an administrator lifts the block.
const (
	// maxConcurrentHandshakes bounds the handshakes that one pause of the server can leave unfinished at once.
	maxConcurrentHandshakes = 24
	// After maxUnpacedFailures, the interval between handshakes is the duration of the fault divided by faultDurationDivisor, and at least
	// minHandshakeInterval. A fault of a year then adds about 70 failures.
	maxUnpacedFailures   = 8
	faultDurationDivisor = 4
	minHandshakeInterval = 2 * time.Second
)

// handshakeLimiter bounds the unfinished handshakes of this process at one server. It is safe for concurrent use.
type handshakeLimiter struct {
	// slots has an element for each handshake whose caller waits.
	slots chan struct{}

	mutex sync.Mutex
	// failureCount counts the unfinished handshakes since the last login. The first of them ended at faultTime.
	failureCount        int
	faultTime, nextTime time.Time
	lastFailure         error
	// hasTriedByUser holds the users with a handshake since the last login. Any other may try at once, since a fault can lie in an account.
	hasTriedByUser map[string]bool
	// cancelAbandoned ends the latest handshake whose caller has left, or is nil. That one continues, so that a server that resumes
	// resets its count and ends the interval at once.
	cancelAbandoned context.CancelFunc
}

// handshake is one attempt to log in.
type handshake struct {
	user string
	// run returns once the login has ended or ctx is done. isUnfinished is true if the server counts err against the client.
	run func(ctx context.Context) (isUnfinished bool, err error)
	// hasSocket reports whether run has reached the server. It is called concurrently with run.
	hasSocket func() bool
	// discard closes the connection of a login that succeeded after its caller had left.
	discard func()
}

func newHandshakeLimiter() *handshakeLimiter {
	return &handshakeLimiter{slots: make(chan struct{}, maxConcurrentHandshakes), hasTriedByUser: map[string]bool{}}
}

// runHandshake runs attempt, or returns the last failure if the next handshake is not due.
func (l *handshakeLimiter) runHandshake(ctx context.Context, attempt handshake) error {
	select {
	case l.slots <- struct{}{}:
		defer func() { <-l.slots }()
	case <-ctx.Done():
		return network.ClassifyError(ctx.Err())
	}
	if err := l.admitHandshake(attempt.user); err != nil {
		return err
	}
	runContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	var (
		isUnfinished bool
		err          error
	)
	done := make(chan struct{})
	go func() {
		defer close(done)
		defer source.RecoverPanic(&err)
		isUnfinished, err = attempt.run(runContext)
	}()
	select {
	case <-done:
		cancel()
		l.recordResult(isUnfinished, err)
		return err
	case <-ctx.Done():
	}
	timeoutErr := network.ClassifyError(ctx.Err())
	if attempt.hasSocket() {
		l.recordResult(true, timeoutErr)
		l.replaceAbandoned(cancel)
	} else {
		l.recordResult(false, timeoutErr)
		cancel()
	}
	go func() {
		defer cancel()
		<-done
		if err == nil {
			attempt.discard()
		}
		if runContext.Err() == nil && !isUnfinished {
			l.recordResult(false, err)
		}
	}()
	return timeoutErr
}

func (l *handshakeLimiter) admitHandshake(user string) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	hasTried := l.hasTriedByUser[user]
	l.hasTriedByUser[user] = true
	if !hasTried || l.failureCount < maxUnpacedFailures {
		return nil
	}
	if time.Now().Before(l.nextTime) {
		return l.lastFailure
	}
	l.nextTime = time.Now().Add(max(minHandshakeInterval, time.Since(l.faultTime)/faultDurationDivisor))
	return nil
}

func (l *handshakeLimiter) recordResult(isUnfinished bool, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch {
	case err == nil:
		l.failureCount, l.nextTime = 0, time.Time{}
		clear(l.hasTriedByUser)
	case !isUnfinished:
		l.nextTime = time.Time{}
	default:
		if l.failureCount == 0 {
			l.faultTime = time.Now()
		}
		l.failureCount++
		l.lastFailure = err
	}
}

// replaceAbandoned ends the handshake that was abandoned before that of cancel.
func (l *handshakeLimiter) replaceAbandoned(cancel context.CancelFunc) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.cancelAbandoned != nil {
		l.cancelAbandoned()
	}
	l.cancelAbandoned = cancel
}

// endInterval admits the next handshake at once, for a source whose certificate files may have been corrected.
func (l *handshakeLimiter) endInterval() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.nextTime = time.Time{}
}
