package engine

import (
	"testing"

	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/source"
)

// setHint replaces the hint of the source at index. An addressable source ignores the cursor of hint.
func setHint(t *testing.T, opened *openedWalk, index int, hint iterator.CursorState) {
	t.Helper()
	if stored := &opened.token.State.Sources[index].Continuation; stored.Position != "" {
		*stored = stored.WithCursor(hint)
	}
}

// getHintCursor returns the cursor that the token holds for the source at index.
func getHintCursor(t *testing.T, opened *openedWalk, index int) source.Cursor {
	t.Helper()
	return opened.token.State.Sources[index].Continuation.GetCursor().Cursor
}
