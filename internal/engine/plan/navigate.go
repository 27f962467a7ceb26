package plan

import (
	"slices"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// CanSeekTime reports whether connector applies a range in both time orders. Its contract may still forbid them.
func CanSeekTime(connector source.Connector) bool {
	capabilities := connector.Capabilities()
	hasRange := func(order source.Order) bool {
		return classifyRange(connector, &capabilities, GetTimeOrdering(order), false) != query.PushdownNone
	}
	return capabilities.Sortable && hasRange(source.OrderOldest) && hasRange(source.OrderNewest)
}

// ReverseOrder returns the other time order.
func ReverseOrder(order api.Order) api.Order {
	if order == api.OrderNewest {
		return api.OrderOldest
	}
	return api.OrderNewest
}

// Reposition returns the plan of the same rows in order, a time order, with the sources of class Keyset read by ranges. A
// keyset cursor cannot be computed from a time.
func (p *Plan) Reposition(order api.Order) *Plan {
	repositioned := *p
	repositioned.Order, repositioned.Sources, repositioned.splits = order, slices.Clone(p.Sources), slices.Clip(p.splits)
	for index := range repositioned.Sources {
		method := &repositioned.Sources[index].Method
		method.Order, method.Ordering = source.Order(order), GetTimeOrdering(source.Order(order))
		if method.Class == iterator.ClassKeyset {
			method.Class = iterator.ClassSeekable
			method.HasKey = true
		}
	}
	return &repositioned
}

// HasKeysets reports whether a source has the class Keyset.
func (p *Plan) HasKeysets() bool {
	for index := range p.Sources {
		if p.Sources[index].Method.Class == iterator.ClassKeyset {
			return true
		}
	}
	return false
}
