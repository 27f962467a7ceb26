package plan

import (
	"slices"

	"github.com/fedsearch/fedsearch/internal/query"
)

// FilterEstimate adds up the memory that splitQuery takes for some sources.
type FilterEstimate struct {
	query *query.Query
	known []estimatedSplit
	// ByteCount includes the query itself, and SplitCount counts the sources that share no filter with an earlier one.
	ByteCount  int64
	SplitCount int
}

type estimatedSplit struct {
	sourceKey string
	schema    query.Schema
}

// NewFilterEstimate returns the estimate of parsed for no source.
func NewFilterEstimate(parsed *query.Query) *FilterEstimate {
	return &FilterEstimate{query: parsed, ByteCount: parsed.EstimateBytes()}
}

// AddSource adds a source in which the query reads the fields of schema.
func (e *FilterEstimate) AddSource(name string, schema query.Schema) {
	added := estimatedSplit{e.query.GetSourceKey(name), schema}
	if !slices.ContainsFunc(e.known, func(known estimatedSplit) bool {
		return known.sourceKey == added.sourceKey && slices.Equal(known.schema, schema)
	}) {
		e.known = append(e.known, added)
		e.ByteCount += e.query.EstimateBoundBytes(schema)
		e.SplitCount++
	}
}
