package engine

import (
	"io"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/base/heartbeat"
	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/scheduler"
	"github.com/fedsearch/fedsearch/internal/source"
)

func TestSlowExportSavesItsPositionAsTimePasses(t *testing.T) {
	for _, order := range []api.Order{api.OrderInterleave, api.OrderNewest} {
		synctest.Test(t, func(t *testing.T) {
			var sources []*testSource
			for _, name := range []string{"chat", "mail"} {
				slow := newTestSource(name, 20_000, func(index int) bool { return index%100 == 0 })
				slow.setPushdown(query.PushdownNone)
				slow.latency = func() time.Duration { return time.Second }
				sources = append(sources, slow)
			}
			node, request := newTestEngine(t, sources), api.SearchRequest{Query: matchQuery, Order: order}
			expected := requireWalk(t, node, request)
			var actual []string
			// Each stream is cut after its third checkpoint.
			for err := io.ErrClosedPipe; err != nil; {
				lastPageTime, pageCount := time.Now(), 0
				err = node.Export(t.Context(), Caller{}, new(request), func(page *Page) error {
					assert.Less(t, time.Since(lastPageTime), heartbeat.Interval)
					actual = append(actual, listRowNames(page.Rows)...)
					request, lastPageTime = api.SearchRequest{PageToken: page.NextPageToken}, time.Now()
					if pageCount++; pageCount == 3 && page.NextPageToken != "" {
						return io.ErrClosedPipe
					}
					return nil
				})
				require.False(t, t.Failed())
				require.Contains(t, []error{nil, io.ErrClosedPipe}, err)
			}
			assert.Equal(t, expected, actual)
		})
	}
}

func TestExportAndCountSendHeartbeatsWhileTheyWaitForAQuota(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mail := newTestSource("mail", 550, matchAll)
		settings := &config.Source{Name: mail.name, Hedging: config.HedgingOff}
		settings.Limits.RequestsPerSecond = 0.005
		limited := &Source{Name: mail.name, Connector: mail, Policy: scheduler.New(settings, source.Environment{FleetSize: 1, Timeout: time.Hour}, testMetrics)}
		node, request := newEngineOf(t, []*Source{limited}, 512<<20), &api.SearchRequest{Query: "*"}
		lastLineTime := time.Now()
		checkSilence := func() {
			assert.LessOrEqual(t, time.Since(lastLineTime), heartbeat.Interval)
			lastLineTime = time.Now()
		}
		var names, namesBeforeHeartbeat []string
		var checkpoint string
		require.NoError(t, node.Export(t.Context(), Caller{}, request, func(page *Page) error {
			checkSilence()
			names = append(names, listRowNames(page.Rows)...)
			if page.IsHeartbeat {
				checkpoint, namesBeforeHeartbeat = page.NextPageToken, slices.Clone(names)
			}
			return nil
		}))
		assert.Equal(t, mail.listRowNames(), names)
		assert.Equal(t, names, append(namesBeforeHeartbeat, requireWalk(t, newTestEngine(t, []*testSource{mail}), api.SearchRequest{PageToken: checkpoint})...))
		require.NoError(t, node.Count(t.Context(), Caller{}, request, func(*CountReport) error { checkSilence(); return nil }))
	})
}

func TestExportEndsOnceAnUnsortableSourceIsDropped(t *testing.T) {
	files, mail := newTestSource("files", 3, matchAll), newTestSource("mail", 30, matchAll)
	files.capabilities.Sortable = false
	node := newTestEngine(t, []*testSource{files, mail})
	var names []string
	var last Page
	runExport := func(request api.SearchRequest) error {
		names = nil
		return node.Export(t.Context(), Caller{}, &request, func(page *Page) error {
			names, last = append(names, listRowNames(page.Rows)...), *page
			return nil
		})
	}
	requireSourceFailure(t, runExport(api.SearchRequest{Query: "*", Order: api.OrderOldest, AllowIncomplete: true}), "files", api.SourceUnsupportedOrder)
	assert.Equal(t, mail.listRowNames(), names)
	require.NoError(t, runExport(api.SearchRequest{PageToken: last.NextPageToken, DropSources: []string{"files"}}))
	assert.Empty(t, names)

	require.NoError(t, runExport(api.SearchRequest{Query: "*", Order: api.OrderOldest, DropSources: []string{"files"}}))
	assert.Equal(t, mail.listRowNames(), names)
	require.Len(t, last.ExportedSources, 2)
	assert.Equal(t, []api.SourceStatus{api.StatusDropped, api.StatusExhausted}, []api.SourceStatus{last.ExportedSources[0].Status, last.ExportedSources[1].Status})

	require.ErrorContains(t, runExport(api.SearchRequest{Query: "*", Order: api.OrderOldest, DropSources: []string{"mail"}}), "invalid_request")
}

func TestExportKeepsASourceThatEndedBeforeItsGrantWasRevoked(t *testing.T) {
	node := newTestEngine(t, []*testSource{newTestSource("chat", 3, matchAll), newTestSource("mail", 200, matchAll)})
	request := &api.SearchRequest{PageToken: requirePage(t, node, api.SearchRequest{Query: "*"}).NextPageToken, DropSources: []string{"chat"}}
	var described []api.ExportedSource
	require.NoError(t, node.Export(t.Context(), Caller{CanRead: func(name string) bool { return name == "mail" }}, request, func(page *Page) error {
		described = page.ExportedSources
		return nil
	}))
	assert.Equal(t, api.StatusExhausted, described[0].Status)
	assert.Len(t, described, 2, "the summary must have one entry for each source")
}

func TestExportNeverReadsASourceWhoseGrantWasRevoked(t *testing.T) {
	caller := Caller{CanRead: func(name string) bool { return name == "mail" }}
	for _, order := range []api.Order{api.OrderInterleave, api.OrderOldest} {
		node := newTestEngine(t, []*testSource{newTestSource("chat", 3, matchAll), newTestSource("mail", exportPageSize+20, matchAll)})
		request, chatRowCount := api.SearchRequest{Query: "*", Order: order, PageSize: new(1)}, 0
		var described api.ExportedSource
		for range 10 {
			page := requirePage(t, node, request)
			request = api.SearchRequest{PageToken: page.NextPageToken}
			if page.Rows[0].Source == "chat" {
				chatRowCount++
			}
			require.ErrorContains(t, node.Export(t.Context(), caller, &request, nil), "forbidden")
			// The second stream resumes from a checkpoint of the first.
			resumed := api.SearchRequest{PageToken: request.PageToken, DropSources: []string{"chat"}}
			for range 2 {
				require.NoError(t, node.Export(t.Context(), caller, new(resumed), func(page *Page) error {
					assert.False(t, slices.ContainsFunc(page.Rows, func(row api.Row) bool { return row.Source == "chat" }))
					if page.NextPageToken == "" {
						described = page.ExportedSources[0]
					} else {
						resumed.PageToken = page.NextPageToken
					}
					return nil
				}))
				assert.True(t, chatRowCount == 3 || described.Status == api.StatusDropped)
				assert.Empty(t, described.Type+described.Scope+described.PushedFilter)
			}
		}
		assert.Equal(t, api.StatusExhausted, described.Status)
	}
}
