package gateway

import (
	"context"
	"encoding/json"
	"net/http"
	"sync"
	"time"

	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	// maxValuesAge bounds the listings of mailboxes that the nodes cause together.
	maxValuesAge = 5 * time.Second
	// summaryTimeout is below the time for which a node waits, so that a slow source is left out and delays no other.
	summaryTimeout = 1500 * time.Millisecond
)

// summarizer returns what is known of one source, or nil.
type summarizer func(ctx context.Context, target *upstream, asked *request) any

// listValues serves POST /_values. It returns the source.ValueSet of a field.
func listValues(ctx context.Context, target *upstream, asked *request) any {
	if values := source.ListValues(ctx, target.connector, asked.Field, maxValuesAge); values.IsClosed {
		return values
	}
	return nil
}

// fetchScope serves POST /_scopes. It returns the current scope, which is empty for a source that has none.
func fetchScope(ctx context.Context, target *upstream, _ *request) any {
	if fetcher, canFetch := source.As[source.ScopeFetcher](target.connector); canFetch {
		if scope, isCurrent := fetcher.FetchScope(ctx); isCurrent || scope == "" {
			return scope
		}
		return nil
	}
	if describer, canDescribe := source.As[source.ScopeDescriber](target.connector); canDescribe {
		return describer.DescribeScope()
	}
	return ""
}

// buildSummaryHandler returns a handler whose reply is a JSON object with the result of summarize for each source.
func (g *Gateway) buildSummaryHandler(summarize summarizer) http.Handler {
	return g.requireAccess(func(writer http.ResponseWriter, httpRequest *http.Request, current *generation) {
		asked, err := g.readSummaryRequest(writer, new(*httpRequest))
		if err != nil {
			problem, _ := g.convertError("", err)
			writeGatewayProblem(writer, problem)
			return
		}
		ctx, cancel := context.WithTimeout(httpRequest.Context(), summaryTimeout)
		defer cancel()
		summaryByName := map[string]any{}
		var mutex sync.Mutex
		var running sync.WaitGroup
		for name, target := range current.upstreamByName {
			running.Go(func() {
				if summary := summarize(ctx, target, asked); summary != nil {
					mutex.Lock()
					defer mutex.Unlock()
					summaryByName[name] = summary
				}
			})
		}
		running.Wait()
		writer.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(writer).Encode(summaryByName) // The client has gone.
	})
}

func (g *Gateway) readSummaryRequest(writer http.ResponseWriter, httpRequest *http.Request) (*request, error) {
	if _, err := g.waitForProcessor(httpRequest); err != nil {
		return nil, err
	}
	releaseBody, err := g.bodyBudget.reserveBody(httpRequest)
	if err != nil {
		return nil, err
	}
	defer releaseBody()
	return decodeRequest(writer, httpRequest)
}
