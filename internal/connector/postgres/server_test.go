//go:build connectors

package postgres

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/connector/common/keyset"
	"github.com/fedsearch/fedsearch/internal/query/markup"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
	"github.com/fedsearch/fedsearch/internal/testutil/loopback"
	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
	"github.com/fedsearch/fedsearch/internal/transport/connpool"
)

type fixture struct{ *testserver.Postgres }

func (f fixture) newSubject(t testing.TB, keys string) conformance.Subject {
	return conformance.NewSubject(t, Open, "name: test\ntype: postgres\ndsn: "+f.FormatDSN("postgres")+"\n"+keys)
}

func TestServer(t *testing.T) {
	f := fixture{testserver.StartPostgres(t)}
	entry := f.LoadDocuments(t)
	t.Run("Conformance", func(t *testing.T) { conformance.Run(t, conformance.NewSubject(t, Open, entry+"ordered_by: id")) })
	t.Run("ColumnTypes", f.testColumnTypes)
	t.Run("UnusualValues", f.testUnusualValues)
	t.Run("StructuredValues", f.testStructuredValues)
	t.Run("Latin1", f.testLatin1)
	t.Run("RowSecurity", f.testRowSecurity)
	t.Run("RoleSettings", f.testRoleSettings)
	t.Run("UnconvertibleJSON", f.testUnconvertibleJSON)
	t.Run("ParsedColumns", f.testParsedColumns)
	t.Run("TimeExpression", f.testTimeExpression)
	t.Run("InvalidBytes", f.testInvalidBytes)
	t.Run("RareMatches", f.testRareMatches)
	t.Run("Format1Rows", f.testFormat1Rows)
	t.Run("Failures", f.testFailures)
	t.Run("ServerWithoutTLS", func(t *testing.T) {
		subject := conformance.NewSubject(t, Open, strings.Replace(entry, "sslmode=disable", "sslmode=verify-full", 1))
		conformance.RequireFailure(t, subject.OpenConnector(t), source.PageRequest{}, api.SourceUnreachable, "sslmode=disable")
	})
	t.Run("LostConnections", f.testLostConnections)
	t.Run("SilentHost", func(t *testing.T) {
		hosts := loopback.Listen(t).Addr().String() + "," + f.Address()
		connector := conformance.NewSubject(t, Open, strings.Replace(entry, f.Address(), hosts, 1)).OpenConnector(t)
		assert.NotEmpty(t, conformance.ReadRows(t, connector, source.PageRequest{}))
	})
	t.Run("Pipeline", f.testPipelinedTransactionsReceiveTheirOwnReplies)
	t.Run("PipelineCancellation", f.testCancellationCutsOnlyLaterTransactions)
	t.Run("LargeTable", f.testLargeTable)
}

func (f fixture) testColumnTypes(t *testing.T) {
	f.Execute(t, `
		CREATE SCHEMA "Case Files";
		CREATE COLLATION ignore_case (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
		CREATE DOMAIN tag_list AS varchar[];
		CREATE VIEW "Case Files"."By.UUID" AS SELECT md5(id::text)::uuid AS "Row ID", title AS "Title",
			body COLLATE ignore_case AS body, custodian::char(400), to_jsonb(tags) AS tags, amount::float8,
			time AT TIME ZONE 'UTC' AS "CreatedAt" FROM documents;
		CREATE VIEW by_text AS SELECT (ARRAY['a-', 'B_', 'é'])[id % 3 + 1] || id AS id, title, to_json(body) AS body,
			custodian COLLATE ignore_case AS custodian, tags::tag_list, amount::bigint, time::date FROM documents`)
	for name, keys := range map[string]string{
		"uuid": "table: '\"Case Files\".\"By.UUID\"'\nid_column: Row ID\ncolumns: {title: Title, time: '\"CreatedAt\"'}\n",
		"text": "table: PUBLIC.By_Text\nid_column: ID\n",
	} {
		t.Run(name, func(t *testing.T) { conformance.Run(t, f.newSubject(t, keys+conformance.FieldsYAML)) })
	}
}

func (f fixture) testUnusualValues(t *testing.T) {
	f.Execute(t, `
		CREATE TYPE state AS ENUM ('Open', 'closed');
		CREATE TABLE "Unusual" (id numeric PRIMARY KEY, state state, done boolean, rank int, ratio float8, big numeric,
			grid int[], time timestamptz, details jsonb, secret text);
		INSERT INTO "Unusual" VALUES
			(-1.5, 'Open', true, 7, 0.30000000000000004, 123456789012345678901234567890.5, '{{1,2},{3,NULL}}',
				'2024-03-01 08:00:00.000001+01', '{"a": [1]}', 'hidden'),
			(0, 'closed', false, 8, 'NaN', 'NaN', '{}', 'infinity', NULL, NULL),
			(1e30, NULL, NULL, NULL, 'Infinity', -1, NULL, '-infinity', NULL, NULL),
			(2, NULL, NULL, NULL, 1e300, NULL, NULL, '0044-03-15 12:00:00.5Z BC', NULL, NULL),
			(3, NULL, NULL, NULL, NULL, NULL, NULL, '20000-01-01Z', NULL, NULL),
			(4, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL)`)
	subject := f.newSubject(t, `
table: Unusual
id_column: id
columns: {details: details}
fields: {id: {type: number}, state: {type: keyword}, done: {type: keyword}, rank: {type: keyword}, ratio: {type: number},
  big: {type: number}, grid: {type: number}, time: {type: time}}`)
	rows := conformance.ReadRows(t, subject.OpenConnector(t), source.PageRequest{})
	assert.Equal(t, `{"id":"-1.5","big":123456789012345678901234567890.5,"done":"true","grid":[1,2,3,null],"rank":"7",`+
		`"ratio":0.30000000000000004,"state":"Open","time":"2024-03-01T07:00:00.000001Z","details":{"a": [1]}}`, string(rows[0].JSON))
	conformance.RunOnAnyRows(t, subject)
}

func (f fixture) testStructuredValues(t *testing.T) {
	f.Execute(t, `CREATE TABLE structured (id int, details json, address inet);
		INSERT INTO structured VALUES (1, '{"notes": [{"text": "first\nzebra"}, null], "count": 7}', '10.0.0.1'), (2, '{}', '10.0.0.0/8')`)
	subject := f.newSubject(t, "table: structured\nid_column: id\nfields: {details: {type: text}, address: {type: keyword}}")
	connector := subject.OpenConnector(t)
	for _, text := range []string{"zebra", "address:10.0.0.1", `NOT address:"10.0.0.0/8"`} {
		assert.Equal(t, []string{"1"}, conformance.SearchIDs(t, connector, text), text)
	}
	conformance.RunOnAnyRows(t, subject)
}

func (f fixture) testLatin1(t *testing.T) {
	f.Execute(t, `CREATE DATABASE latin1 ENCODING 'LATIN1' LOCALE 'C' LOCALE_PROVIDER libc TEMPLATE template0`)
	_, err := f.Connect(t, "latin1").Exec(t.Context(), `
		CREATE TABLE names AS SELECT id, name, name AS note
		FROM unnest(ARRAY['José', 'JOSÉ', 'Straße', 'STRASSE', 'Karl']) WITH ORDINALITY AS t(name, id)`)
	require.NoError(t, err)
	conformance.RunOnAnyRows(t, conformance.NewSubject(t, Open, fmt.Sprintf(
		"{name: test, type: postgres, dsn: %q, table: names, id_column: id, fields: {name: {type: keyword}, note: {type: text}}}",
		f.FormatDSN("latin1"))))
}

func (f fixture) testFailures(t *testing.T) {
	f.Execute(t, `
		CREATE VIEW faulty AS SELECT * FROM (VALUES (1, 1, 'secret'), (1, NULL, repeat('secret', 100000))) AS t(id, optional, body);
		CREATE SEQUENCE counter;
		CREATE VIEW writing AS SELECT nextval('counter') AS id`)
	for _, test := range []struct {
		keys   string
		code   api.SourceCode
		detail string
	}{
		{"table: absent\nid_column: id", api.SourceInvalidResponse, `table "absent" does not exist`},
		{"table: 'documents; DROP TABLE documents'\nid_column: id", api.SourceInvalidResponse, "does not exist"},
		{"table: documents\nid_column: id\nfields: {custodain: {type: text}}", api.SourceInvalidResponse, `"custodian"`},
		{"table: documents\nid_column: id\nfields: {amount: {type: time}}", api.SourceInvalidResponse, "has the type numeric"},
		{"table: documents\nid_column: title\nmax_cursor_bytes: 8", api.SourceInvalidResponse, "max_cursor_bytes"},
		{"table: faulty\nid_column: id", api.SourceCursorLoop, "must be unique"},
		{"table: faulty\nid_column: optional", api.SourceInvalidResponse, "id_column is null"},
		{"table: faulty\nid_column: body\nmax_row_bytes: 1KiB", api.SourceOverlongPage, "max_row_bytes"},
		{"table: documents\nid_column: title\nordered_by: id", api.SourceInvalidResponse, "ordered_by needs"},
		{"table: writing\nid_column: id", api.SourceInvalidResponse, "would write"},
	} {
		t.Run(test.detail, func(t *testing.T) {
			conformance.RequireFailure(t, f.newSubject(t, test.keys).OpenConnector(t), source.PageRequest{Limit: 1}, test.code, test.detail)
		})
	}
}

func (f fixture) testLostConnections(t *testing.T) {
	f.Execute(t, `CREATE VIEW slow AS SELECT 1 AS id FROM pg_sleep(60)`)
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	_, _, err := conformance.FetchRows(ctx, f.newSubject(t, "table: slow\nid_column: id").OpenConnector(t), source.PageRequest{})
	require.ErrorContains(t, err, string(api.SourceTimeout))

	connector := f.newSubject(t, "table: documents\nid_column: id").OpenConnector(t)
	expected := conformance.ReadRows(t, connector, source.PageRequest{})
	f.Execute(t, `SELECT pg_terminate_backend(pid, 10000) FROM pg_stat_activity WHERE application_name = 'fedsearch'`)
	conformance.RequireFailure(t, connector, source.PageRequest{}, api.SourceUnreachable, "")
	assert.Equal(t, expected, conformance.ReadRows(t, connector, source.PageRequest{}))
}

// testLargeTable counts the blocks that the server reads for a deep page, with the indexes of the documentation.
func (f fixture) testLargeTable(t *testing.T) {
	f.Execute(t, `
		CREATE EXTENSION IF NOT EXISTS pg_trgm;
		CREATE TABLE large AS SELECT 'id-' || lpad(n::text, 6, '0') AS id, 'User' || n % 5000 AS owner,
			left(md5(n::text), 12) || CASE WHEN n % 9000 = 0 THEN ' Zebra' ELSE '' END AS body,
			CASE WHEN n % 2 = 0 THEN timestamp '2020-01-01' + n / 4 * interval '1 minute' END AS time
			FROM generate_series(1, 200000) AS n;
		ALTER TABLE large ADD PRIMARY KEY (id);
		CREATE INDEX ON large (time, id);
		CREATE INDEX ON large (lower(owner COLLATE "C"));
		CREATE INDEX ON large USING gin (body gin_trgm_ops);
		CREATE INDEX ON large (id) WHERE body ~ '[\u0345\u180b-\u180f\ufe00-\ufe0f\U000e0100-\U000e01ef]';
		CREATE INDEX ON large (id) WHERE body ~ '[\u017f\u1e9e\u212a\ufb00-\ufb06]';
		CREATE INDEX ON large (id) WHERE body ~ '`+repairableExpression+`';
		CREATE INDEX ON large (id) WHERE textregexeq(body, '`+markup.SplitWordExpression+`');
		ANALYZE large`)
	c := f.newSubject(t, "table: large\nid_column: id\nfields: {owner: {type: keyword}, body: {type: text}, time: {type: time}}").
		OpenConnector(t).(*connector)
	middle := time.Date(2020, time.January, 18, 0, 0, 0, 0, time.UTC).UnixMicro() - epochUnixSeconds*1e6
	// A word first has a trial scan of up to 4,700 rows of each range, of which the time orders read a block for each.
	for text, maxBlockCount := range map[string]int{"*": 200, "owner:user17": 200, "time>=2020-01-02": 200, "zebra": 5000} {
		for _, order := range []source.Order{source.OrderSource, source.OrderOldest, source.OrderNewest} {
			for _, timeKey := range []int64{middle, nullTimeKey} {
				request := conformance.NewRequest(t, c, text)
				request.Order, request.Limit = order, 10
				blockCount, plan := explainPage(t, c, request, &keyset.Key{ID: "id-100000", Time: timeKey})
				assert.Less(t, blockCount, maxBlockCount, "%s in order %s:\n%s", text, order, plan)
			}
		}
	}
	for text, order := range map[string]source.Order{
		"time>=2020-01-18T00:00:00.000000001Z": source.OrderOldest, "time<=2020-01-18T00:00:00.000000001Z": source.OrderNewest,
		"NOT time>=0000-01-01T00:00:00Z": source.OrderNewest, "id:id-100000": source.OrderSource,
	} {
		request := conformance.NewRequest(t, c, text)
		request.Order, request.Limit = order, 10
		blockCount, plan := explainPage(t, c, request, nil)
		assert.Less(t, blockCount, 200, "%s in order %s:\n%s", text, order, plan)
	}
	assert.Empty(t, c.Diagnose(t.Context(), nil))

	count, err := c.CountRows(t.Context(), conformance.NewRequest(t, c, "*").Filter)
	require.NoError(t, err)
	assert.Equal(t, api.HitCount{Count: 200_000}, count)

	var phrases []string
	for index := range 100 {
		phrases = append(phrases, fmt.Sprintf(`"first%d last%d"`, index, index))
	}
	request := conformance.NewRequest(t, c, "zebra OR "+strings.Join(phrases, " OR "))
	assert.Len(t, conformance.ReadRows(t, c, request), 22)
}

func explainPage(t *testing.T, c *connector, request source.PageRequest, after *keyset.Key) (blockCount int, plan string) {
	plan, err := connpool.Use(t.Context(), c.pool, func(ctx context.Context, opened *connection) (string, error) {
		s := opened.startSession()
		indexes, err := s.loadIndexes(ctx)
		if err != nil {
			return "", err
		}
		statement := s.table.buildPageStatement(indexes, request, after)
		statement.text = "EXPLAIN (ANALYZE, BUFFERS) " + statement.text
		var lines strings.Builder
		err = s.execute(ctx, func(values [][]byte) error {
			_, err := fmt.Fprintf(&lines, "%s\n", values[0])
			return err
		}, statement)
		return lines.String(), err
	})
	require.NoError(t, err)
	_, buffers, _ := strings.Cut(plan, "Buffers: shared")
	buffers, _, _ = strings.Cut(buffers, "\n")
	for counter := range strings.FieldsSeq(buffers) {
		_, digits, _ := strings.Cut(counter, "=")
		count, err := strconv.Atoi(digits)
		require.NoError(t, err)
		blockCount += count
	}
	return blockCount, plan
}
