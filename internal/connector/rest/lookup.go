package rest

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/query/match"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/transport/httpsource"
)

const (
	// maxSelectedIDCount keeps {id.in} within the length of a URL.
	maxSelectedIDCount = 50
	// maxRecordCount is the number of rows up to which a request for each is cheaper for an API than the page that holds them.
	maxRecordCount = 4
	// sparseRunCount is the number of lists that are tried for rows that may lie far apart, before each gets its own.
	sparseRunCount = 4
	// maxOriginPageCount bounds the pages that are read from one origin. An API may shorten its pages, or widen a time to a day.
	maxOriginPageCount = 16
)

// rowFinder lists the rows of PageRequest.Locators.
type rowFinder struct {
	*connector
	request    source.PageRequest
	originType originType
	// isDense is true if the API applies all of the query, so that the rows are probably consecutive.
	isDense bool
}

// fetchLocatedRows serves request.Locators. partitions is nil unless the source has them.
func (c *connector) fetchLocatedRows(ctx context.Context, request source.PageRequest, partitions []*partition, yield func(*source.Row) error) (source.Cursor, error) {
	ctx, cancel := context.WithCancel(ctx)
	bound := *c
	bound.prefetched = new(detailPrefetch)
	defer bound.prefetched.running.Wait()
	defer cancel()
	var lookups []*lookup
	for _, locator := range request.Locators {
		decoded, err := bound.decodeLocator(locator, partitions)
		if err != nil {
			return source.Cursor{}, err
		}
		if decoded.owner != nil {
			lookups = append(lookups, decoded)
		}
	}
	bound.prefetchDetails(ctx, lookups, request.Memory)
	// The rows of an unserved partition are missing, so the engine searches again and gets the row that names it.
	if err := bound.newRowFinder(request).findRows(ctx, lookups); err != nil && !errors.As(err, new(*unservedError)) {
		return source.Cursor{}, err
	}
	lookups = slices.DeleteFunc(lookups, func(sought *lookup) bool { return !sought.isFound() })
	found := &batch{}
	for _, sought := range lookups {
		found.entries = append(found.entries, sought.entry)
	}
	matcher := match.Compile(request.Filter)
	return bound.emitBatch(ctx, request, found, func(row *source.Row) error {
		sought := lookups[0]
		lookups = lookups[1:]
		if sought.isUnfiltered && !matcher.Match(&row.Record) {
			return nil
		}
		row.Locator = append(row.Locator[:0], sought.locator...)
		return yield(row)
	})
}

func (c *connector) newRowFinder(request source.PageRequest) *rowFinder {
	pushedFields := request.Filter.ListFields()
	isUnpushed := func(name string) bool { return !slices.Contains(pushedFields, name) }
	return &rowFinder{
		connector: c, request: request, originType: c.getOriginType(request.Order),
		isDense: !slices.ContainsFunc(request.Residual.ListFields(), isUnpushed),
	}
}

// findRows sets the item of each lookup whose row exists. Each step sends its requests side by side, and only for the rows that
// are still missing.
func (f *rowFinder) findRows(ctx context.Context, lookups []*lookup) error {
	depth := f.admission.PipelineDepth
	if f.isPartitioned() { // An API limits each partition by itself.
		depth = min(depth*len(groupMissingRows(lookups, false)), maxParallelPartitions)
	}
	runSize := f.selectRunSize(len(lookups), depth)
	if runSize > 0 {
		var runs [][]*lookup
		for _, group := range groupMissingRows(lookups, false) {
			runs = slices.AppendSeq(runs, slices.Chunk(group, runSize))
		}
		err := runConcurrently(ctx, depth, runs, f.readRun)
		if err != nil || f.originType == originNone {
			return err
		}
	}
	var groups [][]*lookup
	for _, group := range groupMissingRows(lookups, true) {
		if len(group) <= maxRecordCount && f.canFetchRecord(group[0]) {
			groups = slices.AppendSeq(groups, slices.Chunk(group, 1))
		} else {
			groups = append(groups, group)
		}
	}
	if err := runConcurrently(ctx, depth, groups, f.readOrigin); err != nil {
		return err
	}
	// Insertions and deletions move rows to other pages.
	return runConcurrently(ctx, depth, lookups, f.readRecord)
}

// selectRunSize returns the number of consecutive lookups that one list is asked for, or 0 if each origin gets its own list.
func (f *rowFinder) selectRunSize(lookupCount, depth int) int {
	// A list may hold some other rows too.
	maxSize := max(f.capabilities.MaxPageSize*3/4, 1)
	switch {
	case f.originType == originNone:
		return min(f.capabilities.MaxPageSize, maxSelectedIDCount)
	case f.originType == originPageCursor, !f.isDense && lookupCount <= depth:
		return 0
	case f.isDense:
		return maxSize
	default:
		return min(lookupCount/sparseRunCount+1, maxSize)
	}
}

// groupMissingRows groups the lookups without a row by their partition and, with byOrigin, by their origin. It keeps their order.
func groupMissingRows(lookups []*lookup, byOrigin bool) (groups [][]*lookup) {
	type groupKey struct {
		partition *partition
		origin    string
	}
	indexByKey := map[groupKey]int{}
	for _, sought := range slices.DeleteFunc(slices.Clone(lookups), (*lookup).isFound) {
		key := groupKey{partition: sought.owner.partition}
		if byOrigin {
			key.origin = sought.origin
		}
		if _, isKnown := indexByKey[key]; !isKnown {
			indexByKey[key] = len(groups)
			groups = append(groups, nil)
		}
		groups[indexByKey[key]] = append(groups[indexByKey[key]], sought)
	}
	return groups
}

// readRun sends one request for lookups that follow each other in a page.
func (f *rowFinder) readRun(ctx context.Context, run []*lookup) error {
	limit := f.capabilities.MaxPageSize
	if f.originType == originNone {
		return f.readList(ctx, run, limit, maxOriginPageCount)
	}
	if f.isDense && f.originType == originRowCursor {
		limit = min(len(run)+len(run)/4, limit)
	}
	return f.readList(ctx, run, limit, 1)
}

// readOrigin looks for lookups that have the same origin.
func (f *rowFinder) readOrigin(ctx context.Context, group []*lookup) error {
	switch {
	case len(group) == 1 && f.canFetchRecord(group[0]):
		return f.readRecord(ctx, group[0])
	case f.originType == originTime:
		return f.readList(ctx, group, f.capabilities.MaxPageSize, maxOriginPageCount)
	case f.originType == originRowCursor:
		return f.readList(ctx, group, 1, 1)
	case f.Paging.Type == pagingOffset:
		return f.readList(ctx, group, f.getOffsetBlockSize(), maxOriginPageCount)
	default:
		return f.readList(ctx, group, f.capabilities.MaxPageSize, 1)
	}
}

func (f *rowFinder) canFetchRecord(sought *lookup) bool {
	return f.Record != nil && sought.id != "" && f.originType == originPageCursor
}

// readRecord requests a missing row by record.path, once.
func (f *rowFinder) readRecord(ctx context.Context, sought *lookup) (err error) {
	if sought.isFound() || sought.isUnfiltered || !f.canFetchRecord(sought) {
		return nil
	}
	sought.isUnfiltered = true
	sought.item, err = sought.owner.findItem(ctx, sought.id)
	if errors.Is(err, source.ErrRecordNotFound) || errors.Is(err, errors.ErrUnsupported) {
		return nil
	}
	return err
}

// readList reads up to maxPageCount pages from the origin of the first of lookups, until it has found them all.
func (f *rowFinder) readList(ctx context.Context, lookups []*lookup, limit, maxPageCount int) error {
	owner, request := f.buildListRequest(lookups, limit)
	missing := slices.Clone(lookups)
	for range maxPageCount {
		listed, err := owner.readBatch(ctx, request)
		// Jira refuses a list of ids of which one was deleted. The scan that follows a missing row reports any other cause.
		isRefused := httpsource.HasCode(err, api.SourceInvalidResponse) && !source.IsAuthenticationFailure(err)
		if httpsource.HasCode(err, api.SourceCursorExpired) || isRefused && f.originType == originNone {
			return nil
		}
		if err != nil {
			return err
		}
		for _, listedRow := range listed.entries {
			id := f.readID(listedRow.item)
			if index := slices.IndexFunc(missing, func(sought *lookup) bool { return sought.matchesID(id) }); index >= 0 {
				listedRow.owner = missing[index].owner
				missing[index].entry = listedRow
				missing = slices.Delete(missing, index, index+1)
			}
		}
		if len(missing) == 0 || !listed.next.Valid || f.hasPassedOrigin(listed, missing[0]) {
			break
		}
		request.Cursor = listed.next
	}
	return nil
}

// hasPassedOrigin reports whether the times of listed lead away from that of sought, as when the API takes only one bound.
func (f *rowFinder) hasPassedOrigin(listed *batch, sought *lookup) bool {
	if f.originType != originTime || len(listed.entries) == 0 {
		return false
	}
	measureDistance := func(listedRow entry) time.Duration {
		instant, _ := f.readTime(listedRow.item)
		return instant.Truncate(time.Second).Sub(sought.getOriginTime()).Abs()
	}
	return measureDistance(listed.entries[len(listed.entries)-1]) > measureDistance(listed.entries[0])
}

func (f *rowFinder) buildListRequest(lookups []*lookup, limit int) (*connector, source.PageRequest) {
	first := lookups[0]
	owner := *first.owner
	owner.isLookup = true
	request := source.PageRequest{Filter: f.request.Filter, Order: f.request.Order, Limit: limit, Memory: f.request.Memory}
	switch f.originType {
	case originNone:
		for _, sought := range lookups {
			if plainPattern.MatchString(sought.id) {
				owner.selectedIDs = append(owner.selectedIDs, sought.id)
			}
		}
	case originTime:
		compareOrigins := func(left, right *lookup) int { return strings.Compare(left.origin, right.origin) }
		request.Order = f.selectTimeOrder(request.Order)
		request.Filter = query.And(
			request.Filter,
			query.NewFilter(*newTimeBound(query.OpGreaterOrEqual, slices.MinFunc(lookups, compareOrigins).getOriginTime())),
			query.NewFilter(*newTimeBound(query.OpLess, slices.MaxFunc(lookups, compareOrigins).getOriginTime().Add(time.Second))),
		)
	default:
		request.Cursor = source.Cursor{Value: first.origin, Valid: first.origin != ""}
	}
	return &owner, request
}
