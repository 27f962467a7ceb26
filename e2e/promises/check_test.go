package promises

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/fedsearch/fedsearch/api"
)

// promise names a guarantee of the documentation.
type promise string

const (
	promiseSamePage     promise = "1 same page"
	promiseExactlyOnce  promise = "2 exactly once"
	promiseOrder        promise = "2 order"
	promisePreviousPage promise = "2 previous page"
	promiseExactCount   promise = "2 count"
	promiseKeptPosition promise = "3 kept position"
	promiseNoStoredRow  promise = "3 no stored row"
	promiseTokenLength  promise = "3 token length"
	promiseNamedFailure promise = "4 named failure"
	promiseLimits       promise = "source limits"
)

// checker compares a record with the promises, after the run.
type checker struct {
	// evidence counts the cases that were checked, by promise and kind.
	evidence   map[string]int
	violations map[promise][]string
	reported   map[string]bool

	keyRotations, catalogChanges, replicaFaults []interval
	// nodeFaults holds the periods in which a node was failing, starting, reloading or cut off.
	nodeFaults   []interval
	states       map[*exchange]*pageState
	bodies       map[bodyKey]*exchange
	rowSequences map[sequenceKey][]deliveredRow
}

// bodyKey identifies requests that must get the same bytes. token is empty for a first page.
type bodyKey struct {
	search     *search
	changeTick int64
	token      string
	pageSize   int
	// keyIndex counts the earlier changes of the token key or of the catalog. With anyKeyIndex, only the rows must be the same.
	keyIndex int
}

const (
	anyKeyIndex = -1
	timeLayout  = "15:04:05.000"
)

func newChecker() *checker {
	return &checker{
		evidence: map[string]int{}, violations: map[promise][]string{}, reported: map[string]bool{},
		states: map[*exchange]*pageState{}, bodies: map[bodyKey]*exchange{}, rowSequences: map[sequenceKey][]deliveredRow{},
	}
}

func (c *checker) addEvidence(checked promise, kind string, count int) {
	c.evidence[string(checked)+": "+kind] += count
}

func (c *checker) recordMaximum(checked promise, kind string, value int) {
	key := string(checked) + ": " + kind
	c.evidence[key] = max(c.evidence[key], value)
}

func (c *checker) addViolation(broken promise, format string, arguments ...any) {
	c.violations[broken] = append(c.violations[broken], fmt.Sprintf(format, arguments...))
}

// rejectReply adds a violation, with the last moves that led to the reply. It reports each kind once for each search.
func (c *checker) rejectReply(e *exchange, broken promise, format string, arguments ...any) {
	key := fmt.Sprintf("%p %s", e.search, format)
	if c.reported[key] {
		return
	}
	c.reported[key] = true
	text := fmt.Sprintf("%v: %s", e.search, fmt.Sprintf(format, arguments...))
	for depth := 0; e != nil && depth < *traceDepth; depth++ {
		text += fmt.Sprintf("\n\t%s for %v, %s: ticks %d to %d, row_offset %d, %d rows, %s %v, unverified %.60s",
			e.start.Format(timeLayout), e.end.Sub(e.start).Round(time.Millisecond), e.move,
			e.firstTick, e.lastTick, e.info.RowOffset, len(e.rows), e.info.StopReason, e.listFailures(), fmt.Sprint(e.info.UnverifiedSources))
		e = e.origin
	}
	c.addViolation(broken, "%s", text)
}

// checkHistory checks the exchanges of one client, in the order in which they ended.
func (c *checker) checkHistory(history []*exchange) {
	for _, e := range history {
		if e.defect != "" {
			c.rejectReply(e, promiseExactlyOnce, "%s", e.defect)
		}
		c.addEvidence(promiseNoStoredRow, "replies searched outside their rows", 1)
		if leak := e.leak + contentPattern.FindString(fmt.Sprint(e.problem, e.listFailures())); leak != "" {
			c.rejectReply(e, promiseNoStoredRow, "the reply has %q outside its rows", leak)
		}
		c.checkFailures(e)
		switch {
		case e.problem != nil:
		case e.counts != nil:
			c.checkCount(e)
		default:
			c.checkTokens(e)
			c.checkBody(e)
			c.checkPage(e)
		}
	}
	clear(c.states)
}

func (c *checker) checkTokens(e *exchange) {
	length := max(len(e.info.PageToken), len(e.info.NextPageToken), len(e.info.PreviousPageToken))
	c.recordMaximum(promiseTokenLength, "longest token", length)
	if length >= 4000 {
		c.rejectReply(e, promiseTokenLength, "a token has %d characters", length)
	}
	kind := "pages"
	if e.isExport {
		kind = "export batches and files"
	}
	c.addEvidence(promiseKeptPosition, kind, 1)
	c.addEvidence(promiseKeptPosition, kind+" after an interruption", min(e.failoverCount, 1))
}

// checkBody compares complete pages whose sources were in one state.
func (c *checker) checkBody(e *exchange) {
	changeTick := e.search.findLastChange(e.lastTick)
	if e.isExport || !e.info.Complete || changeTick > e.firstTick {
		return
	}
	for _, earlier := range c.registerPage(e, changeTick, anyKeyIndex) {
		if !slices.Equal(earlier.rows, e.rows) || earlier.info.RowOffset != e.info.RowOffset || earlier.info.StopReason != e.info.StopReason {
			c.rejectReply(e, promiseSamePage, "rows, row_offset or stop_reason differ from those of a %s page", earlier.move)
		}
	}
	changes := slices.Concat(c.keyRotations, c.catalogChanges) // Bytes are equal only for the same key and source settings.
	if slices.ContainsFunc(changes, e.overlaps) {
		return
	}
	keyIndex := len(slices.DeleteFunc(changes, func(change interval) bool { return change.end.After(e.start) }))
	earlierPages := c.registerPage(e, changeTick, keyIndex)
	c.addEvidence(promiseSamePage, fmt.Sprintf("%s pages compared", e.move), min(len(earlierPages), 1))
	for _, earlier := range earlierPages {
		if earlier.bodyDigest != e.bodyDigest {
			c.rejectReply(e, promiseSamePage, "the body differs from that of a %s page from %s to %s (equal rows: %t, page_token: %t, next_page_token: %t)",
				earlier.move, earlier.start.Format(timeLayout), earlier.end.Format(timeLayout),
				slices.Equal(earlier.rows, e.rows), earlier.info.PageToken == e.info.PageToken, earlier.info.NextPageToken == e.info.NextPageToken)
		}
	}
}

// registerPage stores e under each of its tokens that has no page yet, and returns the pages of its other tokens.
func (c *checker) registerPage(e *exchange, changeTick int64, keyIndex int) (earlierPages []*exchange) {
	tokens := []string{e.info.PageToken}
	if len(e.request.RestartSources) == 0 {
		tokens = append(tokens, e.request.PageToken)
	}
	for _, token := range slices.Compact(tokens) {
		key := bodyKey{e.search, changeTick, token, *e.request.PageSize, keyIndex}
		if c.bodies[key] == nil {
			c.bodies[key] = e
		} else {
			earlierPages = append(earlierPages, c.bodies[key])
		}
	}
	return earlierPages
}

func (c *checker) checkFailures(e *exchange) {
	failures := e.listFailures()
	switch {
	case e.counts != nil:
	case e.problem == nil && e.info.Complete != (len(failures) == 0):
		c.rejectReply(e, promiseNamedFailure, "complete is %t with %d unavailable_sources", e.info.Complete, len(failures))
	case e.problem == nil && !e.info.Complete && (!e.request.AllowIncomplete || e.move == movePrevious):
		c.rejectReply(e, promiseNamedFailure, "the page is incomplete, expected a refusal")
	case e.problem == nil:
	case e.problem.Code == api.CodeOverloaded && slices.ContainsFunc(c.nodeFaults, e.overlaps):
		c.addEvidence(promiseKeptPosition, "refusals with overloaded", 1)
	case e.followsCatalogChange() && slices.ContainsFunc(c.catalogChanges, e.overlaps):
		c.addEvidence(promiseKeptPosition, "refusals with "+string(e.problem.Code), 1)
	case e.problem.Code != api.CodeSourceFailed:
		c.rejectReply(e, promiseKeptPosition, "a valid request was refused: %v", e.problem)
	case len(failures) == 0:
		c.rejectReply(e, promiseNamedFailure, "the refusal names no source")
	}
	for _, failure := range failures {
		c.addEvidence(promiseNamedFailure, "sources named", 1)
		c.addEvidence(promiseNamedFailure, "sources named with "+string(failure.Code), 1)
		if !c.hasCause(e, failure) {
			c.rejectReply(e, promiseNamedFailure, "a source without a fault is named: %v", failure)
		}
	}
}

// hasCause reports whether the record explains failure.
func (c *checker) hasCause(e *exchange, failure api.SourceFailure) bool {
	named := e.search.findSource(failure.Source)
	switch {
	case named == nil:
		return false
	case named.hasOutage(e.interval, failure.Code), failure.Code == api.SourceTimeout && named.hasHungRequest(e.interval, failure.Detail):
		return true
	case failure.Code == api.SourceChanged && e.search.lacksKey(named): // An anchor that still exists must be found.
		return named.hasDeletedRows(c.getWalkStartTick(e), e.lastTick) || named.hasChangedRows(e.firstTick, e.lastTick)
	case failure.Code == api.SourceChanged: // The same token must work once the rows stop changing.
		return (named.hasUnorderedTies || named.hasOutage(e.interval, api.SourceCursorLoop)) && named.hasChangedRows(e.firstTick, e.lastTick)
	case failure.Code == api.SourceCursorExpired: // The cursors of the replays have expired too.
		return countTicks(named.expiryTicks, e.firstTick, e.lastTick) > 1
	case failure.Code == api.SourceTimeout && e.request.AllowIncomplete: // After a timeout, such a page waits only briefly.
		return e.followsTimeout(failure)
	}
	return failure.Code == api.SourceRateLimited && named.limits != (limits{}) && e.end.Sub(e.start) >= sourceTimeout
}

// followsTimeout reports whether an earlier timeout of its source explains failure. A token records a timeout until a page consumes
// a reply of that source, so a short timeout may also follow complete pages without its rows. A bookmark holds the start of its page.
func (e *exchange) followsTimeout(failure api.SourceFailure) bool {
	isSameFailure := func(earlier api.SourceFailure) bool {
		return earlier.Source == failure.Source && earlier.Code == failure.Code
	}
	isRowOfSource := func(delivered deliveredRow) bool { return delivered.source.name == failure.Source }
	for ; e.origin != nil; e = e.origin {
		if slices.ContainsFunc(e.origin.listFailures(), isSameFailure) {
			return true
		}
		if e.move != moveBookmark && (!isShortTimeout(failure.Detail) || slices.ContainsFunc(e.origin.rows, isRowOfSource)) {
			break
		}
	}
	return false
}

// checkCount requires every row that existed throughout the count, and allows those that existed for a part of it.
func (c *checker) checkCount(e *exchange) {
	const total, withoutTime = "all sources", "no time"
	minimum, maximum := map[string]int64{}, map[string]int64{}
	for _, selected := range e.search.sources {
		for _, candidate := range selected.rowsByText {
			if !e.search.matches(candidate) || !candidate.existsWithin(e.firstTick, e.lastTick) {
				continue
			}
			month := withoutTime
			if candidate.time != 0 {
				month = candidate.formatMonth()
			}
			for _, group := range []string{total, selected.name, month} {
				maximum[group]++
				if candidate.existsThroughout(e.firstTick, e.lastTick) {
					minimum[group]++
				}
			}
		}
		if minimum[selected.name] == maximum[selected.name] {
			c.addEvidence(promiseExactCount, "source totals with one right value", 1)
		}
	}
	actual := map[string]int64{}
	for group := range maximum {
		actual[group] = 0
	}
	actual[total] = e.counts.Count
	actual[withoutTime] = e.counts.CountWithoutTime
	maps.Copy(actual, e.counts.CountsBySource)
	maps.Copy(actual, e.counts.CountsByMonth)
	var wrongCounts []string
	for group, count := range actual {
		if count < minimum[group] || count > maximum[group] {
			wrongCounts = append(wrongCounts, fmt.Sprintf("%s is %d, expected %d to %d", group, count, minimum[group], maximum[group]))
		}
	}
	if len(wrongCounts) > 0 {
		c.rejectReply(e, promiseExactCount, "the count for %s; sources %s", strings.Join(wrongCounts, "; for "), e.search.listSourceNames())
	}
	c.addEvidence(promiseExactCount, "counts", 1)
	c.addEvidence(promiseExactCount, "counts that lost their node", min(e.failoverCount, 1))
}
