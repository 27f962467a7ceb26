package engine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
)

func TestStoredSearchOfFileContentSaysThatTheExtractionHasChanged(t *testing.T) {
	sources := newTestSources(2, 200, func(int, *testSource) {})
	sources[1].capabilities.FileLimit = &source.FileLimit{SettingName: "max_file_bytes", MaxBytes: 100, FieldNames: []string{"tag"}}
	node := newTestEngine(t, sources)
	listNotices := func(queryText, sourceName string, revision source.RuleRevision) []api.SourceFailure {
		walk := requireOpened(t, node, api.SearchRequest{Query: queryText, Sources: []string{sourceName}})
		walk.token.Plan.RuleRevision = revision
		return walk.listNotices()
	}
	notices := listNotices("tag:true", sources[1].name, source.RuleRevisionFormat6)
	require.Len(t, notices, 1)
	require.Contains(t, notices[0].Detail, "catch-up")
	require.Empty(t, listNotices("tag:true", sources[1].name, source.RuleRevisionCurrent))
	require.Empty(t, listNotices("tag:true", sources[0].name, source.RuleRevisionFormat6))
	require.Empty(t, listNotices("*", sources[1].name, source.RuleRevisionFormat6))
}
