package opensearch

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/fedsearch/fedsearch/internal/base/sleep"
	"github.com/fedsearch/fedsearch/internal/connector/common/store"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/transport/httpsource"
)

// A mapping says how the cluster indexes new documents. It does not describe a document that is older than the mapping of a field,
// or an index that is newer than the connector's copy of the mappings. The engine must test those documents itself.

// buildWithUnindexed is buildClause, widened by those documents.
func (b *queryBuilder) buildWithUnindexed(filter query.Filter) object {
	if b.isFormat1 {
		return b.buildClause(filter)
	}
	bounds, terms := filter.SplitRangeBounds()
	conjuncts := []query.Filter{terms}
	if terms.Kind == query.KindAnd {
		conjuncts = terms.Children
	}
	required := []object{b.buildClause(bounds)}
	// Conjuncts on the same fields share one alternative, since the cluster limits the clauses of a query.
	clausesByFields := map[string][]object{}
	for _, conjunct := range conjuncts {
		if conjunct.Kind == query.KindPredicate && store.IsRowID(b.connector.capabilities.Schema, conjunct.Predicate) {
			required = append(required, b.buildClause(conjunct))
			continue
		}
		key := strings.Join(conjunct.ListFields(), "\x00")
		clausesByFields[key] = append(clausesByFields[key], b.buildClause(conjunct))
	}
	var widened []object
	for _, key := range slices.Sorted(maps.Keys(clausesByFields)) {
		alternatives := []object{buildAnd(clausesByFields[key])}
		for name := range strings.SplitSeq(key, "\x00") {
			alternatives = b.appendUnindexedClause(alternatives, name)
		}
		widened = append(widened, buildOr(alternatives...))
	}
	isInNewIndex := object{"bool": object{"must_not": object{"terms": object{"_index": b.mapping.indexNames}}}}
	return buildAnd(append(required, buildOr(buildAnd(widened), isInNewIndex)))
}

// appendUnindexedClause appends a clause for the documents that may hold the field name without having it indexed, if there can be any.
func (b *queryBuilder) appendUnindexedClause(clauses []object, name string) []object {
	declared, _ := b.connector.capabilities.Schema.Find(name)
	path := b.connector.findPath(name)
	if !b.mapping.isSearchable(path, declared.Type) {
		return clauses
	}
	field := b.mapping.fieldByPath[path]
	keepsEarlierHits := b.omitsUnindexedKeywords || b.trustsParents && !field.isDeclaredKeyword(declared.Type)
	mayBeUnindexed := b.mapping.mayBeMappedLate[path] || !keepsEarlierHits && b.mapping.mayBeUnindexed(path, declared.Type)
	if declared.Type == query.Keyword && b.searchesKeywordWords[field.textPath] {
		clauses = appendMissingClause(clauses, path, field.textPath, mayBeUnindexed)
	}
	return appendMissingClause(clauses, path, field.getIndexedPath(path, declared.Type), mayBeUnindexed)
}

// mayOmitOlderDocuments reports whether request keeps the query of an earlier release, which misses the documents that are older than a multi-field.
func (c *connector) mayOmitOlderDocuments(m *mapping, request source.PageRequest) bool {
	if request.KeyRules == source.KeyRulesCurrent && !request.NeedsFormat1Rows() && !trustsParents(request) {
		return false
	}
	_, terms := request.Filter.SplitRangeBounds()
	names := terms.ListFields()
	return slices.ContainsFunc(c.members, func(field member) bool {
		return slices.Contains(names, field.name) && m.isSearchable(field.path, field.fieldType) && m.needsClusterState(field) &&
			!m.fieldByPath[field.path].isDeclaredKeyword(field.fieldType) && !m.isUnchanged
	})
}

// trustsParents reports whether request belongs to an interleave of an earlier release, whose turns count the hits of its query.
func trustsParents(request source.PageRequest) bool {
	return request.RuleRevision != source.RuleRevisionCurrent && request.Order == source.OrderSource
}

// mayBeUnindexed reports whether a document can hold path although an exists query does not find it. Unless the mappings never changed,
// a keyword may have had a lower ignore_above, and the multi-field that is searched may be newer than the document. Of the types
// of its parent, only indexed text keeps every value.
func (m *mapping) mayBeUnindexed(path string, fieldType query.FieldType) bool {
	field := m.fieldByPath[path]
	hasLossyParent := field.getIndexedPath(path, fieldType) != path && (field.typeName != "text" || !field.isSearchable)
	return m.mayBeMappedLate[path] || (field.isDeclaredKeyword(fieldType) || hasLossyParent) && !m.isUnchanged
}

func (f indexedField) isDeclaredKeyword(fieldType query.FieldType) bool {
	return fieldType == query.Keyword && f.typeName == "keyword"
}

// getIndexedPath returns path, or the multi-field on which a search of it as fieldType runs.
func (f indexedField) getIndexedPath(path string, fieldType query.FieldType) string {
	return cmp.Or(map[query.FieldType]string{query.Keyword: f.keywordPath, query.Text: f.textPath}[fieldType], path)
}

// appendMissingClause appends a clause for the documents that may hold path, and have no value in indexedPath.
func appendMissingClause(clauses []object, path, indexedPath string, mayBeUnindexed bool) []object {
	conditions := object{"must_not": object{"exists": object{"field": indexedPath}}}
	switch {
	case mayBeUnindexed:
	case indexedPath != path: // A multi-field can be added at any time.
		conditions["filter"] = object{"exists": object{"field": path}}
	default:
		return clauses
	}
	return append(clauses, object{"bool": conditions})
}

// hasDynamicSetting reports whether an object that holds path sets "dynamic". Whatever its value, it may once have been false.
func (d indexDescription) hasDynamicSetting(path string) bool {
	current := d.Mappings
	for _, name := range current.splitPath(path) {
		if current.Dynamic != nil {
			return true
		}
		current = current.Properties[name]
	}
	return false
}

// needsClusterState reports whether the clause for field depends on isUnchanged. m must be a result of getMapping.
func (m *mapping) needsClusterState(field member) bool {
	return !m.mayBeMappedLate[field.path] && m.mayBeUnindexed(field.path, field.fieldType)
}

// getMappingForRequest is getMapping, with isUnchanged if the query of request can depend on it. Only the cluster manager
// answers for the state, and the other searches work without one.
func (c *connector) getMappingForRequest(ctx context.Context, request source.PageRequest) (*mapping, error) {
	m, err := c.getMapping(ctx)
	if err != nil || request.KeyRules != source.KeyRulesCurrent {
		return m, err
	}
	_, terms := request.Filter.SplitRangeBounds()
	names := terms.ListFields()
	if !slices.ContainsFunc(c.members, func(field member) bool { return slices.Contains(names, field.name) && m.needsClusterState(field) }) {
		return m, nil
	}
	cached := c.verifiedMapping.Load()
	if cached == nil || time.Since(cached.loadTime) >= maxMappingAge ||
		!slices.Equal(cached.indexNames, m.indexNames) || !maps.Equal(cached.fieldByPath, m.fieldByPath) {
		return c.loadVerifiedMapping(ctx, m)
	}
	verified := *m
	verified.isUnchanged = cached.isUnchanged
	return &verified, nil
}

// loadVerifiedMapping returns a copy of m with isUnchanged, and caches it.
func (c *connector) loadVerifiedMapping(ctx context.Context, m *mapping) (*mapping, error) {
	ctx, cancel := sleep.WithRunningTimeout(ctx, c.environment.Timeout)
	defer cancel()
	isUnchanged, err := c.verifyUnchangedMappings(ctx, m)
	if err != nil {
		return nil, err
	}
	verified := *m
	verified.isUnchanged = isUnchanged
	c.verifiedMapping.Store(&verified)
	return &verified, nil
}

// verifyUnchangedMappings reports whether each index of m, which must be loaded first, still has the mapping with which it was created.
// It is false if the account may not read the cluster's state, and sends no request if no field depends on the result.
func (c *connector) verifyUnchangedMappings(ctx context.Context, m *mapping) (bool, error) {
	if !slices.ContainsFunc(c.members, m.needsClusterState) {
		return false, nil
	}
	address := c.clusterURL.JoinPath("_cluster/state/metadata", c.options.Index)
	address.RawQuery = "expand_wildcards=all&filter_path=metadata.indices.*.mapping_version,metadata.indices.*.settings.index.resize"
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address.String(), http.NoBody)
	if err != nil {
		return false, httpsource.ClassifyTransportError(err)
	}
	response, err := c.sendRequest(request)
	if err != nil {
		return false, err
	}
	defer response.Body.Close()
	// A temporary failure must not give two nodes different hits.
	if response.StatusCode == http.StatusTooManyRequests || response.StatusCode > http.StatusNotImplemented {
		return false, httpsource.ClassifyStatus(response.StatusCode, response.Header)
	}
	document, err := httpsource.BufferBody(response, maxDocumentBytes, nil)
	if err != nil || response.StatusCode != http.StatusOK {
		return false, err
	}
	var state struct {
		Metadata struct {
			Indices map[string]struct {
				MappingVersion int64 `json:"mapping_version"`
				// A clone, a split or a shrink has the documents of another index.
				Settings struct {
					Index struct{ Resize json.RawMessage }
				}
			}
		}
	}
	return json.Unmarshal(document, &state) == nil && !slices.ContainsFunc(m.indexNames, func(name string) bool {
		index := state.Metadata.Indices[name]
		return index.MappingVersion != 1 || index.Settings.Index.Resize != nil
	}), nil
}
