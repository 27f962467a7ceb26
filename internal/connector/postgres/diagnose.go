package postgres

import (
	"context"
	"fmt"
	"slices"

	"github.com/fedsearch/fedsearch/internal/connector/common/store"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/query/markup"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/transport/connpool"
)

// minIndexedRowCount is the size of table from which a missing index is worth a warning.
const minIndexedRowCount = 20_000

func (c *connector) Diagnose(ctx context.Context, _ []source.Connector) []source.Finding {
	t, err := connpool.Use(ctx, c.pool, func(ctx context.Context, opened *connection) (*table, error) {
		s := opened.startSession()
		_, err := s.loadIndexes(ctx)
		return s.table, err
	})
	if err != nil {
		return []source.Finding{{IsFault: true, Message: err.Error()}}
	}
	findings := store.DiagnoseOrdering(c.capabilities, t.id.hasOrderedValues())
	warn := func(format string, arguments ...any) {
		findings = append(findings, source.Finding{Message: fmt.Sprintf(format, arguments...)})
	}
	if c.options.RowSecurity {
		warn("row_security is true, so the rows that a policy hides from the user are not searched")
	}
	if !t.locale.isUTF8() {
		warn("the database is in %s, not UTF8, so a search for words or prefixes reads every row", t.locale.serverEncoding)
	}
	for _, field := range t.fields {
		if field.isParsed() {
			warn("field %q is a %s in a column of type %s; `unsearchable:true` finds the values that cannot be converted",
				field.name, field.fieldType, field.column.TypeName)
		}
	}
	if indexes := c.indexes.Load(); indexes.estimatedRowCount >= minIndexedRowCount {
		for _, missing := range indexes.listMissingIndexes(t, c.capabilities.Sortable, c.participantFields) {
			warn("%s; create an index on %s %s", missing.effect, t.id.Table, missing.definition)
		}
	}
	return findings
}

type missingIndex struct{ effect, definition string }

func (i *indexSet) listMissingIndexes(t *table, isSortable bool, participantFields []string) (missing []missingIndex) {
	id := t.id.quoteName()
	if !i.hasIDOrder {
		missing = append(missing, missingIndex{"every page reads the whole table", "(" + id + ")"})
	}
	if isSortable && !i.hasTimeOrder {
		missing = append(missing, missingIndex{
			"every page of a time order reads the whole table",
			fmt.Sprintf("(%s, %s)", t.findField(source.TimeField).column.quoteName(), id),
		})
	}
	for _, field := range t.fields {
		name, effect := field.column.quoteName(), fmt.Sprintf("a rare value of field %q may take a scan", field.name)
		if isIndexed, isProbed := i.comparedFields[field.name]; isProbed && !isIndexed && field.fieldType == query.Keyword && field.column.isText() {
			missing = append(missing, missingIndex{effect, fmt.Sprintf(`(lower(%s COLLATE "C"))`, name)})
		}
		if isIndexed, isProbed := i.trigramFields[field.name]; isProbed && !isIndexed {
			missing = append(missing, missingIndex{effect, fmt.Sprintf("USING gin (%s gin_trgm_ops)", name)})
		}
		addPartialIndex := func(fields map[string]bool, characters string) {
			if isIndexed, isProbed := fields[field.name]; isProbed && !isIndexed {
				missing = append(missing, missingIndex{effect, fmt.Sprintf("(%s) WHERE %s ~ '%s'", id, name, characters)})
			}
		}
		addPartialIndex(i.irregularFields, irregularCharacters)
		addPartialIndex(i.ligatureFields, ligatureCharacters)
		addPartialIndex(i.repairableFields, repairableExpression)
		addPartialIndex(i.nameExceptionFields, nameExceptionExpression)
		if isIndexed, isProbed := i.splitWordFields[field.name]; isProbed && !isIndexed {
			condition := formatSplitWordTest(name, "'"+markup.SplitWordExpression+"'")
			missing = append(missing, missingIndex{effect, "(" + id + ") WHERE " + condition})
		}
		if slices.Contains(participantFields, field.name) && field.column.isText() {
			addPartialIndex(i.mailboxFields, mailboxExpression)
		}
	}
	return missing
}
