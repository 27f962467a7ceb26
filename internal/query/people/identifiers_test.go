package people

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func parseIdentifiers(list string) ([]string, error) {
	directory, err := Parse([]byte("- name: dana\n  identifiers: " + list + "\n"))
	if err != nil {
		return nil, err
	}
	return directory.FindIdentifiers("dana")
}

func TestPastedAddressesGiveTheIdentifiersOfACleanFile(t *testing.T) {
	for _, list := range []string{
		"[a@x.example; b@y.example]", "[a@x.example b@y.example]", "[a@x.example|b@y.example;]", "[a@x.example\tb@y.example]",
		"\n    - a@x.example, b@y.example", "\n    - a@x.example,\n    - b@y.example.", "\n    - a@x.example;\n    - b@y.example;",
		"[\n    a@x.example\n    b@y.example\n  ]", "\n    - a@x.example\n      b@y.example",
		"[SMTP:a@x.example, smtp:b@y.example]", "[mailto:a@x.example, SIP:b@y.example]", "[“a@x.example”, ‘b@y.example’]",
		`["'a@x.example'", "smtp: b@y.example"]`, "[<a@x.example>, Dana Weiss <mailto:b@y.example>]",
		"\n    - Weiss, Dana <a@x.example>; “Weiss; D.” [b@y.example]", "\n    - a@x.example, Dana Weiss <b@y.example>",
		"[\u200Ba@x.example\u00A0, •b@y.example\u200E]",
	} {
		identifiers, err := parseIdentifiers(list)
		if assert.NoError(t, err, list) {
			assert.Equal(t, []string{"a@x.example", "b@y.example"}, identifiers, list)
		}
	}
}

func TestNamesAndLoginsKeepTheirOwnPunctuation(t *testing.T) {
	for list, expected := range map[string][]string{
		"\n    - Weiss, Dana\n    - van Berg, Jan, Dr.\n    - dweiss,": {"Weiss, Dana", "van Berg, Jan, Dr.", "dweiss"},
		"[Weiss, Dana M., DWeiss, Dana, Dana Weiss]":                   {"Weiss", "Dana M.", "Weiss, Dana M.", "DWeiss", "Dana", "Dana Weiss"},
		"[dweiss; Dana\u00A0 Weiss; a@x.example]":                      {"dweiss", "Dana Weiss", "a@x.example"},
		`[“Dana Weiss”, "weiss, dana", "'t Hooft", o'brien@x.example]`: {"Dana Weiss", "weiss, dana", "'t Hooft", "o'brien@x.example"},
		`[Dana "DW" Weiss, "Dana @ North", CORP\dana, "@dana"]`:        {`Dana "DW" Weiss`, "Dana @ North", `CORP\dana`, "@dana"},
		`["i:0#.f|membership|a@x.example"]`:                            {"i:0#.f|membership|a@x.example", "a@x.example"},
		`["X500:/o=North/cn=Dana", "c=US;a= ;s=Weiss", "CN=D,OU=a"]`:   {"/o=North/cn=Dana", "c=US;a= ;s=Weiss", "CN=D,OU=a"},
	} {
		identifiers, err := parseIdentifiers(list)
		require.NoError(t, err, list)
		assert.Equal(t, expected, identifiers, list)
	}
}

func TestAmbiguousIdentifierIsRefusedWithItsLine(t *testing.T) {
	for value, expected := range map[string]string{
		"dweiss, U0417": "one name or several", "Dana Weiss, dweiss": "one name or several", "dweiss\n      U0417": "several lines",
		"a@x.example, Dana Weiss": "no address", "a@x.example (work)": "no address", "a @x.example": "no address", "a@x.exampleb@y.example": "no address",
		"dweiss, Dana <a@x.example>": "no address", "dana*": "wildcard", "“Weiss": "unmatched quote", "“Dana W”, “D Weiss”": "unmatched quote",
		"~": "no letter", ";": "a letter",
	} {
		_, err := parseIdentifiers("\n    - first\n    - " + value)
		require.ErrorContains(t, err, "line 4: ", value)
		assert.ErrorContains(t, err, expected, value)
	}
}

func TestAccountOfAnotherSystemStaysOneIdentifier(t *testing.T) {
	for _, identifier := range []string{
		"auth0|5f7c8ec7", "google-oauth2|1234", "@dana:matrix.example", "acct:dana@x.example", "dana@x.example/laptop",
		"dana@[10.0.0.1]", "Dana Weiss/Legal/North@North", "CN=dana@x.example,OU=People", "Weiss, Dana (US42)", "Weiss, Dana (ext)", "Dana Weiss, 3rd",
	} {
		lists := []string{"\n    - " + strconv.Quote(identifier), "\n    - " + identifier}
		if identifier[0] == '@' { // YAML reserves this character.
			lists = lists[:1]
		}
		for _, list := range lists {
			identifiers, err := parseIdentifiers(list)
			if assert.NoError(t, err, list) {
				assert.Equal(t, []string{identifier}, identifiers, list)
			}
		}
	}
}

func TestLoginsWithABarAndAnAddressWithANameGiveEachIdentifier(t *testing.T) {
	for value, expected := range map[string][]string{
		"dweiss|U0417":                            {"dweiss|U0417", "dweiss", "U0417"},
		"dweiss|U0417|a@x.example":                {"dweiss|U0417|a@x.example", "dweiss", "U0417", "a@x.example"},
		"samlp|north|a@x.example":                 {"samlp|north|a@x.example", "a@x.example"},
		"a@x.example (DWEISS)":                    {"a@x.example", "DWEISS"},
		"a@x.example (DWeiss), b@y.example":       {"a@x.example", "DWeiss", "b@y.example"},
		"a@x.example (D.Weiss)":                   {"a@x.example", "D.Weiss"},
		"dana@north.example (Dana)":               {"dana@north.example"},
		"a@x.example (Weiss, Dana), b@y.example":  {"a@x.example", "b@y.example"},
		"a@x.example(Dana van Berg); b@y.example": {"a@x.example", "b@y.example"},
	} {
		identifiers, err := parseIdentifiers("\n    - " + value)
		if assert.NoError(t, err, value) {
			assert.Equal(t, expected, identifiers, value)
		}
	}
	for _, value := range []string{"a@x.example (U0417)", "a@x.example (Dana, dweiss)"} {
		_, err := parseIdentifiers("\n    - " + value)
		assert.ErrorContains(t, err, "no address", value)
	}
}
