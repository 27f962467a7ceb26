//go:build connectors

package testserver

import (
	"database/sql"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"testing"

	_ "github.com/go-sql-driver/mysql" // It registers the driver.
	"github.com/stretchr/testify/require"
)

// MariaDB is a running MariaDB server. Its time zone, SQL mode and row limit are not the defaults.
type MariaDB struct {
	*Instance
	// Database is a connection of root to the database "records", in UTC.
	Database *sql.DB
}

// StartMariaDB starts a server with the empty database "records". Each of settings is --name=value. If the variable
// FEDSEARCH_TEST_MYSQLD names the server program of MySQL, it starts that instead.
func StartMariaDB(t testing.TB, settings ...string) *MariaDB {
	t.Helper()
	server := &MariaDB{Instance: NewInstance(t, "mariadb")}
	// A server that starts deletes the temporary tables in its tmpdir, which crashes another that shares it.
	common := []string{
		"--no-defaults", "--datadir=" + filepath.Join(server.Directory, "data"), "--tmpdir=" + server.MakeDirectory("tmp"), "--innodb-use-native-aio=0",
	}
	program := os.Getenv("FEDSEARCH_TEST_MYSQLD")
	if program == "" {
		program = FindInstalledPath(t, "/usr/sbin/mariadbd")
		server.RunProgram(FindInstalledPath(t, "/usr/bin/mariadb-install-db"), append(common, "--skip-test-db",
			"--auth-root-authentication-method=normal", "--innodb-log-file-size=8M", "--skip-name-resolve")...)
		common = append(common, "--innodb-log-file-size=8M", "--default-regex-flags=EXTENDED_MORE")
	} else {
		server.RunProgram(program, append(common, "--initialize-insecure")...)
		common = append(common, "--mysqlx=OFF")
	}
	initialization := server.WriteFile("init.sql", "CREATE DATABASE IF NOT EXISTS records CHARACTER SET utf8mb4;\n"+
		"SET GLOBAL sql_select_limit = 3;\n")
	database, err := sql.Open("mysql", fmt.Sprintf("root@tcp(%s)/records?multiStatements=true&time_zone='%%2B00:00'"+
		"&sql_mode='ALLOW_INVALID_DATES'&sql_select_limit=100000000", server.Address()))
	require.NoError(t, err)
	server.Database = database
	server.StartServer(database.Ping, program, append(append(common,
		"--bind-address=127.0.0.1", "--port="+strconv.Itoa(server.Port), "--socket="+filepath.Join(server.Directory, "socket"),
		"--init-file="+initialization, "--innodb-flush-log-at-trx-commit=0", "--default-time-zone=+13:00",
		"--sql-mode=ANSI,NO_BACKSLASH_ESCAPES,TRADITIONAL,HIGH_NOT_PRECEDENCE"), settings...)...)
	t.Cleanup(func() { _ = database.Close() })
	return server
}

// FormatDSN returns the dsn of a source that reads the database "records" as root.
func (m *MariaDB) FormatDSN() string { return "mysql://root@" + m.Address() + "/records" }

// Execute runs SQL statements, or one statement with arguments.
func (m *MariaDB) Execute(t testing.TB, statements string, arguments ...any) {
	t.Helper()
	_, err := m.Database.ExecContext(t.Context(), statements, arguments...)
	require.NoError(t, err)
}
