package native_test

import (
	"io"
	"net/http"
	"testing"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/connector/native"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
)

func TestGatewayReplyIsValidated(t *testing.T) {
	const rows = `"rows":[{"id":"1"}],"next_cursor":null}`
	for _, test := range []struct {
		status int
		body   string
		code   api.SourceCode
		detail string
	}{
		{http.StatusOK, `{"cursors":["a"],` + rows, api.SourceInvalidResponse, `"markers"`},
		{http.StatusOK, `{"markers":[],"cursors":["a"],` + rows, api.SourceInvalidResponse, `"markers"`},
		{http.StatusOK, `{"cursors":["a"],"markers":[1],` + rows, api.SourceInvalidResponse, `"markers"`},
		{http.StatusOK, `{"cursors":["a"],"markers":[-1],` + rows, api.SourceInvalidResponse, `"markers"`},
		{http.StatusConflict, `{"sources":[{"code":"source_changed","detail":"row 3"}]}`, api.SourceChanged, "gateway: row 3"},
		{http.StatusBadGateway, `{"sources":[{"code":"forbidden"}]}`, api.SourceUnreachable, "HTTP status 502"},
		{http.StatusBadRequest, `{"code":"invalid_request","detail":"limit is 0"}`, api.SourceInvalidResponse, "gateway: limit is 0"},
		{http.StatusBadGateway, `<html>`, api.SourceUnreachable, "HTTP status 502"},
	} {
		settings := native.ServeSource(t, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			writer.WriteHeader(test.status)
			_, _ = io.WriteString(writer, test.body)
		}), "max_cursor_bytes: 8")
		connector := conformance.Subject{Settings: settings, Open: native.OpenGateway}.OpenConnector(t)
		conformance.RequireFailure(t, connector, source.PageRequest{}, test.code, test.detail)
	}
}

func TestGatewaySettingsAreValidated(t *testing.T) {
	conformance.CheckRejections(t, native.OpenGateway, map[string]string{
		"url: 'https://gateway.invalid/mail'":                                      "--print-sources",
		"url: 'https://gateway.invalid/mail', max_cursor_bytes: 8, ordered_by: id": "the gateway's own configuration",
	})
}
