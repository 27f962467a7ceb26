package plan

import (
	"slices"
	"sync"

	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/query/match"
	"github.com/fedsearch/fedsearch/internal/source"
)

// Split is a filter divided between a source and the engine.
type Split struct {
	Pushed, Residual query.Filter
	GetMatcher       func() *match.Matcher
	// classifications lists the answers of the connector's source.PredicateClassifier, which alone distinguish the splits of a Splitter.
	classifications []classification
	hasClassifier   bool
}

type classification struct {
	predicate *query.Predicate
	pushdown  query.Pushdown
}

// Splitter divides Filter for connectors that have the same ConjunctionsOnly and lack AppliesWholeFilter. Those that classify its
// predicates alike share a Split, which takes megabytes for a long query. It is safe for concurrent use.
type Splitter struct {
	Filter query.Filter
	Schema query.Schema

	mutex  sync.Mutex
	splits []Split
}

// Divide is SplitFilter for connector.
func (s *Splitter) Divide(connector source.Connector) Split {
	classify := getClassifier(connector)
	_, hasClassifier := source.As[source.PredicateClassifier](connector)
	differs := func(known classification) bool { return classify(known.predicate) != known.pushdown }
	for index := 0; ; index++ {
		known, isCreated := s.getSplit(index, connector)
		if isCreated || known.hasClassifier == hasClassifier && !slices.ContainsFunc(known.classifications, differs) {
			return known
		}
	}
}

// getSplit returns the split at index, and creates it for connector if there is none. Streams that start together create only one.
func (s *Splitter) getSplit(index int, connector source.Connector) (_ Split, isCreated bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if index < len(s.splits) {
		return s.splits[index], false
	}
	classify := getClassifier(connector)
	_, hasClassifier := source.As[source.PredicateClassifier](connector)
	created := Split{hasClassifier: hasClassifier}
	created.Pushed, created.Residual = splitByClassifier(s.Filter, s.Schema, connector, func(predicate *query.Predicate) query.Pushdown {
		pushdown := classify(predicate)
		if hasClassifier {
			created.classifications = append(created.classifications, classification{predicate, pushdown})
		}
		return pushdown
	})
	created.GetMatcher = CompileOnce(created.Residual)
	s.splits = append(s.splits, created)
	return created, true
}

// split is the query bound for the sources that have one schema.
type split struct {
	sourceKey        string
	conjunctionsOnly bool
	splitter         *Splitter
}

// dividedQuery is the result of splitQuery.
type dividedQuery struct {
	pushed, residual query.Filter
	getMatcher       func() *match.Matcher
}

// splitQuery divides the query between connector and the engine. Most sources of a federation declare the same
// fields, and a query of 100 names takes a quarter of a millisecond to divide and compile, so they share the result.
func (p *Plan) splitQuery(planned *Source, connector source.Connector, conjunctionsOnly bool) dividedQuery {
	boundQuery := p.Query.ForSource(planned.Name)
	sourceKey := boundQuery.GetSourceKey(planned.Name)
	index := slices.IndexFunc(p.splits, func(known split) bool {
		return known.sourceKey == sourceKey && known.conjunctionsOnly == conjunctionsOnly && slices.Equal(known.splitter.Schema, planned.Schema)
	})
	if index < 0 {
		splitter := &Splitter{Filter: boundQuery.Bind(planned.Schema), Schema: planned.Schema}
		index, p.splits = len(p.splits), append(p.splits, split{sourceKey, conjunctionsOnly, splitter})
	}
	splitter := p.splits[index].splitter
	if connector.Capabilities().AppliesWholeFilter {
		return dividedQuery{pushed: splitter.Filter, getMatcher: CompileOnce(query.Filter{})}
	}
	divided := splitter.Divide(connector)
	return dividedQuery{divided.Pushed, divided.Residual, divided.GetMatcher}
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
	return splitByClassifier(filter, schema, connector, getClassifier(connector))
}

// getClassifier returns the ClassifyPredicate of connector, or else one that leaves the decision to the field.
func getClassifier(connector source.Connector) func(*query.Predicate) query.Pushdown {
	if classifier, hasClassifier := source.As[source.PredicateClassifier](connector); hasClassifier {
		return classifier.ClassifyPredicate
	}
	return func(*query.Predicate) query.Pushdown { return query.PushdownExact }
}

func splitByClassifier(
	filter query.Filter, schema query.Schema, connector source.Connector, classify func(*query.Predicate) query.Pushdown,
) (pushed, residual query.Filter) {
	return query.Split(filter, func(predicate *query.Predicate) query.Pushdown {
		field, _ := schema.Find(predicate.Field)
		if field.Pushdown == query.PushdownNone {
			return field.Pushdown
		}
		return min(field.Pushdown, classify(predicate))
	}, connector.Capabilities().ConjunctionsOnly)
}
