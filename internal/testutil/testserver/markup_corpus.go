//go:build connectors

package testserver

import (
	"strings"
	"testing"

	"github.com/fedsearch/fedsearch/internal/query/match"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
)

// MarkupCorpus holds the values of the field body.
type MarkupCorpus struct {
	Name  string
	Texts []string
}

// GenerateMarkupCorpora returns 20,000 texts of GenerateCorpus three times: plain, as HTML with a tag after about every third word,
// and as that HTML with a reference inside one word of each text.
func GenerateMarkupCorpora() []MarkupCorpus {
	const rowCount = 20_000
	separators := []string{
		" ", " <b>", "</b> ", " ", "&nbsp;", ` <a href="https://north.example/a?b=1&amp;c=2">`, "</a> ", " ", " ", " ", " ", "</p><p>",
	}
	corpora := []MarkupCorpus{{Name: "plain"}, {Name: "html"}, {Name: "references"}}
	for _, row := range GenerateCorpus(0, rowCount) {
		var document strings.Builder
		for index, word := range strings.Fields(row.Text) {
			document.WriteString(word + separators[index%len(separators)])
		}
		for index, text := range []string{row.Text, "<p>" + document.String(), "<p>Z&uuml;rich " + document.String()} {
			corpora[index].Texts = append(corpora[index].Texts, text)
		}
	}
	return corpora
}

// BenchmarkMarkup measures whole searches of a MarkupCorpus, with the engine's filter, for both values of the setting markup. It also
// reports the rows that the store sends. newSubject gets the key fields of the entry.
func BenchmarkMarkup(b *testing.B, name string, newSubject func(fields string) conformance.Subject) {
	rareTerms := ListRareTerms()
	for _, search := range [][2]string{
		{"word", rareTerms[0]}, {"phrase", `"zebra ` + rareTerms[0] + `"`}, {"list5", FormatTermList(5)}, {"list20", FormatTermList(20)},
	} {
		for _, setting := range []string{"false", "true"} {
			connector := newSubject("fields: {body: {type: text, markup: " + setting + "}}").OpenConnector(b)
			request := conformance.NewRequest(b, connector, search[1])
			matcher := match.Compile(request.Residual)
			b.Run(name+"/"+search[0]+"/markup="+setting, func(b *testing.B) {
				conformance.ReadRows(b, connector, request)
				for b.Loop() {
					rows, matchCount := conformance.ReadRows(b, connector, request), 0
					for index := range rows {
						if matcher.Match(&rows[index].Record) {
							matchCount++
						}
					}
					b.ReportMetric(float64(len(rows)), "rows")
					b.ReportMetric(float64(matchCount), "matches")
				}
			})
		}
	}
}
