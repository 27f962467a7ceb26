//go:build connectors

package postgres

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

func TestStandbyThatLagsIsRefused(t *testing.T) {
	t.Parallel()
	// With these settings, the primary writes no log of its own accord.
	primary := testserver.StartPostgres(t, "--autovacuum=off", "--bgwriter_delay=10s")
	primary.Execute(t, "CREATE TABLE cases (id int PRIMARY KEY); INSERT INTO cases VALUES (1); CREATE USER reader; GRANT SELECT ON cases TO reader")
	standby, stopped := primary.StartStandby(t), fmt.Sprint("127.0.0.1:", testserver.ReservePort(t))
	open := func(parameters string, hosts ...string) source.Connector {
		const entry = "{name: test, type: postgres, dsn: 'postgres://reader@%s/postgres%s', table: cases, id_column: id}"
		return conformance.NewSubject(t, Open, fmt.Sprintf(entry, strings.Join(hosts, ","), parameters)).OpenConnector(t)
	}
	waitUntil := func(condition string) {
		connection := standby.Connect(t, "postgres")
		require.Eventually(t, func() (isTrue bool) {
			return connection.QueryRow(t.Context(), "SELECT "+condition).Scan(&isTrue) == nil && isTrue
		}, time.Minute, 10*time.Millisecond)
	}
	waitForRows := func(connector source.Connector, rowCount int) {
		require.Eventually(t, func() bool {
			rows, _, err := conformance.FetchRows(t.Context(), connector, source.PageRequest{})
			return err == nil && len(rows) == rowCount
		}, time.Minute, 10*time.Millisecond)
	}
	connected := open("", stopped, standby.Address())
	waitForRows(connected, 1)

	standby.Execute(t, "SELECT pg_wal_replay_pause()")
	waitUntil("pg_get_wal_replay_pause_state() = 'paused'")
	primary.Execute(t, "INSERT INTO cases VALUES (2)")
	waitUntil("pg_last_wal_receive_lsn() > pg_last_wal_replay_lsn()")
	for _, refused := range []source.Connector{connected, open("", stopped, standby.Address()), open("", standby.Address(), stopped)} {
		conformance.RequireFailure(t, refused, source.PageRequest{}, api.SourceUnreachable, "is a standby that may lack rows")
	}
	assert.Len(t, conformance.ReadRows(t, open("", standby.Address(), primary.Address()), source.PageRequest{}), 2)
	for _, accepted := range []source.Connector{open("", standby.Address()), open("?target_session_attrs=any", stopped, standby.Address())} {
		assert.Len(t, conformance.ReadRows(t, accepted, source.PageRequest{}), 1)
	}
	standby.Execute(t, "SELECT pg_wal_replay_resume()")
	waitForRows(connected, 2)

	primary.StopServer()
	waitUntil("NOT EXISTS (SELECT FROM pg_stat_wal_receiver)")
	conformance.RequireFailure(t, connected, source.PageRequest{}, api.SourceUnreachable, "is a standby that may lack rows")
	standby.Execute(t, "SELECT pg_promote()")
	waitForRows(connected, 2)
}
