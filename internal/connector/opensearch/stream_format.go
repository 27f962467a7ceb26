package opensearch

import (
	"cmp"
	"context"
	"strings"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
)

// computeStreamFormat returns a format that is equal for mappings with the same order of ids and the same unreadable indexes.
func (m *mapping) computeStreamFormat() source.StreamFormat {
	if m.unreadable.isEmpty() {
		return source.NewStreamFormat(m.getIDType())
	}
	return source.NewStreamFormat(m.getIDType() + " " + strings.Join(m.unreadable.listNames(), ","))
}

// reportStreamFormat fails if the position of request belongs to another format than that of m.
func (c *connector) reportStreamFormat(ctx context.Context, m *mapping, request source.PageRequest) error {
	err := request.ReportStreamFormat(m.computeStreamFormat())
	if err == nil {
		return nil
	}
	hadReadableIndexes := request.StreamFormat == source.NewStreamFormat("long") || request.StreamFormat == source.NewStreamFormat("keyword")
	if !hadReadableIndexes || !m.unreadable.isEmpty() {
		err = source.Errorf(api.SourceChanged, "an index has become readable or unreadable during this search; try again later, or restart this source")
	}
	return cmp.Or(c.verifyStreamFormat(ctx, m), err)
}

// verifyStreamFormat fails if the indexes no longer have the format of used, as after an alias has moved. The retry then has the new mapping.
func (c *connector) verifyStreamFormat(ctx context.Context, used *mapping) error {
	current, err := c.reloadMapping(ctx)
	if err == nil && current.computeStreamFormat() != used.computeStreamFormat() {
		return source.Errorf(api.SourceUnreachable, "the type of id_field or the set of readable indexes has changed, and the mapping was read again")
	}
	return err
}
