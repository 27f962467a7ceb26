package cluster_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/cli"
	"github.com/fedsearch/fedsearch/internal/sim/cluster"
	"github.com/fedsearch/fedsearch/internal/sim/federation"
)

// TestMain lets the test binary act as fedsearch. Its engine is a mock that replies with its process id.
func TestMain(m *testing.M) {
	switch os.Args[min(1, len(os.Args)-1)] {
	case "keygen":
		fmt.Println("key")
	case "serve":
		panic(http.ListenAndServe(os.Args[len(os.Args)-1], http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			fmt.Fprint(writer, os.Getpid())
		})))
	case "sim", "demo", "gateway":
		os.Exit(cli.Execute())
	default:
		m.Run()
	}
}

func resolveSources(t *testing.T, settings federation.Settings) *federation.Federation {
	t.Helper()
	resolved, err := (&federation.Spec{SourceCount: 2, MaxRoundTrip: time.Millisecond, Defaults: settings}).Resolve()
	require.NoError(t, err)
	return resolved
}

func postText(t *testing.T, url, body string) string {
	t.Helper()
	response, err := http.Post(url, "application/json", strings.NewReader(body))
	require.NoError(t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return string(text)
}

func isListening(address string) bool {
	connection, err := net.Dial("tcp", address)
	return err == nil && connection.Close() == nil
}

func TestLinkOfAGatewayCountsItsRepliesInEitherProcess(t *testing.T) {
	for _, embedsLinks := range []bool{false, true} {
		t.Run(fmt.Sprintf("embed_links=%t", embedsLinks), func(t *testing.T) {
			sources := resolveSources(t, nil)
			require.NoError(t, sources.AssignSites(federation.Sites{Count: 1, EmbedsLinks: embedsLinks}))
			running, err := cluster.Start(t.Context(), cluster.Options{Federation: sources})
			require.NoError(t, err)
			defer running.Close()
			gateway := running.Gateways[0]
			assert.Equal(t, embedsLinks, gateway.GetPID() == gateway.Proxy.GetPID())

			settings, err := gateway.LinkAdmin.GetLink(t.Context())
			require.NoError(t, err)
			assert.Equal(t, sources.Sources[0].Link.RoundTrip, settings.RoundTrip)
			before, err := gateway.LinkAdmin.GetCounters(t.Context())
			require.NoError(t, err)
			body := postText(t, gateway.Proxy.GetURL()+"/"+sources.Sources[0].Name+"/describe", "{}")
			assert.Contains(t, body, "custodian")
			after, err := gateway.LinkAdmin.GetCounters(t.Context())
			require.NoError(t, err)
			assert.Greater(t, after.Bytes, before.Bytes)
		})
	}
}

func TestNodesCanBeKilledRestartedAndPaused(t *testing.T) {
	running, err := cluster.Start(t.Context(), cluster.Options{
		Federation: resolveSources(t, nil), EngineCount: 2, BalancerAddress: "127.0.0.1:0",
	})
	require.NoError(t, err)
	defer running.Close()

	assert.Contains(t, postText(t, running.Sources[1].GetURL()+"/search", `{"limit":3}`), `"status":`)
	counters, err := running.ListAdminClients().SumCounters(t.Context())
	require.NoError(t, err)
	assert.EqualValues(t, 3, counters.Rows)

	first, second := running.Engines[0], running.Engines[1]
	require.NoError(t, first.Kill())
	assert.Equal(t, strconv.Itoa(second.GetPID()), postText(t, running.Balancer.GetURL(), ""))
	require.NoError(t, first.Restart(t.Context()))
	require.NoError(t, second.Pause())
	require.NoError(t, second.Pause(), "a second pause must not wait for another stop")
	assert.Equal(t, strconv.Itoa(first.GetPID()), postText(t, running.Balancer.GetURL(), ""))
	require.NoError(t, second.Resume())
	assert.Equal(t, strconv.Itoa(second.GetPID()), postText(t, second.GetURL(), ""))

	require.NoError(t, running.Close())
	for _, process := range []*cluster.Process{first, second, running.Balancer, running.Sources[0].Process} {
		require.ErrorIs(t, syscall.Kill(process.GetPID(), 0), syscall.ESRCH, process.Name)
	}
	assert.NoDirExists(t, running.Directory)
}

func TestStartReportsTheLogOfAFailedProcess(t *testing.T) {
	_, err := cluster.Start(t.Context(), cluster.Options{Federation: resolveSources(t, federation.Settings{"records_file": "absent.jsonl"})})
	require.ErrorContains(t, err, "absent.jsonl: no such file")
}

func TestDemoLeavesNoProcessBehind(t *testing.T) {
	for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGTERM, syscall.SIGKILL} {
		directory := t.TempDir()
		require.NoError(t, os.WriteFile(filepath.Join(directory, "notes.jsonl"), []byte(`{"text":"a"}`), 0o600))
		demo := exec.CommandContext(t.Context(), os.Args[0], "demo", "--listen", "127.0.0.1:0", "--records", directory, "--directory", directory)
		output, err := demo.StdoutPipe()
		require.NoError(t, err)
		require.NoError(t, demo.Start())
		for lines := bufio.NewScanner(output); !strings.HasPrefix(lines.Text(), "Press Ctrl-C"); {
			require.True(t, lines.Scan())
		}
		table, err := os.ReadFile(filepath.Join(directory, "processes.tsv"))
		require.NoError(t, err)
		lines := strings.Split(strings.TrimSpace(string(table)), "\n")[1:]
		require.Len(t, lines, 5)
		pausedPID, err := strconv.Atoi(strings.Fields(lines[1])[1])
		require.NoError(t, err)
		require.NoError(t, syscall.Kill(pausedPID, syscall.SIGSTOP))

		require.NoError(t, demo.Process.Signal(signal))
		assert.Equal(t, signal == syscall.SIGKILL, demo.Wait() != nil)
		for _, line := range lines {
			assert.Eventually(t, func() bool { return !isListening(strings.Fields(line)[2]) }, time.Minute, 10*time.Millisecond, line)
		}
	}
}
