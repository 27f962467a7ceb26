package gateway

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/base/cursorpack"
	"github.com/fedsearch/fedsearch/internal/engine/position"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

var longestCursor = source.NewCursor(strings.Repeat("\xff", 4))

// describedSource is a connector that is never read.
type describedSource struct {
	source.Connector
	capabilities source.Capabilities
}

func (s describedSource) Capabilities() source.Capabilities { return s.capabilities }

func describeUpstream(cursorType source.CursorType, isOrdered bool) *upstream {
	capabilities := source.Capabilities{CursorType: cursorType, CursorFormat: "native", MaxPageSize: 100, MaxCursorBytes: 4, MaxIDBytes: 30}
	if isOrdered {
		capabilities.OrderedBy.Field = source.IDField
	}
	return &upstream{connector: describedSource{capabilities: capabilities}}
}

// storedCursors are in bookmarks of token format 1, so each must keep its meaning.
var storedCursors = []struct {
	cursorType source.CursorType
	isOrdered  bool
	text       string
	expected   position.Position
}{
	{source.CursorKeyset, false, "n71sJ_____g", position.Position{Hint: position.Hint{Cursor: longestCursor}}},
	{source.CursorKeyset, false, "n72A", position.Position{AtEnd: true}},
	{source.CursorOffset, false, "FKdAAAAAAAAAAIAAAQAAAf________-A", position.Position{RowCount: 1 << 39, Hint: position.Hint{Skip: 1 << 39}}},
	{source.CursorOpaque, false, "AlxsJ_____gAAAAAOAAAABwgAAAIAAAQAAAf________-A", position.Position{RowCount: 900, Hint: position.Hint{Cursor: longestCursor, Skip: 7}}},
	{
		source.CursorOpaque, true, "_ltsJ_____gAAAAAAAAAABwlnn5-fn5-fn5-fn5-fn5-fn5-fn5-fn5-fn5-fn5-fg",
		position.Position{RowCount: 900, Proof: position.Proof{LastID: strings.Repeat("~", 30)}, Hint: position.Hint{Cursor: longestCursor}},
	},
}

func openTestCursor(target *upstream, text string) (*cursorCodec, position.Position, error) {
	return target.openCursor(query.Filter{}, &request{Order: source.OrderSource, Cursor: &text})
}

func TestStoredCursorsOpenAndContinueWithinTheirBound(t *testing.T) {
	for _, stored := range storedCursors {
		target := describeUpstream(stored.cursorType, stored.isOrdered)
		text := stored.text
		for range 2 { // The second is in the current layout.
			codec, opened, err := openTestCursor(target, text)
			require.NoError(t, err)
			assert.Equal(t, stored.expected, position.Position{RowCount: opened.RowCount, AtEnd: opened.AtEnd, Proof: position.Proof{LastID: opened.LastID}, Hint: opened.Hint})
			if stored.expected.RowCount > 0 && !stored.isOrdered {
				assert.Equal(t, position.Signature{Bits: 1, Known: 0x3f}, opened.Anchor)
			}
			text, _ = codec.encode(opened)
			assert.True(t, cursorpack.Fits(text, computeFormat1CursorBytes(target.connector)))
		}
	}
}

func FuzzDecodeCursor(f *testing.F) {
	for _, stored := range storedCursors {
		f.Add(uint8(stored.cursorType), stored.isOrdered, stored.text)
	}
	f.Fuzz(func(t *testing.T, cursorType uint8, isOrdered bool, text string) {
		target := describeUpstream(source.CursorType(cursorType%4), isOrdered)
		codec, opened, err := openTestCursor(target, text)
		if err != nil {
			return
		}
		encoded, _ := codec.encode(opened)
		_, reopened, err := openTestCursor(target, encoded)
		require.NoError(t, err)
		assert.Equal(t, opened.RowCount, reopened.RowCount)
	})
}

// An earlier release passes a keyset with its own hash on to its connector, which may read that keyset in another layout.
func TestNewCursorHasNoHashOfAnEarlierRelease(t *testing.T) {
	for _, stored := range storedCursors {
		codec, opened, err := openTestCursor(describeUpstream(stored.cursorType, stored.isOrdered), stored.text)
		require.NoError(t, err)
		text, _ := codec.encode(opened)
		assert.NotEqual(t, stored.text[:2], text[:2])
	}
}
