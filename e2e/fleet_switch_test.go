package e2e

import (
	"context"
	"fmt"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/sim/workload/apiclient"
	"github.com/fedsearch/fedsearch/internal/sim/workload/oracle"
)

// switchingBalancer sends each request once, to the nodes of its current fleet in turn.
type switchingBalancer struct {
	fleet        atomic.Pointer[[]string]
	requestCount atomic.Int64
}

func (b *switchingBalancer) rewriteRequest(request *httputil.ProxyRequest) {
	fleet := *b.fleet.Load()
	target, _ := url.Parse(fleet[b.requestCount.Add(1)%int64(len(fleet))])
	request.SetURL(target)
}

// serveFrom switches to fleet, and waits until that has received requestCount requests or ctx is done.
func (b *switchingBalancer) serveFrom(ctx context.Context, fleet []string, requestCount int64) {
	b.fleet.Store(&fleet)
	for endCount := b.requestCount.Load() + requestCount; b.requestCount.Load() < endCount && ctx.Err() == nil; {
		time.Sleep(retryDelay)
	}
}

// savedPage is a page as a reader has seen it.
type savedPage struct {
	token string
	rows  []apiclient.Row
}

// pageUntilStopped walks search again and again, checks every reply, and returns every tenth page.
func pageUntilStopped(ctx context.Context, client *apiclient.Client, search *oracle.Search, isStopped *atomic.Bool) (saved []savedPage, pageCount int64, _ error) {
	state, token := search.NewState(), ""
	for ; !isStopped.Load(); pageCount++ {
		request := search.BuildRequest(token)
		request.PageSize = new(api.DefaultPageSize)
		reply := client.Search(ctx, request)
		next, violation := search.CheckReply(state, request, reply)
		if violation != nil {
			return nil, 0, fmt.Errorf("row offset %d: violation %+v", state.RowOffset, violation)
		}
		if reply.Page == nil {
			return nil, 0, fmt.Errorf("row offset %d: failure %q, problem %w", state.RowOffset, reply.Failure, reply.Problem)
		}
		if pageCount%10 == 0 {
			saved = append(saved, savedPage{token: reply.Page.PageToken, rows: reply.Page.Rows})
		}
		state, token = next, reply.Page.NextPageToken
		if token == "" {
			state = search.NewState()
		}
	}
	return saved, pageCount, nil
}

// TestSwitchBetweenFleetsUnderLoadFailsNoPage follows docs/guides/upgrading.md for a release with a new token format.
func TestSwitchBetweenFleetsUnderLoadFailsNoPage(t *testing.T) {
	const requestsPerStep = 600
	c := startCluster(t, mixedFederation)
	balancer := &switchingBalancer{}
	balancer.serveFrom(t.Context(), c.ListEngineURLs(), 0)
	front := httptest.NewServer(&httputil.ReverseProxy{Rewrite: balancer.rewriteRequest})
	t.Cleanup(front.Close)
	client := apiclient.New([]string{front.URL}, apiclient.Timeouts{Attempt: progressTimeout, Page: progressTimeout}, apiclient.NewTransport())
	t.Cleanup(client.Close)

	var isStopped atomic.Bool
	var pageCount atomic.Int64
	queries := []string{"*", "otter", "custodian:bob -heron", "zebra"}
	savedPages := make([][]savedPage, len(queries)*len(allOrders))
	readers, ctx := errgroup.WithContext(t.Context())
	for index := range savedPages {
		search, err := c.oracle.Compile(oracle.Definition{Query: queries[index/len(allOrders)], Order: allOrders[index%len(allOrders)]})
		require.NoError(t, err)
		readers.Go(func() error {
			saved, count, err := pageUntilStopped(ctx, client, search, &isStopped)
			savedPages[index] = saved
			pageCount.Add(count)
			return err
		})
	}
	balancer.serveFrom(ctx, c.ListEngineURLs(), requestsPerStep)
	newFleet := []string{startServer(t, binaryPath, "serve", "--config", c.ConfigPath), startServer(t, binaryPath, "serve", "--config", c.ConfigPath)}
	balancer.serveFrom(ctx, newFleet, requestsPerStep)
	for _, engine := range c.Engines {
		require.NoError(t, engine.Terminate())
	}
	balancer.serveFrom(ctx, newFleet, requestsPerStep)
	isStopped.Store(true)
	require.NoError(t, readers.Wait())
	require.Equal(t, pageCount.Load(), balancer.requestCount.Load(), "a request had to be sent again")

	for _, pages := range savedPages {
		for _, saved := range pages {
			reply := client.Search(t.Context(), &api.SearchRequest{PageToken: saved.token})
			require.NotNil(t, reply.Page, "%+v", reply.Problem)
			require.Equal(t, saved.rows, reply.Page.Rows)
		}
	}
}
