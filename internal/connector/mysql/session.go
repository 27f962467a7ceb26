package mysql

import (
	"cmp"
	"context"
	"crypto/tls"
	"database/sql/driver"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	mysqldriver "github.com/go-sql-driver/mysql"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/scheduler/profile"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/transport/connpool"
	"github.com/fedsearch/fedsearch/internal/transport/network"
)

// configureSession overrides each setting of the server that would change the text of a value, the meaning of a
// statement, or the number or the order of its rows. Only MariaDB runs the comment with M, and only MySQL that with a version.
const configureSession = `SET NAMES utf8mb4; SET time_zone = '+00:00', sql_mode = 'ALLOW_INVALID_DATES', autocommit = 1,
sql_select_limit = 18446744073709551615, sql_big_selects = 1, sql_auto_is_null = 0, group_concat_max_len = 1073741824, sql_notes = 0,
max_sort_length = %d, sort_buffer_size = CAST(GREATEST(@@sort_buffer_size, %d) AS UNSIGNED)
/*M! , default_regex_flags = '', max_recursive_iterations = 4294967295, max_statement_time = %.3f */
/*!80000 , cte_max_recursion_depth = 4294967295, max_execution_time = %d */;
SET SESSION TRANSACTION ISOLATION LEVEL REPEATABLE READ, READ ONLY; SELECT VERSION()`

// session is a connection, with the table as it last described it.
type session struct {
	connection                driver.Conn
	connector                 *connector
	isMariaDB, mustBeWritable bool
	table                     *table
	// monitor is that of the running statement, or nil.
	monitor atomic.Pointer[source.Monitor]
}

// monitoredSocket reports bytes as they arrive, since one row can take longer than the source's timeout.
type monitoredSocket struct {
	net.Conn
	session *session
}

func (s monitoredSocket) Read(buffer []byte) (int, error) {
	byteCount, err := s.Conn.Read(buffer)
	if monitor := s.session.monitor.Load(); monitor != nil {
		(*monitor).RecordBytes(byteCount)
	}
	return byteCount, err
}

// openSession logs in at the first host that accepts. As with PostgreSQL, rejected credentials end the search.
func (c *connector) openSession(ctx context.Context) (*session, error) {
	return connpool.Connect(c.hosts, func(hostTimeout time.Duration, dial connpool.DialFunction) (s *session, err error) {
		var replicaErr error
		for _, listed := range c.address.servers {
			if s, err = c.logIn(ctx, listed, hostTimeout, dial); err == nil || source.IsAuthenticationFailure(err) {
				return s, err
			}
			if errors.Is(err, errReadOnlyHost) {
				replicaErr = err
			}
		}
		return s, cmp.Or(replicaErr, err)
	})
}

// logIn is bounded by timeout, unless that is zero.
func (c *connector) logIn(ctx context.Context, target server, timeout time.Duration, dial connpool.DialFunction) (*session, error) {
	if timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, timeout)
		defer cancel()
	}
	s, settings := &session{connector: c, mustBeWritable: target.mustBeWritable}, mysqldriver.NewConfig()
	settings.Net, settings.Addr, settings.DBName = "tcp", target.hostPort, c.address.database
	settings.User, settings.Passwd, settings.TLS = c.address.user, c.address.password, target.tls
	settings.MultiStatements, settings.Logger = true, &mysqldriver.NopLogger{}
	settings.ConnectionAttributes = "program_name:fedsearch"
	settings.DialFunc = func(ctx context.Context, networkName, address string) (net.Conn, error) {
		socket, err := dial(ctx, networkName, address)
		return monitoredSocket{socket, s}, err
	}
	opener, err := mysqldriver.NewConnector(settings)
	if err == nil {
		s.connection, err = opener.Connect(ctx)
	}
	if err != nil {
		return nil, classifyError(err)
	}
	readVersion := func(values [][]byte) error {
		s.isMariaDB = strings.Contains(string(values[0]), "MariaDB")
		return nil
	}
	configuration := fmt.Sprintf(configureSession, maxSortLength, minSortBufferBytes, c.timeout.Seconds(), c.timeout.Milliseconds())
	if _, err := s.execute(ctx, configuration, readVersion); err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

// Ping reads the description of the table, which costs no more round trips than an empty statement.
func (s *session) Ping(ctx context.Context) error {
	_, err := s.execute(ctx, "DO 0")
	return err
}

func (s *session) Close() {
	_ = s.connection.Close() // The socket is closed whatever the result.
}

// rowFunction receives the values of one row as text, with nil for NULL. They are valid only during the call.
type rowFunction func(values [][]byte) error

// execute runs statements in one round trip, with one of readers for each that returns rows. It then describes the
// table again, and reports whether that has changed. After an error the session must be closed.
func (s *session) execute(ctx context.Context, statements string, readers ...rowFunction) (isChanged bool, _ error) {
	s.monitor.Store(new(source.GetMonitor(ctx)))
	defer s.monitor.Store(nil)
	recorder := profile.FromContext(ctx)
	span := recorder.StartRequest()
	defer span.End()
	if s.mustBeWritable {
		statements, readers = "SELECT @@global.read_only LIMIT 1; "+statements, append([]rowFunction{requireWritable}, readers...)
	}
	statements += "; SHOW WARNINGS; SHOW FULL COLUMNS FROM " + quoteTableName(s.connector.options.Table)
	rows, err := s.connection.(driver.QueryerContext).QueryContext(ctx, statements, nil)
	if err != nil {
		return false, classifyError(err)
	}
	var columns []column
	readColumn := func(values [][]byte) error {
		columns = append(columns, parseColumn(values))
		return nil
	}
	for index, read := range append(readers, requireHarmlessWarning, readColumn) {
		if index > 0 {
			if err := rows.(driver.RowsNextResultSet).NextResultSet(); err != nil {
				return false, classifyError(err)
			}
		}
		if err := readRows(rows, read, recorder.AddBytes); err != nil {
			return false, err
		}
	}
	if err := rows.Close(); err != nil || (s.table != nil && slices.Equal(columns, s.table.columns)) {
		return false, classifyError(err)
	}
	s.table, err = s.connector.buildTable(columns, s.isMariaDB)
	return true, err
}

var errReadOnlyHost = source.Errorf(api.SourceUnreachable, "a later host in dsn is read-only, so it is a replica that may lack rows; "+
	"promote it, or set target_session_attrs=any in dsn to read it as it is")

// requireWritable reads read_only. The state of the replication would need a privilege.
func requireWritable(values [][]byte) error {
	if value := string(values[0]); value != "0" && value != "OFF" {
		return errReadOnlyHost
	}
	return nil
}

func readRows(rows driver.Rows, read rowFunction, addBytes func(int)) error {
	decoded, values := make([]driver.Value, len(rows.Columns())), make([][]byte, len(rows.Columns()))
	for {
		if err := rows.Next(decoded); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return classifyError(err)
		}
		byteCount := 0
		for index, value := range decoded {
			switch typed := value.(type) {
			case nil:
				values[index] = nil
			case []byte:
				values[index] = typed
			case int64:
				values[index] = strconv.AppendInt(nil, typed, 10)
			default:
				values[index] = fmt.Append(nil, value)
			}
			byteCount += len(values[index])
		}
		addBytes(byteCount)
		if err := read(values); err != nil {
			return err
		}
	}
}

// executeVerified is execute for statements that were written for the session's description of the table.
func (s *session) executeVerified(ctx context.Context, statements string, readers ...rowFunction) error {
	isChanged, err := s.execute(ctx, statements, readers...)
	if isChanged && err == nil {
		return source.Errorf(api.SourceUnreachable, "the columns of the table have changed, and will be read again")
	}
	return err
}

func (s *session) selectInteger(ctx context.Context, statement string) (value int64, err error) {
	err = s.executeVerified(ctx, statement, func(values [][]byte) error {
		value, _ = strconv.ParseInt(string(values[0]), 10, 64) // NULL counts as 0.
		return nil
	})
	return value, err
}

var (
	credentialFailure = source.Error{
		Code: api.SourceUnreachable, Detail: "the server refused the credentials in dsn", IsAuthenticationFailure: true,
	}
	privilegeFailure = source.Error{Code: api.SourceInvalidResponse, Detail: "the user lacks the privilege to read the table"}
	capacityFailure  = source.Error{
		Code: api.SourceRateLimited, Detail: "the server has no free connection; lower limits.max_concurrency",
	}
	timeoutFailure  = source.Error{Code: api.SourceTimeout, Detail: "the query was canceled; it may lack an index"}
	conflictFailure = source.Error{Code: api.SourceUnreachable, Detail: "the query conflicted with a change of the table"}
	shutdownFailure = source.Error{Code: api.SourceUnreachable, Detail: "the server ended the connection or the query"}

	failureByErrorNumber = map[uint16]source.Error{
		1045: credentialFailure, 1698: credentialFailure, 1130: credentialFailure, 1142: privilegeFailure,
		1143: privilegeFailure, 1040: capacityFailure, 1203: capacityFailure, 1226: capacityFailure, 1969: timeoutFailure,
		3024: timeoutFailure, 1205: conflictFailure, 1213: conflictFailure, 1412: conflictFailure, 1053: shutdownFailure,
		1317: shutdownFailure, 1927: shutdownFailure, 4031: shutdownFailure,
		1044: {Code: api.SourceUnreachable, Detail: "the database in dsn does not exist, or the user may not read it"},
		1049: {Code: api.SourceUnreachable, Detail: "the database in dsn does not exist"},
		1054: {Code: api.SourceUnreachable, Detail: "a column was removed or renamed"},
		1146: {Code: api.SourceInvalidResponse, Detail: "the table does not exist; letter case may matter"},
		3159: {Code: api.SourceUnreachable, Detail: "the server requires TLS; set sslmode in dsn"},
	}
)

// classifyError leaves out the server's message, which may quote a value.
func classifyError(err error) error {
	serverErr, isServerErr := errors.AsType[*mysqldriver.MySQLError](err)
	_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err)
	switch {
	case err == nil:
		return nil
	case isServerErr:
		failure := cmp.Or(failureByErrorNumber[serverErr.Number],
			source.Error{Code: api.SourceInvalidResponse, Detail: "the query failed"})
		failure.Detail += fmt.Sprintf(" (error %d)", serverErr.Number)
		return &failure
	case isUntrusted:
		return source.Errorf(api.SourceUnreachable, "the TLS certificate cannot be verified; set sslrootcert or sslmode in dsn")
	case errors.Is(err, mysqldriver.ErrNoTLS):
		return source.Errorf(api.SourceUnreachable, "the server does not offer TLS; enable it, or set sslmode=disable in dsn")
	case errors.Is(err, mysqldriver.ErrInvalidConn) || errors.Is(err, driver.ErrBadConn):
		return network.ClassifyError(io.ErrUnexpectedEOF)
	default:
		return network.ClassifyError(err)
	}
}
