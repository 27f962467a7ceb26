package server

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/base/heartbeat"
	"github.com/fedsearch/fedsearch/internal/engine"
	"github.com/fedsearch/fedsearch/internal/service/auth"
)

// summarizeExport returns one word for each line: a row's id, "checkpoint", "end" or an error's code.
func summarizeExport(t *testing.T, response *httptest.ResponseRecorder) string {
	t.Helper()
	require.Equal(t, http.StatusOK, response.Code)
	require.Equal(t, "application/x-ndjson", response.Header().Get("Content-Type"))
	var words []string
	for text := range strings.Lines(response.Body.String()) {
		var line api.ExportLine
		require.NoError(t, json.Unmarshal([]byte(text), &line))
		switch {
		case line.Row != nil:
			words = append(words, line.Row.ID)
		case line.PageToken != "":
			words = append(words, "checkpoint")
		case line.End:
			words = append(words, "end")
		default:
			words = append(words, string(line.Error.Code))
		}
	}
	return strings.Join(words, " ")
}

// callAtPage returns a value for fakeEngine.beforePage.
func callAtPage(targetIndex int, action func() error) func(int) error {
	return func(index int) error {
		if index != targetIndex {
			return nil
		}
		return action()
	}
}

func TestExportFailureIsAProblemOrAnErrorLine(t *testing.T) {
	f := newFixture()
	assert.Equal(t, "0 checkpoint 1 checkpoint 2 end", summarizeExport(t, f.sendQuery("/v1/export")))

	failSource := func() error { return api.NewProblem(api.CodeSourceFailed, "mail failed") }
	f.engine.beforePage = callAtPage(0, failSource)
	assertProblem(t, f.sendQuery("/v1/export"), http.StatusBadGateway, api.CodeSourceFailed, "mail failed")
	f.engine.beforePage = callAtPage(1, failSource)
	assert.Equal(t, "0 checkpoint source_failed", summarizeExport(t, f.sendQuery("/v1/export")))
}

func TestDrainEndsAnExportAtACheckpoint(t *testing.T) {
	f := newFixture()
	f.engine.beforePage = callAtPage(1, func() error { f.AdvancePhase(PhaseDraining); return nil })
	assert.Equal(t, "0 checkpoint 1 checkpoint overloaded", summarizeExport(t, f.sendQuery("/v1/export")))
}

func TestExportContinuesOnTheNewBackend(t *testing.T) {
	f := newFixture()
	oldBackend := f.backend.Load()
	var indexesOnNewBackend []int
	newEngine := &fakeEngine{beforePage: func(index int) error {
		oldBackend.WaitUntilUnused()
		indexesOnNewBackend = append(indexesOnNewBackend, index)
		return nil
	}}
	f.engine.beforePage = callAtPage(1, func() error { f.SetBackend(newBackend(newEngine)); return nil })
	assert.Equal(t, "0 checkpoint 1 checkpoint 2 end", summarizeExport(t, f.sendQuery("/v1/export")))
	assert.Equal(t, []int{2}, indexesOnNewBackend)
}

type expiredAuthenticator struct{ auth.Authenticator }

func (expiredAuthenticator) Authenticate(*http.Request) (auth.Identity, *api.Problem) {
	return auth.Identity{}, api.NewProblem(api.CodeUnauthenticated, "expired")
}

func TestExportEndsWhenItsCredentialsExpire(t *testing.T) {
	f := newFixture()
	f.engine.beforePage = callAtPage(1, func() error { f.backend.Load().Authenticator = expiredAuthenticator{}; return nil })
	assert.Equal(t, "0 checkpoint 1 checkpoint unauthenticated", summarizeExport(t, f.sendQuery("/v1/export")))
}

func TestExportReportsSkippedSourcesAndMarksInTheStreamAndTheAuditLog(t *testing.T) {
	f := newFixture()
	assert.Contains(t, f.sendQuery("/v1/export").Body.String(), "\n{\"end\":true}\n")

	f.engine.changePage = func(page *engine.Page) {
		page.SkippedSources = []api.SourceFailure{{Source: "tickets", Code: api.SourceNoSuchField}}
		page.SourceCount, page.RowsScanned, page.Rows[0].MayRepeat = 2, 10*page.RowOffset, true
		if page.RowOffset == 1 {
			page.UnverifiedSources = []string{"mail"}
		}
	}
	response := f.send(http.MethodPost, "/v1/export", `{"page_token":"`+tokenPrefix+`1","restart_sources":["mail"]}`)
	assert.Contains(t, response.Body.String(), `{"end":true,"summary":{"skipped_sources":[{"source":"tickets","code":"no_such_field","detail":""}],`+
		`"unverified_sources":["mail"],"source_count":2,"rows_scanned":20}}`)
	assert.Contains(t, f.auditLog.String(), `"skipped_sources":["tickets"],"unverified_sources":["mail"],"restart_sources":["mail"],"may_repeat_count":1}`)
}

func TestCountContinuesAfterAReloadAndAuditsItsStartAndResult(t *testing.T) {
	f := newFixture()
	reloaded := newBackend(&fakeEngine{})
	reloaded.AuditLog = f.backend.Load().AuditLog
	f.engine.beforePage = callAtPage(1, func() error { f.SetBackend(reloaded); return nil })
	assert.Equal(t, "checkpoint checkpoint end", summarizeExport(t, f.sendQuery("/v1/count")))
	assert.Regexp(t, `^.*"action":"count".*"query":"zebra".*"row_count":0}\n.*"counts_by_source":{"mail":3}}\n$`, f.auditLog.String())

	f.AdvancePhase(PhaseDraining)
	assert.Equal(t, "checkpoint overloaded", summarizeExport(t, f.sendQuery("/v1/count")))
}

func TestCheckpointNamesTheUnverifiedSourcesOfItsRows(t *testing.T) {
	f := newFixture()
	f.engine.changePage = func(page *engine.Page) {
		if page.RowOffset == 1 {
			page.UnverifiedSources = []string{"mail"}
		}
	}
	body := f.sendQuery("/v1/export").Body.String()
	assert.Contains(t, body, `{"page_token":"`+tokenPrefix+`1"}`)
	assert.Contains(t, body, `{"page_token":"`+tokenPrefix+`2","unverified_sources":["mail"]}`)
}

func TestSlowPageSendsHeartbeatsOnRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture()
		var failure error
		f.engine.beforePage = func(int) error { time.Sleep(2*heartbeat.Interval + time.Second); return failure }
		response := f.sendQuery("/v1/search?heartbeat=true")
		assert.True(t, response.Flushed)
		assert.Equal(t, "  "+f.sendQuery("/v1/search").Body.String(), response.Body.String())

		failure = api.NewProblem(api.CodeSourceFailed, "mail failed")
		assertProblem(t, f.sendQuery("/v1/search"), http.StatusBadGateway, api.CodeSourceFailed, "mail failed")
		var refusal api.DelayedRefusal
		require.NoError(t, json.Unmarshal(f.sendQuery("/v1/search?heartbeat=true").Body.Bytes(), &refusal))
		assert.Equal(t, failure, refusal.Error)
	})
}

func TestEndLineNamesTheUnverifiedSourcesOfTheLastRows(t *testing.T) {
	f := newFixture()
	f.engine.changePage = func(page *engine.Page) {
		if page.NextPageToken == "" {
			page.UnverifiedSources = []string{"mail"}
		}
	}
	assert.Contains(t, f.sendQuery("/v1/export").Body.String(), `"unverified_sources":["mail"]`)
}
