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
	tieSetWidth, successorWidth                              = 63, 31
	// The offset of a cursor with a tieSet starts with a flag, which says that timeCursor.consumedCount takes its next bits.
	consumedCountWidth, countedOffsetWidth = 6, offsetWidth - 3 - consumedCountWidth
	// A cursor has minTimeCursorBytes unless other rows share its time.
	minTimeCursorBytes = (secondsWidth + nanosecondsWidth + idHashWidth + offsetWidth) / 8
	maxTimeCursorBytes = minTimeCursorBytes + (1+tieSetWidth)/8
	// The cursor of a restarted run has a length of its own, which a release that would not mark its rows refuses.
	restartCountWidth, restartedSuccessorWidth = 3, 22
	restartedTimeCursorBytes                   = minTimeCursorBytes + (restartCountWidth+1+2*restartedSuccessorWidth)/8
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
	// consumedCount is the number of consumed rows in the run, or zero if that is unknown. Any further member has been inserted.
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

func getSuccessorWidth(restartCount int) int {
	if restartCount > 0 {
		return restartedSuccessorWidth
	}
	return successorWidth
}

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
	t.writeOffset(&writer)
	if t.isAnchorOnly() {
		return writer.Finish()
	}
	if t.restartCount > 0 {
		writer.WriteBits(uint64(t.restartCount), restartCountWidth)
	} else {
		writer.WriteBool(t.hasTieSet)
	}
	if t.hasTieSet {
		writer.WriteBits(uint64(t.consumed), tieSetWidth)
		return writer.Finish()
	}
	writer.WriteBool(t.isSecondPass)
	for _, hash := range t.successorHashes {
		writer.WriteBits(uint64(hash), getSuccessorWidth(t.restartCount))
	}
	return writer.Finish()
}

func (t timeCursor) writeOffset(writer *bitstream.Writer) {
	switch {
	case !t.hasTieSet:
		writer.WriteBits(uint64(min(t.offset, 1<<(offsetWidth-2)-1)), offsetWidth-2)
	case t.consumedCount == 0 || t.offset >= 1<<countedOffsetWidth:
		writer.WriteBits(uint64(min(t.offset, 1<<(offsetWidth-3)-1)), offsetWidth-2)
	default:
		writer.WriteBits(uint64(1<<consumedCountWidth|t.consumedCount)<<countedOffsetWidth|uint64(t.offset), offsetWidth-2)
	}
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
	if len(text) == minTimeCursorBytes {
		return decoded, nil
	}
	if len(text) == restartedTimeCursorBytes {
		decoded.restartCount = int(reader.ReadBits(restartCountWidth))
	} else {
		decoded.hasTieSet = reader.ReadBool()
	}
	if decoded.hasTieSet {
		decoded.consumed = tieSet(reader.ReadBits(tieSetWidth))
		if prefix := int(decoded.offset >> countedOffsetWidth); prefix >= 1<<consumedCountWidth {
			decoded.consumedCount, decoded.offset = prefix-1<<consumedCountWidth, decoded.offset&(1<<countedOffsetWidth-1)
		}
		return decoded, nil
	}
	decoded.isSecondPass = reader.ReadBool()
	for index := range decoded.successorHashes {
		decoded.successorHashes[index] = uint32(reader.ReadBits(getSuccessorWidth(decoded.restartCount)))
	}
	return decoded, nil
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
