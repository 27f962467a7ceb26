package plan

import (
	"errors"
	"fmt"
	"slices"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// ListRenewals returns, best first, the ways in which the walk can read connector from its start as the source at index. Its error says
// why there is none. isRepositioned is true if the walk reads every source by ranges.
func (p *Plan) ListRenewals(index int, connector source.Connector, isRepositioned bool) ([]Source, error) {
	capabilities, earlier := connector.Capabilities(), &p.Sources[index]
	if p.Order != api.OrderInterleave && !capabilities.Sortable {
		return nil, errors.New("it is no longer sortable")
	}
	// A field that is gone would pass for one without values.
	if err := p.Query.Check([]query.Schema{capabilities.Schema}); err != nil && p.Query.Check([]query.Schema{earlier.Schema}) == nil {
		return nil, fmt.Errorf("the query no longer fits its fields: %w", err)
	}
	best := p.buildSource(Input{Name: earlier.Name, Connector: connector})
	if best.IsEmpty {
		return nil, errors.New("the query no longer fits its fields")
	}
	renewals := slices.DeleteFunc(append([]Source{best}, best.Fallbacks...), func(candidate Source) bool {
		class := candidate.Method.Class
		return class != iterator.ClassKeyset && (p.IsFormat1 && class != iterator.ClassUnordered || isRepositioned && class != iterator.ClassSeekable)
	})
	if len(renewals) == 0 || isRepositioned && (!CanSeekTime(connector) || !capabilities.AllowsRanges()) {
		return nil, errors.New("it no longer applies a range on time")
	}
	return renewals, nil
}
