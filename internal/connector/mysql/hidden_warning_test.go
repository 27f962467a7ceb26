//go:build connectors

package mysql

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

// The server keeps only its first max_error_count warnings. Each row but the last causes a harmless one.
func TestCutValueAfterManyHarmlessWarningsIsRefused(t *testing.T) {
	knownbug.Run(t, "the cut value has no sign", func(t *testing.T) {
		f := fixture{testserver.StartMariaDB(t)}
		f.Execute(t, `CREATE TABLE notes (id int PRIMARY KEY, code varchar(10));
			INSERT INTO notes SELECT seq, 'x' FROM seq_1_to_1100;
			CREATE VIEW noisy AS SELECT id, IF(id < 1100, CONCAT(code + 0), REPEAT('zebra ', 20000 * id)) AS body FROM notes`)
		connector := f.newSubject(t, "noisy", "fields: {body: {type: text, markup: false}}").OpenConnector(t)
		rows, _, err := conformance.FetchRows(t.Context(), connector, conformance.NewRequest(t, connector, "zebra"))
		require.True(t, err != nil || len(rows) > 0, "the cut value has no sign")
	})
}
