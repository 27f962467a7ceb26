package engine

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
)

// listTermNotices names the sources that a search for a term would skip, other than skipped, which the scope skips.
func (w *openedWalk) listTermNotices(skipped []api.SourceFailure) (notices []api.SourceFailure) {
	// Most sources of a federation have one schema, so the terms are bound once for them.
	detailsByKey, namesByDetail := map[string][]string{}, map[string][]string{}
	for index := range w.token.Plan.Sources {
		planned := &w.token.Plan.Sources[index]
		if w.isExcluded(index) || slices.ContainsFunc(skipped, func(failure api.SourceFailure) bool { return failure.Source == planned.Name }) {
			continue
		}
		key := fmt.Sprint(planned.Schema, w.token.Plan.Query.GetSourceKey(planned.Name))
		details, isKnown := detailsByKey[key]
		if !isKnown {
			details = w.termReport.describeMismatches(planned.Name, planned.Schema)
			detailsByKey[key] = details
		}
		for _, detail := range details {
			namesByDetail[detail] = append(namesByDetail[detail], planned.Name)
		}
	}
	for _, detail := range slices.Sorted(maps.Keys(namesByDetail)) {
		notices = append(notices, newSharedNotice(api.SourceNoSuchField, detail, namesByDetail[detail]))
	}
	return notices
}

// describeMismatches returns a text for each reason for which terms cannot match in a source with schema.
func (r *termReport) describeMismatches(sourceName string, schema query.Schema) (details []string) {
	termsByReason := map[string][]string{}
	for index, parsed := range r.queries {
		if reason := parsed.ForSource(sourceName).DescribeMismatch(schema); reason != "" {
			termsByReason[reason] = append(termsByReason[reason], strconv.Quote(r.Terms[index].Typed))
		}
	}
	for reason, terms := range termsByReason {
		details = append(details, fmt.Sprintf("not searched for %s, because %s", strings.Join(terms, ", "), reason))
	}
	return details
}
