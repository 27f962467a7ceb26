package check

import (
	"context"
	"fmt"
	"slices"

	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/engine/plan"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/query/match"
	"github.com/fedsearch/fedsearch/internal/record"
	"github.com/fedsearch/fedsearch/internal/source"
)

// checkOmissions looks for the sampled matches of filters on field in the source's replies to them: for first, which is a predicate,
// for a value that ends a list, for the other operators, and for the negation of first. It reports whether it has added a finding.
func (p *prober) checkOmissions(ctx context.Context, field query.Field, first query.Filter, records []record.Record) bool {
	filters := []query.Filter{first}
	if last, exists := buildLastElementPredicate(field, records); exists {
		filters = append(filters, last)
	}
	filters = append(filters, buildOtherOperators(field, records)...)
	for _, filter := range append(filters, query.Filter{Kind: query.KindNot, Children: []query.Filter{first}}) {
		subject, change := fmt.Sprintf("a filter on field %q", field.Name), fmt.Sprintf("fields.%s.pushdown: none", field.Name)
		if filter.Kind == query.KindNot {
			subject, change = "the negation of "+subject, fmt.Sprintf("fields.%s.pushdown: inexact", field.Name)
		}
		switch isMissing, isCertain, err := p.findOmission(ctx, filter, records); {
		case err != nil:
			p.addFailure("reading with "+subject, change, err)
		case !isMissing:
			continue
		case isCertain:
			p.addFault(change, "%s omits rows that match it", subject)
		default:
			p.addAdvice(change, "%s either changes the order of the rows, or omits rows that match it", subject)
		}
		return true
	}
	return false
}

// buildOtherOperators returns a prefix or the four inequalities of the first sampled value of field, and its OR with another value.
func buildOtherOperators(field query.Field, records []record.Record) (filters []query.Filter) {
	value, exists := selectValue(field, records)
	first, err := buildPredicate(field, value)
	if !exists || err != nil {
		return nil
	}
	operand, operators := value, []query.Operator{query.OpLess, query.OpLessOrEqual, query.OpGreater, query.OpGreaterOrEqual}
	if prefixOperator, hasPrefixes := map[query.FieldType]query.Operator{query.Keyword: query.OpPrefix, query.Text: query.OpMatchPrefix}[field.Type]; hasPrefixes {
		characters := []rune(value)
		operand, operators = string(characters[:max(len(characters)-1, 1)]), []query.Operator{prefixOperator}
	}
	for _, operator := range operators {
		if filter, err := buildComparison(field, operator, operand); err == nil {
			filters = append(filters, filter)
		}
	}
	matcher := match.Compile(first)
	if otherValue, exists := selectValue(field, slices.DeleteFunc(slices.Clone(records), func(row record.Record) bool { return matcher.Match(&row) })); exists {
		if other, err := buildPredicate(field, otherValue); err == nil {
			filters = append(filters, query.Filter{Kind: query.KindOr, Children: []query.Filter{first, other}})
		}
	}
	return filters
}

func buildLastElementPredicate(field query.Field, records []record.Record) (_ query.Filter, exists bool) {
	for index := range records {
		if scalars := slices.Collect(record.IterateScalars(records[index].GetValue(field.Name))); len(scalars) > 1 {
			if value, isUsable := formatOperand(field, scalars[len(scalars)-1]); isUsable {
				filter, err := buildPredicate(field, value)
				return filter, err == nil
			}
		}
	}
	return query.Filter{}, false
}

// findOmission reports whether a match of filter among records, the first rows of the source, is missing from the first replies to filter.
// That is certain to be an omission if these replies end the stream, or keep the order of records.
func (p *prober) findOmission(ctx context.Context, filter query.Filter, records []record.Record) (isMissing, isCertain bool, _ error) {
	pushed, residual := plan.SplitFilter(filter, p.capabilities.Schema, p.connector)
	matcher, rankByID, missingIDs := match.Compile(filter), map[string]int{}, map[string]bool{}
	for index := range records {
		id := string(records[index].ID)
		rankByID[id] = index - len(records) // A row beyond the sample has the greatest rank, zero.
		if matcher.Match(&records[index]) {
			missingIDs[id] = true
		}
	}
	if len(missingIDs) == 0 || pushed.Kind == query.KindTrue || pushed.Kind == query.KindFalse {
		return false, false, nil
	}
	reader := rangeCheck{prober: p, Method: iterator.Method{Order: source.OrderSource}}
	var ranks []int
	_, isComplete, err := reader.readKeys(ctx, source.PageRequest{Filter: pushed, Residual: residual, Limit: p.capabilities.MaxPageSize}, func(rows []keyedRow) bool {
		for _, row := range rows[len(ranks):] {
			delete(missingIDs, row.id)
			ranks = append(ranks, rankByID[row.id])
		}
		return len(missingIDs) == 0
	})
	hasPassedSample := slices.Contains(ranks, 0) && (p.capabilities.OrderedBy.Field != "" || ranks[0] < 0 && slices.IsSorted(ranks))
	return len(missingIDs) > 0, isComplete || hasPassedSample, err
}
