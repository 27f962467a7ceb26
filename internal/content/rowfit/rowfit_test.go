package rowfit

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/base/reading"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/query/match"
	"github.com/fedsearch/fedsearch/internal/record"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
)

var schema = query.Schema{{Name: "files", Type: query.Text}, {Name: "text", Type: query.Text}, {Name: "to", Type: query.Keyword}}

func TestShortenedRowMatchesLikeTheDocument(t *testing.T) {
	const maxRowBytes = 16 << 10
	random := rand.New(rand.NewPCG(1, 2))
	generateText := func() string {
		terms := []string{"wire", "transfer", "wire transfer", "zebra", "zebras", "送金", "wire" + strings.Repeat(" ", 2500) + "transfer"}
		var text strings.Builder
		for range 3 {
			text.WriteString(strings.Repeat([]string{"filler ", "\"é\"\n", "記録"}[random.IntN(3)], random.IntN(2000)))
			text.WriteString(" " + terms[random.IntN(len(terms))] + " ")
		}
		return text.String()
	}
	for range 40 {
		recipients := Member{Name: "to"}
		for index := range random.IntN(3000) {
			recipients.Values = append(recipients.Values, fmt.Sprintf("user%d@example.com", index))
		}
		document := Document{ID: "1", Members: []Member{
			NewText("subject", "short"), recipients, NewText("text", generateText()),
			{Name: "files", Values: []string{generateText(), generateText()}, IsText: true},
		}}
		var whole, shortened record.Record
		require.NoError(t, document.Encode(&whole))
		for _, text := range []string{
			"zebra", "-zebra", "zebr* 送金", "wire -zebras", "to:user1500@example.com", "-to:user999*", `text:"wire transfer"`,
			`regex("wire\s{9,}tr")`, `regex("(filler|録)$")`, `zebra -regex("^ filler")`,
		} {
			filter := conformance.BindQuery(t, text, schema)
			require.NoError(t, document.BuildRow(&shortened, 2*maxRowBytes, filter), text)
			require.LessOrEqual(t, len(shortened.JSON), 2*maxRowBytes)
			require.Equal(t, `"short"`, string(shortened.GetValue("subject")))
			matcher := match.Compile(filter)
			require.Equal(t, matcher.Match(&whole), matcher.Match(&shortened), text)
		}
	}
}

func TestShortenedRowKeepsItsPossibleMatches(t *testing.T) {
	filler := strings.Repeat("filler ", 5000)
	content := NewContent("files", reading.Text{Value: filler + `CORP\tsmith`})
	recipients := Member{Name: "to", Values: append(strings.Fields(filler), "/O=NORTH/OU=GROUP/CN=DANA")}
	document := Document{ID: "1", Members: []Member{content, recipients, NewText("text", filler+`<a href="zebra">fee</a>`)}}
	withMarkup := query.NewFilter(query.Predicate{Field: "text", Type: query.Text, Operator: query.OpMatch, Value: "zebra", ReadsMarkup: true})
	for _, filter := range []query.Filter{
		conformance.BindQuery(t, "smith", schema), conformance.BindQuery(t, "to:dana@north.example", schema), withMarkup,
	} {
		var row record.Record
		require.NoError(t, document.BuildRow(&row, 16<<10, filter))
		assert.Equal(t, match.Possible, match.Compile(filter).Evaluate(&row), filter.ListFields())
	}
}

func TestRowThatCannotHoldItsPassagesIsRefused(t *testing.T) {
	document := Document{ID: "1", Members: []Member{NewText("text", strings.Repeat("filler ", 1000)+"zebra")}}
	assert.ErrorContains(t, document.BuildRow(new(record.Record), 200, conformance.BindQuery(t, "zebra", schema)), "max_row_bytes 200")
}

func TestFindMatchingValues(t *testing.T) {
	filter := conformance.BindQuery(t, "(zebra OR wir*) -lion", schema)
	assert.Equal(t, []int{0, 3}, Member{Name: "files", Values: []string{"a zebra", "lion", "", "wire"}}.FindMatchingValues(filter))
}
