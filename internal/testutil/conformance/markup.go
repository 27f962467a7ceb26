package conformance

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query/markup"
	"github.com/fedsearch/fedsearch/internal/source"
)

// MarkupTexts holds the field body of the rows of CheckMarkup. The ids count from 1.
var MarkupTexts = []string{
	"<p>Paid in Z&uuml;rich.</p>",
	"wire&nbsp;transfer",
	"<strong>wire</strong> transfer",
	"*wire* transfer",
	"{color:red}wire{color} [transfer|https://bank.example/a] done",
	"[wire](https://bank.example/b) trans**fer**",
	"[b]wire[/b] [[Payments|transfer]]",
	`"wire":https://bank.example/c transfer`,
	"<p>a kick<b>back</b></p><p>for Stra&szlig;e</p>",
	"a strong wire, then a transfer to Zürich",
	"<table><tr><td>kick</td><td>back</td></tr></table>",
}

// CheckMarkup checks the searches of a source whose rows have MarkupTexts, with and without a gateway.
func CheckMarkup(t *testing.T, connector source.Connector) {
	t.Helper()
	for text, expectedIDs := range map[string]string{
		"zürich": "1 10", `"wire transfer"`: "2 3 4 5 6 7 8", `body:"transfer done"`: "5", "kickback": "9", "strasse": "9", "kickb*": "9",
		"wire W/0 transfer": "2 3 4 5 6 7 8", "~zurich": "1 10",
		// A word of the markup itself is a possible match, and so excludes no row.
		"bank.example": "5 6 8", "strong": "3 10", "wire NOT strong": "2 3 4 5 6 7 8", "paid NOT uuml": "1",
		"paid NOT zürich": "", `wire NOT "wire transfer"`: "10", "for NOT kickback": "",
	} {
		CheckWalks(t, connector, api.SearchRequest{Query: text}, strings.Fields(expectedIDs))
	}
}

// UnterminatedTexts holds the field body of the rows of CheckUnterminatedReferences. The ids count from 1.
var UnterminatedTexts = []string{
	"M&#252nchen", "Caf&eacute and K&oumlln", "bribe&nbspoffer", "&#8220secret&#xa0łódź",
	"he said &quotpayoff&quot twice", "wire &AMP cash&gtbonus;", "the &#39slush&#x27 &laquofund", "ki&#99kback", "laun&shyder Vi&#7879t",
	"<style>p {a: b}</STYLE >hidden<SCRIPT>go()</script> ledger", "h1. Offshore\r\n h2. accounts\nbq. in\np(note). Panama\n```text\nCity\n```",
}

// CheckUnterminatedReferences checks the searches of a source whose rows have UnterminatedTexts, with and without a gateway.
func CheckUnterminatedReferences(t *testing.T, connector source.Connector) {
	t.Helper()
	for text, expectedID := range map[string]string{
		"münchen": "1", "café": "2", "köln": "2", `"bribe offer"`: "3", "secret": "4", "łódź": "4", "payoff": "5", `"said payoff twice"`: "5",
		`"wire cash bonus"`: "6", "bonus": "6", "slush": "7", `"slush fund"`: "7", "kickback": "8", "kickb*": "8", "launder": "9", "việt": "9",
		`"hidden ledger"`: "10", "ledger NOT go": "10", `"offshore accounts in panama city"`: "11", "offshore NOT h1 NOT h2": "11",
	} {
		CheckWalks(t, connector, api.SearchRequest{Query: text}, []string{expectedID})
	}
}

var (
	// commonLetterWords consist of fragments that are frequent terms.
	commonLetterWords = []string{"dana", "alan", "into", "toby", "anna", "łódź", "škoda", "2024", "a1b2"}
	markupInWords     = []string{
		"<b>", "</B>", "</i><i>", `<span style="color: red; margin: 0">`, `<a href="https://x.example/?a=1&amp;b=2" title="a>b">`, "<wbr>", "<br>",
		"<!-- a <p> b -->", "<x:y>", "<sup>1</sup>", "<del>old</del>", "<img src=a>", "&shy;", "&#8203;", "&#xfe0f;", "\u200b<b>", "<b>\n", "&#10;",
		"[b]", "[/color]", "[url=http://x.example]", "{color:#f00}", "{*}", "{_}", "{{", "}}", "**", "*", "~~", "`", "''", "]]", "[_", "_]", "[*",
		"](http://x.example/a_(b))", "&lt;b&gt;&lt;/b&gt;", "</w:t><w:r><w:t>", "<del>a<s>b</s></del>",
		`<span style="display:none">x</span>`, "&shy", "&#8203", "&#847",
	}
	markupBetweenWords = []string{
		"&nbsp", "&#160", "&#x2014", "&#8221", "&quot", "&AMP", " &lt", "&not", "&frac12", "&#39", "&#9", "&#x27", "&#8364", "&quot ",
		"\nh2. ", "\n bq. ", "\np(a). ", "\n```go\n", "<style>a</STYLE>", "{info:title=a}", " [x] ",
		" ", " ", "&nbsp;", "&nbsp ", "&#160;", "&amp;", "&rarr;", "</p><p>", "</td>\n<td class=a>", "<style>p {a: b}</style>", " <sup>a b</sup> ", "<dd>",
		"|http://x.example] ", " [[A page|", " [http://x.example ", `":http://x.example/ü `, " %{color:red}", " %(note)", " !a.png! ", "[12] ", "][ref] ",
		"{quote}", "{code:java}", "[quote=Dana]", " {{cite|a b}} ", " <https://x.example|", "<![CDATA[", ".", "_",
		" ![a](b.png) ", " ~~old~~ ", " [s]old[/s] ", " [[File:a.png|b]] ", "|A page] ", "&lt;br&gt;", "<![endif]>",
		`<a title="a<b">`, `<x y="a&amp;b">`, "](a?b=1&c=2) ", "](http://x.example 'a') ",
	}
)

// GenerateMarkupTexts returns count texts whose words are split and separated by markup.
func GenerateMarkupTexts(random *rand.Rand, count int) (texts []string) {
	for range count {
		var text strings.Builder
		for _, word := range pickValues(random, slices.Concat(lenientWords, commonLetterWords), 1+random.IntN(3)) {
			if random.IntN(5) == 0 {
				word = respellWord(random, word)
			}
			text.WriteString(addMarkup(random, word) + pickValue(random, markupBetweenWords) + pickValue(random, []string{"", "", "<b>", "**"}))
		}
		texts = append(texts, text.String()+pickValue(random, []string{"", "[/b]"}))
	}
	return texts
}

func addMarkup(random *rand.Rand, word string) string {
	var pieces []string
	referenceShare := pickValue(random, []int{0, 0, 0, 20, 100})
	for _, character := range word {
		names, codes := markup.ListReferences(character)
		piece := string(character)
		if len(names) > 0 && random.IntN(2) == 0 {
			piece = pickValue(random, []string{"&", "&", "&", "&amp;"}) + pickValue(random, names) + ";"
		} else if random.IntN(100) < referenceShare {
			piece = fmt.Sprintf(pickValue(random, []string{"&#%d;", "&#%05d;", "&#x%x;", "&#X%04X;"}), pickValue(random, codes))
		}
		if len(piece) > 1 && random.IntN(6) == 0 {
			piece = strings.TrimSuffix(piece, ";")
		}
		pieces = append(pieces, piece)
	}
	for range pickValue(random, []int{0, 0, 1, 1, 2, len(pieces)}) {
		pieces = slices.Insert(pieces, random.IntN(len(pieces)+1), pickValue(random, markupInWords))
	}
	return strings.Join(pieces, "")
}

// splitWord inserts piece after each letter of word whose bit is set in mask.
func splitWord(word, piece string, mask int) string {
	var split strings.Builder
	for index, letter := range word {
		split.WriteString(string(letter) + strings.Repeat(piece, mask>>index&1))
	}
	return split.String()
}

// listUnterminatedSplits returns each of words after a reference without its semicolon, with U+200B at each set of positions, and with each
// of its letters as such a reference.
func listUnterminatedSplits(words []string) (texts []string) {
	for _, word := range words {
		for mask := range 1 << (len(word) - 1) {
			split := splitWord(word, "\u200b", mask)
			texts = append(texts, "&quot"+split, "&lt"+split+"_q", "q&#39"+split+".q", "&#x2022"+split+"q")
		}
		for index, letter := range word {
			for _, format := range []string{"%s&#%d%s", "%s&#x%X%s.q", "%s&#0%d%sq"} {
				texts = append(texts, fmt.Sprintf(format, word[:index], letter, word[index+1:]))
			}
		}
	}
	return texts
}

// ListMarkupSplits returns each of words with each piece of markup at each set of positions.
func ListMarkupSplits(words []string) (texts []string) {
	texts = listUnterminatedSplits(words)
	for _, word := range words {
		for _, piece := range append([]string{"<i>", "</a>", "<!-- to be -->", "&#8289;", "](a/b)"}, markupInWords...) {
			for mask := 1; mask < 1<<(len(word)-1); mask++ {
				texts = append(texts, splitWord(word, piece, mask)+" [/x]")
			}
		}
	}
	return texts
}

// GenerateMarkupQueries returns queries for GenerateMarkupTexts in the field body.
func GenerateMarkupQueries(random *rand.Rand) (queries []string) {
	words := slices.Concat(lenientWords, commonLetterWords)
	for _, word := range words {
		queries = append(queries, word, pickPrefix(random, word)+"*", word+" NEAR/1 "+pickValue(random, words), "NOT "+word)
		var phrases []string
		for _, other := range pickValues(random, words, 4) {
			phrases = append(phrases, quoteTerm(word+" "+other))
		}
		queries = append(queries, phrases[0], strings.Join(phrases, " OR "))
	}
	for _, absentCount := range []int{0, 0, 5, 15, 15, 250} {
		terms := pickValues(random, words, 3)
		for index := range absentCount {
			terms = append(terms, fmt.Sprint("absent", index))
		}
		queries = append(queries, strings.Join(terms, " OR "))
	}
	return queries
}
