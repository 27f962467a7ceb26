package node_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/testutil/loopback"
)

// The connector reads password_file and then mailboxes_file. The latter is a pipe, which holds the node between the two.
func TestFileThatIsReplacedWhileASourceOpensIsReloaded(t *testing.T) {
	t.Parallel()
	n := newProcess(t, authNone+"sources: [{name: mail, type: imap, url: 'imap://"+loopback.ReserveAddress(t)+"/*', "+
		"username: search, password_file: password, mailboxes_file: mailboxes}]")
	n.writeFile("password", "old")
	pipePath := filepath.Join(n.directory, "mailboxes")
	require.NoError(t, syscall.Mkfifo(pipePath, 0o600))
	n.launch()
	for _, expectedLog := range []string{`"listening"`, `"reloaded"`} {
		var pipe *os.File
		waitUntil(t, "the node opens the source", func() bool {
			pipe, _ = os.OpenFile(pipePath, os.O_WRONLY|syscall.O_NONBLOCK, 0) // It fails while the pipe has no reader.
			return pipe != nil
		})
		n.writeFile("password", "new")
		_, err := pipe.WriteString("dana\n")
		require.NoError(t, err)
		require.NoError(t, pipe.Close())
		n.waitForLog(expectedLog, 1)
	}
}
