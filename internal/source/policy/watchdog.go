package policy

import (
	"context"
	"sync"
	"time"
)

const (
	watchdogInterval = 50 * time.Millisecond
	// minPauseDuration is the lateness of a timer from which this node is taken to have been paused.
	minPauseDuration = 250 * time.Millisecond
)

// watchdog observes one call once it is overdue. It tells a pause of this node from a slow source, reports the call
// to the breaker, and cancels it while the source hangs.
type watchdog struct {
	policy *Policy
	call   Call
	cancel context.CancelFunc
	// mayProbe lets one call that began before a hang wait for the whole timeout. Later probes run in the background.
	mayProbe bool

	mutex   sync.Mutex
	timer   *time.Timer
	dueTime time.Time
	// sendTime is zero while the call is queued. The source's replies have numbered replyCount since silenceTime.
	sendTime, silenceTime                     time.Time
	replyCount                                uint64
	wasPaused, isCounted, isStopped, hasProbe bool
	hangDuration                              time.Duration
}

func startWatchdog(p *Policy, call Call, cancel context.CancelFunc) *watchdog {
	w, delay := &watchdog{policy: p, call: call, cancel: cancel, mayProbe: !p.breaker.isHanging()}, min(p.getOverdueDelay(call), minHangDuration)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.dueTime, w.timer = time.Now().Add(delay), time.AfterFunc(delay, w.checkCall)
	return w
}

func (w *watchdog) recordSend() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.sendTime = time.Now()
	w.silenceTime, w.replyCount = w.sendTime, w.policy.breaker.replyCount.Load()
}

// stop reports whether this node was paused during the call, and after how long the call was cancelled, if it was.
func (w *watchdog) stop() (wasPaused bool, hangDuration time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isStopped = true
	w.timer.Stop()
	if w.hasProbe {
		w.policy.breaker.isProbing.Store(false)
	}
	return w.wasPaused || time.Since(w.dueTime) >= minPauseDuration, w.hangDuration
}

func (w *watchdog) checkCall() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isStopped {
		return
	}
	b, now := &w.policy.breaker, time.Now()
	isLate, replyCount := now.Sub(w.dueTime) >= minPauseDuration, b.replyCount.Load()
	overdueDelay := w.policy.getOverdueDelay(w.call)
	switch {
	case isLate || replyCount != w.replyCount:
		w.wasPaused = w.wasPaused || isLate
		w.silenceTime, w.replyCount, w.isCounted = now, replyCount, false
	case !w.sendTime.IsZero() && now.Sub(w.silenceTime) >= overdueDelay:
		// One scan sends many bulk calls at once, so they are no independent evidence.
		w.policy.recordOverdue(w.silenceTime, replyCount, !w.isCounted && (!w.call.IsBulk() || b.isOpen.Load()))
		w.isCounted = true
		if b.isHanging() && !w.call.isProbe && !w.hasProbe {
			if w.hasProbe = w.mayProbe && b.isProbing.CompareAndSwap(false, true); !w.hasProbe {
				w.hangDuration = now.Sub(w.sendTime)
				w.cancel()
				return
			}
		}
	}
	w.dueTime = now.Add(watchdogInterval)
	w.timer.Reset(watchdogInterval)
}
