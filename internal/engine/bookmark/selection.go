package bookmark

import (
	"context"
	"slices"
	"strconv"

	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/engine/plan"
	"github.com/fedsearch/fedsearch/internal/engine/stream"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	// maxRangeCount bounds the operands of the OR in one request.
	maxRangeCount = 64
	// maxShortRunLength is the longest run of ties whose remaining rows a reply may hold although the page does not need them.
	maxShortRunLength = 8
	// inexactRowFactor bounds the rows that a source with an inexact range may send for each row inside the range.
	inexactRowFactor = 4
	// spareReplyCount is the number of short or empty replies that a read tolerates.
	spareReplyCount = 4
)

// keyRange holds the keys from first to last, inclusive.
type keyRange struct{ first, last iterator.Key }

// selection is one request: for the rows of a seekable stream that lie in ranges, or else a repetition of request. The page needs
// the first matchCount matches that follow the first skipCount rows.
type selection struct {
	ranges                []keyRange
	request               *iterator.Read
	skipCount, matchCount int
	// rowCount counts the rows of ranges from the first of those matches to the last.
	rowCount int
	// endsInLongRun is true if many ties may follow the last match.
	endsInLongRun bool
}

// groupMatches returns the selections that hold matches. It prefers keys, if usesKeys, since a cursor can expire or shift.
func groupMatches(definition *stream.Definition, matches []streamMatch, usesKeys bool) (selections []selection) {
	for index, match := range matches {
		last := &selection{}
		if index > 0 {
			last = &selections[len(selections)-1]
		}
		switch {
		case usesKeys && canReachByKey(definition, match):
			isAdded := last.ranges != nil && last.tryAdd(definition, matches[index-1], matches[index:])
			if !isAdded {
				ranges := []keyRange{{match.run.key, match.run.key}}
				selections = append(selections, selection{ranges: ranges, skipCount: match.index - match.run.start, rowCount: 1, matchCount: 1})
			}
			selections[len(selections)-1].endsInLongRun = match.run.end-match.run.start > maxShortRunLength
		case last.request == match.Read:
			last.matchCount++
		default:
			selections = append(selections, selection{request: match.Read, skipCount: match.ReplyIndex, matchCount: 1})
		}
	}
	return selections
}

// canReachByKey reports whether the first reply for the key of match can hold it.
func canReachByKey(definition *stream.Definition, match streamMatch) bool {
	if match.run == nil || match.LacksKey {
		return false
	}
	tieIndex := match.index - match.run.start
	return match.run.key.HasValue() && (tieIndex < definition.Capabilities.MaxPageSize || canAddress(definition) && tieIndex < iterator.UnknownTieCount)
}

// tryAdd extends the read, which ends with previous, by the first of following, and reports whether it could.
func (r *selection) tryAdd(definition *stream.Definition, previous streamMatch, following []streamMatch) bool {
	match := following[0]
	gapRowCount := 0
	if match.run != previous.run {
		gapRowCount = max(match.run.start-previous.run.end, 0)
	}
	// Without offsets, a read cannot start inside a run, so the matches of a run stay together.
	last := match
	if !canAddress(definition) {
		for index := 1; index < len(following) && following[index].run == match.run && match.run != previous.run; index++ {
			last = following[index]
		}
	}
	switch isFull := r.countTransferredRows(definition)+last.index-previous.index-gapRowCount > definition.Capabilities.MaxPageSize; {
	case isFull && (match.run != previous.run || canAddress(definition)):
		return false
	case match.run == previous.run || gapRowCount == 0:
		r.ranges[len(r.ranges)-1].last = match.run.key
	case definition.Capabilities.ConjunctionsOnly || len(r.ranges) == maxRangeCount:
		return false
	default:
		r.ranges = append(r.ranges, keyRange{match.run.key, match.run.key})
	}
	r.rowCount += match.index - previous.index - gapRowCount
	r.matchCount++
	return true
}

func canAddress(definition *stream.Definition) bool {
	return definition.IsAddressable() && definition.RangePushdown == query.PushdownExact && !definition.Capabilities.AppliesWholeFilter
}

// findStart returns the cursor of the first request, and the number of rows before it.
func (r *selection) findStart(definition *stream.Definition) (cursor source.Cursor, rowCount int) {
	unit := 1
	if definition.CursorType == source.CursorPageNumber {
		unit = definition.Capabilities.MaxPageSize
	}
	if !canAddress(definition) || r.skipCount < unit {
		return source.Cursor{}, 0
	}
	return source.NewCursor(strconv.Itoa(r.skipCount / unit)), r.skipCount - r.skipCount%unit
}

// countTransferredRows returns the number of rows that the source sends up to the last match.
func (r *selection) countTransferredRows(definition *stream.Definition) int {
	_, startIndex := r.findStart(definition)
	return r.skipCount - startIndex + r.rowCount
}

// buildFilter returns the pushed filter with as much of the ranges as the source applies.
func (r *selection) buildFilter(definition *stream.Definition, keyType query.FieldType) query.Filter {
	buildRange := func(first, last iterator.Key) query.Filter {
		lower, hasLower := stream.BuildBound(definition.Ordering, keyType, first, false)
		upper, hasUpper := stream.BuildBound(definition.Ordering, keyType, last, false)
		if !hasLower || !hasUpper {
			return query.Filter{Kind: query.KindTrue}
		}
		upper.Operator = query.OpLessOrEqual
		if definition.Ordering.IsDescending {
			upper.Operator = query.OpGreaterOrEqual
		}
		return query.And(query.Filter{Kind: query.KindPredicate, Predicate: lower}, query.Filter{Kind: query.KindPredicate, Predicate: upper})
	}
	// The outer range keeps a source that plans a disjunction badly from reading more than the scan did.
	filter := buildRange(r.ranges[0].first, r.ranges[len(r.ranges)-1].last)
	if len(r.ranges) > 1 {
		anyRange := query.Filter{Kind: query.KindOr}
		for _, selected := range r.ranges {
			anyRange.Children = append(anyRange.Children, buildRange(selected.first, selected.last))
		}
		filter = query.And(filter, anyRange)
	}
	pushed, _ := plan.SplitFilter(filter, definition.Capabilities.Schema, definition.Connector)
	return query.And(definition.Pushed, pushed)
}

func (r *selection) containsKey(key iterator.Key) bool {
	index, _ := slices.BinarySearchFunc(r.ranges, key, func(selected keyRange, key iterator.Key) int { return selected.last.Compare(key) })
	return index < len(r.ranges) && r.ranges[index].first.Compare(key) <= 0
}

// buildRequest returns the first request, the number of rows before its cursor, and the number that it is expected to return.
func (r *selection) buildRequest(definition *stream.Definition, keyType query.FieldType) (request source.PageRequest, startIndex, rowCount int) {
	if sent := r.request; sent != nil {
		request = definition.BuildRequest(sent)
		request.Limit = min(sent.Limit, definition.Capabilities.GetMaxLimit())
		return request, 0, sent.Limit
	}
	rowCount = r.countTransferredRows(definition)
	// Where the ranges bound the reply, the limit need not. A source that cuts its replies to a part of the limit then still
	// sends all the rows.
	request = definition.BuildRequest(&iterator.Read{Limit: definition.Capabilities.MaxPageSize})
	request.Filter = r.buildFilter(definition, keyType)
	request.Cursor, startIndex = r.findStart(definition)
	switch {
	case definition.Capabilities.FixedPageSize:
	case definition.RangePushdown != query.PushdownExact:
		request.Limit = min(inexactRowFactor*(rowCount+2), request.Limit)
	case r.endsInLongRun:
		request.Limit = min(maxDenseRowsPerMatch*rowCount, request.Limit)
	}
	return request, startIndex, rowCount
}

// fetchSelection returns the matches of read. It follows the cursor after a short reply.
func (s *sourceFetcher) fetchSelection(ctx context.Context, read *selection) ([]*iterator.Match, error) {
	definition := s.Definition
	if read.request != nil && read.request.Cursor.Valid && definition.IsGuarded() { // An earlier release has stored a pair of cursors.
		return nil, ErrMismatch
	}
	keyField, _ := definition.Capabilities.Schema.Find(definition.Ordering.Field)
	request, startIndex, rowCount := read.buildRequest(definition, keyField.Type)
	selector := rowSelector{skipCount: read.skipCount - startIndex, matchCount: read.matchCount}
	if read.request == nil && definition.RangePushdown != query.PushdownExact {
		selector.isInRange = func(row *source.Row) bool {
			key, _ := stream.ReadKey(&row.Record, definition.Ordering, keyField.Type)
			return read.containsKey(key)
		}
	}
	matches := make([]*iterator.Match, 0, read.matchCount)
	for range 1 + spareReplyCount {
		received, err := s.fetchReply(ctx, request, rowCount, selector)
		if err != nil {
			return nil, err
		}
		matches = append(matches, received.matches...)
		selector.skipCount -= received.rowCount
		selector.matchCount -= len(received.matches)
		if selector.matchCount == 0 {
			return matches, nil
		}
		if !received.next.Valid {
			break
		}
		request.Cursor = received.next
	}
	return nil, ErrMismatch
}
