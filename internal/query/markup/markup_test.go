package markup

import (
	"encoding/json"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/base/reading"
)

var wordsByStoredText = map[string]string{
	"<p>Paid in Z&uuml;rich.</p>":                             "Paid in Zürich",
	"wire&nbsp;transfer, wire&nbsp transfer":                  "wire transfer wire transfer",
	"&Lstrok;&oacute;d&zacute; &#138;koda &#x41;&#066;":       "Łódź Škoda AB",
	`<a href="x" title="a>b">wire</a> kick<B>back</B>`:        "wire kickback",
	"a<br/>b</p><p>c<style>p {color: red}</style>d":           "a b c d",
	"kick<!-- <p> -->back <![CDATA[x]]>":                      "kickback x",
	"Dana <dana@north.example> List<String> a < b > c":        "Dana dana north example List String a b c",
	"R&D; AT&T &notit; 5*3 a[i] snake_case":                   "R D AT T notit 5 3 a i snake case",
	"[b]wire[/b] [url=http://x.example]trans[/url]fer":        "wire transfer",
	"{color:red}wire{color} {{trans}}{*}fer{*} {code:java}":   "wire transfer",
	"[wire|https://x.example/a] <https://x.example|transfer>": "wire transfer",
	"[wire](https://x.example/a_(b) \"title\") trans**fer**":  "wire transfer",
	"[[Payment|wire]] [https://x.example trans''fer'']":       "wire transfer",
	"a<style>b</STYLE\n>c<Script>d</b></scripts></sCript>e":   "a c e",
	"h1. wire\n\t bq. transfer\np. 12 h2. x":                  "wire transfer p 12 h2 x",
	"a\n\tpre. b\n```go\nc":                                   "a pre b go c",
	`"wire":https://x.example/a trans[*fer*]`:                 "wire transfer",
}

func TestDisplayedText(t *testing.T) {
	for stored, expected := range wordsByStoredText {
		displayed, _, _ := Read(stored)
		words := strings.FieldsFunc(displayed.Value, func(character rune) bool { return !reading.IsWordCharacter(character) })
		assert.Equal(t, expected, strings.Join(words, " "), stored)
	}
}

func TestPlainTextHasNoOtherReading(t *testing.T) {
	for _, stored := range []string{"", "*wire* transfer", "a < b & c > d!", "5*3", "Dana <dana@north.example>", `{"a": {"b": 1}}`} {
		_, _, hasMarkup := Read(stored)
		assert.False(t, hasMarkup, stored)
	}
}

func FuzzRead(f *testing.F) {
	for stored := range wordsByStoredText {
		f.Add(stored)
	}
	f.Fuzz(func(t *testing.T, stored string) {
		if !utf8.ValidString(stored) {
			return
		}
		displayed, others, hasMarkup := Read(stored)
		var encoded strings.Builder
		encoder := json.NewEncoder(&encoded)
		encoder.SetEscapeHTML(false)
		require.NoError(t, encoder.Encode(stored))
		require.True(t, !hasMarkup || MayOccurInJSON([]byte(strings.TrimSpace(encoded.String()))))
		for _, text := range append(others, displayed) {
			for _, alternative := range text.Alternatives {
				require.True(t, alternative.IsValid(len(text.Value)))
				require.True(t, utf8.ValidString(text.Value[alternative.Start:alternative.End]))
			}
		}
	})
}

func BenchmarkRead(b *testing.B) {
	for name, piece := range map[string]string{
		"html": `<p class="a">Paid in Z&uuml;rich by <strong>wire</strong> transfer.</p>`, "tags": `<a x="`, "brackets": "[[a](", "braces": "{a:", "stars": "a**",
		"pipes": "|#a", "images": "![a](", "tildes": "~~a ", "runs": "<x>", "titles": "](a/ '",
	} {
		stored := strings.Repeat(piece, 1<<20/len(piece))
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(len(stored)))
			for b.Loop() {
				Read(stored)
			}
		})
	}
}
