package simsource

import (
	"sort"
	"time"

	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/sim/federation"
)

const (
	timeField = "time"
	// coarseTimeUnit is the precision of federation.TimeRangeCoarse.
	coarseTimeUnit = 24 * time.Hour
)

// indexRange is the indexes from start up to end.
type indexRange struct{ start, end int }

// splitFilter is a conjunction whose time bounds are reduced to one range.
type splitFilter struct {
	isByTime, hasBound bool
	bounds             indexRange
	rest               []query.Filter
}

func (s *splitFilter) joinRest() query.Filter {
	switch len(s.rest) {
	case 0:
		return query.Filter{}
	case 1:
		return s.rest[0]
	}
	return query.Filter{Kind: query.KindAnd, Children: s.rest}
}

func (c *catalog) addConjunct(split *splitFilter, filter query.Filter) {
	switch {
	case filter.Kind == query.KindAnd:
		for _, child := range filter.Children {
			c.addConjunct(split, child)
		}
	case filter.Kind != query.KindPredicate || filter.Predicate.Field != timeField || filter.Predicate.Type != query.Time:
		split.rest = append(split.rest, filter)
	case c.settings.TimeRange == federation.TimeRangeIgnored:
	case c.settings.TimeRange == federation.TimeRangeCoarse:
		for _, bound := range widenBound(filter.Predicate) {
			c.addBound(split, bound)
		}
	default:
		c.addBound(split, filter.Predicate)
	}
}

func (c *catalog) addBound(split *splitFilter, bound *query.Predicate) {
	accepted, ok := c.table.findTimeRange(bound, split.isByTime)
	if !ok {
		split.rest = append(split.rest, query.Filter{Kind: query.KindPredicate, Predicate: bound})
		return
	}
	split.hasBound = true
	split.bounds = indexRange{max(split.bounds.start, accepted.start), min(split.bounds.end, accepted.end)}
}

// widenBound returns the bounds of the whole days that hold the times that bound accepts.
func widenBound(bound *query.Predicate) (bounds []*query.Predicate) {
	addBound := func(operator query.Operator, value time.Time) {
		bounds = append(bounds, &query.Predicate{
			Field: timeField, Type: query.Time, Operator: operator, Time: value, Value: value.Format(time.RFC3339),
		})
	}
	dayStart := bound.Time.UTC().Truncate(coarseTimeUnit)
	if bound.Operator != query.OpLess && bound.Operator != query.OpLessOrEqual {
		addBound(query.OpGreaterOrEqual, dayStart)
	}
	if bound.Operator != query.OpGreater && bound.Operator != query.OpGreaterOrEqual {
		addBound(query.OpLess, dayStart.Add(coarseTimeUnit))
	}
	return bounds
}

// searchTimeRange returns the part of all that predicate accepts. getTime must not decrease within all.
func searchTimeRange(predicate *query.Predicate, all indexRange, getTime func(index int) time.Time) indexRange {
	findFirst := func(minComparison int) int {
		return all.start + sort.Search(all.end-all.start, func(offset int) bool {
			return getTime(all.start+offset).Compare(predicate.Time) >= minComparison
		})
	}
	switch predicate.Operator {
	case query.OpLess:
		return indexRange{all.start, findFirst(0)}
	case query.OpLessOrEqual:
		return indexRange{all.start, findFirst(1)}
	case query.OpGreater:
		return indexRange{findFirst(1), all.end}
	case query.OpGreaterOrEqual:
		return indexRange{findFirst(0), all.end}
	}
	return indexRange{findFirst(0), findFirst(1)}
}
