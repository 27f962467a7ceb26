package native_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/connector/native"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
)

func TestGatewayReplyIsValidated(t *testing.T) {
	for _, test := range []struct {
		status int
		body   string
		code   api.SourceCode
		detail string
	}{
		{http.StatusOK, `{"rows":[],"next_cursor":null}`, api.SourceInvalidResponse, "not that of a gateway"},
		{http.StatusOK, "", api.SourceInvalidResponse, "ends before its stream"},
		{http.StatusOK, "\x00\x00\x00\x01\xff", api.SourceInvalidResponse, "cannot be decoded"},
		{http.StatusOK, "\x7f\x00\x00\x00", api.SourceInvalidResponse, "expected at most"},
		{http.StatusOK, "\x00\x00\x00\x09\x01", api.SourceUnreachable, "was cut"},
		{http.StatusNotFound, "", api.SourceInvalidResponse, "the same release"},
		{http.StatusConflict, `{"sources":[{"code":"source_changed","detail":"row 3"}]}`, api.SourceChanged, "gateway: row 3"},
		{http.StatusBadGateway, `{"sources":[{"code":"forbidden"}]}`, api.SourceUnreachable, "HTTP status 502"},
		{http.StatusBadRequest, `{"code":"invalid_request","detail":"limit is 0"}`, api.SourceInvalidResponse, "gateway: limit is 0"},
		{http.StatusBadGateway, `<html>`, api.SourceUnreachable, "HTTP status 502"},
	} {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			if !strings.HasPrefix(test.body, "{") {
				writer.Header().Set("Content-Type", native.SiteMediaType)
			}
			writer.WriteHeader(test.status)
			_, _ = io.WriteString(writer, test.body)
		}))
		t.Cleanup(server.Close)
		entry := "{name: mail, type: gateway, max_cursor_bytes: 8, url: '" + server.URL + "/mail'}"
		connector := conformance.NewSubject(t, native.OpenGateway, entry).OpenConnector(t)
		conformance.RequireFailure(t, connector, source.PageRequest{}, test.code, test.detail)
	}
}

func TestGatewaySettingsAreValidated(t *testing.T) {
	conformance.CheckRejections(t, native.OpenGateway, map[string]string{
		"url: 'https://gateway.invalid/mail'":                                                           "--print-sources",
		"url: 'https://gateway.invalid/mail', max_cursor_bytes: 8, ordered_by: id":                      "the gateway's own configuration",
		"url: 'https://gateway.invalid', max_cursor_bytes: 8":                                           "must end with the name",
		"url: 'https://a.invalid/mail', replica_urls: ['https://b.invalid/files'], max_cursor_bytes: 8": "must end with the name",
	})
}
