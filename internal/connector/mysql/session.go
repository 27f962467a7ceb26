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
	"sync/atomic"
	"time"

	mysqldriver "github.com/go-sql-driver/mysql"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/scheduler/profile"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/transport/network"
)

// session is a connection, with the table as it last described it.
type session struct {
	connection driver.Conn
	connector  *connector
	hostPort   string
	// marker precedes each statement that can take long, and abandoned receives it if the caller of one leaves. It is "" during the login.
	marker    string
	abandoned *abandonedStatements
	// wasReadOnly is the server's state at the login. isListedReplica is true if every host in dsn was read-only then.
	isMariaDB, wasReadOnly, mustBeWritable, isListedReplica bool
	table                                                   *table
	// warningCount counts the warnings of the last request, of which the server keeps only maxWarningCount.
	warningCount, maxWarningCount int
	// progressTime is when the last byte arrived or the last request started, or nil before the greeting.
	progressTime atomic.Pointer[time.Time]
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
	if byteCount > 0 {
		s.session.progressTime.Store(new(time.Now()))
	}
	if monitor := s.session.monitor.Load(); monitor != nil {
		(*monitor).RecordBytes(byteCount)
	}
	return byteCount, err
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
func (s *session) execute(ctx context.Context, statements string, readers ...rowFunction) (isChanged bool, err error) {
	if s.isListedReplica {
		if err := s.connector.checkListedReplicas(ctx); err != nil {
			return false, err
		}
	}
	s.progressTime.Store(new(time.Now()))
	defer func() {
		if err != nil && ctx.Err() != nil {
			s.abandoned.addStatement(s.marker, s.connector.timeout)
			err = cmp.Or(s.connector.hosts.RecordSilence(s.hostPort, *s.progressTime.Load()), err)
		}
	}()
	s.monitor.Store(new(source.GetMonitor(ctx)))
	defer s.monitor.Store(nil)
	recorder := profile.FromContext(ctx)
	span := recorder.StartRequest()
	defer span.End()
	statements = s.marker + statements
	if s.mustBeWritable {
		statements, readers = "SELECT @@global.read_only LIMIT 1; "+statements, append([]rowFunction{requireWritable}, readers...)
	}
	statements += "; SHOW WARNINGS; " + s.marker + "SHOW FULL COLUMNS FROM " + quoteTableName(s.connector.options.Table)
	rows, err := s.connection.(driver.QueryerContext).QueryContext(ctx, statements, nil)
	if err != nil {
		return false, classifyError(err)
	}
	var columns []column
	readColumn := func(values [][]byte) error {
		columns = append(columns, parseColumn(values))
		return nil
	}
	s.warningCount = 0
	for index, read := range append(readers, s.requireHarmlessWarning, readColumn) {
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
		3024: timeoutFailure, 1213: conflictFailure, 1412: conflictFailure, 1053: shutdownFailure,
		1317: shutdownFailure, 1927: shutdownFailure, 4031: shutdownFailure,
		1044: {Code: api.SourceUnreachable, Detail: "the database in dsn does not exist, or the user may not read it"},
		1049: {Code: api.SourceUnreachable, Detail: "the database in dsn does not exist"},
		1054: {Code: api.SourceUnreachable, Detail: "a column was removed or renamed"},
		1129: {Code: api.SourceUnreachable, Detail: "the server has blocked this address after max_connect_errors; have its host cache flushed"},
		1205: {Code: api.SourceTimeout, Detail: "the table is locked"},
		1146: {Code: api.SourceInvalidResponse, Detail: "the table does not exist; letter case may matter"},
		3159: {Code: api.SourceUnreachable, Detail: "the server requires TLS; set sslmode in dsn"},
	}
)

const errorOutOfSortMemory = 1038

var errSortMemory = source.Errorf(api.SourceInvalidResponse, "the query exceeds sort_buffer_size (error %d)", errorOutOfSortMemory)

// classifyError leaves out the server's message, which may quote a value.
func classifyError(err error) error {
	serverErr, isServerErr := errors.AsType[*mysqldriver.MySQLError](err)
	_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err)
	switch {
	case err == nil:
		return nil
	case isServerErr && serverErr.Number == errorOutOfSortMemory:
		return errSortMemory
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
