//go:build connectors

package postgres

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

// During an open transaction the primary sends only whole pages of its log, so the last record that a standby has received is incomplete.
func TestStandbyWithAnIncompleteRecordIsRead(t *testing.T) {
	t.Parallel()
	primary := testserver.StartPostgres(t, "--autovacuum=off", "--bgwriter_delay=10s", "--wal_writer_flush_after=0")
	primary.Execute(t, `CREATE TABLE cases (id int PRIMARY KEY); INSERT INTO cases VALUES (1); CREATE TABLE notes (body text);
		CREATE USER reader; GRANT SELECT ON cases TO reader`)
	standby := primary.StartStandby(t)
	writer, observer := primary.Connect(t, "postgres"), standby.Connect(t, "postgres")
	_, err := writer.Exec(t.Context(), "BEGIN")
	require.NoError(t, err)
	require.Eventually(t, func() (hasIncompleteRecord bool) {
		_, err := writer.Exec(t.Context(), "INSERT INTO notes SELECT repeat('x', 1000) FROM generate_series(1, 30); SELECT pg_sleep(0.5)")
		const statement = `SELECT (received - '0/0') % 8192 = 0 AND received - pg_last_wal_replay_lsn() BETWEEN 1 AND 2000
			FROM pg_last_wal_receive_lsn() AS received`
		return err == nil && observer.QueryRow(t.Context(), statement).Scan(&hasIncompleteRecord) == nil && hasIncompleteRecord
	}, time.Minute, 10*time.Millisecond)
	entry := fmt.Sprintf("{name: test, type: postgres, dsn: 'postgres://reader@%s,127.0.0.1:%d/postgres', table: cases, id_column: id}",
		standby.Address(), testserver.ReservePort(t))
	assert.Len(t, conformance.ReadRows(t, conformance.NewSubject(t, Open, entry).OpenConnector(t), source.PageRequest{}), 1)
}
