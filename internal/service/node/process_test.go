package node_test

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/cli"
	"github.com/fedsearch/fedsearch/internal/engine/token"
	"github.com/fedsearch/fedsearch/internal/testutil/loopback"
)

const (
	// commandVariable makes the test binary act as the fedsearch binary.
	commandVariable = "FEDSEARCH_TEST_AS_COMMAND"
	waitTimeout     = 30 * time.Second
	pollInterval    = 10 * time.Millisecond
	authNone        = "auth: {mode: none}\n"
)

var addressPattern = regexp.MustCompile(`"address":"([^"]+)"`)

func TestMain(m *testing.M) {
	if os.Getenv(commandVariable) != "" {
		os.Exit(cli.Execute())
	}
	os.Exit(m.Run())
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); !condition(); time.Sleep(pollInterval) {
		require.True(t, time.Now().Before(deadline), "timeout waiting until %s", description)
	}
}

// process is a `fedsearch serve` process with a directory of its own.
type process struct {
	t         *testing.T
	directory string
	command   *exec.Cmd
	url       string
	client    *http.Client
	// bearerToken is sent with every request unless it is empty.
	bearerToken string
	// shellSetup, if set, is a shell command that runs in the process before it becomes the node.
	shellSetup string
	// subcommand replaces "serve" unless it is empty.
	subcommand string
}

// newProcess writes the files of a node. settings holds every top-level key but token_key_file.
func newProcess(t *testing.T, settings string) *process {
	t.Helper()
	p := &process{t: t, directory: t.TempDir(), client: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 16}}}
	p.writeFile("token.keys", token.GenerateKey())
	p.writeConfig(settings)
	return p
}

func (p *process) writeFile(name, content string) {
	path := filepath.Join(p.directory, name)
	require.NoError(p.t, os.WriteFile(path+".new", []byte(content), 0o600))
	require.NoError(p.t, os.Rename(path+".new", path))
}

func (p *process) readFile(name string) string {
	content, err := os.ReadFile(filepath.Join(p.directory, name))
	require.NoError(p.t, err)
	return string(content)
}

func (p *process) writeConfig(settings string) {
	p.writeFile("fedsearch.yaml", "token_key_file: token.keys\nmemory_limit: 256MiB\n"+settings)
}

func (p *process) buildCommand(arguments ...string) *exec.Cmd {
	arguments = append([]string{cmp.Or(p.subcommand, "serve"), "--config", filepath.Join(p.directory, "fedsearch.yaml"), "--listen", loopback.ReserveAddress(p.t)}, arguments...)
	command := exec.CommandContext(p.t.Context(), os.Args[0], arguments...)
	if p.shellSetup != "" {
		command = exec.CommandContext(p.t.Context(), "sh", append([]string{"-c", p.shellSetup + ` && exec "$0" "$@"`}, command.Args...)...)
	}
	command.Env = append(os.Environ(), commandVariable+"=1", "GORACE=halt_on_error=1 atexit_sleep_ms=0")
	return command
}

// start returns once the node is ready. The end of the test kills it.
func (p *process) start(arguments ...string) *process {
	p.t.Helper()
	p.launch(arguments...)
	p.waitUntilReady()
	return p
}

func (p *process) launch(arguments ...string) {
	p.t.Helper()
	logFile, err := os.Create(filepath.Join(p.directory, "log"))
	require.NoError(p.t, err)
	defer logFile.Close()
	p.command = p.buildCommand(arguments...)
	p.command.Stderr = logFile
	require.NoError(p.t, p.command.Start())
	p.t.Cleanup(func() {
		_ = p.command.Wait()
		if p.t.Failed() {
			p.t.Log(p.readFile("log"))
		}
	})
}

func (p *process) waitUntilReady() {
	p.t.Helper()
	p.waitForLog(`"listening"`, 1)
	p.url = "http://" + addressPattern.FindStringSubmatch(p.readFile("log"))[1]
	if strings.Contains(p.readFile("log"), `"tls":true`) {
		p.url = strings.Replace(p.url, "http", "https", 1)
	}
	waitUntil(p.t, "the node is ready", func() bool { return p.mustSend("/readyz", nil).status == http.StatusOK })
}

func (p *process) waitForLog(text string, count int) {
	p.t.Helper()
	waitUntil(p.t, "the log holds "+text, func() bool { return strings.Count(p.readFile("log"), text) >= count })
}

func (p *process) signal(signal syscall.Signal) {
	require.NoError(p.t, p.command.Process.Signal(signal))
}

// stop sends signal, and waits for the process to end.
func (p *process) stop(signal syscall.Signal) {
	p.signal(signal)
	_ = p.command.Wait()
}

// restart starts a stopped node on its previous address.
func (p *process) restart() { p.start("--listen", strings.TrimPrefix(p.url, "http://")) }

// reloadAfter calls change, and waits until the node has noticed the changed files.
func (p *process) reloadAfter(change func()) {
	p.t.Helper()
	reloadCount := strings.Count(p.readFile("log"), `"reloaded"`)
	change()
	p.waitForLog(`"reloaded"`, reloadCount+1)
}

type reply struct {
	status   int
	protocol string
	header   http.Header
	body     []byte
}

// send posts body as JSON, or sends a GET request if body is nil.
func (p *process) send(path string, body any) (*reply, error) {
	method, content := http.MethodGet, []byte(nil)
	if body != nil {
		method = http.MethodPost
		content, _ = json.Marshal(body)
	}
	request, err := http.NewRequestWithContext(p.t.Context(), method, p.url+path, bytes.NewReader(content))
	if err != nil {
		return nil, err
	}
	if p.bearerToken != "" {
		request.Header.Set("Authorization", "Bearer "+p.bearerToken)
	}
	response, err := p.client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	content, err = io.ReadAll(response.Body)
	return &reply{response.StatusCode, response.Proto, response.Header, content}, err
}

func (p *process) mustSend(path string, body any) *reply {
	p.t.Helper()
	result, err := p.send(path, body)
	require.NoError(p.t, err)
	return result
}

func (p *process) fetchPage(request api.SearchRequest) (page api.Page, err error) {
	result, err := p.send("/v1/search", request)
	if err != nil {
		return page, err
	}
	if result.status != http.StatusOK {
		return page, fmt.Errorf("status %d: %s", result.status, result.body)
	}
	return page, json.Unmarshal(result.body, &page)
}

func (p *process) mustFetchPage(request api.SearchRequest) api.Page {
	p.t.Helper()
	page, err := p.fetchPage(request)
	require.NoError(p.t, err)
	return page
}

func (p *process) assertRefusal(request api.SearchRequest, code api.ErrorCode) {
	p.t.Helper()
	_, err := p.fetchPage(request)
	assert.ErrorContains(p.t, err, `"code":"`+string(code)+`"`)
}
