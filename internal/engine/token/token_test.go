package token

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"
	"golang.org/x/text/encoding/unicode"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/merge"
	"github.com/fedsearch/fedsearch/internal/engine/plan"
	"github.com/fedsearch/fedsearch/internal/engine/position"
	"github.com/fedsearch/fedsearch/internal/engine/scan"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

func generateText(random *rand.Rand, characters string, length int) string {
	text := make([]byte, length)
	for index := range text {
		text[index] = characters[random.IntN(len(characters))]
	}
	return string(text)
}

const letters = "abcdefghijklmnopqrstuvwxyz"

func generateMethod(random *rand.Rand, order source.Order) scan.Method {
	method := scan.Method{Order: order, Layout: position.Layout{Class: position.Class(random.IntN(4)), CursorType: source.CursorType(random.IntN(4))}}
	if method.HasKey = method.Class == position.Seekable || method.Class == position.Ordered && order != source.OrderSource; order != source.OrderSource {
		method.Ordering = plan.GetTimeOrdering(order)
	} else if method.Class == position.Ordered || method.Class == position.Seekable {
		method.Ordering = source.Ordering{Field: "number", IsDescending: random.IntN(2) == 0}
	}
	return method
}

func generatePlan(random *rand.Rand) *plan.Plan {
	walkPlan := &plan.Plan{Query: &query.Query{}, QueryText: generateText(random, letters, 1+random.IntN(1500)>>random.IntN(8)), Order: orders[random.IntN(len(orders))]}
	walkPlan.Sources = make([]plan.Source, 1+random.IntN(150)>>random.IntN(3))
	maxCursorBytes := 1 + random.IntN(2000)>>random.IntN(8)
	for index := range walkPlan.Sources {
		planned := plan.Source{
			Name: fmt.Sprintf("%03d%s", index, generateText(random, letters, random.IntN(20))), FormatHash: uint32(random.IntN(3)) * 0x7f1234,
			Source: merge.Source{Window: 1 + random.IntN(1000), IsFiltered: random.IntN(2) == 0}, Method: generateMethod(random, walkPlan.GetSourceOrder()),
			Schema:         query.Schema{{Name: "text", Type: query.Text, Pushdown: query.Pushdown(random.IntN(3)), Traits: query.Traits(random.IntN(4))}},
			MaxCursorBytes: 1 + random.IntN(maxCursorBytes),
		}
		if planned.Method.Class == position.Ordered && !planned.Method.HasKey {
			planned.MaxIDBytes = 1 + random.IntN(40)
		}
		walkPlan.Sources[index] = planned
	}
	return walkPlan
}

func generateHistory(random *rand.Rand) position.History {
	return position.History(generateText(random, "\x00\x01\x07\x08\x0e\x0f", random.IntN(position.MaxHistoryLength+1)>>random.IntN(12)))
}

// generateWorstState returns a state in which every field takes as many bits as worstSizing allows.
func generateWorstState(random *rand.Rand, walkPlan *plan.Plan) *merge.State {
	state := merge.NewState(walkPlan.GetMergePlan())
	state.RowOffset, state.Turn = maxRowOffset, random.IntN(len(state.Sources))
	state.TurnMatches, state.TurnRows, state.Watermark.SourceRank = merge.MaxTurnMatches, 10_000, len(state.Sources)-1
	state.LimitedScanRows = merge.MaxScannedRows - 1
	extreme := []struct {
		rowCount, tieCount, maxKey int64
		minor                      uint16
	}{{1<<32 - 1, 1<<16 - 1, 1 << 58, 0}, {1<<24 - 1, 1<<24 - 1, 1 << 58, 0}, {1<<32 - 1, 1<<16 - 1, 1 << 48, 999}}[random.IntN(3)]
	for index, planned := range walkPlan.Sources {
		rowCount, lastID := extreme.rowCount-int64(index), strings.Repeat("\xff", planned.MaxIDBytes)
		state.Sources[index].Bound = position.NewKey(random.Int64N(1<<58) - 1<<57)
		state.Sources[index].Position = position.Position{
			RowCount: rowCount,
			Proof:    position.Proof{TieCount: rowCount, TieDigest: 1, LastID: lastID, Anchor: position.NewSignature(xxh3.HashString(lastID), 1), BrokenTrends: position.IDTrends},
			Hint: position.Hint{
				Cursor: source.NewCursor(generateText(random, "0123456789", planned.MaxCursorBytes*2408/1000)), Skip: 1 << 30, Stall: position.Stall{Length: position.MaxStallLength},
			},
			Detectors: position.Detectors{History: generateHistory(random)},
		}
		if planned.Method.HasKey {
			current := &state.Sources[index]
			current.Position.Key = position.Key{Major: position.NewKey((extreme.maxKey - 1) * int64(index%2*2-1)).Major, Minor: extreme.minor}
			current.Position.TieCount = min(rowCount, extreme.tieCount)
			current.Bound.Major = max(current.Bound.Major, current.Position.Key.Major+1)
		}
	}
	return state
}

func newKeyRing(t testing.TB) *KeyRing {
	t.Helper()
	ring, err := ParseKeyRing([]byte(GenerateKey()))
	require.NoError(t, err)
	return ring
}

func TestAcceptedPlanFitsInItsWorstState(t *testing.T) {
	ring, acceptedCount := newKeyRing(t), 0
	for seed := range uint64(600) {
		random := rand.New(rand.NewPCG(seed, 0))
		walkPlan := generatePlan(random)
		created, err := New(walkPlan, api.MaxPageSize)
		if err != nil {
			require.ErrorAs(t, err, new(*BudgetError))
			continue
		}
		acceptedCount++
		state := generateWorstState(random, walkPlan)
		text, err := ring.Seal(created, state)
		require.NoError(t, err, "seed %d", seed)
		require.LessOrEqual(t, len(text), api.MaxTokenLength)

		directory, err := NewDirectory(walkPlan.ListSourceNames())
		if err != nil {
			require.ErrorContains(t, err, "same 24-bit hash")
			continue
		}
		opened, err := ring.Open(text, directory)
		require.NoError(t, err)
		opened.Plan.GetMergePlan()
		require.Equal(t, walkPlan.Sources, opened.Plan.Sources)
		for index, expected := range state.Sources {
			actual := opened.State.Sources[index]
			require.Equal(t, expected.Position.RowCount, actual.Position.RowCount)
			history := actual.Position.Detectors.History
			require.Equal(t, expected.Position.Detectors.History.Truncate(len(history)), history)
			require.True(t, walkPlan.Order == api.OrderInterleave || actual.Bound.Compare(expected.Bound) <= 0)
			require.Equal(t, expected.Position.Key, actual.Position.Key)
			require.Equal(t, expected.Position.TieCount, actual.Position.TieCount)
			require.GreaterOrEqual(t, actual.Position.Anchor.CountBits(), 16)
			require.Zero(t, (expected.Position.Anchor.Bits^actual.Position.Anchor.Bits)&actual.Position.Anchor.GetMask())
		}
		if method := walkPlan.Sources[state.Turn].Method; !method.IsAddressable() && method.Class != position.Seekable {
			require.Equal(t, state.Sources[state.Turn].Position.Hint.Cursor, opened.State.Sources[state.Turn].Position.Hint.Cursor)
		}
	}
	require.Greater(t, acceptedCount, 300)
}

func TestHistoriesShareTheSpareRoom(t *testing.T) {
	ring := newKeyRing(t)
	for sourceCount, minLength := range map[int]int{1: position.MaxHistoryLength, 2: position.MaxHistoryLength, 3: 1800, 10: 480, 30: 90, 45: 30, 60: 7, 63: 4, 70: 0} {
		random := rand.New(rand.NewPCG(uint64(sourceCount), 0))
		walkPlan := &plan.Plan{Query: &query.Query{}, QueryText: `custodian:alice "wire transfer"`, Order: api.OrderInterleave}
		for index := range sourceCount {
			walkPlan.Sources = append(walkPlan.Sources, plan.Source{Name: fmt.Sprintf("mail-%02d", index), Source: merge.Source{Window: 1000}, Method: scan.Method{Order: source.OrderSource}, MaxCursorBytes: 24})
		}
		created, err := New(walkPlan, 50)
		require.NoError(t, err)
		state := created.State
		for index := range state.Sources {
			state.Sources[index].Position = position.Position{
				RowCount: 10_000, Proof: position.Proof{TieCount: 10_000, Anchor: position.NewSignature(1, 1), BrokenTrends: position.AllTrends},
				Hint:      position.Hint{Cursor: source.NewCursor(generateText(random, "0123456789abcdef", 48)), Skip: 1},
				Detectors: position.Detectors{History: position.History(generateText(random, "\x00\x05\x0f", position.MaxHistoryLength))},
			}
		}
		text, err := ring.Seal(created, state)
		require.NoError(t, err)
		directory, err := NewDirectory(walkPlan.ListSourceNames())
		require.NoError(t, err)
		opened, err := ring.Open(text, directory)
		require.NoError(t, err)
		for _, actual := range opened.State.Sources {
			require.GreaterOrEqual(t, len(actual.Position.Detectors.History), minLength, "%d sources", sourceCount)
			require.True(t, actual.Position.Hint.Cursor.Valid, "%d sources", sourceCount)
		}
	}
}

func TestEveryAlteredCharacterIsRejected(t *testing.T) {
	ring := newKeyRing(t)
	walkPlan := &plan.Plan{Query: &query.Query{}, QueryText: "zebra", Order: api.OrderInterleave, Sources: []plan.Source{{Name: "mail", Source: merge.Source{Window: 10}, Method: scan.Method{Order: source.OrderSource}}}}
	created, err := New(walkPlan, 50)
	require.NoError(t, err)
	text, err := ring.Seal(created, created.State)
	require.NoError(t, err)
	directory, err := NewDirectory(nil)
	require.NoError(t, err)
	for index := range text {
		for _, replacement := range "AB_" {
			if altered := text[:index] + string(replacement) + text[index+1:]; altered != text {
				_, err := ring.Open(altered, directory)
				require.Error(t, err)
			}
		}
		_, err := ring.Open(text[:index], directory)
		require.Error(t, err)
	}
}

func TestTokenOfALaterFormatIsNotCalledInvalid(t *testing.T) {
	ring := newKeyRing(t)
	text, err := ring.encrypt(formatVersion+1, []byte("any payload"))
	require.NoError(t, err)
	_, err = ring.Open(text, nil)
	require.ErrorIs(t, err, ErrTooNew)
}

func TestKeyFileAsEditorsSaveIt(t *testing.T) {
	first, second := GenerateKey(), GenerateKey()
	clean, err := ParseKeyRing([]byte(first + "\n" + second + "\n"))
	require.NoError(t, err)
	edited := "# current\r\n  " + first + " # since March\r\n\r\n" + second
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(edited)
	require.NoError(t, err)
	concatenated := "\ufeff" + first + "\r\n\ufeff" + second + "\r\n"
	for _, text := range []string{edited, "\ufeff" + edited, utf16, concatenated, strings.ReplaceAll(edited, "\n", "")} {
		ring, err := ParseKeyRing([]byte(text))
		require.NoError(t, err)
		require.Equal(t, clean.DeriveKeys("test", 16), ring.DeriveKeys("test", 16))
	}
	_, err = ParseKeyRing([]byte(first + "\n" + second[:20]))
	require.ErrorContains(t, err, "line 2: expected a key")
	require.NotContains(t, err.Error(), second[5:20])
	_, err = ParseKeyRing([]byte("# none\n"))
	require.ErrorContains(t, err, "no key found")
}

// FuzzDecode feeds the decoder behind the cipher. What it accepts must be encodable again.
func FuzzDecode(f *testing.F) {
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		walkPlan := generatePlan(random)
		if created, err := New(walkPlan, 50); err == nil {
			fitted, err := created.fit(nil, generateWorstState(random, walkPlan), formatVersion)
			require.NoError(f, err)
			f.Add(uint8(formatVersion), fitted.payload)
		}
	}
	directory, err := NewDirectory([]string{"mail"})
	require.NoError(f, err)
	f.Fuzz(func(t *testing.T, version uint8, payload []byte) {
		opened, err := decode(envelope{version: version, payload: payload[:min(len(payload), maxPayloadSize)]}, directory)
		if err != nil {
			return
		}
		if fitted, err := opened.fit(nil, opened.State, formatVersion); err == nil {
			reopened, err := decode(envelope{version: formatVersion, payload: fitted.payload}, directory)
			require.NoError(t, err)
			require.Equal(t, opened.State.CountRowsScanned(), reopened.State.CountRowsScanned())
		}
	})
}
