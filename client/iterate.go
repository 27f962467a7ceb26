package client

import (
	"context"
	"fmt"
	"iter"
	"slices"

	"github.com/fedsearch/fedsearch/api"
)

// IteratePages yields each page from request to the end of the results, empty ones too. An error ends the
// iteration, and the NextPageToken of the last page resumes it.
//
// With AllowIncomplete, a page whose stop reason is api.StopUnavailable, or a last page that lacks a source, is followed
// by a source_failed error that names the sources which still have rows. So an iteration that ends without an error has
// read every source that was not dropped.
//
// The pages lack the rows that the walk repeats, as WithLedger describes. RowOffset still counts them.
func (c *Client) IteratePages(ctx context.Context, request api.SearchRequest) iter.Seq2[*api.Page, error] {
	return c.filterPages(ctx, request, false)
}

// filterPages drops the repeats from the pages of a walk in either direction.
func (c *Client) filterPages(ctx context.Context, request api.SearchRequest, isBackward bool) iter.Seq2[*api.Page, error] {
	return func(yield func(*api.Page, error) bool) {
		filter, err := c.newRepeatFilter(ctx, request)
		if err != nil {
			yield(nil, err)
			return
		}
		pages := c.fetchPages(ctx, request)
		if isBackward {
			pages = c.fetchPagesBackward(ctx, request)
			filter.beginBackwardWalk()
		}
		for page, err := range pages {
			if err == nil {
				page.Rows = filter.acceptRows(page.Rows)
			}
			if err == nil && !isBackward {
				filter.recordPosition(page.NextPageToken, page.UnavailableSources)
			}
			filter.recordError(err)
			if !yield(page, err) {
				return
			}
		}
	}
}

func (c *Client) fetchPages(ctx context.Context, request api.SearchRequest) iter.Seq2[*api.Page, error] {
	return func(yield func(*api.Page, error) bool) {
		for next := request; ; {
			page, err := c.Search(ctx, next)
			if !yield(page, err) || err != nil {
				return
			}
			isLast := page.NextPageToken == ""
			lacksSource := slices.ContainsFunc(page.UnavailableSources, func(failure api.SourceFailure) bool { return failure.Code != api.SourceDropped })
			if isLast && lacksSource || !isLast && page.StopReason == api.StopUnavailable {
				problem := api.NewProblem(api.CodeSourceFailed, "only unavailable sources remain")
				problem.Sources = page.UnavailableSources
				yield(nil, problem)
				return
			}
			if isLast {
				return
			}
			next = continueRequest(request, page.NextPageToken)
		}
	}
}

// IteratePagesBackward yields the page of request and then each page before it, empty ones too. The rows within a
// page keep the order of the search. It ends with an error if rows may precede a page that has no PreviousPageToken.
// It drops only the rows that this iteration repeats.
func (c *Client) IteratePagesBackward(ctx context.Context, request api.SearchRequest) iter.Seq2[*api.Page, error] {
	return c.filterPages(ctx, request, true)
}

func (c *Client) fetchPagesBackward(ctx context.Context, request api.SearchRequest) iter.Seq2[*api.Page, error] {
	return func(yield func(*api.Page, error) bool) {
		for next := request; ; {
			page, err := c.Search(ctx, next)
			switch {
			case !yield(page, err) || err != nil:
				return
			case page.StopReason == api.StopRecovering:
				next = continueRequest(request, page.NextPageToken)
			case page.PreviousPageToken != "":
				next = continueRequest(request, page.PreviousPageToken)
			case page.NoPreviousReason != "":
				yield(nil, fmt.Errorf("the previous page cannot be computed: %s", page.NoPreviousReason))
				return
			default:
				if err := c.verifyFirstPage(ctx, page); err != nil {
					yield(nil, err)
				}
				return
			}
		}
	}
}

// verifyFirstPage fails if rows precede page, which has neither PreviousPageToken nor NoPreviousReason. That is true of every page
// of an interleave. In a time order, a RowOffset above 0 only means that earlier rows were deleted.
func (c *Client) verifyFirstPage(ctx context.Context, page *api.Page) error {
	if page.RowOffset <= 0 {
		return nil
	}
	explanation, err := c.Explain(ctx, api.ExplainRequest{SearchRequest: api.SearchRequest{PageToken: page.PageToken}})
	if err == nil && explanation.Order == api.OrderInterleave {
		return fmt.Errorf("the previous page cannot be computed: order %s only leads forward", explanation.Order)
	}
	return err
}

// IterateRows yields each row of IteratePages. A ledger records only the rows that were yielded.
func (c *Client) IterateRows(ctx context.Context, request api.SearchRequest) iter.Seq2[api.Row, error] {
	return func(yield func(api.Row, error) bool) {
		filter, err := c.newRepeatFilter(ctx, request)
		if err != nil {
			yield(api.Row{}, err)
			return
		}
		for page, err := range c.fetchPages(ctx, request) {
			if err != nil {
				filter.recordError(err)
				yield(api.Row{}, err)
				return
			}
			filter.recordPosition("", nil) // No token continues within a page.
			for _, row := range page.Rows {
				if filter.acceptRow(&row) && !yield(row, nil) {
					return
				}
			}
			filter.recordPosition(page.NextPageToken, page.UnavailableSources)
		}
	}
}

// continueRequest keeps only the options that a token does not hold.
func continueRequest(request api.SearchRequest, pageToken string) api.SearchRequest {
	return api.SearchRequest{PageToken: pageToken, AllowIncomplete: request.AllowIncomplete, Profile: request.Profile}
}
