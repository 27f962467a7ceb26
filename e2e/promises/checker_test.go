package promises

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/sim/federation"
)

// sampleHistory is a correct record of one walk in three pages, with a bookmark, a previous page and a count.
type sampleHistory struct {
	first, second, last, bookmark, previous, count *exchange
	// deleted left the source before the walk.
	deleted      *row
	keyRotations []interval
}

func buildSampleHistory() *sampleHistory {
	const pageSize = initialRowCount / 3
	random := rand.New(rand.NewPCG(1, 0))
	walked := drawSource(random, 0)
	h := &sampleHistory{deleted: walked.current.byTime[0]}
	walked.applyChange(random, func(t *transaction) {
		t.deleteRows([]*row{h.deleted})
		t.insertRow(t.drawTime())
	})
	rows := walked.current.byTime
	servePage := func(page exchange, rowOffset int) *exchange {
		page.recordStart()
		page.recordEnd()
		page.info = api.PageInfo{
			PageToken: fmt.Sprint("page ", rowOffset), NextPageToken: fmt.Sprint("next ", rowOffset), PreviousPageToken: fmt.Sprint("previous ", rowOffset),
			RowOffset: int64(rowOffset), StopReason: api.StopPageFull, Complete: true,
		}
		for _, served := range rows[rowOffset : rowOffset+pageSize] {
			page.rows = append(page.rows, deliveredRow{row: served})
		}
		return &page
	}
	all := &search{queries[0], api.OrderOldest, []*source{walked}}
	h.first = servePage(exchange{search: all, move: moveFirst, request: api.SearchRequest{PageSize: new(pageSize)}}, 0)
	h.second = servePage(h.first.follow(moveNext), pageSize)
	h.bookmark = servePage(h.second.follow(moveBookmark), pageSize)
	h.last = servePage(h.bookmark.follow(moveNext), 2*pageSize)
	h.last.info.NextPageToken = ""
	h.previous = servePage(h.last.follow(movePrevious), pageSize)

	h.count = &exchange{search: all, counts: &api.Counts{
		Count: initialRowCount, CountsBySource: map[string]int64{walked.name: initialRowCount}, CountsByMonth: map[string]int64{},
	}}
	h.count.recordStart()
	h.count.recordEnd()
	for _, counted := range rows {
		if counted.time == 0 {
			h.count.counts.CountWithoutTime++
		} else {
			h.count.counts.CountsByMonth[counted.formatMonth()]++
		}
	}
	return h
}

// reorderTies changes the source during the request of page.
func (h *sampleHistory) reorderTies(page *exchange) {
	h.deleted.source.hasUnorderedTies = true
	h.deleted.source.applyChange(rand.New(rand.NewPCG(1, 0)), (*transaction).reorderTies)
	page.recordEnd()
}

func (h *sampleHistory) findViolations() map[promise][]string {
	c := newChecker()
	c.keyRotations = h.keyRotations
	c.checkHistory([]*exchange{h.first, h.second, h.bookmark, h.last, h.previous, h.count})
	return c.violations
}

func TestCheckerDetectsEachCorruptionOfAHistory(t *testing.T) {
	require.Empty(t, buildSampleHistory().findViolations())
	refuseCount := func(code api.ErrorCode, failures ...api.SourceFailure) func(*sampleHistory) {
		return func(h *sampleHistory) {
			h.count.counts = nil
			h.count.problem = &api.Problem{Code: code, Sources: failures}
		}
	}
	for _, testCase := range []struct {
		broken   promise
		expected string
		corrupt  func(*sampleHistory)
	}{
		{promiseSamePage, "the body differs", func(h *sampleHistory) { h.bookmark.bodyDigest++ }},
		{promiseExactlyOnce, "never delivered", func(h *sampleHistory) { h.bookmark.rows = h.bookmark.rows[1:] }},
		{promiseExactlyOnce, "never delivered", func(h *sampleHistory) { h.second.info.NextPageToken = "" }},
		{promiseExactlyOnce, "repeated without may_repeat", func(h *sampleHistory) { h.last.rows[0] = h.first.rows[0] }},
		{promiseExactlyOnce, "has may_repeat", func(h *sampleHistory) { h.last.rows[0].mayRepeat = true }},
		{promiseExactlyOnce, "lacks may_repeat", func(h *sampleHistory) { h.previous.rows[0].isLate = true }},
		{promiseExactlyOnce, "has may_repeat", func(h *sampleHistory) { h.previous.rows[0].isLate, h.previous.rows[0].mayRepeat = true, true }},
		{promiseExactlyOnce, "row_offset is", func(h *sampleHistory) { h.last.info.RowOffset++ }},
		{promiseExactlyOnce, "does not match", func(h *sampleHistory) { h.first.search.query = queries[1] }},
		{promiseExactlyOnce, "no selected source had", func(h *sampleHistory) {
			h.last.addRow(api.Row{Source: "s00", ID: "1", Fields: []byte(h.deleted.encoded)})
		}},
		{promiseExactlyOnce, "unverified_sources omits", func(h *sampleHistory) {
			h.first.search.order = api.OrderInterleave
			h.deleted.source.class = federation.ClassUnordered
		}},
		{promiseExactlyOnce, "without a documented cause", func(h *sampleHistory) {
			h.deleted.source.paging = pagingKeyset
			h.deleted.source.hasRowsWithoutTime = false
			h.last.info.UnverifiedSources = []string{"s00"}
		}},
		{promiseExactlyOnce, "never delivered", func(h *sampleHistory) { // The ties are unverified, but have not changed.
			h.deleted.source.hasUnorderedTies = true
			h.deleted.source.maxPageSize = 1
			h.first.info.UnverifiedSources = []string{"s00"}
			h.last.rows = h.last.rows[1:]
		}},
		{promiseExactlyOnce, "never delivered", func(h *sampleHistory) {
			h.reorderTies(h.last)
			h.deleted.source.maxPageSize = 1
			h.first.info.UnverifiedSources = []string{"s00"}
			h.last.rows = h.last.rows[1:]
		}},
		{promiseNamedFailure, "without a fault", func(h *sampleHistory) { // Insertions leave the anchor in the source.
			h.first.search.order = api.OrderInterleave
			h.deleted.source.class = federation.ClassUnordered
			h.deleted.source.applyChange(rand.New(rand.NewPCG(1, 0)), (*transaction).insertScatteredRows)
			*h.count = h.first.follow(moveNext)
			h.count.recordStart()
			h.count.recordEnd()
			refuseCount(api.CodeSourceFailed, api.SourceFailure{Source: "s00", Code: api.SourceChanged})(h)
		}},
		{promiseSamePage, "rows, row_offset or stop_reason differ", func(h *sampleHistory) {
			h.keyRotations = []interval{{end: time.Now().Add(time.Hour)}}
			slices.Reverse(h.bookmark.rows[:2])
		}},
		{promiseOrder, "not marked late", func(h *sampleHistory) { slices.Reverse(h.last.rows) }},
		{promiseOrder, "no page was incomplete", func(h *sampleHistory) { h.last.rows[0].isLate = true }},
		{promiseOrder, "another walk", func(h *sampleHistory) { slices.Reverse(h.bookmark.rows[:2]) }},
		{promisePreviousPage, "the unchanged rows are", func(h *sampleHistory) { h.previous.rows = h.first.rows }},
		{promisePreviousPage, "rows precede the page", func(h *sampleHistory) { h.previous.info.PreviousPageToken = "" }},
		{promiseExactCount, "all sources", func(h *sampleHistory) { h.count.counts.Count++ }},
		{promiseExactCount, "s00 is 0", func(h *sampleHistory) { clear(h.count.counts.CountsBySource) }},
		{promiseKeptPosition, "valid request was refused", refuseCount(api.CodeInvalidToken)},
		{promiseKeptPosition, "valid request was refused", refuseCount(api.CodeOverloaded)},
		{promiseNoStoredRow, "not in its source", func(h *sampleHistory) { h.first.rows[0].row = h.deleted }},
		{promiseNoStoredRow, "outside its rows", func(h *sampleHistory) { h.count.problem = api.NewProblem(api.CodeOverloaded, "%s", h.deleted.text) }},
		{promiseTokenLength, "4000 characters", func(h *sampleHistory) { h.last.info.PreviousPageToken = strings.Repeat("a", 4000) }},
		{promiseNamedFailure, "complete is false", func(h *sampleHistory) { h.last.info.Complete = false }},
		{promiseNamedFailure, "names no source", refuseCount(api.CodeSourceFailed)},
		{promiseNamedFailure, "without a fault", refuseCount(api.CodeSourceFailed, api.SourceFailure{Source: "s00", Code: api.SourceUnreachable})},
		{promiseNamedFailure, "without a fault", refuseCount(api.CodeSourceFailed, api.SourceFailure{Source: "s00", Code: api.SourceChanged})},
		{promiseNamedFailure, "without a fault", func(h *sampleHistory) {
			h.deleted.source.recordOutage(time.Time{}, api.SourceTimeout)
			refuseCount(api.CodeSourceFailed, api.SourceFailure{Source: "s00", Code: api.SourceCursorLoop})(h)
		}},
		{promiseNamedFailure, "without a fault", func(h *sampleHistory) {
			h.deleted.source.limits.MaxConcurrency = 1
			h.count.end = h.count.start
			refuseCount(api.CodeSourceFailed, api.SourceFailure{Source: "s00", Code: api.SourceRateLimited})(h)
		}},
	} {
		history := buildSampleHistory()
		testCase.corrupt(history)
		assert.Contains(t, strings.Join(history.findViolations()[testCase.broken], "\n"), testCase.expected)
	}
}

func TestEarlierTimeoutExplainsAShortTimeoutUntilItsSourceDeliversARow(t *testing.T) {
	h := buildSampleHistory()
	short := api.SourceFailure{Source: "s00", Code: api.SourceTimeout, Detail: "the source was silent for 104ms"}
	full := api.SourceFailure{Source: "s00", Code: api.SourceTimeout, Detail: "the source was silent for " + sourceTimeout.String()}
	h.first.info.UnavailableSources = []api.SourceFailure{full}
	assert.True(t, h.bookmark.followsTimeout(short), "on the next page")
	assert.False(t, h.last.followsTimeout(short), "after a page with rows of the source")
	h.second.rows, h.bookmark.rows = nil, nil
	assert.True(t, h.last.followsTimeout(short), "after a page without rows of the source")
	assert.False(t, h.last.followsTimeout(full), "a full timeout after a complete page")
	h.first.info.UnavailableSources = nil
	assert.False(t, h.last.followsTimeout(short), "without an earlier timeout")
}

func TestCheckerDetectsExceededLimits(t *testing.T) {
	const latency = 80 * time.Millisecond
	// Either limit allows one request every 20 ms.
	for _, declared := range []limits{{RequestsPerSecond: 50}, {MaxConcurrency: 4}} {
		for requestsPerLatency, isExceeded := range map[int]bool{4: false, 5: true} {
			limited := &source{sourceSettings: sourceSettings{limits: declared, latency: latency}}
			for index := range 400 {
				start := time.Unix(0, 0).Add(latency * time.Duration(index) / time.Duration(requestsPerLatency))
				limited.requests = append(limited.requests, sourceRequest{interval{start, start.Add(latency)}, index%2 == 0})
			}
			c := newChecker()
			c.checkSourceRequests(limited)
			assert.Equal(t, isExceeded, len(c.violations[promiseLimits]) > 0, "%+v", declared)
		}
	}
}

func TestCheckerDetectsContentInALog(t *testing.T) {
	for _, secret := range []string{buildSampleHistory().deleted.text, fmt.Sprintf(cursorFormat, 1, 2, 3), strings.Repeat("Ab_-9", 20)} {
		c := newChecker()
		c.checkOutput("log", fmt.Appendf(nil, `{"detail":%q}`, secret))
		assert.Len(t, c.violations[promiseNoStoredRow], 1, secret)
	}
}
