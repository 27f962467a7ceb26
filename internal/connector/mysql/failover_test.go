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

	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

func openTwoHosts(t *testing.T, first, second fixture) *connector {
	dsn := strings.Replace(first.FormatDSN(), first.Address(), first.Address()+","+second.Address(), 1)
	subject := conformance.NewSubject(t, Open, fmt.Sprintf("{name: db, type: mysql, table: cases, id_column: id, dsn: '%s'}", dsn))
	opened, err := Open(subject.Settings, source.Environment{FleetSize: 1, Timeout: time.Hour})
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, opened.Close()) })
	return opened.(*connector)
}

func TestSlowQueryDoesNotMoveToAReplica(t *testing.T) {
	t.Parallel()
	primary, replica := fixture{testserver.StartMariaDB(t)}, fixture{testserver.StartMariaDB(t)}
	primary.Execute(t, `CREATE TABLE delay AS SELECT 1 AS id, 600 AS seconds; CREATE VIEW cases AS SELECT id FROM delay WHERE SLEEP(seconds) = 0`)
	replica.Execute(t, "CREATE TABLE cases (id int PRIMARY KEY)")
	opened := openTwoHosts(t, primary, replica)
	s, err := opened.openSession(t.Context())
	require.NoError(t, err)
	defer s.Close()
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error)
	go func() {
		_, err := s.selectInteger(ctx, "SELECT id FROM cases")
		result <- err
	}()
	require.Eventually(t, func() bool { return primary.countThreads(t, "STATE = 'User sleep'") == 1 }, time.Minute, 10*time.Millisecond)
	s.progressTime.Store(new(time.Now().Add(-2 * time.Hour)))
	cancel()
	require.Error(t, <-result)
	primary.Execute(t, "UPDATE delay SET seconds = 0")
	assert.Len(t, conformance.ReadRows(t, opened, source.PageRequest{}), 1)
}

func TestListOfReplicasIsReadWhileALaterOneIsStopped(t *testing.T) {
	t.Parallel()
	first, second := fixture{testserver.StartMariaDB(t)}, fixture{testserver.StartMariaDB(t)}
	for _, replica := range []fixture{first, second} {
		replica.Execute(t, "CREATE TABLE cases (id int PRIMARY KEY); INSERT INTO cases VALUES (1); SET GLOBAL read_only = ON")
	}
	opened := openTwoHosts(t, first, second)
	require.Len(t, conformance.ReadRows(t, opened, source.PageRequest{}), 1)
	second.StopServer()
	opened.replicaCheckTime.Store(new(time.Time))
	assert.Len(t, conformance.ReadRows(t, opened, source.PageRequest{}), 1)
	first.StopServer()
	_, err := opened.openSession(t.Context())
	assert.Error(t, err)
}
