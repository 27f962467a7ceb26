//go:build connectors

package postgres

import (
	"fmt"
	"testing"

	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

func TestWalkIsRefusedIfTheOrderOfTheIDsChanges(t *testing.T) {
	f := fixture{testserver.StartPostgres(t)}
	for index, test := range []struct {
		before, after string
		isRefused     bool
	}{
		{"text", "bigint USING id::bigint", true},
		{"int", "text", true},
		{`text COLLATE "en-x-icu"`, `text COLLATE "C"`, true},
		{"int", "bigint", false},
		{`varchar(9) COLLATE "POSIX"`, `text COLLATE "C"`, false},
	} {
		t.Run(test.before+" to "+test.after, func(t *testing.T) {
			f.Execute(t, fmt.Sprintf("CREATE TABLE cases%[1]d (id %s); INSERT INTO cases%[1]d SELECT generate_series(1, 200)", index, test.before))
			conformance.CheckOrderChange(t, f.newSubject(t, fmt.Sprintf("table: cases%d\nid_column: id", index)), test.isRefused, func() {
				f.Execute(t, fmt.Sprintf("ALTER TABLE cases%d ALTER id TYPE %s", index, test.after))
			})
		})
	}
}

func TestWalkIsRefusedAfterANewVersionOfTheCollationOfItsIDs(t *testing.T) {
	f := fixture{testserver.StartPostgres(t)}
	f.Execute(t, `CREATE COLLATION earlier (provider = icu, locale = 'en', version = '1'); CREATE COLLATION later (provider = icu, locale = 'en');
		CREATE TABLE cases (id text COLLATE earlier); INSERT INTO cases SELECT generate_series(1, 200)`)
	conformance.CheckOrderChange(t, f.newSubject(t, "table: cases\nid_column: id"), true, func() {
		f.Execute(t, "ALTER TABLE cases ALTER id TYPE text COLLATE later")
	})
}

// These changes leave the name of the type and of the collation as they were.
func TestWalkIsRefusedAfterAChangeUnderTheSameName(t *testing.T) {
	f := fixture{testserver.StartPostgres(t)}
	f.Execute(t, `CREATE COLLATION stale (provider = icu, locale = 'en', version = '1'); CREATE DOMAIN case_id AS text;
		CREATE TABLE collated (id text COLLATE stale); CREATE TABLE typed (id case_id); CREATE TABLE plain (id text)`)
	for _, test := range []struct{ table, change string }{
		{"collated", "ALTER COLLATION stale REFRESH VERSION"},
		{"typed", "ALTER DOMAIN case_id RENAME TO old_id; CREATE DOMAIN case_id AS int; ALTER TABLE typed ALTER id TYPE case_id USING id::int"},
		{"plain", "UPDATE pg_database SET datcollversion = '1' WHERE datname = current_database()"},
	} {
		f.Execute(t, "INSERT INTO "+test.table+" SELECT generate_series(1, 200)")
		conformance.CheckOrderChange(t, f.newSubject(t, "id_column: id\ntable: "+test.table), true, func() { f.Execute(t, test.change) })
	}
}
