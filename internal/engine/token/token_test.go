package token

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/engine/merge"
	"github.com/fedsearch/fedsearch/internal/engine/plan"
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

func generateMethod(random *rand.Rand, order source.Order) iterator.Method {
	method := iterator.Method{Order: order, Class: iterator.Class(random.IntN(4)), CursorType: source.CursorType(random.IntN(4))}
	if method.HasKey = method.Class == iterator.ClassSeekable || method.Class == iterator.ClassOrdered && order != source.OrderSource; order != source.OrderSource {
		method.Ordering = plan.GetTimeOrdering(order)
	} else if method.Class == iterator.ClassOrdered || method.Class == iterator.ClassSeekable {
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
		if planned.Method.Class == iterator.ClassOrdered && !planned.Method.HasKey {
			planned.MaxIDBytes = 1 + random.IntN(40)
		}
		walkPlan.Sources[index] = planned
	}
	return walkPlan
}

func generateHistory(random *rand.Rand) string {
	return generateText(random, "\x00\x01\x07\x08\x0e\x0f", random.IntN(iterator.MaxHistoryLength+1)>>random.IntN(12))
}

// generateContinuation returns one after count rows or ties with key, with the longest cursor of planned.
func generateContinuation(random *rand.Rand, planned *plan.Source, key iterator.Key, count int64) iterator.Continuation {
	cursor, lastID := generateText(random, "0123456789", planned.MaxCursorBytes*2408/1000), strings.Repeat("\xff", planned.MaxIDBytes)
	cursorState := iterator.CursorState{Cursor: source.NewCursor(cursor), Skip: 1 << 27}
	if planned.Method.IsAddressable() {
		cursorState.Cursor = source.Cursor{}
	}
	switch isMarked := random.IntN(2) == 0; {
	case planned.Method.Class == iterator.ClassKeyset:
		return iterator.NewKeysetContinuation(count, random.Uint64(), cursor, isMarked)
	case planned.Method.HasKey:
		keyed := iterator.KeyedState{Key: key, TieCount: count, TieDigest: 1, AnchorHash: random.Uint64(), AnchorWidth: 64, MarksTies: isMarked}
		return keyed.NewContinuation().WithCursor(cursorState)
	default:
		keyless := iterator.KeylessState{RowCount: count, AnchorHash: random.Uint64(), AnchorWidth: 64, LastID: lastID, MarksRows: isMarked}
		if planned.Method.Class == iterator.ClassUnordered {
			keyless.History = generateHistory(random)
		}
		return keyless.NewContinuation().WithCursor(cursorState)
	}
}

// generateWorstState returns a state at the limits that docs/internals/token-format.md states. Half of its sources are restarted,
// and those without a key have been moved back.
func generateWorstState(random *rand.Rand, walkPlan *plan.Plan) *merge.State {
	return generateWorstStateBelow(random, walkPlan, 1<<28)
}

// generateWorstStateBelow is generateWorstState for sources that have consumed fewer than rowLimit rows.
func generateWorstStateBelow(random *rand.Rand, walkPlan *plan.Plan, rowLimit int64) *merge.State {
	state := merge.NewState(walkPlan.GetMergePlan())
	state.RowOffset, state.Turn, state.StallCost = maxRowOffset, random.IntN(len(state.Sources)), merge.MaxStallCost
	state.TurnMatches, state.TurnRows, state.Watermark.SourceRank = merge.MaxTurnMatches, 10_000, len(state.Sources)-1
	state.LimitedScanRows, state.Watermark.Key = merge.MaxScannedRows-1, iterator.NewKey(-1<<57)
	hasFormats := random.IntN(3) == 0
	extreme := []struct {
		rowCount, tieCount, maxKey int64
		minor                      uint16
	}{
		{1<<28 - 1, 1<<16 - 1, 1 << 58, 0}, {1<<24 - 1, 1<<24 - 1, 1 << 58, 0}, {1<<28 - 1, 1<<16 - 1, 1 << 48, 999},
	}[random.IntN(3)]
	for index := range walkPlan.Sources {
		planned, current := &walkPlan.Sources[index], &state.Sources[index]
		current.RowCount, current.IsRestarted = min(extreme.rowCount, rowLimit-1)-int64(index), random.IntN(2) == 0
		if current.Bound = iterator.NewKey(random.Int64N(1 << 57)); hasFormats {
			current.StreamFormat = source.NewStreamFormat(planned.Name)
		}
		key, count := iterator.FirstKey, current.RowCount-int64(random.IntN(10))
		if planned.Method.HasKey {
			key = iterator.Key{Major: iterator.NewKey((extreme.maxKey - 1) * int64(index%2*2-1)).Major, Minor: extreme.minor}
			count, current.Bound.Major = min(current.RowCount, extreme.tieCount), max(current.Bound.Major, key.Major+1)
		}
		current.Continuation = generateContinuation(random, planned, key, count)
	}
	return state
}

// generateFullToken returns the token of a plan with the longest query that New accepts, or nil. If hasKeys is false, every
// source is unordered.
func generateFullToken(random *rand.Rand, hasKeys bool) (longest *Token) {
	template, queryText := generatePlan(random), generateText(random, letters, 8192)
	for index := range template.Sources {
		if planned := &template.Sources[index]; !hasKeys {
			planned.Method.Class, planned.Method.HasKey, planned.MaxIDBytes = iterator.ClassUnordered, false, 0
		}
	}
	for length, step := 0, len(queryText)/2; step > 0; step /= 2 {
		candidate := &plan.Plan{Query: template.Query, QueryText: queryText[:length+step], Order: template.Order}
		candidate.Sources = slices.Clone(template.Sources)
		if created, err := New(candidate, api.MaxPageSize, nil); err == nil {
			longest, length = created, length+step
		}
	}
	return longest
}

func requireReopened(t *testing.T, created *Token, state *merge.State) *Token {
	t.Helper()
	original, ring := state.Clone(), newKeyRing(t)
	text, err := ring.Seal(created, state)
	require.NoError(t, err)
	require.LessOrEqual(t, len(text), api.MaxTokenLength)
	require.Equal(t, original, state, "Seal has changed its argument")
	directory, err := NewDirectory(created.Plan.ListSourceNames())
	require.NoError(t, err)
	opened, err := ring.Open(text, directory)
	require.NoError(t, err)
	return opened
}

func newKeyRing(t testing.TB) *KeyRing {
	t.Helper()
	ring, err := ParseKeyRing([]byte(GenerateKey()))
	require.NoError(t, err)
	return ring
}

func TestAcceptedPlanFitsInItsWorstState(t *testing.T) {
	acceptedCount := 0
	for seed := range uint64(900) {
		random := rand.New(rand.NewPCG(seed, 0))
		created, err := New(generatePlan(random), api.MaxPageSize, nil)
		if err != nil {
			require.ErrorAs(t, err, new(*BudgetError))
		}
		if seed%3 == 0 {
			created = generateFullToken(random, seed%2 == 0)
		}
		if created != nil {
			acceptedCount++
			t.Run(fmt.Sprint(seed), func(t *testing.T) { checkWorstState(t, created, generateWorstState(random, created.Plan)) })
		}
	}
	require.Greater(t, acceptedCount, 450)
}

func checkWorstState(t *testing.T, created *Token, state *merge.State) {
	opened := requireReopened(t, created, state)
	opened.Plan.GetMergePlan()
	require.Equal(t, created.Plan.Sources, opened.Plan.Sources)
	for index, expected := range state.Sources {
		actual, method := opened.State.Sources[index], created.Plan.Sources[index].Method
		require.Equal(t, expected.IsRestarted, actual.IsRestarted)
		require.True(t, created.Plan.Order == api.OrderInterleave || actual.Bound.Compare(expected.Bound) <= 0)
		if opened.State.HasFrontier && actual.Continuation.Position == "" {
			require.Equal(t, iterator.ClassSeekable, method.Class)
			continue
		}
		require.Equal(t, expected.Continuation.Shorten(iterator.DetailMinimal), actual.Continuation.Shorten(iterator.DetailMinimal))
		_, count, _ := splitContinuation(&expected.Continuation)
		require.Contains(t, []int64{expected.RowCount, count}, actual.RowCount)
		// The engine lists a source as unverified if it has consumed rows and no format.
		require.Contains(t, []source.StreamFormat{0, expected.StreamFormat}, actual.StreamFormat)
		if index == state.Turn && method.Class != iterator.ClassSeekable && expected.StreamFormat == 0 {
			require.Equal(t, expected.Continuation.Shorten(iterator.DetailHinted).Hint, actual.Continuation.Shorten(iterator.DetailHinted).Hint)
		}
	}
}

func TestAnyContinuationIsRestored(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 300 {
		walkPlan := generatePlan(random)
		walkPlan.Sources, walkPlan.QueryText = walkPlan.Sources[:min(len(walkPlan.Sources), 20)], "a"
		for index := range walkPlan.Sources {
			walkPlan.Sources[index].MaxCursorBytes = 1
		}
		created, err := New(walkPlan, 50, nil)
		require.NoError(t, err)
		for index := range created.State.Sources {
			const characters = "\x00\x01\x7f\x80\xffa1"
			created.State.Sources[index].Continuation = iterator.Continuation{
				Key:      iterator.Key{Major: random.Uint64() >> random.IntN(65), Minor: uint16(random.IntN(2) * random.IntN(1000))},
				Position: generateText(random, characters, random.IntN(14)), Hint: generateText(random, characters, random.IntN(3)*5),
			}
		}
		for index, actual := range requireReopened(t, created, created.State).State.Sources {
			require.Equal(t, created.State.Sources[index].Continuation, actual.Continuation)
		}
	}
}

func TestHistoriesShareTheSpareRoom(t *testing.T) {
	for sourceCount, minLength := range map[int]int{1: iterator.MaxHistoryLength, 2: iterator.MaxHistoryLength, 3: 1800, 10: 480, 30: 90, 45: 30, 60: 7, 63: 4, 70: 0} {
		random := rand.New(rand.NewPCG(uint64(sourceCount), 0))
		walkPlan := &plan.Plan{Query: &query.Query{}, QueryText: `custodian:alice "wire transfer"`, Order: api.OrderInterleave}
		for index := range sourceCount {
			walkPlan.Sources = append(walkPlan.Sources, plan.Source{Name: fmt.Sprintf("mail-%02d", index), Source: merge.Source{Window: 1000}, Method: iterator.Method{Order: source.OrderSource}, MaxCursorBytes: 24})
		}
		created, err := New(walkPlan, 50, nil)
		require.NoError(t, err)
		keyless := iterator.KeylessState{RowCount: 10_000, AnchorHash: 1, AnchorWidth: 32}
		keyless.History = generateText(random, "\x00\x05\x0f", iterator.MaxHistoryLength)
		cursor := source.NewCursor(generateText(random, "0123456789abcdef", 48))
		expected := keyless.NewContinuation().WithCursor(iterator.CursorState{Cursor: cursor, Skip: 1})
		for index := range created.State.Sources {
			created.State.Sources[index].RowCount, created.State.Sources[index].Continuation = keyless.RowCount, expected
		}
		for _, actual := range requireReopened(t, created, created.State).State.Sources {
			require.Equal(t, expected.Hint, actual.Continuation.Hint, "%d sources", sourceCount)
			if minLength > 0 {
				require.Equal(t, expected.LimitHistory(minLength), actual.Continuation.LimitHistory(minLength), "%d sources", sourceCount)
			}
		}
	}
}

func TestEveryAlteredCharacterIsRejected(t *testing.T) {
	ring := newKeyRing(t)
	walkPlan := &plan.Plan{Query: &query.Query{}, QueryText: "zebra", Order: api.OrderInterleave, Sources: []plan.Source{{Name: "mail", Source: merge.Source{Window: 10}, Method: iterator.Method{Order: source.OrderSource}}}}
	created, err := New(walkPlan, 50, nil)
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
		if created, err := New(walkPlan, 50, nil); err == nil {
			state := generateWorstState(random, walkPlan)
			state.HasFrontier = seed%2 == 0 && walkPlan.Order != api.OrderInterleave
			payload, err := created.Encode(state)
			require.NoError(f, err)
			f.Add([]byte(payload))
		}
	}
	directory, err := NewDirectory([]string{"mail"})
	require.NoError(f, err)
	f.Fuzz(func(t *testing.T, payload []byte) {
		opened, err := DecodePayload(payload[:min(len(payload), maxPayloadSize)], directory)
		if err != nil {
			return
		}
		if encoded, err := opened.Encode(opened.State); err == nil {
			reopened, err := DecodePayload(encoded, directory)
			require.NoError(t, err)
			require.Equal(t, opened.State.RowOffset, reopened.State.RowOffset)
		}
	})
}

func TestWalkKeepsItsRuleRevision(t *testing.T) {
	ring := newKeyRing(t)
	directory, err := NewDirectory(nil)
	require.NoError(t, err)
	for version, expected := range map[byte]source.RuleRevision{6: source.RuleRevisionFormat6, 7: source.RuleRevisionCurrent} {
		walkPlan := &plan.Plan{Query: &query.Query{}, QueryText: "zebra", Order: api.OrderInterleave, RuleRevision: expected}
		walkPlan.Sources = []plan.Source{{Name: "mail", Source: merge.Source{Window: 10}, Method: iterator.Method{Order: source.OrderSource}}}
		created, err := New(walkPlan, 50, nil)
		require.NoError(t, err)
		payload, err := created.Encode(created.State)
		require.NoError(t, err)
		text, err := ring.encrypt(version, payload)
		require.NoError(t, err)
		opened, err := ring.Open(text, directory)
		require.NoError(t, err)
		opened.EncodePlan()
		require.Equal(t, expected, requireReopened(t, opened, opened.State).Plan.RuleRevision)
	}
}

func TestPlanStoresAll32BitsOfAFormatHash(t *testing.T) {
	walkPlan := generatePlan(rand.New(rand.NewPCG(1, 1)))
	walkPlan.QueryText, walkPlan.Sources[0].FormatHash = "*", 0xfedcba98
	decoded := &Token{encodedPlan: encodePlan(walkPlan)}
	require.NoError(t, decoded.decodePlan())
	require.Equal(t, walkPlan.Sources[0].FormatHash, decoded.Plan.Sources[0].FormatHash)
}
