package opensearch

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/fedsearch/fedsearch/internal/connector/common/store"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

var requiredMappingByFieldType = map[query.FieldType]string{
	query.Keyword: "a keyword without a normalizer",
	query.Text:    "text with the standard analyzer",
	query.Number:  "an integer type, float or double",
	query.Time:    "an indexed date or date_nanos",
}

func (c *connector) Diagnose(ctx context.Context, _ []source.Connector) []source.Finding {
	m, err := c.getMapping(ctx)
	if err == nil {
		m, err = c.loadVerifiedMapping(ctx, m)
	}
	if err != nil {
		return []source.Finding{{IsFault: true, Message: err.Error()}}
	}
	findings := store.DiagnoseOrdering(c.capabilities, m.hasIntegerID())
	warn := func(format string, arguments ...any) {
		findings = append(findings, source.Finding{Message: fmt.Sprintf(format, arguments...)})
	}
	for _, name := range m.unreadable.listNames() {
		warn("the index %s is %s, so every search has a row that names it; exclude it in `index` if it need not be searched", name, m.unreadable.causeByName[name])
	}
	for _, member := range c.members {
		switch {
		case member.fieldType == 0:
		case !m.isSearchable(member.path, member.fieldType):
			warn("a search on field %q reads every document, because %q is not %s in every index",
				member.name, member.path, requiredMappingByFieldType[member.fieldType])
		case m.mayBeMappedLate[member.path]:
			warn("a search on field %q reads every document that lacks %q, because an index sets \"dynamic\"", member.name, member.path)
		case m.mayBeUnindexed(member.path, member.fieldType):
			indexedPath := m.fieldByPath[member.path].getIndexedPath(member.path, member.fieldType)
			count, err := c.countDocuments(ctx, m, appendMissingClause(nil, member.path, indexedPath, true)[0])
			if err != nil {
				return append(findings, source.Finding{IsFault: true, Message: err.Error()})
			}
			if count > int64(c.capabilities.MaxPageSize) {
				warn("a search on field %q reads the %d documents that lack %q, because it may be newer or have had a lower ignore_above", member.name, count, indexedPath)
			}
		}
	}
	if path := c.findPath(source.TimeField); c.capabilities.Sortable && !m.dateByPath[path].isSortable() {
		findings = append(findings, source.Finding{IsFault: true, Message: "the time orders fail: " + newUnsortableError(path).Detail})
	}
	unusedNames := slices.DeleteFunc(slices.Clone(m.topLevelNames), func(name string) bool {
		isInside := func(path string) bool { return strings.HasPrefix(path+".", name+".") }
		return isInside(c.options.IDField) || slices.ContainsFunc(c.members, func(member member) bool { return isInside(member.path) })
	})
	if c.options.SourceFiltering {
		warn("source_filtering is true, so the cluster rewrites an unquoted number such as 4711.10 as 4711.1")
	} else if len(unusedNames) > 0 {
		warn("%d members of the documents, such as %q, are transferred but not searched; declare them, or see source_filtering",
			len(unusedNames), unusedNames[0])
	}
	return findings
}
