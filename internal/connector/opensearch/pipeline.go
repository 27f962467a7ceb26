package opensearch

import "slices"

// The default search pipeline of an index can remove hits from a reply, which then passes for the last one. A search that defines an
// empty pipeline of its own does not run the default.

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

// disablePipeline changes and returns search, which is the body of a search.
func (m *mapping) disablePipeline(search object) object {
	if m.mayHavePipeline {
		search["search_pipeline"] = object{}
	}
	return search
}
