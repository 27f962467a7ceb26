package rest

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/fedsearch/fedsearch/internal/source"
)

// ListValues returns the names of the partitions, for partitions.field.
func (p *partitionedConnector) ListValues(ctx context.Context, field string, maxAge time.Duration) source.ValueSet {
	if field != p.base.Partitions.Field {
		return source.ValueSet{}
	}
	return p.values.Load(ctx, field, maxAge, func(ctx context.Context) (source.ValueSet, error) {
		listing, err := p.getListing(ctx, func(cached *partitionListing) bool { return time.Since(cached.endTime) < maxAge })
		if err != nil {
			return source.ValueSet{}, err
		}
		values := source.ValueSet{IsClosed: true, AreMailboxes: field == source.CustodianField}
		for _, listed := range listing.partitions {
			if listed.isEmpty { // A query can select it, but a manifest must not claim it.
				values.Aliases = append(values.Aliases, listed.names...)
				continue
			}
			values.Names = append(values.Names, cmp.Or(cmp.Or(listed.names...), listed.id))
			values.Aliases = append(values.Aliases, listed.names[min(1, len(listed.names)):]...)
		}
		slices.Sort(values.Names)
		slices.Sort(values.Aliases)
		return values, nil
	})
}
