package mysql

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	mysqldriver "github.com/go-sql-driver/mysql"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/transport/connpool"
	"github.com/fedsearch/fedsearch/internal/transport/network"
)

// configureSession overrides each setting of the server that would change the text of a value, the meaning of a
// statement, or the number or the order of its rows. Only MariaDB runs the comment with M, and only MySQL that with a version.
const configureSession = `SET NAMES utf8mb4; SET time_zone = '+00:00', sql_mode = 'ALLOW_INVALID_DATES', autocommit = 1,
sql_select_limit = 18446744073709551615, sql_big_selects = 1, sql_auto_is_null = 0, group_concat_max_len = 1073741824, sql_notes = 0,
max_sort_length = %d, sort_buffer_size = CAST(GREATEST(@@sort_buffer_size, %d) AS UNSIGNED), lock_wait_timeout = %.0f
/*M! , default_regex_flags = '', max_error_count = 1024, max_recursive_iterations = 4294967295, max_statement_time = %.3f */
/*!80000 , cte_max_recursion_depth = 4294967295, max_execution_time = %d */;
SET SESSION TRANSACTION ISOLATION LEVEL REPEATABLE READ, READ ONLY; SELECT VERSION(), @@global.read_only, @@max_error_count, CONNECTION_ID()`

// replicaCheckInterval bounds the time for which a list of replicas is read after one of them was promoted.
const replicaCheckInterval = 10 * time.Second

var errReadOnlyHost = source.Errorf(api.SourceUnreachable, "a host in dsn is read-only, so it is a replica or a former primary that may lack rows; "+
	"promote it, or set target_session_attrs=any in dsn to read it as it is")

// These hold what the sources of this process share about a server. They outlive the sources, as the server's own state does.
var handshakeLimiterByKey, abandonedStatementsByKey sync.Map

// getHandshakeLimiter separates the sources by their TLS settings, so that a wrong one delays no other source.
func (c *connector) getHandshakeLimiter(target server) *handshakeLimiter {
	limiter, _ := handshakeLimiterByKey.LoadOrStore([...]string{target.hostPort, string(c.options.Proxy), c.address.tlsSettings}, newHandshakeLimiter())
	return limiter.(*handshakeLimiter)
}

func (c *connector) getAbandonedStatements(target server) *abandonedStatements {
	statements, _ := abandonedStatementsByKey.LoadOrStore([...]string{target.hostPort, string(c.options.Proxy), c.address.user},
		&abandonedStatements{cleanupSlot: make(chan struct{}, 1), endTimeByMarker: map[string]time.Time{}})
	return statements.(*abandonedStatements)
}

// openSession logs in at the first host that accepts and may be read. As with PostgreSQL, rejected credentials end the search.
func (c *connector) openSession(ctx context.Context) (*session, error) {
	return connpool.Connect(c.hosts, func(hostTimeout time.Duration, dial connpool.DialFunction) (*session, error) {
		var (
			firstReplica        *session
			lastErr, replicaErr error
		)
		defer func() {
			if firstReplica != nil && !firstReplica.isListedReplica {
				firstReplica.Close()
			}
		}()
		for index, listed := range c.address.servers {
			s, err := c.logIn(ctx, listed, hostTimeout, dial)
			switch {
			case source.IsAuthenticationFailure(err):
				return nil, err
			case err != nil:
				lastErr = err
			case !c.address.checksRoles:
				return s, nil
			case !s.wasReadOnly:
				c.hasSeenWritableHost.Store(true)
				s.mustBeWritable = true
				return s, nil
			case index == 0:
				firstReplica, replicaErr = s, errReadOnlyHost
			default:
				s.Close()
				replicaErr = errReadOnlyHost
			}
		}
		// A dsn that lists only replicas means to read one. A host that has never answered may be the primary.
		wasListOfReplicas := firstReplica != nil && c.replicaCheckTime.Load() != nil && ctx.Err() == nil
		if lastErr != nil && !wasListOfReplicas || c.hasSeenWritableHost.Load() {
			return nil, cmp.Or(replicaErr, lastErr)
		}
		firstReplica.isListedReplica = true
		c.replicaCheckTime.Store(new(time.Now()))
		return firstReplica, nil
	})
}

// checkListedReplicas fails unless every host in dsn that answers was read-only within replicaCheckInterval.
func (c *connector) checkListedReplicas(ctx context.Context) error {
	if time.Since(*c.replicaCheckTime.Load()) >= replicaCheckInterval {
		s, err := c.openSession(ctx)
		if err != nil {
			return err
		}
		s.Close()
	}
	if c.hasSeenWritableHost.Load() {
		return errReadOnlyHost
	}
	return nil
}

// isReadOnly reads a value of read_only. The state of the replication would need a privilege.
func isReadOnly(value []byte) bool { return string(value) != "0" && string(value) != "OFF" }

func requireWritable(values [][]byte) error {
	if isReadOnly(values[0]) {
		return errReadOnlyHost
	}
	return nil
}

// logIn is bounded by timeout, unless that is zero.
func (c *connector) logIn(ctx context.Context, target server, timeout time.Duration, dial connpool.DialFunction) (*session, error) {
	s := &session{connector: c, hostPort: target.hostPort, abandoned: c.getAbandonedStatements(target)}
	defer s.abandoned.acquireCleanup(ctx)()
	if timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, timeout)
		defer cancel()
	}
	if err := c.getHandshakeLimiter(target).runHandshake(ctx, s.buildHandshake(ctx, target, dial)); err != nil {
		return nil, err
	}
	s.abandoned.killStatements(ctx, s)
	readServer := func(values [][]byte) error {
		s.isMariaDB, s.wasReadOnly = strings.Contains(string(values[0]), "MariaDB"), isReadOnly(values[1])
		s.maxWarningCount, _ = strconv.Atoi(string(values[2])) // With 0, every reply may hide a warning.
		s.marker = generateMarker(string(values[3]))
		return nil
	}
	// No byte arrives during a wait for a lock, so its caller has left after the source's timeout.
	lockWaitSeconds := max(1, math.Ceil(c.hosts.SourceTimeout.Seconds()))
	configuration := fmt.Sprintf(configureSession, maxSortLength, minSortBufferBytes, lockWaitSeconds, c.timeout.Seconds(), c.timeout.Milliseconds())
	if _, err := s.execute(ctx, configuration, readServer); err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

// buildHandshake returns the handshake that sets s.connection. dialContext bounds only the opening of its socket.
func (s *session) buildHandshake(dialContext context.Context, target server, dial connpool.DialFunction) handshake {
	var hasSocket atomic.Bool
	account, settings := s.connector.address, mysqldriver.NewConfig()
	settings.Net, settings.Addr, settings.DBName = "tcp", target.hostPort, account.database
	settings.User, settings.Passwd, settings.TLS = account.user, account.password, target.tls
	settings.MultiStatements, settings.Logger = true, &mysqldriver.NopLogger{}
	settings.ConnectionAttributes = "program_name:fedsearch"
	settings.DialFunc = func(_ context.Context, networkName, address string) (net.Conn, error) {
		socket, err := dial(dialContext, networkName, address)
		hasSocket.Store(err == nil)
		return monitoredSocket{socket, s}, err
	}
	return handshake{user: account.user, hasSocket: hasSocket.Load, discard: s.Close, run: func(ctx context.Context) (bool, error) {
		opener, err := mysqldriver.NewConnector(settings)
		if err == nil {
			s.connection, err = opener.Connect(ctx)
		}
		// Without a greeting, a proxy in front of a stopped server may have closed the socket.
		_, isServerErr := errors.AsType[*mysqldriver.MySQLError](err)
		hasGreeting := s.progressTime.Load() != nil
		return err != nil && !isServerErr && (hasGreeting || hasSocket.Load() && network.IsInterrupted(err)), classifyError(err)
	}}
}
