//go:build connectors

package testserver

import (
	"fmt"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
)

// Postgres is a running PostgreSQL server. Its default collation is linguistic and its time zone is not UTC.
type Postgres struct {
	*Instance
}

// StartPostgres starts an empty server, which trusts the user "postgres". Each of settings is --name=value.
func StartPostgres(t testing.TB, settings ...string) *Postgres {
	t.Helper()
	return startPostgres(t, settings, "initdb", "--username=postgres", "--auth=trust", "--no-sync", "--encoding=UTF8", "--locale-provider=icu", "--icu-locale=en")
}

// StartStandby starts a server that streams the log of p.
func (p *Postgres) StartStandby(t testing.TB) *Postgres {
	t.Helper()
	return startPostgres(t, nil, "pg_basebackup", "--dbname", p.FormatDSN("postgres"), "--write-recovery-conf", "--checkpoint=fast", "--no-sync")
}

// startPostgres starts a server on the data directory that program creates.
func startPostgres(t testing.TB, settings []string, program string, arguments ...string) *Postgres {
	t.Helper()
	programs := filepath.Dir(FindInstalledPath(t, "/usr/lib/postgresql/*/bin/postgres"))
	server := &Postgres{NewInstance(t, "postgres")}
	dataDirectory := filepath.Join(server.Directory, "data")
	server.RunProgram(filepath.Join(programs, program), append(arguments, "--pgdata", dataDirectory)...)
	probe := func() error {
		connection, err := pgx.Connect(t.Context(), server.FormatDSN("postgres"))
		if err != nil {
			return err
		}
		return connection.Close(t.Context())
	}
	server.StartServer(probe, filepath.Join(programs, "postgres"), append([]string{
		"-D", dataDirectory, "-p", strconv.Itoa(server.Port),
		"--listen_addresses=127.0.0.1", "--unix_socket_directories=", "--fsync=off", "--timezone=Pacific/Auckland",
	}, settings...)...)
	return server
}

// FormatDSN returns the connection string of a database.
func (p *Postgres) FormatDSN(database string) string {
	return fmt.Sprintf("postgres://postgres@%s/%s?sslmode=disable&client_encoding=UTF8", p.Address(), database)
}

// Connect opens a connection to a database for the duration of the test.
func (p *Postgres) Connect(t testing.TB, database string) *pgx.Conn {
	t.Helper()
	connection, err := pgx.Connect(t.Context(), p.FormatDSN(database))
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close(t.Context()) })
	return connection
}

// Execute runs SQL statements in the database "postgres".
func (p *Postgres) Execute(t testing.TB, statements string) {
	t.Helper()
	connection := p.Connect(t, "postgres")
	_, err := connection.Exec(t.Context(), statements)
	require.NoError(t, err)
	require.NoError(t, connection.Close(t.Context()))
}

// LoadDocuments creates the table "documents" with the conformance data, and returns the source entry for it.
func (p *Postgres) LoadDocuments(t testing.TB) string {
	t.Helper()
	p.Execute(t, `CREATE TABLE documents (
		id bigint PRIMARY KEY, title text, body text, custodian text, tags text[], amount numeric, time timestamptz)`)
	batch := new(pgx.Batch)
	for _, d := range conformance.ListDocuments() {
		batch.Queue(`INSERT INTO documents VALUES ($1, $2, nullif($3, ''), nullif($4, ''), $5, nullif($6, '')::numeric,
			nullif($7::timestamptz, '0001-01-01Z'))`, d.Number, d.Title, d.Body, d.Custodian, d.Tags, d.Amount, d.Time)
	}
	require.NoError(t, p.Connect(t, "postgres").SendBatch(t.Context(), batch).Close())
	return fmt.Sprintf(`
name: postgres
type: postgres
dsn: %s
table: documents
id_column: id
%s`, p.FormatDSN("postgres"), conformance.FieldsYAML)
}
