package legacy

import (
	"encoding/base64"
	"errors"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/base/bitstream"
	"github.com/fedsearch/fedsearch/internal/base/cursorpack"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/engine/plan"
	"github.com/fedsearch/fedsearch/internal/engine/stream"
	"github.com/fedsearch/fedsearch/internal/source"
)

var longestCursor = source.NewCursor(strings.Repeat("\xff", 4))

// describedSource is a connector that is never read.
type describedSource struct {
	source.Connector
	capabilities source.Capabilities
}

func (s describedSource) Capabilities() source.Capabilities { return s.capabilities }

// newUpstream returns a source whose rows have the ids from 0 to 999, of which every tenth matches. The continuation
// after a row holds the number of rows so far.
func newUpstream(cursorType source.CursorType, isOrdered bool) *Upstream {
	connector := describedSource{capabilities: source.Capabilities{
		CursorType: cursorType, CursorFormat: "native", MaxPageSize: 100, MaxCursorBytes: 4, MaxIDBytes: 30,
		Sortable: true,
	}}
	if isOrdered {
		connector.capabilities.OrderedBy.Field = source.IDField
	}
	batch, checkpoints := &iterator.Batch{RowCount: 1000, IsLast: true}, iterator.Checkpoints{}
	for index := range batch.RowCount {
		batch.Rows = append(batch.Rows, iterator.ScannedRow{Hash: xxh3.HashString(strconv.Itoa(index))})
		checkpoints = append(checkpoints, iterator.Checkpoint{RowCount: index + 1,
			Continuation: iterator.Continuation{Hint: strconv.Itoa(index + 1)}})
		if index%10 == 0 {
			batch.Matches = append(batch.Matches, iterator.Match{Index: index})
		}
	}
	batch.Resumer = checkpoints
	define := func(method iterator.Method, isGuarded bool) *stream.Definition {
		return plan.DefineUnfilteredStream(connector, method, isGuarded)
	}
	return &Upstream{
		Connector: connector, Planned: iterator.Method{Order: source.OrderSource}, Define: define, DefineStored: define,
		Scan: func(_ *stream.Definition, _ iterator.Continuation, _ int64, yield func(*iterator.Batch) bool) error {
			yield(batch)
			return nil
		},
	}
}

// format1Cursors are in bookmarks of token format 1, so each must keep its meaning.
var format1Cursors = []struct {
	cursorType source.CursorType
	isOrdered  bool
	text       string
	expected   gatewayCursor
}{
	{source.CursorKeyset, false, "n71sJ_____g", gatewayCursor{position: position{hint: &hint{cursor: longestCursor}}}},
	{source.CursorKeyset, false, "n72A", gatewayCursor{isAtEnd: true}},
	{source.CursorOffset, false, "FKdAAAAAAAAAAIAAAQAAAf________-A",
		gatewayCursor{position: position{tieCount: 1 << 39}}},
	{
		source.CursorOpaque, false, "AlxsJ_____gAAAAAOAAAABwgAAAIAAAQAAAf________-A",
		gatewayCursor{position: position{tieCount: 900, hint: &hint{cursor: longestCursor, skipCount: 7}}},
	},
	{
		source.CursorOpaque, true, "_ltsJ_____gAAAAAAAAAABwlnn5-fn5-fn5-fn5-fn5-fn5-fn5-fn5-fn5-fn5-fg",
		gatewayCursor{position: position{tieCount: 900, lastID: strings.Repeat("~", 30),
			hint: &hint{cursor: longestCursor}}},
	},
}

func decodeBase64(t testing.TB, text string) []byte {
	data, err := base64.RawURLEncoding.DecodeString(text)
	require.NoError(t, err)
	return data
}

func TestCursorsOfFormat1KeepTheirMeaning(t *testing.T) {
	for _, stored := range format1Cursors {
		upstream, data := newUpstream(stored.cursorType, stored.isOrdered), decodeBase64(t, stored.text)
		start, err := ConvertGatewayPosition((&gatewayPosition{tieCount: 1, cursor: data}).encode(), upstream)
		require.NoError(t, err)
		assert.Equal(t, stored.expected.isAtEnd, start.IsAtEnd)
		decoded := decodeGatewayCursor(data, upstream.Define(start.Method, false))
		actual := position{tieCount: decoded.tieCount, lastID: decoded.lastID, hint: decoded.hint}
		assert.Equal(t, stored.expected, gatewayCursor{position: actual, isAtEnd: decoded.isAtEnd})
		if decoded.tieCount > 0 && !stored.isOrdered {
			assert.Equal(t, signature{bits: 1, nibbles: 0x3f}, decoded.anchor)
		}
	}
}

func TestTimeKeysetKeepsTheKeyRulesOfItsFirstGateway(t *testing.T) {
	upstream := newUpstream(source.CursorKeyset, false)
	upstream.Planned.Order = source.OrderOldest
	definition := upstream.Define(plan.ListMethods(upstream.Connector, source.OrderOldest)[0], false)
	for layout, expected := range map[cursorLayout]bool{{version: 1}: true, {version: 4}: false,
		{version: 4, hasEarlierKeys: true}: true} {
		var writer bitstream.Writer
		writer.WriteBits(layout.hashDefinition(definition)<<2|1, cursorHashWidth+2)
		cursorpack.Write(&writer, longestCursor.Value)
		stored := gatewayPosition{tieCount: 3, anchor: newSignature(7), cursor: writer.Finish()}
		start, err := ConvertGatewayPosition(stored.encode(), upstream)
		require.NoError(t, err)
		assert.Equal(t, expected, start.HasEarlierKeys, "%+v", layout)
		assert.Equal(t, iterator.NewKeysetContinuation(3, 7, longestCursor.Value, false), start.Continuation)
	}
}

func TestPositionWithoutCursorIsFoundAmongMatchesAndMarkers(t *testing.T) {
	const interval = 49 // Half of a window of 99 rows.
	upstream, count, markerCount := newUpstream(source.CursorOpaque, false), int64(0), 0
	for index := range 1000 {
		hash := xxh3.HashString(strconv.Itoa(index))
		if isMatch := index%10 == 0; !isMatch && hash>>32%interval != 0 {
			continue
		} else if !isMatch {
			hash, markerCount = xxh3.HashString("~"+strconv.FormatUint(hash, 36)), markerCount+1
		}
		count++
		stored := (&gatewayPosition{tieCount: count, anchor: newSignature(hash), markerPageSize: 100}).encode()
		for _, detail := range []iterator.Detail{iterator.DetailFull, iterator.DetailMinimal} {
			start, err := ConvertGatewayPosition(stored.Shorten(detail), upstream)
			require.NoError(t, err)
			require.Equal(t, strconv.Itoa(index+1), start.Continuation.Hint)
		}
	}
	assert.Positive(t, markerCount)
}

func TestChangedPositionRestartsWithMarksUnlessItsCursorIsForeign(t *testing.T) {
	upstream, stored := newUpstream(source.CursorOpaque, false),
		gatewayPosition{tieCount: 5, anchor: newSignature(xxh3.HashString("deleted"))}
	start, err := ConvertGatewayPosition(stored.encode(), upstream)
	require.NoError(t, err)
	assert.Equal(t, (&iterator.KeylessState{MarksRows: true}).NewContinuation(), start.Continuation)

	stored.cursor = decodeBase64(t, format1Cursors[0].text)
	_, err = ConvertGatewayPosition(stored.encode(), upstream)
	failure, isFailure := errors.AsType[*source.Error](err)
	require.True(t, isFailure)
	assert.Equal(t, api.SourceReconfigured, failure.Code)
}

func FuzzConvertGatewayPosition(f *testing.F) {
	for _, stored := range format1Cursors {
		encoded := (&gatewayPosition{tieCount: 1, anchor: newSignature(1),
			cursor: decodeBase64(f, stored.text)}).encode()
		f.Add(uint8(stored.cursorType), stored.isOrdered, encoded.Position, encoded.Hint)
	}
	f.Fuzz(func(t *testing.T, cursorType uint8, isOrdered bool, encodedPosition, encodedHint string) {
		stored := iterator.Continuation{Position: encodedPosition, Hint: encodedHint}
		if _, err := ConvertGatewayPosition(stored,
			newUpstream(source.CursorType(cursorType%4), isOrdered)); err != nil {
			require.ErrorAs(t, err, new(*source.Error))
		}
	})
}

// FuzzReadPosition reaches the layouts that the hash of a cursor hides from FuzzConvertGatewayPosition.
func FuzzReadPosition(f *testing.F) {
	f.Add(uint8(0), []byte("\xc1\x23\x45\x67\x89\xab\xcd\xef\x01\x23\x45\x67\x89\xab\xcd\xef\xff\xff\xff\xff"))
	f.Fuzz(func(t *testing.T, selector uint8, data []byte) {
		method := iterator.Method{Class: iterator.Class(selector & 3), HasKey: selector&4 != 0,
			CursorType: source.CursorType(selector >> 3 & 3)}
		reader := &bitReader{Reader: bitstream.NewReader(data), precision: levels[0].precision,
			version: 2 + selector>>5&3}
		decoded := position{rowCount: 1000}
		if reader.readPosition(&method, &decoded); reader.Err() != nil {
			return
		}
		decoded.convert(&method).Shorten(iterator.DetailHinted)
		if converted := decoded.convertForGateway(&method, 100, 0); converted.GetKind() == iterator.KindGatewayCursor {
			_, isValid := decodeGatewayPosition(converted.Shorten(iterator.DetailMinimal))
			require.True(t, isValid)
		}
	})
}

// A later release finds more text in files, so a consumed row may match that did not.
func TestPositionInTheOrderOfIDsIsFoundAfterOtherMatches(t *testing.T) {
	for _, tieCount := range []int64{8, 30} {
		stored := gatewayPosition{tieCount: tieCount, anchor: newSignature(xxh3.HashString("150")), markerPageSize: 100}
		start, err := ConvertGatewayPosition(stored.encode(), newUpstream(source.CursorOpaque, true))
		require.NoError(t, err)
		assert.Equal(t, "151", start.Continuation.Hint)
		bucket := newUpstream(source.CursorKeyset, false)
		capabilities := bucket.Connector.Capabilities()
		capabilities.FileLimit = &source.FileLimit{SettingName: "max_file_bytes"}
		bucket.Connector = describedSource{capabilities: capabilities}
		start, err = ConvertGatewayPosition(stored.encode(), bucket)
		require.NoError(t, err)
		assert.Equal(t, "151", start.Continuation.Hint)
		start, err = ConvertGatewayPosition(stored.encode(), newUpstream(source.CursorOpaque, false))
		require.NoError(t, err)
		assert.Equal(t, (&iterator.KeylessState{MarksRows: true}).NewContinuation(), start.Continuation, "the anchor may have moved")
	}
}
