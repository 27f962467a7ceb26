//go:build connectors

package postgres

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/source"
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

func TestIndexesThatCheckPrintsFindARareName(t *testing.T) {
	const commonRowCount = 200_000
	f := fixture{testserver.StartPostgres(t)}
	f.Execute(t, fmt.Sprintf(`CREATE EXTENSION pg_trgm; CREATE TABLE mail (id int PRIMARY KEY, recipients text);
		INSERT INTO mail SELECT id, 'Bob Lee <bob' || id %% 1000 || '@north.example>, Eve King <eve@north.example>' FROM generate_series(-%d, -1) AS id`, commonRowCount))
	for index, value := range slices.Concat(conformance.PartyValues, []string{"DANA WEİSS", "Dana Weiſs", "da\ufe00na weiss", "D <Dana.W@north.example>"}) {
		f.Execute(t, fmt.Sprintf("INSERT INTO mail VALUES (%d, $v$%s$v$)", index+1, value))
	}
	f.Execute(t, "ANALYZE mail")
	subject := f.newSubject(t, "table: mail\nid_column: id\nfields: {recipients: {type: keyword}}")
	const personQuery = `person:dana WITH {"dana":["dana.w@north.example","dweiss","Dana Weiss"]}`
	checkFirstReply := func(c source.Connector, isScanned bool) {
		_, next, err := conformance.FetchRows(t.Context(), c, conformance.NewRequest(t, c, personQuery))
		require.NoError(t, err)
		assert.Equal(t, isScanned, next.Valid, "the first reply is short")
		conformance.CheckSearches(t, c, map[string]string{personQuery: "1 2 3 4 5 7 10 11 12 13", `recipients:"MÜLLER, Jörg"`: "8"})
	}
	c := subject.OpenConnector(t).(*connector)
	checkFirstReply(c, true)
	for _, finding := range c.Diagnose(t.Context(), nil) {
		_, definition, _ := strings.Cut(finding.Message, "; create an index ")
		f.Execute(t, "CREATE INDEX "+definition)
	}
	c = subject.OpenConnector(t).(*connector)
	assert.Empty(t, c.Diagnose(t.Context(), nil))
	checkFirstReply(c, false)
}
