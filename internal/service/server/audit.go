package server

import (
	"fmt"
	"slices"
	"time"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine"
	"github.com/fedsearch/fedsearch/internal/service/audit"
)

// maxAuditedQueryLength bounds, in characters, what a refused request can add to the audit log.
const maxAuditedQueryLength = 16 << 10

var auditedActions = []string{"search", "export", "count", "explain", "record", "content", "people"}

func (x *exchange) auditPage(page *engine.Page) error {
	if x.backend.AuditLog == nil {
		return nil
	}
	event := &audit.Event{
		Outcome: audit.OutcomeServed, Query: page.Query, Order: page.Order, Sources: page.SourceNames,
		RowOffset: page.RowOffset, RowCount: len(page.Rows), RowCountBySource: map[string]int{},
		SkippedSources: listSourceNames(page.SkippedSources), UnavailableSources: listSourceNames(page.UnavailableSources),
		UnverifiedSources: page.UnverifiedSources, RestartSources: x.searchRequest.RestartSources,
	}
	for index := range page.Rows {
		event.RowCountBySource[page.Rows[index].Source]++
		if page.Rows[index].MayRepeat {
			event.MayRepeatCount++
		}
	}
	return x.writeAuditEvent(event)
}

func listSourceNames(failures []api.SourceFailure) (names []string) {
	for _, failure := range failures {
		names = append(names, failure.Source)
	}
	return names
}

// auditRecord records that x.recordRequest is about to be served.
func (x *exchange) auditRecord() error {
	if x.backend.AuditLog == nil {
		return nil
	}
	return x.writeAuditEvent(&audit.Event{Outcome: audit.OutcomeServed, Sources: []string{x.recordRequest.Source}, RecordIDDigest: audit.HashRecordID(x.recordRequest.ID), RowCount: 1})
}

func (x *exchange) auditExplanation(explanation *api.Explanation) error {
	if x.backend.AuditLog == nil {
		return nil
	}
	event := &audit.Event{Outcome: audit.OutcomeServed, Query: explanation.Query, Order: explanation.Order}
	for _, source := range explanation.Sources {
		if source.Searched {
			event.Sources = append(event.Sources, source.Source)
		}
	}
	return x.writeAuditEvent(event)
}

// decodeForAudit decodes a request that is refused before its handler runs. A malformed one is not audited.
func (x *exchange) decodeForAudit() {
	if x.backend.AuditLog == nil {
		return
	}
	switch x.route.name {
	case "search", "export":
		_, _ = x.readRequest(searchMembers)
	case "count":
		_, _ = x.readRequest(countMembers)
	case "explain":
		_, _ = x.readRequest(explainMembers)
	case "record", "content":
		_ = x.readRecordRequest()
	}
}

// auditRefusal records x.problem unless the request was malformed. That of an anonymous caller is not decoded.
func (x *exchange) auditRefusal() {
	event := &audit.Event{Outcome: string(x.problem.Code), Sources: listSourceNames(x.problem.Sources)}
	switch {
	case x.backend.AuditLog == nil:
		return
	case x.searchRequest != nil:
		event.Query, event.Terms = x.searchRequest.Query, x.searchRequest.Terms
	case x.recordRequest != nil:
		event.Sources = []string{x.recordRequest.Source}
		event.RecordIDDigest = audit.HashRecordID(x.recordRequest.ID)
	case x.route.name == "people" && x.problem.Code == api.CodeForbidden && !x.isAnonymous:
	case x.isAnonymous && slices.Contains(auditedActions, x.route.name):
		x.server.anonymousAudit.recordRefusal(refusalKey{x.route.name, event.Outcome}, func(refusalCount int) {
			event.RefusalCount = refusalCount
			x.writeRefusal(event)
		})
		return
	default:
		return
	}
	x.writeRefusal(event)
}

func (x *exchange) writeRefusal(event *audit.Event) {
	if err := x.writeAuditEvent(event); err != nil {
		x.server.logger.Error("a refusal was not audited", "request_id", x.requestID, "error", err)
	}
}

// truncateTerms returns the first terms whose bytes, with one separator each, total at most maxAuditedQueryLength.
func truncateTerms(terms []string) []string {
	byteCount := 0
	for index, term := range terms {
		if byteCount += len(term) + 1; byteCount > maxAuditedQueryLength {
			return terms[:index]
		}
	}
	return terms
}

func (x *exchange) writeAuditEvent(event *audit.Event) error {
	event.Time, event.RequestID, event.Action = time.Now().UTC(), x.requestID, x.route.name
	event.Query, event.Terms = audit.HashQueryIDs(event.Query), slices.Clone(event.Terms)
	for index, term := range event.Terms {
		event.Terms[index] = audit.HashQueryIDs(term)
	}
	if event.Outcome != audit.OutcomeServed {
		event.Query = fmt.Sprintf("%.*s", maxAuditedQueryLength, event.Query)
		event.Terms = truncateTerms(event.Terms)
	}
	event.User = x.identity.ID
	event.UserName = x.identity.Name
	event.ClientAddress = x.request.RemoteAddr
	if err := x.backend.AuditLog.Write(event); err != nil {
		return fmt.Errorf("write audit_log: %w", err)
	}
	return nil
}
