package match

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/record"
)

func compileForBody(t testing.TB, text string, traits query.Traits) *Matcher {
	parsed, err := query.Parse(text)
	require.NoError(t, err)
	return Compile(parsed.Bind(query.Schema{{Name: "body", Type: query.Text, Traits: traits}}))
}

func buildBodyRow(t testing.TB, body any) *record.Record {
	value, err := json.Marshal(body)
	require.NoError(t, err)
	var builder record.Builder
	builder.Reset("1")
	builder.AddJSON("body", value)
	row := new(record.Record)
	require.NoError(t, builder.Finish(row))
	return row
}

func TestDisplayedTextIsCertainAndMarkupIsPossible(t *testing.T) {
	for _, test := range []struct {
		body     any
		text     string
		expected Result
	}{
		{"<p>Paid in Z&uuml;rich.</p>", "zürich", Certain},
		{"<p>Paid in Z&uuml;rich.</p>", "NOT zürich", No},
		{"<p>Paid in Z&uuml;rich.</p>", "NOT uuml", Possible},
		{"<p>Paid in Z&uuml;rich.</p>", "basel", No},
		{[]any{7, "<b>wire</b> transfer"}, `7 "wire transfer"`, Certain},
		{[]any{"<b>wire</b>", "transfer"}, `"wire transfer"`, No},
		{"<span>wire</span><span>trans</span><b>fer</b>", `"wire transfer"`, Possible},
		{"wire<sup>1</sup> transfer", `"wire transfer"`, Possible},
		{"wire<sup>1</sup> transfer", "wire", Certain},
		{"wire <del>the</del> transfer", "wire W/0 transfer", Possible},
		{"<w:t>kick</w:t><w:t>back</w:t>", "kickback", Possible},
		{"kick*back*", "kickback", Possible},
		{"&lt;b&gt;Z&amp;uuml;rich&lt;/b&gt;", "zürich", Possible},
		{"東京<br>都", "東京都", Certain},
		{"<p>東京</p><p>都</p>", "東京都", No},
		{"List<String>", "string", Certain},
	} {
		row := buildBodyRow(t, test.body)
		stored, matcher := string(row.GetValue("body")), compileForBody(t, test.text, query.TraitMarkup)
		assert.Equal(t, test.expected, matcher.Evaluate(row), "%s in %v", test.text, test.body)
		matcher.MarkUnreadable(row)
		assert.Equal(t, test.expected == Possible, row.GetValue(query.UnsearchablePartsField) != nil, "mark for %s in %v", test.text, test.body)
		assert.Equal(t, stored, string(row.GetValue("body")))
	}
}

func TestPhraseMatchesAcrossNestedAndLongMarkup(t *testing.T) {
	longValue := strings.Repeat("A", 5000)
	matcher := compileForBody(t, `"wire transfer"`, query.TraitMarkup)
	for expected, bodies := range map[Result][]string{
		Certain: {
			"[wire](https://x.example/" + longValue + ") transfer", "[wire](https://x.example 'title') transfer",
			`wire <a title="a<b" href=x>transfer</a>`, "wire <![if !vml]> <![endif]>transfer",
		},
		Possible: {
			"wire ![logo](a.png) transfer", "wire ![logo](data:image/png;base64," + longValue + ") transfer",
			"wire [img]http://x.example/a.png[/img] transfer", "wire [[File:a.png|thumb]] transfer",
			"wire ~~old~~ transfer", "wire [s]old[/s] transfer", "wire <del>old <s>a</s> b</del> transfer",
			`wire<ref name="a">x <sup>1</sup> y</ref> transfer`, "wire&lt;br/&gt;transfer",
			"[wire](page?a=1&b=2) transfer", "[wire](<my page>) transfer", "[wire|Some Page] transfer",
			`wire <ac:link title="a &amp; b">transfer`, "wire {{cite|a &amp; b}} transfer",
			"<w:t>wire tr</w:t></w:r><w:r><w:rPr><w:b/></w:rPr><w:t>ansfer</w:t>",
			`wire trans<span style="display:none">x</span>fer`,
		},
		No: {"wire ![logo](a.png) the transfer", "wire ~~old~~ the ~~new~~ transfer", "wire <del>old</s> transfer"},
	} {
		for _, body := range bodies {
			assert.Equal(t, expected, matcher.Evaluate(buildBodyRow(t, body)), "%.80s", body)
		}
	}
}

func TestReferenceWithoutASemicolonIsDecoded(t *testing.T) {
	for body, text := range map[string]string{
		"Z&#252rich": "zürich", "Z&#xfcrich": "zürich", "Z&uumlrich": "zürich", "Caf&eacute": "café", "&#65&#66.": "ab",
		"<b>wire</b>&nbsptransfer": `"wire transfer"`, "&#8220kickback&#8221": "kickback",
	} {
		assert.Equal(t, Possible, compileForBody(t, text, query.TraitMarkup).Evaluate(buildBodyRow(t, body)), "%s in %s", text, body)
	}
	assert.Equal(t, Certain, compileForBody(t, "aring", query.TraitMarkup).Evaluate(buildBodyRow(t, "?a=1&aring=2")))
}

func BenchmarkMarkup(b *testing.B) {
	for name, piece := range map[string]string{
		"plain": "The payment was made by wire transfer in March. ",
		"html":  "<p>The payment was made by <b>wire</b>&nbsp;transfer.</p>",
		"split": "<p>The payment was made by wire trans<b>fer</b> today.</p>",
	} {
		row := buildBodyRow(b, strings.Repeat(piece, 10))
		for setting, traits := range map[string]query.Traits{"false": 0, "true": query.TraitMarkup} {
			matcher := compileForBody(b, "zebra", traits)
			b.Run(name+"/markup="+setting, func(b *testing.B) {
				for b.Loop() {
					matcher.Match(row)
				}
			})
		}
	}
}
