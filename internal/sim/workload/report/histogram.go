package report

import (
	"maps"
	"math"
	"slices"
	"time"
)

// mantissaLimit keeps four significant digits: 0.1 ms at 300 ms, and at most 0.1% anywhere.
const mantissaLimit = 10_000

// Histogram counts latencies by their value in microseconds, rounded up to four significant digits.
// All histograms have the same buckets, so merging them loses nothing.
type Histogram map[int64]int64

// Add counts one latency.
func (h Histogram) Add(latency time.Duration) {
	h[roundUp((latency.Nanoseconds()+999)/1000, mantissaLimit)]++
}

// roundUp rounds value up to a mantissa of at most limit, times a power of ten.
func roundUp(value, limit int64) int64 {
	unit := int64(1)
	for value >= limit*unit {
		unit *= 10
	}
	return (value + unit - 1) / unit * unit
}

// Count returns the number of latencies.
func (h Histogram) Count() int64 {
	var total int64
	for _, count := range h {
		total += count
	}
	return total
}

// Percentiles holds latencies in milliseconds. A value is nil where no page has that rank, or the page that has it
// was not served.
type Percentiles struct {
	P50   *float64 `json:"p50_ms"`
	P99   *float64 `json:"p99_ms"`
	P999  *float64 `json:"p99_9_ms"`
	Worst *float64 `json:"worst_ms"`
}

// ComputePercentiles returns nearest-rank percentiles over the latencies in h and unservedCount further pages, which
// rank as slower than all of them.
func (h Histogram) ComputePercentiles(unservedCount int64) Percentiles {
	buckets := slices.Sorted(maps.Keys(h))
	total := h.Count() + unservedCount
	findLatency := func(perMille float64) *float64 {
		rank := int64(math.Ceil(float64(total) * perMille / 1000))
		for _, bucket := range buckets {
			if rank -= h[bucket]; rank <= 0 {
				return new(float64(bucket) / 1000)
			}
		}
		return nil
	}
	return Percentiles{P50: findLatency(500), P99: findLatency(990), P999: findLatency(999), Worst: findLatency(1000)}
}

func addCounts[K comparable](total, counts map[K]int64) {
	for key, count := range counts {
		total[key] += count
	}
}
