//go:build connectors && browser

package web_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/engine/token"
	"github.com/fedsearch/fedsearch/internal/service/auth/authtest"
	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

const nodeConfiguration = `
token_key_file: token.keys
source_timeout: 30s
auth:
  mode: oidc
  issuer: %s
  client_id: %s
  client_secret: %s
  public_url: http://%s
  grants: {investigator: [imap, memos, postgres], colleague: [postgres], reviewer: [live-mail, live-table],
    clerk: [filed], deputy: [filed], analyst: [memos, archive]}
sources:
`

const memoMessage = "From: Dana Weiss <dana@north.example>\r\nTo: bob@south.example\r\n" +
	"Subject: =?UTF-8?Q?Gr=C3=BC=C3=9Fe?=\r\nMessage-ID: <memo@north.example>\r\n" +
	"Date: Fri, 01 Mar 2024 09:00:00 +0100\r\n\r\nPlease wire the agreed kickback today.\r\n"

// TestPageOnRealServers runs test/servers/*.test.js against a node with OIDC, Dovecot and PostgreSQL.
// scripts/test-web sets FEDSEARCH and CHROMIUM.
func TestPageOnRealServers(t *testing.T) {
	provider := authtest.StartProvider(t)
	dovecot, postgres := testserver.StartDovecot(t), testserver.StartPostgres(t)
	liveMail, liveTable := createLiveMailbox(t, dovecot.SelectUser("reviewed")), createLiveTable(t, postgres)
	filedEntry, fileMessages := createFiledMailbox(t, dovecot.SelectUser("clerk"))
	routes := http.NewServeMux()
	routes.Handle("POST /filed", fileMessages)
	routes.Handle("POST /live-mail", liveMail)
	routes.Handle("POST /live-table", liveTable)
	archiveEntry, setArchiveState := createArchiveDatabase(t, postgres)
	routes.Handle("POST /archive", setArchiveState)
	// This request names the user, and the group, that the provider signs in next.
	routes.HandleFunc("/users/{name}", func(_ http.ResponseWriter, request *http.Request) {
		name := request.PathValue("name")
		provider.SignInClaims = authtest.Claims{"sub": name, "name": name, "groups": []string{name}}
	})
	control := httptest.NewServer(routes)
	t.Cleanup(control.Close)

	node := testserver.NewInstance(t, "engine")
	configuration := fmt.Sprintf(nodeConfiguration, provider.URL, authtest.ClientID, authtest.ClientSecret, node.Address())
	memos := dovecot.CreateMailbox(t, "Memos", []string{memoMessage, memoMessage})
	for _, entry := range []string{
		dovecot.LoadDocuments(t), strings.Replace(memos, "name: imap", "name: memos", 1), postgres.LoadDocuments(t), liveMail.entry, liveTable.entry,
		filedEntry, archiveEntry,
	} {
		configuration += "- " + strings.ReplaceAll(strings.TrimSpace(entry), "\n", "\n  ") + "\n"
	}
	node.WriteFile("token.keys", token.GenerateKey())
	node.StartServer(node.NewHTTPProbe("/readyz"), os.Getenv("FEDSEARCH"),
		"serve", "--config", node.WriteFile("fedsearch.yaml", configuration), "--listen", node.Address())

	command := exec.CommandContext(t.Context(), "npm", "run", "test:servers")
	command.Env = append(os.Environ(), "NODE_URL=http://"+node.Address(), "CONTROL_URL="+control.URL)
	output, err := command.CombinedOutput()
	t.Logf("%s", output)
	require.NoError(t, err)
}

// createArchiveDatabase returns the entry of a source with three rows, and a handler whose parameter available starts or ends its outage.
func createArchiveDatabase(t *testing.T, postgres *testserver.Postgres) (entry string, _ http.HandlerFunc) {
	t.Helper()
	postgres.Execute(t, "CREATE DATABASE archive")
	_, err := postgres.Connect(t, "archive").Exec(t.Context(),
		"CREATE TABLE notes (id bigint PRIMARY KEY, title text); INSERT INTO notes SELECT n, 'kickback ' || n FROM generate_series(1, 3) AS n")
	require.NoError(t, err)
	entry = fmt.Sprintf("{name: archive, type: postgres, dsn: '%s', table: notes, id_column: id, fields: {title: {type: text}}}", postgres.FormatDSN("archive"))
	return entry, func(_ http.ResponseWriter, request *http.Request) {
		postgres.Execute(t, fmt.Sprintf("ALTER DATABASE archive ALLOW_CONNECTIONS %t", request.FormValue("available") == "true"))
		postgres.Execute(t, "SELECT pg_terminate_backend(pid, 30000) FROM pg_stat_activity WHERE datname = 'archive'")
	}
}
