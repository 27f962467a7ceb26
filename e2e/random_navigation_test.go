package e2e

import (
	"bytes"
	"encoding/json"
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/sim/federation"
)

func TestRandomSourcesAreCountedAndPagedBackwards(t *testing.T) { navigateRandomSeeds(t, 40, false) }

func TestRandomSourcesBehindAGatewayAreCountedAndPagedBackwards(t *testing.T) {
	navigateRandomSeeds(t, 20, true)
}

func navigateRandomSeeds(t *testing.T, seedCount uint64, hasGateway bool) {
	walkRandomSeeds(t, seedCount, hasGateway, func(t *testing.T, c *testCluster, sources []*changingSource, random *rand.Rand) {
		t.Helper()
		walk := startChangingWalk(t, c, sources, random)
		if !slices.ContainsFunc(sources, func(source *changingSource) bool { return !source.settings.Sortable }) {
			definition := walk.search.Definition
			definition.Order = drawOne(random, api.OrderNewest, api.OrderOldest)
			walk = (&testCluster{Cluster: c.Cluster, oracle: walk.oracle}).startWalk(t, definition, 0)
			t.Log(definition.Order)
		}
		walk.pageSize = api.MaxPageSize
		n := &navigator{t: t, cluster: c, request: *walk.buildRequest(), random: random}
		for !walk.isAtEnd {
			n.expected = append(n.expected, c.search(t, 0, *walk.buildRequest()).decodePage(t).Rows...)
			walk.fetchPages(1)
		}
		n.checkCount()
		isSeekable := !slices.ContainsFunc(sources, func(source *changingSource) bool { return source.settings.GetClass() != federation.ClassSeekable })
		if n.request.Order != api.OrderInterleave && isSeekable && len(n.expected) > 0 {
			n.checkMoves(n.request, 0)
			n.checkStartTime()
		}
	})
}

// navigator compares other ways through a search with expected, the rows of a walk that the oracle has checked.
type navigator struct {
	t        *testing.T
	cluster  *testCluster
	request  api.SearchRequest
	expected []api.Row
	random   *rand.Rand
}

// getRowTime returns the zero time for a row without one.
func getRowTime(row api.Row) time.Time { return gjson.GetBytes(row.Fields, "time").Time() }

func (n *navigator) checkCount() {
	n.t.Helper()
	bySource, byMonth := map[string]int64{}, map[string]int64{}
	for _, name := range n.request.Sources {
		bySource[name] = 0
	}
	for _, row := range n.expected {
		if bySource[row.Source]++; !getRowTime(row).IsZero() {
			byMonth[getRowTime(row).Format("2006-01")]++
		}
	}
	reply := postJSON(n.t, n.cluster.Engines[1].GetURL()+"/v1/count", api.SearchRequest{Query: n.request.Query, Sources: n.request.Sources})
	require.Equal(n.t, http.StatusOK, reply.status, "%s", reply.body)
	lines := bytes.Split(bytes.TrimSpace(reply.body), []byte("\n"))
	var last api.CountLine
	require.NoError(n.t, json.Unmarshal(lines[len(lines)-1], &last))
	require.True(n.t, last.End, "%s", lines[len(lines)-1])
	require.Equal(n.t, []any{int64(len(n.expected)), bySource, byMonth}, []any{last.Count, last.CountsBySource, last.CountsByMonth}, "the counts")
}

func (n *navigator) checkStartTime() {
	n.t.Helper()
	startTime := getRowTime(n.expected[n.random.IntN(len(n.expected))])
	if startTime.IsZero() {
		return
	}
	request := n.request
	request.StartTime = startTime.Format(time.RFC3339Nano)
	n.checkMoves(request, slices.IndexFunc(n.expected, func(row api.Row) bool { return getRowTime(row).Equal(startTime) }))
}

// fetchPage follows recovering pages to the page that request asks for.
func (n *navigator) fetchPage(request api.SearchRequest) (reply response) {
	n.t.Helper()
	for range maxPageCount {
		reply = n.cluster.search(n.t, n.random.IntN(2), request)
		if gjson.GetBytes(reply.body, "stop_reason").Str != string(api.StopRecovering) {
			break
		}
		request = api.SearchRequest{PageToken: reply.decodePage(n.t).NextPageToken, PageSize: request.PageSize}
	}
	return reply
}

// checkMoves pages forwards and backwards at random. origin is the index in expected of row_offset 0.
func (n *navigator) checkMoves(request api.SearchRequest, origin int) {
	n.t.Helper()
	// A page must begin at edge after a move forwards, and end there after a move backwards.
	edge, isBackwards := origin, false
	for range 20 {
		request.PageSize = new(federation.DrawLogUniform(n.random, 1, 200))
		reply := n.fetchPage(request)
		page := reply.decodePage(n.t)
		start := origin + int(page.RowOffset)
		end := start + len(page.Rows)
		n.t.Logf("origin %d, backwards %t, size %d: rows %d to %d, %s %s", origin, isBackwards, *request.PageSize, start, end, page.StopReason, page.NoPreviousReason)
		require.True(n.t, isBackwards && end == edge || !isBackwards && start == edge, "the page does not meet index %d", edge)
		require.True(n.t, start >= 0 && end <= len(n.expected), "the page lies outside the %d rows", len(n.expected))
		require.True(n.t, slices.EqualFunc(n.expected[start:end], page.Rows, func(left, right api.Row) bool {
			return left.Source == right.Source && left.ID == right.ID && !right.Late && !right.MayRepeat
		}), "the rows differ from those of the walk")
		require.True(n.t, page.NextPageToken != "" || end == len(n.expected), "next_page_token is missing")
		require.True(n.t, page.PreviousPageToken != "" || start == 0 || page.NoPreviousReason != "", "previous_page_token is missing without a reason")
		isBackwards = page.PreviousPageToken != "" && (page.NextPageToken == "" || n.random.IntN(2) == 0)
		if request, edge = (api.SearchRequest{PageToken: page.NextPageToken}), end; isBackwards {
			request.PageToken, edge = page.PreviousPageToken, start
		}
		if request.PageToken == "" {
			return
		}
	}
}
