package server

import (
	"net/http"

	"github.com/fedsearch/fedsearch/api"
)

func handlePeople(x *exchange) error {
	const maxPrefixBytes = 256
	prefix := x.request.URL.Query().Get("prefix")
	if len(prefix) > maxPrefixBytes {
		return api.NewProblem(api.CodeInvalidRequest, "prefix exceeds %d bytes", maxPrefixBytes)
	}
	return x.writeJSON(http.StatusOK, contentTypeJSON, x.backend.Engine.ListPeople(prefix))
}
