//go:build connectors

package mysql

import (
	"context"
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

func (f fixture) countThreads(t *testing.T, condition string) (threadCount int) {
	require.NoError(t, f.Database.QueryRowContext(t.Context(), "SELECT COUNT(*) FROM information_schema.PROCESSLIST WHERE "+condition).Scan(&threadCount))
	return threadCount
}

func TestAbandonedStatementIsEndedByTheNextLogin(t *testing.T) {
	t.Parallel()
	f := fixture{testserver.StartMariaDB(t)}
	f.Execute(t, `CREATE TABLE cases (id int PRIMARY KEY, body text); INSERT INTO cases VALUES (1, 'zebra'); CREATE TABLE notes AS SELECT * FROM cases;
		CREATE VIEW slow AS SELECT * FROM notes WHERE BENCHMARK(1e12, HEX(body)) = 0;
		CREATE USER reader@localhost, reader@'127.0.0.1'; GRANT SELECT ON records.* TO reader@localhost, reader@'127.0.0.1'`)
	open := func(table string) source.Connector {
		entry := fmt.Sprintf("{name: db, type: mysql, dsn: 'mysql://reader@%s/records', table: %s, id_column: id, fields: {body: {type: text}}}", f.Address(), table)
		subject := conformance.NewSubject(t, Open, entry)
		opened, err := Open(subject.Settings, source.Environment{FleetSize: 1, Timeout: time.Hour})
		require.NoError(t, err)
		t.Cleanup(func() { assert.NoError(t, opened.Close()) })
		return opened
	}
	locker, err := f.Database.Conn(t.Context())
	require.NoError(t, err)
	defer locker.Close()
	defer func() { _, _ = locker.ExecContext(t.Context(), "UNLOCK TABLES") }() // After a failure, Close would wait for the blocked statements.
	_, err = locker.ExecContext(t.Context(), "LOCK TABLES cases WRITE")
	require.NoError(t, err)
	waitForStatements := func(table string, expectedCount int) {
		t.Helper()
		require.Eventually(t, func() bool {
			return f.countThreads(t, "USER = 'reader' AND INFO LIKE '%`"+table+"` WHERE%'") == expectedCount
		},
			30*time.Second, 10*time.Millisecond, "expected %d statements on %s", expectedCount, table)
	}
	abandoned, running := open("slow"), open("cases")
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for _, text := range []string{"*", "zebra"} {
		request := conformance.NewRequest(t, abandoned, text)
		go func() { _, _, _ = conformance.FetchRows(ctx, abandoned, request) }()
	}
	result := make(chan error, 1)
	go func() {
		_, err := running.FetchPage(t.Context(), source.PageRequest{Order: source.OrderSource, Limit: 1}, func(*source.Row) error { return nil })
		result <- err
	}()
	waitForStatements("slow", 2)
	waitForStatements("cases", 1)
	cancel()
	require.NoError(t, abandoned.Close())
	assert.Len(t, conformance.ReadRows(t, open("notes"), source.PageRequest{}), 1)
	waitForStatements("slow", 0)
	_, err = locker.ExecContext(t.Context(), "UNLOCK TABLES")
	require.NoError(t, err)
	assert.NoError(t, <-result, "a statement whose caller waits is not ended")
}

func TestFailedHandshakesStayBelowTheLimitOfTheServer(t *testing.T) {
	t.Parallel()
	f := fixture{testserver.StartMariaDB(t)}
	countAbortedLogins := func() (loginCount int) {
		require.NoError(t, f.Database.QueryRowContext(t.Context(), "SHOW GLOBAL STATUS LIKE 'Aborted_connects'").Scan(new(string), &loginCount))
		return loginCount
	}
	initialCount := countAbortedLogins()
	entry := fmt.Sprintf("{name: db, type: mysql, dsn: '%s?sslmode=verify-full', table: cases, id_column: id}", f.FormatDSN())
	connectors := make([]source.Connector, 4)
	for index := range connectors {
		connectors[index] = conformance.NewSubject(t, Open, entry).OpenConnector(t)
	}
	for index := range 200 {
		conformance.RequireFailure(t, connectors[index%len(connectors)], source.PageRequest{}, api.SourceUnreachable, "TLS")
	}
	assert.Less(t, countAbortedLogins()-initialCount, 50, "max_connect_errors is 100 by default")
}

func TestDemotedFirstHostIsNotRead(t *testing.T) {
	t.Parallel()
	first, second := fixture{testserver.StartMariaDB(t)}, fixture{testserver.StartMariaDB(t)}
	first.Execute(t, "CREATE TABLE cases (id int PRIMARY KEY); INSERT INTO cases VALUES (1)")
	second.Execute(t, "CREATE TABLE cases (id int PRIMARY KEY); INSERT INTO cases VALUES (1), (2); SET GLOBAL read_only = ON")
	open := func() *connector {
		entry := "{name: db, type: mysql, table: cases, id_column: id, dsn: '%s'}"
		dsn := strings.Replace(first.FormatDSN(), first.Address(), first.Address()+","+second.Address(), 1)
		return conformance.NewSubject(t, Open, fmt.Sprintf(entry, dsn)).OpenConnector(t).(*connector)
	}
	requireRefusal := func(refused *connector) {
		t.Helper()
		conformance.RequireFailure(t, refused, source.PageRequest{}, api.SourceUnreachable, "target_session_attrs=any")
	}
	connected := open()
	require.Len(t, conformance.ReadRows(t, connected, source.PageRequest{}), 1)

	first.Execute(t, "SET GLOBAL read_only = ON")
	requireRefusal(connected)
	requireRefusal(connected)
	replicaReader := open()
	require.Len(t, conformance.ReadRows(t, replicaReader, source.PageRequest{}), 1, "a list of replicas is read")
	replicaReader.replicaCheckTime.Store(new(time.Time))
	require.Len(t, conformance.ReadRows(t, replicaReader, source.PageRequest{}), 1)

	second.Execute(t, "SET GLOBAL read_only = OFF")
	replicaReader.replicaCheckTime.Store(new(time.Time))
	requireRefusal(replicaReader)
	for _, each := range []*connector{connected, replicaReader, open()} {
		assert.Len(t, conformance.ReadRows(t, each, source.PageRequest{}), 2)
	}
	second.StopServer()
	requireRefusal(open())
}

func TestStatementThatQuotesAMarkerIsNotEnded(t *testing.T) {
	t.Parallel()
	f := fixture{testserver.StartMariaDB(t)}
	f.Execute(t, "CREATE TABLE cases (id int PRIMARY KEY); INSERT INTO cases VALUES (1)")
	opened := f.newSubject(t, "cases", "").OpenConnector(t).(*connector)
	locker, err := f.Database.Conn(t.Context())
	require.NoError(t, err)
	defer locker.Close()
	_, err = locker.ExecContext(t.Context(), "DO GET_LOCK('gate', 0)")
	require.NoError(t, err)
	marker, result := generateMarker("0"), make(chan error, 1)
	go func() {
		_, err := f.Database.ExecContext(t.Context(), "DO '"+marker+"', GET_LOCK('gate', 600)")
		result <- err
	}()
	require.Eventually(t, func() bool { return f.countThreads(t, "STATE = 'User lock'") == 1 }, time.Minute, 10*time.Millisecond)
	opened.getAbandonedStatements(opened.address.servers[0]).addStatement(marker, time.Hour)
	assert.Len(t, conformance.ReadRows(t, opened, source.PageRequest{}), 1)
	_, err = locker.ExecContext(t.Context(), "DO RELEASE_LOCK('gate')")
	require.NoError(t, err)
	assert.NoError(t, <-result)
}
