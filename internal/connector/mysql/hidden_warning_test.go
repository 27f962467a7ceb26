//go:build connectors

package mysql

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

// The server keeps only its first max_error_count warnings. Each row of the view noisy but the last causes a harmless one.
const createNoisyView = `CREATE TABLE notes (id int PRIMARY KEY, code varchar(10));
	INSERT INTO notes SELECT n, 'x' FROM numbers WHERE n <= 1100;
	CREATE VIEW noisy AS SELECT id, IF(id < 1100, CONCAT(code + 0), REPEAT('zebra ', 20000 * id)) AS body FROM notes`

const noisyKeys = "fields: {body: {type: text, markup: false}}"

func TestCutValueAfterManyHarmlessWarningsIsRefused(t *testing.T) {
	knownbug.Run(t, "the cut value has no sign", func(t *testing.T) {
		f := fixture{testserver.StartMariaDB(t)}
		f.Execute(t, createNumbers+";"+createNoisyView)
		connector := f.newSubject(t, "noisy", noisyKeys).OpenConnector(t)
		rows, _, err := conformance.FetchRows(t.Context(), connector, conformance.NewRequest(t, connector, "zebra"))
		require.True(t, err != nil || len(rows) > 0, "the cut value has no sign")
	})
}

func TestReplyWithDiscardedWarningsIsUnverified(t *testing.T) {
	t.Parallel()
	f := fixture{testserver.StartMariaDB(t)}
	f.Execute(t, createNumbers+";"+createNoisyView+"; CREATE VIEW few_warnings AS SELECT * FROM noisy WHERE id < 100")
	for table, expectedCount := range map[string]int{"noisy": 1, "few_warnings": 0} {
		subject := f.newSubject(t, table, noisyKeys)
		for _, route := range []conformance.Subject{subject, conformance.StartGateway(t, subject.OpenConnector(t))} {
			page, err := conformance.NewEngine(t, route).Search(t.Context(), engine.Caller{}, &api.SearchRequest{Query: "zebra"})
			require.NoError(t, err)
			assert.Len(t, page.UnverifiedSources, expectedCount, table)
			page.Release()
		}
	}
}
