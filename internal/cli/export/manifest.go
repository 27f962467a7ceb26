package export

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"os"
	"os/user"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/base/namepattern"
	"github.com/fedsearch/fedsearch/internal/engine/token"
)

const manifestVersion = "fedsearch-export-manifest/1"

// Manifest describes a finished export. A stored one may lack the members from IncompleteReasons on.
type Manifest struct {
	Version string `json:"version"`
	// File is the base name of the output.
	File string `json:"file"`
	Search
	Content
	StartedAt  time.Time `json:"started_at"`
	FinishedAt time.Time `json:"finished_at"`
	RowCount   int64     `json:"row_count"`
	// Complete is true if IncompleteReasons is empty.
	Complete bool `json:"complete"`
	// RowCounts has an entry for each source that was searched, or that gave rows before it was dropped.
	RowCounts      map[string]int64 `json:"row_counts"`
	SourcesLeftOut []OmittedSource  `json:"sources_left_out"`

	IncompleteReasons []string         `json:"incomplete_reasons"`
	ClientVersion     string           `json:"client_version,omitempty"`
	Operators         []Operator       `json:"run_by"`
	SourcesSearched   []SearchedSource `json:"sources_searched"`
	// RowsScanned counts the source rows, matching or not, that the walk consumed. It is nil if that is unknown.
	RowsScanned       *int64 `json:"rows_scanned,omitempty"`
	MayRepeatRowCount int64  `json:"may_repeat_row_count"`
	// UnsearchableRowCount counts the exported rows that have unsearchable_parts, and UnsearchablePartCount those parts.
	UnsearchableRowCount  int64 `json:"unsearchable_row_count"`
	UnsearchablePartCount int64 `json:"unsearchable_part_count"`
	// UnsearchedRowCount counts the exported rows whose content the source has withheld, so that they may not match.
	UnsearchedRowCount int64      `json:"unsearched_row_count"`
	Items              *File      `json:"items,omitempty"`
	Originals          *Originals `json:"originals,omitempty"`
	Copies             *Copies    `json:"copies,omitempty"`
	// NoAccessSourceCount counts the selected sources that the caller may not read. A manifest is passed on, so it does not name them.
	NoAccessSourceCount int `json:"no_access_source_count,omitempty"`
	// EscapesInnerFormulas is true for a CSV whose texts have passed through escapeInnerFormulas.
	EscapesInnerFormulas bool `json:"escapes_inner_formulas,omitempty"`
	// TruncatedRowCount counts the exported rows whose text was cut, and PossibleMatchRowCount those with Item.IsPossibleMatch.
	TruncatedRowCount     int64 `json:"truncated_row_count"`
	PossibleMatchRowCount int64 `json:"possible_match_row_count"`
	// UnreadRowCount is UnreadRows.GetRowCount. Both are nil if an earlier release has finished the export.
	UnreadRowCount *int64          `json:"unread_row_count"`
	UnreadRows     *api.UnreadRows `json:"unread_rows,omitempty"`
	// Notices is that of api.ExportSummary.
	Notices []api.SourceFailure `json:"notices,omitempty"`
	// CatchUps has an entry for each finished pass.
	CatchUps []CatchUp `json:"catch_ups,omitempty"`
	// MissingRows lists the rows of a Selection that were not exported.
	MissingRows []MissingRow `json:"missing_rows,omitempty"`
	// Production is set for a load file.
	Production *Production `json:"production,omitempty"`
}

// File identifies a file by its path from the directory of the manifest, with slashes.
type File struct {
	Name string `json:"file"`
	Content
}

// Operator says who ran the export against which server.
type Operator struct {
	// AfterRow is the number of rows that the output already had.
	AfterRow int64  `json:"after_row"`
	Server   string `json:"server"`
	api.Session
	// LocalAccount is USER@HOST of the client.
	LocalAccount string `json:"local_account,omitempty"`
}

// SearchedSource is a source that was searched to its end.
type SearchedSource struct {
	Source   string `json:"source"`
	Type     string `json:"type,omitempty"`
	Scope    string `json:"scope,omitempty"`
	RowCount int64  `json:"row_count"`
	// PushedFilter and EngineFilter are those of api.SourceExplanation.
	PushedFilter string `json:"pushed_filter,omitempty"`
	EngineFilter string `json:"engine_filter,omitempty"`
	IsUnverified bool   `json:"unverified,omitempty"`
	IsRestarted  bool   `json:"restarted,omitempty"`
	HasContent   bool   `json:"has_content,omitempty"`
	// HasOnlyRows is true if the source is known to have had no originals. A stored manifest may lack both members.
	HasOnlyRows bool `json:"rows_only,omitempty"`
	// EarlierScopes holds the other scopes that the source had since its last restart, and ScopesBeforeRestart those before it.
	EarlierScopes       []string `json:"earlier_scopes,omitempty"`
	ScopesBeforeRestart []string `json:"scopes_before_restart,omitempty"`
	// Mailboxes is that of api.ExportedSource.
	Mailboxes []string `json:"mailboxes,omitempty"`
	// RepeatedRowCount counts the rows that the source has sent again without a mark, and that were dropped.
	RepeatedRowCount int64 `json:"repeated_row_count,omitempty"`
	// IsReconfigured is true if the output may hold rows from before a change of settings that voided the position.
	IsReconfigured bool `json:"reconfigured,omitempty"`
}

// OmittedSource is a source that was not searched to its end.
type OmittedSource struct {
	Source string           `json:"source"`
	Reason api.SourceStatus `json:"reason"`
	Detail string           `json:"detail,omitempty"`
	Scope  string           `json:"scope,omitempty"`
	// IsPartlyExported is true if the output has RowCount rows that the source gave before it was left out.
	IsPartlyExported bool  `json:"partly_exported,omitempty"`
	RowCount         int64 `json:"row_count,omitempty"`
	// IsReconfigured is that of SearchedSource.
	IsReconfigured bool `json:"reconfigured,omitempty"`
}

// ListIncompleteReasons says what the export lacks of what was requested: each selected source that was left out,
// unless the query excludes it, each of those that gave rows before, each changed scope, withheld content, and each original that was not saved.
func (m *Manifest) ListIncompleteReasons() []string {
	selection := namepattern.Parse(m.SelectedSources)
	namesByReason := map[api.SourceStatus][]string{}
	for _, omitted := range m.SourcesLeftOut {
		if isSelected(selection, omitted.Source) && omitted.Reason != api.StatusExcluded {
			namesByReason[omitted.Reason] = append(namesByReason[omitted.Reason], omitted.Source)
		}
	}
	if m.NoAccessSourceCount > 0 {
		namesByReason[api.StatusNoAccess] = []string{fmt.Sprintf("source count %d", m.NoAccessSourceCount)}
	}
	reasons := []string{}
	for _, reason := range slices.Sorted(maps.Keys(namesByReason)) {
		reasons = append(reasons, fmt.Sprintf("sources left out as %s: %s", reason, strings.Join(namesByReason[reason], ", ")))
	}
	for _, omitted := range m.SourcesLeftOut {
		if rowCount := m.RowCounts[omitted.Source]; rowCount > 0 {
			reasons = append(reasons, fmt.Sprintf("source %s is only partly exported: row count %d", omitted.Source, rowCount))
		}
	}
	for index := range m.SourcesSearched {
		if searched := &m.SourcesSearched[index]; searched.hasChangedScope() {
			reasons = append(reasons, searched.explainChangedScope())
		}
	}
	return m.appendRowReasons(reasons)
}

func (s *SearchedSource) formatScopeReason() string {
	return fmt.Sprintf("the scope of source %s changed during the export", s.Source)
}

// explainChangedScope requires hasChangedScope.
func (s *SearchedSource) explainChangedScope() string {
	comparableScopes := slices.DeleteFunc(slices.Clone(s.EarlierScopes), func(earlier string) bool { return lacksOnlyMailboxHash(earlier, s.Scope) })
	if hasDifferentScopes(append(comparableScopes, s.Scope)) {
		return s.formatScopeReason()
	}
	return fmt.Sprintf("the mailboxes of source %s cannot be compared with those of an earlier release", s.Source)
}

// removeRewordedScopes removes each reason that an earlier release has given for a scope that a node had only reworded, and reports whether
// there was any.
func (m *Manifest) removeRewordedScopes() (isChanged bool) {
	for index := range m.SourcesSearched {
		searched := &m.SourcesSearched[index]
		if reasonIndex := slices.Index(m.IncompleteReasons, searched.formatScopeReason()); reasonIndex >= 0 && len(searched.EarlierScopes) > 0 && !searched.hasChangedScope() {
			m.IncompleteReasons, isChanged = slices.Delete(m.IncompleteReasons, reasonIndex, reasonIndex+1), true
			m.Complete = len(m.IncompleteReasons) == 0
		}
	}
	return isChanged
}

// removeExcludedSources is removeRewordedScopes for the status excluded, which the command of 0.7.0 takes for a gap.
func (m *Manifest) removeExcludedSources() (isChanged bool) {
	index := slices.IndexFunc(m.IncompleteReasons, func(reason string) bool {
		return strings.HasPrefix(reason, fmt.Sprintf("sources left out as %s: ", api.StatusExcluded))
	})
	if index >= 0 {
		m.IncompleteReasons = slices.Delete(m.IncompleteReasons, index, index+1)
		m.Complete = len(m.IncompleteReasons) == 0
	}
	return index >= 0
}

// correctManifest rewrites the manifest of a finished export if the command of an earlier release has misread a present node.
func (e *exporter) correctManifest(manifest *Manifest) error {
	if hadExcludedSources := manifest.removeExcludedSources(); !manifest.removeRewordedScopes() && !hadExcludedSources {
		return nil
	}
	return e.writeJSONFile(GetManifestPath(e.OutputPath), manifest)
}

func (m *Manifest) appendRowReasons(reasons []string) []string {
	if len(m.MissingRows) > 0 {
		reasons = append(reasons, fmt.Sprintf("tagged rows that were not exported: %d", len(m.MissingRows)))
	}
	if m.Production != nil && m.Production.MissingNativeCount > 0 {
		reasons = append(reasons, fmt.Sprintf("documents without a native: %d", m.Production.MissingNativeCount))
	}
	if m.Production != nil && m.Production.MissingAttachmentCount > 0 {
		reasons = append(reasons, fmt.Sprintf("attachments without a native: %d", m.Production.MissingAttachmentCount))
	}
	if m.Production != nil && m.Production.UnreadAttachmentsRowCount > 0 {
		reasons = append(reasons, fmt.Sprintf("rows whose attachments were not read: %d", m.Production.UnreadAttachmentsRowCount))
	}
	if pass := m.GetLastCatchUp(); pass != nil && len(pass.UncheckedSources) > 0 {
		reasons = append(reasons, "sources that the last catch-up did not read whole: "+strings.Join(pass.UncheckedSources, ", "))
	}
	if m.UnsearchedRowCount > 0 {
		reasons = append(reasons, fmt.Sprintf("rows whose content the source withheld: %d", m.UnsearchedRowCount))
	}
	if m.Originals != nil && m.Originals.MissingCount > 0 {
		reasons = append(reasons, fmt.Sprintf("rows whose original was not saved: %d", m.Originals.MissingCount))
	}
	return reasons
}

// appendOperator adds the present operator to operators, unless it continues the last one.
func (e *exporter) appendOperator(ctx context.Context, operators []Operator, rowCount int64) ([]Operator, error) {
	session, err := e.server.GetSession(ctx)
	if err != nil {
		return nil, err
	}
	current := Operator{Server: e.server.GetServerURL(), Session: *session}
	if account, err := user.Current(); err == nil { // A container's user may have no name.
		hostName, _ := os.Hostname()
		current.LocalAccount = account.Username + "@" + hostName
	}
	if len(operators) > 0 {
		last := operators[len(operators)-1]
		last.AfterRow = 0
		if last == current {
			return operators, nil
		}
	}
	current.AfterRow = rowCount
	return append(operators, current), nil
}

func (e *exporter) fetchSourceInfo(ctx context.Context) (map[string]api.SourceInfo, error) {
	list, err := e.server.ListSources(ctx)
	if err != nil {
		return nil, fmt.Errorf("list the sources for the manifest: %w", err)
	}
	infoByName := map[string]api.SourceInfo{}
	for _, info := range list.Sources {
		infoByName[info.Name] = info
	}
	return infoByName, nil
}

// isSelected also accepts the label of a retired source, which no pattern matches but only the walk's own token can give.
func isSelected(selection namepattern.List, name string) bool {
	return selection.Selects(name) || strings.HasPrefix(name, "#")
}

// isWalkStatus reports whether a source with status was selected when the walk began.
func isWalkStatus(status api.SourceStatus) bool {
	return status != api.StatusNoAccess && status != api.StatusNotSelected && status != api.StatusAddedSince && status != api.StatusExcluded
}

// explainSources stands in for summary.Sources, which the checkpoint that an earlier release has saved at the end of its walk may lack.
func (e *exporter) explainSources(ctx context.Context, summary *api.ExportSummary) (sources []api.ExportedSource, _ error) {
	request := e.buildRequest()
	request.RestartSources = nil
	if request.PageToken == "" {
		request.DropSources = nil
	}
	explanation, err := e.server.Explain(ctx, api.ExplainRequest{SearchRequest: request})
	if err != nil {
		return nil, fmt.Errorf("list the searched sources for the manifest: %w", err)
	}
	infoByName, err := e.fetchSourceInfo(ctx)
	if err != nil {
		return nil, err
	}
	var sourceCount int
	var rowCount int64
	for _, source := range explanation.Sources {
		info := infoByName[source.Source]
		if e.state.IsDropped[source.Source] {
			source.Searched, source.Status = false, api.StatusDropped
		}
		sources = append(sources, api.ExportedSource{SourceExplanation: source, Type: info.Type, Scope: info.Scope, HasContent: info.HasContent})
		if isWalkStatus(source.Status) {
			sourceCount++
			rowCount += e.state.RowCounts[source.Source]
		}
	}
	// A token says which sources the walk had. The query describes those of today.
	if request.PageToken == "" && summary.SourceCount > 0 && (sourceCount != summary.SourceCount || rowCount != e.state.countRows()) {
		return nil, e.refuseOutput("was exported from other sources than the server has now, and its checkpoint does not name them")
	}
	return sources, nil
}

// resolveSourceName returns the name of a retired source, of which a token holds only a hash, if the export knows it.
func (e *exporter) resolveSourceName(label string) string {
	knownNames := slices.Concat(slices.Collect(maps.Keys(e.state.RowCounts)), e.buildRequest().DropSources, e.state.SelectedSources, e.state.UnverifiedSources)
	if index := slices.IndexFunc(knownNames, func(name string) bool { return token.IsSameSource(label, name) }); index >= 0 {
		return knownNames[index]
	}
	return label
}

// buildManifest returns the members that do not come from the rows of the output.
func (e *exporter) buildManifest(ctx context.Context) (_ *Manifest, err error) {
	summary := cmp.Or(e.state.Summary, new(api.ExportSummary))
	sources := summary.Sources
	if sources == nil {
		sources, err = e.explainSources(ctx, summary)
		if err != nil {
			return nil, err
		}
	}
	manifest := &Manifest{
		Version: manifestVersion, File: filepath.Base(e.OutputPath), Search: e.state.Search, Content: e.state.Content,
		StartedAt: e.state.StartedAt, RowCount: e.state.countRows(), RowCounts: maps.Clone(e.state.RowCounts),
		Operators: e.state.Operators, SourcesSearched: []SearchedSource{}, SourcesLeftOut: []OmittedSource{},
		EscapesInnerFormulas: e.state.EscapesInnerFormulas, Notices: summary.Notices, MissingRows: e.state.MissingRows,
	}
	if e.state.Summary != nil && e.Selection == nil {
		manifest.RowsScanned = &summary.RowsScanned
	}
	unverifiedNames := slices.Concat(summary.UnverifiedSources, e.state.UnverifiedSources)
	selection := namepattern.Parse(e.state.SelectedSources)
	for _, source := range sources {
		switch name := e.resolveSourceName(source.Source); {
		case source.Searched:
			manifest.SourcesSearched = append(manifest.SourcesSearched, SearchedSource{
				Source: name, Type: source.Type, Scope: source.Scope, HasContent: source.HasContent,
				PushedFilter: source.PushedFilter, EngineFilter: source.EngineFilter, HasOnlyRows: source.Type != "" && !source.HasContent,
				IsUnverified: slices.Contains(unverifiedNames, name), IsRestarted: slices.Contains(e.state.RestartedSources, name),
				RepeatedRowCount: e.state.UnmarkedRepeatCounts[name], Mailboxes: source.Mailboxes,
			})
		case source.Status == api.StatusNoAccess:
			if selection.Selects(name) {
				manifest.NoAccessSourceCount++
			}
		case !isSelected(selection, name):
			manifest.SourcesLeftOut = append(manifest.SourcesLeftOut, OmittedSource{Source: name, Reason: api.StatusNotSelected, Scope: source.Scope})
		default:
			if source.Status == api.StatusNotSelected { // It matches a pattern, and did not when the walk began.
				source.Status = api.StatusAddedSince
			}
			manifest.SourcesLeftOut = append(manifest.SourcesLeftOut, OmittedSource{Source: name, Reason: source.Status, Detail: source.Detail, Scope: source.Scope})
		}
	}
	for index := range manifest.SourcesSearched {
		searched := &manifest.SourcesSearched[index]
		hasStaleScope := func(source api.ExportedSource) bool { return source.Source == searched.Source && source.IsScopeStale }
		searched.addHistory(e.state.HistoryBySource[searched.Source], slices.ContainsFunc(sources, hasStaleScope))
		searched.IsReconfigured = slices.Contains(e.state.ReconfiguredSources, searched.Source) && (searched.IsRestarted || e.base != nil)
	}
	for index := range manifest.SourcesLeftOut {
		omitted := &manifest.SourcesLeftOut[index]
		omitted.IsReconfigured = slices.Contains(e.state.ReconfiguredSources, omitted.Source)
	}
	manifest.distributeRowCounts()
	manifest.setUnreadRows(&e.state)
	return manifest, nil
}

// distributeRowCounts copies RowCounts to the descriptions of the sources.
func (m *Manifest) distributeRowCounts() {
	for index := range m.SourcesSearched {
		searched := &m.SourcesSearched[index]
		searched.RowCount = m.RowCounts[searched.Source]
		m.RowCounts[searched.Source] = searched.RowCount
	}
	for index := range m.SourcesLeftOut {
		omitted := &m.SourcesLeftOut[index]
		omitted.RowCount = m.RowCounts[omitted.Source]
		omitted.IsPartlyExported = omitted.RowCount > 0
	}
}

// setUnreadRows lists as unknown each source that an earlier release has read, and each that was counted again after a restart.
func (m *Manifest) setUnreadRows(state *checkpoint) {
	var unknownNames []string
	for _, searched := range m.SourcesSearched {
		if state.UnreadRows == nil || searched.IsRestarted && state.UnreadRows.SumCounts() > 0 {
			unknownNames = append(unknownNames, searched.Source)
		}
	}
	m.UnreadRows = new(api.UnreadRows)
	m.UnreadRows.Add(state.UnreadRows)
	m.UnreadRows.Add(&api.UnreadRows{UnknownSources: unknownNames})
	m.UnreadRowCount = m.UnreadRows.GetRowCount()
}
