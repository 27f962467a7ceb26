package postgres

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/fedsearch/fedsearch/internal/connector/common/store"
	"github.com/fedsearch/fedsearch/internal/query"
)

// A statement whose matches are rare must end before its timeout, and at the same row on every node. So it adds up the
// work of the rows that it examines, and ends at a fixed sum. A unit is about 20 ns of the server's time.
const (
	maxScanWork = 30_000_000
	// maxTrialWork bounds the scan that precedes a lookup. It fills the page of a common term, whose lookup is slow.
	maxTrialWork = 500_000
	// rowWork is the work for any row, and conversionWork that for a field that is not plain.
	rowWork, conversionWork = 60, 1000
	// maxCandidateCount bounds the rows that the lookups of one statement find.
	maxCandidateCount = 10_000
	// maxLookupGap is the factor by which a trial may fall short of the limit, for the scan to continue without a lookup.
	maxLookupGap = 32
)

// The columns that a scan adds to its rows. The row with isLastColumn ends the reply, and need not match.
const (
	isMatchColumn = "fedsearch_is_match"
	isLastColumn  = "fedsearch_is_last"
)

// splitCondition is a filter as the AND of two conditions.
type splitCondition struct {
	// indexed is left to the planner. scanned is evaluated on the rows that satisfy it, in the order of the stream.
	indexed, scanned string
	// work is the integer expression for the work of scanned on one row. It is empty if scanned is TRUE.
	work string
	// forbidsLookups is true if the stream must keep rows that a lookup would not find.
	forbidsLookups bool
}

// splitFilter scans for each search. It also scans for each comparison that no index serves, if an index gives the rows
// in order: otherwise the server reads the whole table anyway, and does better to sort only the matches.
func (t *table) splitFilter(s *statement, filter query.Filter, indexes *indexSet, hasOrder, isFormat1 bool) splitCondition {
	conjuncts := []query.Filter{filter}
	if filter.Kind == query.KindAnd {
		conjuncts = filter.Children
	}
	formatter := t.newFormatter(s)
	formatter.isFormat1 = isFormat1
	var indexed, scanned, scannedFields []string
	for _, conjunct := range conjuncts {
		isScanned := t.hasPredicate(conjunct, func(predicate *query.Predicate) bool {
			return isSearch(predicate) || (hasOrder && !indexes.servesComparison(predicate))
		})
		if !isScanned && t.hasPredicate(conjunct, isLenientKeyword) {
			// Every row may hold a mailbox, so the search inside them needs the bound on the work.
			indexFormatter := t.newFormatter(s)
			indexFormatter.isIndexCondition = true
			indexed, isScanned = append(indexed, indexFormatter.formatFilter(conjunct)), true
		}
		if condition := formatter.formatFilter(conjunct); isScanned {
			scanned, scannedFields = append(scanned, condition), append(scannedFields, conjunct.ListFields()...)
		} else {
			indexed = append(indexed, condition)
		}
	}
	split := splitCondition{indexed: cmp.Or(strings.Join(indexed, " AND "), "TRUE"), scanned: cmp.Or(strings.Join(scanned, " AND "), "TRUE")}
	split.forbidsLookups = isFormat1 && formatter.hasOmittedSearch
	if scanned != nil {
		split.work = fmt.Sprint(rowWork)
	}
	for _, field := range t.fields {
		if slices.Contains(scannedFields, field.name) {
			split.work += field.formatWork(formatter.byteCostByField[field.name], formatter.repairCostByField[field.name])
			split.work += field.formatMarkupWork(formatter.markupCostByField[field.name])
		}
	}
	return split
}

// hasPredicate reports whether test holds for a predicate of filter on a declared field.
func (t *table) hasPredicate(filter query.Filter, test func(*query.Predicate) bool) bool {
	if filter.Kind == query.KindPredicate {
		return !store.IsRowID(t.schema, filter.Predicate) && test(filter.Predicate)
	}
	return slices.ContainsFunc(filter.Children, func(child query.Filter) bool { return t.hasPredicate(child, test) })
}

// formatWork returns the terms that the field adds to splitCondition.work. repairCost applies to a text that is not ASCII, and to a keyword
// that may have mailboxExpression, also behind a JSON escape.
func (f field) formatWork(byteCost, repairCost float64) (terms string) {
	if !f.isPlain() {
		terms, byteCost = fmt.Sprintf(" + %d", conversionWork), byteCost+regexpByteCost
	}
	if byteCost > 0 {
		terms += fmt.Sprintf(" + coalesce(octet_length(t.%s::text), 0) * %.0f::int8 / 4", f.column.quoteName(), 4*byteCost)
	}
	if repairCost > 0 && f.fieldType == query.Keyword {
		terms += fmt.Sprintf(` + CASE WHEN t.%s::text COLLATE "C" LIKE ANY (ARRAY['%%>%%', '%%@%%@%%', '%% %%', '%%=%%', '%%u00%%']) THEN octet_length(t.%[1]s::text) * %.0f::int8 ELSE 0 END`,
			f.column.quoteName(), repairCost)
	} else if repairCost > 0 {
		terms += fmt.Sprintf(" + coalesce(nullif(octet_length(t.%s::text), length(t.%[1]s::text)), 0) * %.0f::int8", f.column.quoteName(), repairCost)
	}
	return terms
}

// formatRows selects the rows of the page. Given lookups, it chooses between them and a scan
// by what a short scan finds. The planner would choose by an estimate, and may scan the whole table for a rare term.
func (q *pageQuery) formatRows(lookups []lookup) string {
	scan := q.formatScan("TRUE", maxScanWork)
	if lookups == nil || q.condition.forbidsLookups {
		return scan
	}
	q.statement.disabledPlanTypes = []string{"enable_seqscan"}
	// A common table expression is evaluated only if a branch that is taken reads it.
	return fmt.Sprintf(`WITH trial AS MATERIALIZED (SELECT * FROM (%[1]s) AS t ORDER BY %[2]s LIMIT %[3]d),
candidates AS MATERIALIZED (%[4]s LIMIT %[5]d + 1),
choice(method) AS MATERIALIZED (SELECT CASE WHEN bool_or(%[6]s) IS NOT TRUE THEN 'trial'
  WHEN count(*) FILTER (WHERE %[7]s AND NOT %[6]s) * %[8]d >= %[3]d THEN 'scan'
  WHEN (SELECT count(*) FROM candidates) > %[5]d THEN 'scan' ELSE 'lookup' END FROM trial)
SELECT * FROM trial WHERE (TABLE choice) = 'trial'
UNION ALL (SELECT * FROM (%[9]s OFFSET 0) AS t WHERE (TABLE choice) = 'lookup')
UNION ALL (SELECT * FROM (%[10]s OFFSET 0) AS t WHERE (TABLE choice) = 'scan')`,
		q.formatScan("TRUE", maxTrialWork), q.streamOrder, q.limit, q.formatLookups(&q.statement, lookups), maxCandidateCount,
		isLastColumn, isMatchColumn, maxLookupGap,
		q.formatScan("t."+q.id.quoteName()+" = ANY (ARRAY(TABLE candidates))", maxScanWork), scan)
}

// formatScan selects, of each range, the first matches among the rows that satisfy restriction. Once the work exceeds
// maxWork it selects every row, so that the limit ends the scan.
func (q *pageQuery) formatScan(restriction string, maxWork int) string {
	columns := q.formatColumnList()
	subqueries := make([]string, len(q.ranges))
	for index, keyRange := range q.ranges {
		from := fmt.Sprintf("FROM %s AS t WHERE %s AND %s AND %s", q.id.Table, restriction, q.condition.indexed, keyRange)
		rows := fmt.Sprintf("SELECT %s, TRUE AS %s, FALSE AS %s %s ORDER BY %s", columns, isMatchColumn, isLastColumn, from, q.rangeOrder)
		if q.condition.work != "" {
			examined := fmt.Sprintf("SELECT %s, sum(%s) OVER (ORDER BY %s ROWS UNBOUNDED PRECEDING) - %d AS fedsearch_excess %s ORDER BY %[3]s",
				columns, q.condition.work, q.rangeOrder, maxWork, from)
			// Of the rows in excess only the first is tested. An ORDER BY here would hide the limit from the planning of
			// examined, whose order the filter keeps.
			rows = fmt.Sprintf(`SELECT %s, CASE WHEN fedsearch_excess <= 0 THEN TRUE WHEN fedsearch_excess <= %s THEN %s END AS %s,
fedsearch_excess > 0 AS %s FROM (%s) AS t WHERE fedsearch_excess > 0 OR (%[3]s)`,
				columns, q.condition.work, q.condition.scanned, isMatchColumn, isLastColumn, examined)
		}
		subqueries[index] = fmt.Sprintf("(%s LIMIT %d)", rows, q.limit)
	}
	return "SELECT * FROM (" + strings.Join(subqueries, " UNION ALL ") + ") AS t"
}
