package overlay

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/fedsearch/fedsearch/internal/record"
	"github.com/fedsearch/fedsearch/internal/source"
)

// listClosedFields returns the closed fields of the inner connector, with their aliases and the constants.
func (c *connector) listClosedFields() []string {
	inner := c.Connector.Capabilities().ClosedFields
	fields := slices.Clone(inner)
	for _, alias := range c.aliases {
		if target := c.targetByAlias[alias]; target == source.CustodianField || slices.Contains(inner, target) {
			fields = append(fields, alias)
		}
	}
	for _, member := range c.constants.Members {
		fields = append(fields, string(member.Name))
	}
	return slices.DeleteFunc(fields, func(name string) bool { return name == source.CustodianField })
}

func (c *connector) ListValues(ctx context.Context, field string, maxAge time.Duration) source.ValueSet {
	if value := c.constants.GetValue(field); value != nil {
		return source.ValueSet{IsClosed: true, Names: []string{record.FormatValue(value)}}
	}
	return source.ListValues(ctx, c.Connector, cmp.Or(c.targetByAlias[field], field), maxAge)
}
