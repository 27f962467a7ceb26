package match

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/base/reading"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/record"
)

func buildRow(tb testing.TB, value string, readings Readings) *record.Record {
	tb.Helper()
	members := `"text":` + string(record.AppendString(nil, value))
	if encoded := readings.Encode(); encoded != nil {
		members += `,"` + query.ReadingsMember + `":` + string(encoded)
	}
	return parseRow(tb, members)
}

func buildWholeRow(tb testing.TB, text reading.Text) *record.Record {
	tb.Helper()
	return buildRow(tb, text.Value, Readings{"text": {Passages: []reading.Text{text}}})
}

// parseText reads {a|b} as the value a with the alternative b.
func parseText(annotated string) (text reading.Text) {
	for {
		before, rest, isFound := strings.Cut(annotated, "{")
		text.Value += before
		if !isFound {
			return text
		}
		var choice string
		choice, annotated, _ = strings.Cut(rest, "}")
		value, other, _ := strings.Cut(choice, "|")
		text.Alternatives = append(text.Alternatives, reading.Alternative{Start: len(text.Value), End: len(text.Value) + len(value), Text: other})
		text.Value += value
	}
}

// listReadings returns the text of each set of alternatives that do not overlap.
func listReadings(text reading.Text, offset int) []string {
	readings := []string{text.Value[offset:]}
	for index, alternative := range text.Alternatives {
		if alternative.Start < offset {
			continue
		}
		for _, rest := range listReadings(reading.Text{Value: text.Value, Alternatives: text.Alternatives[index+1:]}, alternative.End) {
			readings = append(readings, text.Value[offset:alternative.Start]+alternative.Text+rest)
		}
	}
	return readings
}

func pick(random *rand.Rand, choices ...string) string { return choices[random.IntN(len(choices))] }

func generateAmbiguousText(random *rand.Rand) (text reading.Text) {
	generatePiece := func() string { return pick(random, "a", "b", "ab", "a ", "b ", " ", ", ", "É", "東", "京") }
	offsets := []int{0}
	for range 1 + random.IntN(10) {
		text.Value += generatePiece()
		offsets = append(offsets, len(text.Value))
	}
	for range random.IntN(6) {
		start := random.IntN(len(offsets))
		end := min(start+random.IntN(4), len(offsets)-1)
		text.Alternatives = append(text.Alternatives, reading.Alternative{
			Start: offsets[start], End: offsets[end], Text: pick(random, "", " ", generatePiece(), generatePiece()+generatePiece()),
		})
	}
	text.Alternatives = reading.Sort(text.Alternatives)
	return text
}

func generateTerm(random *rand.Rand) string {
	generateWord := func() string {
		return pick(random, "a", "b", "ab", "ba", "aé", "東京", "東", "a*", "?b", "*b", "a?a")
	}
	switch random.IntN(5) {
	case 0:
		return `"` + generateWord() + " " + generateWord() + `"`
	case 1:
		return fmt.Sprintf("(%s %s/%d %s)", generateWord(), pick(random, "NEAR", "PRE"), random.IntN(3), generateWord())
	case 2:
		return "~" + pick(random, "e", "ae", `"b e"`)
	default:
		return generateWord()
	}
}

func generateNestedQuery(random *rand.Rand, depth int) string {
	if depth == 0 {
		return generateTerm(random)
	}
	left, right := generateNestedQuery(random, depth-1), generateNestedQuery(random, random.IntN(depth))
	return pick(random, "(NOT "+left+")", "("+left+" OR "+right+")", "("+left+" "+right+")", "text:("+generateTerm(random)+" OR NOT "+generateTerm(random)+")")
}

func TestTermIsPossibleIfAndOnlyIfSomeReadingHasIt(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	countByResult := map[Result]int{}
	for range 10_000 {
		text, term := generateAmbiguousText(random), generateTerm(random)
		matcher, expected := compileQuery(t, term), No
		for index, value := range listReadings(text, 0) {
			if isMatch := matcher.Match(buildRow(t, value, nil)); isMatch && index == 0 {
				expected = Certain
			} else if isMatch {
				expected = max(expected, Possible)
			}
		}
		require.Equal(t, expected, matcher.Evaluate(buildWholeRow(t, text)), "%s on %+v", term, text)
		countByResult[expected]++
	}
	assert.Greater(t, min(countByResult[No], countByResult[Possible], countByResult[Certain]), 500)
}

func TestAlternativesLoseNoRow(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for range 5000 {
		text, source := generateAmbiguousText(random), generateNestedQuery(random, random.IntN(4))
		matcher, row := compileQuery(t, source), buildWholeRow(t, text)
		result := matcher.Evaluate(row)
		// So a query and its negation together cover every row, and share only the possible matches.
		require.Equal(t, Certain-result, compileQuery(t, "NOT ("+source+")").Evaluate(row), "%s on %+v", source, text)
		if plain := matcher.Evaluate(buildRow(t, text.Value, nil)); result != Possible {
			require.Equal(t, plain, result, "%s on %+v", source, text)
		}
		var readings Readings
		readings.AddText("text", text, matcher.filter)
		require.Equal(t, result, matcher.Evaluate(buildRow(t, text.Value, readings)), "passages for %s on %+v", source, text)
		if result != No {
			require.NotEqual(t, No, matcher.Evaluate(buildRow(t, text.Value, readings.DropPassages())), "%s on %+v", source, text)
		}
	}
}

func TestSplitKeepsEveryPossibleMatch(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	for range 3000 {
		text, source := generateAmbiguousText(random), generateNestedQuery(random, random.IntN(4))
		matcher, row := compileQuery(t, source), buildWholeRow(t, text)
		pushdown := []query.Pushdown{query.PushdownInexact, query.PushdownExact}[random.IntN(2)]
		pushed, residual := query.Split(matcher.filter, func(*query.Predicate) query.Pushdown { return pushdown }, random.IntN(4) == 0)
		require.Equal(t, matcher.Evaluate(row), min(Compile(pushed).Evaluate(row), Compile(residual).Evaluate(row)), "%s on %+v", source, text)
	}
}

func TestMatchesThroughAlternatives(t *testing.T) {
	for _, scenario := range []struct {
		query, text string
		expected    Result
	}{
		{`"unbooked kickback to a third-party"`, "un{|-}booked kick{|-}back to a third{|-}party", Possible},
		{`"wire transfer"`, "wire{ Page 1 of 2 | }transfer{1|}", Possible},
		{`NOT smith`, `CORP{\t| }smith`, Possible},
		{`NOT tsmith`, `CORP{\t| }smith`, No},
		{`subject:smith`, `CORP{\t| }smith`, No},
		{`"paid 1250000 and 2500 and 3500 and 4500 and 5500 to"`, "paid 1,250,000 and 2500 and 3,500 and 4500 and 5,500{x|} to", Possible},
		{`a NEAR/1 b NEAR/0 c`, "c{ x | }a x{ y z | }b", Possible},
		{`a NEAR/1 b NEAR/0 c`, "c x a x{ y z | }b", No},
		{`kickback`, "kick{&shy;|\u00ad}back", Possible},
		{`stra?e`, "stra{&szlig;|ß}e", Possible},
		{`istanbul`, "{&Idot;|İ}STANBUL", Possible},
	} {
		actual := compileQuery(t, scenario.query).Evaluate(buildWholeRow(t, parseText(scenario.text)))
		assert.Equal(t, scenario.expected, actual, "%s on %s", scenario.query, scenario.text)
	}
}

func TestPassagesOfALongTextKeepItsPossibleMatches(t *testing.T) {
	filler := strings.Repeat("filler ", WindowBytes/4)
	for _, source := range []string{`"wire transfer"`, "wire NEAR/1 zürich", "kickback", "NOT kickback"} {
		matcher := compileQuery(t, source)
		// The alternatives move across the end of the first window.
		for offset := WindowBytes - 12_000; offset <= WindowBytes; offset += 994 {
			text := parseText(filler[:offset] + " wire{ " + filler[:10_000] + " | }transfer Z{&uuml;|ü}rich kick{\n|}back " + filler)
			var readings Readings
			readings.AddText("text", text, matcher.filter)
			assert.Equal(t, Possible, matcher.Evaluate(buildRow(t, "", readings)), "%s at offset %d", source, offset)
			assert.Less(t, len(readings.Encode()), 70_000)
		}
	}
}

func TestTextWithTooManyAlternativesIsAPossibleMatchForEveryTerm(t *testing.T) {
	// Each word may continue the previous one, so no window can end.
	text := reading.Text{Value: strings.Repeat("a ", 2*maxWindowAlternativeCount)}
	for offset := 1; offset < len(text.Value); offset += 2 {
		text.Alternatives = append(text.Alternatives, reading.Alternative{Start: offset, End: offset + 1})
	}
	for source, expected := range map[string]Result{"zebra": Possible, "NOT zebra": Possible, "subject:zebra": No} {
		var readings Readings
		matcher := compileQuery(t, source)
		readings.AddText("text", text, matcher.filter)
		assert.Equal(t, expected, matcher.Evaluate(buildRow(t, "a", readings)), source)
	}
}

func TestMarksOnlyTheFieldsThatDecideAPossibleMatch(t *testing.T) {
	const mark = `["field text: the text has several readings, so it may not match the query"]`
	for source, expected := range map[string]string{"smith": mark, "corp NOT smith": mark, "corp OR smith": "", "corp": ""} {
		row, matcher := buildWholeRow(t, parseText(`CORP{\t| }smith`)), compileQuery(t, source)
		matcher.KeepReadings().MarkUnreadable(row)
		assert.NotNil(t, row.GetValue(query.ReadingsMember))
		matcher.MarkUnreadable(row)
		assert.Equal(t, expected, string(row.GetValue(query.UnsearchablePartsField)), source)
		assert.Nil(t, row.GetValue(query.ReadingsMember))
		assert.Equal(t, expected != "", IsMarkedPossible(row), source)
	}
}

func compilePartyQuery(t *testing.T, source string) *Matcher {
	t.Helper()
	parsed, err := query.Parse(source)
	require.NoError(t, err)
	return Compile(parsed.Bind(query.Schema{
		{Name: "amount", Type: query.Number}, {Name: "from", Type: query.Keyword}, {Name: "from_name", Type: query.Text},
		{Name: "subject", Type: query.Text}, {Name: "text", Type: query.Text}, {Name: query.UnsearchablePartsField, Type: query.Keyword},
	}))
}

func TestUnreadableAddressIsAPossibleMatch(t *testing.T) {
	for _, members := range []string{
		`"from":"IMCEAEX-_O=NORTH_OU=EXCHANGE_CN=RECIPIENTS_CN=DANA@relay.example"`, `"from":["bob@x.example","/o=North/ou=Group/cn=Dana"]`,
		`"from":"CN=Dana Weiss/OU=Legal/O=North"`, `"from":"G=Dana; S=Weiss; O=North; C=US"`,
		`"from":"Dana </O=NORTH/OU=GROUP/CN=DANA>"`, `"from":"imceanotes-Dana+20Weiss_North@relay.example"`,
		`"from":[],"alternative_readings":{"from":{"lacks_address":true}}`,
	} {
		for source, expected := range map[string]Result{
			"from:dana@north.example": Possible, "NOT from:dana@north.example": Possible, "from:@north.example": Possible, "from:dana.*": Possible,
			"dana@north.example": Possible, `from:"Carl Lee"`: No, "from:dana@north.example zebra": No,
		} {
			assert.Equal(t, expected, compilePartyQuery(t, source).Evaluate(parseRow(t, members)), "%s on %s", source, members)
		}
		row := parseRow(t, members)
		compilePartyQuery(t, "from:dana@north.example").MarkUnreadable(row)
		assert.Equal(t, `["field from: an address cannot be read, so it may not match the query"]`, string(row.GetValue(query.UnsearchablePartsField)))
		assert.Equal(t, No, compilePartyQuery(t, "unsearchable:true").Evaluate(row), "a mark of a gateway")
	}
	assert.Equal(t, No, compilePartyQuery(t, "from:dana@north.example").Evaluate(parseRow(t, `"from":"bounce-bob=x.example@relay.example"`)))
}

func TestListsTheReasonsThatMayHideAMatch(t *testing.T) {
	row := parseRow(t, `"from":"bob@x.example","text":"fee","unsearchable_parts":["a.pdf: scanned","b.zip/c.pdf: scanned","d.doc: encrypted"]`)
	for source, expected := range map[string][]string{
		"zebra": {"scanned", "encrypted"}, "from:bob@x.example (zebra NEAR/2 fee)": {"scanned", "encrypted"},
		"subject:zebra": nil, "NOT fee": nil, "from:dana@north.example zebra": nil, "amount>5": nil,
	} {
		assert.Equal(t, expected, compilePartyQuery(t, source).ListUnreadReasons(row), source)
	}
	assert.Equal(t, []string{"amount"}, compilePartyQuery(t, "amount>5").ListUnreadReasons(parseRow(t, `"unsearchable_parts":["amount"]`)))
}

func FuzzReadingsMember(f *testing.F) {
	f.Add("a b", 1, 2, "東", 5, -1)
	matcher := Compile(compileQuery(f, `"a b" OR (a NEAR/2 東?) OR ~e*`).filter)
	f.Fuzz(func(t *testing.T, value string, start, end int, other string, secondStart, secondEnd int) {
		text := reading.Text{Value: value, Alternatives: []reading.Alternative{
			{Start: start, End: end, Text: other}, {Start: secondStart, End: secondEnd, Text: " "},
		}}
		require.GreaterOrEqual(t, matcher.Evaluate(buildWholeRow(t, text)), matcher.Evaluate(buildRow(t, value, nil)))
	})
}
