package match

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/query"
)

// partySchema has a party as mail stores it (from), and as a table does in a keyword (to), a text (cc) and a custodian.
var partySchema = query.Schema{
	{Name: "cc", Type: query.Text},
	{Name: "custodian", Type: query.Keyword, Pushdown: query.PushdownExact, Traits: query.TraitLenientFilter},
	{Name: "from", Type: query.Keyword},
	{Name: "from_name", Type: query.Text},
	{Name: "reference", Type: query.Keyword},
	{Name: "sender", Type: query.Keyword, Pushdown: query.PushdownExact},
	{Name: "text", Type: query.Text},
	{Name: "time", Type: query.Time},
	{Name: "to", Type: query.Keyword, Pushdown: query.PushdownExact, Traits: query.TraitLenientFilter},
}

const danaQuery = `person:dana WITH {"dana":["dana.weiss@north.example","dana","d.weiss","U0417","Dana Weiss"]}`

func bindToPartySchema(t *testing.T, grammar query.Grammar, text string) query.Filter {
	t.Helper()
	parsed, err := grammar.Parse(text)
	require.NoError(t, err, text)
	schema := parsed.SelectFields(partySchema)
	schema.AllowAnyNameOrder()
	schema.EnableLenientFilters()
	return parsed.Bind(schema)
}

// evaluateValue returns truthUnknown if a row with value in field matches both filter and its negation.
func evaluateValue(t *testing.T, filter query.Filter, field, value string) truthValue {
	t.Helper()
	encoded, err := json.Marshal(value)
	require.NoError(t, err)
	row := parseRow(t, fmt.Sprintf("%q:%s", field, encoded))
	isMatch := Compile(filter).Match(row)
	if isMatch && Compile(query.Filter{Kind: query.KindNot, Children: []query.Filter{filter}}).Match(row) {
		return truthUnknown
	}
	return toTruthValue(isMatch)
}

func TestEveryTermFindsAFullNameInEveryField(t *testing.T) {
	values := []string{
		"Dana Weiss", "Weiss, Dana", `"Weiss, Dana" <dw@x.example>`, "'Dana Weiss' <dw@x.example>", "dw@x.example (Dana Weiss)",
		"bob@y.example, Dana Weiss <dw@x.example>", "Dr. Dana Weiss (Legal)",
	}
	for field, termField := range map[string]string{"to": "to", "cc": "cc", "from_name": "from", "custodian": ""} {
		texts := []string{`person:dana WITH {"dana":["Dana Weiss"]}`}
		for _, name := range []string{`"Dana Weiss"`, `"Dana Weiss"*`, `"Dana Wei*"`, `"Dana We?ss"`, `"Weiss, Dana"`} {
			if termField != "" {
				texts = append(texts, termField+":"+name, "participants:"+name)
			}
		}
		for _, text := range texts {
			filter := bindToPartySchema(t, query.Grammar7, text)
			for _, value := range values {
				assert.Equal(t, truthTrue, evaluateValue(t, filter, field, value), "%s on %s: %s", text, field, value)
			}
			assert.Equal(t, truthFalse, evaluateValue(t, filter, field, "Dana Lee <dlee@y.example>"), "%s on %s", text, field)
		}
	}
}

func TestPersonFindsAnAddressInsideACustodian(t *testing.T) {
	filter := bindToPartySchema(t, query.Grammar7, `person:dana WITH {"dana":["dw@x.example"]}`)
	for _, value := range []string{"D. W. <dw@x.example>", "bob@y.example; dw@x.example"} {
		assert.Equal(t, truthTrue, evaluateValue(t, filter, "custodian", value), value)
	}
}

func TestSourceWithItsOwnRulesIsAskedForEachOrderOfAName(t *testing.T) {
	pushed, _ := query.Split(bindToPartySchema(t, query.Grammar7, `sender:"Jan van Berg"`), func(*query.Predicate) query.Pushdown {
		return query.PushdownExact
	}, false)
	assert.Equal(t, `sender:"Jan van Berg" OR sender:"van Berg Jan" OR sender:"Berg Jan van" OR sender:"van Berg, Jan" OR sender:"Berg, Jan van"`,
		pushed.String())
}

func TestLoginMatchesOnlyAWholeParty(t *testing.T) {
	filter := bindToPartySchema(t, query.Grammar7, danaQuery)
	for expected, values := range map[truthValue][]string{
		truthTrue: {
			"dana", "DANA", "bob; dana", "bob, dana", "Dana;Bob", "dana <x@y.example>", `"d.weiss" <x@y.example>`, `CORP\dana`, "D. W. (U0417)",
			"Bob Lee, U0417", "'dana'", "bob\ndana", "Bob Lee <bob@y.example>, dana", "@dana", "[~dana]", "<@U0417>", "*dana*",
		},
		truthUnknown: {
			"bob dana", "Lee, Dana", "U0417 Bob", "dana, Bob Lee <bob@y.example>", "dana@y.example", "Dana/NORTH@NORTH", "dana#1234", "dana: owner",
			"bob/dana/eve", "bob+U0417",
		},
		truthFalse: {
			"Dana Lee", "Dana Lee <dlee@y.example>", "Lee, Dana <dlee@y.example>", `"Lee, Dana" <dlee@y.example>`, "dana lee <dlee@y.example>",
			"Robert D. Weiss <rweiss@y.example>", "dana.lee", "dana.lee@y.example", "Dana Lee/NORTH", "bob@dana.example", "",
		},
	} {
		for _, value := range values {
			assert.Equal(t, expected, evaluateValue(t, filter, "cc", value), value)
		}
	}
	assert.Equal(t, truthFalse, evaluateValue(t, filter, "from_name", "Robert D. Weiss"))
	assert.Equal(t, truthTrue, evaluateValue(t, filter, "from_name", "d.weiss"))

	row := parseRow(t, `"cc":"Lee, Dana"`)
	Compile(filter).MarkUnreadable(row)
	assert.True(t, IsMarkedPossible(row))
}

func TestGrammar7ChangesOnlyNewQueries(t *testing.T) {
	for _, scenario := range []struct {
		text, field, value string
		isMatch            bool
	}{
		{danaQuery, "to", "Weiss, Dana", true},
		{danaQuery, "cc", "Dana Lee <dlee@y.example>", false},
		{danaQuery, "from_name", "Robert D. Weiss", false},
		{`to:"Dana Weiss"`, "to", "Weiss, Dana", true},
		{"from:Weiss*", "from_name", "Dana Weiss", true},
		{"from:*Weiss*", "from_name", "Dana Weiss", true},
		{`participants:"Dana Weiss"*`, "from_name", "Weiss, Dana", true},
		{"PO-*", "text", "possible", false},
		{"approve PRE/5 payment PRE/5 audit", "text", "approve the audit and then the payment", false},
		{"approve PRE/5 (payment PRE/5 audit)", "text", "payment approve audit", false},
		{"cash PRE/5 cash PRE/5 cash", "text", "cash cash", false},
		{"1250000", "text", "Rs. 12,50,000", true},
		{`"paid 1,250,000 in cash"`, "text", "paid 12,50,000 in cash", true},
		{"text:1,25,00,000", "text", "12500000", true},
		{`"Rs. 12,50,000"`, "text", "Rs 1,250,000", true},
		{`"1,250,000 USD"`, "text", "1,250,000.00 USD", true},
		{`"paid 1250 to 4000 agents"`, "text", "paid 1,250.00 to 4000 agents", true},
		{"Perl?,", "text", "Is it Perl?, he asked", true},
		{"*north.example", "from", "dana@mail.north.example", true},
		{`from:"Dana Weiss"~1`, "from_name", "Dana M. Weiss", true},
		{`to:(Dana NEAR/1 Weiss)`, "to", "Dana M. Weiss <dw@x.example>", true},
		{"17-*", "text", "1750", false},
		{"participants:dan@*", "from_name", "Daniel Park", false},
		{"reference:INV\u20112024\u20130042", "reference", "INV-2024-0042", true},
		{"anna\u2010lena@x.example", "from", "anna-lena@x.example", true},
		{"from:@north\u2011bank.example", "from", "a@north-bank.example", true},
		{"time>2024\u201103\u201101", "time", "2024-03-02T00:00:00Z", true},
	} {
		for grammar, isMatch := range map[query.Grammar]bool{query.Grammar6: !scenario.isMatch, query.Grammar7: scenario.isMatch} {
			actual := evaluateValue(t, bindToPartySchema(t, grammar, scenario.text), scenario.field, scenario.value)
			assert.Equal(t, toTruthValue(isMatch), actual, "%s in grammar %d", scenario.text, grammar)
		}
	}
}

// TestPrefixFindsWhatItsStemFinds takes the values of rows and the terms from the same fragments, so that many of them match.
func TestPrefixFindsWhatItsStemFinds(t *testing.T) {
	fragments := []string{
		"Dana", "Weiss", "van", "O’Brien", "Müller-Lee", "dana.weiss", "dana@north.example", "dana@bücher.example", "dana@xn--bcher-kva.example",
		"north.example", "1250000", "1,250,000", "1250.00", "1,250", "PO-17", "東京", "Straße", "why?",
	}
	random := rand.New(rand.NewPCG(7, 1))
	matchCount := 0
	for range 1500 {
		words := []string{fragments[random.IntN(len(fragments))], fragments[random.IntN(len(fragments))], fragments[random.IntN(len(fragments))]}
		stemWords := slices.Clone(words[:1+random.IntN(2)])
		if random.IntN(4) == 0 {
			stemWords[0] = strings.NewReplacer("e", "?", "1250", "1,250,", ",", "", "Dana", "*ana").Replace(stemWords[0])
		}
		random.Shuffle(len(words), func(a, b int) { words[a], words[b] = words[b], words[a] })
		value := strings.Join(words[:1+random.IntN(3)], []string{" ", ", ", "; "}[random.IntN(3)])
		selector := []string{"", "text:", "from:", "to:", "cc:", "sender:", "participants:", "reference:"}[random.IntN(8)]
		stem := strings.Join(stemWords, " ")
		stems, prefixes := []string{`"` + stem + `"`}, []string{`"` + stem + `"*`}
		if len(stemWords) == 1 && !strings.HasSuffix(stem, ",") {
			stems, prefixes = append(stems, stem), append(prefixes, stem+"*")
		}
		for index := range stems {
			stemFilter, prefixFilter := bindToPartySchema(t, query.Grammar7, selector+stems[index]), bindToPartySchema(t, query.Grammar7, selector+prefixes[index])
			for _, field := range stemFilter.ListFields() {
				if evaluateValue(t, stemFilter, field, value) == truthTrue {
					matchCount++
					assert.Equal(t, truthTrue, evaluateValue(t, prefixFilter, field, value), "%s on %s: %s", selector+prefixes[index], field, value)
				}
			}
		}
	}
	assert.Greater(t, matchCount, 500)
}

func TestLoginWithADelimiterMatchesInAList(t *testing.T) {
	filter := bindToPartySchema(t, query.Grammar7, `person:dana WITH {"dana":["auth0|5f7c"]}`)
	assert.Equal(t, truthTrue, evaluateValue(t, filter, "cc", "auth0|1a2b, auth0|5f7c"))
	assert.Equal(t, truthFalse, evaluateValue(t, filter, "cc", "auth0|1a2b"))
}

func TestLoginMatchesDespiteAnInvisibleCharacter(t *testing.T) {
	filter := bindToPartySchema(t, query.Grammar7, danaQuery)
	for value, expected := range map[string]truthValue{
		"da\u200bna": truthTrue, "bob; da\u00adna": truthTrue, "\u200eU0417": truthTrue, "da\u200bna@y.example": truthUnknown, "Da\u200bna Lee": truthFalse,
	} {
		assert.Equal(t, expected, evaluateValue(t, filter, "cc", value), value)
	}
}
