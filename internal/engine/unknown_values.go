package engine

import (
	"context"
	"fmt"
	"iter"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/base/suggest"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/query/match"
	"github.com/fedsearch/fedsearch/internal/record"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	// currentValuesAge is the greatest age of a list of values on which a notice or a manifest may rest.
	currentValuesAge = 5 * time.Second
	// maxUnknownValueCount bounds the notices of one field that have a hint, which compares the value with every name.
	maxUnknownValueCount = 20
)

// fieldValues holds what the sources of a walk know about the values of one field.
type fieldValues struct {
	field query.Field
	terms []query.BoundTerm
	// sources lists those that have the field.
	sources []*boundSource
	// sets holds the closed sets by the index of their source.
	sets map[int]source.ValueSet
}

// listUnknownValueNotices reports each value in the query that no source with a closed set of values has.
func (w *openedWalk) listUnknownValueNotices() (notices []api.SourceFailure) {
	w.prefetchValues()
	for _, values := range w.uncertainValues {
		w.planning.End() // The lists may take a round trip, and a bookmark or a page without reads has no lease yet.
		notices = append(notices, values.listNotices()...)
	}
	return notices
}

// prefetchValues sets uncertainValues at its first call. It starts the requests that listUnknownValueNotices will wait for, so that
// they overlap the reads of the page.
func (w *openedWalk) prefetchValues() {
	if w.hasPrefetchedValues {
		return
	}
	w.hasPrefetchedValues = true
	w.uncertainValues = slices.DeleteFunc(w.listFieldValues(), (*fieldValues).areTermsKnown)
	for _, values := range w.uncertainValues {
		if len(values.sets) > 0 && len(values.selectUnknownTerms(slices.Clone(values.terms))) > 0 {
			values.peekSets(currentValuesAge)
		}
	}
}

// listFieldValues returns the fields in which the query has a term whose value a source may know. It uses only the sources
// that the caller may read.
func (w *openedWalk) listFieldValues() (listed []*fieldValues) {
	if !w.engine.hasValueListers {
		return nil
	}
	closedFields := []string{source.CustodianField}
	for _, bound := range w.sources {
		if bound != nil && len(bound.capabilities.ClosedFields) > 0 {
			closedFields = append(closedFields, bound.capabilities.ClosedFields...)
		}
	}
	slices.Sort(closedFields)
	for _, name := range slices.Compact(closedFields) {
		var values *fieldValues
		for index, bound := range w.sources {
			schema := w.token.Plan.Sources[index].Schema
			fieldIndex := slices.IndexFunc(schema, func(field query.Field) bool { return field.Name == name && field.Type == query.Keyword })
			if fieldIndex < 0 || bound == nil || !w.caller.canRead(bound.Name) {
				continue
			}
			if values == nil {
				values = &fieldValues{field: schema[fieldIndex], sources: make([]*boundSource, 0, len(w.sources)-index)}
			}
			values.sources = append(values.sources, bound)
		}
		if values == nil {
			continue
		}
		if values.terms = w.token.Plan.Query.BindKeywordTerms(values.field); len(values.terms) > 0 {
			listed = append(listed, values)
		}
	}
	return listed
}

func (v *fieldValues) listNotices() (notices []api.SourceFailure) {
	terms := slices.Clone(v.terms)
	// A cached list suffices to know a value, so a correct query waits for no source.
	for _, maxAge := range []time.Duration{math.MaxInt64, currentValuesAge} {
		if len(terms) == 0 {
			return nil
		}
		v.loadSets(maxAge)
		if len(v.sets) == 0 {
			return nil
		}
		terms = v.selectUnknownTerms(terms)
	}
	for index, term := range terms {
		if notice, isReported := v.describeUnknownValue(term.Text, index < maxUnknownValueCount); isReported {
			notices = append(notices, notice)
		}
	}
	return notices
}

// areTermsKnown is peekSets of any age that stops as soon as the lists spell every term, and reports whether they do.
func (v *fieldValues) areTermsKnown() bool {
	v.sets = map[int]source.ValueSet{}
	terms := slices.Clone(v.terms)
	for set := range v.iterateNewSets(newDoneContext(), math.MaxInt64) {
		if terms = deleteSpelledTerms(deleteSpelledTerms(terms, set.Names), set.Aliases); len(terms) == 0 {
			return true
		}
	}
	return false
}

func newDoneContext() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return ctx
}

// peekSets sets the lists that are cached and at most maxAge old, and starts to fetch the others.
func (v *fieldValues) peekSets(maxAge time.Duration) {
	clear(v.sets)
	v.fillSets(newDoneContext(), maxAge)
}

// loadSets is peekSets that waits for those fetches, which run side by side.
func (v *fieldValues) loadSets(maxAge time.Duration) {
	v.peekSets(maxAge)
	v.fillSets(context.Background(), maxAge)
}

func (v *fieldValues) fillSets(ctx context.Context, maxAge time.Duration) {
	for range v.iterateNewSets(ctx, maxAge) {
		continue // The iteration stores the sets.
	}
}

// iterateNewSets stores and yields the closed sets of the sources that have none yet. Most sources have open custodians, and asking a
// thousand of them takes longer than a page, so that answer counts for currentValuesAge where a list of any age would do.
func (v *fieldValues) iterateNewSets(ctx context.Context, maxAge time.Duration) iter.Seq[source.ValueSet] {
	return func(yield func(source.ValueSet) bool) {
		now, isCustodian, isFinal := time.Now().UnixNano(), v.field.Name == source.CustodianField, ctx.Err() == nil
		for index, bound := range v.sources {
			isKnownOpen := isCustodian && maxAge > currentValuesAge && now-bound.openCustodiansTime.Load() < int64(currentValuesAge)
			if bound.valueLister == nil || isKnownOpen || v.sets[index].IsClosed {
				continue
			}
			set := bound.valueLister.ListValues(ctx, v.field.Name, maxAge)
			switch {
			case set.IsClosed:
				if isCustodian && bound.openCustodiansTime.Load() != 0 {
					bound.openCustodiansTime.Store(0)
				}
				if v.sets[index] = set; !yield(set) {
					return
				}
			case isCustodian && isFinal:
				bound.openCustodiansTime.Store(now)
			}
		}
	}
}

func deleteSpelledTerms(terms []query.BoundTerm, spellings []string) []query.BoundTerm {
	return slices.DeleteFunc(terms, func(term query.BoundTerm) bool {
		return slices.ContainsFunc(spellings, func(spelling string) bool { return strings.EqualFold(spelling, term.Text) })
	})
}

// listSpellings returns the names and the aliases of all sets, in the order of the sources.
func (v *fieldValues) listSpellings() (spellings []string) {
	for _, index := range slices.Sorted(maps.Keys(v.sets)) {
		spellings = append(append(spellings, v.sets[index].Names...), v.sets[index].Aliases...)
	}
	return spellings
}

func (v *fieldValues) selectUnknownTerms(terms []query.BoundTerm) []query.BoundTerm {
	spellings := v.listSpellings()
	terms = deleteSpelledTerms(terms, spellings)
	if len(terms) == 0 {
		return nil
	}
	var builder record.Builder
	builder.Reset("")
	builder.AddStrings(v.field.Name, spellings)
	var row record.Record
	_ = builder.Finish(&row) // Any string is valid.
	return slices.DeleteFunc(terms, func(term query.BoundTerm) bool { return match.Compile(term.Filter).Match(&row) })
}

// describeUnknownValue returns the notice for value, under the source that has the nearest name. A source whose values
// are unknown may have it, so beside such a source only a value that is near a name is reported.
func (v *fieldValues) describeUnknownValue(value string, needsHint bool) (_ api.SourceFailure, isReported bool) {
	var candidates []string
	if needsHint {
		candidates = v.listSpellings()
	}
	nearest, isNear := suggest.FindNearest(value, candidates)
	indexes := slices.Sorted(maps.Keys(v.sets))
	index := indexes[slices.IndexFunc(indexes, func(index int) bool {
		return !isNear || slices.Contains(v.sets[index].Names, nearest) || slices.Contains(v.sets[index].Aliases, nearest)
	})]
	subject := "no source that lists its values"
	if v.sets[index].AreMailboxes {
		subject = "no listed mailbox"
	}
	detail := fmt.Sprintf("%s has the %s %.128q", subject, v.field.Name, value)
	if isNear {
		detail += fmt.Sprintf("; did you mean %q?", nearest)
	}
	hasOpenSource := len(v.sets) < len(v.sources)
	notice := api.SourceFailure{Source: v.sources[index].Name, Code: api.SourceUnknownValue, Detail: detail}
	return notice, isNear || !hasOpenSource
}

// addMailboxes sets the Mailboxes of those of described that were searched and that the caller may read.
func (w *openedWalk) addMailboxes(ctx context.Context, described []api.ExportedSource) {
	var loads sync.WaitGroup
	for index := range described {
		exported := &described[index]
		bound := w.engine.sourcesByName[exported.Source]
		if bound == nil || !exported.Searched || !w.caller.canRead(bound.Name) {
			continue
		}
		loads.Go(func() {
			if set := source.ListValues(ctx, bound.Connector, source.CustodianField, currentValuesAge); set.AreMailboxes {
				exported.Mailboxes = slices.Sorted(slices.Values(set.Names))
			}
		})
	}
	loads.Wait()
}
