package store

import (
	"context"
	"errors"
	"slices"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/query/match"
	"github.com/fedsearch/fedsearch/internal/source"
)

// The sample of CountMatches ends at whichever of these it reaches first.
const (
	maxSampleRows     = 2000
	maxSampleBytes    = 8 << 20
	maxSampleRequests = 3
	// firstSampleRows keeps the first reply small, before the size of a row is known.
	firstSampleRows = 200
)

// CountMatches counts the rows that satisfy pushed and residual. It reads a sample of the pushed stream. If that is the
// whole stream the count is exact; otherwise the source's own count is scaled by the share of matches in the sample. It
// returns errors.ErrUnsupported in place of an estimate that no match supports.
func CountMatches(ctx context.Context, connector source.Connector, pushed, residual query.Filter) (api.HitCount, error) {
	matcher, maxPageSize := source.NewRowMatcher(ctx, match.Compile(residual)), connector.Capabilities().MaxPageSize
	request := source.PageRequest{Filter: pushed, Residual: residual, Order: source.OrderSource, Limit: min(firstSampleRows, maxPageSize)}
	var rowCount, matchCount, byteCount int
	for requestCount := 0; requestCount < maxSampleRequests && request.Limit > 0; requestCount++ {
		var err error
		request.Cursor, err = connector.FetchPage(ctx, request, func(row *source.Row) error {
			rowCount++
			byteCount += len(row.JSON)
			if matcher.Match(row) {
				matchCount++
			}
			return matcher.Err()
		})
		if err != nil || !request.Cursor.Valid {
			return api.HitCount{Count: int64(matchCount), Exact: true}, err
		}
		if rowCount > 0 {
			request.Limit = min(maxPageSize, maxSampleRows-rowCount, (maxSampleBytes-byteCount)/(byteCount/rowCount))
		}
	}
	counter, canCount := source.As[source.Counter](connector)
	mayBeExact := IsPushedKeywordFilter(pushed, residual)
	if !canCount || matchCount == 0 && !mayBeExact {
		return api.HitCount{}, errors.ErrUnsupported
	}
	candidates, err := counter.CountRows(ctx, pushed)
	switch {
	case err != nil || mayBeExact && candidates.Exact:
		return candidates, err
	case matchCount == 0:
		return api.HitCount{}, errors.ErrUnsupported
	}
	return api.HitCount{Count: max(candidates.Count, int64(rowCount)) * int64(matchCount) / int64(rowCount)}, nil
}

// IsPushedKeywordFilter reports whether each conjunct of residual is also one of pushed, and tests only keywords with IsLenientAtSource.
// A connector calls the count of such a filter exact only if every counted row matches.
func IsPushedKeywordFilter(pushed, residual query.Filter) bool {
	if residual.Kind == query.KindAnd {
		return !slices.ContainsFunc(residual.Children, func(conjunct query.Filter) bool { return !IsPushedKeywordFilter(pushed, conjunct) })
	}
	if pushed.Kind == query.KindAnd {
		return slices.ContainsFunc(pushed.Children, func(conjunct query.Filter) bool { return IsPushedKeywordFilter(conjunct, residual) })
	}
	return !hasOtherPredicate(residual) && slices.Equal(pushed.AppendJSON(nil), residual.AppendJSON(nil))
}

// hasOtherPredicate reports whether filter has a leaf other than a keyword with IsLenientAtSource that a store can compare.
func hasOtherPredicate(filter query.Filter) bool {
	if predicate := filter.Predicate; predicate != nil {
		return predicate.Type != query.Keyword || !predicate.IsLenientAtSource || predicate.Operator != query.OpEqual
	}
	return len(filter.Children) == 0 || slices.ContainsFunc(filter.Children, hasOtherPredicate)
}
