package engine

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/base/sleep"
	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/engine/catalog"
	"github.com/fedsearch/fedsearch/internal/engine/limiter"
	"github.com/fedsearch/fedsearch/internal/engine/plan"
	"github.com/fedsearch/fedsearch/internal/engine/token"
	"github.com/fedsearch/fedsearch/internal/scheduler"
	"github.com/fedsearch/fedsearch/internal/sim/federation"
	"github.com/fedsearch/fedsearch/internal/sim/memsource"
	simscenario "github.com/fedsearch/fedsearch/internal/sim/scenario"
	"github.com/fedsearch/fedsearch/internal/sim/workload/apiclient"
	"github.com/fedsearch/fedsearch/internal/sim/workload/oracle"
	"github.com/fedsearch/fedsearch/internal/sim/workload/report"
	"github.com/fedsearch/fedsearch/internal/source"
)

var (
	unevenTrace   = flag.String("uneven.trace", "", "log the requests of each late page whose order and cause contain this text")
	initialWindow = flag.Int("uneven.window", 0, "bytes that a reply delivers in its first round trip, which double in each further one; 0 is unlimited")
)

const (
	maxFloorRatio = report.MaxFloorRatio
	largeRowBytes = 1500
)

// tracedRequest is one request of a page, with times from the start of that page.
type tracedRequest struct {
	source.PageRequest
	source     *tracedSource
	start, end time.Duration
	rowCount   int
	byteCount  int
	hasNext    bool
	isAnswered bool
	isExpired  bool
	// isSlowStarted is true if the reply has exceeded initialWindow.
	isSlowStarted bool
}

// pageTrace collects the requests of the page in progress.
type pageTrace struct {
	mutex    sync.Mutex
	start    time.Time
	requests []tracedRequest
}

type tracedSource struct {
	*memsource.Connector
	trace      *pageTrace
	isSeekable bool
	settings   string
}

func (s *tracedSource) FetchPage(ctx context.Context, request source.PageRequest, yield func(*source.Row) error) (source.Cursor, error) {
	traced := tracedRequest{PageRequest: request, source: s, start: time.Since(s.trace.start)}
	next, err := s.Connector.FetchPage(ctx, request, func(row *source.Row) error {
		traced.rowCount++
		traced.byteCount += row.GetByteCount()
		return yield(row)
	})
	for window := *initialWindow; window > 0 && err == nil && traced.byteCount > 2*window-*initialWindow; window *= 2 {
		traced.isSlowStarted, err = true, sleep.For(ctx, s.Latency)
	}
	traced.end, traced.hasNext, traced.isAnswered = time.Since(s.trace.start), next.Valid, err == nil
	failure, isFailure := errors.AsType[*source.Error](err)
	traced.isExpired = isFailure && failure.Code == api.SourceCursorExpired
	s.trace.mutex.Lock()
	defer s.trace.mutex.Unlock()
	s.trace.requests = append(s.trace.requests, traced)
	return next, err
}

// findCause names why the last reply of a page that took latency was not requested at the start, and returns its source.
func (p *pageTrace) findCause(latency time.Duration) (string, *tracedSource) {
	last := p.requests[slices.IndexFunc(p.requests, func(each tracedRequest) bool { return each.isAnswered && each.end == latency })].source
	cause := "source not asked"
	for _, each := range p.requests {
		switch {
		case each.source != last:
		case each.isExpired:
			return "expired cursor", last
		case each.isSlowStarted && last.Capabilities().FixedPageSize:
			return "slow start of a fixed page", last
		case each.isSlowStarted && each.byteCount/each.rowCount > largeRowBytes:
			return "slow start of large rows", last
		case each.isSlowStarted:
			return "slow start", last
		case each.hasNext && each.rowCount == 0:
			return "empty reply", last
		case each.hasNext && each.rowCount < each.Limit:
			return "short reply", last
		case each.start > 0:
		case !last.isSeekable:
			cause = "source without ranges"
		case each.hasNext && each.Limit == last.Capabilities().MaxPageSize:
			cause = "full reply"
		case cause != "full reply":
			cause = "limit too low"
		}
	}
	return cause, last
}

func (p *pageTrace) format(selected *tracedSource) string {
	lines := []string{fmt.Sprintf("%d requests; %s", len(p.requests), selected.settings)}
	for _, each := range p.requests {
		if each.source == selected || len(p.requests) < 5 {
			lines = append(lines, fmt.Sprintf("  %v to %v %s: %v, order %s, cursor %q, limit %d: %d rows, next %t",
				each.start, each.end, each.source.Name, each.Filter, each.Order, each.Cursor.Value, each.Limit, each.rowCount, each.hasNext))
		}
	}
	return strings.Join(lines, "\n")
}

// pageCost is the measurement of one page.
type pageCost struct {
	// index counts the pages before this one in its walk.
	index, pageSize int
	latency         time.Duration
	floor           oracle.PageFloor
	// cause is empty unless the page is late.
	cause                                             string
	requestCount, rowCount, byteCount, neededRowCount int64
	// deliveringCount is the number of sources with a row in the page.
	deliveringCount, sourceCount int64
}

type pageCosts []pageCost

func (c pageCosts) selectPages(isSelected func(page pageCost) bool) pageCosts {
	return slices.DeleteFunc(slices.Clone(c), func(page pageCost) bool { return !isSelected(page) })
}

// sumCounts returns the totals of the counts.
func (c pageCosts) sumCounts() (total pageCost) {
	for _, page := range c {
		total.requestCount += page.requestCount
		total.rowCount += page.rowCount
		total.byteCount += page.byteCount
		total.neededRowCount += page.neededRowCount
		total.deliveringCount += page.deliveringCount
		total.sourceCount += page.sourceCount
		total.floor.RequestCount += page.floor.RequestCount
	}
	return total
}

func (c pageCosts) getRowsPerNeeded() float64 {
	total := c.sumCounts()
	return float64(total.rowCount) / float64(total.neededRowCount)
}

func (c pageCosts) getLateShare() float64 {
	return float64(len(c.selectPages(func(page pageCost) bool { return page.cause != "" }))) / float64(len(c))
}

func (c *pageCost) countRoundTrips() float64 { return float64(c.latency) / float64(c.floor.RoundTrip) }

// getSlowShare returns the share of the pages that took more than one round trip, whatever their floor.
func (c pageCosts) getSlowShare() float64 {
	return float64(len(c.selectPages(func(page pageCost) bool { return page.countRoundTrips() > maxFloorRatio }))) / float64(len(c))
}

// getSlowFloorShare is getSlowShare for the plain reader.
func (c pageCosts) getSlowFloorShare() float64 {
	isSlow := func(page pageCost) bool {
		return float64(page.floor.Duration) > maxFloorRatio*float64(page.floor.RoundTrip)
	}
	return float64(len(c.selectPages(isSlow))) / float64(len(c))
}

// getRoundTrips returns the mean and the p99 of the latencies, in round trips to the slowest source.
func (c pageCosts) getRoundTrips() (mean, p99 float64) {
	counts := make([]float64, len(c))
	for index := range c {
		counts[index] = c[index].countRoundTrips()
		mean += counts[index] / float64(len(c))
	}
	slices.Sort(counts)
	return mean, counts[len(c)*99/100]
}

func (c pageCosts) getFloorRatioP99() float64 {
	ratios := make([]float64, len(c))
	for index, page := range c {
		ratios[index] = float64(page.latency) / float64(page.floor.Duration)
	}
	slices.Sort(ratios)
	return ratios[len(c)*99/100]
}

func (c pageCosts) String() string {
	pageCount, total := float64(len(c)), c.sumCounts()
	mean, p99 := c.getRoundTrips()
	text := fmt.Sprintf("%d pages, p99 %.2f times the floor, %.2f%% late; %.2f%% above one round trip (plain reader %.2f%%), mean %.2f, p99 %.2f; %.1f requests a page (plain reader %.1f), %.2f rows for each needed",
		len(c), c.getFloorRatioP99(), 100*c.getLateShare(), 100*c.getSlowShare(), 100*c.getSlowFloorShare(), mean, p99, float64(total.requestCount)/pageCount, float64(total.floor.RequestCount)/pageCount, c.getRowsPerNeeded())
	causeCounts := map[string]float64{}
	for _, page := range c {
		causeCounts[page.cause]++
	}
	delete(causeCounts, "")
	for _, cause := range slices.Sorted(maps.Keys(causeCounts)) {
		text += fmt.Sprintf("; %s %.2f%%", cause, 100*causeCounts[cause]/pageCount)
	}
	return text
}

// simulatedFederation is an engine over simulated sources, on a fake clock.
type simulatedFederation struct {
	node    *Engine
	oracle  *oracle.Oracle
	trace   pageTrace
	sources []*memsource.Connector
}

func openSimulatedFederation(t *testing.T, sources *federation.Federation) *simulatedFederation {
	t.Helper()
	opened := &simulatedFederation{}
	var bound []*Source
	for index := range sources.Sources {
		settings := &sources.Sources[index]
		connector, err := memsource.Open(settings)
		require.NoError(t, err)
		opened.sources = append(opened.sources, connector)
		rows := &settings.Dataset
		bound = append(bound, newEngineSource(settings.Name, &tracedSource{
			Connector: connector, trace: &opened.trace, isSeekable: settings.GetClass() == federation.ClassSeekable,
			settings: fmt.Sprintf("%s, %s cursors, max_page_size %d, fixed %t, short %v, %d rows in %d days, bursts of %d, ties of %d, unit %v",
				settings.GetClass(), settings.CursorStyle, settings.MaxPageSize, settings.FixedPageSize, settings.ShortPageFraction,
				rows.RowCount, rows.DayCount, rows.BurstRows, rows.TieRows, rows.TimeUnit),
		}, false))
		if quota := settings.GetQuota(); quota > 0 {
			limited := &config.Source{Name: settings.Name, Hedging: config.HedgingOff, Limits: config.Limits{RequestsPerSecond: quota}}
			bound[index].Policy = scheduler.New(limited, source.Environment{FleetSize: 1, Timeout: testTimeout}, testMetrics)
		}
	}
	var err error
	opened.oracle, err = oracle.New(sources.Sources)
	require.NoError(t, err)
	opened.node = newEngineWithCatalog(t, bound)
	return opened
}

// newEngineWithCatalog is newEngineOf for any number of sources.
func newEngineWithCatalog(t *testing.T, sources []*Source) *Engine {
	t.Helper()
	keys, err := token.ParseKeyRing([]byte(testKey))
	require.NoError(t, err)
	options, profileByName := Options{Sources: sources, Keys: keys, Limiter: limiter.New(512<<20, nil)}, map[string]*plan.Profile{}
	for _, each := range sources {
		profileByName[each.Name] = plan.NewProfile(each.Connector)
	}
	options.Catalog, err = (*catalog.Catalog)(nil).Update(profileByName)
	require.NoError(t, err)
	node, err := New(options)
	require.NoError(t, err)
	return node
}

// simulatedWalk is the position of a search, for the engine and for the oracle.
type simulatedWalk struct {
	federation *simulatedFederation
	searched   simscenario.Search
	compiled   *oracle.Search
	state      oracle.State
	pageToken  string
	pageIndex  int
	// isScanning is true if the last page of a time order has not shown how far it has read.
	isScanning bool
	// isSeeking is true while the pages are only checked.
	isSeeking bool
}

func (f *simulatedFederation) startWalk(t *testing.T, searched simscenario.Search) *simulatedWalk {
	t.Helper()
	compiled, err := f.oracle.Compile(searched.Definition)
	require.NoError(t, err)
	return &simulatedWalk{federation: f, searched: searched, compiled: compiled, state: compiled.NewState()}
}

// measurePage checks and measures the next page.
func (w *simulatedWalk) measurePage(t *testing.T) pageCost {
	t.Helper()
	f, request := w.federation, w.searched.BuildRequest(w.pageToken)
	request.PageSize = &w.searched.PageSize
	f.trace.start, f.trace.requests = time.Now(), nil
	page := requirePage(t, f.node, *request)
	cost := pageCost{index: w.pageIndex, pageSize: w.searched.PageSize, latency: time.Since(f.trace.start), sourceCount: int64(page.SourceCount)}
	synctest.Wait()
	reply, sourceNames := &apiclient.Reply{Page: &apiclient.Page{PageInfo: page.PageInfo}}, map[string]bool{}
	reply.FirstVersion, reply.LastVersion = f.oracle.GetVersion(), f.oracle.GetVersion()
	for _, row := range page.Rows {
		reply.Page.Rows = append(reply.Page.Rows, apiclient.Row{Source: row.Source, ID: row.ID, FieldsDigest: apiclient.DigestFields(row.Fields), MayRepeat: row.MayRepeat, Late: row.Late})
		sourceNames[row.Source] = true
	}
	next, violation := w.compiled.CheckReply(w.state, request, reply)
	require.Nil(t, violation, "%+v", w.searched)
	if !w.isSeeking {
		cost.floor = w.compiled.ComputePageFloor(w.state, next)
		cost.neededRowCount = next.NeededRowCount - w.state.NeededRowCount
		cost.deliveringCount = int64(len(sourceNames))
		f.addTrace(t, w.searched, &cost)
	}
	w.isScanning = page.StopReason == api.StopScanLimit && w.searched.Order != api.OrderInterleave && len(page.Rows) == 0
	w.state, w.pageToken, w.pageIndex = next, page.NextPageToken, w.pageIndex+1
	return cost
}

// measureWalk checks and measures up to pageCount pages of searched. A time order goes on to a row, which shows how far it has read.
func (f *simulatedFederation) measureWalk(t *testing.T, searched simscenario.Search, pageCount int) (costs pageCosts) {
	t.Helper()
	w := f.startWalk(t, searched)
	for w.pageIndex == 0 || w.isScanning || w.pageIndex < pageCount && w.pageToken != "" {
		costs = append(costs, w.measurePage(t))
	}
	if w.pageToken != "" {
		costs[len(costs)-1].floor.RequestCount += f.countTrailingRequests(t, w.compiled, w.state, w.pageToken)
	}
	return costs
}

// countTrailingRequests returns the plain reader's requests for the rows that the order has passed since each source's last match.
func (f *simulatedFederation) countTrailingRequests(t *testing.T, compiled *oracle.Search, state oracle.State, pageToken string) int64 {
	t.Helper()
	if compiled.Order != api.OrderInterleave {
		return 0
	}
	opened, err := f.node.keys.Open(pageToken, f.node.directory)
	require.NoError(t, err)
	passed := state
	for index, each := range opened.State.Sources {
		passed = compiled.SkipRows(passed, opened.Plan.Sources[index].Name, each.RowCount)
	}
	return compiled.ComputePageFloor(state, passed).RequestCount
}

// addTrace adds the requests of the last page to its cost.
func (f *simulatedFederation) addTrace(t *testing.T, searched simscenario.Search, cost *pageCost) {
	t.Helper()
	for _, each := range f.trace.requests {
		cost.requestCount++
		cost.rowCount += int64(each.rowCount)
		cost.byteCount += int64(each.byteCount)
	}
	if float64(cost.latency) <= maxFloorRatio*float64(cost.floor.Duration) {
		return
	}
	cause, last := f.trace.findCause(cost.latency)
	cost.cause = cause
	if label := fmt.Sprintf("%s: %s", searched.Order, cause); *unevenTrace != "" && (*unevenTrace == "all" || strings.Contains(label, *unevenTrace)) {
		t.Logf("%s: page %d of %d rows, %q on %d sources, %v for a floor of %v, %s",
			label, cost.index+1, searched.PageSize, searched.Query, cost.sourceCount, cost.latency, cost.floor.Duration, f.trace.format(last))
	}
}
