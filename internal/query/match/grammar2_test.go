package match

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/query"
)

var mailSchema = query.Schema{
	{Name: "amount", Type: query.Number},
	{Name: "custodian", Type: query.Keyword},
	{Name: "from", Type: query.Keyword},
	{Name: "from_name", Type: query.Text},
	{Name: "owner", Type: query.Keyword, Traits: query.TraitParticipant},
	{Name: "text", Type: query.Text},
	{Name: "time", Type: query.Time},
	{Name: "to", Type: query.Keyword},
	{Name: "unsearchable_parts", Type: query.Keyword},
}

func compileMailQuery(t *testing.T, grammar query.Grammar, text string) *Matcher {
	t.Helper()
	parsed, err := grammar.Parse(text)
	require.NoError(t, err, text)
	return Compile(parsed.Bind(mailSchema))
}

const sentence = `"please wire the full agreed transfer today"`

// TestGrammar2FindsWhatGrammar1Misses also pins Grammar1, which must go on missing the first accepted value.
func TestGrammar2FindsWhatGrammar1Misses(t *testing.T) {
	for _, scenario := range []struct {
		query, field       string
		accepted, rejected values
	}{
		{`wire W/3 transfer`, "text", values{sentence, `"transfer, wire"`}, values{`"wire a b c d transfer"`, `["wire","transfer"]`, `"wire transfers"`}},
		{`transfer NEAR(5) wire`, "text", values{sentence}, values{`"wire 1 2 3 4 5 6 transfer"`}},
		{`"wire transfer"~5`, "text", values{sentence}, values{`"wire"`}},
		{`wire PRE/3 trans*`, "text", values{sentence}, values{`"transfer wire"`}},
		{`"please wire" NEAR/1 ("full agreed" OR zebra)`, "text", values{sentence, `"zebra please wire"`}, values{`"please wire it in full agreed"`}},
		{`wire NEAR/0 wire`, "text", values{`"wire wire"`}, values{`"wire"`, `"wire a wire"`}},
		{`wire NEAR/3 transfer NEAR/0 today`, "text", values{sentence, `"today wire transfer"`}, values{`"wire transfer on today"`}},
		{`wire NOT (wire NEAR/1 transfer)`, "text", nil, values{`"wire a transfer"`}},
		{`送金 NEAR/2 東京`, "text", values{`"私は東京から送金"`, `"送金 to the 東京"`}, values{`"東京からの送金"`}},
		{`tr?nsfer`, "text", values{sentence, `"TRÄNSFER"`, `"tra\u0304\u0301nsfer"`}, values{`"trnsfer"`, `"traansfer"`, `"tr nsfer"`, `"transfers"`}},
		{`stra?e`, "text", values{`"Straße"`}, values{`"strasse"`}},
		{`*fer`, "text", values{sentence, `"fer"`}, values{`"ferry"`}},
		{`*ans*r`, "text", values{sentence, `"answer"`}, values{`"trans fer"`}},
		{`"full agr* tr?nsfer"`, "text", values{sentence}, values{`"full agreed big transfer"`}},
		{`"the * agreed"`, "text", values{sentence, `"the * agreed"`}, values{`"the very full agreed"`}},
		{`toda?`, "text", values{sentence, `"toda?"`}, values{`"todays"`}},
		{`東?都`, "text", values{`"私は東京都に"`}, values{`"東都"`, `"東、京都"`}},
		{`*京*に`, "text", values{`"私は東京都に"`}, values{`"に京"`}},
		{`text:*`, "text", values{`"a"`}, values{`""`, `"--"`, `null`}},
		{`~zurich`, "text", values{`"Zürich"`, `"ZU\u0308RICH"`, `"ｚｕｒｉｃｈ"`, `"zurich"`}, values{`"zuerich"`, `"Züricher"`}},
		{`~"São Paulo" ~lodz ~oresund*`, "text", values{`"sao paulo, Łódź, Øresundsbron"`}, values{`"sao paulo"`}},
		{`~か`, "text", nil, values{`"が"`}},
		{`1250000`, "text", values{`"$1,250,000.00"`, `"1.250.000,00 €"`, `"1'250'000"`, `"1250000"`}, values{`"11,250,000"`, `"1,250,001"`}},
		{`$1,250,000.00`, "text", values{`"1250000"`, `"1,250,000"`, `"$1,250,000.00"`}, values{`"1250"`}},
		{`istanbul`, "text", values{`"İSTANBUL"`, `"I\u0307STANBUL"`}, values{`"İSTANBULLU"`}},
		{`DİYARBAKIR`, "text", values{`"diyarbakır"`, `"Diyarbakir"`, `"DİYARBAKIR"`}, nil},
		{`kickback`, "text", values{`"kick\u200bback"`, `"kick\u00adback"`, `"k\u200di\u2060ck\ufeffback"`, `"a\u200bkickback"`}, values{`"kick back"`}},
		{"kick\u200Bback", "text", values{`"kickback"`, `"kick\u200bback"`}, values{`"back kick"`}},
		{`東京都`, "text", values{`"東京\r\n都"`, `"> 東\n> 京都"`}, values{`"東京\n\n都"`, `"東京 都"`}},
		{`ภาษา`, "text", values{`"ภา\nษา"`, `"ภา\u200bษา"`}, nil},
		{`istanbul NEAR/1 kick*ck`, "text", values{`"İSTANBUL kick\u200bback"`}, nil},
		{`custodian:alice,bob`, "custodian", values{`"Bob"`, `"alice"`, `"alice,bob"`}, values{`"carol"`}},
		{`custodian:17,18`, "custodian", values{`18`}, values{`1718`}},
		{`custodian:*a?e*h`, "custodian", values{`"Jane Smith"`}, values{`"Jane Smithy"`}},
		{`custodian:~jose`, "custodian", values{`"José"`}, values{`"Josef"`}},
		{`custodian:~dana`, "custodian", values{`"Dána"`, `"~dana"`}, nil},
		{`dana@north.example.`, "to", values{`"dana@north.example"`}, nil},
		{`~z?rich NEAR/1 geneve`, "text", values{`"Genève–Zürich"`}, values{`"Genève et puis Zürich"`}},
		{`from:(a@x.example, b@y.example)`, "from", values{`"b@y.example"`, `"A <a@x.example>"`}, values{`"c@x.example"`}},
		{`dana@north.example`, "to", values{`["a@b.example","Dana@north.example"]`}, values{`"jordana@north.example"`}},
		{`from:@north.example`, "from", values{`"dana@North.example"`, `"Dana <dana@north.example>"`}, values{`"a@north.example.org"`, `"a@farnorth.example"`}},
		{`"Dana Weiss"`, "from", values{`"\"Dana Weiss\" <d@north.example>"`, `"dana.weiss@north.example"`}, values{`"dana@north.example"`}},
		{`from:"Dana Weiss"`, "from_name", values{`"Dr. Dana Weiss"`}, values{`"Dana White"`}},
		{`from:dana`, "from", values{`"dana@north.example"`}, values{`"jordana@north.example"`}},
		{`participants:"Dana Weiss"~1`, "from_name", values{`"Dana M. Weiss"`, `"Weiss, Dana M."`}, values{`"Dana White"`}},
		{`participants:weiss`, "from_name", values{`"Dana Weiss"`}, nil},
		{`participants:@north.example`, "owner", values{`"dana@north.example"`}, values{`"north.example"`}},
		{`participants:@north.example`, "from_name", nil, values{`"North Example"`}},
		{`participants:dana`, "custodian", nil, values{`"dana"`}},
		{`id:A1 -id:a1`, "other", values{`1`}, nil},
		{`unsearchable:true`, "unsearchable_parts", values{`["scan.pdf"]`}, values{`[]`, `null`}},
		{`time>=2024-01-31 09:00`, "time", values{`"2024-01-31T09:00:00Z"`}, values{`"2024-01-31T08:59:59Z"`}},
		{`time:2024-03-01`, "time", values{`"2024-03-01T08:00:00.000+0000"`, `"2024-03-01 08:00:00"`, `1709280000`}, values{`"2024-03-02 08:00:00"`}},
		{`amount>1000`, "amount", values{`"$1,250.00"`, `"CHF 1'250"`}, values{`"-$1,250"`, `"999 EUR"`, `"n/a"`}},
	} {
		matcher := compileMailQuery(t, query.Grammar2, scenario.query)
		for expected, list := range map[bool]values{true: scenario.accepted, false: scenario.rejected} {
			for _, value := range list {
				assert.Equal(t, expected, matcher.Match(parseRow(t, fmt.Sprintf("%q:%s", scenario.field, value))), "%s on %s", scenario.query, value)
			}
		}
		if parsed, err := query.Grammar1.Parse(scenario.query); err == nil && scenario.accepted != nil {
			row := parseRow(t, fmt.Sprintf("%q:%s", scenario.field, scenario.accepted[0]))
			assert.False(t, Compile(parsed.Bind(mailSchema)).Match(row), "Grammar1: %s", scenario.query)
		}
	}
}

func TestUnreadableValueIsDeliveredAndMarked(t *testing.T) {
	const members = `"time":"03/01/2024","amount":"1.250,00","text":"zebra","unsearchable_parts":["scan.pdf"]`
	const reason = ": the value cannot be read, so it may not match the query"
	for text, expectedParts := range map[string]string{
		"time>2024-01-01 time<2025-01-01": `["scan.pdf","field time` + reason + `"]`,
		"NOT time>2024-01-01 amount:5":    `["scan.pdf","field amount` + reason + `","field time` + reason + `"]`,
		"zebra":                           `["scan.pdf"]`,
	} {
		matcher, row := compileMailQuery(t, query.Grammar2, text), parseRow(t, members)
		require.True(t, matcher.Match(row), text)
		matcher.MarkUnreadable(row)
		assert.Equal(t, expectedParts, string(row.GetValue(query.UnsearchablePartsField)), text)
	}
	assert.False(t, compileMailQuery(t, query.Grammar2, "time>2024-01-01 heron").Match(parseRow(t, members)))
	assert.False(t, compileMailQuery(t, query.Grammar1, "time>2024-01-01").Match(parseRow(t, members)))
}

func TestMatchDoesNotAllocate(t *testing.T) {
	row := parseRow(t, `"from":"Dana <dana@north.example>","text":"İstanbul wire\u200btransfer","time":"2024-03-01T08:00:00Z"`)
	for _, text := range []string{"from:dana@north.example", "from:@north.example", "istanbul", "~wire", "tr?nsfer", "time>2024-01-01"} {
		matcher := compileMailQuery(t, query.Grammar2, text)
		require.True(t, matcher.Match(row), text)
		// The pool may drop its item, so the least of several runs counts.
		allocationCount := math.Inf(1)
		for range 30 {
			allocationCount = min(allocationCount, testing.AllocsPerRun(1, func() { matcher.Match(row) }))
		}
		assert.Zero(t, allocationCount, text)
	}
}

func TestWithheldValuesMayMatch(t *testing.T) {
	row := parseRow(t, `"from":"dana@north.example","text":"okapi","unsearched_fields":["text"]`)
	for text, expected := range map[string]bool{
		"zebra": true, "-zebra": true, "zebra NEAR/2 heron": true, "NOT (from:dana@north.example -zebra)": true, "okapi": true,
		"-okapi": false, "zebra from:lee@north.example": false, "amount:5": false,
	} {
		assert.Equal(t, expected, compileMailQuery(t, query.Grammar2, text).Match(row), text)
	}
	assert.False(t, compileMailQuery(t, query.Grammar2, "zebra").Match(parseRow(t, `"unsearched_fields":"text"`)))
}

func TestAmbiguousAmountSatisfiesAComparisonAndItsNegation(t *testing.T) {
	comparison, negation := compileMailQuery(t, query.Grammar3, "amount>1000"), compileMailQuery(t, query.Grammar3, "NOT amount>1000")
	for isAmbiguous, amounts := range map[bool][]string{
		true:  {"€1.250", "12.500 EUR", "-125.000 €", "5 MIO", "2.5 MLN", "TSD 7"},
		false: {"€1.25", "€0.250", "1.250", " 1.250 ", "$1,000.250", "1250.000 KWD", "5 USD", "CHF 7"},
	} {
		for _, amount := range amounts {
			row := parseRow(t, fmt.Sprintf(`"amount":%q`, amount))
			assert.Equal(t, isAmbiguous, comparison.Match(row) == negation.Match(row), amount)
			assert.True(t, comparison.Match(row) || negation.Match(row), amount)
		}
	}
}
