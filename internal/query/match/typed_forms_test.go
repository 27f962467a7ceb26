package match

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/record"
	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
)

var typedFormSchema = query.Schema{
	{Name: "path", Type: query.Keyword}, {Name: "recipients", Type: query.Keyword, Pushdown: query.PushdownExact},
	{Name: "subject", Type: query.Text}, {Name: "to", Type: query.Keyword},
}

// checkTypedForms tests each query on a row that has the value in every field.
func checkTypedForms(t *testing.T, expected bool, valuesByQuery map[string][]string) {
	t.Helper()
	for text, values := range valuesByQuery {
		parsed, err := query.Parse(text)
		require.NoError(t, err, text)
		for _, value := range values {
			var builder record.Builder
			var row record.Record
			builder.Reset("1")
			for _, field := range typedFormSchema {
				builder.AddString(field.Name, value)
			}
			require.NoError(t, builder.Finish(&row))
			assert.Equal(t, expected, Compile(parsed.Bind(typedFormSchema)).Match(&row), "%s on %s", text, value)
		}
	}
}

func TestAmountMatchesWithAnyGrouping(t *testing.T) {
	millions := []string{"USD 1250000 paid", "USD 1,250,000 paid", "USD 1.250.000 paid"}
	checkTypedForms(t, true, map[string][]string{
		`"USD 1,250,000"`: millions, `"USD 1250000 paid"`: millions, `"1 250 000"`: millions, "1\u202f250\u202f000": millions, `"1250000 pa"*`: millions,
		"1,250,000.": millions, "1250000,": millions, "12.500,50": {"12500,50", "12.500,50"}, "48'000": {"48000"}, "1250000.5": {"1,250,000.5"},
		`"12000 13000"`: {"12,000 13,000"},
	})
	checkTypedForms(t, false, map[string][]string{`"in 2024"`: {"in 2,024"}, `"USD 1250000"`: {"EUR 1,250,000"}})
}

func TestCommaBetweenDigitsSeparatesAListOfTexts(t *testing.T) {
	checkTypedForms(t, true, map[string][]string{"subject:4711,4712": {"Invoice 4711", "Invoice 4712"}, "subject:2024-17,2024-18": {"Case 2024-18"}})
	checkTypedForms(t, false, map[string][]string{"subject:1,250": {"Part 1"}, "subject:3,5": {"Part 4"}, `subject:"4711,4712"`: {"Invoice 4711"}})
}

func TestQuestionMarkIsAWildcardInAPath(t *testing.T) {
	checkTypedForms(t, true, map[string][]string{
		"path:Archive/202?": {"Archive/2023"}, "subject:12/202?": {"Case 12/2024"}, "path:Wei?": {"Weiß"},
		"example.com/a?b": {"example.com/a?b"}, "example.com/a?b=c": {"example.com/a?b=c"},
	})
	checkTypedForms(t, false, map[string][]string{"example.com/a?b=c": {"example.com/axb=c"}})
}

func TestTildeAppliesToEveryValue(t *testing.T) {
	checkTypedForms(t, true, map[string][]string{"subject:bern,~zurich": {"Zürich"}, "path:(~jose, ~muller)": {"José", "Müller"}, "~3eme": {"3ème"}, "path:a,~b": {"~b"}})
}

func TestEveryMailboxOfAValueMatches(t *testing.T) {
	values := []string{"Dana <dana@north.example>, bob@south.example", "dana@north.example, Bob <bob@south.example>", "bob@south.example; dana@north.example;"}
	checkTypedForms(t, true, map[string][]string{"recipients:@north.example": values, "to:dana@north.example": values})
}

func TestDelimitedAddressMatches(t *testing.T) {
	values := []string{
		"dana@north.example;", " dana@north.example ", "'dana@north.example'", `"dana@north.example"`,
		"dana@north.example (Dana Weiss)", "Dana Weiss [mailto:dana@north.example]", "SMTP:dana@north.example",
		"Bob Lee, dana@north.example", "'bob@south.example'; 'dana@north.example'",
	}
	checkTypedForms(t, true, map[string][]string{"recipients:@north.example": values, "to:dana@north.example": values})
	checkTypedForms(t, false, map[string][]string{
		"to:dana@north.example": {"o'dana@north.example;", "(dana@north.example.org)", "'adana@north.example'"},
	})
}

func TestPushedAddressMatchesInsideAMailbox(t *testing.T) {
	knownbug.Run(t, "recipients:dana@north.example on Dana", func(t *testing.T) {
		checkTypedForms(t, true, map[string][]string{"recipients:dana@north.example": {"Dana <dana@north.example>"}})
	})
}

func TestAmountInAPhraseKeepsItsNeighbors(t *testing.T) {
	checkTypedForms(t, true, map[string][]string{
		`"1250000.00 EUR"`: {"1,250,000.00 EUR", "1.250.000,00 EUR", "1,250,000 EUR"}, `"1,250,000.00 EUR"`: {"1250000.00 EUR"},
		`"USD 1250000/year"`: {"USD 1,250,000/year"}, `"-1250000"`: {"-1,250,000"}, `"CHF 48000.-"`: {"CHF 48'000.-"},
		`"invoice 47110 for 1250000"`:     {"invoice 47110 for 1,250,000"},
		`"1001 1002 1003 1004 1005 1006"`: {"1,001 1,002 1,003 1,004 1,005 1,006"},
	})
}

func TestAmountsOfAPhraseAreGroupedIndependently(t *testing.T) {
	checkTypedForms(t, true, map[string][]string{
		`"invoice 47110 for 1250000.00 EUR"`: {"invoice 47110 for 1,250,000.00 EUR", "invoice 47110 for 1,250,000 EUR"},
		`"1001 1002 1003"`:                   {"1001 1,002 1003"},
		`"1001 1002 1003.00 EUR"`:            {"1,001 1,002 1,003.00 EUR"},
	})
}

func TestFourAmountsOfAPhraseAreGroupedIndependently(t *testing.T) {
	checkTypedForms(t, true, map[string][]string{
		`"1001 1002 1003 1004"`: {"1001 1002 1003 1,004", "1001 1001 1002 1,003 1004"}, `"1001.00 - 1002.00 / 1003.00 EU"*`: {"1,001 1002.00 1,003.00 EUR"},
		`~"1001 1002 1003 1004 zurich" NEAR/1 paid`: {"1001 1002 1003 1,004 Zürich was paid"}, `"1001 1002 1003 円 1004"`: {"1001 1002 1003円1,004"},
	})
	checkTypedForms(t, false, map[string][]string{
		`"1001 1002 1003 1004"`: {"1001 1002 1003 x 1,004", "1001 1002 1,004 1003", "1001 1002 1003 1,0045"}, `"4111 1111 1111 1111"`: {"4111 1111 1111"},
	})
}

func TestCommaInsideANumberSeparatesNothing(t *testing.T) {
	for _, number := range []string{"€12,50", "12,50%", "0,001", "12,00", "12,50,000", "1,234.567", "1,250,000,000,000"} {
		checkTypedForms(t, true, map[string][]string{"subject:" + number: {"paid " + number}, "-subject:" + number: {"rooms 0, 1 and 12"}})
	}
}

func TestPushedTextMatchesAcrossInvisibleDifferences(t *testing.T) {
	knownbug.Run(t, "the pushed filter rejects", func(t *testing.T) {
		schema := query.Schema{{Name: "body", Type: query.Text, Pushdown: query.PushdownInexact}}
		for text, value := range map[string]string{"kickback": "kick\u00adback", "東京都": "東京\n都", "istanbul": "İSTANBUL"} {
			parsed, err := query.Parse(text)
			require.NoError(t, err)
			var builder record.Builder
			var row record.Record
			builder.Reset("1")
			builder.AddString("body", value)
			require.NoError(t, builder.Finish(&row))
			assert.True(t, Compile(parsed.Bind(schema)).Match(&row), "the pushed filter rejects %q", value)
		}
	})
}

func TestOnlyANewWalkFiltersLeniently(t *testing.T) {
	declared := query.Schema{
		{Name: "body", Type: query.Text, Pushdown: query.PushdownInexact, Traits: query.TraitLenientFilter},
		{Name: "to", Type: query.Keyword, Pushdown: query.PushdownExact, Traits: query.TraitLenientFilter},
	}
	var builder record.Builder
	var row record.Record
	builder.Reset("1")
	builder.AddString("body", "kick\u00adback")
	builder.AddString("to", "Dana <dana@north.example>")
	require.NoError(t, builder.Finish(&row))
	enabled := slices.Clone(declared)
	enabled.EnableLenientFilters()
	for _, text := range []string{"kickback", "kickb?ck", "to:dana@north.example"} {
		parsed, err := query.Parse(text)
		require.NoError(t, err)
		for isNew, schema := range map[bool]query.Schema{false: declared, true: enabled} {
			filter := parsed.Bind(schema).AdaptTo(declared, true)
			pushed, _ := query.Split(filter, func(*query.Predicate) query.Pushdown { return query.PushdownInexact }, false)
			assert.Equal(t, isNew, pushed.Predicate.IsLenientAtSource, text)
			assert.Equal(t, isNew, Compile(filter).Match(&row), text)
		}
	}
}

func TestAmountWithAnAffixIsRegrouped(t *testing.T) {
	checkTypedForms(t, true, map[string][]string{
		"US$1250000": {"US$1,250,000"}, "R$7.300": {"R$ 7300"}, "15000-20000": {"15,000-20,000"}, "$15,000–$20,000": {"15000 - 20000"},
		`"CHF 8400.–"`: {"CHF 8'400.–"}, "#91500": {"#91,500"}, "5000$US": {"5 000 $US"},
	})
	checkTypedForms(t, false, map[string][]string{"US$5000": {"HK$5,000"}, "100–200": {"100200"}, "2023-2024": {"2,023-2,024"}})
}
