//go:build connectors

package compare

import (
	"context"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

// startForeignTables has no coordinator of its own, so its CPU time is not measured. It serves one client with the fastest
// form of postgres_fdw, an asynchronous UNION ALL. A partitioned table is planned as a Merge Append, which has
// no asynchronous mode.
func (e *environment) startForeignTables(b *testing.B) product {
	sourceLinks := e.startLinks(b, e.postgres.Address())
	setup := "CREATE EXTENSION postgres_fdw; CREATE SCHEMA remote;"
	for index, proxy := range sourceLinks {
		setup += fmt.Sprintf(`CREATE SERVER %s FOREIGN DATA WRAPPER postgres_fdw OPTIONS (host '127.0.0.1', port '%d', dbname 'postgres',
			sslmode 'disable', gssencmode 'disable', async_capable 'true', parallel_commit 'true');
			CREATE USER MAPPING FOR postgres SERVER %[1]s OPTIONS (user 'postgres');
			CREATE FOREIGN TABLE remote.%[1]s (%[3]s) SERVER %[1]s OPTIONS (schema_name 'public'); ANALYZE remote.%[1]s;`,
			e.formatSourceName(index), proxy.Addr().(*net.TCPAddr).Port, testserver.CorpusColumns)
	}
	connection := e.postgres.Connect(b, "postgres")
	_, err := connection.Exec(b.Context(), "SET default_statistics_target = 10;"+setup)
	require.NoError(b, err)

	return product{links: sourceLinks, fetchPage: func(ctx context.Context, next position) ([]testserver.CorpusRow, string, error) {
		branches := make([]string, e.sourceCount)
		for index := range branches {
			// A comparison of rows is not pushed down.
			branches[index] = fmt.Sprintf("(SELECT * FROM remote.%s WHERE time >= '%s' AND (time > '%[2]s' OR id > %d) ORDER BY time, id LIMIT %d)",
				e.formatSourceName(index), next.last.Time.Format(time.RFC3339Nano), next.last.ID, pageSize)
		}
		// OFFSET 0 prevents a Merge Append.
		result, _ := connection.Query(ctx, fmt.Sprintf("SELECT * FROM (SELECT * FROM (%s) AS t OFFSET 0) AS t ORDER BY time, id LIMIT %d",
			strings.Join(branches, " UNION ALL "), pageSize)) // CollectRows returns the error.
		rows, err := pgx.CollectRows(result, pgx.RowToStructByPos[testserver.CorpusRow])
		return rows, "", err
	}}
}
