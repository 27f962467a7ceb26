package e2e

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/sim/admin"
	"github.com/fedsearch/fedsearch/internal/sim/workload/oracle"
)

// faultCase gives one source of its own to a subtest.
type faultCase struct {
	name string
	// settings holds the source's keys in the federation file.
	settings      string
	fault         admin.Fault
	expectedCodes []api.SourceCode
}

// runFaultCases calls test for each case in parallel, with a walk that is some pages into that case's source and a
// healthy one. The fault is active. A source is read by its cursors unless the case makes it sortable.
func runFaultCases(t *testing.T, cases []faultCase, test func(*testing.T, faultCase, *walker, *admin.Client)) {
	t.Helper()
	spec := "engine: {source_timeout: 3s}\ndefaults: {row_count: 1100, sortable: false}\nsources:\n  - {name: healthy, row_count: 100}\n"
	for _, testCase := range cases {
		spec += fmt.Sprintf("  - {name: %s, %s}\n", testCase.name, testCase.settings)
	}
	c := startCluster(t, spec)
	for index, testCase := range cases {
		t.Run(testCase.name, func(t *testing.T) {
			t.Parallel()
			walk := c.startWalk(t, oracle.Definition{Query: "*", Sources: []string{"healthy", testCase.name}}, 17)
			walk.fetchPages(3)
			source := c.Sources[index+1].Admin
			require.NoError(t, source.SetFaults(t.Context(), testCase.fault))
			walk.faultySources = []string{testCase.name}
			test(t, testCase, walk, source)
		})
	}
}

func listMisbehaviors() []faultCase {
	const smallPages = "fixed_page_size: true, max_page_size: 10"
	var (
		timeout     = []api.SourceCode{api.SourceTimeout}
		unreachable = []api.SourceCode{api.SourceUnreachable}
		invalid     = []api.SourceCode{api.SourceInvalidResponse}
		overlong    = []api.SourceCode{api.SourceOverlongPage}
		loop        = []api.SourceCode{api.SourceCursorLoop}
	)
	return []faultCase{
		{"slow", "", admin.Fault{Kind: admin.FaultSlow}, timeout},
		{"drip", "", admin.Fault{Kind: admin.FaultDrip}, timeout},
		{"unreachable", "", admin.Fault{Kind: admin.FaultUnreachable}, unreachable},
		{"unreachable-http2", "http2: true", admin.Fault{Kind: admin.FaultUnreachable}, unreachable},
		{"server-error", "", admin.Fault{Kind: admin.FaultServerError}, unreachable},
		{"rate-limited", "", admin.Fault{Kind: admin.FaultRateLimited, Delay: 2 * time.Second}, []api.SourceCode{api.SourceRateLimited}},
		{"cut-body", "", admin.Fault{Kind: admin.FaultCutBody}, invalid},
		{"malformed-body", "", admin.Fault{Kind: admin.FaultMalformedBody}, invalid},
		{"missing-id", "", admin.Fault{Kind: admin.FaultMissingID}, invalid},
		{"one-row-too-many", "", admin.Fault{Kind: admin.FaultOverlongPage}, overlong},
		{"huge-body", "", admin.Fault{Kind: admin.FaultHugeBody}, overlong},
		{"gzip-bomb", "", admin.Fault{Kind: admin.FaultGzipBomb}, overlong},
		{"long-cursor", "", admin.Fault{Kind: admin.FaultLongCursor}, []api.SourceCode{api.SourceOverlongPage, api.SourceInvalidResponse}},
		{"offset-skip", "cursor_style: offset", admin.Fault{Kind: admin.FaultOffsetSkip}, invalid},
		{"repeated-cursor", "", admin.Fault{Kind: admin.FaultRepeatedCursor}, loop},
		{"cycle-2", smallPages, admin.Fault{Kind: admin.FaultCycle, Count: 2}, loop},
		{"cycle-2-any-limit", "mint_cursors: true", admin.Fault{Kind: admin.FaultCycle, Count: 2}, loop},
		{"cycle-3", smallPages, admin.Fault{Kind: admin.FaultCycle, Count: 3}, loop},
		{"cycle-50", smallPages + ", mint_cursors: true", admin.Fault{Kind: admin.FaultCycle, Count: 50}, loop},
		{"cycle-3-ordered", smallPages + ", ordered_by_id: true", admin.Fault{Kind: admin.FaultCycle, Count: 3}, loop},
		{"cycle-50-ordered", smallPages + ", ordered_by_id: true, mint_cursors: true", admin.Fault{Kind: admin.FaultCycle, Count: 50}, loop},
		{"cycle-50-run-ahead", smallPages + ", engine: {loop_guard: run_ahead}", admin.Fault{Kind: admin.FaultCycle, Count: 50}, loop},
		{"first-page", "mint_cursors: true", admin.Fault{Kind: admin.FaultFirstPage}, loop},
		{"empty-cursor", "", admin.Fault{Kind: admin.FaultEmptyCursor}, loop},
		{"empty-cycle", "", admin.Fault{Kind: admin.FaultEmptyCycle, Count: 5}, loop},
	}
}

func TestMisbehavingSourceIsNamedAndTheWalkIsWholeAfterRecovery(t *testing.T) {
	runFaultCases(t, listMisbehaviors(), func(t *testing.T, testCase faultCase, walk *walker, source *admin.Client) {
		problem := walk.fetchUntilRefused()
		require.Equal(t, api.CodeSourceFailed, problem.Code, problem.Detail)
		requireOnlyFailure(t, problem.Sources, testCase.name, testCase.expectedCodes...)
		require.NoError(t, source.SetFaults(t.Context()))
		walk.finishAfterRecovery()
	})
}

// A seekable source may be read without its cursors, and their faults then do no harm.
func TestMisbehavingSeekableSourceIsNamedOrHarmless(t *testing.T) {
	cases := listMisbehaviors()
	for index := range cases {
		cases[index].settings = "sortable: true, " + cases[index].settings
	}
	runFaultCases(t, cases, func(t *testing.T, testCase faultCase, walk *walker, source *admin.Client) {
		for !walk.isAtEnd {
			if problem := walk.fetchPage().Problem; problem != nil {
				requireOnlyFailure(t, problem.Sources, testCase.name, testCase.expectedCodes...)
				break
			}
		}
		require.NoError(t, source.SetFaults(t.Context()))
		walk.finishAfterRecovery()
	})
}

func TestLegalSourceBehaviorDoesNotInterruptAWalk(t *testing.T) {
	expiry := admin.Fault{Kind: admin.FaultExpiredCursors}
	runFaultCases(t, []faultCase{
		{name: "empty-pages", settings: "row_count: 50", fault: admin.Fault{Kind: admin.FaultEmptyPages, Count: 1200}},
		{name: "expired-cursor", fault: expiry},
		{name: "expired-cursor-ordered", settings: "ordered_by_id: true", fault: expiry},
		{name: "expired-cursor-fixed-pages", settings: "fixed_page_size: true, max_page_size: 7", fault: expiry},
	}, func(_ *testing.T, _ faultCase, walk *walker, _ *admin.Client) {
		walk.fetchRemainingPages()
	})
}

// The edited rows were already delivered, so the oracle's remaining rows are still the right ones.
func TestEditBeforeAPositionContinuesExactlyOrSaysSourceChanged(t *testing.T) {
	var cases []faultCase
	for name, settings := range map[string]string{"mid-page": "fixed_page_size: true, max_page_size: 100", "offset": "cursor_style: offset"} {
		cases = append(cases,
			faultCase{name: name + "-insertion", settings: settings, fault: admin.Fault{Kind: admin.FaultInsertedRows, Rows: []int{2, 5}}},
			faultCase{name: name + "-deletion", settings: settings, fault: admin.Fault{Kind: admin.FaultDeletedRows, Rows: []int{3}}},
		)
	}
	runFaultCases(t, cases, func(t *testing.T, testCase faultCase, walk *walker, _ *admin.Client) {
		for !walk.isAtEnd {
			if problem := walk.fetchPage().Problem; problem != nil {
				requireOnlyFailure(t, problem.Sources, testCase.name, api.SourceChanged)
				return
			}
		}
	})
}

func TestIncompleteWalkKeepsThePositionOfASourceThatIsDown(t *testing.T) {
	c := startCluster(t, `{source_count: 3, defaults: {row_count: 200}}`)
	var walks []*walker
	for _, order := range allOrders {
		walk := c.startWalk(t, oracle.Definition{Query: "*", Order: order}, 25)
		walk.allowIncomplete = true
		walk.fetchPages(2)
		walks = append(walks, walk)
	}
	require.NoError(t, c.Sources[1].Kill())
	for _, walk := range walks {
		walk.faultySources = []string{c.Sources[1].Name}
		page := walk.fetchPage().Page
		for require.NotNil(t, page); page.StopReason != api.StopUnavailable; require.NotNil(t, page) {
			page = walk.fetchPage().Page
		}
		requireOnlyFailure(t, page.UnavailableSources, "tickets-01", api.SourceUnreachable)
		assert.False(t, walk.isAtEnd)
		c.search(t, 0, api.SearchRequest{PageToken: walk.token}).decodeProblem(t, http.StatusBadGateway, api.CodeSourceFailed)
	}
	c.startWalk(t, oracle.Definition{Query: "*", Sources: []string{"mail-00", "documents-02"}}, 50).fetchRemainingPages()

	require.NoError(t, c.Sources[1].Restart(t.Context()))
	for _, walk := range walks {
		walk.finishAfterRecovery()
		assert.Equal(t, int64(600), walk.state.RowOffset)
	}
}
