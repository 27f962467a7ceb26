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

func (p fallbackPolicy) SendsEarly(cause iterator.FallbackCause) bool {
	history := &p.source.fallbacks
	if float64(history.neededCounts[cause].Load()) < minFallbackShare*float64(history.resumeCount.Load()+priorResumeCount) {
		return false
	}
	var maxLatency time.Duration
	for _, other := range p.walk.sources {
		if other != nil {
			maxLatency = max(maxLatency, other.Policy.GetLatency())
		}
	}
	return float64(p.source.Policy.GetLatency()) >= maxHiddenLatencyShare*float64(maxLatency)
}

func (p fallbackPolicy) RecordOutcome(cause iterator.FallbackCause) {
	history := &p.source.fallbacks
	if cause < iterator.FallbackCauseCount {
		history.neededCounts[cause].Add(1)
	}
	if history.resumeCount.Add(1) != maxResumeCount {
		return
	}
	history.resumeCount.Add(-maxResumeCount / 2)
	for index := range history.neededCounts {
		history.neededCounts[index].Store(history.neededCounts[index].Load() / 2)
	}
}
