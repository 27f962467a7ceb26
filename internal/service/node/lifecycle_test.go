package node_test

import (
	"bufio"
	"encoding/json"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/token"
)

const endlessRowCount = 100_000_000

var firstPage = api.SearchRequest{Query: "*"}

func TestKeyRotationUnderTrafficFailsNoPage(t *testing.T) {
	t.Parallel()
	settings := authNone + "sources:\n" + startMockSource(t, endlessRowCount).formatEntry("mail")
	oldKey, newKey := token.GenerateKey(), token.GenerateKey()
	nodes := []*process{newProcess(t, settings), newProcess(t, settings)}
	for _, node := range nodes {
		node.writeFile("token.keys", oldKey)
		node.start()
	}
	oldBookmark := api.SearchRequest{PageToken: nodes[0].mustFetchPage(firstPage).NextPageToken}
	load := startTraffic(t, nodes...)
	defer load.stop()

	var renewedBookmark api.SearchRequest
	for _, keys := range [][]string{{oldKey, newKey}, {newKey, oldKey}, {newKey}} {
		renewedBookmark.PageToken = nodes[0].mustFetchPage(oldBookmark).PageToken
		for _, node := range nodes {
			node.reloadAfter(func() { node.writeFile("token.keys", strings.Join(keys, "\n")) })
			load.waitForPages()
		}
	}
	nodes[1].assertRefusal(oldBookmark, api.CodeInvalidToken)
	assert.Equal(t, "50", nodes[1].mustFetchPage(renewedBookmark).Rows[0].ID)
}

func TestReloadKeepsUnchangedSourcesAndClosesRemovedOnes(t *testing.T) {
	t.Parallel()
	kept, removed := startMockSource(t, 10), startMockSource(t, 10)
	node := newProcess(t, authNone+"sources:\n"+kept.formatEntry("kept")+removed.formatEntry("removed")).start()

	// The page is in flight on the old generation while the configuration changes.
	removed.gate.Lock()
	pageErrors := make(chan error)
	go func() {
		page, err := node.fetchPage(firstPage)
		assert.Len(t, page.Rows, 20)
		pageErrors <- err
	}()
	waitUntil(t, "the source has the health probe and the request", func() bool { return removed.requestCount.Load() > 1 })
	node.reloadAfter(func() {
		node.writeConfig(authNone + "sources:\n" + kept.formatEntry("kept"))
		node.signal(syscall.SIGHUP)
	})
	removed.gate.Unlock()
	require.NoError(t, <-pageErrors)

	waitUntil(t, "the removed source has no connection", func() bool { return removed.closedCount.Load() == removed.openedCount.Load() })
	assert.Len(t, node.mustFetchPage(firstPage).Rows, 10)
	assert.Zero(t, kept.closedCount.Load())
}

func TestInvalidFileKeepsThePreviousConfiguration(t *testing.T) {
	t.Parallel()
	settings := authNone + "sources:\n" + startMockSource(t, 10).formatEntry("mail")
	node := newProcess(t, settings).start()
	node.writeConfig("fleetsize: 2\n" + settings)
	node.waitForLog(`did you mean \"fleet_size\"`, 1)
	assert.Len(t, node.mustFetchPage(firstPage).Rows, 10)
	assert.Contains(t, string(node.mustSend("/metrics", nil).body), "fedsearch_config_last_reload_successful 0")

	node.reloadAfter(func() { node.writeConfig(settings) })
	assert.Contains(t, string(node.mustSend("/metrics", nil).body), "fedsearch_config_last_reload_successful 1")
}

func TestSIGHUPReopensTheAuditLog(t *testing.T) {
	t.Parallel()
	node := newProcess(t, authNone+"audit_log: audit.jsonl\nsources:\n"+startMockSource(t, 10).formatEntry("mail")).start()
	node.mustFetchPage(firstPage)
	require.NoError(t, os.Rename(filepath.Join(node.directory, "audit.jsonl"), filepath.Join(node.directory, "audit.1")))
	node.reloadAfter(func() { node.signal(syscall.SIGHUP) })
	node.mustFetchPage(api.SearchRequest{Query: "zebra"})
	assert.Contains(t, node.readFile("audit.1"), `"query":"*"`)
	assert.Contains(t, node.readFile("audit.jsonl"), `"query":"zebra"`)
	assert.NotContains(t, node.readFile("log"), "zebra")
}

func TestSIGHUPReopensTheAuditLogDespiteAnInvalidConfiguration(t *testing.T) {
	t.Parallel()
	node := newProcess(t, authNone+"audit_log: audit.jsonl\nsources:\n"+startMockSource(t, 10).formatEntry("mail")).start()
	node.writeConfig("sources: [")
	node.waitForLog("reload failed", 1)
	for rotation := range 2 {
		require.NoError(t, os.Rename(filepath.Join(node.directory, "audit.jsonl"), filepath.Join(node.directory, "audit.1")))
		rotatedContent := node.readFile("audit.1")
		node.signal(syscall.SIGHUP)
		node.waitForLog("reload failed", rotation+2)
		node.mustFetchPage(firstPage)
		require.Equal(t, rotatedContent, node.readFile("audit.1"))
		assert.Contains(t, node.readFile("audit.jsonl"), `"query":"*"`)
	}
}

func TestDrainAnswersRequestsInFlight(t *testing.T) {
	t.Parallel()
	source := startMockSource(t, endlessRowCount)
	node := newProcess(t, authNone+"source_timeout: 1m\nsources:\n"+source.formatEntry("mail")).start()
	source.gate.Lock()
	pageErrors := make(chan error)
	go func() {
		_, err := node.fetchPage(firstPage)
		pageErrors <- err
	}()
	waitUntil(t, "the source has the health probe and the request", func() bool { return source.requestCount.Load() > 1 })

	node.signal(syscall.SIGTERM)
	waitUntil(t, "the listener is closed", func() bool {
		connection, err := net.Dial("tcp", strings.TrimPrefix(node.url, "http://"))
		return err != nil || connection.Close() != nil
	})
	source.gate.Unlock()
	require.NoError(t, <-pageErrors)
	require.NoError(t, node.command.Wait())
}

func TestDrainDelayServesPagesWhileReadinessFails(t *testing.T) {
	t.Parallel()
	node := newProcess(t, authNone+"drain_delay: 10m\nsources:\n"+startMockSource(t, endlessRowCount).formatEntry("mail")).start()
	load := startTraffic(t, node)
	defer load.stop()
	load.waitForPages()
	node.signal(syscall.SIGTERM)
	waitUntil(t, "readiness fails", func() bool { return node.mustSend("/readyz", nil).status == http.StatusServiceUnavailable })
	load.waitForPages()
}

func TestDrainedExportResumesOnAnotherNode(t *testing.T) {
	t.Parallel()
	settings := authNone + "sources:\n" + startMockSource(t, endlessRowCount).formatEntry("mail")
	drained, other := newProcess(t, settings).start(), newProcess(t, settings)
	other.writeFile("token.keys", drained.readFile("token.keys"))
	response, err := drained.client.Post(drained.url+"/v1/export", "", strings.NewReader(`{"query": "*"}`))
	require.NoError(t, err)
	defer response.Body.Close()
	drained.signal(syscall.SIGTERM)

	var checkpoint, last api.ExportLine
	rowCount := 0
	for scanner := bufio.NewScanner(response.Body); scanner.Scan(); {
		checkpoint, last = last, api.ExportLine{}
		require.NoError(t, json.Unmarshal(scanner.Bytes(), &last))
		if last.Row != nil {
			rowCount++
		}
	}
	require.NotNil(t, last.Error)
	assert.Equal(t, api.CodeOverloaded, last.Error.Code)
	require.NoError(t, drained.command.Wait())
	assert.Equal(t, strconv.Itoa(rowCount), other.start().mustFetchPage(api.SearchRequest{PageToken: checkpoint.PageToken}).Rows[0].ID)
}

func TestNodeIsReadyWhileASourceIsDown(t *testing.T) {
	t.Parallel()
	source := startMockSource(t, 0)
	source.isDown.Store(true)
	newProcess(t, authNone+"sources:\n"+source.formatEntry("mail")).start().assertRefusal(firstPage, api.CodeSourceFailed)
}

func TestStartupErrorsNameTheCause(t *testing.T) {
	t.Parallel()
	sources := "sources:\n" + startMockSource(t, 0).formatEntry("mail")
	for expected, test := range map[string]struct{ settings, flag string }{
		"--allow-unauthenticated-network": {authNone + sources, "--listen=0.0.0.0:0"},
		"expected a loopback address":     {authNone + sources, "--debug-listen=0.0.0.0:0"},
		`did you mean "native"?`:          {settings: authNone + "sources: [{name: a, type: natve}]"},
		"load tls.cert_file":              {settings: authNone + "tls: {cert_file: a, key_file: b}\n" + sources},
		"open audit_log":                  {settings: authNone + "audit_log: missing/audit.jsonl\n" + sources},
	} {
		command := newProcess(t, test.settings).buildCommand(strings.Fields(test.flag)...)
		output, _ := command.CombinedOutput()
		assert.Contains(t, string(output), expected)
		assert.Equal(t, 1, command.ProcessState.ExitCode())
	}
}

func TestCoreDumpsAreOff(t *testing.T) {
	t.Parallel()
	if _, err := os.Stat("/proc/self/limits"); err != nil {
		t.Skip("the limits of another process are visible only on Linux")
	}
	node := newProcess(t, authNone+"sources:\n"+startMockSource(t, 0).formatEntry("mail")).start()
	limits, err := os.ReadFile("/proc/" + strconv.Itoa(node.command.Process.Pid) + "/limits")
	require.NoError(t, err)
	assert.Regexp(t, `Max core file size +0 +0 `, string(limits))
}
