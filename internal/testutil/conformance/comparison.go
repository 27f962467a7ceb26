package conformance

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine"
	"github.com/fedsearch/fedsearch/internal/source"
)

// comparison holds two engines over the source of a suite: one that reads it directly, and one that does through a gateway.
type comparison struct {
	*suite
	direct, remote *engine.Engine
}

// compare expects the same lines of observe from both engines, and a refusal with the same code or none.
func (c comparison) compare(t *testing.T, description string, observe func(*engine.Engine) ([]string, error)) {
	t.Helper()
	listLines := func(node *engine.Engine) []string {
		lines, err := observe(node)
		if problem, isProblem := errors.AsType[*api.Problem](err); isProblem {
			t.Logf("%s: %v", description, problem)
			return append(lines, string(problem.Code))
		}
		require.NoError(t, err, description)
		return lines
	}
	assert.Equal(t, listLines(c.direct), listLines(c.remote), description)
}

func (c comparison) compareDescriptions(t *testing.T) {
	c.compare(t, "sources", func(node *engine.Engine) ([]string, error) {
		info := node.ListSources(engine.Caller{}).Sources[0]
		info.Type = ""
		return []string{fmt.Sprintf("%+v", info)}, nil
	})
}

func formatRow(row *api.Row) string {
	return fmt.Sprintf("%q %s late=%t may_repeat=%t", row.ID, row.Fields, row.Late, row.MayRepeat)
}

// followTokens returns the rows of the pages from request on, and the last page. It reverses each page if isBackward.
func followTokens(t *testing.T, node *engine.Engine, request api.SearchRequest, isBackward bool) (rows []string, last api.PageInfo, err error) {
	for range maxRequestCount {
		page, err := node.Search(t.Context(), engine.Caller{}, &request)
		if err != nil {
			return nil, last, err
		}
		for index := range page.Rows {
			rows = append(rows, formatRow(&page.Rows[index]))
		}
		last = page.PageInfo
		request = api.SearchRequest{PageToken: page.NextPageToken}
		if isBackward && page.StopReason != api.StopRecovering {
			slices.Reverse(rows[len(rows)-len(page.Rows):])
			request.PageToken = page.PreviousPageToken
		}
		page.Release()
		if request.PageToken == "" {
			return rows, last, nil
		}
	}
	return nil, last, errors.New("the walk does not end")
}

func (c comparison) compareSearches(t *testing.T) {
	queries, orders := generateEngineQueries(c.capabilities.Schema, c.rows), c.listOrders()
	for index, text := range queries {
		if c.IsSlow && index%4 != 0 {
			continue
		}
		request := api.SearchRequest{Query: text, Order: engineOrders[orders[index%len(orders)]], PageSize: new(len(c.rows)/3 + 1)}
		c.compare(t, fmt.Sprintf("query %+q, order %s", text, request.Order), func(node *engine.Engine) ([]string, error) {
			rows, last, err := followTokens(t, node, request, false)
			return append(rows, fmt.Sprint(last.Complete, last.SkippedSources, last.Notices)), err
		})
		if index%5 != 0 {
			continue
		}
		c.compare(t, fmt.Sprintf("count of %+q", text), func(node *engine.Engine) (lines []string, err error) {
			err = node.Count(t.Context(), engine.Caller{}, &request, func(report *engine.CountReport) error {
				lines = []string{fmt.Sprint(report.Count, report.CountsByMonth)}
				return nil
			})
			return lines, err
		})
	}
}

// compareNavigation walks from the first row and from a start time to the end, and from there back.
func (c comparison) compareNavigation(t *testing.T) {
	bounds := c.listTimeBounds()
	queries := generateEngineQueries(c.capabilities.Schema, c.rows)
	for index, order := range []api.Order{api.OrderOldest, api.OrderNewest, api.OrderNewest, api.OrderOldest} {
		request := api.SearchRequest{Query: "*", Order: order, PageSize: new(len(c.rows)/7 + 1)}
		if index%2 == 1 {
			request.Query = "NOT (" + queries[len(queries)-1] + ")"
		}
		if index >= 2 {
			request.StartTime = bounds[len(bounds)/2].Format(time.RFC3339Nano)
		}
		c.compare(t, fmt.Sprintf("query %+q, order %s, start_time %q", request.Query, order, request.StartTime), func(node *engine.Engine) ([]string, error) {
			forward, last, err := followTokens(t, node, request, false)
			if err != nil {
				return nil, err
			}
			backward, first, err := followTokens(t, node, api.SearchRequest{PageToken: last.PageToken}, true)
			reasons := []string{string(first.NoPreviousReason)}
			if first.NoPreviousReason != "" {
				slices.Reverse(backward)
				assert.True(t, slices.Equal(forward[max(len(forward)-len(backward), 0):], backward), "the last page does not end the walk")
				assert.GreaterOrEqual(t, len(backward), len(forward)-int(last.RowOffset), "the bookmark omits rows of the last page")
			}
			if first.NoPreviousReason != "" && len(forward) > 0 { // After a scan_limit, the last pages of the routes start at different rows.
				backward, first, err = followTokens(t, node, api.SearchRequest{PageToken: findBookmark(t, node, request, len(forward)-1)}, true)
				reasons = append(reasons, string(first.NoPreviousReason))
			}
			return slices.Concat(forward, backward, reasons), err
		})
	}
}

// findBookmark returns the page_token of a page of request whose first row is at rowOffset.
func findBookmark(t *testing.T, node *engine.Engine, request api.SearchRequest, rowOffset int) string {
	pageSize := request.PageSize
	for remainingCount := rowOffset; ; {
		request.PageSize = pageSize
		if remainingCount > 0 {
			request.PageSize = new(min(remainingCount, api.MaxPageSize))
		}
		page, err := node.Search(t.Context(), engine.Caller{}, &request)
		require.NoError(t, err)
		remainingCount -= len(page.Rows)
		info := page.PageInfo
		page.Release()
		if remainingCount < 0 {
			return info.PageToken
		}
		require.NotEmpty(t, info.NextPageToken, "the walk ends before row offset %d", rowOffset)
		request = api.SearchRequest{PageToken: info.NextPageToken}
	}
}

func (c comparison) compareRecords(t *testing.T) {
	for _, id := range []string{string(c.rows[0].ID), string(c.rows[len(c.rows)-1].ID), "987654321"} {
		reference := api.RecordReference{Source: c.Settings.Name, ID: id}
		c.compare(t, "record "+id, func(node *engine.Engine) (lines []string, err error) {
			err = node.FetchRecord(t.Context(), engine.Caller{}, reference, func(row *api.Row) error {
				lines = append(lines, formatRow(row))
				return nil
			})
			return lines, err
		})
		c.compare(t, "original "+id, func(node *engine.Engine) (lines []string, err error) {
			err = node.StreamContent(t.Context(), engine.Caller{}, reference, func(content *source.Content) error {
				body, err := io.ReadAll(content.Body)
				lines = append(lines, content.FileName, content.MediaType, fmt.Sprint(content.ByteCount), string(body))
				return err
			})
			return lines, err
		})
	}
}

// CheckWalks checks that request gives each of expectedIDs once, and that a count agrees, with and without a gateway.
func CheckWalks(t *testing.T, connector source.Connector, request api.SearchRequest, expectedIDs []string) {
	t.Helper()
	s := &suite{Subject: StartGateway(t, connector)}
	for route, current := range map[string]source.Connector{"direct": connector, "gateway": s.OpenConnector(t)} {
		node := s.newEngine(t, generateKeyRing(t), current)
		description := fmt.Sprintf("query %q, order %s, start_time %q, %s", request.Query, request.Order, request.StartTime, route)
		for _, pageSize := range []int{1, 50} {
			request.PageSize = &pageSize
			assert.ElementsMatch(t, expectedIDs, walkPages(t, []*engine.Engine{node}, request), "%s, page size %d", description, pageSize)
		}
		if request.StartTime != "" {
			continue
		}
		var rowCount int64
		require.NoError(t, node.Count(t.Context(), engine.Caller{}, &request, func(report *engine.CountReport) error {
			rowCount = report.Count
			return nil
		}))
		assert.EqualValues(t, len(expectedIDs), rowCount, "count of %s", description)
	}
}

// NewEngine returns an engine whose only source is subject.
func NewEngine(t *testing.T, subject Subject) *engine.Engine {
	return (&suite{Subject: subject}).newEngine(t, generateKeyRing(t), subject.OpenConnector(t))
}

// WalkWithChange returns the ids of a walk of request through an engine, up to its end or its first error. It calls change after the first page.
func WalkWithChange(t *testing.T, subject Subject, request api.SearchRequest, change func()) (ids []string, err error) {
	node := NewEngine(t, subject)
	for pageIndex := 0; pageIndex == 0 || request.PageToken != ""; pageIndex++ {
		page, err := node.Search(t.Context(), engine.Caller{}, &request)
		if err != nil {
			return ids, err
		}
		for _, row := range page.Rows {
			ids = append(ids, row.ID)
		}
		request = api.SearchRequest{PageToken: page.NextPageToken}
		page.Release()
		if pageIndex == 0 {
			change()
		}
	}
	return ids, nil
}
