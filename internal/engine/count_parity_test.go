package engine

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/base/sleep"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// The tests in this file compare what a count says with what a search for the same query says.

func newTextSource(rows ...string) *listSource {
	listed := newListSource(query.Field{Name: "text", Type: query.Text})
	listed.capabilities.Schema = append(listed.capabilities.Schema,
		query.Field{Name: query.CustodianField, Type: query.Keyword}, query.Field{Name: query.UnsearchablePartsField, Type: query.Keyword})
	listed.rows = rows
	return listed
}

func requireLastCounts(t *testing.T, node *Engine, request api.SearchRequest) *api.Counts {
	t.Helper()
	lines, err := runCount(t, node, request, 0)
	require.NoError(t, err)
	return lines[len(lines)-1].Counts
}

func TestCountNamesWithheldRowsFromEveryCheckpoint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		refusing := newTextSource(`{"id":"folder","unsearchable_parts":["folder: refused"],"unsearched_fields":["text"]}`)
		for index := range 300 {
			refusing.rows = append(refusing.rows, fmt.Sprintf(`{"id":"%d","text":"kickback"}`, index))
		}
		delayed := &delayedConnector{refusing, time.Second}
		node := newEngineOf(t, []*Source{newEngineSource("a", delayed, false), newEngineSource("b", newTextSource(`{"id":"1","text":"kickback"}`), false)}, 512<<20)
		for _, request := range []api.SearchRequest{{Query: "kickback"}, {Query: "*", Terms: []string{"kickback", "zebra"}}} {
			lines, err := runCount(t, node, request, 0)
			require.NoError(t, err)
			require.NotEmpty(t, lines[len(lines)-2].WithheldCountsBySource)
			for _, line := range lines[:len(lines)-1] {
				counts := requireLastCounts(t, node, api.SearchRequest{PageToken: line.PageToken})
				assert.EqualValues(t, 302, counts.Count)
				assert.False(t, counts.Complete)
				assert.Equal(t, map[string]int64{"a": 1}, counts.WithheldCountsBySource)
				require.Len(t, counts.Notices, 1)
				assert.Equal(t, []any{"a", api.SourceWithheld}, []any{counts.Notices[0].Source, counts.Notices[0].Code})
				if request.Terms != nil {
					assert.Equal(t, []api.TermCount{
						{Term: "kickback", Count: 302, UniqueCount: 301, WithheldCount: 1}, {Term: "zebra", Count: 1, WithheldCount: 1},
					}, counts.CountsByTerm)
				}
			}
		}
		assert.True(t, requireLastCounts(t, node, api.SearchRequest{Query: "kickback", Sources: []string{"b"}}).Complete)
	})
}

func TestTermReportCountsAMailboxUnderOneName(t *testing.T) {
	node := newListEngine(t, newTextSource(`{"id":"1","text":"fee","custodian":["dana@north.example","dana"]}`, `{"id":"2","text":"fee","custodian":["lee","dana"]}`))
	counts := requireLastCounts(t, node, api.SearchRequest{Query: "*", Terms: []string{"fee"}})
	assert.Equal(t, map[string]int64{"dana@north.example": 1, "lee": 1, "dana": 1}, counts.CountsByCustodian)
}

func TestTermReportNamesTheSourcesThatATermSkips(t *testing.T) {
	newSubjectSource := func() *listSource { return newListSource(query.Field{Name: "subject", Type: query.Text}) }
	node := newListEngine(t, newTextSource(), newSubjectSource(), newSubjectSource(), newSubjectSource())
	for _, terms := range [][]string{{"custodian:dana", "text:fee custodian:lee source:a", "custodian:lee"}, {"custodian:dana", "fee", "custodian:lee"}} {
		counts := requireLastCounts(t, node, api.SearchRequest{Query: "NOT source:d", Terms: terms})
		assert.Equal(t, []api.SourceFailure{{
			Source: "b", Sources: []string{"b", "c"}, Code: api.SourceNoSuchField,
			Detail: `not searched for "custodian:dana", "custodian:lee", because it has no field "custodian"`,
		}}, counts.Notices)
	}
}

func TestSourceThatTheQueryExcludesIsNotCalledSearched(t *testing.T) {
	node := newListEngine(t, newTextSource(`{"id":"1","text":"fee"}`), newTextSource(`{"id":"1","text":"fee"}`))
	for _, queryText := range []string{"source:a fee", "NOT source:b", "source:a fee OR source:a other"} {
		request := api.SearchRequest{Query: queryText}
		counts := requireLastCounts(t, node, request)
		assert.Equal(t, map[string]int64{"a": 1}, counts.CountsBySource)
		assert.Equal(t, []int{1, 1}, []int{counts.SourceCount, requirePage(t, node, request).SourceCount})
		var exported []api.ExportedSource
		require.NoError(t, node.Export(t.Context(), Caller{}, &request, func(page *Page) error {
			exported = page.ExportedSources
			return nil
		}))
		assert.Equal(t, []any{true, false, api.StatusExcluded}, []any{exported[0].Searched, exported[1].Searched, exported[1].Status})
	}
}

// delayedConnector answers after delay.
type delayedConnector struct {
	*listSource
	delay time.Duration
}

func (c *delayedConnector) FetchPage(ctx context.Context, request source.PageRequest, yield func(*source.Row) error) (source.Cursor, error) {
	if err := sleep.For(ctx, c.delay); err != nil {
		return source.Cursor{}, err
	}
	return c.listSource.FetchPage(ctx, request, yield)
}
