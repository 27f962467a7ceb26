//go:build connectors

package postgres

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/sim/link"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

const createCases = "CREATE TABLE cases (id int PRIMARY KEY); INSERT INTO cases VALUES (1); CREATE USER reader; GRANT SELECT ON cases TO reader"

func newCasesSubject(t *testing.T, hosts ...string) conformance.Subject {
	const entry = "{name: test, type: postgres, dsn: 'postgres://reader@%s/postgres', table: cases, id_column: id}"
	return conformance.NewSubject(t, Open, fmt.Sprintf(entry, strings.Join(hosts, ",")))
}

func waitForCondition(t *testing.T, server *testserver.Postgres, condition string) {
	t.Helper()
	connection := server.Connect(t, "postgres")
	require.Eventually(t, func() (isTrue bool) {
		return connection.QueryRow(t.Context(), "SELECT "+condition).Scan(&isTrue) == nil && isTrue
	}, time.Minute, 5*time.Millisecond, condition)
}

func setPrimary(t *testing.T, standby *testserver.Postgres, address string) {
	standby.Execute(t, fmt.Sprintf("ALTER SYSTEM SET primary_conninfo = 'postgres://postgres@%s?sslmode=disable'", address))
	standby.Execute(t, "SELECT pg_reload_conf()")
}

// startDivergedCluster returns a former primary, a standby that was promoted before the last insertion there, and a standby that has that
// insertion and then follows the promoted one.
func startDivergedCluster(t *testing.T) (former, promoted, diverged *testserver.Postgres) {
	former = testserver.StartPostgres(t)
	former.Execute(t, createCases)
	promoted, diverged = former.StartStandby(t), former.StartStandby(t)
	promoted.Execute(t, "SELECT pg_promote()")
	promoted.Execute(t, "INSERT INTO cases VALUES (2), (3), (4)")
	former.Execute(t, "INSERT INTO cases VALUES (5)")
	waitForCondition(t, diverged, "count(*) = 2 FROM cases")
	setPrimary(t, diverged, promoted.Address())
	waitForCondition(t, diverged, fmt.Sprint("status = 'waiting' AND sender_port = ", promoted.Port, " FROM pg_stat_wal_receiver"))
	return former, promoted, diverged
}

func TestHostsOfAnEarlierTimelineAreNotRead(t *testing.T) {
	t.Parallel()
	former, promoted, diverged := startDivergedCluster(t)
	t.Run("diverged standby", func(t *testing.T) {
		connector := newCasesSubject(t, diverged.Address(), promoted.Address()).OpenConnector(t)
		assert.Len(t, conformance.ReadRows(t, connector, source.PageRequest{}), 4)
	})
	t.Run("diverged standby without a primary", func(t *testing.T) {
		connector := newCasesSubject(t, diverged.Address(), fmt.Sprint("127.0.0.1:", testserver.ReservePort(t))).OpenConnector(t)
		conformance.RequireFailure(t, connector, source.PageRequest{}, api.SourceUnreachable, "is a standby that may lack rows")
	})
	t.Run("former primary", func(t *testing.T) {
		connector := newCasesSubject(t, former.Address(), promoted.Address()).OpenConnector(t)
		conformance.RequireFailure(t, connector, source.PageRequest{}, api.SourceUnreachable, "primaries on different timelines")
	})
	t.Run("two addresses of one primary", func(t *testing.T) {
		connector := newCasesSubject(t, promoted.Address(), testserver.StartProxy(t, promoted.Address(), link.Settings{}).Addr().String()).OpenConnector(t)
		assert.Len(t, conformance.ReadRows(t, connector, source.PageRequest{}), 4)
	})
}

func TestStandbyWhoseLogWasRecycledIsRefused(t *testing.T) {
	t.Parallel()
	primary := testserver.StartPostgres(t, "--autovacuum=off")
	primary.Execute(t, createCases)
	standby, stopped := primary.StartStandby(t), fmt.Sprint("127.0.0.1:", testserver.ReservePort(t))
	waitForCondition(t, standby, "status = 'streaming' FROM pg_stat_wal_receiver")
	standby.Execute(t, "ALTER SYSTEM SET wal_retrieve_retry_interval = '100ms'")
	setPrimary(t, standby, stopped)
	waitForCondition(t, primary, "NOT EXISTS (SELECT FROM pg_stat_replication)")
	for id := range 3 {
		primary.Execute(t, fmt.Sprintf("INSERT INTO cases VALUES (%d); SELECT pg_switch_wal(); CHECKPOINT", id+2))
	}
	setPrimary(t, standby, testserver.StartProxy(t, primary.Address(), link.Settings{RoundTrip: 50 * time.Millisecond}).Addr().String())
	connector := newCasesSubject(t, stopped, standby.Address()).OpenConnector(t)
	for range 10 {
		waitForCondition(t, standby, "EXISTS (SELECT FROM pg_stat_wal_receiver)")
		conformance.RequireFailure(t, connector, source.PageRequest{}, api.SourceUnreachable, "is a standby that may lack rows")
	}
}

func TestHostThatAcceptsLoginsAndAnswersNoQueryIsPassedOver(t *testing.T) {
	t.Parallel()
	hung, healthy := testserver.StartPostgres(t), testserver.StartPostgres(t)
	hung.Execute(t, "CREATE USER reader; CREATE VIEW cases AS SELECT 1 AS id FROM pg_sleep(600); GRANT SELECT ON cases TO reader")
	healthy.Execute(t, createCases)
	connector, err := Open(newCasesSubject(t, hung.Address(), healthy.Address()).Settings, source.Environment{FleetSize: 1, Timeout: 2 * time.Second})
	require.NoError(t, err)
	defer connector.Close()
	require.Eventually(t, func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		rows, _, err := conformance.FetchRows(ctx, connector, source.PageRequest{})
		return err == nil && len(rows) == 1
	}, 30*time.Second, 10*time.Millisecond)
	waitForCondition(t, hung, "NOT EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep')")
}

func TestSlowQueryDoesNotMoveToAReplica(t *testing.T) {
	t.Parallel()
	primary, subscriber := testserver.StartPostgres(t), testserver.StartPostgres(t)
	primary.Execute(t, `CREATE USER reader; CREATE TABLE delay AS SELECT 600 AS seconds; CREATE VIEW cases AS
		SELECT 1 + pg_is_in_recovery()::int AS id FROM delay, pg_sleep(CASE WHEN pg_is_in_recovery() THEN 0 ELSE seconds END); GRANT SELECT ON cases TO reader`)
	subscriber.Execute(t, createCases+"; UPDATE cases SET id = 2; CREATE SUBSCRIPTION feed CONNECTION '' PUBLICATION feed WITH (connect = false)")
	standby := primary.StartStandby(t)
	waitForCondition(t, standby, "status = 'streaming' FROM pg_stat_wal_receiver")
	const entry = "{name: test, type: postgres, dsn: 'postgres://reader@%s,%s/postgres?connect_timeout=25%s', table: cases, id_column: id}"
	var connectors []source.Connector
	for _, each := range [][2]string{{standby.Address(), ""}, {standby.Address(), "&target_session_attrs=any"}, {subscriber.Address(), ""}} {
		subject := conformance.NewSubject(t, Open, fmt.Sprintf(entry, primary.Address(), each[0], each[1]))
		opened, err := Open(subject.Settings, source.Environment{FleetSize: 1, Timeout: time.Hour})
		require.NoError(t, err)
		defer opened.Close()
		opened.(*connector).hosts.SourceTimeout = time.Millisecond
		connectors = append(connectors, opened)
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for _, opened := range connectors {
		go func() { _, _, _ = conformance.FetchRows(ctx, opened, source.PageRequest{}) }()
	}
	waitForCondition(t, primary, "count(*) = 3 FROM pg_stat_activity WHERE wait_event = 'PgSleep'")
	cancel()
	waitForCondition(t, primary, "count(*) = 0 FROM pg_stat_activity WHERE wait_event = 'PgSleep'")
	primary.Execute(t, "UPDATE delay SET seconds = 0")
	for index, opened := range connectors {
		assert.Equal(t, []string{"1"}, conformance.ListIDs(conformance.ReadRows(t, opened, source.PageRequest{})), "connector %d", index)
	}
}

func TestStandbyIsLeftOnceThePrimaryAnswers(t *testing.T) {
	t.Parallel()
	primary := testserver.StartPostgres(t)
	primary.Execute(t, "CREATE USER reader; CREATE VIEW cases AS SELECT 1 + pg_is_in_recovery()::int AS id; GRANT SELECT ON cases TO reader")
	standby := primary.StartStandby(t)
	waitForCondition(t, standby, "status = 'streaming' FROM pg_stat_wal_receiver")
	opened := newCasesSubject(t, primary.Address(), standby.Address()).OpenConnector(t).(*connector)
	var isPrimaryReachable atomic.Bool
	dial := opened.hosts.Dial
	opened.hosts.Dial = func(ctx context.Context, networkName, address string) (net.Conn, error) {
		if address == primary.Address() && !isPrimaryReachable.Load() {
			return nil, syscall.ECONNREFUSED
		}
		return dial(ctx, networkName, address)
	}
	require.Equal(t, []string{"2"}, conformance.ListIDs(conformance.ReadRows(t, opened, source.PageRequest{})))
	isPrimaryReachable.Store(true)
	opened.pool.VisitIdle(func(idle *connection) { idle.loginTime = idle.loginTime.Add(-primaryProbeInterval) })
	require.Eventually(t, func() bool {
		rows, _, err := conformance.FetchRows(t.Context(), opened, source.PageRequest{})
		return err == nil && slices.Equal(conformance.ListIDs(rows), []string{"1"})
	}, time.Minute, 50*time.Millisecond)
}
