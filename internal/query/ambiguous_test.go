package query

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// checkRefusals also checks that a token with each text, which an earlier release accepted, still opens.
func checkRefusals(t *testing.T, expected string, texts ...string) {
	t.Helper()
	for _, text := range texts {
		_, err := Parse(text)
		require.ErrorContains(t, err, expected, text)
		_, err = Grammar2.Parse(text)
		require.NoError(t, err, text)
	}
}

func TestDetachedPartOfATimeIsRefused(t *testing.T) {
	for _, zone := range []string{"-5:00", "\u221205:00", "\u201305:00", "UTC -5", "-0500 (EST)", "est", "America/New_York", "+5:30", "SAST"} {
		checkRefusals(t, "ends the time", "time<2024-03-01 08:00 "+zone)
	}
	checkRefusals(t, "ends the time", "time>=2024-03-01 -05:00", "time>=2024-03-01, 08:00", "time>=2024-03-01 08:00:00,123", "time>2024-03-01 at 8:00")
	for _, text := range []string{"time<2024-03-01 08:00 NOT a", "time<2024-03-01 08:00 -draft", "time<2024-03-01 -2023", "time<2024-03-01 SWIFT", "time:2024-03-01,2024-03-05"} {
		mustParse(t, text)
	}
}

func TestFurtherForeignSyntaxIsRefused(t *testing.T) {
	checkRefusals(t, "quote", "subject：wire", "transfer （wire OR bank）", "path:open；closed", "wire AND/OR bank", "5<amount<10",
		"amount:1 250 000", "path:NOT open", "path:!open", "subject:-wire")
	for _, text := range []string{"amount:-5", "state:OR", "（株）東京", "path:NOT", "a AND OR1"} {
		mustParse(t, text)
	}
}

func TestGrammar3KeepsTheFiltersOfPlainQueries(t *testing.T) {
	runSplitScenarios(t, "testdata/split.txt", Grammar3, testSchema)
	runErrorScenarios(t, "testdata/errors.txt", Grammar3)
}

func TestPastedPeopleAreAList(t *testing.T) {
	for typed, expected := range map[string]string{
		"dana@x.example; Bob Lee":                                   `dana@x.example, "Bob Lee"`,
		"Bob; dana@x.example":                                       `dana@x.example, "Bob"`,
		"participants:(Bob Lee; dana@x.example)":                    `participants:(dana@x.example, "Bob Lee")`,
		"Dana Weiss [dana@x.example]; Bob [mailto:bob@y.example]":   twoAddresses,
		"•dana@x.example\n•bob@y.example":                           twoAddresses,
		"dana@x.example\u200c\nbob@y.example":                       twoAddresses,
		"dana@x.example\n+1555@y.example":                           "dana@x.example, +1555@y.example",
		"subject:invoice\ndana@x.example\nbob@y.example\namount>5":  "subject:invoice\n" + twoAddresses + "\namount>5",
		"kickback dana@x.example\nbob@y.example wire":               "kickback " + twoAddresses + " wire",
		"from:(eve, Bob, dana@x.example, ann; b@y.example) invoice": "from:(eve, Bob, dana@x.example, ann; b@y.example) invoice",
		"custodian:Bob;dana@x.example,ann invoice":                  "custodian:Bob;dana@x.example,ann invoice",
	} {
		assert.Equal(t, expected, mustParse(t, typed).GetText())
	}
}

func TestTextBesideAPastedListIsRefused(t *testing.T) {
	const column = "dana@x.example\nbob@y.example"
	for text, expected := range map[string]string{
		"Email\r\n" + column:                       `"Email" in line 1`,
		"e-mail address\n" + column:                `"address" in line 1`,
		"participants:(Email\n" + column + ")":     `"Email" in line 1`,
		"from:Email\n" + column:                    `"Email" in line 1`,
		column + "\nn/a":                           `"n/a" in line 3`,
		column + "\nbob.smith\n":                   `"bob.smith" in line 3`,
		"participants:\n" + column + "\nkickback":  `"kickback" in line 4`,
		"kickback\nDana <a@x.example>\n<b@y.test>": `"kickback" in line 1`,
		"Dana <dana@x.example>, Bob Lee":           `"Bob" in line 1`,
		"Bob Lee, dana@x.example":                  `"Lee" in line 1`,
		"Dana <dana@x.example>; Bob Lee (Legal)":   `"Legal" in line 1`,
		"Dana <dana@x.example>; Legal team":        `"team" in line 1`,
		"Dana <dana@x.example>; van der Berg, Jan": `"van" in line 1`,
		"van der Berg, Jan; Dana <dana@x.example>": `"der" in line 1`,
		"1. dana@x.example, 2. bob@y.example":      "interrupts this list",
		"Dana dana@x.example; Bob bob@y.example":   "list of addresses",
		"Kickback Dana Weiss <dana@x.example>":     "either a search term",
	} {
		_, err := Parse(text)
		assert.ErrorContains(t, err, expected, text)
	}
}

func TestListOfTooManyNumbersIsRefused(t *testing.T) {
	checkRefusals(t, "limit of 2048 terms", "custodian:1"+strings.Repeat(",2", MaxTerms))
}

func TestStoredListStillBelongsToItsTypedText(t *testing.T) {
	assert.True(t, IsStoredAs("kickback\nDana <dana@x.example>\nBob <bob@y.example>", "kickback\n"+twoAddresses))
}

func TestWordAfterATimeIsATerm(t *testing.T) {
	for _, tail := range []string{"T08:00:00Z central bank", "T08:00:00+01:00 ART", " 08:00 VAT", " 08:00 IT budget", " 08:00 TEXT:wire", " 08:00 está", " 08:00 AT&T"} {
		mustParse(t, "time>2024-03-01"+tail)
	}
	for _, zone := range []string{"MEZ", "MESZ", "msk", "Uhr", "NZDT", "BRT", "WIB", "Eastern time", "+0200 (SAST)", "cet+1"} {
		checkRefusals(t, "ends the time", "time<2024-03-01 08:00 "+zone, "(time<2024-03-01 08:00 "+zone+") wire")
	}
}

func TestAmbiguousNumberIsRefusedByFieldType(t *testing.T) {
	schemas := []Schema{{{Name: "amount", Type: Number}, {Name: "status", Type: Keyword}, {Name: "subject", Type: Text}}}
	for _, text := range []string{"subject:(737 800)", "subject:10 million", "status:3 404", "status:17,18", "id:17,18", `subject:"12,50"`, "subject:12, 50", "12,50"} {
		require.NoError(t, mustParse(t, text).Check(schemas), text)
	}
	for _, text := range []string{"amount:1 250", "amount:5 million", "subject:12,50", "-subject:1,5"} {
		require.ErrorContains(t, mustParse(t, text).Check(schemas), "quote", text)
	}
}

func TestTypedListMayMixNamesAndAddresses(t *testing.T) {
	for text, expected := range map[string]string{
		"from:(a@x.example,\n b@x.example,\n alice)":         "from:(a@x.example OR b@x.example OR alice)",
		"from:(\nalice,\n a@x.example,\n b@x.example\n)":     "from:(alice OR a@x.example OR b@x.example)",
		"from:(a@x.example,\n b@x.example,\n \"Bob Lee\"\n)": `from:(a@x.example OR b@x.example OR "Bob Lee")`,
		"from:a@x.example,Bob kickback":                      "from:(a@x.example OR Bob) kickback",
		"from:((alice, a@x.example) OR bob)":                 "from:(alice OR a@x.example OR bob)",
	} {
		assert.Equal(t, mustParse(t, expected).Bind(mailSchema).String(), mustParse(t, text).Bind(mailSchema).String())
	}
}

func TestBracketedTextBesideAListIsRefused(t *testing.T) {
	checkRefusals(t, "either a search term", "Email (work)\na@x.example\nb@x.example", "a@x.example\nb@x.example\n(blank)",
		`"wire transfer" [dana@x.example]`, "Kickback [dana@x.example]")
	for _, text := range []string{"(wire OR bank)\na@x.example\nb@x.example\n(paid OR due)", "Dana Weiss [dweiss@x.example]", "From: Help Desk [mailto:it@x.example]"} {
		mustParse(t, text)
	}
}

func TestCapitalizedTermBeforeAFullNameIsRefused(t *testing.T) {
	for _, localPart := range []string{"dweiss", "d.weiss", "danaweiss", "dana.weiss", "weissd2"} {
		_, err := Parse("Kickback Dana Weiss <" + localPart + "@x.example>")
		require.ErrorContains(t, err, `"Kickback" is either a search term`, localPart)
	}
}

func TestNameOfThreeWordsIsAccepted(t *testing.T) {
	for _, word := range []string{"Mary", "José", "Dr", "J", "EXT", "Acme"} {
		for _, address := range []string{"ann.smith@acme.example", "asmith@acme.example"} {
			assert.Equal(t, address, mustParse(t, word+" Ann Smith <"+address+">").text)
		}
	}
}

func TestEverySelectorTakesAListOfNamesAndAddresses(t *testing.T) {
	bind := func(text string) string { return mustParse(t, text).Bind(mailSchema).String() }
	for _, list := range []string{"alice,carol,bob@y.example", "(alice, carol, bob@y.example)", "a@x.example,carol,bob@y.example", "ali*,carol,bob@y.example"} {
		for _, selector := range []string{"from=", "from = ", `"from":`, "from:="} {
			assert.Equal(t, bind("from:"+list), bind(selector+list))
			assert.Equal(t, bind("-from:"+list), bind("-"+selector+list))
		}
	}
	for text, expected := range map[string]string{
		"from=Ann Lee <ann@x.example>; Bob <bob@y.example>": "from:(ann@x.example OR bob@y.example)",
		"from:~(alice, carol, bob@y.example)":               "from:~(alice OR carol OR bob@y.example)",
		"from = Priya Anand Sharma <asharma@x.example>":     "from:asharma@x.example",
		"alice,carol,bob@y.example":                         "alice OR carol OR bob@y.example",
		"from=alice Dana <dana@x.example>":                  "from:alice dana@x.example",
	} {
		assert.Equal(t, bind(expected), bind(text))
	}
}

func TestRegionAfterATimeIsATerm(t *testing.T) {
	for _, tail := range []string{" Asia/Pacific", " US/China trade", " 08:00 Europe/Africa", "T08:00:00Z US/Canada"} {
		mustParse(t, "time>=2024-03-01"+tail)
	}
	for _, tail := range []string{" US/Pacific", " America/New York", " 08:00 US/Pacific", " 08:00 Europe/Munich", " (Etc/GMT+5)"} {
		checkRefusals(t, "ends the time", "time>=2024-03-01"+tail)
	}
}

func TestCapitalizedTermBeforeANameIsKept(t *testing.T) {
	if parsed, err := Parse("Kickback Dana Weiss <legal@x.example>"); err == nil {
		assert.Contains(t, parsed.GetText(), "Kickback")
	}
}

func TestCapitalizedWordThatTheAddressDoesNotExplainIsRefused(t *testing.T) {
	for _, text := range []string{"Kickback Dana Weiss <legal@x.example>", "Donation Dana Weiss <dweiss@x.example>", "Project Alpha Dana Weiss <4711@x.example>"} {
		checkRefusals(t, "either a search term", text)
	}
	for _, mailbox := range []string{
		"Dana Weiss <legal@", "Dana M. Weiss <legal@", "Dana D. Weiss <dweiss@", "Kiran Dana Weiss <kdw@", "Kiran Dana Weiss <weissk@",
		"Émile Van Berg <evb@", `"Kiran Dana Weiss" <legal@`, "from:Kiran Dana Weiss <legal@",
	} {
		mustParse(t, mailbox+"x.example>")
	}
}

func TestHyphenAfterAClosingDelimiterIsRefused(t *testing.T) {
	for _, text := range []string{"Rule 10(b)-5", "(202)-555-0147", "„Acme“-Vertrag", "5(a)–(c)", `subject:"Acme"-owned`} {
		checkRefusals(t, "hyphen or NOT", text)
		_, err := Grammar3.Parse(text)
		require.NoError(t, err, text)
	}
	for _, text := range []string{"(a OR b) -c", "(a OR b)-subject:c", `"a b"-"c d"`, "(-a)", `"Rule 10(b)-5"`, "third-party"} {
		mustParse(t, text)
	}
}

func TestMinusBeforeANumberInAGroupRequiresANumberField(t *testing.T) {
	schemas := []Schema{testSchema, {{Name: "amount", Type: Keyword}}}
	for _, text := range []string{"subject:(invoice -4711)", "label:(47* -4711)", "id:(-1)"} {
		require.ErrorContains(t, mustParse(t, text).Check(schemas), "sign or NOT", text)
		stored, err := Grammar3.Parse(text)
		require.NoError(t, err)
		require.NoError(t, stored.Check(schemas), text)
	}
	for _, text := range []string{"amount:(-5 OR 5)", "label:-1", "label = -1", "label:1, -1", `label:("-1")`, "subject:(a NOT 4711)", "a -4711"} {
		require.NoError(t, mustParse(t, text).Check(schemas), text)
	}
}

func TestNegationOfAPartOfATermIsRefused(t *testing.T) {
	for _, text := range []string{"pension -401(k)", "NOT 401(k)", "-(b)(6)", "-(202)555-0147", "-subject:501(c)(3)", "subject:(a -employee(s))"} {
		checkRefusals(t, "NOT would end", text)
		_, err := Grammar3.Parse(text)
		require.NoError(t, err, text)
	}
	for _, text := range []string{
		`-"401(k)"`, "-(401(k))", "401(k)", "-401 (k)", "NOT(a)AND(b)", "NOT(a)OR b", "NOT(a)NOT(b)", `-"a b"(c OR d)`, "-(a)subject:b", `-(a)"b"`, "(-a)(b)",
	} {
		mustParse(t, text)
	}
}

func TestKeywordThatEndsAtAParenthesisIsRefused(t *testing.T) {
	schemas := []Schema{testSchema}
	for _, text := range []string{"label:401(k)", "label:report(1).pdf"} {
		require.ErrorContains(t, mustParse(t, text).Check(schemas), "parenthesis ends the value", text)
		stored, err := Grammar3.Parse(text)
		require.NoError(t, err)
		require.NoError(t, stored.Check(schemas), text)
	}
	for _, text := range []string{`label:"401(k)"`, "subject:401(k)", "label:a (b OR c)", `label:"a"(b OR c)`} {
		require.NoError(t, mustParse(t, text).Check(schemas), text)
	}
}

func TestProximityWithASpaceIsRefusedOnlyInANewQuery(t *testing.T) {
	for _, text := range []string{"zebra W/ 5 otter", "zebra W /5 otter", "zebra near /5 otter", `zebra PRE /5 "sea otter"`} {
		_, err := Parse(text)
		require.ErrorContains(t, err, "write the operator without a space", text)
		_, err = LatestGrammar.Parse(text)
		require.NoError(t, err, text)
	}
	for _, text := range []string{"lunch w/ 5 guests", "zebra /5 otter", `zebra "W/ 5" otter`, "zebra W/5 otter"} {
		_, err := Parse(text)
		require.NoError(t, err, text)
	}
}
