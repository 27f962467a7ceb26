//go:build connectors

package mysql

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
	"github.com/fedsearch/fedsearch/internal/transport/connpool"
)

func (f fixture) listCollations(t *testing.T, pattern string) (names []string) {
	rows, err := f.Database.QueryContext(t.Context(), "SELECT collation_name FROM information_schema.collations WHERE collation_name REGEXP ?", pattern)
	require.NoError(t, err)
	defer rows.Close()
	for rows.Next() {
		var name string
		require.NoError(t, rows.Scan(&name))
		names = append(names, name)
	}
	require.NotEmpty(t, names)
	return names
}

// createIDTable stores ids in a table without an index.
func (f fixture) createIDTable(t *testing.T, table, idType string, ids []string) {
	f.Execute(t, fmt.Sprintf("CREATE TABLE %s (id %s, body varchar(9) DEFAULT 'zebra', time date DEFAULT '2024-03-01')", table, idType))
	arguments := make([]any, len(ids))
	for index, id := range ids {
		arguments[index] = id
	}
	f.Execute(t, "INSERT INTO "+table+" (id) VALUES (?)"+strings.Repeat(", (?)", len(ids)-1), arguments...)
}

// testTruncatedSorts has ids that differ only beyond the first 1,024 bytes of their sort keys, which is the default of max_sort_length.
func (f fixture) testTruncatedSorts(t *testing.T) {
	threeLevels := slices.Max(f.listCollations(t, "^(utf8mb4_0900|uca1400)_as_cs$"))
	var cased, paths []string
	for _, number := range rand.New(rand.NewPCG(1, 2)).Perm(600) {
		cased = append(cased, fmt.Sprintf("%c%c%c%c%d", "aA"[number&1], "bB"[number>>1&1], "cC"[number>>2&1], "dD"[number>>3&1], number>>4))
		paths = append(paths, fmt.Sprint(strings.Repeat("directory/", 55), number))
	}
	for index, test := range []struct {
		typeName, collation string
		ids                 []string
	}{
		{"varchar(255)", threeLevels, cased}, {"varchar(768)", threeLevels, cased}, {"varchar(9000)", threeLevels, cased},
		{"tinytext", threeLevels, cased}, {"longtext", threeLevels, cased},
		{"varchar(700)", "utf8mb4_general_ci", paths}, {"text", "utf8mb4_unicode_ci", paths},
	} {
		table, keys := fmt.Sprint("truncated", index), "fields: {body: {type: text}, time: {type: time}}\n"
		if len(test.ids[0]) > 40 {
			keys += "max_cursor_bytes: 600"
		}
		f.createIDTable(t, table, test.typeName+" CHARACTER SET utf8mb4 COLLATE "+test.collation, test.ids)
		subject := f.newSubject(t, table, keys)
		if index == 0 {
			subject.IsSlow = true
			t.Run("Conformance", func(t *testing.T) { conformance.RunOnAnyRows(t, subject) })
		}
		opened := subject.OpenConnector(t).(*connector)
		opened.maxWindowRowCount = 90
		for _, order := range []source.Order{source.OrderSource, source.OrderOldest, source.OrderNewest} {
			request := conformance.NewRequest(t, opened, map[bool]string{true: "zebra", false: "*"}[order == source.OrderOldest])
			request.Order, request.Limit = order, 37
			assert.ElementsMatch(t, test.ids, conformance.ListIDs(conformance.ReadRows(t, opened, request)), "%s in %s", test.typeName, order)
		}
	}
}

// testDisorderIsRefused stands for any sort that disagrees with the comparison.
func (f fixture) testDisorderIsRefused(t *testing.T) {
	prefix := strings.Repeat("a", 100)
	f.createIDTable(t, "disordered", "varchar(200) COLLATE utf8mb4_general_ci", []string{prefix + "b", prefix + "d", prefix + "a", prefix + "e", prefix + "c"})
	opened := f.newSubject(t, "disordered", "max_cursor_bytes: 200\nlimits: {max_concurrency: 1}").OpenConnector(t).(*connector)
	_, err := connpool.Use(t.Context(), opened.pool, func(ctx context.Context, s *session) (bool, error) {
		return s.execute(ctx, "SET max_sort_length = 64")
	})
	require.NoError(t, err)
	conformance.RequireFailure(t, opened, source.PageRequest{Limit: 4}, api.SourceCursorLoop, "another order")
}

// testCollations shows that the check of the order accepts the server's own, also for ids with spaces, tabs and expansions.
func (f fixture) testCollations(t *testing.T) {
	random, characters := rand.New(rand.NewPCG(3, 4)), []rune("aAäÄbcChHsSß1-_  \t\u00a0")
	var ids []string
	for range 150 {
		id := []rune{'a'}
		for range random.IntN(5) {
			id = append(id, characters[random.IntN(len(characters))])
		}
		ids = append(ids, string(id))
	}
	const pattern = "^(utf8mb4_(general_ci|bin|unicode_ci|czech_ci|nopad_bin|thai_520_w2|0900_(as_cs|ai_ci|bin))|uca1400_(nopad_)?(as_cs|ai_cs|ai_ci)|latin1_german2_ci|utf16_bin)$"
	for _, collation := range f.listCollations(t, pattern) {
		charset, _, _ := strings.Cut(strings.Replace(collation, "uca1400", "utf8mb4", 1), "_")
		table := "ids_" + collation
		f.Execute(t, fmt.Sprintf("CREATE TABLE %s (id varchar(20) CHARACTER SET %s COLLATE %s PRIMARY KEY)", table, charset, collation))
		for _, id := range ids {
			f.Execute(t, "INSERT IGNORE INTO "+table+" VALUES (?)", id)
		}
		var rowCount int
		require.NoError(t, f.Database.QueryRowContext(t.Context(), "SELECT COUNT(*) FROM "+table).Scan(&rowCount))
		rows := conformance.ReadRows(t, f.newSubject(t, table, "").OpenConnector(t), source.PageRequest{Limit: 7})
		assert.Len(t, rows, rowCount, collation)
	}
}

func (f fixture) testRecursiveView(t *testing.T) {
	f.Execute(t, "CREATE VIEW recursive_ids AS WITH RECURSIVE r (id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM r WHERE id < 1500) SELECT id FROM r")
	assert.Len(t, conformance.ReadRows(t, f.newSubject(t, "recursive_ids", "").OpenConnector(t), source.PageRequest{}), 1500)
}

func TestReadOnlyLaterHostIsRefused(t *testing.T) {
	f := fixture{testserver.StartMariaDB(t)}
	f.Execute(t, "CREATE TABLE cases (id int PRIMARY KEY); INSERT INTO cases VALUES (1)")
	open := func(hosts, parameters string) source.Connector {
		entry := fmt.Sprintf("{name: db, type: mysql, dsn: 'mysql://root@%s/records%s', table: cases, id_column: id}", hosts, parameters)
		return conformance.NewSubject(t, Open, entry).OpenConnector(t)
	}
	stopped := fmt.Sprint("127.0.0.1:", testserver.ReservePort(t))
	connected := open(stopped+","+f.Address(), "")
	require.Len(t, conformance.ReadRows(t, connected, source.PageRequest{}), 1)

	f.Execute(t, "SET GLOBAL read_only = ON")
	for _, refused := range []source.Connector{
		connected, open(stopped+","+f.Address(), ""), open(stopped+","+f.Address()+","+stopped, ""), open(f.Address()+","+stopped, ""),
	} {
		conformance.RequireFailure(t, refused, source.PageRequest{}, api.SourceUnreachable, "target_session_attrs=any")
	}
	for _, accepted := range []source.Connector{open(f.Address(), ""), open(stopped+","+f.Address(), "?target_session_attrs=any")} {
		assert.Len(t, conformance.ReadRows(t, accepted, source.PageRequest{}), 1)
	}
}
