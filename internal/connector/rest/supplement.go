package rest

import (
	"context"
	"slices"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/transport/httpsource"
)

// supplementPart names the supplement in unsearchable_parts.
const supplementPart = "further columns"

// supplementOptions describes a second list of the rows {row.ids}, for members that the first cannot have together with its own.
type supplementOptions struct {
	resource `yaml:",inline"`
	// Fields holds paths in a row of that list.
	Fields map[string]valuePath `yaml:"fields"`
}

// listFields returns the names of the fields that a reply may add to.
func (s *supplementOptions) listFields() []string {
	names := []string{renderedTextField}
	for name := range s.Fields {
		names = append(names, name)
	}
	slices.Sort(names)
	return names
}

// addSupplements completes drafts, by one request for each maxSelectedIDCount of them.
func (c *connector) addSupplements(ctx context.Context, memory source.MemoryAccount, drafts ...*rowDraft) error {
	if c.Supplement == nil {
		return nil
	}
	groups := slices.Collect(slices.Chunk(drafts, maxSelectedIDCount))
	return runConcurrently(ctx, min(c.admission.PipelineDepth, minWarmConnectionCount), groups, func(ctx context.Context, group []*rowDraft) error {
		return prefixDetail("supplement", c.addSupplement(ctx, memory, group))
	})
}

// addSupplement marks a row that the reply lacks as withheld. After a reply that is too large, it asks for each half of drafts.
func (c *connector) addSupplement(ctx context.Context, memory source.MemoryAccount, drafts []*rowDraft) error {
	var ids []string
	for _, draft := range drafts {
		if plainPattern.MatchString(draft.id) {
			ids = append(ids, draft.id)
		}
	}
	var received *reply
	err := httpsource.RetryRowRequest(ctx, func() (err error) {
		received, err = c.fetchResource(ctx, c.Supplement.resource, c.bindRows(ids), memory)
		return err
	})
	switch {
	case httpsource.HasCode(err, api.SourceOverlongPage) && len(drafts) > 1:
		if err := c.addSupplement(ctx, memory, drafts[:len(drafts)/2]); err != nil {
			return err
		}
		return c.addSupplement(ctx, memory, drafts[len(drafts)/2:])
	case err != nil && !isRefusal(received, err):
		return err
	}
	missing := slices.Clone(drafts)
	if err == nil {
		members := c.buildMappings(c.Supplement.Fields)
		for _, item := range received.body.Get(c.Response.Rows).Array() {
			id := c.readID(item)
			if index := slices.IndexFunc(missing, func(draft *rowDraft) bool { return draft.id == id }); index >= 0 {
				for _, member := range members {
					missing[index].collectValues(member, item)
				}
				missing = slices.Delete(missing, index, index+1)
			}
		}
	}
	for _, draft := range missing {
		draft.noteWithheld(c.Supplement.listFields()...)
		draft.noteUnsearchable(supplementPart)
	}
	return nil
}
