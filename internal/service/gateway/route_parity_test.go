package gateway_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine"
	"github.com/fedsearch/fedsearch/internal/engine/site"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/testutil/paritycorpus"
)

// searchOutcome is all that a client learns about a query.
type searchOutcome struct {
	Problem                        string
	Rows, ExportedRows, Unverified []string
	Notices                        []api.SourceFailure
	ExportedUnread                 api.UnreadRows
	Count, TermReport              countOutcome
}

type countOutcome struct {
	BySource, ByMonth map[string]int64
	Unread            api.UnreadRows
	ByTerm            string
}

func observeCount(t *testing.T, node *engine.Engine, request api.SearchRequest) (outcome countOutcome) {
	require.NoError(t, node.Count(t.Context(), engine.Caller{}, &request, func(report *engine.CountReport) error {
		outcome = countOutcome{report.CountsBySource, report.CountsByMonth, report.UnreadRows, formatJSON(t, report.TermCounts)}
		return nil
	}), request.Query)
	return outcome
}

// observeSearch reads request as pages, export, count and term report, and checks each bookmark and each exact number of hits.
func observeSearch(t *testing.T, node *engine.Engine, request api.SearchRequest, terms []string) (outcome searchOutcome) {
	first, err := node.Search(t.Context(), engine.Caller{}, new(request))
	if err != nil {
		require.ErrorContains(t, err, "no selected source can match")
		return searchOutcome{Problem: "no source"}
	}
	defer first.Release()
	outcome.Notices = first.Notices
	assert.Equal(t, listRows(first), listRows(fetchPage(t, node, api.SearchRequest{PageToken: first.PageToken})), request.Query)
	outcome.Rows, outcome.Unverified, err = readRemainingRows(t, node, request)
	require.NoError(t, err, request.Query)
	require.NoError(t, node.Export(t.Context(), engine.Caller{}, new(request), func(page *engine.Page) error {
		outcome.ExportedRows = append(outcome.ExportedRows, listRows(page)...)
		outcome.ExportedUnread.Add(page.UnreadRows)
		return nil
	}))
	assert.ElementsMatch(t, outcome.Rows, outcome.ExportedRows, request.Query)
	outcome.Count = observeCount(t, node, request)
	explained, err := node.Explain(t.Context(), engine.Caller{}, &api.ExplainRequest{SearchRequest: request, Count: true})
	require.NoError(t, err)
	defer explained.Release()
	for _, described := range explained.Sources {
		assert.Nil(t, described.Failure, request.Query)
		if hits := described.Hits; hits != nil && hits.Exact {
			assert.Equal(t, outcome.Count.BySource[described.Source], hits.Count, "the hits of %s", request.Query)
		}
	}
	request.Terms = terms
	outcome.TermReport = observeCount(t, node, request)
	return outcome
}

// sortBySource removes the interleave, which differs with a catalog, and keeps the order of each source.
func (o searchOutcome) sortBySource() searchOutcome {
	compareSources := func(left, right string) int { return cmp.Compare(left[:1], right[:1]) }
	o.Rows = slices.SortedStableFunc(slices.Values(o.Rows), compareSources)
	o.ExportedRows = slices.SortedStableFunc(slices.Values(o.ExportedRows), compareSources)
	return o
}

func TestEveryRouteGivesTheSameAnswers(t *testing.T) {
	t.Parallel()
	mail, files := serveCorpus(t), serveCorpusFiles(t)
	// These are added to the node's entry, and so reach a gateway with each request.
	fileOverlay := entrySettings{"constants.team": "legal", "aliases.content": "text"}
	mailOverlay := fileOverlay.merge(entrySettings{"aliases.sender": "owner", "participants": []string{"owner"}})
	for index, test := range []struct {
		name           string
		entry, overlay entrySettings
		terms          []string
	}{
		{"no pushdown", mail, mailOverlay, paritycorpus.MailTerms},
		{"exact pushdown", mail.merge(entrySettings{
			"fields.from.pushdown": "exact", "fields.subject.pushdown": "exact", "fields.time.pushdown": "exact", "max_page_size": 4,
		}), mailOverlay, paritycorpus.MailTerms},
		{"inexact pushdown", mail.merge(entrySettings{
			"fields.owner.pushdown": "inexact", "fields.text.pushdown": "inexact", "fields.subject.markup": false, "cursor_type": "offset",
			"fields.time.pushdown": "inexact", "null_keys": "none",
		}), mailOverlay, paritycorpus.MailTerms},
		{"files", files, fileOverlay, paritycorpus.FileTerms},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			direct, overlay := test.entry.merge(test.overlay).formatYAML(t), test.overlay.formatYAML(t)
			printed := startGateway(t, "source_timeout: 1m", test.entry.formatYAML(t)).entry
			entryByRoute := map[string]string{
				"gateway": printed + overlay, "nested": startGateway(t, "source_timeout: 1m", printed).entry + overlay,
				"overlay at the outer gateway": startGateway(t, "source_timeout: 1m", printed+overlay).entry,
			}
			reference, nodeByRoute := newEngine(t, direct, direct), map[string]*engine.Engine{}
			for route, entry := range entryByRoute {
				nodeByRoute[route] = newEngine(t, entry, entry)
			}
			catalogReference, _ := newFrontierEngine(t, direct, nil)
			catalogNode, _ := newFrontierEngine(t, entryByRoute["gateway"], nil)
			random := rand.New(rand.NewPCG(uint64(index), 0))
			var running sync.WaitGroup // Counts and exports mostly wait for site.SharedLinger.
			defer running.Wait()
			for number := range len(test.terms) + 12 {
				text := paritycorpus.GenerateQuery(random, test.terms, 3)
				if number < len(test.terms) {
					text = test.terms[number]
				}
				if testing.Short() && number%4 != index {
					continue
				}
				request := api.SearchRequest{Query: paritycorpus.DefinePeople(text), PageSize: new(25)}
				if test.entry["sortable"] != nil {
					request.Order = allOrders[random.IntN(len(allOrders))]
				}
				terms := []string{paritycorpus.DefinePeople(paritycorpus.GenerateQuery(random, test.terms, 1)), "kickback", paritycorpus.DefinePeople(paritycorpus.GenerateQuery(random, test.terms, 1))}
				running.Go(func() {
					t.Run(fmt.Sprint(text, " in ", request.Order), func(t *testing.T) {
						expected := observeSearch(t, reference, request, terms)
						for route, node := range nodeByRoute {
							assert.Equal(t, expected, observeSearch(t, node, request, terms), route)
						}
						if number%5 == 0 && !testing.Short() {
							request.Query = paritycorpus.DefinePeople("source:(a OR b) (" + text + ")")
							actual := observeSearch(t, catalogReference, request, terms)
							assert.Equal(t, expected.sortBySource().Rows, actual.sortBySource().Rows, "catalog")
							assert.Equal(t, actual, observeSearch(t, catalogNode, request, terms), "gateway with a catalog")
						}
					})
				})
			}
		})
	}
}

// The gateway's sample reaches the end of such a source, so its number of hits is exact, and says nothing about unread rows.
func TestCountOfAFilteredSourceIsNotTakenFromItsHits(t *testing.T) {
	t.Parallel()
	entry := serveCorpus(t).merge(entrySettings{"max_page_size": 2, "fields.time.pushdown": "exact"}).formatYAML(t)
	remote := startSite(t, 1, entry)
	node, request := newEngine(t, remote.entries...), api.SearchRequest{Query: "NOT kickback"}
	expected := observeCount(t, newEngine(t, entry), request)
	require.Greater(t, expected.BySource["a"], int64(16))
	recorder := remote.recordRequests()
	assert.Equal(t, expected, observeCount(t, node, request))
	isCount := func(request *site.Request) bool { return request.Streams[0].CountMode != 0 }
	counts := slices.DeleteFunc(recorder(), func(request *site.Request) bool { return !isCount(request) })
	assert.Len(t, counts, 1, "only the length of the stream is asked for")
}

func TestRequestHoldsALongQueryOnce(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	settings := serveCorpus(t).merge(entrySettings{"fields.amount.pushdown": "exact"})
	for index := range 20 {
		settings[fmt.Sprintf("fields.note%d.type", index)] = "text"
	}
	entry := settings.formatYAML(t)
	remote := startSite(t, 1, entry, entry, entry)
	request := api.SearchRequest{Query: "sample:90% amount<4", Terms: []string{"wire W/5 transfer"}}
	for index := range 700 {
		request.Terms = append(request.Terms, fmt.Sprintf("left%d W/5 right%d", index, index))
	}
	recorder := remote.recordRequests()
	assert.Equal(t, observeCount(t, newEngine(t, entry, entry, entry), request), observeCount(t, newEngine(t, remote.entries...), request))
	for _, sent := range recorder() {
		assert.Less(t, len(site.AppendRequest(nil, sent)), 2*len(strings.Join(request.Terms, "")))
	}
}

func TestMalformedQueryIsNamedWithoutItsText(t *testing.T) {
	body := encodeSiteRequest("mail", 1, func(request *site.Request) {
		request.Queries, request.Filters[0].QueryNumber = []query.Serialized{{Grammar: query.Grammar2, Text: "(secret"}}, 1
	})
	reply := serveSiteRequest(t.Context(), startGateway(t, "", serveCorpus(t).formatYAML(t)), []byte(body))
	assert.Contains(t, string(reply), "not valid in grammar 2")
	assert.NotContains(t, string(reply), "secret")
}
