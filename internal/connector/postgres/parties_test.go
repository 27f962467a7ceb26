//go:build connectors

package postgres

import (
	"fmt"
	"strings"
	"testing"

	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

func TestNameInAKeywordIsPushed(t *testing.T) {
	f := fixture{testserver.StartPostgres(t)}
	for table, valueFormat := range map[string]string{"plain": "%s::text", "listed": "ARRAY['other', %s]", "encoded": "jsonb_build_array(%s::text)"} {
		selections := make([]string, len(conformance.PartyValues))
		for index, value := range conformance.PartyValues {
			selections[index] = fmt.Sprintf("SELECT %d AS id, ''::text AS body, "+valueFormat+" AS recipients", index+1, "$v$"+value+"$v$")
		}
		f.Execute(t, fmt.Sprintf("CREATE TABLE %s AS %s; ALTER TABLE %[1]s ADD PRIMARY KEY (id)", table, strings.Join(selections, " UNION ALL ")))
		conformance.CheckPartySearches(t, f.newSubject(t, lenientKeys+table).OpenConnector(t))
	}
}
