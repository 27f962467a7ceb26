package query

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func checkNewQuery(text string, schemas ...Schema) error {
	parsed, err := Parse(text)
	if err != nil {
		return err
	}
	return parsed.Check(append(schemas, mailSchema))
}

var foreignQueriesByHint = map[string][]string{
	`regex("PATTERN")`: {
		`"##\d{3}-\d{2}-\d{4}"`, `##\d{3}`, `"##app.*ie"`, `text:"##199[0-9]"`, `"\d{3}-\d{2}"`, `text:"[0-9]{3}"`, `\d\d-\d\d`,
		`/\d{3} \d{2}/`, `text:/ab.*/`, `regexp("a.*b")`, `regex(a.*b)`, `text:regex(a)`, `\bapple\b`, "^apple",
	},
	"participants:a@b.example": {"mail(a@b.example)", "fraud w/5 MAIL(*@b.example)"},
	"time>=2002-09-01":         {"date(september 2002)", "DATE(aft 1/1/2020)", "(a OR date(2002))"},
	"form of the number":       {"creditcard(*)", "<ssn>"},
	"first word of a text":     {"x w/10 xfirstword", "(xlastword w/5 x)"},
	"not ranked":               {"apple andany pear", "cat XRANK(cb=100) dog"},
	"amount>=low":              {"apple w/5 12~~17", "$50..$100"},
	"a NOT (a W/5 b)":          {"apple NOT w/5 pear"},
	"no stemming":              {"apply~ w/5 loan", "fuzzy(apple)", "stem(pay)", "soundex(smith)"},
	"thesaurus":                {"fast&"},
	"? for one character":      {"ba%%nana", "wom#n", "fraud$3", "wom!n", "colo$r"},
	`\d for each =`:            {"555-===-===="},
	"by frequency":             {"atleast5(fraud)"},
	"letter case":              {"allcaps(aids)"},
	"word* or":                 {"plural(damages)", "FORMSOF(INFLECTIONAL, drive)"},
	"PRE/5":                    {"apple +5 pear"},
	"NEAR/5":                   {"a BEFORE/5 b", `a w\5 b`, "a within 5 words of b", "a NEXT/3 b", "a P/5 b", "a w/five b", "a NEAR[5] b"},
	"a NOT b":                  {"apple % pear"},
	"(a OR b)":                 {"ANY(cat dog)", "NONE(cat dog)", "WORDS(tv television)"},
	"for a phrase":             {`wire\ transfer`, "phrase(wire transfer)", `string("a b")`},
	"every text field":         {"*:apple"},
	"field:value": {
		`xfilter(name "a*")`, "TI(smith)", "name contains smith", "(custodian CONTAINS smith)", "text(smith)", "[Custodian] IS SET",
		"custodian IS NOT NULL", "custodian IS EMPTY", "custodian IN (a, b)", "amount BETWEEN 1 AND 5",
	},
}

func TestForeignSyntaxIsRefusedWithTheEquivalent(t *testing.T) {
	for hint, queries := range foreignQueriesByHint {
		for _, text := range queries {
			assert.ErrorContains(t, checkNewQuery(text), hint, text)
		}
	}
}

func TestTokenWithForeignSyntaxKeepsItsMeaning(t *testing.T) {
	parsed, err := Grammar3.Parse("date(september 2002)")
	if assert.NoError(t, err) {
		assert.Equal(t, "text:date AND text:september AND text:2002", parsed.Bind(Schema{{Name: "text", Type: Text}}).String())
	}
}

func TestOrdinaryTextIsNoForeignSyntax(t *testing.T) {
	for _, text := range []string{
		"401(k)", "date(s)", "name(s) address(es)", "e-mail(s)", "mail (work)", "date (september 2002)", "update(september)", `"date(september 2002)"`,
		"AT&T R&D", "C++ C#", "#4711", `"## Heading"`, "##4711", "w/o", "coffee w/ 2 sugars", "call +49 30 1234", "+1 year", "50% off", "10.0.0.1",
		`"C:\d\docs\w2"`, `CORP\dsmith`, "page#section", "it contains nuts", "PAYMENT IS SET", "within 5 days", "CO(2)", "[urgent] wire",
		"wait... what", `custodian:"[0-9]"`, "W2 N95", "custodian:xfirstword", "custodian:(fast& OR 1..5)",
	} {
		assert.NoError(t, checkNewQuery(text), text)
	}
}

func TestHashSignBeforeAWordHasANote(t *testing.T) {
	assert.Contains(t, mustParse(t, "#smith").ListNotes()[0], "no phonic search")
	assert.Empty(t, mustParse(t, `"#smith" #4711`).ListNotes())
}

func TestOperatorThatMayBeTextHasANote(t *testing.T) {
	for text, operator := range map[string]string{
		`"apple OR pear"`: "OR", `"(a OR b) w/5 c"`: "OR", `"apple w/5 pear"`: "w/5", `"apple * pear"`: "*", `"apply~ loan"`: "apply~",
		"apple N3 pear": "N3", "apple ODER pear": "ODER", "apple MINUS pear": "MINUS",
	} {
		notes := mustParse(t, text).ListNotes()
		if assert.Len(t, notes, 1, text) {
			assert.Contains(t, notes[0], operator+" is searched for as text")
		}
	}
	assert.Empty(t, mustParse(t, `"TERMS AND CONDITIONS" "terms or conditions" custodian:W2 "5*3" next`).ListNotes())
}

func TestFieldOfAnotherProductSuggestsItsEquivalent(t *testing.T) {
	files := Schema{{Name: "extension", Type: Keyword}, {Name: "milestone", Type: Keyword}, {Name: "name", Type: Text}}
	for text, expected := range map[string]string{
		"filetype:pdf": `"extension"`, `"File Extension":pdf`: `"extension"`, "filename:a": `"name"`, "body_text:a": "unknown field",
		"has:attachment": "attachments:*", "older_than:2d": "time<", "mailbox:a": `"custodian"`, "_exists_:title": "field:*",
	} {
		assert.ErrorContains(t, checkNewQuery(text, files), expected, text)
	}
}
