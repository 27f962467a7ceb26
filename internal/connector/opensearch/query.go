package opensearch

import (
	"context"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/fedsearch/fedsearch/internal/connector/common/store"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

var integerBitsByType = map[string]int{"byte": 8, "short": 16, "integer": 32, "long": 64}

// ClassifyPredicate cannot know the mappings. Diagnose names the fields on which they allow no query.
func (c *connector) ClassifyPredicate(predicate *query.Predicate) query.Pushdown {
	switch {
	case store.IsRowID(c.capabilities.Schema, predicate):
		return store.ClassifyRowID(predicate)
	case predicate.Type == query.Number, predicate.Type == query.Time,
		c.options.RegexpQueries && predicate.Type == query.Keyword && store.IsWordSearch(predicate) && listNameRegexps(predicate) != nil,
		c.options.RegexpQueries && predicate.Type == query.Keyword && !store.IsWordSearch(predicate) && formatKeywordRegexp(predicate, 0) != "",
		c.options.RegexpQueries && predicate.Type == query.Text && listTermRegexps(predicate, map[string]*fragmentRegexps{}, true) != nil:
		return query.PushdownInexact
	default:
		return query.PushdownNone
	}
}

// queryBuilder builds the query of one request. Every clause accepts a superset of its filter's matches, and a nil
// clause accepts every document.
type queryBuilder struct {
	connector   *connector
	mapping     *mapping
	regexpCount int
	// fragmentsByRegexp is keyed by fragmentRegexps.joined.
	fragmentsByRegexp                     map[string]*fragmentRegexps
	lenientWordCount, fragmentClauseCount int
	// fragmentScanCount counts the scans of a term dictionary that regexpCount omits.
	fragmentScanCount int
	// searchesKeywordWords holds the text paths that are searched in place of a keyword.
	searchesKeywordWords map[string]bool
	// rangeClauseCount counts the clauses for numbers and times.
	rangeClauseCount int
	// omitsUnindexedKeywords is true for a walk that began before token format 5.
	omitsUnindexedKeywords bool
	// trustsParents is true for an interleave that began before token format 7, whose turns count only the hits
	// of a query that finds the documents older than a multi-field by its parent.
	trustsParents bool
	// keepsFormat6Hits rules out the forms of compact.go for a walk that began before token format 7. It holds in every order,
	// because an interleave can read a source by time.
	keepsFormat6Hits bool
	// isFormat1 selects the superset that source.PageRequest.NeedsFormat1Rows asks for.
	isFormat1 bool
}

func (c *connector) newQueryBuilder(m *mapping, filter query.Filter, isFormat1 bool) *queryBuilder {
	return &queryBuilder{
		connector: c, mapping: m, isFormat1: isFormat1, fragmentsByRegexp: map[string]*fragmentRegexps{}, lenientWordCount: countLenientWords(filter),
		searchesKeywordWords: map[string]bool{},
	}
}

func (c *connector) LoadPushdownTest(ctx context.Context) (isPushed func(*query.Predicate) bool, err error) {
	m, err := c.getMapping(ctx)
	if err != nil {
		return nil, err
	}
	return func(predicate *query.Predicate) bool {
		filter := query.NewFilter(*predicate)
		return !isMatchAll(c.newQueryBuilder(m, filter, false).buildClause(filter))
	}, nil
}

func (c *connector) buildQuery(m *mapping, request source.PageRequest) object {
	keepsFormat6Hits := request.RuleRevision != source.RuleRevisionCurrent
	buildWithBudget := func(fragmentClauseBudget int) object {
		builder := c.newQueryBuilder(m, request.Filter, request.NeedsFormat1Rows())
		builder.fragmentClauseCount = maxFragmentClauses - fragmentClauseBudget
		builder.omitsUnindexedKeywords = request.KeyRules != source.KeyRulesCurrent
		builder.trustsParents = trustsParents(request)
		builder.keepsFormat6Hits = keepsFormat6Hits
		return builder.buildWithUnindexed(request.Filter)
	}
	const maxClauseCount = 1024 // The default of indices.query.bool.max_clause_count.
	clause := buildWithBudget(maxFragmentClauses)
	if countLeafClauses(keepsFormat6Hits, clause) > maxClauseCount {
		clause = buildWithBudget(0) // Leaves the words to the engine.
	}
	if clause != nil {
		return clause
	}
	return object{"match_all": object{}}
}

// countLeafClauses returns the number of leaves that Lucene compares with its limit. With keepsFormat6Hits, it omits those that the
// cluster adds to the request.
func countLeafClauses(keepsFormat6Hits bool, clauses ...object) (count int) {
	for _, clause := range clauses {
		conditions, isCompound := clause["bool"].(object)
		if !isCompound {
			count++
		}
		if !keepsFormat6Hits {
			count += countImplicitLeaves(clause)
		}
		for _, condition := range conditions {
			switch operands := condition.(type) {
			case object:
				count += countLeafClauses(keepsFormat6Hits, operands)
			case []object:
				count += countLeafClauses(keepsFormat6Hits, operands...)
			}
		}
	}
	return count
}

// countImplicitLeaves counts the terms of a match query after the first, and the match_all that the cluster adds to a lone must_not.
func countImplicitLeaves(clause object) (count int) {
	if conditions, _ := clause["bool"].(object); len(conditions) == 1 && conditions["must_not"] != nil {
		return 1
	}
	parametersByPath, _ := clause["match"].(object)
	for _, parameters := range parametersByPath {
		count += strings.Count(parameters.(object)["query"].(string), " ")
	}
	return count
}

func buildAnd(clauses []object) object {
	clauses = slices.DeleteFunc(clauses, isMatchAll)
	if len(clauses) == 0 {
		return nil
	}
	if len(clauses) == 1 {
		return clauses[0]
	}
	return object{"bool": object{"filter": clauses}}
}

func buildOr(clauses ...object) object {
	if slices.ContainsFunc(clauses, isMatchAll) {
		return nil
	}
	if len(clauses) == 1 {
		return clauses[0]
	}
	return object{"bool": object{"should": clauses, "minimum_should_match": 1}}
}

func isMatchAll(clause object) bool { return clause == nil }

func (b *queryBuilder) buildClause(filter query.Filter) object {
	switch filter.Kind {
	case query.KindPredicate:
		return b.buildDisjunction([]query.Filter{filter})
	case query.KindAnd:
		return buildAnd(b.buildClauses(filter.Children))
	case query.KindOr:
		if b.isFormat1 {
			return buildOr(b.buildClauses(filter.Children)...)
		}
		return b.buildDisjunction(store.FlattenDisjunction(filter.Children))
	default:
		return nil
	}
}

func (b *queryBuilder) buildClauses(filters []query.Filter) []object {
	clauses := make([]object, len(filters))
	for index, filter := range filters {
		clauses[index] = b.buildClause(filter)
	}
	return clauses
}

// buildDisjunction merges the predicates of each field, so that a list of 100 names scans its terms once.
func (b *queryBuilder) buildDisjunction(operands []query.Filter) object {
	var clauses []object
	predicatesByField := map[string][]*query.Predicate{}
	for _, operand := range operands {
		if predicate := operand.Predicate; operand.Kind == query.KindPredicate {
			predicatesByField[predicate.Field] = append(predicatesByField[predicate.Field], predicate)
		} else {
			clauses = append(clauses, b.buildClause(operand))
		}
	}
	for _, name := range slices.Sorted(maps.Keys(predicatesByField)) {
		clauses = append(clauses, b.buildPredicates(predicatesByField[name]))
	}
	return buildOr(clauses...)
}

// buildPredicates builds the OR of predicates on one field.
func (b *queryBuilder) buildPredicates(predicates []*query.Predicate) object {
	path, fieldType := b.connector.findPath(predicates[0].Field), predicates[0].Type
	field := b.mapping.fieldByPath[path]
	var clauses []object
	switch {
	case store.IsRowID(b.connector.capabilities.Schema, predicates[0]):
		return b.mapping.buildIDClause(predicates)
	case !b.mapping.isSearchable(path, fieldType):
		return nil
	case fieldType == query.Keyword:
		return b.buildKeywordClause(field, predicates)
	case fieldType == query.Text && b.isFormat1:
		return b.buildFormat1TextClause(field.textPath, predicates[0])
	case fieldType == query.Text:
		return b.buildTextClause(field.textPath, predicates)
	case !b.reserveRangeClauses(len(predicates)):
		return nil
	case fieldType == query.Number:
		// ignore_malformed keeps a number that exceeds the range of the type out of the index.
		clauses = append(clauses, object{"term": object{"_ignored": path}})
		for _, predicate := range predicates {
			clauses = append(clauses, buildNumberClause(path, field, predicate))
		}
	default:
		if slices.ContainsFunc(predicates, (*query.Predicate).ReadsUnparsedValues) {
			clauses = append(clauses, object{"term": object{"_ignored": path}})
		}
		for _, predicate := range predicates {
			clauses = append(clauses, b.mapping.dateByPath[path].buildClause(predicate))
		}
	}
	return buildOr(clauses...)
}

// reserveRangeClauses reports whether clauseCount further ranges stay below the default of indices.query.bool.max_clause_count.
func (b *queryBuilder) reserveRangeClauses(clauseCount int) bool {
	const maxRangeClauses = 1000
	if b.rangeClauseCount+clauseCount > maxRangeClauses && !b.isFormat1 {
		return false
	}
	b.rangeClauseCount += clauseCount
	return true
}

// isSearchable is true if every index maps path so that a query on it loses no match of a field of fieldType.
func (m *mapping) isSearchable(path string, fieldType query.FieldType) bool {
	switch field := m.fieldByPath[path]; fieldType {
	case query.Keyword:
		return field.keywordPath != ""
	case query.Text:
		return field.textPath != ""
	case query.Number:
		return field.isSearchable && (field.isInteger() || field.typeName == "float" || field.typeName == "double")
	default:
		return m.dateByPath[path].isSearchable()
	}
}

// buildIDClause leaves out each value that the cluster would refuse as an id.
func (m *mapping) buildIDClause(predicates []*query.Predicate) object {
	ids := []string{}
	for _, predicate := range predicates {
		if _, err := strconv.ParseInt(predicate.Value, 10, m.integerIDBits); predicate.Value != "" && (err == nil || !m.hasIntegerID()) {
			ids = store.AppendKeys(ids, predicate.Value)
		}
	}
	if m.sortPath == "_id" {
		ids = slices.DeleteFunc(ids, func(id string) bool { return id == "" })
	}
	return object{"terms": object{m.sortPath: ids}}
}

// buildNumberClause widens the range by what indexing may have lost: an integer type drops the fraction of a value,
// and a floating-point type rounds it.
func buildNumberClause(path string, field indexedField, predicate *query.Predicate) object {
	const doubleTolerance, floatTolerance = 1e-15, 1e-6
	value, err := strconv.ParseFloat(predicate.Value, 64)
	tolerance, limit := doubleTolerance, math.MaxFloat64
	switch {
	case field.isInteger():
		limit = math.Ldexp(1, integerBitsByType[field.typeName]-1) - 1
	case field.typeName == "float":
		tolerance = floatTolerance
		limit = math.MaxFloat32
	}
	// The absolute term covers the sign of zero and the values that round to zero.
	margin := math.Abs(value)*tolerance + math.SmallestNonzeroFloat32
	low, high := value-margin, value+margin
	if err != nil || max(-low, high) >= limit {
		return nil
	}
	if field.isInteger() {
		return buildRangeClause(path, predicate.Operator, int64(low), int64(high))
	}
	return buildRangeClause(path, predicate.Operator, low, high)
}

// buildRangeClause compares with a constant that is only known to lie between low and high.
func buildRangeClause(path string, operator query.Operator, low, high any) object {
	parameters := object{}
	if operator != query.OpLess && operator != query.OpLessOrEqual {
		parameters["gte"] = low
	}
	if operator != query.OpGreater && operator != query.OpGreaterOrEqual {
		parameters["lte"] = high
	}
	return object{"range": object{path: parameters}}
}
