package server

import (
	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine"
	"github.com/fedsearch/fedsearch/internal/service/audit"
)

func handleCount(x *exchange) error {
	s := &lineStream{exchange: x}
	return s.serve(countMembers, func(request *api.SearchRequest) error {
		return s.backend.Engine.Count(s.request.Context(), s.getCaller(), request, func(report *engine.CountReport) error {
			if err := s.checkGrants(report.SourceNames); err != nil {
				return err
			}
			// Progress already discloses matches, so the start is audited as well as the result.
			if s.status == 0 || report.End {
				if err := s.auditCount(report); err != nil {
					return err
				}
			}
			s.sourceRequestCount = report.SourceRequestCount
			if err := s.writeLine(report.CountLine); err != nil {
				return err
			}
			return s.passCheckpoint(report.PageToken)
		})
	})
}

func (x *exchange) auditCount(report *engine.CountReport) error {
	if x.backend.AuditLog == nil {
		return nil
	}
	event := &audit.Event{
		Outcome: audit.OutcomeServed, Query: report.Query, Terms: report.Terms, Order: report.Order, Sources: report.SourceNames,
		SkippedSources: listSourceNames(report.SkippedSources), UnavailableSources: listSourceNames(report.UnavailableSources),
	}
	if report.End {
		event.CountsBySource = report.CountsBySource
	}
	return x.writeAuditEvent(event)
}
