package postgres

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/connector/common/keyset"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/query/markup"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	// maxIndexSetAge bounds how long a new or dropped index goes unnoticed.
	maxIndexSetAge = time.Minute
	// probeConstant occurs in the condition of each probe, which tells it from a condition in a view.
	probeConstant = "1809"
)

// indexSet says which statements an index serves. It is the planner's answer, so it holds for views, partitions and
// expressions too. It affects where a reply ends and how fast it comes, never the rows of a stream.
type indexSet struct {
	hasIDOrder, hasTimeOrder bool
	// comparedFields have an index for comparisons or equality, and trigramFields one for words. irregularFields and
	// ligatureFields have the partial index for irregularCharacters and for ligatureCharacters.
	comparedFields, trigramFields, irregularFields, ligatureFields map[string]bool
	// repairableFields and mailboxFields have the partial index for repairableExpression and for mailboxExpression.
	repairableFields, mailboxFields map[string]bool
	// nameExceptionFields have the partial index for nameExceptionExpression. Only the keywords with query.TraitWordSearch are probed.
	nameExceptionFields map[string]bool
	// splitWordFields have the partial index for markup.SplitWordExpression. Only the fields with query.TraitMarkup are probed.
	splitWordFields   map[string]bool
	estimatedRowCount float64
	probeTime         time.Time
}

func (i *indexSet) hasOrder(order source.Order) bool {
	if order == source.OrderSource {
		return i.hasIDOrder
	}
	return i.hasTimeOrder
}

func (i *indexSet) servesComparison(predicate *query.Predicate) bool {
	return i.comparedFields[predicate.Field] && (!isLenientKeyword(predicate) || i.mailboxFields[predicate.Field])
}

// planNode is a node of the output of EXPLAIN.
type planNode struct {
	Type           string     `json:"Node Type"`
	Filter         string     `json:"Filter"`
	IndexCondition string     `json:"Index Cond"`
	RowCount       float64    `json:"Plan Rows"`
	Children       []planNode `json:"Plans"`
}

func parsePlan(text []byte) (planNode, error) {
	var plans [1]struct{ Plan planNode }
	if json.Unmarshal(text, &plans) != nil {
		return planNode{}, source.Errorf(api.SourceInvalidResponse, "the output of EXPLAIN is malformed")
	}
	return plans[0].Plan, nil
}

// isServedByIndex is false if the plan of a probe sorts rows, or tests the probe's condition on each.
func (n planNode) isServedByIndex() bool {
	// The server doubles the backslashes of a constant under some settings.
	tested := strings.ReplaceAll(n.Filter+n.IndexCondition, `\\`, `\`)
	// A trigram index accepts the expression of a partial index too, but then returns every row.
	expressions := []string{irregularCharacters, ligatureCharacters, repairableExpression, mailboxExpression, markup.SplitWordExpression}
	isFiltered := strings.Contains(n.Filter, probeConstant) ||
		slices.ContainsFunc(expressions, func(expression string) bool { return strings.Contains(tested, expression) })
	return n.Type != "Sort" && !isFiltered && !slices.ContainsFunc(n.Children, func(child planNode) bool { return !child.isServedByIndex() })
}

// loadIndexes probes the indexes on their first use. A fetch by locators needs none, and so saves that round trip after a restart.
func (s *session) loadIndexes(ctx context.Context) (*indexSet, error) {
	if indexes := s.connector.indexes.Load(); indexes != nil {
		return indexes, nil
	}
	return s.probeIndexes(ctx)
}

// probeIndexes has the server plan, in one round trip, a statement for each index that a page could use.
func (s *session) probeIndexes(ctx context.Context) (*indexSet, error) {
	t := s.table
	indexes := &indexSet{
		comparedFields: map[string]bool{}, trigramFields: map[string]bool{}, irregularFields: map[string]bool{},
		ligatureFields: map[string]bool{}, repairableFields: map[string]bool{}, mailboxFields: map[string]bool{}, probeTime: time.Now(),
		splitWordFields: map[string]bool{}, nameExceptionFields: map[string]bool{},
	}
	var statements []statement
	var readers []func(planNode)
	addProbe := func(formatClause func(*statement) string, read func(planNode)) {
		var probe statement
		probe.text = fmt.Sprintf("EXPLAIN (FORMAT JSON) SELECT FROM %s AS t %s", t.id.Table, formatClause(&probe))
		statements = append(statements, probe)
		readers = append(readers, read)
	}
	id := "t." + t.id.quoteName()
	addProbe(func(*statement) string { return "ORDER BY " + id }, func(plan planNode) {
		indexes.hasIDOrder, indexes.estimatedRowCount = plan.isServedByIndex(), plan.RowCount
	})
	statements[0].disabledPlanTypes = []string{"enable_seqscan", "enable_sort"}
	for _, field := range t.fields {
		if field.name == keyset.TimeField && field.fieldType == query.Time {
			addProbe(func(*statement) string { return "ORDER BY " + field.formatSortValue() + ", " + id },
				func(plan planNode) { indexes.hasTimeOrder = plan.isServedByIndex() })
		}
		addConditionProbe := func(fields map[string]bool, formatCondition func(*statement) string) {
			addProbe(func(probe *statement) string { return "WHERE " + formatCondition(probe) },
				func(plan planNode) { fields[field.name] = plan.isServedByIndex() })
		}
		name := "t." + field.column.quoteName()
		acceptsTrigrams := field.column.isText() && field.column.IsDeterministic && t.locale.isUTF8()
		formatTrigramProbe := func(*statement) string { return name + " ~ '" + probeConstant + "'" }
		switch declared, _ := t.schema.Find(field.name); {
		case field.fieldType == 0 || !field.isPlain():
		case field.fieldType != query.Text:
			addConditionProbe(indexes.comparedFields, func(probe *statement) string {
				return t.newFormatter(probe).formatFilter(buildProbeFilter(field))
			})
			if field.fieldType == query.Keyword {
				addConditionProbe(indexes.mailboxFields, func(probe *statement) string { return t.newFormatter(probe).formatMailboxSearch(field, nil) })
			}
			if acceptsTrigrams && declared.Traits&query.TraitWordSearch != 0 {
				addConditionProbe(indexes.trigramFields, formatTrigramProbe)
				addConditionProbe(indexes.nameExceptionFields, func(probe *statement) string { return name + " ~ " + probe.bind(nameExceptionExpression) })
			}
		case acceptsTrigrams:
			addConditionProbe(indexes.trigramFields, formatTrigramProbe)
			addConditionProbe(indexes.irregularFields, func(probe *statement) string { return name + " ~ " + probe.bind(irregularCharacters) })
			addConditionProbe(indexes.ligatureFields, func(probe *statement) string { return name + " ~ " + probe.bind(ligatureCharacters) })
			addConditionProbe(indexes.repairableFields, func(probe *statement) string { return name + " ~ " + probe.bind(repairableExpression) })
			if t.hasMarkup(field) {
				addConditionProbe(indexes.splitWordFields, func(probe *statement) string {
					return formatSplitWordTest(name, probe.bind(markup.SplitWordExpression))
				})
			}
		}
	}
	err := s.execute(ctx, func(values [][]byte) error {
		plan, err := parsePlan(values[0])
		if err == nil && len(readers) > 0 {
			readers[0](plan)
			readers = readers[1:]
		}
		return err
	}, statements...)
	if err == nil {
		s.connector.indexes.Store(indexes)
	}
	return indexes, err
}

// buildProbeFilter returns an equality whose constant holds probeConstant, also once it is encoded in hexadecimal.
func buildProbeFilter(field field) query.Filter {
	predicate := &query.Predicate{Field: field.name, Type: field.fieldType, Operator: query.OpEqual, Value: probeConstant}
	if field.fieldType == query.Keyword {
		predicate.Value += "\x18\x09"
	}
	predicate.Time, _ = time.Parse("2006", probeConstant) // The constant is a year.
	return query.Filter{Kind: query.KindPredicate, Predicate: predicate}
}
