package promises

import (
	"slices"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/sim/federation"
)

// walkState is what a client has received on its way to a token. A request with an earlier token starts a branch of the walk,
// and each branch must keep the promises by itself.
type walkState struct {
	firstTick int64
	rowOffset int64
	rows      []deliveredRow
	// restarted and unverified hold source names.
	restarted, unverified []string
	hasIncompletePage     bool
	// ambiguousRuns holds the runs of ties that may have started again before the walk turned around. optionalRows holds their
	// rows that were delivered until then, and that can precede the previous page.
	ambiguousRuns []tieRun
	optionalRows  []*row
}

type tieRun struct {
	source *source
	time   int64
}

func (w *walkState) isAmbiguous(r *row) bool {
	return slices.Contains(w.ambiguousRuns, tieRun{r.source, r.time})
}

func (w *walkState) addAmbiguousRun(tie *row) {
	if !w.isAmbiguous(tie) {
		w.ambiguousRuns = append(slices.Clip(w.ambiguousRuns), tieRun{tie.source, tie.time})
	}
}

// findAmbiguousRows is called before the previous page e is removed from w.
func (w *walkState) findAmbiguousRows(e *exchange) {
	for _, marked := range slices.Concat(w.rows, e.origin.rows, e.rows) {
		if marked.mayRepeat {
			w.addAmbiguousRun(marked.row)
		}
	}
	for _, last := range slices.Backward(w.rows) {
		if last.hasChangedTie(w.firstTick, e.lastTick) {
			w.addAmbiguousRun(last.row)
		}
		if !last.isLate {
			break
		}
	}
	w.optionalRows = slices.Clone(w.optionalRows)
	for _, earlier := range w.rows {
		if w.isAmbiguous(earlier.row) {
			w.optionalRows = append(w.optionalRows, earlier.row)
		}
	}
	w.optionalRows = slices.DeleteFunc(w.optionalRows, e.startsBefore)
}

// startsBefore reports whether r must come on the previous page e or after it, however the ties of r are ordered.
func (e *exchange) startsBefore(r *row) bool {
	return isFirstPage(e.info) || e.search.order != api.OrderInterleave && slices.ContainsFunc(e.rows, func(received deliveredRow) bool {
		return !received.isLate && received.time != r.time && received.time < r.time == (e.search.order == api.OrderOldest)
	})
}

// hasUnverifiedTies reports whether r can repeat without may_repeat: it lies in a run of unordered ties that has exceeded
// maxVerifiedReplies, a page has listed its source as unverified, and that source's rows have changed by lastTick.
func (w *walkState) hasUnverifiedTies(r *row, lastTick int64) bool {
	const maxVerifiedReplies, maxVerifiedRows = 10, 1000
	return r.source.hasUnorderedTies && slices.Contains(w.unverified, r.source.name) &&
		len(r.listTies()) > min(maxVerifiedReplies*r.source.maxPageSize, maxVerifiedRows) && r.source.hasChangedRows(w.firstTick, lastTick)
}

type pageState struct {
	before, after walkState
	// isBackward is true for a previous page, for its bookmark, and for the recovering pages that lead to it.
	isBackward bool
	// delivered holds after.rows as a set. The first next page takes it, with the spare capacity of after.rows.
	delivered map[*row]bool
}

// sequenceKey identifies walks that must deliver the same rows in the same order.
type sequenceKey struct {
	search     *search
	changeTick int64
}

func (c *checker) getWalkStartTick(e *exchange) int64 {
	if e.origin == nil {
		return e.firstTick
	}
	return c.states[e.origin].before.firstTick
}

// startPage returns the state for which the request's token stands.
func (c *checker) startPage(e *exchange) *pageState {
	origin := c.states[e.origin]
	switch e.move {
	case moveFirst:
		return &pageState{before: walkState{firstTick: e.firstTick}}
	case movePrevious:
		return &pageState{before: origin.before, isBackward: true}
	case moveBookmark:
		if origin.isBackward {
			return &pageState{before: origin.after, isBackward: true}
		}
		return &pageState{before: origin.before}
	default:
		state := &pageState{before: origin.after, isBackward: origin.isBackward && e.origin.info.StopReason == api.StopRecovering}
		if !state.isBackward {
			state.delivered = origin.delivered
			origin.delivered = nil
		}
		return state
	}
}

func (c *checker) checkPage(e *exchange) {
	state := c.startPage(e)
	c.states[e] = state
	state.before.restarted = addNames(state.before.restarted, e.request.RestartSources)
	if state.isBackward && e.info.StopReason != api.StopRecovering {
		c.rewindWalk(e, &state.before)
	}
	if state.delivered == nil {
		state.before.rows = slices.Clip(state.before.rows)
		state.delivered = make(map[*row]bool, len(state.before.rows))
		for _, earlier := range state.before.rows {
			state.delivered[earlier.row] = true
		}
	}
	if !e.isExport {
		c.checkPageInfo(e, state)
	}
	state.after = state.before
	state.after.rowOffset += int64(len(e.rows))
	state.after.unverified = addNames(state.before.unverified, e.info.UnverifiedSources)
	state.after.hasIncompletePage = state.before.hasIncompletePage || !e.info.Complete
	for _, received := range e.rows {
		c.checkRow(e, state, received)
		c.checkTimeOrder(e, &state.after, received)
		if state.isBackward && received.isLate {
			continue // It was inserted into a later page, where it comes again.
		}
		state.after.rows = append(state.after.rows, received)
		state.delivered[received.row] = true
	}
	c.addEvidence(promiseExactlyOnce, "rows", len(e.rows))
	if e.move == moveBookmark && e.search.findLastChange(e.firstTick) > e.origin.lastTick {
		c.addEvidence(promiseExactlyOnce, "bookmarks reopened after a change", 1)
	}
	c.addResumeEvidence(e)
	c.checkSequence(e, &state.after)
	if e.info.NextPageToken == "" {
		c.checkEnd(e, state)
	}
}

// addResumeEvidence counts the changes between the page e and the reply that held its token.
func (c *checker) addResumeEvidence(e *exchange) {
	if e.origin == nil {
		return
	}
	for kind, events := range map[string][]interval{"a catalog change": c.catalogChanges, "a key rotation": c.keyRotations, "a replica fault": c.replicaFaults} {
		if slices.ContainsFunc(events, interval{e.origin.end, e.start}.overlaps) {
			c.addEvidence(promiseKeptPosition, "tokens used after "+kind, 1)
		}
	}
	if e.move != moveNext || e.search.order == api.OrderInterleave || len(e.origin.rows) == 0 {
		return
	}
	if last := e.origin.rows[len(e.origin.rows)-1]; last.hasChangedTie(e.origin.lastTick, e.firstTick) {
		c.addEvidence(promiseExactlyOnce, "pages resumed among changed "+last.describeTies(), 1)
	}
}

func (r *row) describeTies() string {
	switch {
	case r.time == 0 && r.source.class != federation.ClassSeekable:
		return "ties without a time that are read by cursors"
	case r.time == 0:
		return "ties without a time that are read by ranges"
	case !r.source.hasUnorderedTies:
		return "ties that ids order"
	case r.source.declaresNullKeys:
		return "unordered ties with null_keys"
	}
	return "unordered ties without null_keys"
}

func addNames(names, added []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(names, added))))
}

func (c *checker) checkPageInfo(e *exchange, state *pageState) {
	if e.info.RowOffset != state.before.rowOffset {
		c.rejectReply(e, promiseExactlyOnce, "row_offset is %d, expected %d", e.info.RowOffset, state.before.rowOffset)
		state.before.rowOffset = e.info.RowOffset
	}
	for _, name := range e.info.UnverifiedSources {
		listed := e.search.findSource(name)
		if listed == nil || listed.class == federation.ClassSeekable && listed.paging == pagingKeyset && !listed.hasRowsWithoutTime {
			c.rejectReply(e, promiseExactlyOnce, "unverified_sources has %s without a documented cause", name)
		}
	}
	isShort := len(e.rows) < *e.request.PageSize && e.info.StopReason == api.StopPageFull
	if len(e.rows) > *e.request.PageSize || isShort && (!state.isBackward || !isFirstPage(e.info)) {
		c.rejectReply(e, promiseExactlyOnce, "page_size is %d", *e.request.PageSize)
	}
}

func isFirstPage(info api.PageInfo) bool {
	return info.PreviousPageToken == "" && info.NoPreviousReason == ""
}

// rewindWalk removes the rows of a previous page from the end of walk. Its unchanged rows must be the last that the walk delivered.
func (c *checker) rewindWalk(e *exchange, walk *walkState) {
	walk.findAmbiguousRows(e)
	isChanged := func(r deliveredRow) bool {
		return !r.existsThroughout(walk.firstTick, e.lastTick) || walk.isAmbiguous(r.row)
	}
	earlier := slices.DeleteFunc(slices.Clone(walk.rows), isChanged)
	received := slices.DeleteFunc(slices.Clone(e.rows), isChanged)
	keptCount := max(len(earlier)-len(received), 0)
	c.addEvidence(promisePreviousPage, "pages", 1)
	switch {
	case !slices.Equal(earlier[keptCount:], received):
		c.rejectReply(e, promisePreviousPage, "the unchanged rows are %.600s, expected %.600s", formatRows(received), formatRows(earlier[keptCount:]))
	case isFirstPage(e.info) && keptCount > 0:
		c.rejectReply(e, promisePreviousPage, "previous_page_token is absent, but %d rows precede the page", keptCount)
	}
	walk.rows = earlier[:keptCount]
	walk.rowOffset -= int64(len(e.rows))
}

func formatRows(rows []deliveredRow) (text string) {
	for _, listed := range rows {
		text += listed.source.name + "/" + listed.id + " "
	}
	return text
}

func (c *checker) checkRow(e *exchange, state *pageState, received deliveredRow) {
	isUnmarkedRepeat := state.delivered[received.row] && !received.mayRepeat
	switch {
	case !e.search.matches(received.row):
		c.rejectReply(e, promiseExactlyOnce, "%v does not match the query", received.row)
	case !received.existsWithin(e.firstTick, e.lastTick):
		c.rejectReply(e, promiseNoStoredRow, "%v was not in its source during the request", received.row)
	case e.search.lacksKey(received.source) && !slices.Contains(e.info.UnverifiedSources, received.source.name):
		c.rejectReply(e, promiseExactlyOnce, "%v is from an unordered source that unverified_sources omits", received.row)
	case isUnmarkedRepeat && state.after.hasUnverifiedTies(received.row, e.lastTick):
		c.addEvidence(promiseExactlyOnce, "rows repeated in unverified ties", 1)
	case isUnmarkedRepeat:
		c.rejectReply(e, promiseExactlyOnce, "%v is repeated without may_repeat", received.row)
	case state.isBackward && received.isLate && !received.mayRepeat:
		c.rejectReply(e, promiseExactlyOnce, "%v is late on a previous page, but lacks may_repeat", received.row)
	case received.mayRepeat:
		c.checkRepeatMark(e, state, received)
	}
}

// checkRepeatMark requires a documented cause for the may_repeat of received.
func (c *checker) checkRepeatMark(e *exchange, state *pageState, received deliveredRow) {
	switch {
	case slices.Contains(state.after.restarted, received.source.name):
		c.addEvidence(promiseExactlyOnce, "rows with may_repeat after a restart", 1)
	case state.isBackward && received.isLate && (received.insertTick > state.after.firstTick || state.after.hasIncompletePage):
		c.addEvidence(promiseExactlyOnce, "rows with may_repeat that are late on a previous page", 1)
	case !received.source.hasChangedRows(state.after.firstTick, e.lastTick):
		c.rejectReply(e, promiseExactlyOnce, "%v has may_repeat, but its source has not changed", received.row)
	case e.isExport && slices.ContainsFunc(state.after.rows, received.isOtherVersion):
		c.addEvidence(promiseExactlyOnce, "rows with may_repeat that an export has in an earlier version", 1)
	case e.search.lacksKey(received.source):
		c.addEvidence(promiseExactlyOnce, "rows with may_repeat in an unordered source", 1)
	case received.hasChangedTie(state.after.firstTick, e.lastTick) && received.source.hasUnorderedTies:
		c.addEvidence(promiseExactlyOnce, "rows with may_repeat in unordered ties", 1)
	case received.hasChangedTie(state.after.firstTick, e.lastTick) && canMarkOrderedTie(e, &state.after, received.row):
		c.addEvidence(promiseExactlyOnce, "rows with may_repeat in changed ties that ids order", 1)
	case received.source.class != federation.ClassSeekable && e.search.order != api.OrderInterleave &&
		received.hasChangedUntimedTie(state.after.firstTick, e.lastTick):
		c.addEvidence(promiseExactlyOnce, "rows with may_repeat by the open bug of TestDeletedAnchorWithoutATimeMarksNoOrderedTie", 1)
	default:
		c.rejectReply(e, promiseExactlyOnce, "%v has may_repeat, but its source has a key and no change of its ties explains that", received.row)
	}
}

func (r deliveredRow) isOtherVersion(other deliveredRow) bool {
	return r.source == other.source && r.id == other.id && r.row != other.row
}

// canMarkOrderedTie reports whether a change among the ties of r, which ids order, can mark r as documented.
func canMarkOrderedTie(e *exchange, walk *walkState, r *row) bool {
	const minOrderedTies, maxSourcesWithIDs = 8, 12
	mayLackID := r.source.isBehindGateway || len(e.search.sources) > maxSourcesWithIDs
	precedingCount, hasDeletedTie := 0, false
	for _, tie := range r.listTies() {
		isEarlier := tie != r && tie.idNumber > r.idNumber == (e.search.order == api.OrderNewest)
		if isEarlier && e.search.matches(tie) && tie.existsThroughout(walk.firstTick, e.lastTick) {
			precedingCount++
		}
		hasDeletedTie = hasDeletedTie || tie.existsWithin(walk.firstTick, e.lastTick) && tie.deleteTick.Load() <= e.lastTick
	}
	return precedingCount < minOrderedTies || mayLackID && hasDeletedTie || walk.isAmbiguous(r)
}

func (c *checker) checkTimeOrder(e *exchange, walk *walkState, received deliveredRow) {
	isUnchanged := received.existsThroughout(walk.firstTick, e.lastTick)
	if received.isLate && isUnchanged && !received.mayRepeat && !walk.hasIncompletePage {
		c.rejectReply(e, promiseOrder, "%v is marked late, but no page was incomplete", received.row)
	}
	// A gateway does not say whether a row without a time ends its source, or has arrived after all others were deleted.
	isUnsorted := func(r deliveredRow) bool {
		return r.isLate || r.mayRepeat || r.time == 0 && r.insertTick > walk.firstTick && r.source.isBehindGateway
	}
	if e.search.order == api.OrderInterleave || isUnsorted(received) {
		return
	}
	for _, earlier := range slices.Backward(walk.rows) {
		if isUnsorted(earlier) {
			continue
		}
		if received.time != earlier.time && received.time < earlier.time == (e.search.order == api.OrderOldest) {
			c.rejectReply(e, promiseOrder, "%v follows %v, and is not marked late", received.row, earlier.row)
		}
		return
	}
}

// checkSequence compares walks whose sources were in one state from their first page on.
func (c *checker) checkSequence(e *exchange, walk *walkState) {
	key := sequenceKey{e.search, e.search.findLastChange(e.lastTick)}
	if key.changeTick > walk.firstTick || walk.hasIncompletePage || len(walk.restarted) > 0 {
		return
	}
	longest := c.rowSequences[key]
	start := max(len(walk.rows)-len(e.rows), 0)
	end := min(len(walk.rows), len(longest))
	if start < end {
		c.addEvidence(promiseOrder, "rows compared between walks", end-start)
		if !slices.Equal(walk.rows[start:end], longest[start:end]) {
			c.rejectReply(e, promiseOrder, "rows %d to %d differ from those of another walk", start, end)
		}
	}
	if len(walk.rows) > len(longest) {
		c.rowSequences[key] = walk.rows
	}
}

func (c *checker) checkEnd(e *exchange, state *pageState) {
	c.addEvidence(promiseExactlyOnce, "walks ended", 1)
	if e.search.findLastChange(e.lastTick) > state.after.firstTick {
		c.addEvidence(promiseExactlyOnce, "walks ended after a change", 1)
	}
	for _, selected := range e.search.sources {
		for _, expected := range selected.rowsByText {
			switch {
			case !e.search.matches(expected) || !expected.existsThroughout(state.after.firstTick, e.lastTick):
			case state.delivered[expected] || slices.Contains(state.after.optionalRows, expected):
			default:
				c.rejectReply(e, promiseExactlyOnce, "%v was never delivered", expected)
			}
		}
	}
}
