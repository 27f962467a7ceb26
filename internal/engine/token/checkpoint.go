package token

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/bits"
	"slices"
	"strings"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/base/bitstream"
	"github.com/fedsearch/fedsearch/internal/engine/count"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/engine/merge"
	"github.com/fedsearch/fedsearch/internal/engine/plan"
)

// A checkpoint of a count is a page token with the positions, checkpointSeparator, and the tally at those positions.
// The tally is encrypted with the page token as associated data. It grows with the months, so it has no bound of its
// own. The sources of a count advance independently, so positions that exceed a page token follow the tally instead.
const checkpointSeparator = "."

// checkpointPageSize exceeds api.MaxPageSize. It marks the page token of a checkpoint, whose positions follow rows that
// were never delivered.
const checkpointPageSize = 1<<pageSizeWidth - 1

// IsCheckpoint reports whether t is the first part of a checkpoint.
func (t *Token) IsCheckpoint() bool { return t.PageSize == checkpointPageSize }

// CutCheckpoint returns the parts of text. sealedTally is empty unless text is a checkpoint.
func CutCheckpoint(text string) (pageToken, sealedTally string) {
	pageToken, sealedTally, _ = strings.Cut(text, checkpointSeparator)
	return pageToken, sealedTally
}

// IsCheckpoint reports whether text has the form of a checkpoint.
func IsCheckpoint(text string) bool {
	_, sealedTally := CutCheckpoint(text)
	return len(sealedTally) > encoding.EncodedLen(sivSize)
}

// SealCheckpoint returns the checkpoint of a count over the walk of t.
func (r *KeyRing) SealCheckpoint(t *Token, state *merge.State, tally *count.Tally) (string, error) {
	marked := *t
	marked.PageSize = checkpointPageSize
	var pageToken string
	payload, err := encodeTally(tally, nil, nil), ErrTooLarge
	if !t.Plan.UsesCatalog {
		pageToken, err = r.Seal(marked.reserveTally(state, len(payload)), state)
	}
	if errors.Is(err, ErrTooLarge) {
		payload = encodeTally(tally, t.Plan, state)
		start := t.rewindState(state)
		start.HasFrontier = t.Plan.Order != api.OrderInterleave
		pageToken, err = r.Seal(&marked, start)
	}
	if err != nil {
		return "", err
	}
	ciphertext, err := r.keys[0].cipher.EncryptDeterministically(payload, []byte(pageToken))
	if err != nil {
		return "", fmt.Errorf("encrypt tally: %w", err)
	}
	return pageToken + checkpointSeparator + encoding.EncodeToString(ciphertext), nil
}

// encodeTally returns the second part of a checkpoint. It also holds state, which belongs to walkPlan, unless that is
// nil.
func encodeTally(tally *count.Tally, walkPlan *plan.Plan, state *merge.State) []byte {
	codec := &bitstream.Codec{Writer: bitstream.NewWriter(nil)}
	codeTally(codec, tally)
	for _, isUnverified := range tally.IsUnverified {
		codec.Writer.WriteBool(isUnverified)
	}
	codec.Writer.WriteBits(uint64(tally.TimeHash), 16)
	codeUnreadCounts(codec, tally)
	if codec.CodeFlag(state != nil) {
		codePositions(codec, walkPlan, state.Clone().Sources)
	}
	codeWithheldCounts(codec, tally)
	return codec.Writer.Finish()
}

// codePositions writes or reads the sources of a count that a page token cannot hold. It leaves out the hints of
// seekable sources, which a change of their page size would void.
func codePositions(codec *bitstream.Codec, walkPlan *plan.Plan, sources []merge.SourceState) {
	coder := newStateCodec(codec, walkPlan, levels[floorLevel])
	coder.hasStreamFormats = true
	for index := range sources {
		planned, current := &walkPlan.Sources[index], &sources[index]
		if current.Continuation = current.Continuation.Shorten(iterator.DetailHinted); isSeekable(*planned) {
			current.Continuation, current.IsStalled = current.Continuation.Shorten(iterator.DetailGuarded), false
		}
		coder.rowCountWidth = bits.Len64(uint64(current.RowCount))
		bitstream.CodeBits(codec, &coder.rowCountWidth, rowCountWidthWidth)
		coder.codeSource(planned, current)
	}
}

// readPositions reads the end of a checkpoint into t.State, in which a request may have dropped or restarted sources.
func (t *Token) readPositions(codec *bitstream.Codec) error {
	isRestarted := func(current merge.SourceState) bool { return current.IsRestarted }
	if !codec.CodeFlag(false) || slices.ContainsFunc(t.State.Sources, isRestarted) {
		return nil
	}
	state := &merge.State{Navigation: t.State.Navigation, Sources: make([]merge.SourceState, len(t.State.Sources))}
	codePositions(codec, t.Plan, state.Sources)
	for index := range state.Sources {
		if t.State.Sources[index].Status == merge.Dropped {
			state.Drop(index)
		}
	}
	t.State = state
	return codec.Reader.Err()
}

// reserveTally returns t with space for a tally of byteCount bytes, or t itself if a source would lose its cursor,
// guards or counts for that.
func (t *Token) reserveTally(state *merge.State, byteCount int) *Token {
	reserved := *t
	reserved.reservedWidth = 8 * (byteCount + sivSize + len(checkpointSeparator) + 1) // Each part is rounded up to whole characters.
	full, fullErr := t.fit(nil, state)
	reduced, err := reserved.fit(nil, state)
	if fullErr != nil || err != nil || reduced.hasAlignedRowCounts || reduced.levelIndex == formatlessLevel {
		return t
	}
	for index := range state.Sources {
		if reduced.getDetail(index) > max(full.getDetail(index), iterator.DetailHinted) {
			return t
		}
	}
	return &reserved
}

// OpenTally authenticates and decodes the parts of a checkpoint, of which t is the first. It may replace t.State. Its
// error is like that of Open.
func (r *KeyRing) OpenTally(t *Token, pageToken, sealedTally string) (*count.Tally, error) {
	ciphertext, err := encoding.DecodeString(sealedTally)
	for index := 0; index < len(r.keys) && err == nil; index++ {
		if payload, err := r.keys[index].cipher.DecryptDeterministically(ciphertext, []byte(pageToken)); err == nil {
			tally, reader := count.NewTally(len(t.Plan.Sources)), bitstream.NewReader(payload)
			codeTally(&bitstream.Codec{Reader: reader}, tally)
			err = reader.Err()
			for sourceIndex := range tally.IsUnverified { // A checkpoint of format 2 ends before these bits, which then read as false.
				tally.IsUnverified[sourceIndex] = reader.ReadBool()
			}
			tally.TimeHash = uint16(reader.ReadBits(16))
			codeUnreadCounts(&bitstream.Codec{Reader: reader}, tally)
			err = cmp.Or(err, t.readPositions(&bitstream.Codec{Reader: reader}))
			codeWithheldCounts(&bitstream.Codec{Reader: reader}, tally)
			return tally, err
		}
	}
	return nil, errors.New("the signature of its counts does not match: it was altered or truncated")
}

// codeUnreadCounts writes or reads the end of tally. A checkpoint before format 6 lacks it, and its first bit reads as
// false.
func codeUnreadCounts(codec *bitstream.Codec, tally *count.Tally) {
	if tally.LacksUnreadRows = !codec.CodeFlag(!tally.LacksUnreadRows); tally.LacksUnreadRows {
		return
	}
	for reason := range tally.UnreadCounts {
		if codec.CodeFlag(tally.UnreadCounts[reason] > 0) {
			codec.CodeSized(&tally.UnreadCounts[reason])
		}
	}
}

// codeWithheldCounts writes or reads the end of a checkpoint. One before format 7 lacks it, and its first bit reads as false.
// After a restart of a source, readPositions does not reach it, and the count starts again in any case.
func codeWithheldCounts(codec *bitstream.Codec, tally *count.Tally) {
	if tally.LacksWithheldCounts = !codec.CodeFlag(true); tally.LacksWithheldCounts {
		return
	}
	if !codec.CodeFlag(slices.ContainsFunc(tally.WithheldCounts, func(rowCount int64) bool { return rowCount > 0 })) {
		return
	}
	for index := range tally.WithheldCounts {
		if codec.CodeFlag(tally.WithheldCounts[index] > 0) {
			codec.CodeSized(&tally.WithheldCounts[index])
		}
	}
}

// codeTally writes tally, or reads it into an empty one.
func codeTally(codec *bitstream.Codec, tally *count.Tally) {
	for index := range tally.Counts {
		codec.CodeSized(&tally.Counts[index])
		codec.CodeSized(&tally.RowsToScan[index])
	}
	months := slices.Sorted(maps.Keys(tally.Months))
	monthCount, previous := int64(len(months)), count.NoMonth-1
	codec.CodeCount(&monthCount, int64(count.EndMonth)+1)
	for index := range monthCount {
		var skippedMonthCount, rowCount int64
		if codec.Writer != nil {
			skippedMonthCount = int64(months[index] - previous - 1)
			rowCount = tally.Months[months[index]]
		}
		codec.CodeCount(&skippedMonthCount, int64(count.EndMonth))
		codec.CodeSized(&rowCount)
		previous += count.Month(skippedMonthCount + 1)
		tally.Months[previous] = rowCount
	}
}
