package opensearch

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/connector/common/keyset"
	"github.com/fedsearch/fedsearch/internal/record"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
)

const (
	completeShards = `"timed_out": false, "_shards": {"total": 2, "successful": 2, "failed": 0}`
	oneHit         = `"hits": {"hits": [{"_source": {"owner": {"name": "Ann"}}, "sort": [9007199254740993]}]}`
	keyMapping     = `{"cases": {"mappings": {"properties": {"key": {"type": "long"}}}}}`
	fieldKeys      = ", index: cases, id_field: key, paths: {owner: owner.name}, fields: {owner: {type: keyword}}"
)

func TestInvalidConfiguration(t *testing.T) {
	conformance.CheckRejections(t, Open, map[string]string{
		"url: 'http://user:secret@127.0.0.1'" + fieldKeys:           "credentials.basic",
		"url: 'http://127.0.0.1', index: ../_all, id_field: key":    "index",
		"url: 'http://127.0.0.1', index: cases":                     "id_field",
		"url: 'http://127.0.0.1', max_page_size: 10000" + fieldKeys: "at most 9999",
	})
}

func openWithReply(t testing.TB, status int, reply string) source.Connector {
	return openWithHandler(t, func(writer http.ResponseWriter, request *http.Request) {
		body := keyMapping
		if request.Method == http.MethodPost {
			writer.WriteHeader(status)
			body = reply
		}
		_, _ = io.WriteString(writer, body)
	})
}

func openWithHandler(t testing.TB, handler http.HandlerFunc) source.Connector {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return conformance.NewSubject(t, Open, "{name: test, type: opensearch, url: '"+server.URL+"'"+fieldKeys+"}").OpenConnector(t)
}

func TestReply(t *testing.T) {
	rows := conformance.ReadRows(t, openWithReply(t, http.StatusOK, "{"+completeShards+","+oneHit+"}"), source.PageRequest{})
	require.Len(t, rows, 1)
	assert.Equal(t, `{"id":"9007199254740993","owner":"Ann"}`, string(rows[0].JSON))
}

func TestFaultyReplies(t *testing.T) {
	for reply, expected := range map[string]api.SourceCode{
		`{` + oneHit + `, "_shards": {"total": 2, "successful": 1, "failed": 1}}`:                   api.SourceUnreachable,
		`{` + oneHit + `, "_shards": {"total": 2, "successful": 1, "failed": 0}}`:                   api.SourceUnreachable,
		`{` + completeShards + `, "_clusters": {"total": 2, "successful": 1}}`:                      api.SourceUnreachable,
		`{` + strings.Replace(completeShards, "false", "true", 1) + `,` + oneHit + `}`:              api.SourceTimeout,
		`{` + completeShards + `,` + oneHit:                                                         api.SourceInvalidResponse,
		`{` + completeShards + `} {}`:                                                               api.SourceInvalidResponse,
		`{` + completeShards + `, "hits": {"hits": [{"sort": [1.5]}]}}`:                             api.SourceInvalidResponse,
		`{` + completeShards + `, "hits": {"hits": [{"_source": {}, "sort": [2]}, {"sort": [1]}]}}`: api.SourceCursorLoop,
		`{` + completeShards + `, "extra": "` + strings.Repeat("x", 34<<20) + `"}`:                  api.SourceOverlongPage,
		`{}`:     api.SourceInvalidResponse,
		`<html>`: api.SourceInvalidResponse,
	} {
		conformance.RequireFailure(t, openWithReply(t, http.StatusOK, reply), source.PageRequest{}, expected, "")
	}
}

func TestErrorReplyIsNotQuoted(t *testing.T) {
	connector := openWithReply(t, http.StatusTooManyRequests, `{"error": {"type": "rejected_execution_exception", "reason": "secret"}}`)
	_, _, err := conformance.FetchRows(t.Context(), connector, source.PageRequest{})
	require.EqualError(t, err, "rate_limited: HTTP status 429 (rejected_execution_exception)")
}

func TestMissingSearchContextIsUnreachable(t *testing.T) {
	for errorType, expected := range map[string]api.SourceCode{
		"search_context_missing_exception": api.SourceUnreachable,
		"index_not_found_exception":        api.SourceInvalidResponse,
	} {
		connector := openWithReply(t, http.StatusNotFound, `{"error":{"root_cause":[{"type":"`+errorType+`"}],"type":"search_phase_execution_exception"}}`)
		conformance.RequireFailure(t, connector, source.PageRequest{}, expected, errorType)
	}
}

func FuzzReply(f *testing.F) {
	f.Add("{" + completeShards + "," + oneHit + "}")
	c := openWithReply(f, http.StatusOK, "").(*connector)
	f.Fuzz(func(t *testing.T, reply string) {
		request := source.PageRequest{Order: source.OrderSource, Limit: 10}
		reader := hitReader{
			connector: c, mapping: &mapping{integerIDBits: 64}, order: request.Order,
			page: keyset.NewPage(request, nil, c.capabilities, record.CompareIDs),
			yield: func(row *source.Row) error {
				_, err := new(record.Record).Parse(row.JSON)
				require.NoError(t, err)
				return nil
			},
		}
		if err := reader.readReply(strings.NewReader(reply)); err != nil {
			require.ErrorAs(t, err, new(*source.Error))
		}
	})
}

func TestCutBodyIsTransient(t *testing.T) {
	for _, cutMethod := range []string{http.MethodGet, http.MethodPost} {
		connector := openWithHandler(t, func(writer http.ResponseWriter, request *http.Request) {
			if request.Method == cutMethod {
				writer.Header().Set("Content-Length", "100000")
			}
			_, _ = io.WriteString(writer, keyMapping)
		})
		_, _, err := conformance.FetchRows(t.Context(), connector, source.PageRequest{})
		var failure *source.Error
		require.ErrorAs(t, err, &failure)
		assert.True(t, failure.Transient, cutMethod)
	}
}

func TestOmittedMembersAreEmpty(t *testing.T) {
	for _, hits := range []string{"", `, "hits": {}`} {
		connector := openWithReply(t, http.StatusOK, `{"_shards": {"total": 1, "successful": 1}`+hits+"}")
		assert.Empty(t, conformance.ReadRows(t, connector, source.PageRequest{}))
	}
}

func TestKeywordAboveIgnoreAboveIsNotPushed(t *testing.T) {
	for _, test := range []struct {
		settings, fieldSetting, queryText string
		isPushed                          bool
	}{
		{``, ``, "owner:annabel*", true},
		{`"mapping": {"ignore_above": "5"}`, ``, "owner:annabel", false},
		{`"mapping": {"ignore_above": "0"}`, ``, "owner:annabel", false},
		{`"mapping": {"ignore_above": "500"}`, ``, "owner:annabel", true},
		{`"mapping": {"ignore_above": "500"}`, ``, "owner:annabel*", false},
		{`"mapping": {"ignore_above": "5"}`, `, "ignore_above": 500`, "owner:annabel", true},
		{`"mode": "logsdb"`, ``, "owner:annabel", true},
		{`"mode": "logsdb"`, ``, "owner:annabel*", false},
	} {
		connector := openWithHandler(t, func(writer http.ResponseWriter, request *http.Request) {
			if strings.HasPrefix(request.URL.Path, "/_cluster/") {
				writer.WriteHeader(http.StatusForbidden)
				return
			}
			if strings.Contains(request.URL.Path, "/_settings/") {
				_, _ = io.WriteString(writer, `{"cases": {}}`)
				return
			}
			if request.Method == http.MethodGet {
				assert.Subset(t, strings.Split(request.FormValue("filter_path"), ","), []string{"*.settings.index.mapping.ignore_above", "*.settings.index.mode"})
				_, _ = fmt.Fprintf(writer, `{"cases": {"settings": {"index": {%s}},
					"mappings": {"properties": {"key": {"type": "long"}, "owner": {"properties": {"name": {"type": "keyword"%s}}}}}}}`, test.settings, test.fieldSetting)
				return
			}
			body, _ := io.ReadAll(request.Body)
			assert.Equal(t, test.isPushed, strings.Contains(string(body), "regexp"), test)
			_, _ = io.WriteString(writer, "{"+completeShards+"}")
		})
		conformance.SearchIDs(t, connector, test.queryText)
	}
}
