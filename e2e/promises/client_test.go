package promises

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/tidwall/gjson"
	"github.com/zeebo/xxh3"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/base/sleep"
	"github.com/fedsearch/fedsearch/internal/sim/workload/apiclient"
)

const (
	retryDelay = 100 * time.Millisecond
	// After randomMoveCount pages a walk goes straight to its end, with the largest pages.
	randomMoveCount = 25
)

// client is one user. It sends each request to a random node, and repeats it until it is served.
type client struct {
	*deployment
	httpClient *http.Client
	random     *rand.Rand
	// faultPhase is done when no more faults and changes are injected. The client then completes its walk.
	faultPhase context.Context

	history []*exchange
	// unserved is the last attempt of a request that was never served.
	unserved *exchange
}

// walkSearches walks until the fault phase ends. It then completes the walk of a bookmark from its first search.
func (c *client) walkSearches(ctx context.Context, searches []*search) {
	var bookmarked *exchange
	for c.faultPhase.Err() == nil {
		first := exchange{search: drawOne(c.random, searches...), move: moveFirst}
		first.request = first.search.buildRequest()
		first.request.PageSize = c.drawPageSize()
		first.request.AllowIncomplete = c.random.IntN(4) == 0
		pages := c.walkToEnd(ctx, first)
		if bookmarked == nil && len(pages) > 0 {
			bookmarked = drawOne(c.random, pages...)
		}
	}
	if bookmarked != nil {
		c.walkToEnd(ctx, bookmarked.follow(moveBookmark))
	}
}

func (c *client) drawPageSize() *int { return new(drawOne(c.random, 1, 7, 20, 50, 50, 50, 200)) }

func (c *client) walkToEnd(ctx context.Context, next exchange) (pages []*exchange) {
	for {
		page := c.fetchPage(ctx, next)
		if page == nil {
			return pages
		}
		pages = append(pages, page)
		isHurried := len(pages) > randomMoveCount || c.faultPhase.Err() != nil
		switch {
		case !isHurried && c.random.IntN(5) < 2:
			next = c.drawRevisit(pages)
			continue
		case page.info.NextPageToken == "":
			return pages
		case page.info.StopReason == api.StopUnavailable:
			_ = sleep.For(ctx, retryDelay)
		}
		next = page.follow(moveNext)
		next.restartLostSources(page)
		if isHurried {
			next.request.PageSize = new(api.MaxPageSize)
		} else if c.random.IntN(5) == 0 {
			next.request.PageSize = c.drawPageSize()
		}
	}
}

// drawRevisit goes back one page, repeats a request, or reopens a bookmark.
func (c *client) drawRevisit(pages []*exchange) exchange {
	last := pages[len(pages)-1]
	if last.info.PreviousPageToken != "" && c.random.IntN(2) == 0 {
		return last.follow(movePrevious)
	}
	revisited := drawOne(c.random, last, drawOne(c.random, pages...))
	if c.random.IntN(3) == 0 {
		return revisited.copyRequest()
	}
	next := revisited.follow(moveBookmark)
	if c.random.IntN(8) == 0 {
		next.request.PageSize = c.drawPageSize()
	}
	return next
}

// restartLostSources restarts only sources without a key. For any other, the same token must work later.
func (e *exchange) restartLostSources(reply *exchange) {
	for _, name := range api.ListLostSources(reply.listFailures()) {
		lost := e.search.findSource(name)
		if lost != nil && e.search.lacksKey(lost) && e.request.PageToken != "" && !slices.Contains(e.request.RestartSources, name) {
			e.request.RestartSources = append(slices.Clip(e.request.RestartSources), name)
		}
	}
}

// fetchPage returns nil if ctx ends before the page is served.
func (c *client) fetchPage(ctx context.Context, next exchange) *exchange {
	c.unserved = &next
	for ; ctx.Err() == nil; _ = sleep.For(ctx, retryDelay) {
		attempt := new(next)
		attempt.request.Profile = c.random.IntN(4) == 0
		if c.sendSearch(ctx, attempt) != nil {
			next.failoverCount++
			continue
		}
		c.recordExchange(attempt)
		if attempt.problem == nil {
			c.unserved = nil
			return attempt
		}
		c.unserved = attempt
		next.restartLostSources(attempt)
	}
	return nil
}

func (c *client) recordExchange(completed *exchange) {
	completed.recordEnd()
	c.history = append(c.history, completed)
}

func (c *client) drawNodeURL() string { return drawOne(c.random, c.nodes.Engines...).GetURL() }

// sendSearch fills in the reply of e, or returns an error if the node sent no complete response.
func (c *client) sendSearch(ctx context.Context, e *exchange) error {
	e.recordStart()
	response, err := apiclient.PostJSON(ctx, c.httpClient, c.drawNodeURL()+"/v1/search", e.request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	rows := gjson.GetBytes(body, "rows")
	e.leak = contentPattern.FindString(fmt.Sprintf("%v %s %s", response.Header, body[:rows.Index], body[rows.Index+len(rows.Raw):]))

	var page api.Page
	if response.StatusCode == http.StatusOK {
		err = json.Unmarshal(body, &page)
	} else {
		e.problem = &api.Problem{}
		err = json.Unmarshal(body, e.problem)
	}
	if err != nil {
		e.defect = err.Error()
	}
	if cacheControl := response.Header.Get("Cache-Control"); cacheControl != "no-store" {
		e.defect = fmt.Sprintf("Cache-Control is %q, expected no-store", cacheControl)
	}
	for _, received := range page.Rows {
		e.addRow(received)
	}
	e.info = page.PageInfo
	withoutProfile, _, _ := bytes.Cut(bytes.TrimSuffix(bytes.TrimSpace(body), []byte("}")), []byte(`,"profile":`))
	e.bodyDigest = xxh3.Hash(withoutProfile)
	return nil
}
