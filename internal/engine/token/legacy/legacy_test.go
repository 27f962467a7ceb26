package legacy

import (
	"encoding/binary"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/base/bitstream"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/source"
)

func keepText(data []byte) (string, error) { return string(data), nil }

// The plans of an interleave of "*" over one source. After the schemas come the columns, the method, and the trailing
// columns.
const (
	format1Plan    = "\x01*\x00\x01\x00\x01\x00" + "\x09\x18\x00\x07\x00"
	unpinnedPlan   = format1Plan + "\x00\x00\x00" + "\x00\x00"
	pinnedPlan     = format1Plan + "\x00\x00\x00" + "\x30\x00"
	precisePlan    = pinnedPlan + "\x00\x00\x00\x02"
	samplePageSize = 50
)

// buildPayload returns an uncompressed token whose only source is exhausted.
func buildPayload(version byte, encodedPlan string, hasFormat3Keys bool) []byte {
	writer := bitstream.NewWriter(slices.Concat(binary.AppendUvarint(nil, uint64(len(encodedPlan))),
		[]byte(encodedPlan), []byte{0}))
	if version > 1 {
		writer.WriteBool(encodedPlan == format1Plan)
	}
	writer.WriteBits(samplePageSize, 1+3+10)
	writer.WriteBits(0b111_000000_11, 11) // The slot budget, the row offset, the turn and its counts are zero.
	if version >= 3 {
		writer.WriteBool(false)
	}
	if version >= 4 {
		writer.WriteBool(hasFormat3Keys)
		writer.WriteBool(false)
	}
	writer.WriteBits(1, 2)
	return writer.Finish()
}

func TestWalkKeepsTheKeyRulesOfItsPosition(t *testing.T) {
	for _, testCase := range []struct {
		version        byte
		encodedPlan    string
		hasFormat3Keys bool
		expected       source.KeyRules
	}{
		{1, format1Plan, false, source.KeyRulesFormat1},
		{2, format1Plan, false, source.KeyRulesFormat3},
		{3, format1Plan, false, source.KeyRulesFormat3},
		{4, format1Plan, false, source.KeyRulesFormat1},
		{4, format1Plan, true, source.KeyRulesFormat3},
		{3, unpinnedPlan, false, source.KeyRulesFormat3},
		{4, unpinnedPlan, false, source.KeyRulesFormat3},
		{4, pinnedPlan, false, source.KeyRulesCurrent},
		{5, precisePlan, false, source.KeyRulesTruncatedTime},
	} {
		walk, err := Decode(testCase.version,
			buildPayload(testCase.version, testCase.encodedPlan, testCase.hasFormat3Keys), keepText)
		require.NoError(t, err, "%+v", testCase)
		assert.Equal(t, testCase.expected, walk.Plan.Sources[0].KeyRules, "%+v", testCase)
		assert.Equal(t, samplePageSize, walk.PageSize)
		assert.True(t, walk.State.IsAtEnd())
	}
}

func TestRowsWithoutATimeGetTheKeyOfTheirSegment(t *testing.T) {
	oldest := &iterator.Method{Class: iterator.ClassSeekable, HasKey: true, Order: source.OrderOldest}
	_, lastTime := iterator.GetLiteralKeyRange(false)
	for name, testCase := range map[string]struct {
		stored   position
		expected iterator.Key
	}{
		"no row has a time": {position{key: iterator.LastKey, tail: tailAmbiguous, rowCount: 3, tieCount: 3},
			iterator.FirstKey},
		"none is consumed": {position{key: iterator.LastKey, tail: tailAmbiguous}, iterator.FirstKey},
		"they follow some rows": {position{key: iterator.LastKey, tail: tailAmbiguous, rowCount: 9, tieCount: 3},
			iterator.LastKey},
		"the walk has turned": {position{key: lastTime.GetSuccessor()}, iterator.LastKey},
	} {
		assert.Equal(t, testCase.expected, testCase.stored.convert(oldest).Key, name)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(byte(1), buildPayload(1, format1Plan, false))
	f.Add(byte(2), buildPayload(2, unpinnedPlan, false))
	f.Add(byte(5), buildPayload(5, precisePlan, false))
	f.Fuzz(func(t *testing.T, version byte, payload []byte) {
		if walk, err := Decode(version, payload, keepText); err == nil {
			walk.ConvertPositions(func(string) source.Connector { return nil })
			require.Len(t, walk.State.Sources, len(walk.Plan.Sources))
		}
	})
}

func TestAnchorOfTwelveBitsFindsItsRow(t *testing.T) {
	contract := iterator.Contract{Method: iterator.Method{CursorType: source.CursorOffset, Order: source.OrderSource},
		Window: 9}
	contract.Capabilities.MaxPageSize = 10
	stored := position{rowCount: 3, tieCount: 3, brokenTrends: allTrends, anchor: signature{bits: 0xab2, nibbles: 0x7}}
	converted := stored.convert(&contract.Method).Shorten(iterator.DetailMinimal)
	resumed, err := iterator.New(&contract, iterator.Start{Continuation: converted, RowCount: 3})
	require.NoError(t, err)
	read, reply := resumed.PlanReads(iterator.Demand{MinRowCount: 2})[0], &iterator.Reply{}
	for index, _ := strconv.Atoi(read.Cursor.Value); index < 5; index++ {
		reply.Rows = append(reply.Rows, iterator.ScannedRow{ID: strconv.Itoa(index), Hash: 0xfab0 + uint64(index)})
	}
	reply.RetainedEnd = len(reply.Rows)
	batch, err := resumed.AcceptReply(reply)
	require.NoError(t, err)
	require.NotEmpty(t, batch.Rows)
	assert.Equal(t, "3", batch.Rows[0].ID)
}
