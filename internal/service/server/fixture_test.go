package server

import (
	"bytes"
	"context"
	"encoding/json"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/engine"
	"github.com/fedsearch/fedsearch/internal/scheduler/profile"
	"github.com/fedsearch/fedsearch/internal/service/audit"
	"github.com/fedsearch/fedsearch/internal/service/auth"
)

const (
	fakePageCount = 3
	rowMarker     = "row-marker"
	tokenPrefix   = "token-marker-"
)

// fakeEngine serves a walk of fakePageCount pages with one row each. The row's id is the page's index.
type fakeEngine struct {
	Engine
	// beforePage may fail the page or change the server.
	beforePage func(index int) error
	// changePage may change a page before it is returned.
	changePage func(page *engine.Page)
}

func (e *fakeEngine) Search(ctx context.Context, _ engine.Caller, request *api.SearchRequest) (*engine.Page, error) {
	index, _ := strconv.Atoi(strings.TrimPrefix(request.PageToken, tokenPrefix))
	if e.beforePage != nil {
		if err := e.beforePage(index); err != nil {
			return nil, err
		}
	}
	page := &engine.Page{Query: "zebra", SourceNames: []string{"mail", "tickets"}}
	for _, name := range page.SourceNames {
		profile.FromContext(profile.WithSource(ctx, name)).StartRequest().End()
	}
	fields := `{"text":"` + strings.Repeat(rowMarker, 200) + `"}`
	page.Rows = []api.Row{{Source: "mail", ID: strconv.Itoa(index), Fields: json.RawMessage(fields)}}
	page.PageToken, page.RowOffset, page.StopReason = tokenPrefix+strconv.Itoa(index), int64(index), api.StopEnd
	if index+1 < fakePageCount {
		page.NextPageToken, page.StopReason = tokenPrefix+strconv.Itoa(index+1), api.StopPageFull
	}
	if e.changePage != nil {
		e.changePage(page)
	}
	return page, nil
}

func (e *fakeEngine) Export(ctx context.Context, caller engine.Caller, request *api.SearchRequest, emit func(*engine.Page) error) error {
	for {
		page, err := e.Search(ctx, caller, request)
		if err != nil {
			return err
		}
		if err := emit(page); err != nil || page.NextPageToken == "" {
			return err
		}
		request = &api.SearchRequest{PageToken: page.NextPageToken}
	}
}

type fixture struct {
	*Server
	engine        fakeEngine
	log, auditLog bytes.Buffer
}

func newBackend(backendEngine Engine) *Backend {
	return &Backend{Engine: backendEngine, Authenticator: auth.NewAnonymous(nil), UserLimiter: auth.NewUserLimiter(config.Limits{})}
}

func newFixture() *fixture {
	f := &fixture{}
	backend := newBackend(&f.engine)
	backend.AuditLog = audit.New(&f.auditLog)
	f.Server = New(backend, slog.New(slog.NewJSONHandler(&f.log, &slog.HandlerOptions{Level: slog.LevelDebug})), prometheus.NewRegistry())
	return f
}

// send calls the handler. headers holds alternating names and values.
func (f *fixture) send(method, path, body string, headers ...string) *httptest.ResponseRecorder {
	request := httptest.NewRequest(method, "http://localhost"+path, strings.NewReader(body))
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	recorder := httptest.NewRecorder()
	f.ServeHTTP(recorder, request)
	return recorder
}

func (f *fixture) sendQuery(path string, headers ...string) *httptest.ResponseRecorder {
	return f.send(http.MethodPost, path, `{"query":"zebra"}`, headers...)
}

func assertProblem(t *testing.T, recorder *httptest.ResponseRecorder, status int, code api.ErrorCode, detail string) {
	t.Helper()
	assert.Equal(t, status, recorder.Code)
	assert.Equal(t, "application/problem+json", recorder.Header().Get("Content-Type"))
	assert.Equal(t, "no-store", recorder.Header().Get("Cache-Control"))
	var problem api.Problem
	require.NoError(t, json.Unmarshal(recorder.Body.Bytes(), &problem))
	assert.Equal(t, code, problem.Code)
	assert.Contains(t, problem.Detail, detail)
}

// Count reports one more row for each page.
func (e *fakeEngine) Count(ctx context.Context, caller engine.Caller, request *api.SearchRequest, emit func(*engine.CountReport) error) error {
	return e.Export(ctx, caller, request, func(page *engine.Page) error {
		counts := &api.Counts{Count: page.RowOffset + 1, CountsBySource: map[string]int64{"mail": page.RowOffset + 1}}
		return emit(&engine.CountReport{Query: page.Query, SourceNames: page.SourceNames, CountLine: api.CountLine{End: page.NextPageToken == "", PageToken: page.NextPageToken, Counts: counts}})
	})
}
