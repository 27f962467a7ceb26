package iterator

import (
	"slices"
	"sort"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// A range omits the rows without a key, so they are a segment of their own: one run of ties with FirstKey or LastKey. A
// reply that contradicts the declared segment fails the page, and leaves the position as it was.

// nullSegment says where the rows without a key are in the order of a stream.
type nullSegment uint8

const (
	// segmentUndeclared belongs to a stream that is read by cursors alone, and delivers such a row where it stands.
	segmentUndeclared nullSegment = iota
	segmentNone
	segmentLeading
	segmentTrailing
	// segmentUnknown belongs to a key other than the time, for which there is no setting. The rows lead the stream if
	// it starts with one, and end it otherwise.
	segmentUnknown
	// segmentFormerLead belongs to a position among leading rows that the source no longer declares. It applies up to
	// the first row with a key.
	segmentFormerLead
)

const (
	sequentialAdvice = "read_mode: sequential"
	// maxMisplacedSearches is the number of searches that refuse a source because two replies do not join in the order
	// of the segments. Insertions before an offset explain that for fewer.
	maxMisplacedSearches = 3
)

// getNullSegment returns the segment that the source declares.
func (c *Contract) getNullSegment() nullSegment {
	nullKeys := c.Capabilities.NullKeys
	switch {
	case c.Ordering.Field != source.TimeField && c.seeks():
		return segmentUnknown
	case c.Ordering.Field != source.TimeField, c.Capabilities.ReadsSequentially, !nullKeys.IsDeclared() && !c.seeks():
		return segmentUndeclared
	case nullKeys == source.NullKeysNone:
		return segmentNone
	case c.declaresTrailingNulls():
		return segmentTrailing
	}
	return segmentLeading
}

// declaresTrailingNulls reports whether the rows without a time end the stream if it is read by ranges.
func (c *Contract) declaresTrailingNulls() bool {
	nullKeys := c.Capabilities.NullKeys
	return (nullKeys != source.NullKeysUndeclared || c.seeks()) &&
		(nullKeys == source.NullKeysLast) != c.Ordering.IsDescending
}

// isSegmentImplied reports whether the segment is the default of a protocol, and not a setting of the source.
func (c *Contract) isSegmentImplied() bool {
	return c.Capabilities.NullKeys == source.NullKeysImplied || c.Capabilities.NullKeys == source.NullKeysByConnector
}

// selectNullSegment returns the segment of a stream that starts at start. A position inside a segment keeps it when the
// declaration changes.
func selectNullSegment(contract *Contract, start *keyedPosition) nullSegment {
	switch declared := contract.getNullSegment(); {
	case declared == segmentUnknown:
		return declared
	case start.key == FirstKey && start.tieCount > 0 && declared != segmentLeading:
		return segmentFormerLead
	case start.key == LastKey && (start.tieCount > 0 || declared == segmentUndeclared):
		return segmentTrailing
	default:
		return declared
	}
}

// mayHaveTail reports whether rows without a key may end the stream.
func (p *keyedProof) mayHaveTail() bool {
	return (p.rules.segment == segmentTrailing || p.rules.segment == segmentUnknown) && p.tail != tailAbsent
}

func (p *keyedProof) prepareRows(rows []ScannedRow, from selection) (rowCount int, _ error) {
	if err := p.assignNullKeys(rows, from); err != nil {
		return 0, err
	}
	for index := 1; index < len(rows); index++ {
		switch previous, key := rows[index-1].Key, rows[index].Key; {
		case key.Compare(previous) >= 0:
		case !key.HasValue() || !previous.HasValue():
			return 0, p.rules.newMisplacedRowError()
		default:
			return 0, newOrderError(p.rules.Contract, index)
		}
	}
	switch {
	case p.bound.HasValue():
		return countRowsBefore(rows, p.bound), nil
	case from.startKey.HasValue(): // A range may hold only some of the rows without a key.
		rowCount = countRowsBefore(rows, LastKey)
		if rowCount < len(rows) {
			p.tail = max(p.tail, tailPresent)
		}
		return rowCount, nil
	}
	return len(rows), nil
}

func countRowsBefore(rows []ScannedRow, key Key) int {
	return sort.Search(len(rows), func(index int) bool { return rows[index].Key.Compare(key) >= 0 })
}

func lacksKey(row ScannedRow) bool { return !row.Key.HasValue() }

func hasKey(row ScannedRow) bool { return row.Key.HasValue() }

// assignNullKeys gives each of rows that has no key that of its segment.
func (p *keyedProof) assignNullKeys(rows []ScannedRow, from selection) error {
	previous := FirstKey
	for index := range rows {
		row := &rows[index]
		switch segment := p.rules.segment; {
		case row.Key.HasValue():
		case row.MayRepeat && p.rules.HasStableCursors() && p.key.HasValue():
			row.Key = maxKey(previous, p.key)
		case segment == segmentNone:
			return p.rules.newContradiction("a row has no readable " + p.rules.Ordering.Field)
		case from.startKey.HasValue() && p.rules.RangePushdown == query.PushdownExact:
			return p.rules.newContradiction("an exact range has a row without a readable " + p.rules.Ordering.Field)
		case p.hasPassedByCursors() && slices.ContainsFunc(rows[index:], hasKey):
			row.Key = previous
		case segment == segmentTrailing,
			segment == segmentUnknown && (previous != FirstKey || index == 0 && p.startsTail(rows)):
			row.Key = LastKey
		case segment == segmentFormerLead:
			row.Key = previous
		}
		previous = row.Key
	}
	return nil
}

// hasPassedByCursors reports whether cursors alone have led past every row with a key, and so past the rows among them.
func (p *keyedProof) hasPassedByCursors() bool {
	isUndeclared := p.rules.getNullSegment() == segmentUndeclared
	return p.key == LastKey && p.tieCount > 0 && isUndeclared && (p.isRangeLoose || p.rules.Class == ClassOrdered)
}

// startsTail reports whether rows, which start without a key, belong to the end of a stream with segmentUnknown.
func (p *keyedProof) startsTail(rows []ScannedRow) bool {
	return p.key != FirstKey && p.tail != tailAbsent && !slices.ContainsFunc(rows, hasKey)
}

// checkSegments reports whether the replies of rows join in the order of the segments.
func (p *keyedProof) checkSegments(rows *window) (isJoined bool, _ error) {
	if slices.IsSortedFunc(rows.rows, func(left, right ScannedRow) int { return left.Key.Compare(right.Key) }) {
		return true, nil
	}
	if p.misplacedCount++; p.misplacedCount == maxMisplacedSearches {
		return false, p.rules.newMisplacedRowError()
	}
	return false, nil
}

func (r *keyedRules) newMisplacedRowError() error {
	end := "end"
	if r.segment == segmentLeading {
		end = "start"
	}
	return r.newContradiction("a row without a readable " + r.Ordering.Field + " is not at the " + end + " of the order")
}

func (c *Contract) newContradiction(observation string) error {
	declared := c.Capabilities.NullKeys
	switch {
	case c.Capabilities.ReadsSequentially || declared == source.NullKeysUndeclared:
		return source.Errorf(api.SourceChanged, "%s, and the position lies among such rows", observation)
	case c.Capabilities.SuppliesSortKeys() || c.Ordering.Field != source.TimeField: // No null_keys describes these rows.
		return source.Errorf(api.SourceInvalidResponse, "%s; set %s", observation, sequentialAdvice)
	case c.isSegmentImplied():
		declared = source.NullKeysFirst
	}
	return source.Errorf(api.SourceInvalidResponse,
		"%s, which contradicts null_keys: %s; set %s, or the null_keys that `fedsearch check` prints",
		observation, declared, sequentialAdvice)
}

// newOrderError describes the row at index of a reply, which sorts before the row before it.
func newOrderError(contract *Contract, index int) error {
	return source.Errorf(api.SourceInvalidResponse, "row %d of a reply is out of the order %q by %s",
		index+1, contract.Order, contract.Ordering)
}
