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
		conformance.CheckSearches(t, c, map[string]string{personQuery: "1 2 3 4 5 7 13 14 15 16", `recipients:"MÜLLER, Jörg"`: "8"})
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

func TestIndexFindsATaggedAddressOfALongList(t *testing.T) {
	f := fixture{testserver.StartPostgres(t)}
	f.Execute(t, `CREATE TABLE mail (id int PRIMARY KEY, sender text);
		INSERT INTO mail SELECT id, 'bob' || id % 1000 || '@north.example' FROM generate_series(-300000, -1) AS id;
		INSERT INTO mail VALUES (1, 'Kim+Legal@south.example'), (2, 'kim+legal@west.example'), (3, 'kim@south.example'); ANALYZE mail`)
	subject := f.newSubject(t, "table: mail\nid_column: id\nfields: {sender: {type: keyword}}")
	for _, finding := range subject.OpenConnector(t).(*connector).Diagnose(t.Context(), nil) {
		if _, definition, _ := strings.Cut(finding.Message, "; create an index "); definition != "" && !strings.Contains(definition, "trgm") {
			f.Execute(t, "CREATE INDEX "+definition)
		}
	}
	c := subject.OpenConnector(t).(*connector)
	for _, absentCount := range []int{0, 500} {
		text := "sender:kim@south.example"
		for index := range absentCount {
			text += fmt.Sprintf(",absent%d@north.example", index)
		}
		request := conformance.NewRequest(t, c, text)
		_, next, err := conformance.FetchRows(t.Context(), c, request)
		require.NoError(t, err)
		assert.False(t, next.Valid, "the first reply is short")
		conformance.CheckSearches(t, c, map[string]string{text: "1 3"})
		count, err := c.CountRows(t.Context(), request.Filter)
		require.NoError(t, err)
		assert.True(t, !count.Exact || count.Count == 2, "the exact count is %d", count.Count)
	}
}
