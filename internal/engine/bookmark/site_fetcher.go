package bookmark

import (
	"context"
	"slices"
	"sort"

	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/engine/limiter"
	"github.com/fedsearch/fedsearch/internal/engine/site"
	"github.com/fedsearch/fedsearch/internal/engine/stream"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/scheduler"
	"github.com/fedsearch/fedsearch/internal/scheduler/profile"
)

// fetchFunc returns the matches of one read of a list.
type fetchFunc func() ([]*iterator.Match, error)

// planSiteSelections returns the ranges that hold matches, which a gateway has sent, or nil if the stream is as good or no key
// reaches one of them. A gateway sends only the matches of a range, so no selection skips a row.
func planSiteSelections(definition *stream.Definition, batches []*iterator.Batch, matches []streamMatch) []selection {
	hasTightRange := definition.RangePushdown == query.PushdownExact || !batches[len(batches)-1].IsRangeLoose
	isUnreachable := func(match streamMatch) bool { return !canReachByKey(definition, match) }
	if definition.Class != iterator.ClassSeekable || !definition.AllowsRanges() || !definition.PushesRangeEnd || !hasTightRange ||
		slices.ContainsFunc(matches, isUnreachable) {
		return nil
	}
	// The run of ties in which the page starts may have earlier matches, so it is read from the page's position.
	leadingCount := sort.Search(len(matches), func(index int) bool { return matches[index].run.start >= 0 })
	selections := groupMatches(definition, matches[leadingCount:], true)
	for index := range selections {
		selections[index].rowCount += selections[index].skipCount
		selections[index].skipCount = 0
	}
	if leadingCount > 0 {
		leading := selection{request: &iterator.Read{Limit: matches[leadingCount-1].index + 1}, matchCount: leadingCount}
		selections = slices.Insert(selections, 0, leading)
	}
	return selections
}

// prepareLocators adds the read of locators to the next flush of dispatcher.
func (s *sourceFetcher) prepareLocators(ctx context.Context, dispatcher *site.Dispatcher, locators []string) fetchFunc {
	demand := iterator.Demand{MinRowCount: int64(len(locators)), MinMatchCount: int64(len(locators))}
	fetch := s.prepareSiteRead(ctx, dispatcher, site.ReaderOptions{Definition: s.Definition, Locators: locators}, demand)
	return func() ([]*iterator.Match, error) {
		matches, err := fetch()
		if err != nil {
			return nil, err
		}
		return orderByLocators(matches, locators)
	}
}

// prepareSelection does the same for the ranges of read, or without any for the rows after the page's position.
func (s *sourceFetcher) prepareSelection(ctx context.Context, dispatcher *site.Dispatcher, read *selection) fetchFunc {
	if len(read.ranges) == 0 {
		rowCount := int64(read.request.Limit)
		demand := iterator.Demand{MinRowCount: rowCount, MaxRowCount: rowCount, MinMatchCount: int64(read.matchCount)}
		return s.prepareSiteRead(ctx, dispatcher, site.ReaderOptions{Definition: s.Definition, Start: s.Start}, demand)
	}
	definition := *s.Definition
	definition.Pushed = read.buildFilter(s.Definition, s.Definition.KeyType)
	start := iterator.Start{Continuation: iterator.Continuation{Key: read.ranges[0].first}}
	demand := iterator.Demand{
		MinRowCount: int64(read.rowCount), ExpectedRowCount: int64(read.rowCount), IsEndUnlikely: true,
		MinMatchCount: int64(read.matchCount), MaxRowCount: int64(inexactRowFactor * definition.Capabilities.MaxPageSize),
	}
	return s.prepareSiteRead(ctx, dispatcher, site.ReaderOptions{Definition: &definition, Start: start}, demand)
}

// prepareSiteRead returns the function that waits for the first MinMatchCount matches of demand.
func (s *sourceFetcher) prepareSiteRead(
	ctx context.Context, dispatcher *site.Dispatcher, options site.ReaderOptions, demand iterator.Demand,
) fetchFunc {
	options.Account, options.Policy = siteAccount{s.memory}, s.Policy
	options.Profile = profile.FromContext(ctx)
	reader := dispatcher.NewReader(options)
	reader.Prepare(demand, scheduler.ClassPage)
	return func() (matches []*iterator.Match, _ error) {
		for requestCount := 1; int64(len(matches)) < demand.MinMatchCount; {
			batch, err := reader.Next(ctx, demand)
			switch {
			case err != nil:
				return nil, err
			case batch != nil:
				profile.FromContext(ctx).AddRows(batch.RowCount)
				for index := range batch.Matches {
					matches = append(matches, &batch.Matches[index])
				}
			case reader.CountMissingRows(demand) == 0 || requestCount > spareReplyCount:
				return nil, ErrMismatch
			default:
				requestCount++
				reader.Prepare(demand, scheduler.ClassPage)
				dispatcher.Flush()
			}
		}
		return matches[:demand.MinMatchCount], nil
	}
}

// siteAccount is a site.Account whose memory stays reserved until the page ends.
type siteAccount struct{ memory *limiter.Usage }

func (a siteAccount) Reserve(byteCount int) error { return a.memory.Reserve(int64(byteCount)) }

func (siteAccount) LimitRetainedBytes(byteCount int) int { return byteCount }

func (siteAccount) CountRequest() {}
