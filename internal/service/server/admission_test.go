package server

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/service/admission"
)

type fakeGate struct {
	err        error
	costs      []time.Duration
	pauseCount int
}

func (g *fakeGate) Admit(context.Context, string) error     { return g.err }
func (g *fakeGate) RecordCost(_ string, cost time.Duration) { g.costs = append(g.costs, cost) }
func (*fakeGate) DrawRank(string) uint64                    { return 1 }
func (*fakeGate) ChargePlan(string, time.Duration)          {}
func (g *fakeGate) PauseStream(context.Context)             { g.pauseCount++ }

func TestSaturatedNodeRefusesWithoutReadingTheBodyAndStaysReady(t *testing.T) {
	f := newFixture()
	f.AdvancePhase(PhaseReady)
	f.backend.Load().Gate = &fakeGate{err: admission.ErrOverloaded}
	for _, path := range []string{"search", "export", "count", "explain", "records", "records/content"} {
		f.auditLog.Reset()
		body, recorder := strings.NewReader(`{"query":"zebra"}`), httptest.NewRecorder()
		f.ServeHTTP(recorder, httptest.NewRequest(f.routes["/v1/"+path].method, "http://localhost/v1/"+path, body))
		assertProblem(t, recorder, http.StatusServiceUnavailable, api.CodeOverloaded, "CPU")
		assert.Equal(t, "1", recorder.Header().Get("Retry-After"))
		assert.EqualValues(t, body.Size(), body.Len())
		assert.Contains(t, f.auditLog.String(), `"outcome":"overloaded"`)
	}
	for _, path := range []string{"/readyz", "/healthz", "/metrics", "/v1/session"} {
		assert.Equal(t, http.StatusOK, f.send(http.MethodGet, path, "").Code, path)
	}
}

func TestAdmittedRequestsReportTheirCostAndStreamsPause(t *testing.T) {
	f, gate := newFixture(), &fakeGate{}
	f.backend.Load().Gate = gate
	assert.Equal(t, http.StatusOK, f.sendQuery("/v1/search").Code)
	assert.Equal(t, []time.Duration{admission.EstimateCost(2, 0)}, gate.costs)
	assert.Equal(t, http.StatusOK, f.sendQuery("/v1/export").Code)
	assert.Positive(t, gate.pauseCount)
}
