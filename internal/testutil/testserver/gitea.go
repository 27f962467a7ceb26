//go:build connectors

package testserver

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
)

const giteaConfiguration = `
[server]
HTTP_ADDR = 127.0.0.1
HTTP_PORT = %d
DISABLE_SSH = true
OFFLINE_MODE = true
ENABLE_GZIP = true
[database]
DB_TYPE = sqlite3
SQLITE_JOURNAL_MODE = WAL
[security]
INSTALL_LOCK = true
[cron.update_checker]
ENABLED = false
[indexer]
ISSUE_INDEXER_TYPE = db
[log]
LEVEL = Warn
`

// Gitea is a running Gitea with the private repository reader/records.
type Gitea struct {
	*Instance
	// Token is an access token of the user "reader".
	Token   string
	program string
}

// StartGitea starts Gitea on SQLite, with one issue for each document. Every third issue is closed.
func StartGitea(t testing.TB, documents []conformance.Document) *Gitea {
	t.Helper()
	server := &Gitea{Instance: NewInstance(t, "gitea")}
	program := FindInstalledPath(t, filepath.Join(FindCondaPrefix(t, "gitea"), "bin", "gitea"))
	server.Environment = []string{"GITEA_WORK_DIR=" + server.Directory}
	server.WriteFile("custom/conf/app.ini", fmt.Sprintf(giteaConfiguration, server.Port))
	server.RunProgram(program, "migrate")
	server.program = program
	server.Token = server.CreateUser("reader")
	server.StartServer(server.NewHTTPProbe("/api/healthz"), program, "web")

	server.createResource("/user/repos", map[string]any{"name": "records", "private": true})
	for _, document := range documents {
		server.CreateIssue(document)
	}
	return server
}

// CreateUser adds a user, and returns an access token of that user.
func (g *Gitea) CreateUser(name string) string {
	g.RunProgram(g.program, "admin", "user", "create", "--username", name, "--email", name+"@example.com",
		"--random-password", "--must-change-password=false")
	output := strings.Fields(g.RunProgram(g.program, "admin", "user", "generate-access-token", "--username", name, "--scopes", "all", "--raw"))
	return output[len(output)-1]
}

// FormatEntry returns the source entry for the repository.
func (g *Gitea) FormatEntry() string {
	return fmt.Sprintf(`
name: gitea
type: rest
preset: gitea
url: http://%s
variables: {owner: reader, repository: records}
credentials: {bearer: {token: %s}}`, g.Address(), g.Token)
}

// CreateIssue adds document to the repository. Gitea sets the time of an issue itself.
func (g *Gitea) CreateIssue(document conformance.Document) {
	g.createResource("/repos/reader/records/issues",
		map[string]any{"title": document.Title, "body": document.Body, "closed": document.Number%3 == 0})
}

// CreateComment adds a comment to the issue with this number.
func (g *Gitea) CreateComment(number int, text string) {
	g.createResource(fmt.Sprintf("/repos/reader/records/issues/%d/comments", number), map[string]any{"body": text})
}

// RestoreRepository migrates the issues in issuesYAML, which has the format of gitea dump-repo, into the new repository reader/name.
func (g *Gitea) RestoreRepository(name, issuesYAML string) {
	// restore-repo runs as the first administrator.
	g.RunProgram(g.program, "admin", "user", "create", "--username", "importer", "--email", "importer@example.com", "--random-password", "--admin")
	g.WriteFile("dump/repo.yml", fmt.Sprintf("name: %s\nservice_type: 3\n", name))
	directory := filepath.Dir(g.WriteFile("dump/issue.yml", issuesYAML))
	g.RunProgram("git", "init", "--bare", filepath.Join(directory, "git"))
	g.RunProgram(g.program, "restore-repo", "--repo_dir", directory, "--owner_name", "reader", "--repo_name", name, "--units", "issues")
}

func (g *Gitea) createResource(path string, body any) {
	encodedBody, err := json.Marshal(body)
	require.NoError(g.t, err)
	request, err := http.NewRequestWithContext(g.t.Context(), http.MethodPost, "http://"+g.Address()+"/api/v1"+path,
		bytes.NewReader(encodedBody))
	require.NoError(g.t, err)
	request.Header.Set("Authorization", "Bearer "+g.Token)
	request.Header.Set("Content-Type", "application/json")
	response, err := http.DefaultClient.Do(request)
	require.NoError(g.t, err)
	require.NoError(g.t, response.Body.Close())
	require.Equal(g.t, http.StatusCreated, response.StatusCode, "POST %s", path)
}
