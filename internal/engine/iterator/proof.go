package iterator

import "github.com/fedsearch/fedsearch/internal/base/bitstream"

// proof identifies the consumed rows of a stream, and finds the point after them in a window of rows. It reads no
// cursor, so a wrong hint costs requests and never a row. A cursorReader owns its proof, and never shares it.
type proof interface {
	// prepareRows validates the rows of one reply to a read of from, and may change their keys. It returns the number
	// of leading rows that precede from.endKey. If that is not all of them, the selection ends there. A reply that is
	// read a second time is prepared again.
	prepareRows(rows []ScannedRow, from selection) (rowCount int, _ error)
	// leadsBack reports whether later, the first row of a reply, sorts before earlier, the last row of the previous
	// one.
	leadsBack(earlier, later *ScannedRow) bool
	// locate finds the position in rows. It may move the proof back, and never moves it forward. The reader calls it on
	// a clone, which it discards if the rows from location.firstEvidence on turn out not to be consecutive.
	locate(rows *window) (location, error)
	// passRows records that the search drops rows, which start the window of the last locate and precede its evidence.
	passRows(rows *window)
	// resetSearch discards what passRows has recorded.
	resetSearch()
	// precedes reports whether a search that starts with row still leads to the position, and canCompareRows whether
	// that can hold for any row. Offsets are then bisected.
	precedes(row *ScannedRow) bool
	canCompareRows() bool

	// listRepeats returns nil, or for each of rows, which follow the position, whether it may have been consumed
	// before.
	listRepeats(rows []ScannedRow) []bool
	// consumeRows moves the proof past rows, which are not empty. following holds the rows that are known after them.
	consumeRows(rows, following []ScannedRow)
	// countOverlapRows returns the number of consumed rows with which a window must start for locate to succeed.
	countOverlapRows() int64
	// hasStableOrder reports whether the rows before the last consumed one stay before it in every reply.
	hasStableOrder() bool
	// getSelection returns the narrowest selection from whose start locate succeeds, and the number of its consumed
	// rows, or -1 if that is Start.RowCount. Its endKey is not set. A search starts there.
	getSelection() (_ selection, consumedCount int64)
	// canReopen reports whether that selection is a better way to the position than a cursor. The reader then opens it
	// for each request, and a Continuation has no cursor.
	canReopen() bool

	// encodePosition returns the Key and the Position of a Continuation.
	encodePosition() (Key, string)
	// codeSearch writes or reads the state of passRows. It is part of the Hint during a search.
	codeSearch(codec *bitstream.Codec)
	clone() proof
}

// selection holds the fields of a Read that restrict the stream. A cursor belongs to one selection.
type selection struct {
	startKey, endKey Key
	selectsNullKeys  bool
}

// windowStart says what is known to precede a window.
type windowStart uint8

const (
	// startUnknown is a cursor that may lead anywhere. In a search it follows the rows that passRows was given.
	startUnknown windowStart = iota
	// startOfSelection is the first row of the selection.
	startOfSelection
	// startAfterAnchor is the cursor of the last consumed row, from a source with source.CursorKeyset.
	startAfterAnchor
)

// window holds the rows of consecutive replies.
type window struct {
	rows  []ScannedRow
	from  selection
	start windowStart
	// isLast is true if the selection ends with these rows.
	isLast bool
	// isSearch is true if the hint has failed or was dropped, and the reader passes rows until locate succeeds.
	isSearch bool
	// isWholeSearch is true if that search has begun at the start of the selection, or at a row for which precedes
	// holds. outcomeMissed then starts it again, a bounded number of times, and fails with source_changed after that.
	isWholeSearch bool
	// firstIndex is the number of rows before the window in an addressable stream.
	firstIndex int64
	// expectedCut is the number of the rows that are consumed if the source has not changed. It is no evidence.
	expectedCut int64
}

// outcome says where a position lies in relation to a window.
type outcome uint8

const (
	// outcomeFound means that the first location.cut rows are consumed, and the others are to be delivered.
	outcomeFound outcome = iota
	// outcomeAhead means that the rows after the window are needed. It requires that window.isLast is false.
	outcomeAhead
	// outcomeMissed means that the position must be sought from an earlier row. The reader keeps the proof as locate
	// has left it only if the window starts its selection or isWholeSearch.
	outcomeMissed
)

// location is the result of proof.locate.
type location struct {
	outcome outcome
	cut     int
	// firstEvidence is the index of the first row on which the outcome rests. From there on, the rows must have been
	// consecutive. With outcomeAhead, the reader keeps the rows from there on, and at least countOverlapRows.
	firstEvidence int
	// end, if positive, is the index before which the batch ends. The reader then calls locate again for the rest.
	end int
	// hasAnchor is true if the row before cut is the last one that was consumed.
	hasAnchor bool
	// mayBeShuffled is true if consumed rows are to come again because of a change that another order of each reply also explains.
	mayBeShuffled bool
	// isUnverified and breaksTieOrder are those of the Batch.
	isUnverified, breaksTieOrder bool
}
