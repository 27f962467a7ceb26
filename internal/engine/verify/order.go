package verify

import (
	"cmp"
	"encoding/json"
	"slices"
	"strings"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/position"
	"github.com/fedsearch/fedsearch/internal/record"
	"github.com/fedsearch/fedsearch/internal/source"
)

// ListIDTrends returns the orders in which next follows previous. An id may follow a keyword and a zero byte.
func ListIDTrends(previous, next string) position.Trends {
	bytewise := strings.Compare(previous, next)
	byValue := bytewise
	if index := strings.IndexByte(previous, 0) + 1; index == 0 || strings.HasPrefix(next, previous[:index]) {
		byValue = record.CompareIDs(previous[index:], next[index:])
	} else if nextKeyword, nextID, _ := strings.Cut(next, "\x00"); isKeywordArray(previous[:index-1]) || isKeywordArray(nextKeyword) {
		byValue = cmp.Or(slices.Compare(listKeywords(previous[:index-1]), listKeywords(nextKeyword)), record.CompareIDs(previous[index:], nextID))
	}
	return [...]position.Trends{position.IDsRise, 0, position.IDsFall}[byValue+1] |
		[...]position.Trends{position.IDBytesRise, 0, position.IDBytesFall}[bytewise+1]
}

// isKeywordArray reports whether text is a JSON array that is empty or starts with a string. Stored positions hold that text.
func isKeywordArray(text string) bool {
	elements, hasBracket := strings.CutPrefix(text, "[")
	return hasBracket && strings.IndexAny(strings.TrimSpace(elements), `"]`) == 0 && json.Valid([]byte(text))
}

// listKeywords returns the elements of text if it is an array, and otherwise text itself unless it is empty.
func listKeywords(text string) (keywords []string) {
	if text != "" && !isKeywordArray(text) {
		return []string{text}
	}
	for literal := range record.IterateScalars([]byte(text)) {
		keywords = append(keywords, record.FormatValue(literal))
	}
	return keywords
}

// listKeptIDTrends returns the declared orders of ids that the stream has kept so far.
func listKeptIDTrends(rules *position.Rules, proof *position.Proof) position.Trends {
	if kept := rules.IDTrends &^ proof.BrokenTrends; kept != 0 || rules.HasKey {
		return kept
	}
	return rules.IDTrends // A stream that ids order is refused when it breaks them all, so this token did not store them.
}

// selectIDTrend returns the order by which ids are compared, or zero. That by value is the one that the protocol declares.
func selectIDTrend(rules *position.Rules, proof *position.Proof) position.Trends {
	kept := listKeptIDTrends(rules, proof)
	return kept & -kept
}

// CheckTieOrder records in current the declared orders of ids that the ties among rows break, and reports whether they break all.
func CheckTieOrder(rules *position.Rules, current *position.Position, rows *position.Rows) (breaksAll bool, err error) {
	if rules.IDTrends == 0 {
		current.BrokenTrends = position.AllTrends
		return false, nil
	}
	keptByRows := rules.IDTrends
	for index := 1; index < rows.CountRows() && keptByRows != 0; index++ {
		// The source does not order a row with an inferred key by id, which matters only from the position on.
		isPassedInference := rules.HasKey && rows.HasInferredKey(index-1, index+1) && rows.Keys[index].Compare(current.Key) < 0
		if !rules.HasKey || rows.Keys[index] == rows.Keys[index-1] && !isPassedInference {
			keptByRows &= ListIDTrends(rows.IDs[index-1], rows.IDs[index])
		}
	}
	keptBefore := listKeptIDTrends(rules, &current.Proof)
	switch kept := keptBefore & keptByRows; {
	case kept != 0:
		current.BrokenTrends = position.AllTrends &^ kept
	case !rules.HasKey:
		return true, newIDOrderError(current)
	case keptBefore != 0:
		breakTieOrder(current)
	}
	return keptByRows == 0, nil
}

// breakTieOrder records that the ties of the stream have no order. That explains a tie that seemed to lead back, and marks that
// relied on an order extend to every tie.
func breakTieOrder(current *position.Position) {
	current.BrokenTrends = position.AllTrends
	current.Replay.MustMeetAnchor = false
	if repeats := &current.Repeats; repeats.EndsAtAnchor || repeats.AnchorDigest != 0 && repeats.RestartCount == 0 {
		current.Repeats = position.Repeats{RowCount: position.MaxCount, RestartCount: current.Repeats.RestartCount}
	}
}

func newIDOrderError(current *position.Position) error {
	return source.Errorf(api.SourceCursorLoop, "row %d or one near it is out of the order that ordered_by declares", current.RowCount+1)
}
