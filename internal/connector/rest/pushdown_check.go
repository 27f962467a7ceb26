package rest

import (
	"context"
	"slices"
	"time"

	"github.com/tidwall/gjson"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/query/match"
	"github.com/fedsearch/fedsearch/internal/record"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/transport/httpsource"
)

const (
	// maxRankedReplyCount bounds a pass over a list that may be ranked by relevance, where a sampled row can have any offset.
	maxRankedReplyCount = 4
	// maxPushdownPassCount bounds the passes over a list whose sampled rows keep changing.
	maxPushdownPassCount = 4
	// maxIndexingDelay is how long after a row was written the API's search index may lack it.
	maxIndexingDelay = 5 * time.Minute
)

func isTextPredicate(predicate *query.Predicate) bool { return predicate.Type == query.Text }

// isSampledPredicate excludes time bounds, which checkRangeConditions tests.
func isSampledPredicate(predicate *query.Predicate) bool {
	return predicate.Type != query.Time && predicate.Field != query.IDField
}

// needsPushdownCheck reports whether request starts a list whose filter relies on the entry's declarations, and reads no detail.
func (c *connector) needsPushdownCheck(request source.PageRequest) bool {
	predicates := listPredicates(request.Filter)
	return c.Preset == "" && !request.Cursor.Valid && slices.ContainsFunc(predicates, isSampledPredicate) &&
		!slices.ContainsFunc(predicates, isRangeBound) && !slices.ContainsFunc(request.Filter.ListFields(), c.isDetailField)
}

// readCheckedBatch is readBatch, but fails if the list of request lacks a result of sampleMatches.
func (c *connector) readCheckedBatch(ctx context.Context, request source.PageRequest) (*batch, error) {
	if !c.needsPushdownCheck(request) || c.endChecks.hasOutcome(request, outcomeValidPushdown, "") {
		return c.readBatch(ctx, request)
	}
	if c.endChecks.hasOutcome(request, outcomeSampleExceedsQuota, "") {
		reportUnverified(request)
		return c.readBatch(ctx, request)
	}
	missingIDs := c.sampleMatches(ctx, request)
	first, err := c.readBatch(ctx, request)
	if httpsource.HasCode(err, api.SourceRateLimited) { // Each retry would spend the quota on the sample again.
		c.endChecks.addOutcome(request, outcomeSampleExceedsQuota, "")
	}
	if err != nil {
		return nil, err
	}
	for _, listed := range first.entries {
		listedID := c.readID(listed.item)
		missingIDs = slices.DeleteFunc(missingIDs, func(id string) bool { return id == listedID })
	}
	if len(missingIDs) == 0 {
		return first, nil
	}
	err = c.runOptionalCheck(ctx, request, true, func(ctx context.Context) error { return c.checkMatchesAreListed(ctx, request, missingIDs) })
	if err == nil && !c.endChecks.hasOutcome(request, outcomeProbesUnavailable, "") {
		c.endChecks.addOutcome(request, outcomeValidPushdown, "")
	}
	return first, err
}

// checkMatchesAreListed fails if the list of request lacks one of missingIDs.
func (c *connector) checkMatchesAreListed(ctx context.Context, request source.PageRequest, missingIDs []string) error {
	maxReplyCount := maxSecondPassReplyCount
	if request.Order == source.OrderSource && slices.ContainsFunc(listPredicates(request.Filter), isTextPredicate) {
		maxReplyCount = maxRankedReplyCount
	}
	// The rows must match before and after each of two passes, since one may be changing, or the list shifting.
	for passCount, confirmedCount := 0, 0; confirmedCount < 2; passCount++ {
		if len(missingIDs) == 0 || passCount == maxPushdownPassCount {
			return nil
		}
		if rowCount, err := c.countRowsWithout(ctx, request, maxReplyCount, missingIDs...); rowCount < 0 {
			return ignoreRejection(err)
		}
		changedIDs, err := c.listMissingIDs(ctx, c.newSampleCall(request), func(read *page) []string { return c.listMatchIDs(request, read) }, missingIDs...)
		if err != nil {
			return ignoreRejection(err)
		}
		confirmedCount++
		if len(changedIDs) > 0 {
			missingIDs, confirmedCount = removeIDs(missingIDs, changedIDs), 0
		}
	}
	return newInvalidReplyError("the API's filter omits a row that matches; remove pushdown from the fields %q", request.Filter.ListFields())
}

// newSampleCall returns the call for one page with only the time bounds of request.
func (c *connector) newSampleCall(request source.PageRequest) call {
	request.Limit = c.maxPageSize
	sent := c.newCall(request)
	sent.predicates = slices.DeleteFunc(sent.predicates, isSampledPredicate)
	return sent
}

// sampleMatches returns the matches in the reply to newSampleCall. A failure gives no ids, since an API may require the filter.
func (c *connector) sampleMatches(ctx context.Context, request source.PageRequest) []string {
	unfiltered := source.PageRequest{Order: request.Order}
	if c.endChecks.hasOutcome(unfiltered, outcomeSampleTimeout, "") {
		return nil
	}
	// An API may be slow without a filter, so the sample ends before the timeout of the source does.
	sample, err := c.readPage(httpsource.WithRequestTimeout(ctx, c.environment.Timeout/3), c.newSampleCall(request))
	if httpsource.HasCode(err, api.SourceTimeout) && ctx.Err() == nil {
		c.endChecks.addOutcome(unfiltered, outcomeSampleTimeout, "")
	}
	if httpsource.HasCode(err, api.SourceRateLimited) {
		reportUnverified(request)
	}
	if err != nil {
		return nil
	}
	return c.listMatchIDs(request, sample)
}

// listMatchIDs returns the ids of the rows of sample that satisfy the whole filter of request.
func (c *connector) listMatchIDs(request source.PageRequest, sample *page) (ids []string) {
	// A declaration of pushdown promises only the strict matches.
	request.Filter = request.Filter.MapPredicates(func(leaf query.Filter) query.Filter {
		strict := *leaf.Predicate
		strict.IsLenient = strict.IsLenient && !strict.IsLenientAtSource
		return query.NewFilter(strict)
	})
	// A value that cannot be read satisfies a comparison and its negation, and says nothing about the API's filter.
	matcher, negation := match.Compile(request.Filter), match.Compile(query.Filter{Kind: query.KindNot, Children: []query.Filter{request.Filter}})
	var builder record.Builder
	var row record.Record
	for _, item := range slices.DeleteFunc(slices.Clone(sample.items), c.mayBeUnindexed) {
		if draft, err := c.mapRow(item); err == nil && draft.buildRecord(&builder, &row) == nil && matcher.Match(&row) && !negation.Match(&row) {
			ids = append(ids, c.readID(item))
		}
	}
	return ids
}

// mayBeUnindexed reports whether a time field of item is within maxIndexingDelay of the present.
func (c *connector) mayBeUnindexed(item gjson.Result) bool {
	return slices.ContainsFunc(c.schema, func(field query.Field) bool {
		if field.Type != query.Time {
			return false
		}
		instant, hasTime := c.readTimeField(item, field.Name)
		return hasTime && time.Since(instant).Abs() < maxIndexingDelay
	})
}
