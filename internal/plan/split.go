package plan

import (
	"slices"
	"sync"

	"github.com/fedsearch/fedsearch/internal/match"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// split is the query divided for the sources that have one schema and push by field alone.
type split struct {
	schema           query.Schema
	conjunctionsOnly bool
	pushed, residual query.Filter
	// getMatcher is nil if residual accepts every row.
	getMatcher func() *match.Matcher
}

// splitQuery divides the query between connector and the engine. Most sources of a federation declare the same
// fields, and a query of 100 names takes a quarter of a millisecond to divide and compile, so they share the result.
func (p *Plan) splitQuery(schema query.Schema, connector source.Connector, conjunctionsOnly bool) split {
	classifier, hasClassifier := connector.(source.PredicateClassifier)
	for _, known := range p.splits {
		if !hasClassifier && known.conjunctionsOnly == conjunctionsOnly && slices.Equal(known.schema, schema) {
			return known
		}
	}
	pushed, residual := query.Split(p.Query.Bind(schema), func(predicate *query.Predicate) query.Pushdown {
		field, _ := schema.Find(predicate.Field)
		if hasClassifier && field.Pushdown != query.PushdownNone {
			return min(field.Pushdown, classifier.ClassifyPredicate(predicate))
		}
		return field.Pushdown
	}, conjunctionsOnly)
	created := split{schema: schema, conjunctionsOnly: conjunctionsOnly, pushed: pushed, residual: residual}
	if residual.Kind != query.KindTrue {
		created.getMatcher = sync.OnceValue(func() *match.Matcher { return match.Compile(residual) })
	}
	if !hasClassifier {
		p.splits = append(p.splits, created)
	}
	return created
}
