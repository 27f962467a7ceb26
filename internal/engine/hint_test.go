package engine

import (
	"testing"

	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/source"
)

// testHint holds the parts of an iterator.Continuation.Hint that tests replace.
type testHint struct {
	StartKey, EndKey       iterator.Key
	Cursor                 source.Cursor
	Skip, Index, SplitDebt int64
	IsRangeLoose           bool
}

// setHint replaces the hint of the source at index.
func setHint(t *testing.T, _ *openedWalk, _ int, _ testHint) {
	t.Fatal("not ported to the iterators")
}

// getHintCursor returns the cursor that the token holds for the source at index.
func getHintCursor(t *testing.T, _ *openedWalk, _ int) source.Cursor {
	t.Fatal("not ported to the iterators")
	return source.Cursor{}
}
