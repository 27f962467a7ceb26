package postgres

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/transport/connpool"
)

// maxExactCount bounds the rows that a count reads.
const maxExactCount = 100_000

// maxMailboxScanRowCount is the size of the largest table that a count tests for mailboxExpression without an index.
const maxMailboxScanRowCount = 1_000_000

// sample is the result of the first statement of a count.
type sample struct {
	RowCount, MatchCount int64
	IsCut                bool
	// HasUnparsed is true if a row was counted with a value that the server cannot compare.
	HasUnparsed bool
}

// CountRows examines up to maxExactCount rows, within maxScanWork. If more remain, it applies the share of matches among
// them to the planner's estimate of the rows.
func (c *connector) CountRows(ctx context.Context, filter query.Filter) (api.HitCount, error) {
	return connpool.Use(ctx, c.pool, func(ctx context.Context, opened *connection) (api.HitCount, error) {
		s := opened.startSession()
		if err := s.refreshTable(ctx); err != nil {
			return api.HitCount{}, err
		}
		indexes, err := s.loadIndexes(ctx)
		if err != nil {
			return api.HitCount{}, err
		}
		t := s.table.selectTimeRule(s.table.hasPredicate(filter, func(predicate *query.Predicate) bool {
			return predicate.Type == query.Time && predicate.IsLenientAtSource
		})).selectFloatFormat(filter)
		var results [][]byte
		err = s.execute(ctx, func(values [][]byte) error {
			results = append(results, append([]byte(nil), values[0]...))
			return nil
		}, append(t.buildCountStatements(indexes, filter), s.table.verification)...)
		if err != nil {
			return api.HitCount{}, err
		}
		var examined sample
		if len(results) != 2 || json.Unmarshal(results[0], &examined) != nil {
			return api.HitCount{}, source.Errorf(api.SourceInvalidResponse, "the count is malformed")
		}
		if examined.RowCount <= maxExactCount && !examined.IsCut {
			return api.HitCount{Count: examined.MatchCount, Exact: !examined.HasUnparsed}, nil
		}
		plan, err := parsePlan(results[1])
		return api.HitCount{Count: int64(float64(examined.MatchCount) * max(1, plan.RowCount/float64(max(1, examined.RowCount))))}, err
	})
}

// buildCountStatements selects the sample and the plan with its estimate, each as JSON.
func (t *table) buildCountStatements(indexes *indexSet, filter query.Filter) []statement {
	var s statement
	lacksMailboxIndex := t.hasPredicate(filter, func(predicate *query.Predicate) bool {
		return isLenientKeyword(predicate) && !indexes.mailboxFields[predicate.Field]
	})
	condition := t.splitFilter(&s, filter, indexes, lacksMailboxIndex && indexes.estimatedRowCount > maxMailboxScanRowCount, false)
	from := fmt.Sprintf("FROM %s AS t WHERE %s", t.id.Table, condition.indexed)
	isCut := "FALSE"
	if condition.work != "" {
		isCut = fmt.Sprintf("sum(%s) OVER (ROWS UNBOUNDED PRECEDING) > %d", condition.work, maxScanWork)
	}
	unparsedConditions := []string{"FALSE"}
	for _, field := range t.listUnparsedFields(filter) {
		unparsedConditions = append(unparsedConditions, field.formatUnreadableValue()+" IS NOT NULL")
	}
	for _, field := range t.fields {
		if t.hasPredicate(filter, func(predicate *query.Predicate) bool {
			return predicate.Field == field.name && isLenientKeyword(predicate)
		}) {
			// An expression accepts more than the engine does.
			isSuperset := "TRUE"
			if !t.hasPredicate(filter, isSearch) {
				isSuperset = field.formatAny(func(value string) string { return value + " ~ '" + mailboxExpression + "' OR " + formatTagTest(value) })
			}
			unparsedConditions = append(unparsedConditions, fmt.Sprintf("CASE WHEN NOT %s AND %s THEN %s END", isLastColumn, isSuperset, condition.scanned))
		}
	}
	s.text = fmt.Sprintf(`SELECT json_build_object('HasUnparsed', bool_or(%[7]s), 'RowCount', count(*) FILTER (WHERE NOT %[1]s), 'IsCut', bool_or(%[1]s),
'MatchCount', count(*) FILTER (WHERE CASE WHEN NOT %[1]s THEN %[2]s END)) FROM (SELECT %s, %s AS %[1]s %[5]s LIMIT %d) AS t`,
		isLastColumn, condition.scanned, t.formatColumnList(), isCut, from, maxExactCount+1, strings.Join(unparsedConditions, " OR "))
	// The output list gives each parameter of the scanned condition a type.
	return []statement{s, {text: fmt.Sprintf("EXPLAIN (FORMAT JSON) SELECT %s %s", condition.scanned, from), parameters: s.parameters}}
}
