package promises

import (
	"context"
	"flag"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	_ "github.com/fedsearch/fedsearch/internal/cli" // A change to the binary must invalidate cached test results.
)

// completionTimeout bounds the time in which every walk must end after the last fault.
const completionTimeout = 2 * time.Minute

var (
	seed            = flag.Uint64("seed", 1, "seed of the sources, searches, changes and faults")
	roundCount      = flag.Int("rounds", 1, "number of times that each fault of a process is injected")
	clientCount     = flag.Int("clients", 16, "number of clients that page; for every 16, one more exports and one counts")
	changesPerBurst = flag.Int("changes", 200, "number of changes of sources in each burst")
	traceDepth      = flag.Int("trace-depth", 4, "number of requests that are printed with a violation")
)

// scenario is a deployment with its searches and its faults.
type scenario struct {
	start        func(*deployment, *testing.T, *rand.Rand)
	drawSearches func(*rand.Rand, []*source) []*search
	// listFaults returns the faults of one round. Each returns when it has ended.
	listFaults func(*deployment, context.Context, *rand.Rand) []func() error
	// requiredEvidence lists the cases that the record must have, besides those of every scenario.
	requiredEvidence []string
}

func TestPromisesHoldWhileProcessesFailAndSourcesChange(t *testing.T) {
	checkScenario(t, scenario{
		start: (*deployment).startMixedFederation, drawSearches: drawSearches, listFaults: (*deployment).listProcessFaults,
		requiredEvidence: []string{
			"3 kept position: pages after an interruption", "3 kept position: tokens used after a key rotation", "source limits: requests",
			"2 exactly once: pages resumed among changed unordered ties without null_keys",
		},
	})
}

func checkScenario(t *testing.T, checked scenario) {
	if testing.Short() {
		t.Skip("this process serves the sources, and is too slow for that with the race detector on 2 cores; scripts/test runs it without")
	}
	random := rand.New(rand.NewPCG(*seed, 0))
	d := newDeployment(t)
	checked.start(d, t, random)
	directoryBefore, err := os.Stat(d.temporaryDirectory)
	require.NoError(t, err)
	c := newChecker()

	faultPhase, endFaultPhase := context.WithCancel(t.Context())
	defer endFaultPhase()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	scripted := d.newScriptedClient(faultPhase)
	earlyPage := scripted.fetchEarlyPage(ctx)
	var tasks sync.WaitGroup
	clients := d.startClients(ctx, faultPhase, &tasks, random, checked.drawSearches(random, d.sources), t.TempDir())
	for _, inject := range []func(context.Context, *rand.Rand){d.changeSources, d.injectSourceFaults} {
		taskRandom := forkRandom(random)
		tasks.Go(func() { inject(faultPhase, taskRandom) })
	}
	for range *roundCount {
		injectFaults(t, random, checked.listFaults(d, ctx, random))
		for _, process := range d.listProcesses() {
			metrics, err := fetchMetrics(ctx, process.GetURL())
			require.NoError(t, err)
			c.checkOutput("metrics", metrics)
		}
	}
	endFaultPhase()
	completion := time.AfterFunc(completionTimeout, cancel)
	tasks.Wait()
	if completion.Stop() {
		scripted.runScript(ctx, earlyPage)
	}

	c.keyRotations = d.keyRotations
	c.catalogChanges, c.replicaFaults = d.catalogChanges, d.replicaFaults
	c.nodeFaults = slices.Concat(d.ownerChanges, d.partitions)
	for _, finished := range append(clients, scripted) {
		c.checkHistory(finished.history)
		if last := finished.unserved; last != nil {
			c.rejectReply(last, promiseKeptPosition, "the walk did not end within %v of the last fault: %v %s", completionTimeout, last.problem, last.defect)
		}
	}
	for _, served := range d.sources {
		c.checkSourceRequests(served)
	}
	for _, process := range d.listProcesses() {
		log, err := os.ReadFile(process.LogPath)
		require.NoError(t, err)
		c.checkOutput("log", log)
	}
	directoryAfter, err := os.Stat(d.temporaryDirectory)
	require.NoError(t, err)
	assert.Equal(t, directoryBefore.ModTime(), directoryAfter.ModTime(), "a process created a file in its HOME or TMPDIR")
	c.reportResult(t, d.sources, checked.requiredEvidence)
}

func forkRandom(random *rand.Rand) *rand.Rand {
	return rand.New(rand.NewPCG(random.Uint64(), random.Uint64()))
}

func (d *deployment) startClients(
	ctx, faultPhase context.Context, tasks *sync.WaitGroup, random *rand.Rand, searches []*search, outputDirectory string,
) (clients []*client) {
	httpClient := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: *clientCount}}
	startClient := func(run func(*client)) {
		started := &client{deployment: d, httpClient: httpClient, random: forkRandom(random), faultPhase: faultPhase}
		clients = append(clients, started)
		tasks.Go(func() { run(started) })
	}
	for range *clientCount {
		startClient(func(c *client) { c.walkSearches(ctx, searches) })
	}

	// Streams take the searches of many sources with any query, so that they last long enough to lose their node.
	wideSearches := slices.DeleteFunc(slices.Clone(searches), func(s *search) bool { return len(s.sources) < 12 })
	startStreams := func(runStream func(*client, context.Context, *search)) {
		startClient(func(c *client) {
			for faultPhase.Err() == nil {
				selected := *drawOne(c.random, wideSearches...)
				selected.query = drawOne(c.random, queries...)
				runStream(c, ctx, &selected)
			}
		})
	}
	for range max(*clientCount/16, 1) {
		startStreams((*client).exportSearch)
		startStreams((*client).countSearch)
	}
	startStreams(func(c *client, ctx context.Context, selected *search) {
		c.runExportCommand(ctx, selected, outputDirectory)
	})
	return clients
}

func (c *checker) reportResult(t *testing.T, sources []*source, requiredEvidence []string) {
	for _, kind := range slices.Sorted(maps.Keys(c.evidence)) {
		t.Logf("%s: %d", kind, c.evidence[kind])
	}
	for _, kind := range append([]string{
		"1 same page: bookmark pages compared", "2 exactly once: walks ended after a change", "2 exactly once: bookmarks reopened after a change",
		"2 count: counts", "3 kept position: export batches and files",
		"1 same page: first pages compared", "1 same page: next pages compared", "1 same page: previous pages compared",
		"2 order: rows compared between walks", "2 previous page: pages", "4 named failure: sources named with unreachable",
		"2 exactly once: pages resumed among changed ties that ids order",
		"2 exactly once: pages resumed among changed unordered ties with null_keys",
		"2 exactly once: pages resumed among changed ties without a time that are read by cursors",
	}, requiredEvidence...) {
		assert.Positive(t, c.evidence[kind], "the record has no case of %q", kind)
	}
	for broken, violations := range c.violations {
		const maxListedCount = 12
		var listed []string
		for index := 0; index < len(violations); index += len(violations)/maxListedCount + 1 {
			listed = append(listed, violations[index])
		}
		text := strings.Join(listed, "\n")
		t.Errorf("seed %d: promise %q has %d violations:\n%s", *seed, broken, len(violations), text)
		for _, named := range sources {
			if strings.Contains(text, named.name) {
				t.Logf("%+v", named.sourceSettings)
			}
		}
	}
}
