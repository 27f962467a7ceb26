//go:build connectors

package postgres

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

func TestIDsCompareAsTheySort(t *testing.T) {
	t.Parallel()
	f := fixture{testserver.StartPostgres(t)}
	f.LoadDocuments(t)
	f.Execute(t, `CREATE SCHEMA "Extension Types"; CREATE EXTENSION citext SCHEMA "Extension Types"; CREATE EXTENSION hstore;
		CREATE DOMAIN case_id AS "Extension Types".citext COLLATE "C";
		CREATE TABLE cased (id "Extension Types".citext COLLATE "C" PRIMARY KEY, title text, body text, custodian text, tags text[], amount numeric, time timestamptz);
		INSERT INTO cased SELECT (ARRAY['Audit', 'audit', 'Case', 'case'])[id % 4 + 1] || id, title, body, custodian, tags, amount, time FROM documents;
		CREATE INDEX ON cased (time, id);
		CREATE VIEW with_domain AS SELECT id::case_id, date_trunc('year', time) AS time FROM cased;
		CREATE VIEW with_hstore AS SELECT hstore('k', id::text) AS id, date_trunc('year', time) AS time FROM cased;
		CREATE USER reader; GRANT SELECT ON cased, with_domain, with_hstore TO reader`)
	searched := f.newSubject(t, "table: cased\nid_column: id\n"+conformance.FieldsYAML).OpenConnector(t)
	conformance.CompareWithUnpushed(t, searched, conformance.GenerateQueries(t, searched))
	for _, user := range []string{"postgres", "reader"} {
		for _, table := range []string{"cased", "with_domain", "with_hstore"} {
			dsn := strings.Replace(f.FormatDSN("postgres"), "postgres@", user+"@", 1)
			entry := fmt.Sprintf("{name: test, type: postgres, dsn: '%s', table: %s, id_column: id, fields: {time: {type: time}}}", dsn, table)
			connector := conformance.NewSubject(t, Open, entry).OpenConnector(t)
			for _, order := range []source.Order{source.OrderSource, source.OrderOldest, source.OrderNewest} {
				expected := conformance.ListIDs(conformance.ReadRows(t, connector, source.PageRequest{Order: order, Limit: 1000}))
				assert.Len(t, expected, len(conformance.ListDocuments()))
				assert.Equal(t, expected, conformance.ListIDs(conformance.ReadRows(t, connector, source.PageRequest{Order: order, Limit: 7})), "%s, %s, %s", user, table, order)
			}
		}
	}

	// These operators hide those by which varchar sorts.
	f.Execute(t, `CREATE TABLE shadowed (id varchar); INSERT INTO shadowed VALUES ('aa'), ('b');
		CREATE FUNCTION is_longer(varchar, varchar) RETURNS boolean RETURN length($1) > length($2);
		CREATE FUNCTION is_shorter(varchar, varchar) RETURNS boolean RETURN length($1) < length($2);
		CREATE OPERATOR > (LEFTARG = varchar, RIGHTARG = varchar, FUNCTION = is_longer);
		CREATE OPERATOR < (LEFTARG = varchar, RIGHTARG = varchar, FUNCTION = is_shorter);
		CREATE VIEW equal_ids AS SELECT unnest(ARRAY['a', 'A'])::case_id AS id`)
	for table, detail := range map[string]string{"shadowed": "another order", "equal_ids": "equal in the collation"} {
		conformance.RequireFailure(t, f.newSubject(t, "id_column: id\ntable: "+table).OpenConnector(t), source.PageRequest{Limit: 1}, api.SourceCursorLoop, detail)
	}
}
