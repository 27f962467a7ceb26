package query

import (
	"flag"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
)

var update = flag.Bool("update", false, "rewrite the expected output in testdata")

var testSchema = Schema{
	{Name: "amount", Type: Number},
	{Name: "custodian", Type: Keyword, Pushdown: PushdownExact},
	{Name: "due date", Type: Time},
	{Name: "label", Type: Keyword, Pushdown: PushdownInexact},
	{Name: "subject", Type: Text, Pushdown: PushdownInexact},
	{Name: "text", Type: Text, Pushdown: PushdownInexact},
	{Name: "time", Type: Time, Pushdown: PushdownExact},
}

func classifyBySchema(predicate *Predicate) Pushdown {
	field, _ := testSchema.Find(predicate.Field)
	return field.Pushdown
}

func mustParse(tb testing.TB, text string) *Query {
	tb.Helper()
	parsed, err := Parse(text)
	require.NoError(tb, err, text)
	return parsed
}

// readScenarios returns the blocks of a scenario file. The first is its header.
func readScenarios(tb testing.TB, path string) []string {
	tb.Helper()
	content, err := os.ReadFile(path)
	require.NoError(tb, err)
	return strings.Split(strings.TrimSpace(string(content)), "\n\n")
}

func runScenarios(t *testing.T, path string, run func(text string) string) {
	t.Helper()
	blocks := readScenarios(t, path)
	for index := 1; index < len(blocks); index++ {
		text, _, _ := strings.Cut(blocks[index], "\n")
		actual := text + "\n" + run(text)
		if !*update {
			assert.Equal(t, blocks[index], actual)
		}
		blocks[index] = actual
	}
	if *update {
		require.NoError(t, os.WriteFile(path, []byte(strings.Join(blocks, "\n\n")+"\n"), 0o600))
	}
}

func TestBindAndSplitScenarios(t *testing.T) {
	runScenarios(t, "testdata/split.txt", func(text string) string {
		filter := mustParse(t, text).Bind(testSchema)
		pushed, residual := Split(filter, classifyBySchema, false)
		conjunction, _ := Split(filter, classifyBySchema, true)
		return fmt.Sprintf("  bound:       [%s]\n  pushed:      [%s]\n  residual:    [%s]\n  conjunction: [%s]", filter, pushed, residual, conjunction)
	})
}

func TestErrorScenarios(t *testing.T) {
	runScenarios(t, "testdata/errors.txt", func(text string) string {
		parsed, err := Parse(text)
		if err == nil {
			err = parsed.Check([]Schema{testSchema})
		}
		var queryError *Error
		require.ErrorAs(t, err, &queryError, text)
		return strings.Repeat(" ", queryError.Position-1) + "^ " + queryError.Message
	})
}

func TestParseIgnoresInvisibleDifferences(t *testing.T) {
	expected := mustParse(t, `custodian:josé OR "wire transfer"`).Bind(testSchema)
	actual := mustParse(t, "\uFEFFCustodian:jose\u0301\u00A0OR\r\n\u200E\"wire\u00A0transfer”\u200B\t").Bind(testSchema)
	assert.Equal(t, expected, actual)
}

func TestParseEnforcesLimits(t *testing.T) {
	mustParse(t, strings.Repeat("a ", MaxTerms))
	mustParse(t, strings.Repeat("(", MaxDepth)+"a"+strings.Repeat(")", MaxDepth))
	for expected, text := range map[string]string{
		"query is empty":               " \n",
		"invalid UTF-8 at position 2":  "a\xff",
		"control character U+0000":     "a\x00",
		"exceeds the limit of 65536":   strings.Repeat("a", MaxBytes+1),
		"limit of 2048 terms":          strings.Repeat("a ", MaxTerms+1),
		"of 64 levels at position 65":  strings.Repeat("(", 10000),
		"of 64 levels at position 257": strings.Repeat("NOT ", 10000),
	} {
		_, err := Parse(text)
		assert.ErrorContains(t, err, expected)
	}
}

func TestCheckAcceptsValueThatSuitsOneSource(t *testing.T) {
	parsed := mustParse(t, "amount:high")
	require.NoError(t, parsed.Check([]Schema{testSchema, {{Name: "Amount", Type: Keyword}}}))
	assert.Equal(t, KindFalse, parsed.Bind(testSchema).Kind)
}

func TestBindPrefersExactFieldName(t *testing.T) {
	schema := Schema{{Name: "TO", Type: Keyword}, {Name: "to", Type: Keyword}}
	assert.Equal(t, "to:a AND TO:b", mustParse(t, "to:a To:b").Bind(schema).String())
}

func TestListTermsAndFields(t *testing.T) {
	parsed := mustParse(t, `a* -b NOT (c -"d e") custodian:f amount>5 a*`)
	assert.Equal(t, []api.Term{{Text: "a", Prefix: true}, {Text: "d e"}, {Field: "custodian", Text: "f"}}, parsed.ListTerms())
	assert.Equal(t, []string{"amount", "custodian", "subject", "text"}, parsed.Bind(testSchema).ListFields())
	assert.Len(t, parsed.SelectFields(testSchema), 4)
	assert.Equal(t, []api.Term{{Text: "wire trans*", Prefix: true}}, mustParse(t, `"wire trans*"`).ListTerms())
}

func TestParseNames(t *testing.T) {
	fieldType, err := ParseFieldType("number")
	require.NoError(t, err)
	assert.Equal(t, Number, fieldType)
	pushdown, err := ParsePushdown("inexact")
	require.NoError(t, err)
	assert.Equal(t, PushdownInexact, pushdown)
	_, err = ParseFieldType("")
	require.Error(t, err)
	_, err = ParsePushdown("always")
	require.Error(t, err)
}

func TestAppendJSON(t *testing.T) {
	filter := mustParse(t, `(amount:9007199254740993 OR -custodian:a*) time<2024-03-01`).Bind(testSchema)
	assert.Equal(t, []byte(`{"and":[{"or":[{"field":"amount","op":"eq","value":9007199254740993},`+
		`{"not":{"field":"custodian","op":"prefix","value":"a"}}]},{"field":"time","op":"lt","value":"2024-03-01T00:00:00Z"}]}`),
		filter.AppendJSON(nil))
}

func TestDecodeFilterRejectsInvalidFilters(t *testing.T) {
	for data, expected := range map[string]string{
		`{} x`:                                     "not valid JSON",
		`{"xor":[]}`:                               "unknown field",
		`{"and":[],"or":[]}`:                       "exactly one",
		`{"field":"x","op":"eq","value":"a"}`:      "not declared",
		`{"field":"text","op":"eq","value":"a"}`:   "does not apply",
		`{"field":"amount","op":"eq","value":"1"}`: "value is invalid",
		`{"field":"time","op":"eq","value":"now"}`: "value is invalid",
		strings.Repeat(`{"not":`, 500) + "{}" + strings.Repeat("}", 500): "nesting exceeds",
	} {
		_, err := DecodeFilter([]byte(data), testSchema)
		assert.ErrorContains(t, err, expected)
	}
}

// FuzzParse checks that an error has a position in the query, and that a filter survives both of its encodings.
func FuzzParse(f *testing.F) {
	for _, path := range []string{"testdata/split.txt", "testdata/errors.txt"} {
		for _, block := range readScenarios(f, path) {
			text, _, _ := strings.Cut(block, "\n")
			f.Add(text)
		}
	}
	f.Fuzz(func(t *testing.T, text string) {
		parsed, err := Parse(text)
		if err != nil {
			var queryError *Error
			require.ErrorAs(t, err, &queryError)
			require.True(t, queryError.Position >= 1 && queryError.Position <= max(1, len([]rune(text))), err)
			return
		}
		_ = parsed.Check([]Schema{testSchema})
		filter := parsed.Bind(testSchema)
		require.Equal(t, filter, parsed.Bind(parsed.SelectFields(testSchema)))

		decoded, err := DecodeFilter(filter.AppendJSON(nil), testSchema)
		require.NoError(t, err)
		require.Equal(t, filter, decoded)

		// Binding again repeats the ASCII spelling of a typographic keyword, and formatting can add nesting.
		if formatted := filter.String(); formatted != "" && typographyReplacer.Replace(formatted) == formatted && len(text) < MaxDepth {
			require.Equal(t, filter, mustParse(t, formatted).Bind(testSchema))
		}
	})
}

func FuzzDecodeFilter(f *testing.F) {
	f.Add(mustParse(f, `(amount:1e3 OR -custodian:a*) time:2024-03-01 b`).Bind(testSchema).AppendJSON(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		filter, err := DecodeFilter(data, testSchema)
		if err != nil {
			return
		}
		decoded, err := DecodeFilter(filter.AppendJSON(nil), testSchema)
		require.NoError(t, err)
		require.Equal(t, filter, decoded)
	})
}
