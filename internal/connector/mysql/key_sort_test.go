//go:build connectors

package mysql

import (
	"context"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
	"github.com/fedsearch/fedsearch/internal/transport/connpool"
)

// Only MySQL fails to sort the large value, so the test also selects formatKeySort itself.
func (f fixture) testLargeJSON(t *testing.T) {
	f.Execute(t, `CREATE TABLE large_json (id varchar(9), time datetime, status varchar(9), body json, KEY (status));
		INSERT INTO large_json SELECT CONCAT(IF(n % 3, 'x', 'Y'), n), IF(n % 8, '2024-01-01' + INTERVAL n % 7 HOUR, NULL), IF(n % 2, 'closed', 'open'),
		JSON_OBJECT('text', REPEAT('word ', IF(n = 20, 1000000, 1))) FROM numbers WHERE n <= 40`)
	const fields = "fields: {time: {type: time}, status: {type: keyword}, body: {type: text}}"
	opened := f.newSubject(t, "large_json", fields).OpenConnector(t).(*connector)
	for _, order := range []source.Order{source.OrderSource, source.OrderOldest, source.OrderNewest} {
		for text, expectedCount := range map[string]int{"*": 40, "status:open": 20, "word": 40} {
			request := conformance.NewRequest(t, opened, text)
			request.Order, request.Limit = order, 15
			expected := conformance.ListIDs(conformance.ReadRows(t, opened, request))
			require.Len(t, expected, expectedCount, "%s, %s", text, order)
			var ids []string
			_, err := connpool.Use(t.Context(), opened.pool, func(ctx context.Context, s *session) (source.Cursor, error) {
				q := newPageQuery(s.table, request, nil, nil)
				q.sortsKeysAlone = true
				return s.readPage(ctx, q, func(row *source.Row) { ids = append(ids, string(row.Locator[1:])) })
			})
			require.NoError(t, err)
			assert.Equal(t, expected[:request.Limit], ids, "%s, %s", text, order)
		}
	}
}
