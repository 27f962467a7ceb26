package rest

import (
	"strings"
	"time"

	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// The suffixes of the placeholders of a time field. Other fields use the names of their operators.
const (
	boundFrom = "from"
	boundTo   = "to"
)

const (
	// maxPushedValueBytes and maxPushedPredicates keep a request within the 8 KB that servers allow for a URL.
	maxPushedValueBytes = 256
	maxPushedPredicates = 16
	// Time bounds outside these years are not sent. APIs reject them, or read an early one as "not set".
	minPushedYear = 1971
	maxPushedYear = 9000
)

var suffixesByFieldType = map[query.FieldType][]string{
	query.Keyword: {string(query.OpEqual), string(query.OpPrefix)},
	query.Text:    {string(query.OpMatch), string(query.OpMatchPrefix)},
	query.Time:    {boundFrom, boundTo},
	query.Number: {
		string(query.OpEqual), string(query.OpLess), string(query.OpLessOrEqual), string(query.OpGreater), string(query.OpGreaterOrEqual),
	},
}

func formatPlaceholderName(fieldName, suffix string) string { return fieldName + "." + suffix }

// listPredicatePlaceholders returns the names of the placeholders that predicate fills.
func listPredicatePlaceholders(predicate *query.Predicate) []string {
	if predicate.Type != query.Time {
		return []string{formatPlaceholderName(predicate.Field, string(predicate.Operator))}
	}
	from, to := formatPlaceholderName(predicate.Field, boundFrom), formatPlaceholderName(predicate.Field, boundTo)
	switch predicate.Operator {
	case query.OpGreater, query.OpGreaterOrEqual:
		return []string{from}
	case query.OpLess, query.OpLessOrEqual:
		return []string{to}
	default:
		return []string{from, to}
	}
}

// ClassifyPredicate allows exact pushdown only in a repeatable clause. Elsewhere a placeholder takes one of several
// predicates, and a time bound is rounded outwards, so the API returns a superset.
func (c *connector) ClassifyPredicate(predicate *query.Predicate) query.Pushdown {
	for _, name := range listPredicatePlaceholders(predicate) {
		use, isUsed := c.placeholderUses[name]
		if _, ok := c.bindPredicate(name, predicate); !isUsed || !ok {
			continue
		}
		if use.isRepeatable && predicate.Type != query.Time {
			return query.PushdownExact
		}
		return query.PushdownInexact
	}
	return query.PushdownNone
}

// bindPredicate returns the value of predicate for the placeholder called name. ok is false if it cannot be sent.
func (c *connector) bindPredicate(name string, predicate *query.Predicate) (bound value, ok bool) {
	if len(predicate.Value) > maxPushedValueBytes || !c.Filter.Patterns[predicate.Field].acceptsValue(predicate.Value) {
		return value{}, false
	}
	switch predicate.Type {
	case query.Time:
		return c.bindTime(name, predicate.Time)
	case query.Number:
		return newNumberValue(predicate.Value), true
	case query.Text:
		// Search syntaxes read punctuation and upper-case AND, OR and NOT as operators even inside a string literal.
		if strings.ContainsFunc(predicate.Value, func(character rune) bool { return character != ' ' && !query.IsWordCharacter(character) }) {
			return value{}, false
		}
		return c.bindText(name, strings.ToLower(predicate.Value))
	default:
		return c.bindText(name, predicate.Value)
	}
}

// bindText returns untrusted text as the value of the placeholder called name. ok is false if it cannot be sent.
func (c *connector) bindText(name, text string) (bound value, ok bool) {
	literal, isExpressible := c.Filter.Syntax.formatLiteral(text)
	return value{text: text, escaped: literal}, text != "" && (isExpressible || !c.placeholderUses[name].isEmbedded)
}

// bindTime rounds a bound outwards. An upper bound lies strictly after instant, which also admits a row whose
// stored time has more digits than the API shows.
func (c *connector) bindTime(name string, instant time.Time) (bound value, ok bool) {
	if isLowerBound(name) {
		instant = instant.Add(-c.Filter.TimeMargin)
	} else {
		instant = instant.Add(c.Filter.TimeMargin + c.Filter.TimeFormat.getResolution())
	}
	return c.Filter.TimeFormat.formatTime(instant), instant.Year() >= minPushedYear && instant.Year() <= maxPushedYear
}

func newTimeBound(operator query.Operator, instant time.Time) *query.Predicate {
	return &query.Predicate{Field: source.TimeField, Type: query.Time, Operator: operator, Time: instant}
}

func isLowerBound(name string) bool { return strings.HasSuffix(name, "."+boundFrom) }

// listPredicates returns the predicates among the top-level operands of filter.
func listPredicates(filter query.Filter) []*query.Predicate {
	var predicates []*query.Predicate
	for _, conjunct := range listConjuncts(filter) {
		switch conjunct.Kind {
		case query.KindPredicate:
			predicates = append(predicates, conjunct.Predicate)
		case query.KindAnd:
			predicates = append(predicates, listPredicates(conjunct)...)
		}
	}
	return predicates
}

// isExact reports whether the API returns only the rows that match predicate.
func (c *connector) isExact(predicate *query.Predicate) bool {
	field, _ := c.schema.Find(predicate.Field)
	return min(field.Pushdown, c.ClassifyPredicate(predicate)) == query.PushdownExact
}

// bindFilter adds the placeholders of predicates, and then {filter}, to values.
func (c *connector) bindFilter(values bindings, predicates []*query.Predicate) {
	valuesByName := map[string][]value{}
	tightestBounds := map[string]time.Time{}
	for index, predicate := range predicates {
		for _, name := range listPredicatePlaceholders(predicate) {
			bound, ok := c.bindPredicate(name, predicate)
			tightest, hasBound := tightestBounds[name]
			switch {
			case !ok:
			case predicate.Type == query.Time:
				if !hasBound || predicate.Time.After(tightest) == isLowerBound(name) {
					tightestBounds[name] = predicate.Time
					valuesByName[name] = []value{bound}
				}
			case index < maxPushedPredicates || c.isExact(predicate):
				valuesByName[name] = append(valuesByName[name], bound)
			}
		}
	}
	for name, bound := range valuesByName {
		values[name] = bound[0]
	}
	if clauses := c.expandClauses(values, valuesByName); len(clauses) > 0 {
		values[placeholderFilter] = newTrustedValue(strings.Join(clauses, c.Filter.Separator))
	}
}

// expandClauses returns the clauses whose placeholders have values, a repeatable one once for each value.
func (c *connector) expandClauses(values bindings, valuesByName map[string][]value) []string {
	var clauses []string
	for _, clause := range c.Filter.Clauses {
		text, isBound := clause.expandEscaped(values)
		if !isBound {
			continue
		}
		clauses = append(clauses, text)
		if names := clause.listPlaceholders(); len(names) == 1 && len(valuesByName[names[0]]) > 1 {
			for _, further := range valuesByName[names[0]][1:] {
				text, _ = clause.expandEscaped(bindings{names[0]: further})
				clauses = append(clauses, text)
			}
		}
	}
	return clauses
}
