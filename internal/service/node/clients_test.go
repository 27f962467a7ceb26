package node_test

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/cookiejar"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/token"
	"github.com/fedsearch/fedsearch/internal/service/auth/authtest"
)

// buildClientCommand returns a client command for the node, whose home is the node's directory.
func (p *process) buildClientCommand(arguments ...string) *exec.Cmd {
	command := p.buildCommand()
	command.Args = append(append(command.Args[:1], arguments...), "--server", p.url)
	command.Env = append(command.Env, "HOME="+p.directory, "XDG_CONFIG_HOME="+filepath.Join(p.directory, "configuration"))
	return command
}

func (p *process) runClientCommand(arguments ...string) string {
	output, _ := p.buildClientCommand(arguments...).CombinedOutput()
	return string(output)
}

// runLogin plays the browser. If isRemote, it cannot reach the command, and its last address is pasted instead.
func runLogin(t *testing.T, node *process, isRemote bool) string {
	t.Helper()
	command := node.buildClientCommand("login")
	input, err := command.StdinPipe()
	require.NoError(t, err)
	pipe, err := command.StdoutPipe()
	require.NoError(t, err)
	command.Stderr = command.Stdout
	require.NoError(t, command.Start())
	output := bufio.NewReader(pipe)
	var line string
	for !strings.HasPrefix(line, "  http") {
		line, err = output.ReadString('\n')
		require.NoError(t, err, line)
	}
	browser := &http.Client{CheckRedirect: func(request *http.Request, _ []*http.Request) error {
		if isRemote && request.URL.Path == "/callback" {
			fmt.Fprintln(input, request.URL)
			return http.ErrUseLastResponse
		}
		return nil
	}}
	browser.Jar, _ = cookiejar.New(nil)
	response, err := browser.Get(strings.TrimSpace(line))
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	rest, err := io.ReadAll(output)
	require.NoError(t, err)
	require.NoError(t, command.Wait(), "%s", rest)
	return string(rest)
}

func TestCommandSignsInRenewsAndSignsOut(t *testing.T) {
	t.Parallel()
	provider := authtest.StartProvider(t)
	provider.SignInClaims, provider.UserInfoClaims = authtest.Claims{"sub": "u1"}, authtest.Claims{"sub": "u1", "email": "alice@example.com", "roles": []string{"legal"}}
	source := startMockSource(t, 3)
	sources := "sources:\n" + source.formatEntry("mail") + source.formatEntry("board")
	node := newProcess(t, formatOIDC(provider, "")+sources).start()
	assert.Contains(t, node.runClientCommand("login"), "auth.public_url is not set")
	assert.Contains(t, node.runClientCommand("search", "*"), "Sign in with: fedsearch login")

	settings := "grants: {legal: [mail]}, public_url: '" + node.url + "'"
	node.reloadAfter(func() { node.writeConfig(formatOIDC(provider, settings) + sources) })
	const reason = `did not send the claim "groups" (auth.groups_claim); it sent these lists: roles`
	assert.Contains(t, runLogin(t, node, true), reason)
	assert.Contains(t, node.runClientCommand("search", "*"), reason)

	node.reloadAfter(func() { node.writeConfig(formatOIDC(provider, settings+", groups_claim: roles") + sources) })
	assert.Contains(t, runLogin(t, node, false), "as alice@example.com.")
	paths, err := filepath.Glob(filepath.Join(node.directory, "*", "fedsearch", "sessions", "*"))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	info, err := os.Stat(paths[0])
	require.NoError(t, err)
	assert.EqualValues(t, 0o600, info.Mode())

	name := strings.TrimPrefix(paths[0], node.directory)
	expired := regexp.MustCompile(`"expiry":"\d+`).ReplaceAllString(strings.Replace(node.readFile(name), "fss1_", "fss1_old", 1), `"expiry":"2000`)
	node.writeFile(name, expired)
	output := node.runClientCommand("export", "--output", filepath.Join(node.directory, "rows.csv"), "*")
	assert.Contains(t, output, "holds 3 rows")
	assert.Contains(t, output, "incomplete: sources left out as no_access: source count 1")
	assert.Regexp(t, `(?s)"complete": false.*"user": "alice@example.com"`, node.readFile("rows.csv.manifest.json"))
	assert.NotEqual(t, expired, node.readFile(name))

	assert.Empty(t, node.runClientCommand("logout"))
	assert.Contains(t, node.runClientCommand("search", "*"), "unauthenticated")
}

func TestCommandRenewsASessionThatAChangeOfGrantsEnded(t *testing.T) {
	t.Parallel()
	provider := authtest.StartProvider(t)
	provider.SignInClaims = authtest.Claims{"sub": "u1", "groups": []string{"legal-old", "legal-new", strings.Repeat("x", 4096)}}
	sources := "sources:\n" + startMockSource(t, 3).formatEntry("mail")
	node := newProcess(t, formatOIDC(provider, "")+sources).start()
	grantMail := func(group string) {
		node.reloadAfter(func() {
			node.writeConfig(formatOIDC(provider, "grants: {"+group+": [mail]}, public_url: '"+node.url+"'") + sources)
		})
	}
	grantMail("legal-old")
	runLogin(t, node, false)
	grantMail("legal-new")
	assert.Contains(t, node.runClientCommand("search", "*"), "1 of 1 source searched")
}

func TestReloadThatDropsTheSealingKeyIsRefused(t *testing.T) {
	t.Parallel()
	node := newProcess(t, authNone+"sources:\n"+startMockSource(t, 100).formatEntry("mail")).start()
	bookmark := api.SearchRequest{PageToken: node.mustFetchPage(firstPage).NextPageToken}
	oldKey, newKey := node.readFile("token.keys"), token.GenerateKey()
	node.writeFile("token.keys", newKey)
	node.waitForLog("no longer holds the key that seals tokens", 1)
	assert.Equal(t, bookmark.PageToken, node.mustFetchPage(bookmark).PageToken)

	node.reloadAfter(func() { node.writeFile("token.keys", newKey+"\n"+oldKey) })
	assert.NotEqual(t, bookmark.PageToken, node.mustFetchPage(bookmark).PageToken)
	node.reloadAfter(func() { node.writeFile("token.keys", newKey) })
	assert.Contains(t, node.readFile("log"), "keys were removed")
}

func TestIdleConnectionsLeaveDescriptorsForOthers(t *testing.T) {
	t.Parallel()
	const descriptorLimit = 200
	node := newProcess(t, authNone+"sources:\n"+startMockSource(t, 10).formatEntry("mail"))
	node.shellSetup = fmt.Sprintf("ulimit -n %d", descriptorLimit)
	node.start()
	node.client = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: waitTimeout}
	for index := range 3 * descriptorLimit {
		connection, err := net.Dial("tcp", strings.TrimPrefix(node.url, "http://"))
		require.NoError(t, err)
		defer connection.Close()
		// A connection is idle after a request, before one, and within a header. The node may have closed it already.
		_, _ = io.WriteString(connection, []string{"GET /healthz HTTP/1.1\r\nHost: a\r\n\r\n", "", "GET /"}[index%3])
	}
	assert.Equal(t, http.StatusOK, node.mustSend("/healthz", nil).status)
	assert.Len(t, node.mustFetchPage(firstPage).Rows, 10)
	assert.NotContains(t, node.readFile("log"), "too many open files")
}

func TestSourcePatternsSelectSources(t *testing.T) {
	t.Parallel()
	source := startMockSource(t, 100)
	node := newProcess(t, authNone+"sources:\n"+source.formatEntry("mail-de")+source.formatEntry("mail-fr")+source.formatEntry("tickets")).start()
	pageToken := node.mustFetchPage(api.SearchRequest{Query: "*", Sources: []string{"mail-*", "-*fr"}}).NextPageToken
	assert.Contains(t, node.runClientCommand("search", "--sources", "-*fr,mail-*", "--page-token", pageToken), "Rows 51 to 100. End of the results. 1 of 1 source searched.")
}

func TestTokenWithLineBreaksGivesTheSamePage(t *testing.T) {
	t.Parallel()
	node := newProcess(t, authNone+"sources:\n"+startMockSource(t, 100).formatEntry("mail")).start()
	text := node.mustFetchPage(firstPage).NextPageToken
	expected := node.mustSend("/v1/search", api.SearchRequest{PageToken: text}).body
	require.True(t, json.Valid(expected))
	for _, separator := range []string{"\n", "\r\n", "\r"} {
		pasted := text[:20] + separator + text[20:] + separator
		assert.Equal(t, string(expected), string(node.mustSend("/v1/search", api.SearchRequest{PageToken: pasted}).body), "%q", separator)
	}
}

func TestRecordIsFoundByAScanWhereTheSourceCannotFetchByID(t *testing.T) {
	t.Parallel()
	node := newProcess(t, authNone+"sources:\n"+startMockSource(t, 30_000).formatEntry("mail")).start()
	assert.Equal(t, `{"source":"mail","id":"29999","fields":{"text":"zebra"}}`+"\n", node.runClientCommand("record", "mail", "29999"))
	for _, id := range []string{"2999*", "1,2", `1" OR "2`, `\`, "07", " 7"} {
		assert.Contains(t, node.runClientCommand("record", "mail", id), "has no row with this id", id)
	}
}
