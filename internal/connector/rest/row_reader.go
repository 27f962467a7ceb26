package rest

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/fedsearch/fedsearch/internal/content/email"
	"github.com/fedsearch/fedsearch/internal/content/extract"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/query/match"
	"github.com/fedsearch/fedsearch/internal/record"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/transport/httpsource"
)

// rowReader adds details and attachments to the rows of one page. It is safe for concurrent use.
type rowReader struct {
	residual query.Filter
	// A search that reads no text lists and downloads no attachment.
	listsAttachments, readsAttachments bool
	memory                             source.MemoryAccount
	fileMemory                         source.FileMemory
	extractor                          *extract.Extractor
	// slots bounds the requests in flight by the pipeline depth.
	slots   *semaphore.Weighted
	damaged httpsource.DamageCounter
}

func (c *connector) newRowReader(request source.PageRequest) *rowReader {
	readsAttachments := email.ReadsAttachments(request.Residual)
	extractor := extract.New(request.Memory)
	extractor.OCR, extractor.RuleRevision = c.recognizer, request.RuleRevision
	fileMemory := c.environment.SelectFileMemory(&request)
	extractor.SetFileMemory(fileMemory.Limit.MaxFileMemoryBytes, fileMemory.Available.MaxFileMemoryBytes, fileMemory.NewShortageError)
	return &rowReader{
		residual: request.Residual, memory: request.Memory, fileMemory: fileMemory, extractor: extractor, readsAttachments: readsAttachments,
		listsAttachments: readsAttachments || slices.Contains(request.Residual.ListFields(), email.FieldAttachments),
		slots:            semaphore.NewWeighted(int64(c.admission.PipelineDepth)),
	}
}

func (r *rowReader) acquireSlot(ctx context.Context) error {
	if r.slots.Acquire(ctx, 1) != nil {
		return httpsource.NewTimeoutError()
	}
	return nil
}

// completeRow leaves draft within max_row_bytes, so that the whole texts of only a few rows are in memory at once.
func (r *rowReader) completeRow(ctx context.Context, draft *rowDraft) error {
	if err := r.addDetails(ctx, draft); err != nil || !r.readsAttachments || len(draft.attachments) == 0 {
		return err
	}
	reservedBytes, err := r.addAttachments(ctx, draft)
	defer r.extractor.Memory.Release(reservedBytes)
	if err != nil {
		return err
	}
	guard := source.NewGuard(ctx, r.extractor.Memory)
	if draft.fitTexts(guard, r.residual); guard.Err() != nil {
		return getGuardError(ctx, guard)
	}
	return r.extractor.Memory.Reserve(draft.countBytes())
}

// isListedField reports whether the listed row alone gives the final value of a field.
func (c *connector) isListedField(name string) bool {
	return name == source.IDField || name == c.Partitions.Field ||
		(!c.isDetailField(name) && slices.ContainsFunc(c.members, func(member memberMapping) bool { return member.name == name }))
}

// selectCandidates returns the drafts that can still match, each marked with the details that it lacks.
func (c *connector) selectCandidates(ctx context.Context, request source.PageRequest, drafts []*rowDraft) ([]*rowDraft, error) {
	matcher := match.Compile(request.Residual.AssumeValues(func(name string) bool { return !c.isListedField(name) }, true))
	var builder record.Builder
	var listedRow record.Record
	guard := source.NewGuard(ctx, extract.NewMemory(request.Memory))
	candidates := slices.DeleteFunc(slices.Clone(drafts), func(draft *rowDraft) bool {
		draft.addEncodedReadings(guard, request.Residual)
		return draft.buildRecord(&builder, &listedRow) != nil || !matcher.Match(&listedRow)
	})
	if err := getGuardError(ctx, guard); err != nil {
		return nil, err
	}
	for _, detail := range c.details {
		if err := c.markLackingRows(ctx, detail, candidates, request.Memory); err != nil {
			return nil, err
		}
	}
	return candidates, nil
}

// completeRows completes the drafts that can still match, with the requests pipelined.
func (c *connector) completeRows(ctx context.Context, request source.PageRequest, drafts []*rowDraft) error {
	candidates, err := c.selectCandidates(ctx, request, drafts)
	if err != nil {
		return err
	}
	if err := c.addSupplements(ctx, request.Memory, candidates...); err != nil {
		return err
	}
	reader := c.newRowReader(request)
	if err := runConcurrently(ctx, c.admission.PipelineDepth, candidates, reader.completeRow); err != nil {
		return err
	}
	return c.checkDetailsAreServed(ctx, request, candidates)
}

// runConcurrently calls run for each of inputs, for up to limit at once, and returns the first error.
func runConcurrently[T any](ctx context.Context, limit int, inputs []T, run func(context.Context, T) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(limit)
	for _, input := range inputs {
		group.Go(func() (err error) {
			defer source.RecoverPanic(&err)
			return run(ctx, input)
		})
	}
	return group.Wait()
}
