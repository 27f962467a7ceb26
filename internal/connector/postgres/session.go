package postgres

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/scheduler/profile"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/transport/connpool"
	"github.com/fedsearch/fedsearch/internal/transport/network"
)

const closeTimeout = time.Second

// configureTransaction precedes the statements of every request, in the same implicit transaction. Nothing is kept
// in the session, so a pooler in transaction mode works. It overrides each setting of the server, database or role
// that would change the text of a value or hide rows. JIT compilation costs more than a page.
const configureTransaction = `SELECT FROM (SELECT count(set_config(name, value, true)) FROM (VALUES
('transaction_read_only', 'on'), ('TimeZone', 'UTC'), ('DateStyle', 'ISO'), ('IntervalStyle', 'postgres'),
('extra_float_digits', '3'), ('bytea_output', 'hex'), ('gin_fuzzy_search_limit', '0'), ('jit', 'off'),
('statement_timeout', $1), ('row_security', $2), ('client_encoding', $3)) AS settings(name, value)) AS t`

// statement is SQL text with its parameters in text format. Every value of a query or a cursor is a parameter.
type statement struct {
	text       string
	parameters [][]byte
	// disabledPlanTypes lists the planner's switches, such as enable_sort, that are off from this statement on.
	disabledPlanTypes []string
}

// bind adds a parameter and returns its placeholder.
func (s *statement) bind(value string) string {
	s.parameters = append(s.parameters, []byte(value))
	return "$" + strconv.Itoa(len(s.parameters))
}

// session is a connection, with the table as it last described it.
type session struct {
	connection *pgconn.PgConn
	connector  *connector
	table      *table
	// monitor is that of the running statement, or nil. The driver can read in the background after a failure.
	monitor atomic.Pointer[source.Monitor]
}

// monitoredReader reports bytes as they arrive, since one row can take longer than the source's timeout.
type monitoredReader struct {
	io.Reader
	session *session
}

func (r monitoredReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.Reader.Read(buffer)
	if monitor := r.session.monitor.Load(); monitor != nil {
		(*monitor).RecordBytes(byteCount)
	}
	return byteCount, err
}

func (c *connector) openSession(ctx context.Context, connectionConfig *pgconn.Config) (*session, error) {
	s := &session{connector: c}
	connection, err := connpool.Connect(c.hosts, func(hostTimeout time.Duration, dial connpool.DialFunction) (*pgconn.PgConn, error) {
		sessionConfig := *connectionConfig
		sessionConfig.ConnectTimeout, sessionConfig.DialFunc = cmp.Or(connectionConfig.ConnectTimeout, hostTimeout), dial
		sessionConfig.BuildFrontend = func(reader io.Reader, writer io.Writer) *pgproto3.Frontend {
			return pgproto3.NewFrontend(monitoredReader{reader, s}, writer)
		}
		connection, err := pgconn.ConnectConfig(ctx, &sessionConfig)
		if err != nil {
			return nil, classifyConnectError(err)
		}
		return connection, nil
	})
	if err != nil {
		return nil, err
	}
	s.connection = connection
	s.table, err = s.describeTable(ctx)
	if err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

// Ping reads the description of the table, which costs no more round trips than an empty statement. At long intervals
// it also looks for the indexes again.
func (s *session) Ping(ctx context.Context) (err error) {
	s.table, err = s.describeTable(ctx)
	if err != nil {
		return err
	}
	if known := s.connector.indexes.Load(); known != nil && time.Since(known.probeTime) < maxIndexSetAge {
		return nil
	}
	_, err = s.probeIndexes(ctx)
	return err
}

// refreshTable describes the table again if another session has found it changed.
func (s *session) refreshTable(ctx context.Context) error {
	if s.table.changeCount == s.connector.changeCount.Load() {
		return nil
	}
	return s.Ping(ctx)
}

// getClientEncoding returns the encoding in which the server sends text. A database in SQL_ASCII may hold any bytes,
// and would fail the statement on the first that is not UTF-8.
func (s *session) getClientEncoding() string {
	if s.connection.ParameterStatus("server_encoding") == "SQL_ASCII" {
		return "SQL_ASCII"
	}
	return "UTF8"
}

func (s *session) Close() {
	ctx, cancel := context.WithTimeout(context.Background(), closeTimeout)
	defer cancel()
	_ = s.connection.Close(ctx) // The socket is closed whatever the result.
}

// execute runs statements in one round trip, and calls readRow with the binary values of each row. The statements are
// unnamed, so each is planned for its parameters. After an error the session must be closed.
func (s *session) execute(ctx context.Context, readRow func(values [][]byte) error, statements ...statement) error {
	var batch pgconn.Batch
	// At a higher level, the snapshot would precede the wait for the table's lock, and a table that is rewritten meanwhile would be empty.
	// The setting ends with the transaction.
	batch.ExecParams("SET transaction_isolation = 'read committed'", nil, nil, nil, nil)
	// Only the given statements return columns.
	batch.ExecParams(configureTransaction, [][]byte{
		strconv.AppendInt(nil, s.connector.timeout.Milliseconds(), 10),
		strconv.AppendBool(nil, s.connector.options.RowSecurity),
		[]byte(s.getClientEncoding()),
	}, nil, nil, nil)
	for _, statement := range statements {
		for _, name := range statement.disabledPlanTypes {
			batch.ExecParams("SELECT FROM set_config($1, 'off', true)", [][]byte{[]byte(name)}, nil, nil, nil)
		}
		batch.ExecParams(statement.text, statement.parameters, nil, nil, []int16{pgtype.BinaryFormatCode})
	}
	s.monitor.Store(new(source.GetMonitor(ctx)))
	defer s.monitor.Store(nil)
	recorder := profile.FromContext(ctx)
	span := recorder.StartRequest()
	defer span.End()
	results := s.connection.ExecBatch(ctx, &batch)
	for results.NextResult() {
		rows := results.ResultReader()
		for rows.NextRow() {
			if len(rows.Values()) == 0 {
				continue
			}
			if rows.FieldDescriptions()[0].Name == tableChangedColumn {
				s.connector.changeCount.Add(1)
				s.connector.indexes.Store(nil)
				return source.Errorf(api.SourceUnreachable, "the columns of the table have changed, and will be read again")
			}
			byteCount := 0
			for _, value := range rows.Values() {
				byteCount += len(value)
			}
			recorder.AddBytes(byteCount)
			if err := readRow(rows.Values()); err != nil {
				return err
			}
		}
		if _, err := rows.Close(); err != nil {
			return classifyError(err)
		}
	}
	return classifyError(results.Close())
}

// failureBySQLState is keyed by a code or by its two-character class.
var failureBySQLState = map[string]source.Error{
	"08":    {Code: api.SourceUnreachable, Detail: "the connection failed"},
	"22":    {Code: api.SourceInvalidResponse, Detail: "a value cannot be converted to the type of its field"},
	"28":    {Code: api.SourceUnreachable, Detail: "the server refused the credentials in dsn", IsAuthenticationFailure: true},
	"3D":    {Code: api.SourceUnreachable, Detail: "the database in dsn does not exist"},
	"40":    {Code: api.SourceUnreachable, Detail: "the query conflicted with another transaction or with recovery"},
	"42":    {Code: api.SourceInvalidResponse, Detail: "the types of the columns do not fit id_column and fields"},
	"53":    {Code: api.SourceUnreachable, Detail: "the server lacks resources"},
	"57":    {Code: api.SourceUnreachable, Detail: "the server is shutting down or starting"},
	"25006": {Code: api.SourceInvalidResponse, Detail: "reading the table would write to the database"},
	"42501": {Code: api.SourceInvalidResponse, Detail: "the user lacks the privilege to read the table"},
	"42703": {Code: api.SourceUnreachable, Detail: "a column was removed or renamed"},
	"42P01": {Code: api.SourceUnreachable, Detail: "the table was removed or renamed"},
	"53300": {Code: api.SourceRateLimited, Detail: "the server has no free connection; lower limits.max_concurrency"},
	"57014": {Code: api.SourceTimeout, Detail: "the query was canceled; it may lack an index"},
}

// classifyConnectError names the settings of dsn for a failure of TLS.
func classifyConnectError(err error) error {
	if _, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err); isUntrusted {
		return source.Errorf(api.SourceUnreachable, "the TLS certificate cannot be verified; set sslrootcert or sslmode in dsn")
	}
	// The driver has no type for this error.
	if strings.Contains(err.Error(), "server refused TLS") && !strings.Contains(err.Error(), "SQLSTATE") {
		return source.Errorf(api.SourceUnreachable, "the server does not offer TLS; enable it, or set sslmode=disable in dsn")
	}
	return classifyError(err)
}

// classifyError leaves out the server's message, which may quote a value.
func classifyError(err error) error {
	if err == nil {
		return nil
	}
	if _, ok := errors.AsType[*pgproto3.ExceededMaxBodyLenErr](err); ok {
		return source.Errorf(api.SourceOverlongPage, "a row exceeds max_row_bytes")
	}
	serverError, ok := errors.AsType[*pgconn.PgError](err)
	if !ok {
		return network.ClassifyError(err)
	}
	// The code is that of a missing privilege, and the message depends on the locale.
	if serverError.Routine == "check_enable_rls" {
		return source.Errorf(api.SourceInvalidResponse, "row-level security may hide rows from the user; grant BYPASSRLS, "+
			"or set row_security: true to search only the visible rows")
	}
	failure, ok := failureBySQLState[serverError.Code]
	if !ok {
		failure, ok = failureBySQLState[fmt.Sprintf("%.2s", serverError.Code)]
	}
	if !ok {
		failure = source.Error{Code: api.SourceInvalidResponse, Detail: "the query failed"}
	}
	failure.Detail += fmt.Sprintf(" (SQLSTATE %.5s)", serverError.Code)
	return &failure
}
