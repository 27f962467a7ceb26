package verify

import (
	"slices"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/position"
	"github.com/fedsearch/fedsearch/internal/source"
)

// MarkRepeats sets MayRepeat on the rows of batch that may have been consumed before its start was moved back.
func MarkRepeats(batch *position.Batch) {
	repeats, marksInferredRows := &batch.Start.Repeats, batch.Start.Inference.MarksRows
	leadEnd := batch.Start.LeadEnd // A row that has led the stream may be a tie of its first value.
	if *repeats == (position.Repeats{}) && !marksInferredRows && (leadEnd == 0 || !batch.HasInferredKey(0, batch.CountRows())) {
		return
	}
	_, tieCount := findTies(batch.Rules, batch.Start.Key, &batch.Rows)
	markedCount := repeats.CountMarkedRows(batch.Hashes[:tieCount])
	batch.MayRepeat = make([]bool, batch.CountRows())
	for index, hash := range batch.Hashes {
		isEarlierAnchor := repeats.IsEarlierAnchor(hash) || !batch.Rules.HasKey && repeats.MayBeEarlierAnchor(hash)
		batch.MayRepeat[index] = index < tieCount && (int64(index) < markedCount || isEarlierAnchor) ||
			leadEnd != 0 && uint16(hash) == leadEnd && batch.HasInferredKey(index, index+1) ||
			marksInferredRows && (batch.HasInferredKey(index, index+1) || batch.Keys[index] == position.LastKey && batch.Start.Inference.HasConsumedRows)
	}
	for index := range batch.Matches {
		match := &batch.Matches[index]
		match.MayRepeat = match.MayRepeat || batch.MayRepeat[match.Index]
	}
}

// CheckDistinctTies returns a cursor_loop error if the rows from cut on, which follow current, repeat ties that have no order. A
// cycle among such ties would otherwise never end. The rows with markedHashes may repeat consumed ties.
func CheckDistinctTies(rules *position.Rules, current *position.Position, rows *position.Rows, cut int, markedHashes []uint64) error {
	if !rules.HasKey || rules.OrdersTies(&current.Proof) {
		return nil
	}
	start, end := findTies(rules, current.Key, rows)
	detectors, isRepeat := current.Detectors, false
	for index := cut; index < end && !isRepeat; index++ {
		isRepeat = detectors.AddRank(current.TieCount+int64(index-cut), rows.Hashes[index]) && !slices.Contains(markedHashes, rows.Hashes[index])
	}
	for ; start < rows.CountRows() && !isRepeat; start = end {
		for end = start + 1; end < rows.CountRows() && rows.Keys[end] == rows.Keys[start]; {
			end++
		}
		isRepeat = end-start > 1 && len(slices.Compact(slices.Sorted(slices.Values(rows.Hashes[start:end])))) < end-start
	}
	if isRepeat {
		return source.Errorf(api.SourceCursorLoop, "rows that tie in the sort come again after row %d", current.RowCount)
	}
	return nil
}
