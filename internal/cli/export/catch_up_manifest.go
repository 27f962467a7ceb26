package export

import (
	"cmp"
	"slices"
	"time"

	"github.com/fedsearch/fedsearch/api"
)

// CatchUp describes one finished pass.
type CatchUp struct {
	AddedRowCount int64 `json:"added_row_count"`
	// MissingRowCount counts the rows of the output that no longer match, and MovedRowCount the mails with another id.
	MissingRowCount int64     `json:"missing_row_count"`
	MovedRowCount   int64     `json:"moved_row_count"`
	StartedAt       time.Time `json:"started_at"`
	FinishedAt      time.Time `json:"finished_at"`
	// AfterRow is the number of rows that the output had before the pass.
	AfterRow int64 `json:"after_row"`
	// Changes has a Change on each line. It is nil if no row is missing or moved.
	Changes *File `json:"changes,omitempty"`
	// UncheckedSources names the sources of the export that the pass did not read whole. No row of them counts as missing.
	UncheckedSources []string `json:"unchecked_sources,omitempty"`
	// SecondWalkSources names the sources that the pass has also read in ledger.SecondWalkOrder.
	SecondWalkSources []string `json:"second_walk_sources,omitempty"`
}

// GetLastCatchUp returns nil if the export has had no pass.
func (m *Manifest) GetLastCatchUp() *CatchUp {
	if len(m.CatchUps) == 0 {
		return nil
	}
	return &m.CatchUps[len(m.CatchUps)-1]
}

func (m *Manifest) findSearchedSource(name string) *SearchedSource {
	index := slices.IndexFunc(m.SourcesSearched, func(searched SearchedSource) bool { return searched.Source == name })
	if index < 0 {
		return nil
	}
	return &m.SourcesSearched[index]
}

// listScopes returns every scope from which the output may hold rows of the source. m may be nil.
func (m *Manifest) listScopes(sourceName string) (scopes []string) {
	if m == nil || m.RowCounts[sourceName] == 0 {
		return nil
	}
	if searched := m.findSearchedSource(sourceName); searched != nil {
		scopes = slices.Concat(searched.ScopesBeforeRestart, searched.EarlierScopes, []string{searched.Scope})
	}
	for _, omitted := range m.SourcesLeftOut {
		if omitted.Source == sourceName {
			scopes = append(scopes, omitted.Scope)
		}
	}
	return slices.DeleteFunc(scopes, func(scope string) bool { return scope == "" })
}

// listReconfiguredSources returns the sources whose rows in the output may come from another configuration than the last.
func (m *Manifest) listReconfiguredSources() (names []string) {
	for _, searched := range m.SourcesSearched {
		if searched.IsReconfigured {
			names = append(names, searched.Source)
		}
	}
	for _, omitted := range m.SourcesLeftOut {
		if omitted.RowCount > 0 && (omitted.IsReconfigured || omitted.Reason == api.StatusReconfigured) {
			names = append(names, omitted.Source)
		}
	}
	return names
}

// mergeBase turns m, which describes the walk of pass and has the content and row counts of the whole output, into the
// manifest that follows base. A source that the pass has read is described as the pass found it, and any other as in base.
func (m *Manifest) mergeBase(base *Manifest, pass *CatchUp) {
	for index := range m.SourcesSearched {
		m.SourcesSearched[index].addBase(base)
	}
	for _, earlier := range base.SourcesSearched {
		// Version 0.7.0 listed a source that the query excludes as searched.
		isExcluded := func(omitted OmittedSource) bool {
			return omitted.Source == earlier.Source && omitted.Reason == api.StatusExcluded
		}
		if m.findSearchedSource(earlier.Source) == nil && !slices.ContainsFunc(m.SourcesLeftOut, isExcluded) {
			m.SourcesSearched = append(m.SourcesSearched, earlier)
			pass.UncheckedSources = uniteNames(pass.UncheckedSources, []string{earlier.Source})
		}
	}
	for _, earlier := range base.SourcesLeftOut {
		if !slices.ContainsFunc(m.SourcesLeftOut, func(omitted OmittedSource) bool { return omitted.Source == earlier.Source }) {
			m.SourcesLeftOut = append(m.SourcesLeftOut, earlier)
		}
	}
	m.SourcesLeftOut = slices.DeleteFunc(m.SourcesLeftOut, func(omitted OmittedSource) bool {
		return m.findSearchedSource(omitted.Source) != nil
	})
	slices.SortFunc(m.SourcesSearched, func(left, right SearchedSource) int { return cmp.Compare(left.Source, right.Source) })
	m.distributeRowCounts()
	m.UnreadRows.Add(&api.UnreadRows{UnknownSources: pass.UncheckedSources})
	m.UnreadRowCount = m.UnreadRows.GetRowCount()
	m.StartedAt, m.RowCount, m.EscapesInnerFormulas = base.StartedAt, base.RowCount+pass.AddedRowCount, base.EscapesInnerFormulas
	m.Items, m.Originals, m.Copies = base.Items, base.Originals, base.Copies
	m.CatchUps = append(slices.Clone(base.CatchUps), *pass)
}

// addBase keeps what base says of the rows that the output had. A pass reads all of the present scope, as a restart does.
func (s *SearchedSource) addBase(base *Manifest) {
	for _, scope := range base.listScopes(s.Source) {
		if hasDifferentScopes([]string{scope, s.Scope}) {
			s.ScopesBeforeRestart = uniteNames(s.ScopesBeforeRestart, []string{redactEarlierScope(scope, s.Scope)})
		}
	}
	if earlier := base.findSearchedSource(s.Source); earlier != nil {
		s.IsRestarted = s.IsRestarted || earlier.IsRestarted
		s.RepeatedRowCount += earlier.RepeatedRowCount
	}
}
