package plan

import (
	"slices"
	"sync"

	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/query/match"
	"github.com/fedsearch/fedsearch/internal/source"
)

// split is the query divided for the sources that have one schema and push by field alone, or push all of it.
type split struct {
	schema                    query.Schema
	sourceKey                 string
	conjunctionsOnly, isWhole bool
	pushed, residual          query.Filter
	getMatcher                func() *match.Matcher
}

// splitQuery divides the query between connector and the engine. Most sources of a federation declare the same
// fields, and a query of 100 names takes a quarter of a millisecond to divide and compile, so they share the result.
func (p *Plan) splitQuery(planned *Source, connector source.Connector, conjunctionsOnly bool) split {
	_, hasClassifier := source.As[source.PredicateClassifier](connector)
	isWhole := connector.Capabilities().AppliesWholeFilter
	isShared := !hasClassifier || isWhole
	created := split{schema: planned.Schema, conjunctionsOnly: conjunctionsOnly, isWhole: isWhole}
	boundQuery := p.Query.ForSource(planned.Name)
	created.sourceKey = boundQuery.GetSourceKey(planned.Name)
	for _, known := range p.splits {
		if isShared && known.sourceKey == created.sourceKey && known.conjunctionsOnly == conjunctionsOnly && known.isWhole == created.isWhole && slices.Equal(known.schema, created.schema) {
			return known
		}
	}
	created.pushed = boundQuery.Bind(created.schema)
	if !created.isWhole {
		created.pushed, created.residual = splitByPushdown(created.pushed, created.schema, connector)
	}
	created.getMatcher = CompileOnce(created.residual)
	if isShared {
		p.splits = append(p.splits, created)
	}
	return created
}

// CompileOnce returns the stream.Definition.GetMatcher of residual.
func CompileOnce(residual query.Filter) func() *match.Matcher {
	if residual.Kind == query.KindTrue {
		return func() *match.Matcher { return nil }
	}
	return sync.OnceValue(func() *match.Matcher { return match.Compile(residual) })
}

// SplitFilter divides filter between connector, whose fields push as much as schema says, and its caller.
func SplitFilter(filter query.Filter, schema query.Schema, connector source.Connector) (pushed, residual query.Filter) {
	if connector.Capabilities().AppliesWholeFilter {
		return filter, query.Filter{}
	}
	return splitByPushdown(filter, schema, connector)
}

func splitByPushdown(filter query.Filter, schema query.Schema, connector source.Connector) (pushed, residual query.Filter) {
	classifier, hasClassifier := source.As[source.PredicateClassifier](connector)
	return query.Split(filter, func(predicate *query.Predicate) query.Pushdown {
		field, _ := schema.Find(predicate.Field)
		if hasClassifier && field.Pushdown != query.PushdownNone {
			return min(field.Pushdown, classifier.ClassifyPredicate(predicate))
		}
		return field.Pushdown
	}, connector.Capabilities().ConjunctionsOnly)
}
