package bookmark

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/engine/merge"
	"github.com/fedsearch/fedsearch/internal/engine/token"
	"github.com/fedsearch/fedsearch/internal/source"
)

var testStart = token.Payload("the payload of the start of a page")

// buildTestList returns a list that uses every part of the layout.
func buildTestList() *List {
	ranges := []keyRange{{iterator.NewKey(5), iterator.NewKey(5)}, {iterator.NewKey(7), iterator.NewKey(9_000_000)}}
	return &List{
		StopReason: api.StopScanLimit, NoPreviousReason: api.NoPreviousScanning, UnverifiedIndexes: []int{2}, HasEndToken: true,
		End: token.Payload("the payload of the end of a page"), StreamStart: testStart[1:], Reverse: NewPatch(testStart, testStart[2:]),
		digest: 1<<63 + 1, meanRowBytes: 700,
		rows: []merge.Row{{SourceIndex: 1}, {SourceIndex: 1, IsLate: true}, {}, {}, {MayRepeat: true}, {}, {SourceIndex: 1}, {SourceIndex: 1}},
		sources: []sourceReads{
			{matchCount: 4, locators: []string{"a/1.pdf", "a/10.pdf", "a/10.pdf", "\x00\xff"}},
			{matchCount: 4, selections: []selection{
				{request: &iterator.Read{StartKey: iterator.NewKey(1), Cursor: source.NewCursor("next"), Limit: 20}, skipCount: 2, matchCount: 1},
				{ranges: ranges[:1], skipCount: 3, rowCount: 1, matchCount: 1, endsInLongRun: true}, {ranges: ranges, rowCount: 7, matchCount: 2},
			}},
			{hasEnded: true, streamRowCount: arrivalRowCount, streamBatchCount: 1},
		},
	}
}

func TestListSurvivesItsEncoding(t *testing.T) {
	decoded, err := Decode(&token.Bookmark{Start: testStart, RowList: buildTestList().Encode(testStart)}, 3)
	require.NoError(t, err)
	require.Equal(t, buildTestList(), decoded)
}

func TestPatchRejectsAnotherPrediction(t *testing.T) {
	patch := NewPatch(testStart, testStart[2:])
	actual, err := patch.Apply(testStart)
	require.NoError(t, err)
	require.Equal(t, testStart[2:], actual)
	_, err = patch.Apply(token.Payload("the payload of the START of a page"))
	require.ErrorIs(t, err, ErrMismatch)
}

func FuzzDecode(f *testing.F) {
	f.Add(buildTestList().Encode(testStart))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		list, err := Decode(&token.Bookmark{Start: testStart, RowList: encoded}, 3)
		if err != nil {
			return
		}
		// Fetch takes one match for each row, so the reads must account for all of them.
		matchCount := 0
		for _, reads := range list.sources {
			matchCount += reads.countStreamMatches() + len(reads.locators)
			for _, read := range reads.selections {
				matchCount += read.matchCount
			}
		}
		require.Len(t, list.rows, matchCount)
	})
}
