package query

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestCapitalizedTermBeforeANameOfOneWordIsListedInANote(t *testing.T) {
	for _, text := range []string{"Kickback Dana <dana@x.example>", "(Kickback Dana <dana@x.example>; Bob <bob@y.example>) wire"} {
		assert.Equal(t, []string{`"Kickback Dana" is read as the name of dana@x.example, and is not searched for; write AND after a search term`},
			mustParse(t, text).ListNotes())
		parsed := mustParse(t, text)
		stored, err := parsed.GetGrammar().Parse(parsed.GetText())
		require.NoError(t, err)
		assert.Equal(t, parsed.ListNotes(), stored.ListNotes())
		assert.Equal(t, parsed.GetText(), stored.GetText())
		assert.Equal(t, parsed.Bind(mailSchema).String(), stored.Bind(mailSchema).String())
		assert.Equal(t, parsed.Bind(mailSchema).String(), mustParse(t, parsed.GetText()).Bind(mailSchema).String())
	}
	for _, text := range []string{"Dana Weiss <dana@x.example>", `"Weiss Dana" <dana@x.example>`, "from:Weiss Dana <dana@x.example>"} {
		assert.Empty(t, mustParse(t, text).ListNotes(), text)
	}
}

func TestPastedMailboxWithANameOfTwoWordsIsAccepted(t *testing.T) {
	for _, entry := range []string{
		"Dana Weiss <weiss@", "Dana Weiss <weiss.legal@", "Weiss Dana <dana@", "Jörg Müller <muller@",
		"Bob Lee <robert.lee@", "Dana Weiss <weiss.d@", "Jörg Weiss <weiss.joerg@", "Dr Weiss <weiss@", "Weiss, Dana <dana@",
		`"Dana Weiss" <weiss@`, "from:Dana Weiss <weiss@",
	} {
		_, err := Parse(entry + "x.example>")
		assert.NoError(t, err, entry)
	}
}
