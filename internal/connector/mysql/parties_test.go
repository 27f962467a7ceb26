//go:build connectors

package mysql

import (
	"testing"

	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

func TestNameInAKeywordIsPushed(t *testing.T) {
	f := fixture{testserver.StartMariaDB(t)}
	f.createTextTable(t, "parties", "text", make([]string, len(conformance.PartyValues)), conformance.PartyValues)
	conformance.CheckPartySearches(t, f.newSubject(t, "parties", textKeys).OpenConnector(t))
}
