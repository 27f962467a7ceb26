package gateway_test

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/connector/registry"
	"github.com/fedsearch/fedsearch/internal/engine/site"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/sim/admin"
	"github.com/fedsearch/fedsearch/internal/sim/federation"
	"github.com/fedsearch/fedsearch/internal/sim/link"
	"github.com/fedsearch/fedsearch/internal/sim/simsource"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
)

// sourceKinds has one source for each form of the gateway's cursor, and for each way in which replies are cut.
var sourceKinds = map[string]struct {
	settings federation.Settings
	keys     string
}{
	"opaque":  {federation.Settings{"short_page_fraction": 0.3, "empty_page_fraction": 0.1}, ""},
	"ordered": {federation.Settings{}, "ordered_by: id\n"},
	"fixed":   {federation.Settings{"fixed_page_size": true}, "fixed_page_size: true\n"},
	"offset":  {federation.Settings{"cursor_style": "offset"}, "cursor_type: offset\n"},
	"keyset":  {federation.Settings{}, "cursor_type: keyset\n"},
}

// forEachSourceKind runs test on the named kinds, with pages of 40 rows and simulator settings that extend shared.
func forEachSourceKind(t *testing.T, names []string, shared federation.Settings, fields string, test func(t *testing.T, entry string)) {
	for _, name := range names {
		kind := sourceKinds[name]
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			settings := federation.Settings{"max_page_size": 40, "sortable": true}
			maps.Copy(settings, shared)
			maps.Copy(settings, kind.settings)
			test(t, serveLocalSource(t, newSimulator(t, settings), kind.keys+"max_page_size: 40\nsortable: true\ncount: true\n"+fields))
		})
	}
}

func TestConformance(t *testing.T) {
	skipIfShort(t)
	var lines strings.Builder
	for _, document := range conformance.ListDocuments() {
		lines.WriteString(document.FormatJSON() + "\n")
	}
	settings := federation.Settings{
		"records_file": writeFile(t, "rows.jsonl", lines.String()),
		"fields":       map[string]string{"title": "text", "body": "text", "custodian": "keyword", "tags": "keyword", "amount": "number", "time": "time"},
	}
	fields := strings.ReplaceAll(conformance.FieldsYAML, "keyword}", "keyword, pushdown: exact}")
	forEachSourceKind(t, []string{"opaque", "keyset"}, settings, fields, func(t *testing.T, entry string) {
		conformance.Run(t, conformance.NewSubject(t, registry.Open, entry))
	})
}

func TestWalkHasTheRowsOfADirectWalk(t *testing.T) {
	forEachSourceKind(t, slices.Collect(maps.Keys(sourceKinds)), federation.Settings{"row_count": 1200, "missing_time_fraction": 0.05}, mailFields, func(t *testing.T, entry string) {
		direct, indirect := newEngine(t, entry), newEngine(t, startGateway(t, "max_scan_requests: 4", entry).entry)
		for _, order := range []api.Order{api.OrderInterleave, api.OrderNewest, api.OrderOldest} {
			for _, text := range []string{"zebra", "otter", "heron"} {
				expected := newWalk(direct, text, order, 1000).readRows(t, math.MaxInt)
				require.NotEmpty(t, expected)
				assert.Equal(t, expected, newWalk(indirect, text, order, len(expected)/9+1).readRows(t, math.MaxInt), "%s, %s", text, order)
			}
		}
	})
}

func TestOrderDependsOnNeitherPageSizeNorReplySize(t *testing.T) {
	var expected []string
	entry := serveLocalSource(t, newSimulator(t, federation.Settings{"row_count": 8000}), mailFields)
	for pageSize, keys := range map[int]string{1: "max_scan_requests: 4", 7: "", 1000: "max_scan_requests: 100"} {
		remote := startGateway(t, keys, entry).entry
		rows := newWalk(newEngine(t, remote, remote+"max_page_size: 5"), "zebra", "", pageSize).readRows(t, math.MaxInt)
		if expected == nil {
			expected = rows
		}
		assert.Equal(t, expected, rows, "page size %d", pageSize)
	}
}

func TestSourceWithoutMatchHoldsUpNoOther(t *testing.T) {
	var requestCount atomic.Int64
	simulator := newSimulator(t, federation.Settings{"max_page_size": 100})
	matchless := serveLocalSource(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		requestCount.Add(1)
		simulator.ServeHTTP(writer, request)
	}), "fields: {custodian: {type: text}}")
	current := newWalk(newEngine(t, startGateway(t, "", matchless).entry, serveLocalSource(t, simulator, mailFields)), "heron", "", 50)
	assert.GreaterOrEqual(t, len(current.readRows(t, 250)), 250)
	assert.Equal(t, 5, current.pageCount, "every page is full")
	assert.Less(t, requestCount.Load(), int64(2*600), "of the million pages that the source has, each read twice for its overlap")
}

func TestSparsePageMovesAHundredthOfTheBytes(t *testing.T) {
	simulator, directLink := newSimulator(t, federation.Settings{}), listen(t, link.Settings{Off: true})
	keys := "max_page_size: 1000\n" + mailFields
	remote := startGateway(t, "", serveLocalSource(t, simulator, keys))
	expected := newWalk(newEngine(t, serveSource(t, simulator, directLink, keys)), "zebra", "", 50).readRows(t, 150)
	assert.Equal(t, expected[:150], newWalk(newEngine(t, remote.entry+"compression: off"), "zebra", "", 50).readRows(t, 150)[:150])
	assert.Greater(t, directLink.WrittenBytes.Load(), 100*remote.link.WrittenBytes.Load())
}

func TestRowsThatDoNotMatchStayAtTheSite(t *testing.T) {
	var lines strings.Builder
	for index := range 100 {
		fmt.Fprintf(&lines, `{"id":"secret-%d","text":"secret"}`+"\n", index)
	}
	settings := federation.Settings{"records_file": writeFile(t, "rows.jsonl", lines.String()), "fields": map[string]string{"text": "text"}}
	remote := startGateway(t, "", serveLocalSource(t, newSimulator(t, settings), mailFields))
	body := encodeSiteRequest("mail", 50, func(request *site.Request) {
		request.Streams[0].Conditions = query.NewFilter(query.Predicate{Field: "text", Type: query.Text, Operator: query.OpMatch, Value: "unicorn"})
	})
	reply := sendRequest(remote, http.MethodPost, "http://localhost/_site", body, "").Body
	assert.NotContains(t, reply.String(), "secret")
	batch := readFrames(t, body, reply)[0].Batch
	assert.GreaterOrEqual(t, batch.RowCount, 50)
	assert.Empty(t, batch.Matches)
}

func TestFailuresKeepTheirCode(t *testing.T) {
	for _, test := range []struct {
		fault    admin.Fault
		expected api.SourceCode
	}{
		{admin.Fault{Kind: admin.FaultSlow}, api.SourceTimeout},
		{admin.Fault{Kind: admin.FaultServerError}, api.SourceUnreachable},
		{admin.Fault{Kind: admin.FaultRateLimited, Delay: time.Hour}, api.SourceRateLimited},
		{admin.Fault{Kind: admin.FaultOverlongPage}, api.SourceOverlongPage},
		{admin.Fault{Kind: admin.FaultMalformedBody}, api.SourceInvalidResponse},
		{admin.Fault{Kind: admin.FaultRepeatedCursor}, api.SourceCursorLoop},
		{admin.Fault{Kind: admin.FaultFirstPage}, api.SourceCursorLoop},
		{admin.Fault{Kind: admin.FaultCycle}, api.SourceCursorLoop},
		{admin.Fault{Kind: admin.FaultEmptyCycle}, api.SourceCursorLoop},
	} {
		t.Run(string(test.fault.Kind), func(t *testing.T) {
			t.Parallel()
			simulator := newSimulator(t, federation.Settings{})
			current := newWalk(newEngine(t, startGateway(t, "source_timeout: 2s", serveLocalSource(t, simulator, mailFields)).entry), "*", "", 10)
			current.readRows(t, 30)
			require.NoError(t, simulator.SetFaults(test.fault))
			var err error
			for err == nil && current.pageCount < 200 {
				err = current.readPage(t.Context())
			}
			var problem *api.Problem
			require.ErrorAs(t, err, &problem)
			assert.Equal(t, test.expected, problem.Sources[0].Code, problem.Sources[0].Detail)
			assert.Len(t, slices.Compact(slices.Sorted(slices.Values(current.rows))), len(current.rows), "no row is repeated")
		})
	}
}

func TestPositionSurvivesExpiryAndMovedRows(t *testing.T) {
	for name, test := range map[string]struct {
		kind  string
		fault admin.Fault
	}{
		"expiry":    {"opaque", admin.Fault{Kind: admin.FaultExpiredCursors}},
		"deletion":  {"offset", admin.Fault{Kind: admin.FaultDeletedRows, Rows: []int{3, 4}}},
		"insertion": {"offset", admin.Fault{Kind: admin.FaultInsertedRows, Rows: []int{3}}},
	} {
		t.Run(name, func(t *testing.T) {
			simulator := newSimulator(t, sourceKinds[test.kind].settings)
			node := newEngine(t, startGateway(t, "max_scan_requests: 4", serveLocalSource(t, simulator, sourceKinds[test.kind].keys+mailFields)).entry)
			expected := newWalk(node, "otter", "", 50).readRows(t, 200)[:200]
			current := newWalk(node, "otter", "", 50)
			current.readRows(t, 100)
			require.NoError(t, simulator.SetFaults(test.fault))
			assert.Equal(t, expected, current.readRows(t, 200)[:200])
		})
	}
}

func TestExpiredBookmarkGivesItsOriginalPage(t *testing.T) {
	var simulators []*simsource.Server
	var entries []string
	for range 2 {
		simulator := newSimulator(t, federation.Settings{"row_count": 20_000, "max_page_size": 20})
		simulators = append(simulators, simulator)
		entries = append(entries, startGateway(t, "max_scan_requests: 4", serveLocalSource(t, simulator, "max_page_size: 20\n"+mailFields)).entry)
	}
	current := newWalk(newEngine(t, entries...), "*", "", 1000)
	current.readRows(t, 8000)
	current.request.PageSize = new(50)
	resumed := *current
	resumed.rows = nil
	require.NoError(t, current.readPage(t.Context()))
	for _, simulator := range simulators {
		require.NoError(t, simulator.SetFaults(admin.Fault{Kind: admin.FaultExpiredCursors}))
	}
	require.NoError(t, resumed.readPage(t.Context()))
	require.Equal(t, api.StopRecovering, resumed.stopReason)
	for resumed.stopReason == api.StopRecovering {
		require.NoError(t, resumed.readPage(t.Context()))
	}
	assert.Equal(t, current.rows[8000:], resumed.rows)
	assert.LessOrEqual(t, resumed.pageCount-current.pageCount, 6, "each source takes 50 replies, and both replay side by side")
}

// The source's replies are shorter than the gateway's, so its cycles begin anywhere inside those.
func TestCycleInsideAReplyRepeatsNoRow(t *testing.T) {
	for _, pageSize := range []int{7, 23, 50} {
		simulator := newSimulator(t, federation.Settings{"row_count": 400, "max_page_size": 10, "fixed_page_size": true, "mint_cursors": true})
		node := newEngine(t, startGateway(t, "", serveLocalSource(t, simulator, "max_page_size: 10\nfixed_page_size: true\n"+mailFields)).entry)
		expected := newWalk(node, "*", "", 1000).readRows(t, 400)
		current := newWalk(node, "*", "", pageSize)
		current.readRows(t, 100)
		require.NoError(t, simulator.SetFaults(admin.Fault{Kind: admin.FaultCycle, Count: 9})) // From row 180 back to row 90.
		var err error
		for err == nil && len(current.rows) <= 180 {
			err = current.readPage(t.Context())
		}
		require.ErrorContains(t, err, string(api.SourceCursorLoop), "pages of %d", pageSize)
		require.NoError(t, simulator.SetFaults())
		assert.Equal(t, expected, current.readRows(t, 400))
	}
}

func TestLostPositionIsReported(t *testing.T) {
	simulator := newSimulator(t, federation.Settings{"cursor_style": "offset", "row_count": 50})
	entry := serveLocalSource(t, simulator, mailFields)
	connector := openConnector(t, startGateway(t, "", entry+"cursor_type: offset").entry)
	_, next, err := conformance.FetchRows(t.Context(), connector, source.PageRequest{Limit: 10})
	require.NoError(t, err)
	resumed := source.PageRequest{Cursor: next}

	conformance.RequireFailure(t, openConnector(t, startGateway(t, "", entry).entry), resumed, api.SourceReconfigured, "a gateway has other settings")
	require.NoError(t, simulator.SetFaults(admin.Fault{Kind: admin.FaultDeletedRows, Rows: []int{2, 3, 4, 5, 6, 7, 8, 9}}))
	conformance.RequireFailure(t, connector, resumed, api.SourceChanged, "row 10")

	alwaysExpired := serveLocalSource(t, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusGone) }), "")
	conformance.RequireFailure(t, openConnector(t, startGateway(t, "", alwaysExpired).entry), source.PageRequest{}, api.SourceCursorExpired, "recovered")
}

func TestCount(t *testing.T) {
	fields := "count: true\nmax_page_size: 1000\n" + strings.Replace(mailFields, "keyword", "keyword, pushdown: exact", 1)
	countRows := func(rowCount int, keys, text string) (api.HitCount, error) {
		connector := openConnector(t, startGateway(t, "", serveLocalSource(t, newSimulator(t, federation.Settings{"row_count": rowCount}), keys)).entry)
		return connector.(source.Counter).CountRows(t.Context(), conformance.NewRequest(t, connector, text).Filter)
	}
	count, err := countRows(64_000, fields, "*")
	require.NoError(t, err)
	assert.Equal(t, api.HitCount{Count: 64_000, Exact: true}, count)

	count, err = countRows(64_000, fields, "otter")
	require.NoError(t, err)
	assert.False(t, count.Exact)
	assert.InEpsilon(t, 3200, count.Count, 0.25)

	count, err = countRows(300, mailFields, "NOT unicorn")
	require.NoError(t, err)
	assert.Equal(t, api.HitCount{Count: 300, Exact: true}, count)

	_, err = countRows(64_000, mailFields, "otter")
	assert.ErrorIs(t, err, errors.ErrUnsupported)
}
