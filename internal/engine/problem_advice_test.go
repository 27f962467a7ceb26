package engine

import (
	"context"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
)

func TestSourceFailureAdvisesARemedyThatAQueryAccepts(t *testing.T) {
	problem := newSourceProblem([]api.SourceFailure{{Source: "mail", Code: api.SourceTimeout}})
	assert.Contains(t, problem.Detail, "by sources with query")
	assert.Contains(t, problem.Detail, "by drop_sources with page_token")
}

func TestPreviousPageAndRecordAreNotAdvisedToAllowIncomplete(t *testing.T) {
	listed := newListSource(pushedTimeField)
	listed.capabilities.OrdersTiesByID = true
	listed.rows = []string{formatTimedRow(1, 1), formatTimedRow(2, 2), formatTimedRow(3, 3)}
	node := newListEngine(t, listed)
	first := requirePage(t, node, api.SearchRequest{Query: "*", Order: api.OrderOldest, PageSize: new(1)})
	second := requirePage(t, node, api.SearchRequest{PageToken: first.NextPageToken})
	failing := newEngineOf(t, []*Source{newEngineSource(first.Rows[0].Source, malformedReplySource{listed}, false)}, 512<<20)

	_, pageErr := search(t, failing, api.SearchRequest{PageToken: second.PreviousPageToken})
	recordErr := failing.FetchRecord(t.Context(), Caller{}, api.RecordReference{Source: first.Rows[0].Source, ID: "1"}, func(*api.Row) error { return nil })
	for _, err := range []error{pageErr, recordErr} {
		requireProblem(t, err, api.CodeSourceFailed, "injected")
		assert.NotContains(t, err.Error(), "allow_incomplete")
	}
}

type malformedReplySource struct{ *listSource }

func (malformedReplySource) FetchPage(context.Context, source.PageRequest, func(*source.Row) error) (source.Cursor, error) {
	return source.Cursor{}, source.Errorf(api.SourceInvalidResponse, "injected")
}
