package mysql

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/fedsearch/fedsearch/internal/connector/common/store"
	"github.com/fedsearch/fedsearch/internal/query"
)

// ClassifyPredicate calls a comparison exact whatever the type of its column: where the server cannot decide it, the
// connector does.
func (c *connector) ClassifyPredicate(predicate *query.Predicate) query.Pushdown {
	switch {
	case store.IsRowID(c.capabilities.Schema, predicate):
		return store.ClassifyRowID(predicate)
	case isComparison(predicate):
		return query.PushdownExact
	case listWordRegexps(predicate) != nil:
		return query.PushdownInexact
	default:
		return query.PushdownNone
	}
}

func isComparison(predicate *query.Predicate) bool {
	return predicate.Type == query.Number || predicate.Type == query.Time
}

// splitCondition is a superset of a filter, as the AND of two conditions.
type splitCondition struct {
	// indexed is left to the optimizer. scanned, unless empty, is evaluated on a bounded number of the rows that pass it.
	indexed, scanned string
	// isExact is true if the conditions accept only matches. hasOmittedComparison is true if the connector must test
	// the comparisons again.
	isExact, hasOmittedComparison bool
	regexpBytes                   int
}

// filterFormatter writes the conditions of one statement.
type filterFormatter struct {
	*table
	splitCondition
	// needsScan is true if the current conjunct has a condition that no index serves.
	needsScan bool
}

func (t *table) splitFilter(filter query.Filter) splitCondition {
	conjuncts := []query.Filter{filter}
	if filter.Kind == query.KindAnd {
		conjuncts = filter.Children
	}
	f := &filterFormatter{table: t, splitCondition: splitCondition{isExact: true}}
	var indexed, scanned []string
	for _, conjunct := range conjuncts {
		f.needsScan = false
		if condition := f.formatFilter(conjunct, false); f.needsScan {
			scanned = append(scanned, condition)
		} else {
			indexed = append(indexed, condition)
		}
	}
	f.indexed, f.scanned = cmp.Or(strings.Join(indexed, " AND "), "TRUE"), strings.Join(scanned, " AND ")
	return f.splitCondition
}

// formatFilter returns a superset of filter, or a subset if isNegated.
func (f *filterFormatter) formatFilter(filter query.Filter, isNegated bool) string {
	switch filter.Kind {
	case query.KindTrue:
		return "TRUE"
	case query.KindFalse:
		return "FALSE"
	case query.KindNot:
		return f.formatNegation(filter.Children[0], isNegated)
	case query.KindAnd:
		conditions := make([]string, len(filter.Children))
		for index, child := range filter.Children {
			conditions[index] = f.formatFilter(child, isNegated)
		}
		return "(" + strings.Join(conditions, " AND ") + ")"
	case query.KindOr:
		return f.formatDisjunction(store.FlattenDisjunction(filter.Children), isNegated)
	default:
		return f.formatDisjunction([]query.Filter{filter}, isNegated)
	}
}

// formatNegation accepts NULL, on which a predicate is false. An index can serve the form for a comparison.
func (f *filterFormatter) formatNegation(operand query.Filter, isNegated bool) string {
	condition := f.formatFilter(operand, !isNegated)
	if predicate := operand.Predicate; predicate != nil && f.canCompare(predicate) {
		return fmt.Sprintf("(%s OR NOT %s)", formatNullTest(f.findField(predicate.Field).quoteName()), condition)
	}
	f.needsScan = true
	return "(" + condition + " IS NOT TRUE)"
}

// formatNullTest avoids IS NULL, which also accepts the zero date in a column that is NOT NULL.
func formatNullTest(value string) string { return value + " <=> NULL" }

// formatDisjunction merges the keywords and terms of each field, so that a list of 100 names reads a value once.
func (f *filterFormatter) formatDisjunction(operands []query.Filter, isNegated bool) string {
	var conditions, ids []string
	searchesByField := map[string][]*query.Predicate{}
	for _, operand := range operands {
		switch predicate := operand.Predicate; {
		case operand.Kind != query.KindPredicate:
			conditions = append(conditions, f.formatFilter(operand, isNegated))
		case store.IsRowID(f.capabilities.Schema, predicate):
			ids, f.isExact = store.AppendKeys(ids, predicate.Value), false
		case isComparison(predicate):
			conditions = append(conditions, f.formatComparison(predicate, isNegated))
		default:
			searchesByField[predicate.Field], f.isExact = append(searchesByField[predicate.Field], predicate), false
		}
	}
	if ids != nil {
		conditions = append(conditions, f.formatIDs(ids))
	}
	for _, searched := range f.fields {
		if predicates := searchesByField[searched.Name]; predicates != nil {
			conditions = append(conditions, f.formatSearch(searched, predicates))
		}
	}
	return "(" + strings.Join(conditions, " OR ") + ")"
}

func (t *table) formatIDs(ids []string) string {
	var literals []string
	for _, id := range ids {
		if literal := t.formatIDLiteral(id); literal != "" {
			literals = append(literals, literal)
		}
	}
	if literals == nil {
		return "FALSE"
	}
	return t.id.quoteName() + " IN (" + strings.Join(literals, ", ") + ")"
}

// exactNumberPattern matches the literals that the server compares as DECIMAL. It reads any other as a float.
var exactNumberPattern = regexp.MustCompile(`^-?[0-9]{1,35}(\.[0-9]{1,30})?$`)

func (t *table) canCompare(predicate *query.Predicate) bool {
	return isComparison(predicate) && t.findField(predicate.Field).isComparable() &&
		(predicate.Type == query.Time || exactNumberPattern.MatchString(predicate.Value))
}

func (f *filterFormatter) formatComparison(predicate *query.Predicate, isNegated bool) string {
	if !f.canCompare(predicate) {
		f.isExact, f.hasOmittedComparison = false, true
		return fmt.Sprint(!isNegated)
	}
	compared := f.findField(predicate.Field)
	// A range of the time is how a walk seeks, also in a view.
	f.needsScan = f.needsScan || (!compared.isIndexed && !predicate.IsRangeBound)
	if predicate.Type == query.Number {
		return fmt.Sprintf("%s %s %s", compared.quoteName(), store.SQLOperators[predicate.Operator], predicate.Value)
	}
	times := store.MicrosecondDomain.ComputeRange(predicate)
	if times.IsEmpty {
		return "FALSE"
	}
	var conditions []string
	if times.Low != nil {
		conditions = append(conditions, compared.quoteName()+" >= "+compared.formatTimeBound(*times.Low))
	}
	if times.High != nil {
		// The open bound includes the dates that do not exist, which convertTimeKey shows as times.High.
		conditions = append(conditions, compared.quoteName()+" < "+compared.formatTimeBound(times.High.Add(time.Microsecond)))
	}
	return cmp.Or(strings.Join(conditions, " AND "), "NOT ("+formatNullTest(compared.quoteName())+")")
}

// formatTimeBound returns the literal of an inclusive lower or an exclusive upper bound.
func (c column) formatTimeBound(bound time.Time) string {
	// MySQL decides a comparison with an earlier time as if no TIMESTAMP were the zero date.
	if minTimestamp := time.Unix(1, 0).UTC(); c.hasType("timestamp") && bound.Before(minTimestamp) {
		bound = minTimestamp
	}
	return bound.Format("'2006-01-02 15:04:05.000000'")
}

// caselessCollations holds the collations in which an ASCII letter equals its other case in every context.
var caselessCollations = []string{
	"utf8mb4_general_ci", "utf8mb4_unicode_ci", "utf8mb4_unicode_520_ci", "utf8mb4_0900_ai_ci", "utf8mb4_0900_as_ci",
	"utf8mb4_uca1400_ai_ci", "utf8mb4_uca1400_as_ci", "utf8mb3_general_ci", "utf8mb3_unicode_ci", "latin1_swedish_ci",
}

// formatIndexedEquality returns a condition that an index serves, or "" if one of predicates has none.
func formatIndexedEquality(searched field, predicates []*query.Predicate) string {
	if !searched.isIndexed || !searched.isText() || !slices.Contains(caselessCollations, searched.collation) {
		return ""
	}
	var literals []string
	for _, predicate := range predicates {
		spellings := store.ListExactSpellings(predicate)
		if spellings == nil || predicate.IsLenientAtSource {
			return ""
		}
		if searched.hasSecondDecoding {
			spellings = store.AppendDoubleEncodings(spellings)
		}
		for _, text := range spellings {
			literals = append(literals, searched.formatCollatedLiteral(text))
		}
	}
	return searched.quoteName() + " IN (" + strings.Join(literals, ", ") + ")"
}
