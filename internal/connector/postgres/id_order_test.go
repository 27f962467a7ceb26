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
