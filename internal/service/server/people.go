package server

import (
	"net/http"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/service/audit"
)

func handlePeople(x *exchange) error {
	const maxPrefixBytes = 256
	prefix := x.request.URL.Query().Get("prefix")
	if len(prefix) > maxPrefixBytes {
		return api.NewProblem(api.CodeInvalidRequest, "prefix exceeds %d bytes", maxPrefixBytes)
	}
	people, err := x.backend.Engine.ListPeople(x.getCaller(), prefix)
	if err == nil && x.backend.AuditLog != nil && len(people.People) > 0 {
		err = x.writeAuditEvent(&audit.Event{Outcome: audit.OutcomeServed, Query: prefix, RowCount: len(people.People)})
	}
	if err != nil {
		return err
	}
	return x.writeJSON(http.StatusOK, contentTypeJSON, people)
}
