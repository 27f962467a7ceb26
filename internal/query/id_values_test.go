package query

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var expectedByIDQuery = map[string]string{
	`id:a`:                                 `id:"A"`,
	`id:("a \" b" OR "c\\" OR d/e) f`:      `id:("A \" B" OR "C\\" OR "D/E") f`,
	`x (-ID:“a b” y) NOT id = c`:           `x (-ID:"A B" y) NOT id = "C"`,
	`id:"a", "b" c`:                        `id:"A", "B" c`,
	`id:((a) OR NOT (b c)) d`:              `id:(("A") OR NOT ("B" "C")) d`,
	`id:(a* OR "b"* OR c) id:regex("d")`:   `id:(a* OR "b"* OR "C") id:regex("d")`,
	`"id:(" a ")" subject:id:b uid:c`:      `"id:(" a ")" subject:id:b uid:c`,
	`"id":a “ID”:"b" "id" c`:               `"id":"A" “ID”:"B" "id" c`,
	`id: "a/b" c`:                          `id: "A/B" c`,
	`id:"a";"b" | "c"，d e`:                 `id:"A";"B" | "C"，"D" e`,
	`id:a, b id:(c; d,) id:e, subject:f`:   `id:"A", "B" id:("C"; "D",) id:"E", subject:f`,
	`~id:a id:~"b"`:                        `~id:"A" id:~"B"`,
	`id:(a OR regex("b\")") OR c) d`:       `id:("A" OR regex("b\")") OR "C") d`,
	`id:(a -b -"c" −(d) -5) id:-e`:         `id:("A" -"B" -"C" −("D") "-5") id:"-E"`,
	`name:a,id:b size:1;id:c name:d*|id:e`: `name:a,id:"B" size:1;id:"C" name:d*|id:"E"`,
	`id:a(1).txt`:                          `id:"A"(1).txt`,
	`id>a id b`:                            `id>"A" id b`,
	`id!=a id <> "b" id≠c id==(d) id! e`:   `id!="A" id <> "B" id≠"C" id==("D") id! e`,
	`id>5 id:<=a id : b`:                   `id>5 id:<="A" id : "B"`,
	"id:(\"a\x01\" OR \"b":                 "id:(\"A\x01\" OR \"B\"",
}

func TestReplaceIDValues(t *testing.T) {
	for text, expected := range expectedByIDQuery {
		assert.Equal(t, expected, ReplaceIDValues(text, strings.ToUpper), text)
	}
}

// The audit log must show every term that is not an id.
func FuzzReplaceIDValuesKeepsOtherTerms(f *testing.F) {
	for text := range expectedByIDQuery {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		var replacedIDs []string
		replaced := ReplaceIDValues(text, func(id string) string { replacedIDs = append(replacedIDs, id); return "" })
		parsed, err := Parse(text)
		if err != nil || len(replacedIDs) == 0 {
			return
		}
		for _, term := range parsed.terms {
			if !strings.EqualFold(term.field, "id") && strings.Contains(text, term.text) {
				require.Contains(t, replaced, term.text)
			}
		}
	})
}

// Each id that the parser reads as one must be replaced.
func FuzzReplaceIDValuesReplacesEveryID(f *testing.F) {
	for text := range expectedByIDQuery {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		const replacement = "digest"
		if _, err := Parse(text); err != nil {
			return
		}
		replaced, err := Parse(ReplaceIDValues(text, func(string) string { return replacement }))
		if err != nil {
			return
		}
		for _, term := range replaced.terms {
			if strings.EqualFold(term.field, "id") && term.operator == OpEqual && term.regex == "" && !term.isPrefix && !strings.ContainsAny(term.text, "*?~") {
				require.Equal(t, replacement, term.text)
			}
		}
	})
}
