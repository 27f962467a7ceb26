//go:build connectors

package postgres

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/connector/common/store"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

const lenientKeys = "id_column: id\ncolumns: {to: recipients}\nfields: {body: {type: text}, to: {type: keyword}}\ntable: "

func TestPushedTermsMatchLeniently(t *testing.T) {
	f := fixture{testserver.StartPostgres(t)}
	f.Execute(t, `CREATE TABLE mail (id int PRIMARY KEY, body text, recipients text); INSERT INTO mail VALUES
		(1, E'kick\u00adback', 'Dana Weiss <dana@north.example>'), (2, E'東京\n都', 'bob@south.example, dana@north.example'),
		(3, 'İSTANBUL', 'DANA@north.example'), (4, E'kick\u200bback', 'Adana <adana@north.example>'), (5, 'Diyarbakır', 'Eve <eve@west.example>')`)
	connector := f.newSubject(t, lenientKeys+"mail").OpenConnector(t)
	conformance.CheckSearches(t, connector, map[string]string{
		"kickback": "1 4", "東京都": "2", "istanbul": "3", "diyarbakir": "5", `to:"Dana Weiss"`: "1", "-to:dana@north.example": "4 5",
	})
	conformance.CheckWalks(t, connector, api.SearchRequest{Query: "to:dana@north.example"}, []string{"1", "2", "3"})
	for _, text := range []string{"istanbul", "to:eve@west.example"} {
		assert.Len(t, conformance.ReadRows(t, connector, conformance.NewRequest(t, connector, text)), 1, "rows that the server sends for %s", text)
	}
}

func TestPushedAndUnpushedTermsGiveTheSameRows(t *testing.T) {
	f := fixture{testserver.StartPostgres(t)}
	for index, format := range []string{"%s", "%s::char(900)", "ARRAY['other', %s]", "json_build_object('a', %s)"} {
		t.Run(format, func(t *testing.T) {
			t.Parallel()
			random, table := rand.New(rand.NewPCG(1, uint64(index))), fmt.Sprint("mail", index)
			texts, keywords := conformance.GenerateLenientValues(random, 600)
			_, err := f.Connect(t, "postgres").Exec(t.Context(), fmt.Sprintf("CREATE TABLE %s (id, body, recipients) AS SELECT id, "+format+", "+format+
				" FROM unnest($1::text[], $2::text[]) WITH ORDINALITY AS t(a, b, id)", table, "a", "b"), texts, keywords)
			require.NoError(t, err)
			if index == 0 {
				f.Execute(t, `CREATE INDEX ON mail0 (id); CREATE INDEX ON mail0 (lower(recipients COLLATE "C"));
					CREATE INDEX ON mail0 (id) WHERE recipients ~ '`+mailboxExpression+"'")
				f.createWordIndexes(t, table, "body")
			}
			opened := f.newSubject(t, lenientKeys+table).OpenConnector(t).(*connector)
			conformance.CompareWithUnpushed(t, opened, conformance.GenerateLenientQueries(random))
			assert.Equal(t, index == 0, opened.indexes.Load().mailboxFields["to"])
			assert.Equal(t, index == 0, opened.indexes.Load().repairableFields["body"])
		})
	}
}

func TestHitCountOfAFrequentAddressIsExact(t *testing.T) {
	t.Parallel()
	f := fixture{testserver.StartPostgres(t)}
	f.Execute(t, `CREATE TABLE mail (id int PRIMARY KEY, sender text);
		INSERT INTO mail SELECT id, (ARRAY['ann', 'bob'])[id % 2 + 1] || '@north.example' FROM generate_series(1, 6000) AS id;
		INSERT INTO mail VALUES (6001, 'Joann <joann@north.example>')`)
	connector := f.newSubject(t, "table: mail\nid_column: id\nfields: {sender: {type: keyword}}").OpenConnector(t)
	remote := conformance.StartGateway(t, connector).OpenConnector(t)
	for text, isExact := range map[string]bool{"sender:bob@north.example": true, "sender:ann@north.example": false} {
		filter := conformance.BindQuery(t, text, connector.Capabilities().Schema)
		directCount, err := store.CountMatches(t.Context(), connector, filter, filter)
		require.NoError(t, err)
		remoteCount, err := remote.(source.Counter).CountRows(t.Context(), filter)
		require.NoError(t, err)
		for _, count := range []api.HitCount{directCount, remoteCount} {
			assert.Equal(t, isExact, count.Exact, text)
			assert.True(t, !count.Exact || count.Count == 3000, "%s has the count %d", text, count.Count)
		}
	}
}
