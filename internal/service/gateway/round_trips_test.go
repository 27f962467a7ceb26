package gateway_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine"
	"github.com/fedsearch/fedsearch/internal/engine/catalog"
	"github.com/fedsearch/fedsearch/internal/engine/plan"
	"github.com/fedsearch/fedsearch/internal/sim/federation"
	"github.com/fedsearch/fedsearch/internal/sim/link"
	"github.com/fedsearch/fedsearch/internal/sim/scenario"
	"github.com/fedsearch/fedsearch/internal/sim/simsource"
)

// unevenSites is a random federation behind gateways, without delays and quotas.
type unevenSites struct {
	sources    []federation.Source
	simulators []*simsource.Server
	sites      []*testSite
	node       *engine.Engine
}

func startUnevenSites(b testing.TB, seed uint64, textPushdown string, sourceCount, siteCount int) *unevenSites {
	defaults := federation.Settings{
		"service_time": "0s", "tail_fraction": 0, "latency_step": "0s", "requests_per_second": 0, "http2": false,
		"field_pushdown": map[string]string{"text": textPushdown}, "engine": map[string]any{"limits": nil, "hedging": "off"},
	}
	resolved, err := (&federation.Spec{Preset: federation.PresetRandom, Seed: seed, SourceCount: sourceCount, Defaults: defaults}).Resolve()
	require.NoError(b, err)
	started := &unevenSites{sources: resolved.Sources}
	var entries []string
	for members := range slices.Chunk(resolved.Sources, sourceCount/siteCount) {
		var directEntries []string
		for index := range members {
			members[index].Name = formatSourceName(len(started.simulators))
			simulator, err := simsource.New(&members[index])
			require.NoError(b, err)
			listener := listen(b, link.Settings{Off: true})
			serveSource(b, simulator, listener, "")
			entry, err := yaml.Marshal(members[index].BuildEngineEntry(listener.Addr().String()))
			require.NoError(b, err)
			started.simulators, directEntries = append(started.simulators, simulator), append(directEntries, string(entry))
		}
		added := startSite(b, 1, directEntries...)
		started.sites, entries = append(started.sites, added), append(entries, added.entries...)
	}
	options, profileByName := newEngineOptions(b, entries...), map[string]*plan.Profile{}
	for _, each := range options.Sources {
		profileByName[each.Name] = plan.NewProfile(each.Connector)
	}
	options.Catalog, err = (*catalog.Catalog)(nil).Update(profileByName)
	require.NoError(b, err)
	started.node, err = engine.New(options)
	require.NoError(b, err)
	return started
}

// pageCosts sums the costs of some pages. secondCount and fourthCount count those that sent a site at least so many requests.
type pageCosts struct{ pageCount, secondCount, fourthCount, requestCount, rowCount float64 }

// readPage adds the costs of request to costs.
func (u *unevenSites) readPage(b testing.TB, request api.SearchRequest, costs *pageCosts) (nextToken string) {
	addCounters := func(sign float64) {
		for _, simulator := range u.simulators {
			counters := simulator.GetCounters()
			costs.requestCount += sign * float64(counters.Requests)
			costs.rowCount += sign * float64(counters.Rows)
		}
	}
	addCounters(-1)
	page, maxRequestCount := searchSites(b, u.node, u.sites, request)
	page.Release()
	addCounters(1)
	if costs.pageCount++; maxRequestCount > 1 {
		costs.secondCount++
	}
	if maxRequestCount > 3 {
		costs.fourthCount++
	}
	return page.NextPageToken
}

func TestNoPageOfATimeOrderAsksAClusterOfSources(t *testing.T) {
	skipIfShort(t)
	const pageCount, maxRequestCount = 12, 75
	started := startUnevenSites(t, 4, "exact", 500, 20)
	for _, text := range []string{"custodian:alice", "otter"} {
		request := api.SearchRequest{Query: text, Order: api.OrderNewest}
		for pageNumber := 1; pageNumber <= pageCount; pageNumber++ {
			page, requestCount := searchSites(t, started.node, started.sites, request)
			assert.EqualValues(t, 1, requestCount, "site requests for page %d of %s", pageNumber, text)
			if pageNumber > 1 {
				assert.LessOrEqual(t, page.SourceRequestCount, maxRequestCount, "sources asked for page %d of %s", pageNumber, text)
			}
			request = api.SearchRequest{PageToken: page.NextPageToken}
			page.Release()
		}
	}
}

// BenchmarkSecondSiteRequests counts the pages that take a second round trip, on the searches of workloads/sites.yaml.
func BenchmarkSecondSiteRequests(b *testing.B) {
	const seedCount, searchCount, pageCount = 4, 25, 8
	for _, textPushdown := range []string{"exact", "none"} {
		for _, order := range []api.Order{api.OrderInterleave, api.OrderNewest} {
			b.Run(fmt.Sprintf("text=%s/%s", textPushdown, order), func(b *testing.B) {
				var costs [2]pageCosts
				for seed := range uint64(seedCount) {
					started := startUnevenSites(b, seed+1, textPushdown, 60, 10)
					for _, search := range scenario.DrawSearches(seed+1, started.sources, order)[:searchCount] {
						request := api.SearchRequest{Query: search.Query, Sources: search.Sources, Order: order, PageSize: &search.PageSize}
						for index := 0; index < pageCount && (index == 0 || request.PageToken != ""); index++ {
							request = api.SearchRequest{PageToken: started.readPage(b, request, &costs[min(index, 1)])}
						}
					}
				}
				for index, name := range []string{"first", "next"} {
					b.ReportMetric(100*costs[index].secondCount/costs[index].pageCount, name+"-second-%")
					b.ReportMetric(100*costs[index].fourthCount/costs[index].pageCount, name+"-fourth-%")
					b.ReportMetric(costs[index].requestCount/costs[index].pageCount, name+"-requests")
					b.ReportMetric(costs[index].rowCount/costs[index].pageCount, name+"-rows")
				}
				b.ReportMetric(0, "ns/op")
			})
		}
	}
}
