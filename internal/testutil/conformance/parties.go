package conformance

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fedsearch/fedsearch/internal/source"
)

// PartyValues are the values of the keyword field "to" that CheckPartySearches expects, in the rows with the ids from 1 on.
var PartyValues = []string{
	"Dana Weiss <dw@north.example>", "Weiss, Dana", `"WEISS, Dana" <dw@south.example>`, "dw@west.example (Dana Weiß)",
	"bob@south.example, Dana We\u00adiss <dw@north.example>", "Dana Lee <dlee@south.example>", "/O=NORTH/CN=BOB", "Jörg Müller", "eve@west.example",
	"Kim+Legal@south.example", "Kim <kim+a+b@south.example>", "kim+legal@west.example",
}

// CheckPartySearches checks that connector finds names in PartyValues, and that its source sends no row of an unrelated party for them.
func CheckPartySearches(t *testing.T, connector source.Connector) {
	t.Helper()
	idsByQuery := map[string]string{
		`to:"Dana Weiss"`: "1 2 3 4 5", `participants:"Dana Wei*"`: "1 2 3 4 5", `person:dana WITH {"dana":["dweiss","Dana Weiss"]}`: "1 2 3 4 5",
		`to:"MÜLLER, Jörg"`: "8", "participants:lee": "6", "to:@north.example": "1 5 7", `to:("Dana Lee" OR bob@south.example)`: "5 6 7",
		"to:kim@south.example": "7 10 11", "to:(kim@south.example, kim@west.example, x@y.example)": "7 10 11 12",
	}
	CheckSearches(t, connector, idsByQuery)
	CheckSearches(t, connector, map[string]string{`-to:"Dana Weiss"`: "6 7 8 9 10 11 12", "-to:kim@south.example": "1 2 3 4 5 6 7 8 9 10 11 12"})
	for text := range idsByQuery {
		assert.NotContains(t, ListIDs(ReadRows(t, connector, NewRequest(t, connector, text))), "9", "rows that the server sends for %s", text)
	}
}
