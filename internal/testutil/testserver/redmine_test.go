//go:build connectors

package testserver_test

import (
	"bufio"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

// Redmine reads its database in background jobs, so a test's write can overlap a read.
func TestRedmineAcceptsAWriteDuringARead(t *testing.T) {
	t.Parallel()
	redmine := testserver.StartRedmine(t, listIssues(1, func(int) string { return "" }))
	reader := exec.CommandContext(t.Context(), "ruby", "-rsqlite3", "-e",
		`SQLite3::Database.new(ARGV[0]).transaction { |db| p db.execute('SELECT id FROM issues'); $stdout.flush; $stdin.read }`,
		filepath.Join(redmine.Directory, "redmine.db"))
	input, err := reader.StdinPipe()
	require.NoError(t, err)
	output, err := reader.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, reader.Start())
	issueIDs, err := bufio.NewReader(output).ReadString('\n')
	require.NoError(t, err)
	require.Equal(t, "[[1]]\n", issueIDs)

	testserver.AttachToRedmineIssue(t, redmine, 1, "note.txt", []byte("text"))
	require.NoError(t, input.Close())
	require.NoError(t, reader.Wait())
}
