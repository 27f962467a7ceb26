package count

import (
	"cmp"
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"time"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/base/sleep"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/engine/limiter"
	"github.com/fedsearch/fedsearch/internal/engine/merge"
	"github.com/fedsearch/fedsearch/internal/engine/site"
	"github.com/fedsearch/fedsearch/internal/engine/stream"
	"github.com/fedsearch/fedsearch/internal/query/match"
	"github.com/fedsearch/fedsearch/internal/record"
	"github.com/fedsearch/fedsearch/internal/scheduler"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	// maxPasses bounds how often a source is counted from its start because it changed under the count.
	maxPasses = 3
	// cycleRowFactor times the rows before the first marked one are read to tell a cycle from a change. A stream refuses a
	// cycle before its row count has doubled twice.
	cycleRowFactor = 4
	// A source waits about memoryBackoff for memory, up to maxMemoryWaits times in a row.
	memoryBackoff  = 200 * time.Millisecond
	maxMemoryWaits = 150
)

// sourceCounter counts one source.
type sourceCounter struct {
	Source
	job   *job
	index int
	state merge.SourceState
	// months, terms and unreadCounts hold what this counter has added to the tally. ownsTally is true if that is all of the
	// source's count.
	months       Histogram
	terms        *TermTally
	unreadCounts source.UnreadCounts
	ownsTally    bool
	// hasAskedTotal is true once the source's own count was tried.
	hasAskedTotal bool
	// hasMarkedRows is true if a match that may repeat has ended the last pass.
	hasMarkedRows bool
}

// run counts the source to its end.
func (c *sourceCounter) run(ctx context.Context) (err error) {
	defer stream.RecoverPanic(&err)
	for passCount := 1; ; passCount++ {
		c.hasMarkedRows = false
		err = c.readStream(ctx, math.MaxInt64, c.addBatch)
		if hasSourceCode(err, api.SourceChanged) && passCount == maxPasses {
			err = cmp.Or(c.checkNoCycle(ctx), err)
		}
		if hasSourceCode(err, api.SourceCursorLoop) && c.Definition.Class == iterator.ClassUnordered {
			return cmp.Or(c.resetTally(), err) // The tally may hold several laps of the cycle.
		}
		if !hasSourceCode(err, api.SourceChanged) || passCount == maxPasses {
			return err
		}
		if err := c.resetTally(); err != nil {
			return err
		}
	}
}

// resetTally returns the source to its start, or returns ErrCheckpointVoid if a checkpoint holds a part of its count.
func (c *sourceCounter) resetTally() error {
	if !c.ownsTally {
		return ErrCheckpointVoid
	}
	c.replaceTally(Histogram{}, merge.SourceState{})
	return nil
}

func hasSourceCode(err error, code api.SourceCode) bool {
	failure, isFailure := errors.AsType[*source.Error](err)
	return isFailure && failure.Code == code
}

// checkNoCycle reads on without counting, and returns the cursor_loop error if a cycle has caused the marks of the last
// batch. A stream without any order marks the rows of a long cycle before it refuses them.
func (c *sourceCounter) checkNoCycle(ctx context.Context) error {
	if !c.hasMarkedRows || c.Definition.Class != iterator.ClassUnordered {
		return nil
	}
	err := c.readStream(ctx, cycleRowFactor*c.state.RowCount, func(*iterator.Batch) error { return nil })
	if !hasSourceCode(err, api.SourceCursorLoop) {
		return nil
	}
	return err
}

// readStream passes the batches after the position to useBatch, up to the end or to maxRowCount rows. The first reply ends
// most sources, so it is requested alone.
func (c *sourceCounter) readStream(ctx context.Context, maxRowCount int64, useBatch func(*iterator.Batch) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	memory := &transport{counter: c}
	defer memory.close()
	reader, err := c.openReader(memory)
	if err != nil {
		return err
	}
	replyRows := c.getReplyRowCount()
	var rowCount int64
	var stall merge.Stall
	for depth, waitCount := 1, 0; !c.state.AtEnd && rowCount < maxRowCount; {
		depth = min(depth, c.job.getPipelineDepth(replyRows, int(c.Definition.EstimateFilterBytes())))
		demand := iterator.Demand{MinRowCount: rowCount + int64(depth*replyRows)}
		demand.ExpectedRowCount = demand.MinRowCount
		batch, err := reader.Next(ctx, demand)
		switch {
		case errors.Is(err, limiter.ErrOverloaded) && waitCount < maxMemoryWaits:
			depth = 1
			waitCount++
			err = sleep.For(ctx, memoryBackoff/2+rand.N(memoryBackoff))
		case batch != nil:
			depth *= 2
			waitCount = 0
			rowCount += int64(batch.RowCount)
			err = cmp.Or(useBatch(batch), c.checkProgress(&stall, batch))
			memory.Release(batch.ByteCount)
		}
		if failure, isFailure := errors.AsType[*source.Error](err); isFailure && !errors.As(err, new(requestError)) {
			c.Policy.RecordFailure(failure.Code)
		}
		if err != nil || batch != nil && batch.IsLast {
			return err
		}
		if batch != nil && !c.hasAskedTotal {
			c.hasAskedTotal = true
			c.useOwnCount(ctx)
		}
	}
	return nil
}

func (c *sourceCounter) openReader(memory *transport) (site.BatchSource, error) {
	if site.FindMember(c.Definition.Connector) == nil {
		return stream.NewReader(c.Definition, memory, c.state.GetStart())
	}
	return c.job.dispatcher.NewReader(site.ReaderOptions{
		Definition: c.Definition, Start: c.state.GetStart(), Account: memory, Policy: c.Policy, Class: scheduler.ClassBackground,
	}), nil
}

// checkProgress adds batch to stall, and returns an error if that exceeds the bound of a walk.
func (c *sourceCounter) checkProgress(stall *merge.Stall, batch *iterator.Batch) error {
	stall.AddBatch(batch)
	maxCost := stall.ComputeMaxCost(c.MaxEmptyReplies, c.state.RowCount, c.Definition.Window)
	if stall.ComputeCost(maxCost) > maxCost {
		return stall.NewError(c.CanExpire)
	}
	return nil
}

func (c *sourceCounter) addBatch(batch *iterator.Batch) error {
	added, addedTerms := Histogram{}, c.terms.newEmpty()
	row := record.Record{Members: []record.Member{{Name: []byte(source.TimeField)}}}
	var summary match.Summary
	var withheldCount int64
	for index := range batch.Matches {
		match, month := &batch.Matches[index], NoMonth
		if c.hasMarkedRows = match.MayRepeat; match.MayRepeat {
			return source.Errorf(api.SourceChanged, "its rows moved during the count, so that row %d may have been counted before", c.state.RowCount+int64(match.Index)+1)
		}
		if !summary.Parse(match.Fields, c.terms.getTermCount()) {
			return source.Errorf(api.SourceInvalidResponse, "a match does not say which terms it has")
		}
		addedTerms.addMatch(c.index, &summary)
		if row.Members[0].Value = summary.Time; summary.IsWithheld {
			withheldCount++
		}
		if rowTime, hasTime, err := row.GetTime(); hasTime && err == nil {
			month = getMonth(rowTime)
		}
		added[month]++
	}
	var addedUnread source.UnreadCounts
	if !batch.CountUnreadRows(&addedUnread, 0, batch.RowCount) {
		return source.Errorf(api.SourceChanged, "its rows moved during the count, so that some may have been counted before")
	}
	c.unreadCounts.Add(&addedUnread, 1)
	c.months.add(added, 1)
	c.terms.add(addedTerms, 1)
	c.state.ConsumeBatch(batch)
	c.job.update(func(progress *Progress) {
		progress.Tally.Months.add(added, 1)
		progress.Tally.Terms.add(addedTerms, 1)
		progress.Tally.UnreadCounts.Add(&addedUnread, 1)
		progress.Tally.Counts[c.index] += int64(len(batch.Matches))
		progress.Tally.WithheldCounts[c.index] += withheldCount
		progress.State.Sources[c.index] = c.state
		progress.Tally.IsUnverified[c.index] = progress.Tally.IsUnverified[c.index] || batch.IsUnverified
	})
	return nil
}

// replaceTally makes months the count of the source up to end. It requires ownsTally.
func (c *sourceCounter) replaceTally(months Histogram, end merge.SourceState) {
	c.job.update(func(progress *Progress) {
		progress.Tally.Months.add(c.months, -1)
		progress.Tally.Months.add(months, 1)
		progress.Tally.Terms.add(c.terms, -1)
		progress.Tally.UnreadCounts.Add(&c.unreadCounts, -1)
		progress.Tally.IsUnverified[c.index], progress.Tally.WithheldCounts[c.index] = false, 0
		progress.Tally.Counts[c.index], progress.State.Sources[c.index] = months.GetTotal(), end
	})
	c.months, c.terms, c.unreadCounts = months, c.terms.newEmpty(), source.UnreadCounts{}
	c.state = end
}
