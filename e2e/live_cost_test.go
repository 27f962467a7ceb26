package e2e

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/sim/admin"
	"github.com/fedsearch/fedsearch/internal/sim/dataset"
	"github.com/fedsearch/fedsearch/internal/sim/live"
	"github.com/fedsearch/fedsearch/internal/sim/workload/oracle"
)

// totalOverlapDelay is divided among the round trips that a case allows. The source holds each request for that part, so that the
// requests that were sent with it arrive first. It is below source_timeout.
const totalOverlapDelay = 20 * time.Second

// countRoundTrips returns the sequential requests that source serves until the walk has its next rows.
func (w *walker) countRoundTrips(source *admin.Client, overlapDelay time.Duration) int64 {
	w.t.Helper()
	require.NoError(w.t, source.SetFaults(w.t.Context(), admin.Fault{Kind: admin.FaultSlow, Delay: overlapDelay}))
	before, err := source.GetCounters(w.t.Context())
	require.NoError(w.t, err)
	after := before
	for rowOffset := w.state.RowOffset; w.state.RowOffset == rowOffset; {
		require.Less(w.t, after.RoundTrips-before.RoundTrips, int64(40), "no row after that many round trips")
		require.Nil(w.t, w.fetchPage().Problem)
		after, err = source.GetCounters(w.t.Context())
		require.NoError(w.t, err)
	}
	return after.RoundTrips - before.RoundTrips
}

func TestDeepResumeAfterAChangeGivesTheNextRows(t *testing.T) {
	for _, hasPeers := range []bool{false, true} {
		t.Run(fmt.Sprint("peers ", hasPeers), func(t *testing.T) { checkDeepResumes(t, hasPeers) })
	}
}

func checkDeepResumes(t *testing.T, hasPeers bool) {
	const page2000 = 1999 * api.DefaultPageSize
	expiry, retention := live.Change{Kind: live.Expiry}, live.Change{Kind: live.Retention, Count: 20_000}
	cases := []struct {
		name, settings, query string
		order                 api.Order
		bookmarkOffset        int
		change                live.Change
		maxRoundTrips         int64
	}{
		{"expiry", "cursor_bytes: 150", "heron", api.OrderInterleave, page2000, expiry, 1},
		{"expiry-newest", "cursor_bytes: 150", "heron", api.OrderNewest, page2000, expiry, 1},
		{"hidden-shift", hiddenOffsets, "heron", api.OrderInterleave, page2000, retention, 1},
		{"shift", offsets, "heron", api.OrderOldest, page2000, retention, 1},
		// A page of this scan fills 25 replies, and the ranges of one round trip hold them only on average.
		{"expiry-scan", "field_pushdown: {text: none}", "zebra", api.OrderInterleave, 500, expiry, 2},
		// An exponential and a binary search over a shift of 10,000 matches take at most 14 steps each.
		{"ordered-shift", offsets + ", " + sourceClasses["ordered-by-id"], "heron", api.OrderInterleave, page2000, retention, 30},
		{"ordered-fixed-pages-shift", offsets + ", fixed_page_size: true, " + sourceClasses["ordered-by-time"], "heron", api.OrderInterleave, page2000, retention, 30},
	}
	spec := "engine: {source_timeout: 1m}\ndefaults: {row_count: 1000000, mean_row_bytes: 250}\nsources:\n"
	for _, testCase := range cases {
		spec += fmt.Sprintf("  - {name: %s, %s}\n", testCase.name, testCase.settings)
	}
	c := startClusterWithOptions(t, spec, binaryPath, hasPeers)
	for index, testCase := range cases {
		t.Run(testCase.name, func(t *testing.T) {
			walk := c.startWalk(t, oracle.Definition{Query: testCase.query, Sources: []string{testCase.name}, Order: testCase.order}, api.DefaultPageSize)
			walk.fetchRows(testCase.bookmarkOffset)
			c.applyChanges(t, index, testCase.change)
			warmWalk := *walk // It resumes on the nodes that served the walk, before their restart.
			warmWalk.fetchRows(testCase.bookmarkOffset + api.DefaultPageSize)
			t.Parallel() // All walks have reached their bookmarks before any count starts.
			roundTripCount := walk.countRoundTrips(c.Sources[index].Admin, totalOverlapDelay/time.Duration(testCase.maxRoundTrips))
			t.Logf("%d round trips", roundTripCount)
			assert.LessOrEqual(t, roundTripCount, testCase.maxRoundTrips)
			require.NoError(t, c.Sources[index].Admin.SetFaults(t.Context()))
			walk.fetchRows(testCase.bookmarkOffset + api.DefaultPageSize)
		})
	}
	// The parallel subtests continue after this. A node adapts its window to the latencies of the walks, which depend on the machine's load.
	c.restartEngines(t)
}

// buildAddressQuery returns 100 addresses of about 28 characters, and one to which the generated mail is sent.
func buildAddressQuery(prefix string) string {
	random := rand.New(rand.NewPCG(1, 1))
	drawName := func() string { return dataset.Custodians[random.IntN(len(dataset.Custodians))] }
	terms := []string{prefix + "alice@example.com"}
	for len(terms) < 100 {
		terms = append(terms, fmt.Sprintf("%s%s.%sson@%s-ltd.example", prefix, drawName(), drawName(), drawName()))
	}
	return strings.Join(terms, " OR ")
}

func TestSixtySeekableSourcesFitUndeferredWithAnyCursor(t *testing.T) {
	c := startCluster(t, `
defaults: {kind: mail, row_count: 150, max_page_size: 20, cursor_bytes: 150}
overrides: [{every: 7, set: {cursor_bytes: 1000}}]
`)
	for _, order := range allOrders {
		for name, query := range map[string]string{"all": "*", "recipients": buildAddressQuery("to:"), "addresses": buildAddressQuery("")} {
			t.Run(fmt.Sprint(name, " ", order), func(t *testing.T) {
				walk := c.startWalk(t, oracle.Definition{Query: query, Order: order}, 333)
				for !walk.isAtEnd {
					reply := walk.fetchPage()
					require.Nil(t, reply.Problem)
					require.Empty(t, reply.Page.DeferredSources)
				}
				assert.Greater(t, walk.state.RowOffset, int64(1000))
			})
		}
	}
}

func TestCursorThatLeadsBackAmongSixtySourcesRepeatsNoRow(t *testing.T) {
	c := startCluster(t, `{defaults: {row_count: 1200, mean_row_bytes: 250, sortable: false, max_page_size: 100, cursor_bytes: 24}}`)
	bookmark := c.startWalk(t, oracle.Definition{Query: "*"}, 500)
	bookmark.fetchRows(60 * 1000)
	for index, rowCount := range []int{5, 30, 700} {
		t.Run(fmt.Sprint(rowCount, " rows"), func(t *testing.T) {
			walk, source := *bookmark, c.Sources[index]
			walk.t, walk.faultySources = t, []string{source.Name}
			require.NoError(t, source.Admin.SetFaults(t.Context(), admin.Fault{Kind: admin.FaultStepBack, Count: rowCount}))
			defer source.Admin.SetFaults(t.Context()) //nolint:errcheck // Only a failed subtest leaves the fault set.
			for !walk.isAtEnd {
				if problem := walk.fetchPage().Problem; problem != nil {
					requireOnlyFailure(t, problem.Sources, source.Name, api.SourceCursorLoop, api.SourceChanged)
					break
				}
			}
			require.NoError(t, source.Admin.SetFaults(t.Context()))
			walk.finishAfterRecovery()
		})
	}
}
