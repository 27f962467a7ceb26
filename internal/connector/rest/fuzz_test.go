package rest

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/source"
)

// replayTransport answers every request with one body.
type replayTransport struct{ body []byte }

func (r *replayTransport) RoundTrip(*http.Request) (*http.Response, error) {
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(r.body))}, nil
}

func FuzzFetchPage(f *testing.F) {
	f.Add(`{"issues": [{"id": 1, "created_on": "2024-03-01T08:00:00Z"}], "total_count": 5}`, "")
	f.Add(`{"result": [{}, {"sys_id": "a1"}], "error": []}`, "\x10\x00")
	f.Add(`{"value": [{"id": "a"}], "@odata.nextLink": "/?$skip=5"}`, "5")
	f.Add(`[{"number": 1, "labels": [{"name": "a"}]}]`, "0123456789abcdef")
	transport := &replayTransport{}
	var connectors []source.Connector
	for _, entry := range presetEntries {
		opened := openConnector(f, "http://127.0.0.1", entry)
		getClient(opened).Transport = transport
		connectors = append(connectors, opened)
	}
	f.Fuzz(func(t *testing.T, body, cursor string) {
		transport.body = []byte(body)
		for _, opened := range connectors {
			request := source.PageRequest{Cursor: source.Cursor{Value: cursor, Valid: cursor != ""}}
			if opened.Capabilities().Sortable && len(body)%2 == 0 {
				request.Order = source.OrderNewest
			}
			rows, _, err := fetchRows(t, opened, request)
			if err != nil {
				require.ErrorAs(t, err, new(*source.Error))
			}
			for _, row := range rows {
				require.True(t, json.Valid([]byte(row.json)))
			}
		}
	})
}
