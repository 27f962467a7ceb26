package mysql

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"github.com/fedsearch/fedsearch/internal/connector/common/store"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/transport/connpool"
)

// minIndexedRowCount is the size of table from which a missing index is worth a warning.
const minIndexedRowCount = 20_000

func (c *connector) Diagnose(ctx context.Context, _ []source.Connector) []source.Finding {
	findings, err := connpool.Use(ctx, c.pool, func(ctx context.Context, s *session) ([]source.Finding, error) {
		return s.diagnoseTable(ctx)
	})
	if err != nil {
		return []source.Finding{{IsFault: true, Message: err.Error()}}
	}
	return findings
}

func (s *session) diagnoseTable(ctx context.Context) ([]source.Finding, error) {
	t := s.table
	findings := store.DiagnoseOrdering(t.capabilities, t.id.isInteger())
	warn := func(format string, arguments ...any) {
		findings = append(findings, source.Finding{Message: fmt.Sprintf(format, arguments...)})
	}
	for _, each := range t.fields {
		if (each.FieldType == query.Number || each.FieldType == query.Time) && !each.isComparable() {
			warn("field %q is a %s in a column of type %s, so the server sends every row for a comparison with it",
				each.Name, each.FieldType, each.typeName)
		}
	}
	rowCount, err := s.selectInteger(ctx, "SELECT COUNT(*) FROM (SELECT 1 FROM "+t.quotedName+" LIMIT "+
		strconv.Itoa(minIndexedRowCount)+") AS t")
	if rowCount < minIndexedRowCount {
		return findings, err
	}
	orders := []source.Order{source.OrderSource}
	if t.capabilities.Sortable {
		orders = append(orders, source.OrderOldest)
	}
	for _, order := range orders {
		keys, isSorted := newPageQuery(t, source.PageRequest{Order: order}, nil, nil).formatOrder(), false
		explanation := fmt.Sprintf("EXPLAIN SELECT %s FROM %s ORDER BY %[1]s LIMIT 50", keys, t.quotedName)
		// A user may lack the privilege to explain a view, so a failure is no finding.
		if s.executeVerified(ctx, explanation, func(values [][]byte) error {
			// The plan is a table, or in recent versions of MySQL a tree.
			plan := string(values[len(values)-1])
			isSorted = isSorted || strings.Contains(plan, "filesort") || strings.Contains(plan, "-> Sort")
			return nil
		}) != nil {
			break
		}
		if isSorted {
			warn("every page in the order of %s reads the whole table; create an index on %s (%[1]s)", keys, t.quotedName)
		}
	}
	return findings, nil
}
