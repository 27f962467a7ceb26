package server

import (
	"bytes"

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
			if err := s.writeCountLine(report.CountLine); err != nil {
				return err
			}
			return s.passCheckpoint(report.PageToken)
		})
	})
}

// writeCountLine is writeLine in parts. The last line of a term report repeats a term in each cell, and can exceed the memory limit.
func (s *lineStream) writeCountLine(line api.CountLine) error {
	if line.Counts == nil {
		return s.writeLine(line)
	}
	counts := *line.Counts
	line.Counts = new(counts)
	line.CountsByTermAndSource, line.CountsByTermAndCustodian = nil, nil
	if err := encodeLine(&s.lines, line); err != nil {
		return err
	}
	s.lines.bytes = bytes.TrimSuffix(s.lines.bytes, []byte("}\n"))
	if err := s.writeCells("counts_by_term_and_source", counts.CountsByTermAndSource); err != nil {
		return err
	}
	if err := s.writeCells("counts_by_term_and_custodian", counts.CountsByTermAndCustodian); err != nil {
		return err
	}
	s.lines.bytes = append(s.lines.bytes, "}\n"...)
	return s.writeLines()
}

// writeCells adds the member called name to the open object, unless cells is empty.
func (s *lineStream) writeCells(name string, cells []api.TermCount) error {
	const maxBufferedBytes = 256 << 10
	if len(cells) == 0 {
		return nil
	}
	s.lines.bytes = append(s.lines.bytes, `,"`+name+`":[`...)
	for index := range cells {
		if len(s.lines.bytes) > maxBufferedBytes {
			if err := s.writeLines(); err != nil {
				return err
			}
		}
		if err := encodeLine(&s.lines, &cells[index]); err != nil {
			return err
		}
		s.lines.bytes[len(s.lines.bytes)-1] = ',' // It replaces the line break.
	}
	s.lines.bytes[len(s.lines.bytes)-1] = ']'
	return nil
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
