package server

import (
	"slices"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine"
	"github.com/fedsearch/fedsearch/internal/scheduler/profile"
)

type exportStream struct {
	lineStream
	summary            api.ExportSummary
	recorder           *profile.Page
	isSummaryRequested bool
}

func handleExport(x *exchange) error {
	ctx, recorder := profile.StartPage(x.request.Context())
	s := &exportStream{lineStream: lineStream{exchange: x}, recorder: recorder, summary: api.ExportSummary{UnverifiedSources: []string{}}}
	s.isSummaryRequested = x.request.URL.Query().Get("summary") == "true"
	return s.serve(searchMembers, func(request *api.SearchRequest) error {
		if err := s.backend.Engine.Export(ctx, s.getCaller(), request, s.writePage); err != nil {
			return err
		}
		lastLine := api.ExportLine{End: true}
		if !s.isSummaryRequested {
			s.summary.Sources = nil
		}
		noteCount := len(s.summary.SkippedSources) + len(s.summary.UnverifiedSources) + len(s.summary.Notices)
		if noteCount > 0 || s.summary.UnreadRows != nil || s.isSummaryRequested {
			lastLine.Summary = &s.summary
		}
		return s.writeLine(lastLine)
	})
}

func (s *exportStream) writePage(page *engine.Page) error {
	if err := s.checkGrants(page.SourceNames); err != nil {
		return err
	}
	if !page.IsHeartbeat {
		if err := s.recordPage(page); err != nil {
			return err
		}
		s.updateSummary(page)
	}
	if !s.isSummaryRequested {
		page.ScopeBySource = nil
	}
	s.sourceRequestCount = s.recorder.CountRequests()
	s.lines.bytes = page.AppendExportLines(growForRows(s.lines.bytes, page))
	if err := s.writeLines(); err != nil {
		return err
	}
	return s.passCheckpoint(page.NextPageToken)
}

// updateSummary keeps every source that was unverified on any page.
func (s *exportStream) updateSummary(page *engine.Page) {
	summary := &s.summary
	summary.Sources = page.ExportedSources
	if page.NextPageToken == "" { // Any other page has its counts in its checkpoint.
		summary.UnreadRows = page.UnreadRows
	}
	summary.SkippedSources = page.SkippedSources
	summary.Notices = page.Notices
	summary.SourceCount = page.SourceCount
	summary.RowsScanned = page.RowsScanned
	summary.UnverifiedSources = append(summary.UnverifiedSources, page.UnverifiedSources...)
	slices.Sort(summary.UnverifiedSources)
	summary.UnverifiedSources = slices.Compact(summary.UnverifiedSources)
}
