package query

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const twoAddresses = "dana@x.example, bob@y.example"

var storedTextByTypedText = map[string]string{
	"dana@x.example\nbob@y.example":                                     twoAddresses,
	"\uFEFFdana@x.example\r\n\r\nbob@y.example\r\n":                     "\uFEFF" + twoAddresses + "\r\n",
	"dana@x.example\tbob@y.example":                                     twoAddresses,
	"\"dana@x.example\",\n'bob@y.example'":                              twoAddresses,
	"Dana Weiss <dana@x.example>; Bob Lee <bob@y.example>":              twoAddresses,
	"Weiss, Dana <dana@x.example>; Lee, Bob (Legal) <bob@y.example>":    twoAddresses,
	`“Weiss, Dana” <dana@x.example>, "Lee; Bob" <bob@y.example>`:        twoAddresses,
	"Müller-O'Brien, D.<dana@x.example>\n山田 太郎 <mailto:bob@y.example>":  twoAddresses,
	"'Dana Weiss' <dana@x.example>; 'bob@y.example' <bob@y.example>":    twoAddresses,
	"dana weiss <dana@x.example>; support - R&D team <bob@y.example>":   twoAddresses,
	"<dana@x.example>; bob@y.example;":                                  twoAddresses + " ;",
	"Eve Adams; Dana <dana@x.example>; Jan de Vries; bob@y.example":     twoAddresses + `, "Eve Adams", "Jan de Vries"`,
	"To: Weiss, Dana <dana@x.example>; Bob <bob@y.example>":             "To:" + twoAddresses,
	"custodian:(van Dam <dana@x.example>; Bob <bob@y.example>)":         "custodian:(" + twoAddresses + ")",
	"(a OR b) Dana <dana@x.example>; Bob <bob@y.example> amount<5":      "(a OR b) " + twoAddresses + " amount<5",
	"kickback AND Dana <dana@x.example>; Bob <bob@y.example>wire":       "kickback AND " + twoAddresses + " wire",
	"-from:dana@x.example\nbob@y.example to:@x.example\n@y.example":     "-from:" + twoAddresses + " to:@x.example, @y.example",
	"(dana@x.example\nbob@y.example) time>=2024-01-01 time<=2024-02-01": "(" + twoAddresses + ") time>=2024-01-01 time<=2024-02-01",
	"Dana Weiss (dana@x.example) <dana@x.example>; Bob <bob@y.example>": twoAddresses,
	`Dana "DW" Weiss <dana@x.example>; Bob <bob@y.example>`:             twoAddresses,
	"田中 <dana@x.example>；李 <bob@y.example>":                             twoAddresses,
	"dana@x.example、bob@y.example.":                                     twoAddresses,
	"a_b#EXT#@host\nc@host":                                             "a_b#EXT#@host, c@host",
	"<a@host1>,2b":                                                      "a@host1 ,2b",
	"participants:\ndana@x.example\nbob@y.example\nAND kickback":        "participants:" + twoAddresses + "\nAND kickback",
	"a@host1\n2b@host": "a@host1, 2b@host",
}

func TestPastedAddressesAreAList(t *testing.T) {
	for typed, expected := range storedTextByTypedText {
		parsed := mustParse(t, typed)
		assert.Equal(t, expected, parsed.text)
		assert.True(t, IsStoredAs(typed, expected))
		assert.Equal(t, mustParse(t, expected).Bind(mailSchema).String(), parsed.Bind(mailSchema).String(), typed)
	}
	assert.Equal(t, "from:dana@x.example OR from:bob@y.example", mustParse(t, "from:dana@x.example\nbob@y.example").Bind(mailSchema).String())
}

func TestOtherQueriesWithAddressesAreNotRewritten(t *testing.T) {
	for _, text := range []string{
		"dana@x.example bob@y.example\n",
		"from:dana@x.example\nto:bob@y.example",
		"dana@x.example\n-bob@y.example",
		"dana@x.example\nAND bob@y.example",
		"dana@x.example\nkickback amount<5",
		"\"dana@x.example\nbob@y.example\"",
		`participants:"Dana Weiss <dana@x.example>"`,
	} {
		assert.Equal(t, text, mustParse(t, text).GetText())
	}
}

func TestStoredQueryKeepsLineBreaksAsAnd(t *testing.T) {
	for _, grammar := range []Grammar{Grammar1, Grammar2} {
		parsed, err := grammar.Parse("to:(dana@x.example\nbob@y.example)")
		require.NoError(t, err)
		assert.Equal(t, "to:dana@x.example AND to:bob@y.example", parsed.Bind(mailSchema).String())
	}
}

func TestTermBeforeDisplayNameIsRefused(t *testing.T) {
	for _, text := range []string{
		"kickback Dana Weiss <dana@x.example>",
		"(kickback Dana Weiss <dana@x.example>) time>=2024-01-01",
		"subject:Invoice Dana Weiss <dana@x.example>",
		"from:alice Dana Weiss <dana@x.example>",
		"amount > 5 Dana <dana@x.example>",
	} {
		_, err := Parse(text)
		assert.ErrorContains(t, err, "either a search term or the start of a display name", text)
	}
}

func TestErrorAfterListHasItsTypedPosition(t *testing.T) {
	for _, list := range []string{"Jörg Weiß <j@x.example>; Bob <b@y.example> ", "a@x.example\nb@x.example\nc@x.example "} {
		var queryError *Error
		require.ErrorAs(t, mustParse(t, list+"custodain:a").Check([]Schema{mailSchema}), &queryError)
		assert.Equal(t, len([]rune(list))+1, queryError.Position)
	}
}

func TestUnknownPeopleFieldSuggestsNoOppositeField(t *testing.T) {
	recipients := Schema{{Name: "cc", Type: Keyword}, {Name: "to", Type: Keyword}}
	for _, text := range []string{"from:a", "bcc:a"} {
		require.ErrorContains(t, mustParse(t, text).Check([]Schema{recipients}), `did you mean "participants"?`)
	}
	assert.ErrorContains(t, mustParse(t, "From:a").Check([]Schema{recipients, {{Name: "Sender", Type: Keyword}}}), `did you mean "Sender"?`)
}

// FuzzStoredText checks that a token, which holds GetText, continues the search that its first page began.
func FuzzStoredText(f *testing.F) {
	for typed := range storedTextByTypedText {
		f.Add(typed)
	}
	f.Fuzz(func(t *testing.T, typed string) {
		parsed, err := Parse(typed)
		if err != nil {
			return
		}
		stored, err := parsed.GetGrammar().Parse(parsed.GetText())
		require.NoError(t, err)
		assert.Equal(t, parsed.Bind(mailSchema).String(), stored.Bind(mailSchema).String())
	})
}

func BenchmarkParseLongestLists(b *testing.B) {
	for name, part := range map[string]string{"mailboxes": "Weiss, Dana Maria <dana@x.example>; ", "contacts": "A;", "brackets": "<a"} {
		text := "a@b\n" + strings.Repeat(part, (MaxBytes-4)/len(part))
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				_, _ = Parse(text)
			}
		})
	}
}

func TestInterruptedListIsRefused(t *testing.T) {
	for _, text := range []string{
		"Dana Weiss\tdana@x.example\nBob Lee\tbob@y.example", "dana@x.example\tLegal\nbob@y.example\tSales",
		"1. dana@x.example\n2. bob@y.example", "* dana@x.example\n* bob@y.example", "Dana (dana@x.example)\nBob (bob@y.example)",
		"Dana <dana@x.example>; R&D: Bob <bob@y.example>",
	} {
		_, err := Parse(text)
		require.ErrorContains(t, err, "interrupts this list", text)
	}
	_, err := Parse("a@host.example\nb@host.example\n#N/A\nc@host.example")
	require.ErrorContains(t, err, `"#N/A" in line 3 interrupts`)
	assert.Equal(t, "(a@host, b@host)\nkickback\n(c@host)", mustParse(t, "(a@host\nb@host)\nkickback\n(c@host)").GetText())
}
