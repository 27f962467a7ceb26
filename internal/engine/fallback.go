package engine

import (
	"sync/atomic"
	"time"

	"github.com/fedsearch/fedsearch/internal/engine/iterator"
)

const (
	// A source gets its fallback reads early if minFallbackShare of its recent resumes have needed one. The counts start
	// with priorResumeCount resumes, and are halved at maxResumeCount.
	minFallbackShare, priorResumeCount, maxResumeCount = 0.01, 8, 512
	// maxLongestReadBytes bounds the bytes a second of the fallbacks for iterator.CauseMissingRows that a node sends early.
	// They are the longest, and under load would delay more pages than they save a round trip.
	maxLongestReadBytes, maxLongestReadDebt = 64 << 20, time.Second
	// needUnit is the value of one resume in fallbackHistory.neededCounts.
	needUnit = 4
	// maxHiddenLatencyShare is the share of the slowest source's latency up to which two round trips to another delay no page much.
	maxHiddenLatencyShare = 0.55
)

// fallbackHistory counts the resumes of one source on this node. Concurrent updates may be lost.
type fallbackHistory struct {
	resumeCount  atomic.Int32
	neededCounts [iterator.FallbackCauseCount]atomic.Int32
}

// fallbackPolicy is the iterator.FallbackPolicy of one source of a walk.
type fallbackPolicy struct {
	walk   *openedWalk
	source *boundSource
}

func (p fallbackPolicy) SendsEarly(cause iterator.FallbackCause, rowCount int) bool {
	history := &p.source.fallbacks
	if float64(history.neededCounts[cause].Load())/needUnit < minFallbackShare*float64(history.resumeCount.Load()+priorResumeCount) {
		return false
	}
	var maxLatency time.Duration
	for _, other := range p.walk.sources {
		if other != nil {
			maxLatency = max(maxLatency, other.Policy.GetLatency())
		}
	}
	if float64(p.source.Policy.GetLatency()) < maxHiddenLatencyShare*float64(maxLatency) {
		return false
	}
	return cause != iterator.CauseMissingRows || p.walk.engine.admitLongestRead(rowCount*int(p.source.rowSize.GetBytes()))
}

// admitLongestRead charges byteCount to the budget, up to a debt of maxLongestReadDebt, and reports whether there is no debt.
// So a node whose demand exceeds the budget sends none of these reads, since a part of them would not lower its p99.
func (e *Engine) admitLongestRead(byteCount int) bool {
	now := time.Now()
	charge := e.longestReadBudget.ReserveN(now, byteCount)
	debt := charge.DelayFrom(now)
	if debt > maxLongestReadDebt {
		charge.CancelAt(now)
	}
	return debt == 0
}

func (p fallbackPolicy) RecordOutcome(cause iterator.FallbackCause) {
	history := &p.source.fallbacks
	if cause < iterator.FallbackCauseCount {
		p.RecordNeed(cause, 1)
	}
	if history.resumeCount.Add(1) != maxResumeCount {
		return
	}
	history.resumeCount.Add(-maxResumeCount / 2)
	for index := range history.neededCounts {
		history.neededCounts[index].Store(history.neededCounts[index].Load() / 2)
	}
}

func (p fallbackPolicy) RecordNeed(cause iterator.FallbackCause, weight float64) {
	p.source.fallbacks.neededCounts[cause].Add(int32(weight * needUnit))
}
