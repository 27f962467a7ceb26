package gateway

import (
	"fmt"
	"slices"
	"sync"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/plan"
	"github.com/fedsearch/fedsearch/internal/engine/site"
	"github.com/fedsearch/fedsearch/internal/engine/stream"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/query/match"
	"github.com/fedsearch/fedsearch/internal/source"
)

const reprintAdvice = "undo the change in the gateway's file, or replace the entry with the one that --print-sources prints and restart the source"

// splitFilter is the filter of a stream, as the node would divide it between the source and itself.
type splitFilter struct {
	pushed, residual query.Filter
	getMatcher       func() *match.Matcher
}

// requestFilter is one site.Filter, and the work on it that the streams of a request share. It is safe for concurrent use.
type requestFilter struct {
	*site.Filter
	// parsed is nil if the filter has no query, or has parseError.
	parsed     *query.Query
	parseError error
	// bind returns the filter that the node has.
	bind func() query.Filter

	mutex    sync.Mutex
	adaptors []*filterAdaptor
}

// filterAdaptor holds a requestFilter for the sources that have one schema.
type filterAdaptor struct {
	actualSchema     query.Schema
	conjunctionsOnly bool
	// schema is actualSchema with the rules that the walk has pinned.
	schema    query.Schema
	getFilter func() query.Filter
	// getSplitter serves a stream without conditions.
	getSplitter func() *plan.Splitter
}

// parseFilters returns the filters of request, and about the memory that they will take once they are bound.
func parseFilters(request *site.Request) (filters []requestFilter, byteCount int64) {
	queries, parseErrors := make([]*query.Query, len(request.Queries)+1), make([]error, len(request.Queries)+1)
	for index := range request.Queries {
		queries[index+1], parseErrors[index+1] = request.Queries[index].Parse()
		if parseErrors[index+1] == nil {
			byteCount += queries[index+1].EstimateBytes()
		}
	}
	filters = make([]requestFilter, len(request.Filters))
	for index := range filters {
		filter := &filters[index]
		filter.Filter = &request.Filters[index]
		filter.parsed, filter.parseError = queries[filter.QueryNumber], parseErrors[filter.QueryNumber]
		filter.bind = func() query.Filter { return query.Filter{} }
		if filter.parsed != nil {
			filter.bind = sync.OnceValue(func() query.Filter { return filter.parsed.ForSource(filter.SourceName).Bind(filter.PinnedSchema) })
			byteCount += filter.parsed.EstimateBoundBytes(filter.PinnedSchema)
		}
	}
	return filters, byteCount
}

// getPinnedQuery returns f for the request to a further gateway.
func (f *requestFilter) getPinnedQuery() stream.PinnedQuery {
	return stream.PinnedQuery{
		Query: f.parsed, SourceName: f.SourceName, Schema: f.PinnedSchema, Filter: f.bind(), IsSchemaAssumed: f.IsSchemaAssumed,
	}
}

// checkFields returns a source_reconfigured error unless a source with capabilities has the fields that f and conditions read.
func (f *requestFilter) checkFields(conditions query.Filter, capabilities *source.Capabilities) error {
	for _, name := range conditions.ListFields() {
		if _, exists := capabilities.Schema.Find(name); !exists && name != query.IDField {
			return source.Errorf(api.SourceReconfigured, "the field %.64q is not declared; %s", name, reprintAdvice)
		}
	}
	checked := *capabilities
	checked.AppliesWholeFilter = checked.AppliesWholeFilter || f.IsSchemaAssumed // This accepts any pushdown.
	if failure := plan.CheckFields(f.PinnedSchema, &checked); failure != nil {
		return source.Errorf(failure.Code, "%.256s; %s", failure.Detail, reprintAdvice)
	}
	return nil
}

// divide returns the conjunction of f and conditions as it is divided for connector.
func (f *requestFilter) divide(conditions query.Filter, connector source.Connector) (split splitFilter, _ error) {
	if f.parseError != nil {
		return split, source.Errorf(api.SourceInvalidResponse, "%v; the node and the gateway must run the same release", f.parseError)
	}
	capabilities := connector.Capabilities()
	if err := f.checkFields(conditions, &capabilities); err != nil {
		return split, err
	}
	if capabilities.AppliesWholeFilter { // Only the last gateway knows the source.
		return splitWhole(query.And(f.bind(), conditions), capabilities.Schema, connector), nil
	}
	adaptor := f.getAdaptor(connector)
	if conditions.Kind != query.KindTrue {
		split = splitWhole(query.And(adaptor.getFilter(), f.adapt(clearRangeBounds(conditions), adaptor.schema)), adaptor.schema, connector)
	} else {
		divided := adaptor.getSplitter().Divide(connector)
		split = splitFilter{divided.Pushed, divided.Residual, divided.GetMatcher}
	}
	if name, isFound := split.pushed.FindUnsupportedField(capabilities.Schema); isFound {
		return split, source.Errorf(api.SourceReconfigured, "it no longer searches the field %.64q as the entry says; %s", name, reprintAdvice)
	}
	return split, nil
}

// clearRangeBounds returns conditions without query.Predicate.IsRangeBound. They restrict the whole stream, and only its iterator bounds a request.
func clearRangeBounds(conditions query.Filter) query.Filter {
	return conditions.MapPredicates(func(leaf query.Filter) query.Filter {
		predicate := *leaf.Predicate
		predicate.IsRangeBound = false
		return query.NewFilter(predicate)
	})
}

func splitWhole(whole query.Filter, schema query.Schema, connector source.Connector) (split splitFilter) {
	split.pushed, split.residual = plan.SplitFilter(whole, schema, connector)
	split.getMatcher = plan.CompileOnce(split.residual)
	return split
}

func (f *requestFilter) adapt(filter query.Filter, schema query.Schema) query.Filter {
	return filter.AdaptTo(schema, f.IsSchemaAssumed && !f.HasGrammar1)
}

func (f *requestFilter) getAdaptor(connector source.Connector) *filterAdaptor {
	capabilities := connector.Capabilities()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	index := slices.IndexFunc(f.adaptors, func(known *filterAdaptor) bool {
		return known.conjunctionsOnly == capabilities.ConjunctionsOnly && slices.Equal(known.actualSchema, capabilities.Schema)
	})
	if index < 0 {
		added := &filterAdaptor{actualSchema: capabilities.Schema, conjunctionsOnly: capabilities.ConjunctionsOnly}
		for _, field := range capabilities.Schema {
			if pinned, isPinned := f.PinnedSchema.Find(field.Name); isPinned {
				field = query.AdaptField(pinned, field, f.IsSchemaAssumed)
			}
			added.schema = append(added.schema, field)
		}
		if alikeIndex := slices.IndexFunc(f.adaptors, func(known *filterAdaptor) bool { return f.adaptsAlike(known, added) }); alikeIndex >= 0 {
			added.getFilter, added.getSplitter = f.adaptors[alikeIndex].getFilter, f.adaptors[alikeIndex].getSplitter
		} else {
			added.getFilter = sync.OnceValue(func() query.Filter { return f.adapt(f.bind(), added.schema) })
			added.getSplitter = sync.OnceValue(func() *plan.Splitter { return &plan.Splitter{Filter: added.getFilter(), Schema: added.schema} })
		}
		index, f.adaptors = len(f.adaptors), append(f.adaptors, added)
	}
	return f.adaptors[index]
}

// adaptsAlike reports whether two adaptors differ only in fields that f does not read.
func (f *requestFilter) adaptsAlike(left, right *filterAdaptor) bool {
	differs := func(name string) bool {
		leftField, _ := left.schema.Find(name)
		rightField, _ := right.schema.Find(name)
		return leftField != rightField
	}
	return left.conjunctionsOnly == right.conjunctionsOnly && !differs(query.IDField) &&
		!slices.ContainsFunc(f.PinnedSchema, func(pinned query.Field) bool { return differs(pinned.Name) })
}

// describeAdaptations returns what a source with actualSchema changes in the rules of the pinned fields. It is empty if nothing.
func (f *requestFilter) describeAdaptations(actualSchema query.Schema) (description []byte) {
	for _, pinned := range f.PinnedSchema {
		actual, _ := actualSchema.Find(pinned.Name)
		if rules := query.AdaptField(pinned, actual, f.IsSchemaAssumed).DescribeRules(); rules != pinned.DescribeRules() {
			description = fmt.Appendf(description, " field %q %s", pinned.Name, rules)
		}
	}
	return description
}
