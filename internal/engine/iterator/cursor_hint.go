package iterator

import (
	"cmp"
	"math/bits"
	"strconv"

	"github.com/fedsearch/fedsearch/internal/base/bitstream"
	"github.com/fedsearch/fedsearch/internal/base/cursorpack"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	// maxRowIndex bounds every count of rows.
	maxRowIndex = 1<<40 - 1
	// shortReplyMemory is the number of replies for which a short reply is remembered.
	shortReplyMemory = 31
	stallHashWidth   = 32
	maxSearchBytes   = 255
)

// searchStage says how far the search for a position has escalated. Hints store these values.
type searchStage uint8

const (
	stageNone searchStage = iota
	// stageNearby reads the rows around the index at which the position was expected.
	stageNearby
	// stageBisected reads on from a row that a bisection has found.
	stageBisected
	// stageWhole reads the selection from its start.
	stageWhole
)

// cursorHint leads to a position.
type cursorHint struct {
	from selection
	// cursor lay skip rows before the position. If it is not Valid, it is the start of the selection. A search that has
	// passed the expected index has a negative skip.
	cursor source.Cursor
	skip   int64
	// index counts the rows before cursor in an addressable stream, and is zero in any other.
	index int64
	// next, if Valid, follows the first nextOffset rows after cursor, and any empty replies after them.
	next       source.Cursor
	nextOffset int64
	// skipsEmptyReplies is true if there are such replies. next is then progress, and does not just save a request.
	skipsEmptyReplies bool
	stage             searchStage
	stall             stall
	estimates         cursorEstimates
}

// cursorEstimates is what the reader has learned about its next requests.
type cursorEstimates struct {
	// shortReplyCountdown is positive while a short reply is remembered.
	shortReplyCountdown int64
	// hasReplyCap is true if a greater limit has not lengthened a short reply, and no reply has been full since.
	hasReplyCap bool
	// earlyMargin and lateMargin are the numbers of further rows that a request reads before the position and after its
	// demand, because deletions and insertions have shifted the cursors.
	earlyMargin, lateMargin int64
	pageEnd                 pageEnd
	following               followingReply
}

// withoutCursors returns the estimates that also hold in another selection.
func (e cursorEstimates) withoutCursors() cursorEstimates {
	e.pageEnd.cursor, e.following = source.Cursor{}, followingReply{}
	return e
}

// codeShortReplies writes or reads shortReplyCountdown and hasReplyCap as one count.
func (e *cursorEstimates) codeShortReplies(codec *bitstream.Codec) {
	const capBit = shortReplyMemory + 1
	count := e.shortReplyCountdown
	if e.hasReplyCap {
		count += capBit
	}
	codec.CodeCount(&count, capBit+shortReplyMemory)
	e.shortReplyCountdown, e.hasReplyCap = count%capBit, count >= capBit
}

// stall finds a cycle, with Brent's algorithm, in the replies since the last new row.
type stall struct {
	length int64
	// hash identifies the last reply at which length was a power of two.
	hash uint32
}

// addReply records the reply that hash identifies, and returns the length of the cycle that it closes, or zero.
func (s *stall) addReply(hash uint64) (cycleLength int64) {
	if s.hasHash(hash) {
		cycleLength = s.length + 1 - 1<<(bits.Len64(uint64(s.length))-1)
	}
	if s.length++; s.length&(s.length-1) == 0 {
		s.hash = uint32(hash)
	}
	return cycleLength
}

func (s *stall) hasHash(hash uint64) bool { return s.length > 0 && uint32(hash) == s.hash }

// newHint returns the hint to the point after the first skip rows of from.
func newHint(from selection, skip int64) cursorHint { return cursorHint{from: from, skip: skip} }

// getDefaultHint returns the hint that a Continuation without one stands for.
func getDefaultHint(position proof, rowCount int64) cursorHint {
	from, skip := position.getSelection()
	if skip < 0 {
		skip = rowCount
	}
	return newHint(from, skip)
}

// setEndKey changes the end of the selection of h, which has neither cursor nor next.
func (h *cursorHint) setEndKey(endKey Key) {
	if endKey != h.from.endKey {
		h.from.endKey, h.estimates = endKey, h.estimates.withoutCursors()
	}
}

// isStalled reports whether h holds progress that the proof does not.
func (h *cursorHint) isStalled() bool { return h.stage != stageNone || h.stall.length > 0 }

// getAddressUnit returns the number of rows by which a cursor of an addressable source advances.
func (c *Contract) getAddressUnit() int64 {
	if c.CursorType == source.CursorPageNumber {
		return int64(c.Capabilities.MaxPageSize)
	}
	return 1
}

// getRowIndex returns the number of rows before cursor, or zero unless the stream is addressable.
func (c *Contract) getRowIndex(cursor source.Cursor) int64 {
	if !c.IsAddressable() || !cursor.Valid {
		return 0
	}
	address, _ := strconv.ParseInt(cursor.Value, 10, 64) // The driver has validated it.
	return address * c.getAddressUnit()
}

// moveTo gives h the last cursor of an addressable stream that precedes the row at rowIndex.
func (h *cursorHint) moveTo(contract *Contract, rowIndex int64) {
	address := max(rowIndex, 0) / contract.getAddressUnit()
	index := address * contract.getAddressUnit()
	h.skip, h.index, h.cursor = h.skip+h.index-index, index, source.Cursor{}
	if address > 0 {
		h.cursor = source.NewCursor(strconv.FormatInt(address, 10))
	}
}

// storedHint is the content of Continuation.Hint. It can be decoded without the contract and the proof.
type storedHint struct {
	cursorHint
	// isSkipImplied is true if the position of an addressable stream is at the index that its proof expects.
	isSkipImplied bool
	// search holds the result of proof.codeSearch.
	search []byte
}

// encodeContinuation returns the Continuation of position, to which hint leads.
func encodeContinuation(contract *Contract, position proof, hint cursorHint) (encoded Continuation) {
	encoded.Key, encoded.Position = position.encodePosition()
	encoded.Hint = newStoredHint(contract, position, hint).encode(encoded.Key)
	return encoded
}

// newStoredHint returns hint without what a resume derives from position, or nil if that is everything.
func newStoredHint(contract *Contract, position proof, hint cursorHint) *storedHint {
	stored, implied := &storedHint{cursorHint: hint}, getDefaultHint(position, -1)
	implied.estimates = hint.estimates.withoutCursors() // Its selection depends on the configuration.
	switch {
	case hint.isStalled():
		if !hint.skipsEmptyReplies {
			stored.next, stored.nextOffset = source.Cursor{}, 0
		}
	case position.canReopen() && implied.skip >= 0:
		stored.cursorHint = implied
	case contract.IsAddressable():
		stored.cursorHint = cursorHint{from: hint.from, skip: hint.index + hint.skip, estimates: hint.estimates}
	}
	if contract.IsAddressable() {
		stored.cursor = source.Cursor{}
	}
	if !stored.cursor.Valid && !stored.next.Valid {
		stored.setEndKey(FirstKey)
	}
	if stored.isSkipImplied = stored.cursorHint == implied; stored.isSkipImplied &&
		stored.estimates == (cursorEstimates{}) {
		return nil
	}
	if hint.stage != stageNone {
		var writer bitstream.Writer
		position.codeSearch(&bitstream.Codec{Writer: &writer})
		stored.search = writer.Finish()
	}
	return stored
}

// decodeHint returns the hint of start, and gives position the state of its search. A damaged hint counts as none.
func decodeHint(contract *Contract, position proof, start Start) cursorHint {
	implied := getDefaultHint(position, start.RowCount)
	stored := decodeStoredHint(start.Continuation.Hint, start.Continuation.Key)
	if stored == nil {
		return implied
	}
	if stored.isSkipImplied {
		implied.estimates = stored.estimates
		return implied
	}
	if stored.stage != stageNone {
		position.codeSearch(&bitstream.Codec{Reader: bitstream.NewReader(stored.search)})
	}
	if contract.IsAddressable() {
		stored.moveTo(contract, stored.index)
	}
	return stored.cursorHint
}

// shortenHint returns the Hint of c with at most detail. What is left after DetailHinted is the progress of a search.
func shortenHint(c *Continuation, detail Detail) string {
	if detail == DetailFull || c.Hint == "" {
		return c.Hint
	}
	stored := decodeStoredHint(c.Hint, c.Key)
	if detail > DetailHinted || stored == nil || stored.isSkipImplied {
		return ""
	}
	if stored.estimates = (cursorEstimates{}); !stored.skipsEmptyReplies {
		stored.next, stored.nextOffset = source.Cursor{}, 0
	}
	return stored.encode(c.Key)
}

// getMaxHintBytes returns the length of a Hint at DetailHinted, unless its stream is stalled or has a range, or its
// cursor lags by over 3 rows.
func getMaxHintBytes(method *Method, maxCursorBytes int) int {
	const flagWidth, skipWidth = 5, 5
	switch {
	case method.IsAddressable() && !method.HasKey: // Its position holds the index.
		return 0
	case method.IsAddressable():
		return (flagWidth + bitstream.SizeWidth + 32 + 7) / 8
	}
	return (flagWidth + skipWidth + cursorpack.GetMaxWidth(maxCursorBytes) + 7) / 8
}

func (s *storedHint) encode(key Key) string {
	if s == nil {
		return ""
	}
	writer := bitstream.NewWriter(make([]byte, 0, 16+len(s.cursor.Value)+len(s.next.Value)))
	s.code(&bitstream.Codec{Writer: writer}, key)
	return string(writer.Finish())
}

// decodeStoredHint returns nil if encoded is empty or malformed.
func decodeStoredHint(encoded string, key Key) *storedHint {
	if encoded == "" {
		return nil
	}
	stored, reader := &storedHint{}, bitstream.NewReader([]byte(encoded))
	stored.code(&bitstream.Codec{Reader: reader}, key)
	if reader.Err() != nil || max(stored.skip, -stored.skip) > maxRowIndex {
		return nil
	}
	return stored
}

// code writes or reads s for a position with key.
func (s *storedHint) code(codec *bitstream.Codec, key Key) {
	if estimates := &s.estimates; codec.CodeFlag(*estimates != cursorEstimates{}) {
		estimates.codeShortReplies(codec)
		codec.CodeCount(&estimates.earlyMargin, maxRowIndex)
		codec.CodeCount(&estimates.lateMargin, maxRowIndex)
		estimates.pageEnd.code(codec)
		estimates.following.code(codec)
		if codec.CodeBool(&s.isSkipImplied); s.isSkipImplied {
			return
		}
	}
	if from := &s.from; codec.CodeFlag(*from != selection{}) {
		codeRangeKey(codec, &from.startKey, key)
		codeRangeKey(codec, &from.endKey, key)
		codec.CodeBool(&from.selectsNullKeys)
	}
	if codec.CodeFlag(s.isStalled()) {
		s.codeProgress(codec)
	}
	if codeCursor(codec, &s.cursor); s.cursor.Valid || s.isStalled() {
		codec.CodeSigned(&s.skip)
	} else {
		codec.CodeSized(&s.skip)
	}
	if codeCursor(codec, &s.next); s.next.Valid {
		codec.CodeCount(&s.nextOffset, maxRowIndex)
		codec.CodeBool(&s.skipsEmptyReplies)
	}
}

func (s *storedHint) codeProgress(codec *bitstream.Codec) {
	codec.CodeCount(&s.index, maxRowIndex)
	if codec.CodeCount(&s.stall.length, maxRowIndex); s.stall.length > 0 {
		bitstream.CodeBits(codec, &s.stall.hash, stallHashWidth)
	}
	if bitstream.CodeBits(codec, &s.stage, 2); s.stage == stageNone {
		return
	}
	length := int64(len(s.search))
	if codec.CodeCount(&length, maxSearchBytes); codec.Reader != nil {
		s.search = make([]byte, length)
	}
	for index := range s.search {
		bitstream.CodeBits(codec, &s.search[index], 8)
	}
}

func codeCursor(codec *bitstream.Codec, cursor *source.Cursor) {
	if codec.CodeBool(&cursor.Valid); cursor.Valid {
		cursorpack.Code(codec, &cursor.Value)
	}
}

// codeRangeKey writes or reads a bound of a selection, as its distance from base.
func codeRangeKey(codec *bitstream.Codec, key *Key, base Key) {
	for _, usual := range [...]Key{FirstKey, base} {
		if codec.CodeFlag(*key == usual) {
			*key = usual
			return
		}
	}
	isBefore := codec.CodeFlag(cmp.Less(key.Major, base.Major))
	distance := max(key.Major, base.Major) - min(key.Major, base.Major)
	width := max(bits.Len64(distance), 1) - 1
	bitstream.CodeBits(codec, &width, bitstream.SizeWidth)
	bitstream.CodeBits(codec, &distance, width+1)
	if key.Major = base.Major + distance; isBefore {
		key.Major = base.Major - distance
	}
	if codec.CodeFlag(key.Minor != 0) {
		bitstream.CodeBits(codec, &key.Minor, bits.Len(minorScale))
	}
}
