package opensearch

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/base/sleep"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/record"
	"github.com/fedsearch/fedsearch/internal/scheduler/profile"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/transport/httpsource"
	"github.com/fedsearch/fedsearch/internal/transport/network"
)

const (
	// mappingRefreshInterval also keeps a connection open.
	mappingRefreshInterval = 20 * time.Second
	// maxMappingAge bounds how long a new index under a pattern can be searched with the mapping of the others.
	maxMappingAge = time.Minute

	mappingParameters = "expand_wildcards=all&filter_path=*.mappings,*.settings.index.analysis,*.settings.index.uuid," +
		"*.settings.index.mapping.ignore_above,*.settings.index.mapping.ignore_malformed,*.settings.index.mode,*.settings.index.max_result_window," +
		"*.settings.index.number_of_shards,*.aliases,*.data_stream," + pipelineFilterPaths + "," + unreadableFilterPaths

	// logsIgnoreAbove is the default of index.mapping.ignore_above in Elasticsearch's index mode logsdb.
	logsIgnoreAbove = 8191
)

// property is the part of a field's mapping that decides what a query on it matches.
type property struct {
	Type            string          `json:"type"`
	Analyzer        string          `json:"analyzer"`
	Format          string          `json:"format"`
	IndexOptions    any             `json:"index_options"`
	Script          json.RawMessage `json:"script"`
	Normalizer      string          `json:"normalizer"`
	IgnoreAbove     *int            `json:"ignore_above"`
	Index           *bool           `json:"index"`
	Value           json.RawMessage `json:"value"`
	NullValue       json.RawMessage `json:"null_value"`
	IgnoreMalformed bool            `json:"ignore_malformed"`
	DocValues       *bool           `json:"doc_values"`
	// Derived and Runtime are what OpenSearch and Elasticsearch call the fields that a script computes.
	Derived    map[string]json.RawMessage `json:"derived"`
	Runtime    map[string]json.RawMessage `json:"runtime"`
	Enabled    *bool                      `json:"enabled"`
	Dynamic    any                        `json:"dynamic"`
	CopyTo     []string                   `json:"copy_to"`
	Source     sourceFilter               `json:"_source"`
	Properties map[string]property        `json:"properties"`
	Fields     map[string]property        `json:"fields"`
}

type aliasDescription struct {
	SearchRouting string          `json:"search_routing"`
	Filter        json.RawMessage `json:"filter"`
}

type indexDescription struct {
	Mappings   property                    `json:"mappings"`
	Aliases    map[string]aliasDescription `json:"aliases"`
	DataStream string                      `json:"data_stream"`
	Settings   struct {
		Index struct {
			Analysis struct {
				Analyzer map[string]json.RawMessage `json:"analyzer"`
			} `json:"analysis"`
			Mapping struct {
				// IgnoreAbove is a number in quotes.
				IgnoreAbove     json.Number `json:"ignore_above"`
				IgnoreMalformed bool        `json:"ignore_malformed,string"`
			} `json:"mapping"`
			Blocks struct {
				IsReadBlocked bool `json:"read,string"`
			} `json:"blocks"`
			Search struct {
				DefaultPipeline string `json:"default_pipeline"`
			} `json:"search"`
			Version struct {
				Created int64 `json:"created,string"`
			} `json:"version"`
			// IsClosed is a setting that the cluster adds when it closes an index, and removes when it opens it.
			IsClosed        bool   `json:"verified_before_close,string"`
			ShardCount      int    `json:"number_of_shards,string"`
			UUID            string `json:"uuid"`
			Mode            string `json:"mode"`
			MaxResultWindow int    `json:"max_result_window,string"`
		} `json:"index"`
	} `json:"settings"`
}

// indexedField says how one path is indexed. The zero value is a path on which no query is safe.
type indexedField struct {
	typeName     string
	isSearchable bool
	// keywordPath is the path, or one of its multi-fields, that holds each value unchanged as one term.
	keywordPath string
	// ignoreAbove is the length above which a value is missing from keywordPath, or zero.
	ignoreAbove int
	// textPath is the path, or one of its multi-fields, that has the standard analyzer.
	textPath string
}

func (f indexedField) isInteger() bool { return integerBitsByType[f.typeName] > 0 }

// mapping holds what is true of every readable index of the source.
type mapping struct {
	fieldByPath map[string]indexedField
	// dateByPath holds the time fields that are dates in the cluster.
	dateByPath map[string]*dateField
	// computedPaths holds the members that an index computes, and need not have in _source.
	computedPaths map[string]bool
	// constants holds the value of each constant_keyword, by index name and path.
	constants map[[2]string]json.RawMessage
	// nullValues holds the null_value of each date in the same way.
	nullValues map[[2]string]json.RawMessage
	// mayBeMappedLate holds the paths that some index may have accepted in documents before it mapped them.
	mayBeMappedLate map[string]bool
	// pathsWithoutPositions lists the paths that some index cannot search for a phrase.
	pathsWithoutPositions []string
	// isUnchanged is the result of verifyUnchangedMappings. It is false in a result of getMapping.
	isUnchanged     bool
	mayHavePipeline bool
	// pipelineFilters holds the request processors that every search runs.
	pipelineFilters []object
	unreadable      unreadableIndexes
	// indexNames lists the readable indexes that had a mapping.
	indexNames  []string
	uuidByIndex map[string]string
	// topLevelNames lists the mapped members of a document.
	topLevelNames []string
	// maxResultWindow is the greatest size of a search that every index allows.
	maxResultWindow int
	// sortPath is the field whose doc values hold the ids.
	sortPath string
	// integerIDBits is the width of the ids, or zero if they are keywords.
	integerIDBits int
	compareIDs    func(left, right string) int
	loadTime      time.Time
}

func (m *mapping) hasIntegerID() bool { return m.integerIDBits > 0 }

// KeepWarm holds connections open and reloads the mapping before it expires, so that no page waits for either.
func (c *connector) KeepWarm(ctx context.Context) {
	go httpsource.KeepWarm(ctx, c.client, c.indexURL)
	for {
		// The next request that needs a result meets the same failure, and reports it.
		if m, err := c.reloadMapping(ctx); err == nil {
			_, _ = c.loadVerifiedMapping(ctx, m)
			c.prepareInlineCheck(ctx, m)
			_ = c.verifyMembership(ctx)
		}
		if sleep.For(ctx, mappingRefreshInterval) != nil {
			return
		}
	}
}

func (c *connector) getMapping(ctx context.Context) (*mapping, error) {
	if cached := c.mapping.Load(); cached != nil && time.Since(cached.loadTime) < maxMappingAge {
		return cached, nil
	}
	return c.reloadMapping(ctx)
}

// reloadMapping is this connector's login: a profile counts it as time to connect, and a new node is not ready before it ends.
func (c *connector) reloadMapping(ctx context.Context) (*mapping, error) {
	defer profile.FromContext(ctx).StartConnect().End()
	defer network.TrackDial()()
	monitor := new(source.GetMonitor(ctx))
	c.mappingWaiters.Store(monitor, nil)
	defer c.mappingWaiters.Delete(monitor)
	results := c.mappingLoads.DoChan("", func() (any, error) {
		// The load is shared, so it must not end with its first caller.
		ctx, cancel := c.newLoadContext(ctx)
		defer cancel()
		var indexByName map[string]indexDescription
		if err := c.fetchDocument(ctx, c.getIndexURL("", mappingParameters), &indexByName); err != nil && ctx.Err() != nil {
			return nil, httpsource.NewTimeoutError()
		} else if err != nil {
			return nil, err
		}
		loaded, err := c.buildMapping(indexByName)
		if err == nil {
			if err = c.loadPipelineFilters(ctx, loaded, indexByName); err != nil {
				loaded = nil
			}
		}
		c.mapping.Store(loaded)
		return loaded, err
	})
	select {
	case result := <-results:
		loaded, _ := result.Val.(*mapping)
		return loaded, result.Err
	case <-ctx.Done():
		return nil, httpsource.ClassifyTransportError(ctx.Err())
	}
}

func (c *connector) buildMapping(indexByName map[string]indexDescription) (*mapping, error) {
	unreadable := c.findUnreadableIndexes(indexByName)
	maps.DeleteFunc(indexByName, func(name string, _ indexDescription) bool { return unreadable.causeByName[name] != "" })
	indexes := slices.Collect(maps.Values(indexByName))
	if len(indexes) == 0 {
		return nil, source.Errorf(api.SourceInvalidResponse, "no index matches %q", c.options.Index)
	}
	m := &mapping{
		fieldByPath: map[string]indexedField{}, dateByPath: map[string]*dateField{}, computedPaths: map[string]bool{},
		constants: map[[2]string]json.RawMessage{}, sortPath: c.options.IDField, compareIDs: strings.Compare, loadTime: time.Now(),
	}
	m.unreadable = unreadable
	m.mayHavePipeline = c.mayHavePipeline(indexes)
	m.mayBeMappedLate = map[string]bool{}
	m.nullValues = map[[2]string]json.RawMessage{}
	m.indexNames = slices.DeleteFunc(slices.Sorted(maps.Keys(indexByName)), func(name string) bool { return indexByName[name].isEmpty() })
	m.maxResultWindow = maxResultWindow
	m.uuidByIndex = map[string]string{}
	for name, index := range indexByName {
		m.uuidByIndex[name] = index.Settings.Index.UUID
		m.maxResultWindow = min(m.maxResultWindow, cmp.Or(index.Settings.Index.MaxResultWindow, maxResultWindow))
		m.topLevelNames = slices.AppendSeq(m.topLevelNames, maps.Keys(index.Mappings.Properties))
	}
	slices.Sort(m.topLevelNames)
	m.topLevelNames = slices.Compact(m.topLevelNames)
	for _, member := range c.members {
		if slices.ContainsFunc(indexes, func(index indexDescription) bool { return index.isComputed(member.path) }) {
			m.computedPaths[member.path] = true
			for name, index := range indexByName {
				if found, _ := index.findProperty(member.path); found.Value != nil {
					m.constants[[2]string{name, member.path}] = found.Value
				}
			}
			continue
		}
		m.fieldByPath[member.path] = describeCommonField(indexes, member.path)
		m.mayBeMappedLate[member.path] = slices.ContainsFunc(indexes, func(index indexDescription) bool { return index.hasDynamicSetting(member.path) })
		for _, index := range indexes {
			m.pathsWithoutPositions = append(m.pathsWithoutPositions, index.listPathsWithoutPositions(member.path)...)
		}
		if member.fieldType == query.Time {
			m.dateByPath[member.path] = describeDate(indexes, member.path)
			for name, index := range indexByName {
				if found, _ := index.findProperty(member.path); found.NullValue != nil {
					m.nullValues[[2]string{name, member.path}] = found.NullValue
				}
			}
		}
		if !m.needsSource(member) {
			continue
		}
		for _, index := range indexes {
			if cause := index.explainAbsence(member.path); cause != "" {
				return nil, source.Errorf(api.SourceInvalidResponse, "the values of %q are not in _source, because it is %s", member.path, cause)
			}
		}
	}
	switch id := describeCommonField(indexes, c.options.IDField); {
	case id.isInteger():
		m.integerIDBits = integerBitsByType[id.typeName]
		m.compareIDs = record.CompareIDs
	case c.capabilities.OrdersTiesByID:
		return nil, source.Errorf(api.SourceInvalidResponse, "ordered_by needs an id_field of the same integer type in every index")
	case id.keywordPath != "":
		m.sortPath = id.keywordPath
	case c.options.IDField != "_id" && id.typeName != "keyword":
		return nil, source.Errorf(api.SourceInvalidResponse,
			"id_field %q is not a keyword or an integer of the same type in every index", c.options.IDField)
	}
	return m, nil
}

// describeCommonField merges what the indexes say of path. An index that lacks the path may still have it in its
// documents, so its type is kept for sorting, but no query is safe. Indexes that disagree give the zero value.
func describeCommonField(indexes []indexDescription, path string) indexedField {
	var common indexedField
	isUniform := true
	for _, index := range indexes {
		switch field := index.describeField(path); {
		case field.typeName == "":
			// A new index without documents has no dynamic fields yet, and will get those of the others.
			isUniform = isUniform && index.isEmpty()
		case common.typeName == "":
			common = field
		case field.typeName != common.typeName:
			return indexedField{}
		case field != common:
			isUniform = false
		}
	}
	if !isUniform {
		return indexedField{typeName: common.typeName}
	}
	return common
}

func (d indexDescription) isEmpty() bool {
	return len(d.Mappings.Properties) == 0 && d.Mappings.Dynamic == nil && !isFalse(d.Mappings.Enabled)
}

func isFalse(flag *bool) bool { return flag != nil && !*flag }

// splitPath returns the name of each property on the way to path. Under disable_objects or subobjects, a name can have dots.
func (p property) splitPath(path string) []string {
	if _, isMapped := p.Properties[path]; isMapped {
		return []string{path}
	}
	for index := strings.LastIndexByte(path, '.'); index >= 0; index = strings.LastIndexByte(path[:index], '.') {
		if child, isMapped := p.Properties[path[:index]]; isMapped {
			return append([]string{path[:index]}, child.splitPath(path[index+1:])...)
		}
	}
	return strings.Split(path, ".")
}

// findProperty returns the mapping of path, and the path of the innermost nested object that holds it, or "".
func (d indexDescription) findProperty(path string) (found property, nestedPath string) {
	found = d.Mappings
	names := found.splitPath(path)
	for depth, name := range names {
		if found.Type == "nested" {
			nestedPath = strings.Join(names[:depth], ".")
		}
		if isFalse(found.Enabled) {
			return property{}, ""
		}
		found = found.Properties[name]
	}
	return found, nestedPath
}

func (d indexDescription) describeField(path string) indexedField {
	current, nestedPath := d.findProperty(path)
	if nestedPath != "" {
		return indexedField{}
	}
	field := indexedField{typeName: current.Type, isSearchable: !isFalse(current.Index)}
	d.addRepresentation(&field, path, current)
	for _, name := range slices.Sorted(maps.Keys(current.Fields)) {
		d.addRepresentation(&field, path+"."+name, current.Fields[name])
	}
	return field
}

// getIgnoreAbove returns the length above which the values of keyword are not indexed. A field's own setting overrides
// that of the index.
func (d indexDescription) getIgnoreAbove(keyword property) (length int, isBounded bool) {
	settings := d.Settings.Index
	length, err := strconv.Atoi(settings.Mapping.IgnoreAbove.String())
	switch {
	case keyword.IgnoreAbove != nil:
		return *keyword.IgnoreAbove, true
	case err != nil && settings.Mode == "logsdb":
		return logsIgnoreAbove, true
	default:
		return length, err == nil
	}
}

func (d indexDescription) addRepresentation(field *indexedField, path string, p property) {
	customAnalyzers := d.Settings.Index.Analysis.Analyzer
	hasStandardAnalyzer := customAnalyzers["standard"] == nil &&
		(p.Analyzer == "standard" || (p.Analyzer == "" && customAnalyzers["default"] == nil))
	switch {
	case isFalse(p.Index):
	case p.Type == "keyword" && p.Normalizer == "" && field.keywordPath == "":
		if length, isBounded := d.getIgnoreAbove(p); length > 0 || !isBounded {
			field.keywordPath = path
			field.ignoreAbove = length
		}
	case p.Type == "text" && hasStandardAnalyzer && field.textPath == "":
		field.textPath = path
	}
}
