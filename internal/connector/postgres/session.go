package postgres

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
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

// connection is an element of the pool, with the table as it last described it. Several sessions may use it at once.
type connection struct {
	pipeline
	connector *connector
	lastTable atomic.Pointer[table]
	// address is that of the socket. role is set only if the connector checks standbys.
	address atomic.Pointer[string]
	role    role
	// loginTime is when its login started.
	loginTime time.Time
}

// session is one operation's use of a connection. Its table changes only when the session describes it again, so each of its
// statements is verified against the description for which it was written.
type session struct {
	*connection
	table *table
}

func (c *connector) connectToHost(ctx context.Context, connectionConfig *pgconn.Config) (*connection, error) {
	return connpool.Connect(c.hosts, func(hostTimeout time.Duration, dial connpool.DialFunction) (*connection, error) {
		dialer := hostDialer{connector: c, hostTimeout: hostTimeout, dial: dial}
		if c.checksStandby {
			return dialer.selectHost(ctx, splitHosts(connectionConfig))
		}
		return dialer.logIn(ctx, connectionConfig)
	})
}

func (c *connector) openConnection(ctx context.Context, connectionConfig *pgconn.Config) (*connection, error) {
	opened, err := c.connectToHost(ctx, connectionConfig)
	if err != nil {
		return nil, err
	}
	if err := opened.startSession().updateTable(ctx); err != nil {
		opened.Close()
		return nil, err
	}
	return opened, nil
}

func (c *connection) startSession() *session {
	return &session{connection: c, table: c.lastTable.Load()}
}

// Ping reads the description of the table, which costs no more round trips than an empty statement.
func (c *connection) Ping(ctx context.Context) error { return c.startSession().reloadTable(ctx) }

func (s *session) updateTable(ctx context.Context) error {
	described, err := s.describeTable(ctx)
	if err == nil {
		s.table = described
		s.lastTable.Store(described)
	}
	return err
}

// reloadTable describes the table again. At long intervals it also looks for the indexes again.
func (s *session) reloadTable(ctx context.Context) error {
	if err := s.updateTable(ctx); err != nil {
		return err
	}
	if known := s.connector.indexes.Load(); known != nil && time.Since(known.probeTime) < maxIndexSetAge {
		return nil
	}
	_, err := s.probeIndexes(ctx)
	return err
}

// refreshTable describes the table again if another session has found it changed.
func (s *session) refreshTable(ctx context.Context) error {
	if s.table.changeCount == s.connector.changeCount.Load() {
		return nil
	}
	return s.reloadTable(ctx)
}

// getClientEncoding returns the encoding in which the server sends text. A database in SQL_ASCII may hold any bytes,
// and would fail the statement on the first that is not UTF-8.
func (s *session) getClientEncoding() string {
	if s.getSetting("server_encoding") == "SQL_ASCII" {
		return "SQL_ASCII"
	}
	return "UTF8"
}

// execute runs statements in one round trip, and calls readRow with the binary values of each row. The statements are
// unnamed, so each is planned for its parameters. After an error the connection must take no new session.
func (s *session) execute(ctx context.Context, readRow func(values [][]byte) error, statements ...statement) error {
	if s.role.isStandby && s.connector.primaryProbe.hasFoundPrimary(s.loginTime) {
		return errPrimaryAnswers
	}
	request, err := s.encodeTransaction(statements)
	if err != nil {
		return classifyError(err)
	}
	defer profile.FromContext(ctx).StartRequest().End()
	err = s.run(ctx, request, func(firstColumn string, values [][]byte) error {
		if firstColumn == standbyLagsColumn {
			return errStandbyLags
		}
		if firstColumn == tableChangedColumn {
			s.connector.changeCount.Add(1)
			s.connector.indexes.Store(nil)
			return source.Errorf(api.SourceUnreachable, "the columns of the table have changed, and will be read again")
		}
		return readRow(values)
	})
	if err != nil && ctx.Err() != nil {
		return cmp.Or(s.connector.hosts.RecordSilence(*s.address.Load(), *s.progressTime.Load()), err)
	}
	return err
}

func (s *session) encodeTransaction(statements []statement) (request []byte, err error) {
	appendMessages := func(messages ...pgproto3.FrontendMessage) {
		for _, message := range messages {
			if err == nil {
				request, err = message.Encode(request)
			}
		}
	}
	appendStatement := func(text string, parameters ...[]byte) {
		appendMessages(&pgproto3.Parse{Query: text}, &pgproto3.Bind{Parameters: parameters, ResultFormatCodes: []int16{pgtype.BinaryFormatCode}},
			&pgproto3.Describe{ObjectType: 'P'}, &pgproto3.Execute{})
	}
	// At a higher level, the snapshot would precede the wait for the table's lock, and a table that is rewritten meanwhile would be empty.
	// The setting ends with the transaction.
	appendStatement("SET transaction_isolation = 'read committed'")
	// Only the given statements return columns.
	appendStatement(configureTransaction, strconv.AppendInt(nil, s.connector.timeout.Milliseconds(), 10),
		strconv.AppendBool(nil, s.connector.options.RowSecurity), []byte(s.getClientEncoding()))
	if s.connector.checksStandby {
		appendStatement(verifyStandby, []byte(s.role.receiverPID))
	}
	for _, statement := range statements {
		for _, name := range statement.disabledPlanTypes {
			appendStatement("SELECT FROM set_config($1, 'off', true)", []byte(name))
		}
		appendStatement(statement.text, statement.parameters...)
	}
	appendMessages(&pgproto3.Sync{})
	return request, err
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
