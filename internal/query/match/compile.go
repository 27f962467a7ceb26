package match

import (
	"slices"

	"github.com/fedsearch/fedsearch/internal/base/heapgate"
	"github.com/fedsearch/fedsearch/internal/query"
)

// compiledFilterFactor is what Compile allocates for each byte of the JSON of its filter.
const compiledFilterFactor = 10

// Compile prepares filter for evaluation.
func Compile(filter query.Filter) *Matcher {
	heapgate.WaitForCollector(compiledFilterFactor * filter.EstimateJSONBytes())
	var c compiler
	if hasTextPattern(filter) {
		filter = filter.MapPredicates(addPatternGuard)
	}
	return c.buildMatcher(filter, c.compileFilter(filter))
}

// compileEach returns a matcher whose root is an orNode with one operand for each of filters.
func compileEach(filters []query.Filter) *Matcher {
	var c compiler
	root := make(orNode, len(filters))
	for index, filter := range filters {
		root[index] = c.compileFilter(filter.MapPredicates(addPatternGuard))
	}
	return c.buildMatcher(query.Filter{}, root)
}

func (c *compiler) buildMatcher(filter query.Filter, root node) *Matcher {
	for _, field := range c.textFields {
		field.buildIndexes()
	}
	return &Matcher{program: &program{
		slots: newSlots(), filter: filter, root: root, textFields: c.textFields, patternFieldCount: len(c.patternFields), comparisons: c.comparisons,
		hasAddressCondition: c.hasAddressCondition, markupFields: c.markupFields, termList: c.termList,
	}}
}

type compiler struct {
	textFields          []*textField
	patternFields       []*globSet
	comparisons         []*scalarNode
	normalizer          normalizer
	hasAddressCondition bool
	markupFields        []string
	termList            *termListNode
}

func isTextPattern(predicate *query.Predicate) bool {
	return predicate.Operator == query.OpPattern && predicate.Type == query.Text
}

func hasTextPattern(filter query.Filter) bool {
	return (filter.Kind == query.KindPredicate && isTextPattern(filter.Predicate)) || slices.ContainsFunc(filter.Children, hasTextPattern)
}

// addPatternGuard puts the words that a pattern requires before it, since a signature can prove those absent.
func addPatternGuard(leaf query.Filter) query.Filter {
	predicate := leaf.Predicate
	if !isTextPattern(predicate) {
		return leaf
	}
	guard := predicate.Pattern.Relax(query.Predicate{
		Field: predicate.Field, Type: query.Text, IsLenient: predicate.IsLenient, IgnoresAccents: predicate.IgnoresAccents,
	})
	if guard.Kind == query.KindTrue {
		return leaf
	}
	return query.Filter{Kind: query.KindAnd, Children: []query.Filter{guard, leaf}}
}

func (c *compiler) compileFilter(filter query.Filter) node {
	switch filter.Kind {
	case query.KindTrue:
		return constantNode(truthTrue)
	case query.KindNot:
		return notNode{c.compileFilter(getNegatedOperand(filter))}
	case query.KindAnd:
		return c.compileAnd(filter.Children)
	case query.KindOr:
		return c.compileGuardedOr(filter)
	case query.KindTermList:
		return c.compileTermList(filter)
	case query.KindPredicate:
		return c.compilePredicates([]*query.Predicate{filter.Predicate})
	default:
		return constantNode(truthFalse)
	}
}

// getNegatedOperand returns the operand of negation. NOT time>=0000-01-01 is the range of the rows that a source sorts as having
// no time, which a source's protocol cannot mark as a range bound.
func getNegatedOperand(negation query.Filter) query.Filter {
	operand := negation.Children[0]
	if predicate := operand.Predicate; predicate != nil && predicate.Type == query.Time && predicate.Operator == query.OpGreaterOrEqual && predicate.Time.Year() == 0 {
		bound := *predicate
		bound.IsRangeBound = true
		return query.NewFilter(bound)
	}
	return operand
}

// compileAnd turns the negated operands into one NOT of an OR, so that a list of exclusions is merged too.
func (c *compiler) compileAnd(operands []query.Filter) node {
	var nodes []node
	var excluded []query.Filter
	for _, operand := range operands {
		switch {
		case operand.Kind != query.KindNot:
			nodes = append(nodes, c.compileFilter(operand))
		case operand.Children[0].Kind == query.KindOr:
			excluded = append(excluded, operand.Children[0].Children...)
		default:
			excluded = append(excluded, getNegatedOperand(operand))
		}
	}
	if len(excluded) > 0 {
		nodes = append(nodes, notNode{c.compileOr(excluded)})
	}
	return andNode(sortByCost(nodes))
}

// compileGuardedOr puts a merged test before a long list such as (john smith) OR (jane doe), which would otherwise
// visit every operand for every row.
func (c *compiler) compileGuardedOr(filter query.Filter) node {
	const minConjunctionCount = 5
	conjunctionCount := 0
	for _, operand := range filter.Children {
		if operand.Kind == query.KindAnd {
			conjunctionCount++
		}
	}
	if conjunctionCount >= minConjunctionCount {
		if required, ok := appendRequired(nil, filter); ok {
			return andNode{c.compileOr(required), c.compileOr(filter.Children)}
		}
	}
	return c.compileOr(filter.Children)
}

// appendRequired appends keyword and text predicates of which at least one is true whenever filter is. Of an AND it
// takes the last operand that has such predicates, since a last name is rarer than a first name.
func appendRequired(required []query.Filter, filter query.Filter) (extended []query.Filter, ok bool) {
	switch filter.Kind {
	case query.KindPredicate:
		return append(required, filter), isMergeable(filter)
	case query.KindAnd:
		for _, operand := range slices.Backward(filter.Children) {
			extended, ok = appendRequired(required, operand)
			if ok {
				break
			}
		}
	case query.KindOr:
		extended = required
		for _, operand := range filter.Children {
			extended, ok = appendRequired(extended, operand)
			if !ok {
				break
			}
		}
	}
	return extended, ok
}

func isMergeable(filter query.Filter) bool {
	predicate := filter.Predicate
	if filter.Kind != query.KindPredicate || predicate.Operator == query.OpRegex || predicate.Operator == query.OpSample {
		return false
	}
	return predicate.Type == query.Keyword || (predicate.Type == query.Text && predicate.Operator != query.OpPattern)
}

// canMerge reports whether one node can test the OR of two mergeable predicates.
func canMerge(a, b *query.Predicate) bool {
	isSpecial := func(operator query.Operator) bool {
		return operator == query.OpPattern || operator == query.OpIdentical || operator == query.OpLogin
	}
	return a.Field == b.Field && a.Type == b.Type && a.IsLenient == b.IsLenient && a.IgnoresAccents == b.IgnoresAccents && a.IsPartyName == b.IsPartyName &&
		(a.Operator == b.Operator || (!isSpecial(a.Operator) && !isSpecial(b.Operator)))
}

// compileOr merges the keyword or text predicates of each field into one node.
func (c *compiler) compileOr(operands []query.Filter) node {
	var nodes []node
	var groups [][]*query.Predicate
	for _, operand := range operands {
		predicate := operand.Predicate
		if !isMergeable(operand) {
			nodes = append(nodes, c.compileFilter(operand))
			continue
		}
		index := slices.IndexFunc(groups, func(group []*query.Predicate) bool { return canMerge(group[0], predicate) })
		if index < 0 {
			index = len(groups)
			groups = append(groups, nil)
		}
		groups[index] = append(groups[index], predicate)
	}
	for _, group := range groups {
		nodes = append(nodes, c.compilePredicates(group))
	}
	if len(nodes) == 1 {
		return nodes[0]
	}
	return orNode(sortByCost(nodes))
}

// compilePredicates compiles the OR of predicates that canMerge, or one that is not mergeable.
func (c *compiler) compilePredicates(predicates []*query.Predicate) node {
	first := predicates[0]
	c.addMarkupField(first)
	var test scalarTest
	switch {
	case first.IsPartyName:
		return c.compilePartyNames(predicates)
	case first.Operator == query.OpRegex:
		return &regexNode{field: first.Field, pattern: first.Value, regex: getRegex(first.Value)}
	case first.Operator == query.OpSample:
		return newSampleNode(first)
	case isTextPattern(first):
		return c.compilePattern(first)
	case first.Type == query.Text:
		return c.getTextField(first).addTerms(predicates, &c.normalizer)
	case first.Type == query.Keyword:
		return c.compileKeywords(predicates)
	case first.Type == query.Number:
		test = newNumberTest(first)
	default:
		test = newTimeTest(first)
	}
	comparison := &scalarNode{field: first.Field, test: test, readsUnparsedValues: first.ReadsUnparsedValues()}
	c.comparisons = append(c.comparisons, comparison)
	return comparison
}

func (c *compiler) compileKeywords(predicates []*query.Predicate) node {
	compiled := &scalarNode{field: predicates[0].Field, test: newKeywordTest(predicates, &c.normalizer)}
	if predicates[0].Operator == query.OpPattern {
		compiled.extraPassCount = len(predicates) - 1
	}
	switch {
	case compiled.field == query.UnsearchablePartsField:
		compiled.test = ignoreMarks(compiled.test)
	case predicates[0].Operator == query.OpLogin:
		compiled.unknownCause, c.hasAddressCondition = causeSeveralReadings, true
	case hasAddressCondition(predicates):
		compiled.test = acceptTaggedAddresses(acceptUnreadableAddresses(compiled.test), predicates)
		compiled.isAddressCondition = true
		c.hasAddressCondition = true
	}
	return compiled
}

func (c *compiler) compilePattern(predicate *query.Predicate) node {
	form := newTextForm(predicate)
	index := slices.IndexFunc(c.patternFields, func(globs *globSet) bool { return globs.form == form })
	if index < 0 {
		index = len(c.patternFields)
		c.patternFields = append(c.patternFields, &globSet{form: form})
	}
	root := compileTextPattern(predicate.Pattern, form.ignoresAccents, &c.normalizer)
	c.patternFields[index].addTerms(root)
	return &patternNode{form: form, stateIndex: index, root: root, globs: c.patternFields[index]}
}

func (c *compiler) getTextField(predicate *query.Predicate) *textField {
	form := newTextForm(predicate)
	index := slices.IndexFunc(c.textFields, func(field *textField) bool { return field.textForm == form })
	if index < 0 {
		index = len(c.textFields)
		c.textFields = append(c.textFields, &textField{textForm: form, index: index, signer: signer{ignoresAccents: form.ignoresAccents}})
	}
	return c.textFields[index]
}

// sortByCost puts the tests of short values first, so that they can spare the reading of text.
func sortByCost(nodes []node) []node {
	getCost := func(operand node) int {
		switch operand.(type) {
		case *scalarNode, sampleNode:
			return 0
		case *regexNode, *termListNode:
			return 2
		default:
			return 1
		}
	}
	slices.SortStableFunc(nodes, func(a, b node) int { return getCost(a) - getCost(b) })
	return nodes
}
