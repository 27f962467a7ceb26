// Package bounds says which of many ordered streams a merge must read for its next rows, in a few bits for each stream.
//
// A merge of streams that can seek needs only one position, the frontier. A Bound is a hint beside it: an interval that
// holds the key of a stream's next row. Keys ascend, so the caller negates those of a descending order. Every function
// is pure, and Encode only widens a bound, so a smaller encoding costs requests and never a row.
// journal/decisions/bounds.md has the measurements.
package bounds

import (
	"math"
	"slices"
)

// Infinity follows every key.
const Infinity = math.MaxInt64

// Bound holds the key of the next row of a stream: Low <= key <= High. If High is Infinity, there may be no such row.
type Bound struct{ Low, High int64 }

var (
	// Unknown is the bound of a stream that every page must read.
	Unknown = Bound{math.MinInt64, Infinity}
	// Ended is the bound of a stream that has no further row.
	Ended = Bound{Infinity, Infinity}
)

// NewExact returns the bound of a stream whose next row has key.
func NewExact(key int64) Bound { return Bound{key, key} }

// NewLowerBound returns the bound of a stream that has no row before key, and may have none at all.
func NewLowerBound(key int64) Bound { return Bound{key, Infinity} }

// FindHorizon returns the least key up to which unchanged streams surely hold rowCount rows, or Infinity if the bounds
// prove fewer rows. It requires that rowCount is positive.
func FindHorizon(bounds []Bound, rowCount int) int64 {
	if highs := sortHighs(bounds); len(highs) >= rowCount {
		return highs[rowCount-1]
	}
	return Infinity
}

// sortHighs returns High of the streams that surely have a row.
func sortHighs(bounds []Bound) (highs []int64) {
	for _, bound := range bounds {
		if bound.High != Infinity {
			highs = append(highs, bound.High)
		}
	}
	slices.Sort(highs)
	return highs
}

// SelectStreams returns the ascending indexes of the streams that may have a row up to horizon. No other stream has a
// row before nextKey, which exceeds horizon or is Infinity.
func SelectStreams(bounds []Bound, horizon int64) (indexes []int, nextKey int64) {
	nextKey = Infinity
	for index, bound := range bounds {
		if bound.Low <= horizon && bound != Ended {
			indexes = append(indexes, index)
		} else {
			nextKey = min(nextKey, bound.Low)
		}
	}
	return indexes, nextKey
}
