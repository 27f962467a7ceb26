// Package profile records where the time of a page goes, for each source. The recorders travel in the context, so
// that the layer that queues, connects or sends a request records it. They hold counts and durations, never content.
//
// Every method is safe for concurrent use, and does nothing on a nil recorder.
package profile

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fedsearch/fedsearch/api"
)

// activity is what a page waits for at a source. While several overlap, the time counts for the greatest, so the
// durations of a source never add up to more than that of the page.
type activity int

const (
	activityQueue activity = iota
	activityRequest
	activityConnect
	activityCount
)

// Source records the work of one page at one source. The zero value is ready to use.
type Source struct {
	rowCount, byteCount atomic.Int64
	// blockedTime and roundTripCause are guarded by the mutex of the Page.
	blockedTime    time.Duration
	roundTripCause api.RoundTripCause

	mutex sync.Mutex
	// startTime is the start of the first span. durations covers the time from then to updateTime.
	startTime, updateTime time.Time
	openSpanCounts        [activityCount]int
	durations             [activityCount]time.Duration
	requestCount          int64
	longestChain          chain
	usesOwner             bool
}

// chain is a sequence of requests, each of which started after the previous one had ended.
type chain struct {
	roundTripCount int64
	// ownerQueueTime and ownerConnectTime are the parts of its duration that owners reported.
	ownerQueueTime, ownerConnectTime time.Duration
}

// Span is an activity in progress. Call End or EndHop exactly once.
type Span struct {
	source   *Source
	activity activity
	// previous is the longest chain that had ended at the start of the span.
	previous chain
}

type sourceKey struct{}

// NewContext returns a context whose work is recorded in source.
func NewContext(ctx context.Context, source *Source) context.Context {
	return context.WithValue(ctx, sourceKey{}, source)
}

// FromContext returns the recorder of the source that ctx reads, or nil.
func FromContext(ctx context.Context) *Source {
	source, _ := ctx.Value(sourceKey{}).(*Source)
	return source
}

// StartRequest records a request that goes over the wire, up to the end of its reply.
func (s *Source) StartRequest() Span { return s.startSpan(activityRequest) }

// StartQueue records a wait for a quota, a window, a backoff or a connection that is in use.
func (s *Source) StartQueue() Span { return s.startSpan(activityQueue) }

// StartConnect records a wait for a new connection, including its handshake and login.
func (s *Source) StartConnect() Span { return s.startSpan(activityConnect) }

// AddBytes counts bytes that were received.
func (s *Source) AddBytes(byteCount int) {
	if s != nil {
		s.byteCount.Add(int64(byteCount))
	}
}

// AddRows counts rows that a connector yielded. The connector's caller calls it.
func (s *Source) AddRows(rowCount int) {
	if s != nil {
		s.rowCount.Add(int64(rowCount))
	}
}

func (s *Source) startSpan(started activity) Span {
	if s == nil {
		return Span{}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.updateDurations()
	s.openSpanCounts[started]++
	if started == activityRequest {
		s.requestCount++
	}
	return Span{source: s, activity: started, previous: s.longestChain}
}

// End ends the span.
func (s Span) End() { s.end(Totals{RequestCount: 1, RoundTripCount: 1}, false) }

// EndHop ends a request that went to the source's owner, and replaces it by the work that the owner reported.
func (s Span) EndHop(owner Totals) { s.end(owner, true) }

// EndSequence ends a request that stands for a sequence of requests, which ran beside others and has a recorder of its own.
func (s Span) EndSequence(sequence Totals) { s.end(sequence, false) }

func (s Span) end(work Totals, isHop bool) {
	source := s.source
	if source == nil {
		return
	}
	source.mutex.Lock()
	defer source.mutex.Unlock()
	source.updateDurations()
	source.openSpanCounts[s.activity]--
	if s.activity != activityRequest {
		return
	}
	source.usesOwner = source.usesOwner || isHop
	source.requestCount += work.RequestCount - 1
	source.byteCount.Add(work.ByteCount)
	longest := &source.longestChain
	longest.roundTripCount = max(longest.roundTripCount, s.previous.roundTripCount+work.RoundTripCount)
	longest.ownerQueueTime = max(longest.ownerQueueTime, s.previous.ownerQueueTime+work.QueueTime)
	longest.ownerConnectTime = max(longest.ownerConnectTime, s.previous.ownerConnectTime+work.ConnectTime)
}

// updateDurations adds the time since updateTime to the greatest open activity. The caller holds the mutex.
func (s *Source) updateDurations() {
	now := time.Now()
	if s.startTime.IsZero() {
		s.startTime = now
	}
	for open := activityCount - 1; open >= 0; open-- {
		if s.openSpanCounts[open] > 0 {
			s.durations[open] += now.Sub(s.updateTime)
			break
		}
	}
	s.updateTime = now
}

// GetTotals returns what has been recorded, including the time so far of the spans that are open.
func (s *Source) GetTotals() Totals {
	if s == nil {
		return Totals{}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.openSpanCounts != [activityCount]int{} {
		s.updateDurations()
	}
	requestTime := s.durations[activityRequest]
	ownerConnectTime := min(s.longestChain.ownerConnectTime, requestTime)
	ownerQueueTime := min(s.longestChain.ownerQueueTime, requestTime-ownerConnectTime)
	return Totals{
		RequestCount:   s.requestCount,
		RoundTripCount: s.longestChain.roundTripCount,
		ByteCount:      s.byteCount.Load(),
		QueueTime:      s.durations[activityQueue] + ownerQueueTime,
		ConnectTime:    s.durations[activityConnect] + ownerConnectTime,
		WaitTime:       requestTime - ownerQueueTime - ownerConnectTime,
	}
}
