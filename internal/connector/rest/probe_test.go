package rest

import (
	"context"
	"net/http"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/source"
)

// probedAPI serves the first resultCap rows of each query, and flags its last reply.
type probedAPI struct {
	rowCount, resultCap int
	// tieCount is the number of rows at the end that share a time. They ascend by id in both orders.
	tieCount int
	// isRanked makes every order start with the newest row.
	isRanked bool
	// selectStatus, if set, returns the status of a failure, or 0.
	selectStatus func(*http.Request) int
	requestCount atomic.Int64
}

var probedParametersByPaging = map[string]string{
	"cursor, next: next": `offset: "{cursor}"`,
	"offset":             `offset: "{offset}"`,
	"keyset":             `offset: "{offset}", after: "{key}", from: "{time.from}", to: "{time.to}"`,
}

func (p *probedAPI) openConnector(t *testing.T, paging string) *connector {
	server := startAPI(t, func(writer http.ResponseWriter, request *http.Request) any {
		p.requestCount.Add(1)
		if p.selectStatus != nil {
			if status := p.selectStatus(request); status != 0 {
				writer.WriteHeader(status)
				return object{}
			}
		}
		rows := []object{}
		for id := readInteger(request, "after") + 1; id <= p.rowCount; id++ {
			seconds, maxSeconds := 1_700_000_000+min(id, p.rowCount+1-p.tieCount), readInteger(request, "to")
			if seconds >= readInteger(request, "from") && (maxSeconds == 0 || seconds <= maxSeconds) {
				rows = append(rows, object{"id": id, "time": seconds})
			}
		}
		if p.isRanked || request.FormValue("order") == "desc" {
			slices.SortStableFunc(rows, func(left, right object) int { return right["time"].(int) - left["time"].(int) })
		}
		if p.resultCap > 0 {
			rows = rows[:min(p.resultCap, len(rows))]
		}
		offset, limit := readInteger(request, "offset"), readInteger(request, "limit")
		return object{"rows": sliceWindow(rows, offset, limit), "more": offset+limit < len(rows), "next": strconv.Itoa(min(offset+limit, len(rows)))}
	})
	pushdown := "none"
	if paging == "keyset" {
		pushdown = "inexact"
	}
	return openConnector(t, server.url, `request: {query: {limit: "{limit}", order: "{order}", `+probedParametersByPaging[paging]+`}}
paging: {has_more: more, type: `+paging+`}
orders: {source: id, oldest: asc, newest: desc}
max_page_size: 30
response: {rows: rows, time_format: unix}
filter: {time_format: unix}
fields: {time: {type: time, pushdown: `+pushdown+`}}`).(*connector)
}

// requireWalk declares that opened has no result cap, walks it in order, expects expectedCount rows, and reports whether the list was unverified.
func requireWalk(t *testing.T, opened *connector, order source.Order, expectedCount int) (isUnverified bool) {
	t.Helper()
	request := source.PageRequest{Order: order, Limit: opened.capabilities.MaxPageSize, IsUnverified: &isUnverified}
	rows, err := walkRows(t, reopenDeclared(t, opened, "none"), request)
	require.NoError(t, err, "%s, %s", opened.Paging.Type, order)
	require.Len(t, rows, expectedCount, "%s, %s", opened.Paging.Type, order)
	return isUnverified
}

func failNewestOrder(status int) func(*http.Request) int {
	return func(request *http.Request) int {
		if request.FormValue("order") != "desc" {
			return 0
		}
		return status
	}
}

func TestRankingThatOverridesTheOrderIsNoResultCap(t *testing.T) {
	for _, paging := range []string{"offset", "cursor, next: next"} {
		for _, rowCount := range []int{20, 50, 170} {
			assert.False(t, requireWalk(t, (&probedAPI{rowCount: rowCount, isRanked: true}).openConnector(t, paging), source.OrderSource, rowCount))
		}
	}
}

func TestListEndsUnverifiedIfItsProbesAreForbidden(t *testing.T) {
	for _, paging := range []string{"offset", "cursor, next: next"} {
		mock := &probedAPI{rowCount: 170, selectStatus: failNewestOrder(http.StatusForbidden)}
		assert.True(t, requireWalk(t, mock.openConnector(t, paging), source.OrderOldest, 170))
	}
}

func TestTimeOrderEndsUnverifiedIfItsProbeFails(t *testing.T) {
	for _, status := range []int{http.StatusServiceUnavailable, http.StatusTooManyRequests} {
		mock := &probedAPI{rowCount: 160, tieCount: 20, selectStatus: failNewestOrder(status)}
		assert.True(t, requireWalk(t, mock.openConnector(t, "offset"), source.OrderOldest, 160))
	}
}

func TestProbeThatIsCancelledFailsItsReply(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	mock := &probedAPI{rowCount: 160, selectStatus: func(request *http.Request) int {
		if request.FormValue("order") == "desc" && ctx.Err() == nil {
			cancel()
			<-request.Context().Done()
		}
		return 0
	}}
	opened, isUnverified := mock.openConnector(t, "offset"), false
	request := source.PageRequest{Order: source.OrderOldest, Limit: 30, Cursor: source.NewCursor("155"), IsUnverified: &isUnverified}
	_, err := opened.readBatch(ctx, request)
	require.Error(t, err)
	_, err = opened.readBatch(t.Context(), request)
	require.NoError(t, err)
	assert.False(t, isUnverified)
}

// slowAdmissionMonitor stands for a request rate whose wait exceeds every deadline.
type slowAdmissionMonitor struct{ source.Monitor }

func (slowAdmissionMonitor) AdmitRequest(ctx context.Context) error {
	if _, hasDeadline := ctx.Deadline(); hasDeadline {
		return context.DeadlineExceeded
	}
	return nil
}

func TestProbeTimeoutExcludesTheWaitForAdmission(t *testing.T) {
	opened := (&probedAPI{rowCount: 170, resultCap: 100}).openConnector(t, "offset")
	opened.environment.Timeout = time.Hour
	ctx := source.WithMonitor(t.Context(), slowAdmissionMonitor{source.GetMonitor(t.Context())})
	_, err := opened.readBatch(ctx, source.PageRequest{Order: source.OrderOldest, Limit: 30, Cursor: source.NewCursor("90")})
	require.ErrorContains(t, err, "result cap")
}

func TestSmallResultCapLosesNoRow(t *testing.T) {
	t.Parallel()
	for paging := range probedParametersByPaging {
		for _, resultCap := range []int{10, 20, 25, 30, 37, 50, 99} {
			opened := (&probedAPI{rowCount: 170, resultCap: resultCap}).openConnector(t, paging)
			if paging != "keyset" {
				requireCapIsReported(t, opened, resultCap, append(timeOrders, source.OrderSource)...)
				continue
			}
			for _, order := range append(timeOrders, source.OrderSource) {
				rows, err := walkRows(t, opened, source.PageRequest{Order: order, Limit: opened.capabilities.MaxPageSize})
				if err != nil || len(rows) != 170 {
					assert.ErrorContains(t, err, "result cap", "%s, cap %d", order, resultCap)
				}
			}
		}
	}
}

func TestShortListIsServedWhetherOrNotItsProbesAre(t *testing.T) {
	for paging := range probedParametersByPaging {
		for _, order := range append(timeOrders, source.OrderSource) {
			for _, rowCount := range []int{10, 30, 35, 64} {
				assert.False(t, requireWalk(t, (&probedAPI{rowCount: rowCount, tieCount: 8}).openConnector(t, paging), order, rowCount))
			}
			for _, rowCount := range []int{5, 13, 20} {
				mock := &probedAPI{rowCount: rowCount}
				mock.selectStatus = func(*http.Request) int {
					if mock.requestCount.Load() > 1 {
						return http.StatusTooManyRequests
					}
					return 0
				}
				rows, err := walkRows(t, mock.openConnector(t, paging), source.PageRequest{Order: order})
				require.NoError(t, err)
				assert.Len(t, rows, rowCount)
				mock.requestCount.Store(0)
				assert.False(t, requireWalk(t, mock.openConnector(t, paging), order, rowCount))
			}
		}
	}
}
