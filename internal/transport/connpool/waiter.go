package connpool

import (
	"context"
	"slices"
	"time"

	"github.com/fedsearch/fedsearch/internal/scheduler/profile"
	"github.com/fedsearch/fedsearch/internal/source"
)

// waiter is a request for a connection. The mutex of the account guards it.
type waiter struct {
	member                       *member
	hasDial, wasRefused, isBrief bool
	granted                      chan grant

	recorder *profile.Source
	monitor  source.Monitor
	// endWait ends the current wait, which is for a connection in use if isQueued, and otherwise for a dial.
	endWait  func()
	isQueued bool
}

type grant struct {
	usage usage
	err   error
}

// acquire returns a connection, which the caller passes to release.
func (m *member) acquire(ctx context.Context) (usage, error) {
	a := m.account
	w := &waiter{member: m, granted: make(chan grant, 1), recorder: profile.FromContext(ctx), monitor: source.GetMonitor(ctx)}
	w.isBrief, _ = ctx.Value(briefKey{}).(bool)
	a.mutex.Lock()
	a.waiters = append(a.waiters, w)
	a.dispatch()
	a.mutex.Unlock()
	defer w.finishWait()
	select {
	case result := <-w.granted:
		return result.usage, result.err
	case <-ctx.Done():
	}
	a.mutex.Lock()
	wasWaiting := a.removeWaiter(w)
	a.mutex.Unlock()
	if !wasWaiting {
		result := <-w.granted
		if result.err == nil {
			m.release(result.usage, nil)
		}
	}
	return usage{}, ctx.Err()
}

// recordWait reports what w waits for. Time in the queue is not the source's, so it does not count toward the timeout.
func (w *waiter) recordWait(isQueued bool) {
	if w.endWait != nil && w.isQueued == isQueued {
		return
	}
	w.finishWait()
	w.isQueued = isQueued
	if !isQueued {
		w.endWait = w.recorder.StartConnect().End
		return
	}
	span := w.recorder.StartQueue()
	resumeTimeout := w.monitor.SuspendTimeout()
	w.endWait = func() {
		span.End()
		resumeTimeout()
	}
}

func (w *waiter) finishWait() {
	if w.endWait != nil {
		w.endWait()
	}
}

// dispatch serves the waiters in the order of their arrival. The caller holds the mutex.
func (a *account) dispatch() {
	a.waiters = slices.DeleteFunc(a.waiters, a.serveWaiter)
	for _, w := range a.waiters {
		w.recordWait(!w.hasDial && a.slotCount > a.dialCount)
	}
}

// findIdle returns the index of the most recently used idle connection for w, or -1.
func (a *account) findIdle(w *waiter) int {
	for index, r := range slices.Backward(a.idle) {
		if r.member == w.member {
			return index
		}
	}
	return -1
}

// serveWaiter reports whether w has its result. Otherwise it may start a dial for it.
func (a *account) serveWaiter(w *waiter) bool {
	m := w.member
	idleIndex := a.findIdle(w)
	switch {
	case m.isClosed:
		w.granted <- grant{err: errClosed}
		return true
	case idleIndex >= 0:
		w.granted <- grant{usage: m.startUsage(a.takeIdleAt(idleIndex), w.isBrief)}
		m.watchSilence()
		return true
	case m.hasLoginFailure() && m.slotCount == m.dialCount:
		// Servers delay a repeated rejection beyond the timeout, which would hide the cause.
		m.retryLogin()
		w.granted <- grant{err: m.loginFailure}
		return true
	}
	joinable := m.findJoinable()
	if joinable == nil {
		a.growPool(m, w)
		return false
	}
	w.granted <- grant{usage: m.startUsage(joinable, w.isBrief)}
	if !w.hasDial {
		a.growPool(m, nil)
	}
	return true
}

// growPool starts a dial if m may have another connection. It is for w, unless that is nil.
func (a *account) growPool(m *member, w *waiter) {
	switch {
	case w != nil && w.hasDial || m.slotCount >= m.getLimit(m.size.Max) || m.hasLoginFailure():
	case m.hasAccountRoom():
		m.startDial(w)
	case len(a.idle) > 0 && (m.slotCount == 0 || time.Since(a.idle[0].idleTime) >= minEvictionAge):
		a.closeResource(a.takeIdleAt(0))
		m.startDial(w)
	}
}

func (m *member) hasLoginFailure() bool {
	return m.loginFailure != nil && time.Since(m.loginFailureTime) < loginFailureLifetime
}

// retryLogin tries the rejected credentials again in the background, if that is due.
func (m *member) retryLogin() {
	if m.slotCount == 0 && time.Since(m.loginFailureTime) >= loginRetryInterval && m.hasAccountRoom() {
		m.startDial(nil)
	}
}
