package opensearch

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"net/url"
	"slices"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
)

// The default search pipeline of an index can remove hits from a reply, which then passes for the last one. A search that defines a
// pipeline of its own does not run the default. That one keeps only the filters, with which the owner of an index hides documents.

const (
	// pipelineFilterPaths selects the settings that mayHavePipeline reads.
	pipelineFilterPaths = "*.settings.index.search.default_pipeline,*.settings.index.version.created"
	// minPipelineVersion is the index.version.created of OpenSearch 2.9, which introduced search pipelines. The versions of
	// Elasticsearch, which refuses one, lack the bit 27.
	minPipelineVersion = 1<<27 | 2_090_099
)

// mayHavePipeline reports whether one of indexes has a default search pipeline, or can receive one before the mapping is read again.
// The version of a serverless collection does not say which requests it accepts.
func (c *connector) mayHavePipeline(indexes []indexDescription) bool {
	isServerless := c.options.AWS != nil && c.options.AWS.Service == "aoss"
	return slices.ContainsFunc(indexes, func(index indexDescription) bool {
		settings := index.Settings.Index
		return settings.Search.DefaultPipeline != "" || settings.Version.Created >= minPipelineVersion && !isServerless
	})
}

// replacePipeline changes and returns search, which is the body of a search.
func (m *mapping) replacePipeline(search object) object {
	switch {
	case m.pipelineFilters != nil:
		search["search_pipeline"] = object{"request_processors": m.pipelineFilters}
	case m.mayHavePipeline:
		search["search_pipeline"] = object{}
	}
	return search
}

// loadPipelineFilters sets m.pipelineFilters. Each filter applies only to the indexes whose default pipeline has it.
func (c *connector) loadPipelineFilters(ctx context.Context, m *mapping, indexByName map[string]indexDescription) error {
	indexNamesByPipeline := map[string][]string{}
	for _, name := range slices.Sorted(maps.Keys(indexByName)) {
		if pipeline := indexByName[name].Settings.Index.Search.DefaultPipeline; pipeline != "" && pipeline != "_none" {
			indexNamesByPipeline[pipeline] = append(indexNamesByPipeline[pipeline], name)
		}
	}
	if len(indexNamesByPipeline) > 1 { // The cluster then runs none, so its own searches show every document.
		return nil
	}
	for pipeline := range indexNamesByPipeline {
		var definitionByName map[string]struct {
			Processors []struct {
				Filter *struct{ Query json.RawMessage } `json:"filter_query"`
			} `json:"request_processors"`
		}
		err := c.fetchDocument(ctx, c.clusterURL.JoinPath("_search", "pipeline", url.PathEscape(pipeline)), &definitionByName)
		if err != nil {
			err = c.requireUnfilteredPipeline(ctx, m, pipeline, err)
		}
		if err != nil {
			return err
		}
		otherIndexes := object{"bool": object{"must_not": object{"terms": object{"_index": indexNamesByPipeline[pipeline]}}}}
		for _, processor := range definitionByName[pipeline].Processors {
			if processor.Filter != nil {
				clause := object{"bool": object{"should": []any{otherIndexes, processor.Filter.Query}}}
				m.pipelineFilters = append(m.pipelineFilters, object{"filter_query": object{"query": clause}})
			}
		}
	}
	return nil
}

// requireUnfilteredPipeline fails if pipeline, whose definition could not be read because of readErr, hides a document.
// A global aggregation counts the documents that the query has excluded too.
func (c *connector) requireUnfilteredPipeline(ctx context.Context, m *mapping, pipeline string, readErr error) error {
	var reply struct {
		Hits         struct{ Total struct{ Value int64 } }
		Aggregations struct {
			All struct {
				Count int64 `json:"doc_count"`
			}
		}
	}
	search := object{"query": object{"match_all": object{}}, "size": 0, "track_total_hits": true, "aggs": object{"all": object{"global": object{}}}}
	err := c.fetchDocument(ctx, c.getSearchURL(m, "_search", searchParameters+"&search_pipeline="+url.QueryEscape(pipeline)), &reply, search)
	switch failure, isFailure := errors.AsType[*source.Error](readErr); {
	case err != nil || reply.Hits.Total.Value >= reply.Aggregations.All.Count:
		return err
	case isFailure:
		return source.Errorf(api.SourceInvalidResponse, "the default search pipeline %q hides documents, and its filter cannot be read: %s; "+
			"grant cluster:admin/search/pipeline/get", pipeline, failure.Detail)
	default:
		return readErr
	}
}
