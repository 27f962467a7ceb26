package iterator

import (
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// Class says what proves that a row was consumed. Tokens store these values.
type Class uint8

// The classes of a stream.
const (
	// ClassUnordered streams have no key. The last row consumed, the anchor, is read again.
	ClassUnordered Class = iota
	// ClassOrdered streams have a key or ordered ids, and are reached by a cursor.
	ClassOrdered
	// ClassSeekable streams have a key and apply a range on it.
	ClassSeekable
	// ClassKeyset streams have a connector that pages by key and checks it.
	ClassKeyset
)

// String returns the name that users see, to whom a keyset is one way to seek.
func (c Class) String() string { return [...]string{"unordered", "ordered", "seekable", "seekable"}[c] }

// Method says how a walk reads a source. The first page fixes it.
type Method struct {
	Class Class
	// HasKey is true if positions hold a Key. Otherwise the whole stream is one run of ties.
	HasKey     bool
	CursorType source.CursorType
	Order      source.Order
	// Ordering is the declared order of the rows in Order.
	Ordering source.Ordering
}

// IsAddressable reports whether a cursor can be computed from a row index.
func (m *Method) IsAddressable() bool {
	return m.CursorType == source.CursorOffset || m.CursorType == source.CursorPageNumber
}

// HasStableCursors reports whether a cursor stays between the same rows when others are inserted or deleted.
func (m *Method) HasStableCursors() bool { return m.CursorType == source.CursorKeyset }

// IsOrderedByID reports whether the ids alone order the stream. A keyword that orders it is prefixed to them.
func (m *Method) IsOrderedByID() bool { return m.Class == ClassOrdered && !m.HasKey }

// Contract is all that an Iterator knows about its stream.
type Contract struct {
	Method
	// Capabilities is that of the source now. ReadsSequentially also holds the request's read_mode.
	Capabilities source.Capabilities
	// KeyType is the type of the field of Ordering, or zero if there is none but the id.
	KeyType query.FieldType
	// RangePushdown is how the source applies the start of a range on that field, whether or not its declaration allows
	// the stream to rely on ranges. PushesRangeEnd is true if it also applies the end.
	RangePushdown  query.Pushdown
	PushesRangeEnd bool
	// IsFiltered is true if the stream can hold rows that do not match.
	IsFiltered bool
	// Window is the number of rows at whose multiples the turns of a filtered stream end.
	Window int
	// HasTightQuota and MaxConcurrency come from the source's declared limits. Under a tight quota the stream reads full
	// replies, one after another. MaxConcurrency is zero if there is none.
	HasTightQuota  bool
	MaxConcurrency int
	// GuardedCursorBytes is zero, or the size of each of the two cursors of the guard run_ahead.
	GuardedCursorBytes int
	// FallbackPolicy may be nil. It affects only the time at which a read is sent.
	FallbackPolicy FallbackPolicy
}

// maxParallelReads bounds the result of Iterator.PlanReads.
const maxParallelReads = 128

// GetMaxParallelReads returns the number of reads that the stream may have in flight.
func (c *Contract) GetMaxParallelReads() int {
	switch {
	case c.HasTightQuota:
		return 1
	case c.MaxConcurrency > 0:
		return min(c.MaxConcurrency, maxParallelReads)
	}
	return maxParallelReads
}

// AllowsRanges reports whether the stream may seek by ranges.
func (c *Contract) AllowsRanges() bool {
	return c.RangePushdown != query.PushdownNone && c.Capabilities.AllowsRanges()
}

// CanSelectNullKeys reports whether a filter can select the rows without a key.
func (c *Contract) CanSelectNullKeys() bool {
	return c.RangePushdown == query.PushdownExact && !c.Capabilities.ConjunctionsOnly
}

// seeks reports whether the stream is read by ranges once its position has a key. That includes a stream of
// ClassOrdered whose source has declared null_keys since the first page.
func (c *Contract) seeks() bool {
	hasGainedRanges := c.Class == ClassOrdered && c.HasKey && c.Ordering.Field == source.TimeField && !c.isSegmentImplied()
	return (c.Class == ClassSeekable || c.Class == ClassKeyset || hasGainedRanges) && c.AllowsRanges()
}

func (c *Contract) isTimeOrder() bool { return c.Order != source.OrderSource }

// New returns the iterator that continues the stream of contract from start. Its error is a *source.Error.
// The iterator keeps contract, and does not change it.
func New(contract *Contract, start Start) (Iterator, error) {
	created, err := newUnguardedIterator(contract, start)
	if err != nil || !contract.IsGuarded() {
		return created, err
	}
	return &runAheadIterator{contract: contract, inner: created}, nil
}

// newUnguardedIterator is New for a caller that serves the reads of the guard.
func newUnguardedIterator(contract *Contract, start Start) (Iterator, error) {
	stored := &start.Continuation
	isKeyed := stored.GetKind() == KindKeyed || stored.Position == ""
	switch {
	case contract.Class == ClassKeyset && (!isKeyed || *stored == Continuation{}):
		created, err := NewKeysetIterator(contract, start)
		if err != nil {
			return nil, err
		}
		return rankUntimedRows(contract, &start, created), nil
	case isKeyed && (contract.HasKey || contract.Class == ClassKeyset && contract.isTimeOrder()):
		return newKeyedIterator(contract, start)
	}
	return newCursorIterator(contract, start)
}

// newCursorIterator is New for a stream that only its cursors lead through.
func newCursorIterator(contract *Contract, start Start) (Iterator, error) {
	created, err := NewSequentialIterator(contract, start)
	if err != nil {
		return nil, err
	}
	if !contract.needsResultCapCheck() {
		return rankUntimedRows(contract, &start, created), nil
	}
	capped := rankUntimedRows(contract, &start, newCappedIterator(contract, created))
	if contract.seeks() {
		return &rangeUpgradeIterator{Iterator: capped, contract: contract, startRowCount: start.RowCount}, nil
	}
	return capped, nil
}

// newKeyedIterator is New for a stream with a key, and a continuation that has KindKeyed or only a key.
func newKeyedIterator(contract *Contract, start Start) (Iterator, error) {
	first, err := decodeKeyedProof(contract, start.Continuation)
	if err != nil {
		return nil, err
	}
	if first.owesNullRows && contract.CanSelectNullKeys() {
		ranged := *contract
		ranged.Capabilities.ReadsSequentially, ranged.Capabilities.NullKeys = false, source.NullKeysLast
		first.rules = newKeyedRules(&ranged, &first.keyedPosition)
	}
	if first.rules.segment != segmentUndeclared {
		return newRangeIterator(first, start)
	}
	return newCursorIterator(contract, start)
}
