package workload

import (
	"fmt"
	"time"

	"github.com/fedsearch/fedsearch/internal/sim/workload/report"
)

// Schedule places one load generator among those of a run. The zero value is a run of one that starts when ready.
type Schedule struct {
	// This generator runs every ShardCount-th walk, from index Shard on. Shard 0 also injects the faults and measures
	// the usage of the sources and engines.
	Shard, ShardCount int
	// StartTime is the common start of the warm-up.
	StartTime time.Time
}

// Validate reports a shard that is out of range, and shards without a common start.
func (s Schedule) Validate() error {
	switch {
	case s.Shard < 0 || s.Shard >= s.countShards():
		return fmt.Errorf("shard %d is outside 0 to %d", s.Shard, s.countShards()-1)
	case s.ShardCount > 1 && s.StartTime.IsZero():
		return fmt.Errorf("%d shards need a common start time", s.ShardCount)
	}
	return nil
}

func (s Schedule) countShards() int { return max(s.ShardCount, 1) }

// window holds the phases of a run. A page belongs to the measurement if its first attempt starts from start to end.
type window struct{ warmUpStart, start, end time.Time }

func (s Schedule) openWindow(warmUp, duration time.Duration) (window, error) {
	now := time.Now()
	warmUpStart := now
	if !s.StartTime.IsZero() {
		warmUpStart = now.Add(s.StartTime.Sub(now)) // With a monotonic reading, a later clock step has no effect.
	}
	start := warmUpStart.Add(warmUp)
	if start.Before(now) {
		return window{}, fmt.Errorf("the preparation ended %v after the warm-up; choose a later start time", now.Sub(start).Round(time.Millisecond))
	}
	return window{warmUpStart: warmUpStart, start: start, end: start.Add(duration)}, nil
}

func (s Schedule) newResult(name string, w window) *report.Result {
	result := &report.Result{
		Workload: name, Shards: []int{s.Shard}, ShardCount: s.countShards(),
		StartTime: s.StartTime.UTC(), DurationSeconds: w.end.Sub(w.start).Seconds(),
	}
	if s.StartTime.IsZero() {
		result.StartTime = w.warmUpStart.UTC()
	}
	return result
}

func (w window) addSample(group *report.Group, startTime time.Time, sample report.Sample) {
	if sample.StartOffset = startTime.Sub(w.start); sample.StartOffset >= 0 && startTime.Before(w.end) {
		group.Add(sample)
	}
}
