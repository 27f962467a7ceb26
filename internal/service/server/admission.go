package server

import (
	"context"
	"errors"
	"net/http"
	"strconv"
	"time"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/service/admission"
)

// Gate is the part of *admission.Gate that the handlers call.
type Gate interface {
	Admit(ctx context.Context, callerID string) error
	DrawRank(callerID string) uint64
	ChargePlan(callerID string, cost time.Duration)
	RecordCost(callerID string, cost time.Duration)
	PauseStream(ctx context.Context)
}

// errSaturated is shared and never modified. Its response is encoded once, because a saturated node sends many
// more of them than pages.
var (
	errSaturated         = newRetryableProblem(admission.ErrOverloaded.Error())
	saturationBody       = encodeSaturationBody()
	saturationLength     = []string{strconv.Itoa(len(saturationBody))}
	saturationRetryAfter = []string{strconv.Itoa(errSaturated.RetryAfterSeconds)}
)

func encodeSaturationBody() []byte {
	var body buffer
	_ = encodeLine(&body, errSaturated) // A problem has only members that can be encoded.
	return body.bytes
}

// serveAdmitted calls the route's handler once the node has CPU for it. The body of a refused request is never decoded.
func (x *exchange) serveAdmitted() error {
	gate := x.backend.Gate
	if gate == nil {
		return x.route.handle(x)
	}
	err := gate.Admit(x.request.Context(), x.identity.ID)
	if errors.Is(err, admission.ErrOverloaded) {
		x.refuseSaturated()
		return nil
	}
	if err != nil {
		return err
	}
	x.rank = gate.DrawRank(x.identity.ID)
	err = x.route.handle(x)
	if x.profile != nil {
		gate.RecordCost(x.identity.ID, admission.EstimateCost(x.sourceRequestCount, countRowsRead(x.profile)))
	}
	return err
}

// ObservePlan implements prefetch.PlanObserver. A page that is merged twice is charged once.
func (x *exchange) ObservePlan(requestCount int, rowCount int64) {
	if gate := x.backend.Gate; gate != nil && !x.hasChargedPlan {
		x.hasChargedPlan = true
		gate.ChargePlan(x.identity.ID, admission.EstimateCost(requestCount, rowCount))
	}
}

func countRowsRead(described *api.Profile) (rowCount int64) {
	for index := range described.Sources {
		rowCount += described.Sources[index].Rows
	}
	return rowCount
}

func (x *exchange) refuseSaturated() {
	x.problem = errSaturated
	if x.backend.AuditLog != nil {
		x.searchRequest = new(api.SearchRequest) // The refusal is audited, without a query.
		x.auditRefusal()
	}
	header := x.Header()
	header["Content-Type"], header["Content-Length"] = contentTypeProblem, saturationLength
	header["Retry-After"] = saturationRetryAfter
	x.WriteHeader(http.StatusServiceUnavailable)
	_, _ = x.Write(saturationBody) // There is no other way to reach the client.
}
