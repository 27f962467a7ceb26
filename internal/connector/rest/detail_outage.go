package rest

import (
	"context"
	"slices"

	"github.com/fedsearch/fedsearch/internal/source"
)

// A row whose detail is refused is a possible match. If the API refuses a detail for every row, the whole source would match.
const (
	// minRefusedRowCount is the number of rows in the source up to which that is acceptable.
	minRefusedRowCount = 100
	// maxSampledPageCount bounds the lists that are searched for a served detail, and sampledRowsPerPage the rows of each.
	maxSampledPageCount, sampledRowsPerPage = 32, 8
)

// checkDetailsAreServed fails if a detail that request searches was only refused for drafts, and also for a sample of the source.
func (c *connector) checkDetailsAreServed(ctx context.Context, request source.PageRequest, drafts []*rowDraft) error {
	searchedFields := request.Residual.ListFields()
	for _, detail := range c.details {
		isSearched := slices.ContainsFunc(detail.listFields(), func(name string) bool { return slices.Contains(searchedFields, name) })
		if refusedCount, isServed := countRefusals(detail, drafts); !isSearched || isServed || refusedCount < sampledRowsPerPage || c.isPartitioned() {
			continue
		}
		isRefused, err := c.isRefusedForSample(ctx, detail, request.Memory)
		if err != nil {
			return err
		}
		if isRefused {
			return newInvalidReplyError("details.%s is refused for every row that was tried, so each row would be a possible match; "+
				"check the account's rights, search other fields, or set that detail to null", detail.name)
		}
	}
	return nil
}

func countRefusals(detail *detailOptions, drafts []*rowDraft) (refusedCount int, isServed bool) {
	for _, draft := range drafts {
		isServed = isServed || slices.Contains(draft.servedDetails, detail)
		if slices.Contains(draft.refusedDetails, detail) {
			refusedCount++
		}
	}
	return refusedCount, isServed
}

// isRefusedForSample tries detail for rows from the start of the source and, if it is sortable, from its newest end. The sample does
// not depend on the query or the page size.
func (c *connector) isRefusedForSample(ctx context.Context, detail *detailOptions, memory source.MemoryAccount) (bool, error) {
	requests := []source.PageRequest{{Order: source.OrderSource, Limit: c.capabilities.MaxPageSize, Memory: memory}}
	if c.isSortable() {
		requests = append(requests, source.PageRequest{Order: source.OrderNewest, Limit: c.capabilities.MaxPageSize, Memory: memory})
	}
	estimatedRowCount := 0
	for pageCount := 0; len(requests) > 0 && pageCount < maxSampledPageCount; pageCount++ {
		request := requests[0]
		requests = requests[1:]
		listed, err := c.readBatch(ctx, request)
		if err != nil {
			return false, err
		}
		drafts, err := c.sampleDetails(ctx, listed.entries, memory)
		refusedCount, isServed := countRefusals(detail, drafts)
		if err != nil || isServed {
			return false, err
		}
		if request.Order == source.OrderSource {
			estimatedRowCount += refusedCount * len(listed.entries) / max(len(drafts), 1)
		}
		if listed.next.Valid {
			request.Cursor = listed.next
			requests = append(requests, request)
		}
	}
	return estimatedRowCount > minRefusedRowCount, nil
}

// sampleDetails returns up to sampledRowsPerPage evenly spaced rows of entries, with their details.
func (c *connector) sampleDetails(ctx context.Context, entries []entry, memory source.MemoryAccount) ([]*rowDraft, error) {
	var drafts []*rowDraft
	for group := range slices.Chunk(entries, len(entries)/sampledRowsPerPage+1) {
		draft, err := c.mapRow(group[len(group)-1].item)
		if err != nil {
			return nil, err
		}
		drafts = append(drafts, draft)
	}
	return drafts, runConcurrently(ctx, c.admission.PipelineDepth, drafts, c.newRowReader(source.PageRequest{Memory: memory}).addDetails)
}
