package rest

import (
	"math/bits"
	"slices"
	"time"

	"github.com/fedsearch/fedsearch/internal/base/bitstream"
)

const (
	// The two highest bits of offsetWidth hold timeCursor.followsUntimedRow and marksUntimedRows.
	secondsWidth, nanosecondsWidth, idHashWidth, offsetWidth = 39, 30, 32, 27
	tieSetWidth                                              = 63
	// A cursor has minTimeCursorBytes unless other rows share its time.
	minTimeCursorBytes = (secondsWidth + nanosecondsWidth + idHashWidth + offsetWidth) / 8
	maxTimeCursorBytes = minTimeCursorBytes + (1+tieSetWidth)/8
	// In a cursor of that size, the bit countedFlag of the offset says that it has timeCursor.consumedCount. Beside a tieSet, that count takes
	// the next shortCountWidth bits of the offset.
	countedFlag                         = 1 << (offsetWidth - 3)
	shortCountWidth, countedOffsetWidth = 6, offsetWidth - 3 - shortCountWidth
	// These are the widths in the cursor of a long run.
	restartCountWidth, longCountWidth, successorWidth = 2, 20, 20
	// These are those of token format 6, in which the cursor of a restarted run has a length of its own.
	format6RestartCountWidth, format6SuccessorWidth, format6RestartedSuccessorWidth = 3, 31, 22
	restartedTimeCursorBytes                                                        = minTimeCursorBytes + (format6RestartCountWidth+1+2*format6RestartedSuccessorWidth)/8
	// maxRestartCount is the number of restarts after which a run is tested for an order that differs between requests.
	maxRestartCount = 3
	// secondsBias makes the Unix time of the year 0 positive.
	secondsBias = 1 << 36

	// maxTieSetSize is the longest run for which buildTieBasis nearly always succeeds.
	maxTieSetSize = tieSetWidth - 7
)

// timeCursor is a position in a time order: a time, and the consumed part of the run of rows that have this time.
//
// Few APIs can compare the tuple (time, id), and many sort by more digits than they show or leave ties in no order.
// A request therefore seeks to the time. In a short run, consumed names the rows that were delivered, whatever their
// order is now. In a long run the position is found by the hashes of the rows around it.
type timeCursor struct {
	time time.Time
	// offset is a lower bound on the number of rows between the time bound and the position. It is only a hint.
	offset int64
	// anchorHash identifies the last row that was consumed.
	anchorHash uint32
	// followsUntimedRow is true if that row has no time and was read by offsets. A declaration would rank it elsewhere.
	followsUntimedRow bool
	// marksUntimedRows is true once such an anchor has left its run, so that any later run may hold consumed rows.
	marksUntimedRows bool

	hasTieSet bool
	consumed  tieSet
	// consumedCount is the number of consumed rows of the run, or zero if that is unknown. Any further member of
	// consumed has been inserted, and any further row before the anchor of a long run may be unread.
	consumedCount int

	// successorHashes identify the two rows after the anchor. They are zero if the cursor does not record them.
	successorHashes [2]uint32
	// isSecondPass is true while the run is searched from its start, after a search from offset has failed.
	isSecondPass bool
	// restartCount is the number of times that the position was lost in this run, which was then delivered again from its start.
	restartCount int
}

// isAtRestart reports whether t precedes the first row of a run that is delivered again.
func (t timeCursor) isAtRestart() bool { return t.restartCount > 0 && t.successorHashes == [2]uint32{} }

// newCursorBefore returns the position before the first row that has the time instant.
func newCursorBefore(instant time.Time) timeCursor { return timeCursor{time: instant, hasTieSet: true} }

// newCursorAfter returns the position after the last row that has the time instant, in an order with this direction.
func newCursorAfter(instant time.Time, direction int) timeCursor {
	return newCursorBefore(instant.Add(time.Duration(direction)))
}

// getRowTime returns the time of the row to which the cursor t belongs.
func (t timeCursor) getRowTime(direction int) time.Time {
	if t.hasTieSet && t.consumed == 0 {
		return t.time.Add(time.Duration(-direction))
	}
	return t.time
}

func (t timeCursor) isAnchorOnly() bool {
	return !t.hasTieSet && t.successorHashes == [2]uint32{} && !t.isSecondPass && t.restartCount == 0
}

func (t timeCursor) encode() []byte {
	var writer bitstream.Writer
	writer.WriteBits(uint64(t.time.Unix()+secondsBias), secondsWidth)
	writer.WriteBits(uint64(t.time.Nanosecond()), nanosecondsWidth)
	writer.WriteBits(uint64(t.anchorHash), idHashWidth)
	writer.WriteBool(t.followsUntimedRow)
	writer.WriteBool(t.marksUntimedRows)
	offset := uint64(min(t.offset, countedFlag-1))
	switch {
	case t.isAnchorOnly():
		writer.WriteBits(offset, offsetWidth-2)
	case t.hasTieSet:
		if t.consumedCount > 0 && offset < 1<<countedOffsetWidth {
			offset |= countedFlag | uint64(t.consumedCount)<<countedOffsetWidth
		}
		writer.WriteBits(offset, offsetWidth-2)
		writer.WriteBool(true)
		writer.WriteBits(uint64(t.consumed), tieSetWidth)
	default:
		writer.WriteBits(offset|countedFlag, offsetWidth-2)
		writer.WriteBool(false)
		writer.WriteBool(t.isSecondPass)
		writer.WriteBits(uint64(t.restartCount), restartCountWidth)
		writer.WriteBits(uint64(min(t.consumedCount, 1<<longCountWidth-1)), longCountWidth)
		for _, hash := range t.successorHashes {
			writer.WriteBits(uint64(hash), successorWidth)
		}
	}
	return writer.Finish()
}

func isTimeCursorLength(byteCount int) bool {
	return byteCount == minTimeCursorBytes || byteCount == maxTimeCursorBytes || byteCount == restartedTimeCursorBytes
}

func decodeTimeCursor(text string) (timeCursor, error) {
	if !isTimeCursorLength(len(text)) {
		return timeCursor{}, newForeignCursorError()
	}
	reader := bitstream.NewReader([]byte(text))
	decoded := timeCursor{
		time:              time.Unix(int64(reader.ReadBits(secondsWidth))-secondsBias, int64(reader.ReadBits(nanosecondsWidth))).UTC(),
		anchorHash:        uint32(reader.ReadBits(idHashWidth)),
		followsUntimedRow: reader.ReadBool(),
		marksUntimedRows:  reader.ReadBool(),
		offset:            int64(reader.ReadBits(offsetWidth - 2)),
	}
	isCounted := decoded.offset&countedFlag != 0
	switch {
	case len(text) == minTimeCursorBytes:
	case len(text) == restartedTimeCursorBytes:
		decoded.restartCount, decoded.isSecondPass = min(int(reader.ReadBits(format6RestartCountWidth)), maxRestartCount), reader.ReadBool()
		decoded.readSuccessors(reader, format6RestartedSuccessorWidth)
	case reader.ReadBool():
		decoded.hasTieSet, decoded.consumed = true, tieSet(reader.ReadBits(tieSetWidth))
		if isCounted {
			decoded.consumedCount, decoded.offset = int(decoded.offset-countedFlag)>>countedOffsetWidth, decoded.offset&(1<<countedOffsetWidth-1)
		}
	case isCounted:
		decoded.offset, decoded.isSecondPass = decoded.offset-countedFlag, reader.ReadBool()
		decoded.restartCount, decoded.consumedCount = int(reader.ReadBits(restartCountWidth)), int(reader.ReadBits(longCountWidth))
		decoded.readSuccessors(reader, successorWidth)
	default:
		decoded.isSecondPass = reader.ReadBool()
		decoded.readSuccessors(reader, format6SuccessorWidth)
	}
	return decoded, nil
}

// readSuccessors reads t.successorHashes at width bits each, and keeps their first successorWidth bits.
func (t *timeCursor) readSuccessors(reader *bitstream.Reader, width int) {
	for index := range t.successorHashes {
		hash := uint32(reader.ReadBits(width))
		if hash > endOfRunHash {
			hash = max(hash>>(width-successorWidth), endOfRunHash+1)
		}
		t.successorHashes[index] = hash
	}
}

// tieSet is a subset of a known run of rows, in about one bit for each row of the run. It is a vector over GF(2) whose
// dot product with the hash of an id is 1 for a member and 0 for the other rows of the run (a static retrieval
// structure). Unlike a bitmap it stays exact when rows of the run are deleted or reordered. A row that joins the run
// later has an arbitrary membership. The zero value is the empty set, and XOR is the symmetric difference.
type tieSet uint64

func (s tieSet) contains(idHash uint64) bool { return bits.OnesCount64(uint64(s)&idHash)%2 == 1 }

// buildTieBasis returns, for each row of run, the set that contains only this row. It uses Gaussian elimination, and
// returns nil if the hashes are linearly dependent.
func buildTieBasis(run []timedRow) []tieSet {
	vectors := make([]tieSet, tieSetWidth)
	for index := range vectors {
		vectors[index] = 1 << index
	}
	for index, row := range run {
		pivot := slices.IndexFunc(vectors[index:], func(vector tieSet) bool { return vector.contains(row.idHash) })
		if pivot < 0 {
			return nil
		}
		vectors[index], vectors[index+pivot] = vectors[index+pivot], vectors[index]
		for other := range vectors {
			if other != index && vectors[other].contains(row.idHash) {
				vectors[other] ^= vectors[index]
			}
		}
	}
	return vectors[:len(run)]
}
