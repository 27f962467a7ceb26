package promises

import (
	"context"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/sim/federation"
)

// The random clients reach a case only if the machine is fast enough. The scripted client runs before and after the faults, and makes
// its own changes, so its cases are in every record.

const (
	// A run of scriptedTieCount ties holds the end of a page of scriptedPageSize rows.
	scriptedPageSize, scriptedTieCount = 50, 60
	// maxScriptedChangeCount bounds the changes of one walk, since a run whose order changes on every page need not end.
	maxScriptedChangeCount = 2
)

func (d *deployment) newScriptedClient(faultPhase context.Context) *client {
	return &client{deployment: d, httpClient: &http.Client{Transport: &http.Transport{}}, random: rand.New(rand.NewPCG(*seed, 1)), faultPhase: faultPhase}
}

func buildFirstExchange(order api.Order, sources ...*source) exchange {
	first := exchange{search: &search{queries[0], order, sources}, move: moveFirst}
	first.request = first.search.buildRequest()
	first.request.PageSize = new(scriptedPageSize)
	return first
}

// fetchEarlyPage returns a page whose tokens precede every fault, or nil.
func (c *client) fetchEarlyPage(ctx context.Context) *exchange {
	ctx, cancel := context.WithTimeout(ctx, completionTimeout)
	defer cancel()
	return c.fetchPage(ctx, buildFirstExchange(api.OrderNewest, listReversibleSources(c.sources)...))
}

// runScript requires that the faults, the changes and the other clients have ended. It stops at a request that is never served.
func (c *client) runScript(ctx context.Context, earlyPage *exchange) {
	steps := []func(context.Context){
		func(ctx context.Context) { c.fetchPage(ctx, earlyPage.follow(moveBookmark)) }, c.repeatEachMove, c.searchFailingSource,
	}
	// drawSettings gives these sources ties that ids order, unordered ties with and without null_keys, and the two classes with cursors.
	for _, index := range []int{0, 1, 7, 2, 4} {
		for _, order := range []api.Order{api.OrderOldest, api.OrderNewest} {
			steps = append(steps, func(ctx context.Context) { c.walkThroughChangingTies(ctx, c.sources[index], order) })
		}
	}
	for _, runStep := range steps {
		if c.unserved != nil {
			return
		}
		stepContext, cancel := context.WithTimeout(ctx, completionTimeout)
		runStep(stepContext)
		cancel()
	}
}

// fetchPageTwice returns nil if a request is never served.
func (c *client) fetchPageTwice(ctx context.Context, next exchange) *exchange {
	if c.fetchPage(ctx, next) == nil {
		return nil
	}
	return c.fetchPage(ctx, next)
}

// repeatEachMove pages through all sources that allow previous pages, until it has fetched one.
func (c *client) repeatEachMove(ctx context.Context) {
	page := c.fetchPageTwice(ctx, buildFirstExchange(api.OrderOldest, listReversibleSources(c.sources)...))
	for page != nil && page.info.PreviousPageToken == "" && page.info.NextPageToken != "" {
		page = c.fetchPageTwice(ctx, page.follow(moveNext))
	}
	if page != nil && page.info.PreviousPageToken != "" && c.fetchPage(ctx, page.follow(moveBookmark)) != nil {
		c.fetchPageTwice(ctx, page.follow(movePrevious))
	}
}

// searchFailingSource fetches an incomplete page of a source that answers only with errors.
func (c *client) searchFailingSource(ctx context.Context) {
	failing := c.sources[3]
	defer failing.recordOutage(time.Now(), failureCodes[faultServerError]...)
	failing.applyChange(nil, func(*transaction) { failing.activeFault.Store(int32(faultServerError)) })
	defer failing.applyChange(nil, func(*transaction) { failing.activeFault.Store(int32(faultNone)) })
	first := buildFirstExchange(api.OrderInterleave, failing, c.sources[0])
	first.request.AllowIncomplete = true
	c.fetchPage(ctx, first)
}

// walkThroughChangingTies adds a run of ties to changed, and changes that run while the position is in it. Unless changed is seekable,
// those rows have no time.
func (c *client) walkThroughChangingTies(ctx context.Context, changed *source, order api.Order) {
	var runTime int64
	if changed.class == federation.ClassSeekable {
		runTime = firstRowTime + c.random.Int64N(rowTimeSpan)
	}
	changed.applyChange(c.random, func(t *transaction) {
		for range scriptedTieCount {
			t.insertRow(runTime)
		}
	})
	page := c.fetchPage(ctx, buildFirstExchange(order, changed))
	for changeCount := 0; page != nil && page.info.NextPageToken != ""; page = c.fetchPage(ctx, page.follow(moveNext)) {
		if len(page.rows) == 0 || page.rows[len(page.rows)-1].time != runTime || changeCount == maxScriptedChangeCount {
			continue
		}
		changeCount++
		changed.applyChange(c.random, func(t *transaction) {
			ties := slices.DeleteFunc(slices.Clone(t.next.byRank), func(r *row) bool { return r.time != runTime })
			t.deleteRows([]*row{drawOne(t.random, ties...)})
			t.insertRow(runTime)
			t.insertRow(runTime)
			t.reorderTies()
		})
	}
}
