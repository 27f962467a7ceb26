package server

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine"
)

// oneLineEngine reports a count in one line.
type oneLineEngine struct {
	Engine
	line api.CountLine
}

func (e oneLineEngine) Count(_ context.Context, _ engine.Caller, _ *api.SearchRequest, emit func(*engine.CountReport) error) error {
	return emit(&engine.CountReport{CountLine: e.line})
}

// flushRecorder records the most bytes between two flushes, which the server has held at once.
type flushRecorder struct {
	*httptest.ResponseRecorder
	flushedBytes, maxHeldBytes int
}

func (r *flushRecorder) Flush() {
	r.maxHeldBytes, r.flushedBytes = max(r.maxHeldBytes, r.Body.Len()-r.flushedBytes), r.Body.Len()
}

func TestLongLastLineOfATermReportIsWrittenInParts(t *testing.T) {
	term := strings.Repeat("amount>5 OR ", 100)
	line := api.CountLine{End: true, Counts: &api.Counts{Count: 7, TermCounts: api.TermCounts{
		CountsByTerm:             []api.TermCount{{Term: term, Count: 7}},
		CountsByTermAndSource:    slices.Repeat([]api.TermCount{{Term: term, Source: "mail", Count: 7}}, 1000),
		CountsByTermAndCustodian: slices.Repeat([]api.TermCount{{Term: term, Custodian: new("dana"), Count: 7}}, 1000),
		CountsByCustodian:        map[string]int64{"dana": 7},
	}}}
	f := newFixture()
	f.SetBackend(newBackend(oneLineEngine{line: line}))
	recorder := &flushRecorder{ResponseRecorder: httptest.NewRecorder()}
	request := httptest.NewRequest(http.MethodPost, "http://localhost/v1/count", strings.NewReader(`{"query": "zebra"}`))
	request.Header.Set("Content-Type", "application/json")
	f.ServeHTTP(recorder, request)
	require.Equal(t, http.StatusOK, recorder.Code)
	var received api.CountLine
	require.NoError(t, json.Unmarshal(recorder.Body.Bytes(), &received))
	assert.Equal(t, line, received)
	assert.Equal(t, recorder.Body.Len()-1, strings.IndexByte(recorder.Body.String(), '\n'))
	assert.Positive(t, recorder.maxHeldBytes)
	assert.Less(t, recorder.maxHeldBytes, 512<<10)
}
