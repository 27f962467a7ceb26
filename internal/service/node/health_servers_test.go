//go:build connectors

package node_test

import (
	"fmt"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/sim/link"
	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

// startDistantRelay returns an address that leads to target across a round trip of 300 ms. At that distance, repeated
// logins take longer than source_timeout.
func startDistantRelay(t *testing.T, target string) string {
	t.Helper()
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = inner.Close() })
	listener := link.NewListener(inner, link.Settings{RoundTrip: 300 * time.Millisecond, HandshakeRoundTrips: 1})
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			go relayConnection(client, target)
		}
	}()
	return inner.Addr().String()
}

func relayConnection(client net.Conn, target string) {
	defer client.Close()
	server, err := net.Dial("tcp", target)
	if err != nil {
		return
	}
	go func() {
		defer server.Close()
		_, _ = io.Copy(server, client)
	}()
	_, _ = io.Copy(client, server)
}

func TestWrongPasswordsAreNamedOnRealServers(t *testing.T) {
	accessRules := testserver.NewInstance(t, "access").WriteFile("pg_hba.conf", "host all postgres all trust\nhost all all all scram-sha-256\n")
	postgres, dovecot := testserver.StartPostgres(t, "--hba_file="+accessRules), testserver.StartDovecot(t)
	postgres.Execute(t, "CREATE TABLE tickets (id bigint PRIMARY KEY, body text); CREATE USER reader PASSWORD 'right'; GRANT SELECT ON tickets TO reader")
	const (
		tableEntry = "  - {name: %s, type: postgres, dsn: 'postgres://reader:%s@%s/postgres', table: tickets, id_column: id, fields: {body: {type: text}}}\n"
		mailEntry  = "  - {name: %s, type: imap, password: %s, url: 'imap://%s/INBOX', username: archive}\n"
	)
	node := newProcess(t, authNone+"sources:\n"+
		fmt.Sprintf(tableEntry, "table", "right", postgres.Address())+
		fmt.Sprintf(tableEntry, "table-wrong", "wrong", startDistantRelay(t, postgres.Address()))+
		fmt.Sprintf(tableEntry, "table-stopped", "right", testserver.NewInstance(t, "stopped").Address())+
		fmt.Sprintf(mailEntry, "mail", testserver.MailPassword, dovecot.Address())+
		fmt.Sprintf(mailEntry, "mail-wrong", "wrong", startDistantRelay(t, dovecot.Address()))).start()

	node.waitForHealth("table", api.HealthOK)
	node.waitForHealth("mail", api.HealthOK)
	assert.Equal(t, api.SourceUnreachable, node.waitForHealth("table-stopped", api.HealthFailing).Code)
	for _, name := range []string{"table-wrong", "mail-wrong"} {
		assert.Equal(t, api.SourceAuthenticationFailed, node.waitForHealth(name, api.HealthFailing).Code, name)
		_, err := node.fetchPage(api.SearchRequest{Query: "*", Sources: []string{name}})
		require.ErrorContains(t, err, "unreachable: the server refused the", name)
	}
}
