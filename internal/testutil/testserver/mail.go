//go:build connectors

package testserver

import (
	"cmp"
	"fmt"
	"net/url"
	"testing"
	"time"

	"github.com/emersion/go-imap/v2"
	"github.com/emersion/go-imap/v2/imapclient"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
)

// The credentials of the mail servers. All users have the same password.
const (
	MailUsername = "archive"
	// MailMasterUsername may log in as any user.
	MailMasterUsername = "master"
	MailPassword       = "test-password"
)

// MailServer is one account of a running IMAP server.
type MailServer struct {
	*Instance
	Username string
}

// SelectUser returns another account of the server.
func (m MailServer) SelectUser(username string) MailServer {
	return MailServer{Instance: m.Instance, Username: username}
}

func (m MailServer) waitForGreeting() error {
	client, err := imapclient.DialInsecure(m.Address(), nil)
	if err != nil {
		return err
	}
	defer client.Close()
	return client.WaitGreeting()
}

// Connect logs in for the duration of the test.
func (m MailServer) Connect(t testing.TB) *imapclient.Client {
	t.Helper()
	client, err := imapclient.DialInsecure(m.Address(), nil)
	require.NoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	require.NoError(t, client.Login(m.Username, MailPassword).Wait())
	return client
}

// CreateMailbox adds messages to a mailbox, which it creates if needed, and returns the source entry for it.
// All messages arrived within three days from 29 February 2024, in another order than that of their UIDs.
func (m MailServer) CreateMailbox(t testing.TB, mailbox string, messages []string) string {
	t.Helper()
	client := m.Connect(t)
	if _, err := client.Status(mailbox, &imap.StatusOptions{NumMessages: true}).Wait(); err != nil {
		require.NoError(t, client.Create(mailbox, nil).Wait())
	}
	for index, message := range messages {
		arrival := time.Date(2024, time.February, 29, index*29%72, 0, 0, 0, time.UTC)
		command := client.Append(mailbox, int64(len(message)), &imap.AppendOptions{Time: arrival})
		_, writeErr := command.Write([]byte(message))
		require.NoError(t, cmp.Or(writeErr, command.Close()))
		_, err := command.Wait()
		require.NoError(t, err)
	}
	require.NoError(t, client.Logout().Wait())
	return m.FormatEntry(mailbox)
}

// FormatEntry returns the source entry for a mailbox, or for "*".
func (m MailServer) FormatEntry(mailbox string) string {
	return fmt.Sprintf(`
name: imap
type: imap
url: imap://%s/%s
username: %s
password: %s
`, m.Address(), url.PathEscape(mailbox), m.Username, MailPassword)
}

// LoadDocuments creates the mailbox "Documents" with the conformance data, and returns the source entry for it.
func (m MailServer) LoadDocuments(t testing.TB) string {
	t.Helper()
	var messages []string
	for _, document := range conformance.ListDocuments() {
		messages = append(messages, document.FormatMessage())
	}
	return m.CreateMailbox(t, "Documents", messages)
}
