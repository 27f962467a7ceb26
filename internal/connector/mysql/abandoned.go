package mysql

import (
	"context"
	"crypto/rand"
	"database/sql/driver"
	"errors"
	"maps"
	"regexp"
	"sync"
	"time"

	mysqldriver "github.com/go-sql-driver/mysql"
)

// The server continues a statement whose client has closed the connection, and counts its thread against max_connections. So the
// next login of the same user ends those threads, which needs no privilege and no further connection. It finds them by a marker in
// the text of the statement, because a connection id may belong to another client after a restart or behind a load balancer.
// The marker also names its connection, because another client may quote it, as in an EXPLAIN of a slow statement.

const (
	// maxCleanupWait bounds the wait of a login for another that ends the abandoned statements, whose connection may be dead.
	maxCleanupWait     = time.Second
	errorUnknownThread = 1094
)

var markerPattern = regexp.MustCompile(`/\* fedsearch \w+ (\d+) \*/`)

func generateMarker(connectionID string) string {
	return "/* fedsearch " + rand.Text() + " " + connectionID + " */"
}

// abandonedStatements holds the statements of one user that may still run on one server. It is safe for concurrent use.
type abandonedStatements struct {
	// cleanupSlot has an element while a login ends the statements.
	cleanupSlot chan struct{}

	mutex           sync.Mutex
	endTimeByMarker map[string]time.Time
}

// addStatement records a statement that the server ends by itself after timeout.
func (a *abandonedStatements) addStatement(marker string, timeout time.Duration) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.endTimeByMarker[marker] = time.Now().Add(timeout)
}

func (a *abandonedStatements) listStatements() (endTimeByMarker map[string]time.Time) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	maps.DeleteFunc(a.endTimeByMarker, func(_ string, endTime time.Time) bool { return time.Now().After(endTime) })
	return maps.Clone(a.endTimeByMarker)
}

// acquireCleanup makes the logins that replace abandoned connections wait for the first, so that their threads do not add to the abandoned ones.
func (a *abandonedStatements) acquireCleanup(ctx context.Context) (release func()) {
	if len(a.listStatements()) == 0 {
		return func() {}
	}
	select {
	case a.cleanupSlot <- struct{}{}:
		if len(a.listStatements()) > 0 {
			return func() { <-a.cleanupSlot }
		}
		<-a.cleanupSlot
	case <-time.After(maxCleanupWait):
	case <-ctx.Done():
	}
	return func() {}
}

// killStatements ends the abandoned statements through s. If the server refuses that, their timeouts end them.
func (a *abandonedStatements) killStatements(ctx context.Context, s *session) {
	endTimeByMarker := a.listStatements()
	// A thread that ends between the two requests fails its KILL and those after it.
	for range len(endTimeByMarker) {
		err := s.killMarkedThreads(ctx, endTimeByMarker)
		if serverErr, isServerErr := errors.AsType[*mysqldriver.MySQLError](err); !isServerErr || serverErr.Number != errorUnknownThread {
			break
		}
	}
	if ctx.Err() != nil {
		return
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for marker := range endTimeByMarker {
		delete(a.endTimeByMarker, marker)
	}
}

func (s *session) killMarkedThreads(ctx context.Context, endTimeByMarker map[string]time.Time) error {
	const idIndex, commandIndex, statementIndex = 0, 4, 7
	rows, err := s.connection.(driver.QueryerContext).QueryContext(ctx, "SET sql_select_limit = 18446744073709551615; SHOW PROCESSLIST", nil)
	if err != nil {
		return err
	}
	statements := ""
	err = readRows(rows, func(values [][]byte) error {
		if len(values) <= statementIndex || string(values[commandIndex]) == "Killed" {
			return nil
		}
		match := markerPattern.FindStringSubmatch(string(values[statementIndex]))
		if match != nil && match[1] == string(values[idIndex]) && !endTimeByMarker[match[0]].IsZero() {
			statements += "; KILL " + match[1]
		}
		return nil
	}, func(int) {})
	if err := errors.Join(err, rows.Close()); err != nil || statements == "" {
		return err
	}
	// A proxy applies a request that starts with KILL to its own connection ids.
	_, err = s.connection.(driver.ExecerContext).ExecContext(ctx, "DO 0"+statements, nil)
	return err
}
