// Package heartbeat lets a request that blocks show its client, and each proxy on the way, that it is alive.
package heartbeat

import (
	"sync"
	"time"
)

// Interval is well below the idle timeouts of common proxies, which start at 30 s.
const Interval = 15 * time.Second

// Run calls work. Until that returns, it calls send after each Interval, on another goroutine. The first error of send
// ends the heartbeats, calls cancel, which must make work return, and is the result. So is a panic of send, which
// Run raises again on the caller's goroutine.
func Run(send func() error, cancel func(), work func() error) (err error) {
	s := &sender{send: send, cancel: cancel}
	s.mutex.Lock()
	s.timer = time.AfterFunc(Interval, s.sendHeartbeat)
	s.mutex.Unlock()
	defer func() {
		s.stop()
		if s.panicValue != nil {
			panic(s.panicValue)
		}
		if s.err != nil {
			err = s.err
		}
	}()
	return work()
}

type sender struct {
	send   func() error
	cancel func()

	// mutex guards timer and isStopped.
	mutex     sync.Mutex
	timer     *time.Timer
	isStopped bool

	// sending counts the running call of send, which owns err and panicValue.
	sending    sync.WaitGroup
	err        error
	panicValue any
}

func (s *sender) sendHeartbeat() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isStopped {
		s.sending.Go(func() {
			defer func() {
				s.panicValue = recover()
				s.scheduleHeartbeat()
			}()
			s.err = s.send()
		})
	}
}

func (s *sender) scheduleHeartbeat() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.err != nil || s.panicValue != nil {
		s.cancel()
	} else if !s.isStopped {
		s.timer.Reset(Interval)
	}
}

// stop returns once no call of send is running or can start.
func (s *sender) stop() {
	s.mutex.Lock()
	s.isStopped = true
	s.timer.Stop()
	s.mutex.Unlock()
	s.sending.Wait()
}
