package engine

import (
	"context"
	"fmt"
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
	// sources lists those that have the field. sets is parallel to it.
	sources []*boundSource
	sets    []source.ValueSet
}

// listUnknownValueNotices reports each value in the query that no source with a closed set of values has.
func (w *openedWalk) listUnknownValueNotices() (notices []api.SourceFailure) {
	for _, values := range w.listFieldValues() {
		notices = append(notices, values.listNotices()...)
	}
	return notices
}

// prefetchValues starts the requests that listUnknownValueNotices will wait for, so that they overlap the reads of the page.
func (w *openedWalk) prefetchValues() {
	for _, values := range w.listFieldValues() {
		values.peekSets(math.MaxInt64)
		if values.hasClosedSet() && len(values.selectUnknownTerms(slices.Clone(values.terms))) > 0 {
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
	valuesByField := map[string]*fieldValues{}
	var closedFields []string
	for _, bound := range w.sources {
		if bound != nil {
			closedFields = append(closedFields, bound.capabilities.ClosedFields...)
		}
	}
	for index, bound := range w.sources {
		if bound == nil || !w.caller.canRead(bound.Name) {
			continue
		}
		for _, field := range w.token.Plan.Sources[index].Schema {
			if field.Type != query.Keyword || field.Name != source.CustodianField && !slices.Contains(closedFields, field.Name) {
				continue
			}
			if valuesByField[field.Name] == nil {
				valuesByField[field.Name] = &fieldValues{field: field}
			}
			valuesByField[field.Name].sources = append(valuesByField[field.Name].sources, bound)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(valuesByField)) {
		values := valuesByField[name]
		if values.terms = w.token.Plan.Query.BindKeywordTerms(values.field); len(values.terms) > 0 {
			listed = append(listed, values)
		}
	}
	return listed
}

func (v *fieldValues) listNotices() (notices []api.SourceFailure) {
	terms := v.terms
	// A cached list suffices to know a value, so a correct query waits for no source.
	for _, maxAge := range []time.Duration{math.MaxInt64, currentValuesAge} {
		if len(terms) == 0 {
			return nil
		}
		v.loadSets(maxAge)
		if !v.hasClosedSet() {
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

func (v *fieldValues) hasClosedSet() bool {
	return slices.ContainsFunc(v.sets, func(set source.ValueSet) bool { return set.IsClosed })
}

// peekSets sets the lists that are cached and at most maxAge old, and starts to fetch the others.
func (v *fieldValues) peekSets(maxAge time.Duration) {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	v.sets = make([]source.ValueSet, len(v.sources))
	v.fillSets(ctx, maxAge)
}

// loadSets is peekSets that waits for those fetches, which run side by side.
func (v *fieldValues) loadSets(maxAge time.Duration) {
	v.peekSets(maxAge)
	v.fillSets(context.Background(), maxAge)
}

func (v *fieldValues) fillSets(ctx context.Context, maxAge time.Duration) {
	for index, bound := range v.sources {
		if bound.valueLister != nil && !v.sets[index].IsClosed {
			v.sets[index] = bound.valueLister.ListValues(ctx, v.field.Name, maxAge)
		}
	}
}

func (v *fieldValues) selectUnknownTerms(terms []query.BoundTerm) []query.BoundTerm {
	var spellings []string
	for _, set := range v.sets {
		spellings = append(append(spellings, set.Names...), set.Aliases...)
	}
	terms = slices.DeleteFunc(terms, func(term query.BoundTerm) bool {
		return slices.ContainsFunc(spellings, func(spelling string) bool { return strings.EqualFold(spelling, term.Text) })
	})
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
	for _, set := range v.sets {
		if needsHint {
			candidates = append(append(candidates, set.Names...), set.Aliases...)
		}
	}
	nearest, isNear := suggest.FindNearest(value, candidates)
	index := slices.IndexFunc(v.sets, func(set source.ValueSet) bool {
		return set.IsClosed && (!isNear || slices.Contains(set.Names, nearest) || slices.Contains(set.Aliases, nearest))
	})
	subject := "no source that lists its values"
	if v.sets[index].AreMailboxes {
		subject = "no listed mailbox"
	}
	detail := fmt.Sprintf("%s has the %s %.128q", subject, v.field.Name, value)
	if isNear {
		detail += fmt.Sprintf("; did you mean %q?", nearest)
	}
	hasOpenSource := slices.ContainsFunc(v.sets, func(set source.ValueSet) bool { return !set.IsClosed })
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
