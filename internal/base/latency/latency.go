// Package latency estimates a typical latency and its variation from recent samples.
package latency

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// windowSize trades a stable estimate against following a change: the median moves after half a window.
	windowSize = 64
	// refreshInterval is the number of samples between two sorts of a full window.
	refreshInterval = 8
)

// Estimate summarizes recent latencies by quartiles, which a few delayed replies do not move, unlike a mean or a high
// percentile. It is zero before the first sample.
type Estimate struct {
	Median time.Duration
	// Spread is the interquartile range.
	Spread           time.Duration
	Minimum, Maximum time.Duration
	// SampleCount includes the samples that have left the window.
	SampleCount int
}

// Estimator keeps a sliding window of samples. It is safe for concurrent use, and its zero value is ready.
type Estimator struct {
	estimate atomic.Pointer[Estimate]

	mutex       sync.Mutex
	samples     [windowSize]time.Duration
	sampleCount int
}

// GetEstimate takes no lock.
func (e *Estimator) GetEstimate() Estimate {
	if estimate := e.estimate.Load(); estimate != nil {
		return *estimate
	}
	return Estimate{}
}

// Reset replaces all samples by one.
func (e *Estimator) Reset(sample time.Duration) {
	e.mutex.Lock()
	e.sampleCount = 0
	e.mutex.Unlock()
	e.AddSample(sample)
}

// AddSample records one latency.
func (e *Estimator) AddSample(sample time.Duration) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.samples[e.sampleCount%windowSize] = sample
	e.sampleCount++
	if e.sampleCount > windowSize && e.sampleCount%refreshInterval != 0 && sample <= e.GetEstimate().Maximum {
		return
	}
	window := e.samples
	lastIndex := min(e.sampleCount, windowSize) - 1
	sorted := window[:lastIndex+1]
	slices.Sort(sorted)
	e.estimate.Store(&Estimate{
		Median:      sorted[lastIndex/2],
		Spread:      sorted[lastIndex*3/4] - sorted[lastIndex/4],
		Minimum:     sorted[0],
		Maximum:     sorted[lastIndex],
		SampleCount: e.sampleCount,
	})
}
