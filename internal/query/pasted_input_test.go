package query

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// expandAddresses replaces @a with a@x.example, and so on.
var expandAddresses = strings.NewReplacer("@a", "a@x.example", "@b", "b@x.example", "@c", "c@x.example", "@d", "d@x.example").Replace

func TestPastedColumnIsAList(t *testing.T) {
	for typed, expected := range map[string]string{
		"invoice -@a\t@b\t@c":                                 "invoice -(@a OR @b OR @c)",
		"invoice –@a\r\n@b\r\n":                               "invoice -(@a OR @b)",
		"invoice -<@a>\n<@b>":                                 "invoice -(@a OR @b)",
		"invoice -\"@a\"\n\"@b\"":                             "invoice -(@a OR @b)",
		"-\"@a\"\n\"@b\"":                                     "-(@a OR @b)",
		"-@a\n@b":                                             "-(@a OR @b)",
		"invoice NOT @a\n@b":                                  "invoice -(@a OR @b)",
		"invoice -@x.example\n@y.example":                     "invoice -(@x.example OR @y.example)",
		"invoice -Dana Weiss <dana@x.example>; Bob <@b>":      "invoice -(dana@x.example OR @b)",
		"invoice -Weiss, Dana <@a>; Bob <@b>":                 "invoice -(@a OR @b)",
		"~@a\n@b":                                             "~(@a OR @b)",
		"invoice\n-@a\n-@b":                                   "invoice NOT @a NOT @b",
		"@a\nanna\u2011lena@x.example":                        "@a OR anna\u2011lena@x.example",
		"custodian:(alice\nbob\ncarol)":                       "custodian:(alice OR bob OR carol)",
		"-custodian:(\r\n  alice\r\n\tbob\r\n) invoice":       "-custodian:(alice OR bob) invoice",
		"from:(Dana Weiss\tO’Brien\t\"Lee, Bob\"\t0417)":      `from:("Dana Weiss" OR O’Brien OR "Lee, Bob" OR 0417)`,
		"custodian:(alice\nbob) from:(@a\n@b) id:(17\n18-a1)": "custodian:(alice OR bob) from:(@a OR @b) id:(17 OR 18-a1)",
	} {
		typed, expected = expandAddresses(typed), expandAddresses(expected)
		parsed := mustParse(t, typed)
		assert.Equal(t, mustParse(t, expected).Bind(mailSchema).String(), parsed.Bind(mailSchema).String(), typed)
		stored, err := parsed.GetGrammar().Parse(parsed.GetText())
		require.NoError(t, err, typed)
		assert.Equal(t, parsed.Bind(mailSchema), stored.Bind(mailSchema), typed)
		assert.True(t, IsStoredAs(typed, parsed.GetText()), typed)
		assert.Equal(t, parsed.ListNotes(), stored.ListNotes(), typed)
		if isExcludedPair := strings.Contains(expected, "-(") && strings.Count(typed, "@") == 2 && strings.Contains(typed, "\n"); isExcludedPair && !strings.Contains(typed, "NOT") {
			assert.Len(t, parsed.ListNotes(), 1, typed)
		} else {
			assert.Empty(t, parsed.ListNotes(), typed)
		}
	}
}

// TestBrokenListIsRefusedAtItsFault marks the expected position with ^.
func TestBrokenListIsRefusedAtItsFault(t *testing.T) {
	for _, marked := range []string{
		"@a, @b ^@c, @d", "@a, @b, @c ^@d", "@a ^@b; @c", "to:(@a, @b ^@c, @d)", "-to:@a,@b ^@c", "@a\n@b ^@c\n@d", "@a ^@b @c @d",
		"to:(@a ^@b @c @d)", "invoice -@a ^@b @c", "from:@a ^@b @c", "@a, @b, ^@c@d", "^@a/@b",
		"invoice -alice\t^bob\tcarol", "NOT alice\n^bob\ncarol", "-(alice\n^bob\ncarol)", "custodian:Alice\n^Bob\nCarol", "invoice -alice, ^bob, carol",
		"-Dana Weiss\n^Bob Lee\nCarol King", "a\n^b\nc\nd\ne\nf\ng", "\"a b\"\n^c\nd\ne\nf\ng\nh", "text:(wire\n^fee\nbribe)",
		"custodian:(Dana ^Weiss, Bob Lee)", "custodian:(alice, bob ^carol, dave)", "custodian:alice, bob carol, ^dave",
		"custodian:(Dana\t^Weiss\nBob\tLee)", "custodian:(1. alice\n^2. bob)", "custodian:(ali*\n^bob*)", "from:(Weiss, Dana\n^Lee, Bob)",
		"invoice -alice\n^\"Bob Lee\"\ncarol*\ntime>2024-03-01", "-text:alice\n^bob\ncarol", "x\n-a\n^b\nc\nd\ne\nf\ng",
		"custodian:alice\t^bob\tcarol", "id:a17\n^a18\na19", "custodian:dweiss\n^u0417\nu0418", "custodian:a.lee\n^b.king\nc.day", "custodian:Lee\n^de Vries\nKing", "custodian:a\n^b\nc\nd\ne\nf\ng",
		"from:Dana Weiss, ^Bob Lee, Carol King, Ann Day,\nAl Roy, Ed Fox, Jo Ott", "custodian:Dana Weiss; ^Ann de Vries;\nJan van Berg; Al de Roy",
		"custodian:Dana Weiss, ^Bob Lee, Carol King, Ann Day, Al Roy, Ed Fox\nfee",
		"Dana Weiss\n^Bob Lee\nCarol King\nAnn de Vries\nJo Day\nAl Roy\nEd Fox", "custodian:(alice ^bob)", "custodian:(alice\nbob) ^custodain:carol", "-^Draft Dana <@a>",
	} {
		marked = expandAddresses(marked)
		text := strings.Replace(marked, "^", "", 1)
		_, err := resolveQuery(text, mailSchema)
		if queryError := new(Error); assert.ErrorAs(t, err, &queryError, text) {
			assert.Equal(t, strings.Index(marked, "^")+1, queryError.Position, "%s: %v", text, err)
		}
		if !strings.Contains(text, "<") {
			_, err = Grammar6.Parse(text)
			assert.NoError(t, err, text)
		}
	}
}

func TestTermsThatMayBeMisreadHaveANoteOnEveryPage(t *testing.T) {
	for _, text := range []string{
		"@a @b", "to:(@a @b @c)", "-@a @b", "wire\ntransfer", "-alice\tbob", "text:(wire\nfee)", "text:(wire, fee paid)", "wire, fee, bribe",
		"wire; fee", "-alice\n-bob", "custodian:Dana Weiss, Bob Lee",
		`"wire transf!"`, `"WIRE TRANSF!"`, `text:"transf! agent"`, `"wom!n"`, `"wire transf$"`, `"wire transfer~2"`, `"WIRE W/5 AGENT"`,
		`"wire w/ 5 agent"`, `"wire /s agent"`, `"wire NEAR(5) agent"`, `"wire || agent"`,
		"wire w/ 5 agent", "wire w /5 agent", "wire w/ s agent", "wire within 5 agent", "wire w/i 5 agent", "wire w5 agent", "transf *", `"wire transf" *`,
	} {
		text = expandAddresses(text)
		parsed := mustParse(t, text)
		assert.Len(t, parsed.ListNotes(), 1, text)
		stored, err := parsed.GetGrammar().Parse(parsed.GetText())
		require.NoError(t, err, text)
		assert.Equal(t, parsed.ListNotes(), stored.ListNotes(), text)
		earlier, err := Grammar6.Parse(text)
		require.NoError(t, err, text)
		assert.Empty(t, earlier.ListNotes(), text)
	}
}

func TestOrdinaryQueriesHaveNoNote(t *testing.T) {
	for _, text := range []string{
		"@a AND @b AND @c AND @d", "(@a, @b) (@c, @d)", "from:@a to:@b", "@a -@b -@c", "wire @a, @b fee", "from:@a, @b wire fee", "Weiss, Dana",
		"March 1, 2024", "wire\nAND fee\nAND bribe\nAND paid", "wire\nfrom:@a\ntime>2024-03-01\n-draft", "(a OR b)\n(c OR d)\n(e OR f)\n(g OR h)",
		"from:(Dana Weiss)", "custodian:(a* *b)", "custodian:alice wire fee", "text:(wire fee)", "* time>2024-03-01", "wire AND *", "amount>5\nwire",
		`"C# code"`, `"AT&T fee"`, `"50% fee"`, `"and/or fee"`, "a W/5 b\nc W/5 d", "-wire -fee",
	} {
		parsed, err := resolveQuery(expandAddresses(text), mailSchema)
		if assert.NoError(t, err, text) {
			assert.Empty(t, parsed.ListNotes(), text)
		}
	}
}

func TestMessageIDKeepsItsAngleBrackets(t *testing.T) {
	schema := Schema{{Name: "from", Type: Keyword}, {Name: "thread", Type: Keyword, Pushdown: PushdownExact}}
	for text, expected := range map[string]string{
		"thread:<@a>":           `thread:"<@a>" OR thread:@a`,
		"thread:(<@a>\n<@b>)":   `thread:"<@a>" OR thread:@a OR thread:"<@b>" OR thread:@b`,
		"thread:(x) AND <@a>":   "thread:x AND from:@a",
		"from:<@a>":             "from:@a",
		"thread:(Dana W. <@a>)": "thread:@a",
	} {
		assert.Equal(t, expandAddresses(expected), mustParse(t, expandAddresses(text)).Bind(schema).String(), text)
	}
}

func TestHintKeepsTheComparisonOfAForeignField(t *testing.T) {
	for text, expected := range map[string]string{
		"date>2023-05-06": "(write time>2023-05-06)", "Date<2023-05-06": "(write time<2023-05-06)", "sent>=2023-05-06": "(write time>=2023-05-06)",
		"received:2023-05-06": "(write time:2023-05-06)", "created<=2023-05-06": "(write time<=2023-05-06)", "after:2023-05-06": "(write time>=2023-05-06)",
		"date>05/06/2023": "(write time>2024-03-01 with your own value", "sent:2023-05-06..2023-06-01": "two comparisons", "larger:5000": "(write size>5000)",
	} {
		assert.ErrorContains(t, mustParse(t, text).Check([]Schema{mailSchema}), expected, text)
	}
}

// FuzzPastedInput checks that an error lies within the typed text, and that the stored text has the notes of the typed one.
func FuzzPastedInput(f *testing.F) {
	for _, seed := range []string{"custodian:(a\nB c) -@a\t@b x, y", "to:(@a, @b @c) *", "-A b\n\"c!\" w/ 5 d", "id:(<@a>\n<@b>) a,b c"} {
		f.Add(expandAddresses(seed))
	}
	f.Fuzz(func(t *testing.T, text string) {
		parsed, err := resolveQuery(text, mailSchema)
		if queryError := new(Error); err != nil {
			require.ErrorAs(t, err, &queryError)
			require.True(t, queryError.Position >= 1 && queryError.Position <= len([]rune(text))+1, err)
			return
		}
		stored, err := parsed.GetGrammar().Parse(parsed.GetText())
		require.NoError(t, err)
		require.ElementsMatch(t, parsed.ListNotes(), stored.ListNotes())
		require.Equal(t, parsed.Bind(mailSchema), stored.Bind(mailSchema))
	})
}

func TestQueryWithOneTermOnEachLineKeepsItsMeaning(t *testing.T) {
	for _, text := range []string{
		"kickback\n\"wire transfer\"\noffshore\npayment", "wire\ttransfer\tagent\tfee", "custodian:dana\nkickback\n\"wire transfer\"",
		"custodian:dana\nkickback\nbrib*", "custodian:dana\nkickback\nbribe\ntime>=2024-01-01", "from:@a\ninvoice\noverdue", "-@a\ninvoice\noverdue",
		"from:@a\nto:@b\ninvoice\noverdue", "text:invoice\nunpaid\noverdue", "time:2024-03-01\ninvoice\noverdue", "sample:5%\ninvoice\noverdue",
		"invoice\n-draft\noverdue\npaid", "time>2024-03-01\r\nNOT draft\r\noverdue\r\npaid", "text:Hello Dana, how are you, friend",
		"The quick brown fox\njumps over the lazy\ndog while the\ncat sleeps",
	} {
		text = expandAddresses(text)
		earlier, err := Grammar6.Parse(text)
		require.NoError(t, err, text)
		if parsed, err := resolveQuery(text, mailSchema); assert.NoError(t, err, text) {
			assert.Equal(t, earlier.Bind(mailSchema).String(), parsed.Bind(mailSchema).String(), text)
		}
	}
}

func TestRestatedQueryKeepsTheMeaningOfGrammar6(t *testing.T) {
	for _, text := range []string{
		"custodian:dana\nkickback\nbribe", "to:(@a @b @c @d)", "é from:@a,@b @c", "-draft\ninvoice\noverdue", strings.Repeat("wire\n", 30), "wire", "wire (",
	} {
		text = expandAddresses(text)
		earlier, err := Grammar6.Parse(text)
		if err != nil {
			assert.Equal(t, text, InsertImpliedOperators(text))
			continue
		}
		assert.Equal(t, earlier.Bind(mailSchema).String(), mustParse(t, InsertImpliedOperators(text)).Bind(mailSchema).String(), text)
	}
}

func TestCustodianBeforeTwoPlainLinesKeepsItsMeaning(t *testing.T) {
	for _, text := range []string{
		"custodian:dana\nkickback\nbribe", "custodian:alice\nbob\ncarol", "from:Dana\r\nkickback\r\nZurich\r\n", "custodian:dana\nwire transfer\noffshore\n2024",
		strings.Repeat("the fee, which was paid by wire\n", 12), strings.Repeat("the fee was paid by wire to the agent\n", 12), "custodian:dana\n" + strings.Repeat("the fee was paid by wire\n", 8),
	} {
		earlier, err := Grammar6.Parse(text)
		require.NoError(t, err, text)
		if parsed, err := resolveQuery(text, mailSchema); assert.NoError(t, err, text) {
			assert.Equal(t, earlier.Bind(mailSchema).String(), parsed.Bind(mailSchema).String(), text)
			assert.Len(t, parsed.ListNotes(), 1, text)
		}
	}
}
