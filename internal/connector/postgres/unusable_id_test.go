//go:build connectors

package postgres

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

// checkOtherRowsAreRead reads a table with the ids a and z, and with values.
func checkOtherRowsAreRead(t *testing.T, values string, minRowCount int) {
	f := fixture{testserver.StartPostgres(t)}
	f.Execute(t, "CREATE TABLE cases (id text); INSERT INTO cases VALUES ('a'), ('z'), "+values)
	connector := f.newSubject(t, "table: cases\nid_column: id").OpenConnector(t)
	ids := conformance.ListIDs(conformance.ReadRows(t, connector, source.PageRequest{Limit: 1}))
	require.Subset(t, ids, []string{"a", "z"})
	require.GreaterOrEqual(t, len(ids), minRowCount, "each unusable id needs a row, which may be withheld")
}

func TestRowWithoutAnIDRefusesNoOtherRow(t *testing.T) {
	knownbug.Run(t, "id_column is null in a row", func(t *testing.T) { checkOtherRowsAreRead(t, "(NULL)", 3) })
}

func TestDuplicateIDRefusesNoOtherRow(t *testing.T) {
	knownbug.Run(t, "the id must be unique", func(t *testing.T) { checkOtherRowsAreRead(t, "('m'), ('m')", 4) })
}

func TestOverlongIDRefusesNoOtherRow(t *testing.T) {
	knownbug.Run(t, "an id exceeds max_cursor_bytes", func(t *testing.T) {
		checkOtherRowsAreRead(t, "(repeat('m', 60) || '1'), (repeat('m', 60) || '2')", 4)
	})
}
