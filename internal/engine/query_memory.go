package engine

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/limiter"
	"github.com/fedsearch/fedsearch/internal/engine/plan"
	"github.com/fedsearch/fedsearch/internal/query"
)

// requestMemory accounts for the plan of one request, which no lease of a page covers. The nil requestMemory allows everything.
type requestMemory struct {
	ctx      context.Context //nolint:containedctx // It lives for one request, whose walk is opened without a context.
	limiter  *limiter.Limiter
	callerID string
	planning *limiter.Planning
	// queryLease is nil unless the query is long.
	queryLease *limiter.Lease
}

// beginRequest waits until request may be planned. It returns the context and the caller of the request, whose memory the caller releases.
func (e *Engine) beginRequest(ctx context.Context, caller Caller, request *api.SearchRequest) (context.Context, Caller, error) {
	textBytes := len(request.Query) + max(len(request.PageToken)-api.MaxTokenLength, 0)
	for _, term := range request.Terms {
		textBytes += len(term)
	}
	ctx, planning, err := e.limiter.BeginPlanning(ctx, caller.ID, len(e.sources), textBytes)
	if err != nil {
		return nil, caller, describeAdmissionError(err)
	}
	caller.memory = &requestMemory{ctx: ctx, limiter: e.limiter, callerID: caller.ID, planning: planning}
	return ctx, caller, nil
}

func describeAdmissionError(err error) error {
	if errors.Is(err, limiter.ErrOverloaded) {
		return newOverloadedProblem()
	}
	return err
}

func (m *requestMemory) release() {
	if m.planning.End(); m.queryLease != nil {
		m.queryLease.Release()
	}
}

// admitNewQuery precedes the binding of parsed to inputs. It refuses a query that can never fit.
func (m *requestMemory) admitNewQuery(parsed *query.Query, inputs []plan.Input, sourcesByName map[string]*boundSource) error {
	if m == nil || isShortQuery(parsed, len(inputs)) {
		return nil
	}
	estimate := plan.NewFilterEstimate(parsed)
	var schema, selected query.Schema
	for _, input := range inputs {
		if current := sourcesByName[input.Name].capabilities.Schema; !slices.Equal(current, schema) {
			schema, selected = current, parsed.SelectFields(current)
		}
		estimate.AddSource(input.Name, selected)
	}
	if estimate.ByteCount <= m.limiter.GetMaxRequestBytes() {
		return m.leaseQuery(estimate, len(inputs))
	}
	advice := "use fewer or simpler terms, or name the field of each"
	if estimate.SplitCount > 1 {
		advice = fmt.Sprintf("it takes %d filters, because sources share one only if it reads the same fields in them and has no sample: term; "+
			"select fewer sources, %s", estimate.SplitCount, advice)
	}
	return api.NewProblem(api.CodeInvalidRequest, "%s: %s", m.limiter.DescribeExcess("the query", estimate.ByteCount), advice)
}

// admitPlan precedes the binding of the query of walkPlan. A walk that has begun is never refused for its size.
func (m *requestMemory) admitPlan(walkPlan *plan.Plan) error {
	if m == nil {
		return nil
	}
	if m.planning.SetSourceCount(len(walkPlan.Sources)); m.queryLease != nil || isShortQuery(walkPlan.Query, len(walkPlan.Sources)) {
		return nil
	}
	estimate := plan.NewFilterEstimate(walkPlan.Query)
	for index := range walkPlan.Sources {
		estimate.AddSource(walkPlan.Sources[index].Name, walkPlan.Sources[index].Schema)
	}
	return m.leaseQuery(estimate, len(walkPlan.Sources))
}

// isShortQuery spares an ordinary page the comparison of its schemas. Its filters are no larger than the rest of its plan.
func isShortQuery(parsed *query.Query, sourceCount int) bool {
	return parsed.EstimateBoundBytes(typicalSchema)*int64(sourceCount)+parsed.EstimateBytes() <= limiter.EstimatePlanBytes(sourceCount)
}

var typicalSchema = query.Schema{{Name: "from", Type: query.Keyword}, {Name: "to", Type: query.Keyword}, {Name: "text", Type: query.Text}}

func (m *requestMemory) leaseQuery(estimate *plan.FilterEstimate, sourceCount int) (err error) {
	if m.queryLease == nil && estimate.ByteCount >= limiter.MinQueryBytes {
		m.queryLease, err = m.limiter.AdmitQuery(m.ctx, m.callerID, estimate.ByteCount+limiter.EstimatePlanBytes(sourceCount))
	}
	return describeAdmissionError(err)
}
