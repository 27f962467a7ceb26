package site

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/record"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	maxDetailBytes = 4 << 10
	// maxBatchRowCount is far above the rows of any reply, and keeps the sums of a walk from overflowing.
	maxBatchRowCount = 1 << 24
)

// ForwardedCodes lists the failures that a gateway reports on behalf of its source.
var ForwardedCodes = []api.SourceCode{
	api.SourceTimeout, api.SourceUnreachable, api.SourceRateLimited, api.SourceOverlongPage, api.SourceCursorLoop,
	api.SourceInvalidResponse, api.SourceCursorExpired, api.SourceChanged, api.SourceReconfigured,
}

// streamChecker holds what the earlier frames of a stream have promised. The node does not repeat the gateway's proofs, but it
// refuses a frame that the merge, the token or a response could not use, or that contradicts an earlier one.
type streamChecker struct {
	lowerBound      iterator.Key
	hasLast, hasEnd bool
}

func (c *streamChecker) checkFrame(f *Frame, asked *Stream) error {
	if f.Batch != nil && c.hasLast || (f.Batch != nil || f.End != nil) && c.hasEnd {
		return errors.New("a frame follows the end of its stream")
	}
	c.hasEnd = c.hasEnd || f.End != nil
	if f.End != nil && f.End.Failure != nil {
		if failure := f.End.Failure; !slices.Contains(ForwardedCodes, failure.Code) || len(failure.Detail) > maxDetailBytes {
			return errors.New("a failure has an unknown code, or too long a detail")
		}
	}
	if f.Batch == nil {
		return nil
	}
	if f.StreamFormat>>(2*source.StreamFormatWidth) != 0 || len(f.Batch.Rows) > 0 {
		return errors.New("a batch has an invalid stream format, or rows that do not match")
	}
	if !hasValidIndexes(f.Batch, f.Checkpoints) {
		return errors.New("the row indexes of a batch are out of order or out of range")
	}
	if !hasValidNumbers(f.Batch, f.Checkpoints) || f.HitCount != nil && f.HitCount.Count < 0 {
		return errors.New("a key, a count or an estimate of a batch is out of range")
	}
	c.hasLast = f.Batch.IsLast
	return cmp.Or(c.checkKeyOrder(f.Batch, asked), validateMatches(f.Batch, f.Checkpoints, asked))
}

// checkKeyOrder applies to a time order. In its own order, a source may be read by a method without keys.
func (c *streamChecker) checkKeyOrder(batch *iterator.Batch, asked *Stream) error {
	if !asked.HasOrderedKeys() {
		return nil
	}
	for index := range batch.Matches {
		if batch.Matches[index].LacksKey { // Such a row may get iterator.LastKey wherever it stands.
			continue
		}
		key := batch.Matches[index].Key
		if key.Compare(c.lowerBound) < 0 {
			return fmt.Errorf("the key of match %d of a batch is out of order", index+1)
		}
		c.lowerBound = key
	}
	if batch.LowerBound.Compare(c.lowerBound) < 0 {
		return errors.New("the lower bound of a batch precedes one of its keys, or that of the previous batch")
	}
	c.lowerBound = batch.LowerBound
	return nil
}

func hasValidNumbers(batch *iterator.Batch, checkpoints iterator.Checkpoints) bool {
	for index := range batch.Matches {
		if match := &batch.Matches[index]; !match.Key.IsValid() || match.TieRank < 0 {
			return false
		}
	}
	for index := range checkpoints {
		if !checkpoints[index].Continuation.Key.IsValid() {
			return false
		}
	}
	return isValidSpacing(batch.Spacing) && batch.LowerBound.IsValid() && batch.SearchRowCount >= 0 && batch.EarlierTieCount >= 0 &&
		(batch.Reversed == nil || batch.Reversed.Key.IsValid())
}

func isValidSpacing(spacing float64) bool { return spacing >= 0 && spacing <= math.MaxUint64 }

func hasValidIndexes(batch *iterator.Batch, checkpoints iterator.Checkpoints) bool {
	rowCount := batch.RowCount
	hasUnknownReason := func(row iterator.UnreadRow) bool { return int(row.Reason) >= len(source.UnreadCounts{}) }
	return rowCount >= 0 && rowCount <= maxBatchRowCount && !slices.ContainsFunc(batch.UnreadRows, hasUnknownReason) &&
		hasAscendingIndexes(batch.Matches, rowCount, func(match *iterator.Match) int { return match.Index }) &&
		hasAscendingIndexes(batch.UnreadRows, rowCount, func(row *iterator.UnreadRow) int { return row.Index }) &&
		hasAscendingIndexes(checkpoints, rowCount+1, func(checkpoint *iterator.Checkpoint) int { return checkpoint.RowCount })
}

// validateMatches checks what the merge and a response rely on: a checkpoint after each match, and fields that are an object.
func validateMatches(batch *iterator.Batch, checkpoints iterator.Checkpoints, asked *Stream) error {
	if matchCount := len(batch.Matches); matchCount > 0 && len(asked.Locators) == 0 { // The next request would repeat a match.
		if last, _ := checkpoints.GetContinuation(batch.RowCount); last.RowCount <= batch.Matches[matchCount-1].Index {
			return errors.New("no checkpoint follows the last match of a batch")
		}
	}
	for index := range batch.Matches {
		match := &batch.Matches[index]
		if match.IsWithheld && asked.Demand.PageLimit.MatchCount > 0 {
			continue
		}
		checkpoint, _ := checkpoints.GetContinuation(match.Index + 1)
		if asked.hasMatchCheckpoints() && checkpoint.RowCount != match.Index+1 {
			return fmt.Errorf("match %d of a batch has no checkpoint", index+1)
		}
		if match.Read != nil || match.IsWithheld || !asked.OmitsContent && !isObject(match.Fields) {
			return fmt.Errorf("the fields of match %d of a batch are not a JSON object", index+1)
		}
	}
	return nil
}

func isObject(text []byte) bool {
	if len(text) == 0 || text[0] != '{' {
		return false
	}
	length, err := record.SkipValue(text)
	return err == nil && length == len(text)
}

func hasAscendingIndexes[T any](elements []T, end int, getIndex func(*T) int) bool {
	previous := -1
	for index := range elements {
		current := getIndex(&elements[index])
		if current <= previous || current >= end {
			return false
		}
		previous = current
	}
	return true
}
