package query

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
)

func TestCapitalizedTermBeforeANameOfOneWordIsKeptOrRefused(t *testing.T) {
	knownbug.Run(t, `does not contain "Kickback"`, func(t *testing.T) {
		if parsed, err := Parse("Kickback Dana <dana@x.example>"); err == nil {
			assert.Contains(t, parsed.GetText(), "Kickback")
		}
	})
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
