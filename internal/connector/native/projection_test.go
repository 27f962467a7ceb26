package native

import (
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/connector/common/overlay"
	"github.com/fedsearch/fedsearch/internal/source"
)

func TestProjectionYieldsNoRowThatMovedBetweenItsRequests(t *testing.T) {
	const (
		original = `{"id":"1","custodian":"alice","serial":1,"time":"2024-01-01"}`
		other    = `{"id":"2","custodian":"bob","serial":2,"time":"2024-01-02"}`
	)
	for _, edited := range []string{strings.Replace(original, "2024", "2025", 1), strings.Replace(original, `"serial":1`, `"serial":9`, 1)} {
		opened := openSource(t, func(writer http.ResponseWriter, request *http.Request) {
			body, _ := io.ReadAll(request.Body)
			row := other
			if strings.Contains(string(body), `"fields"`) {
				row = original
			} else if strings.Contains(string(body), `"ids"`) {
				row = edited
			}
			_, _ = io.WriteString(writer, `{"rows":[`+row+`],"next_cursor":"a"}`)
		}, "fields: {custodian: {type: keyword}, serial: {type: number}}\nordered_by: serial\nmax_page_size: 1000\nprojection: true")
		var rows []string
		request := source.PageRequest{Order: source.OrderSource, Limit: 1000, Residual: bindFilter(t, opened, "custodian:alice")}
		_, err := opened.FetchPage(t.Context(), request, func(row *source.Row) error {
			rows = append(rows, string(row.JSON))
			return nil
		})
		require.NoError(t, err)
		assert.Equal(t, []string{other}, rows)
	}
}

func TestProjectionRequestsTheTargetOfATimeAlias(t *testing.T) {
	for _, omitsContent := range []bool{false, true} {
		var requestCount atomic.Int32
		settings := serveSource(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			requestCount.Add(1)
			body, _ := io.ReadAll(request.Body)
			assert.Contains(t, string(body), `"fields":["created","custodian"`)
			_, _ = io.WriteString(writer, emptyReply)
		}), "fields: {custodian: {type: keyword}, created: {type: time}}\naliases: {time: created}\nmax_page_size: 1000\nprojection: true")
		inner, err := Open(settings, testEnvironment)
		require.NoError(t, err)
		opened, err := overlay.Wrap(settings, inner)
		require.NoError(t, err)
		request := source.PageRequest{Order: source.OrderSource, Limit: 1000, Residual: bindFilter(t, opened, "custodian:alice"), OmitsContent: omitsContent}
		_, err = opened.FetchPage(t.Context(), request, ignoreRow)
		require.NoError(t, err)
		require.NoError(t, opened.Close())
		require.EqualValues(t, 1, requestCount.Load())
	}
}

func TestInexactFilterIsNotProjected(t *testing.T) {
	var bodies []string
	opened := openSource(t, func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		bodies = append(bodies, string(body))
		_, _ = io.WriteString(writer, emptyReply)
	}, "fields: {custodian: {type: keyword, pushdown: inexact}, serial: {type: number}}\nmax_page_size: 1000\nprojection: true")
	for _, residual := range []string{"custodian:alice", "custodian:alice serial>5"} {
		request := source.PageRequest{
			Order: source.OrderSource, Limit: 1000, Filter: bindFilter(t, opened, "custodian:alice"), Residual: bindFilter(t, opened, residual),
		}
		_, err := opened.FetchPage(t.Context(), request, ignoreRow)
		require.NoError(t, err)
	}
	require.Len(t, bodies, 2)
	assert.NotContains(t, bodies[0], `"fields"`)
	assert.Contains(t, bodies[1], `"fields"`)
}
