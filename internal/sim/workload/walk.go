package workload

import (
	"context"
	"iter"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/base/sleep"
	"github.com/fedsearch/fedsearch/internal/sim/workload/apiclient"
	"github.com/fedsearch/fedsearch/internal/sim/workload/oracle"
	"github.com/fedsearch/fedsearch/internal/sim/workload/report"
)

// minRetryDelay precedes the repetition of a request that was refused without Retry-After.
const minRetryDelay = 100 * time.Millisecond

// walk is one simulated user. It repeats a refused request until it is served, and returns to its start after the
// last page or a wrong page.
type walk struct {
	*driver
	group   *GroupSpec
	pool    *searchPool
	samples *report.Group
	random  *rand.Rand
	// arrivals is nil unless the group has a rate.
	arrivals <-chan struct{}

	start, current position
	// replayed, if not nil, is the reply that the next request must reproduce.
	replayed *apiclient.Reply
	// lostSources holds the sources that the next request restarts.
	lostSources []string
	// remainingPageCount is the number of pages after which the walk starts over, if it is positive.
	remainingPageCount int
	// endCount counts the last pages and the wrong pages. lastPageTime is when the last complete page arrived.
	endCount     uint
	lastPageTime time.Time
}

// run sends requests from the start of the warm-up to the end of the measurement, and completes the last one.
func (w *walk) run(ctx context.Context) {
	w.current, w.remainingPageCount = w.start, w.group.PageCount.draw(w.random)
	// The walks begin in the middle of a think time, or else over the first half of the warm-up.
	rampDuration := max(w.group.ThinkTime.draw(w.random), w.spec.WarmUp/2)
	requestTime := w.window.warmUpStart.Add(Range[time.Duration]{Max: rampDuration}.draw(w.random))
	for w.waitForRequest(ctx, requestTime) {
		request := w.current.search.BuildRequest(w.current.token)
		request.PageSize, request.AllowIncomplete = new(w.current.search.pageSize), w.group.AllowIncomplete
		request.RestartSources = w.lostSources
		firstVersion := int(w.appliedVersion.Load())
		for reply := range w.sendRequest(ctx, request, w.group.Mode == ModeExport) {
			reply.FirstVersion, reply.LastVersion = firstVersion, w.oracle.GetVersion()
			isRight := w.handleReply(request, reply)
			replyTime := reply.StartTime.Add(reply.Latency)
			requestTime = replyTime.Add(w.drawDelay(reply))
			if !isRight || replyTime.After(w.window.end) {
				break
			}
			request = &api.SearchRequest{PageToken: w.current.token, PageSize: request.PageSize}
		}
	}
}

// waitForRequest waits until requestTime, or in an open loop for an arrival. It returns false at the end of the run.
func (w *walk) waitForRequest(ctx context.Context, requestTime time.Time) bool {
	if w.arrivals != nil {
		_, isOpen := <-w.arrivals
		return isOpen
	}
	return w.isRunning(requestTime) && sleep.Until(ctx, requestTime) == nil && w.isRunning(time.Now())
}

// isRunning reports whether the walk may send a request at requestTime. It gives up on min_ends after page_timeout without a page.
func (w *walk) isRunning(requestTime time.Time) bool {
	isAdvancing := min(requestTime.Sub(w.window.end), requestTime.Sub(w.lastPageTime)) < w.spec.PageTimeout
	return requestTime.Before(w.window.end) || w.pendingFaultCount.Load() > 0 || w.endCount < w.group.MinEndCount && isAdvancing
}

// sendRequest yields the one reply of a search, or the replies of an export.
func (d *driver) sendRequest(ctx context.Context, request *api.SearchRequest, isExport bool) iter.Seq[*apiclient.Reply] {
	if isExport {
		return d.client.Export(ctx, request)
	}
	return func(yield func(*apiclient.Reply) bool) { yield(d.client.Search(ctx, request)) }
}

// handleReply checks and records reply, and moves the walk on. It returns false for a wrong page.
func (w *walk) handleReply(request *api.SearchRequest, reply *apiclient.Reply) bool {
	search, page := w.current.search, reply.Page
	w.recorder.RecordReply(search.Definition, *request, *reply)
	w.recordFailureReports(reply)
	next, violation := search.CheckReply(w.current.state, request, reply)
	if violation == nil && w.replayed != nil && page != nil && page.Complete &&
		w.replayed.FirstVersion == reply.LastVersion && page.BodyDigest != w.replayed.Page.BodyDigest {
		violation = oracle.NewViolation(oracle.PromiseSamePage, "the bookmark at row offset %d returned a different body", page.RowOffset)
	}

	sample := buildSample(reply)
	sample.NeededRowCount = next.NeededRowCount - w.current.state.NeededRowCount
	sample.IsResume = request.PageToken != ""
	floor := search.ComputePageFloor(w.current.state, next)
	sample.Floor, sample.RoundTrip = floor.Duration, floor.RoundTrip
	if violation != nil {
		sample.Outcome, sample.ErrorCode = report.OutcomeWrong, "wrong_page"
		w.recordViolation(w.group.Name, search.Search, violation)
	}
	w.window.addSample(w.samples, reply.StartTime, sample)

	switch {
	case violation != nil:
		w.endCount++
		w.restart()
	case page != nil:
		w.advance(request, reply, next)
	}
	if violation == nil && w.group.RestartsSources && w.current.token != "" {
		w.addLostSources(reply)
	}
	return violation == nil
}

func (w *walk) advance(request *api.SearchRequest, reply *apiclient.Reply, next oracle.State) {
	page := reply.Page
	w.lostSources = nil
	if page.Complete {
		w.lastPageTime = time.Now()
	}
	if page.NextPageToken == "" {
		w.endCount++
	}
	if w.replayed == nil && page.Complete && w.random.Float64() < w.group.ReplayFraction {
		w.current.token, w.current.state, w.replayed = page.PageToken, oracle.StartPage(w.current.state, request, reply), reply
		return
	}
	w.current.token, w.current.state, w.replayed = page.NextPageToken, next, nil
	w.remainingPageCount--
	if page.NextPageToken == "" || w.remainingPageCount == 0 || w.group.Mode == ModeFirstPages || w.group.Mode == ModeBookmarks {
		w.restart()
	}
}

func (w *walk) addLostSources(reply *apiclient.Reply) {
	for _, failure := range reply.ListFailures() {
		if oracle.IsLostPosition(failure.Code) && !slices.Contains(w.lostSources, failure.Source) {
			w.lostSources, w.replayed = append(w.lostSources, failure.Source), nil
		}
	}
}

func (w *walk) restart() {
	w.current, w.replayed, w.lostSources, w.remainingPageCount = w.start, nil, nil, w.group.PageCount.draw(w.random)
	if w.group.StartPage == 1 {
		w.current = newPosition(w.pool.drawSearch(w.random))
	}
}

// drawDelay returns the pause after reply: a think time, or a jittered backoff after a refusal.
func (w *walk) drawDelay(reply *apiclient.Reply) time.Duration {
	if reply.Page != nil && reply.Page.StopReason != api.StopUnavailable {
		return w.group.ThinkTime.draw(w.random)
	}
	delay := minRetryDelay
	if reply.Problem != nil {
		delay = max(delay, time.Duration(reply.Problem.RetryAfterSeconds)*time.Second)
	}
	return Range[time.Duration]{Min: delay, Max: 2 * delay}.draw(w.random)
}

func buildSample(reply *apiclient.Reply) report.Sample {
	sample := report.Sample{Latency: reply.Latency, RetryCount: reply.RetryCount, Outcome: report.OutcomeServed, Node: reply.Node}
	timing := reply.ParseTiming()
	sample.Cause, sample.SlowestSource, sample.RoundTripCount = timing.Cause, timing.SlowestSource, timing.RoundTripCount
	if timing.Blocked > 0 {
		sample.Parts = splitLatency(reply.Latency, timing)
	}
	switch page, problem := reply.Page, reply.Problem; {
	case page != nil:
		sample.RowCount, sample.TokenLength = len(page.Rows), max(len(page.PageToken), len(page.NextPageToken))
		if !page.Complete {
			sample.Outcome, sample.ErrorCode = report.OutcomeIncomplete, "incomplete"
		}
	case problem == nil:
		sample.Outcome, sample.ErrorCode = report.OutcomeFailed, "no_answer"
	case problem.Code == api.CodeOverloaded:
		sample.Outcome, sample.ErrorCode = report.OutcomeOverloaded, string(problem.Code)
	default:
		sample.Outcome, sample.ErrorCode = report.OutcomeRefused, string(problem.Code)
	}
	if failures := reply.ListFailures(); len(failures) > 0 {
		sample.ErrorCode += ": " + string(failures[0].Code)
	}
	return sample
}

// splitLatency limits the slowest source's queue and handshakes to the time in which they can have blocked the page.
func splitLatency(latency time.Duration, timing apiclient.Timing) *report.TimeParts {
	blocked := min(timing.Blocked, timing.Total)
	parts := &report.TimeParts{Transfer: latency - timing.Total, Compute: timing.Total - blocked, Queue: min(timing.Queue, blocked)}
	parts.Connect = min(timing.Connect, blocked-parts.Queue)
	parts.Wait = blocked - parts.Queue - parts.Connect
	return parts
}
