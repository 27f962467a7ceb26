package store

import (
	"time"

	"github.com/fedsearch/fedsearch/internal/query"
)

// TimeDomain is the set of times that the rows of a store show: the multiples of Resolution from Min to Max. A
// stored time beyond Min or Max shows as that limit.
type TimeDomain struct {
	Min, Max   time.Time
	Resolution time.Duration
}

// TimeRange is a closed interval of stored times. A nil bound is open.
type TimeRange struct {
	Low, High *time.Time
	IsEmpty   bool
}

// ComputeRange returns exactly the stored times that satisfy predicate. Its bounds are members of d.
func (d TimeDomain) ComputeRange(predicate *query.Predicate) TimeRange {
	low, high := d.Min, d.Max
	switch instant := predicate.Time.UTC(); predicate.Operator {
	case query.OpLess:
		high = instant.Add(-time.Nanosecond)
	case query.OpLessOrEqual:
		high = instant
	case query.OpGreater:
		low = instant.Add(time.Nanosecond)
	case query.OpGreaterOrEqual:
		low = instant
	default:
		low = instant
		high = instant
	}
	low, high = low.Add(d.Resolution-time.Nanosecond).Truncate(d.Resolution), high.Truncate(d.Resolution)
	if low.After(high) || low.After(d.Max) || high.Before(d.Min) {
		return TimeRange{IsEmpty: true}
	}
	var result TimeRange
	if low.After(d.Min) {
		result.Low = &low
	}
	if high.Before(d.Max) {
		result.High = &high
	}
	return result
}

// MicrosecondDomain holds the times of RFC 3339, at the resolution of an SQL database.
var MicrosecondDomain = TimeDomain{
	Min:        time.Date(1, time.January, 1, 0, 0, 0, 0, time.UTC),
	Max:        time.Date(9999, time.December, 31, 23, 59, 59, 999_999_000, time.UTC),
	Resolution: time.Microsecond,
}
