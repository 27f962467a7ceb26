package rest

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
)

const listedEntry = "preset: graph_mail\nvariables: {mailbox: 'alice, bob, carol'}\n"

func startThreeMailboxes(t *testing.T) *company {
	return startCompany(t, map[string][]document{"alice": generateMailbox(), "bob": generateMailbox(), "carol": generateMailbox()})
}

func TestDeniedMailboxIsARowAndBlocksNoOther(t *testing.T) {
	t.Parallel()
	for _, entry := range []string{companyEntry, listedEntry} {
		tenant := startThreeMailboxes(t)
		opened := openConnector(t, tenant.url, entry)
		require.ElementsMatch(t, tenant.listRowIDs(), conformance.SearchIDs(t, opened, "*"))
		tenant.applyChange(func() { tenant.deniedUser = "bob" })
		servedIDs := slices.DeleteFunc(tenant.listRowIDs(), func(id string) bool { return strings.HasPrefix(id, "bob:") })
		for _, order := range engineOrders {
			conformance.CheckWalks(t, opened, api.SearchRequest{Query: "*", Order: order}, append(servedIDs, "bob:unsearchable"))
			conformance.CheckWalks(t, opened, api.SearchRequest{Query: "kickback", Order: order}, []string{"bob:unsearchable"})
		}
		text, err := fetchRecordJSON(t, opened, "bob:unsearchable")
		require.NoError(t, err)
		assert.Contains(t, text, "mailbox: access denied (HTTP status 403)")
	}
}

func TestMailboxThatIsDeniedDuringOnePageHasARow(t *testing.T) {
	t.Parallel()
	forEachRoute(t, func(t *testing.T, openEngine engineOpener) {
		for _, entry := range []string{companyEntry, listedEntry} {
			for _, order := range engineOrders {
				for deniedIndex := range 7 {
					tenant, pageIndex := startThreeMailboxes(t), 0
					preparePage := func([]string) {
						tenant.applyChange(func() { tenant.deniedUser = map[int]string{deniedIndex: "bob"}[pageIndex] })
						pageIndex++
					}
					preparePage(nil)
					request := api.SearchRequest{Query: "*", Order: order, PageSize: new(5)}
					result := walkEngine(t, openEngine(openConnector(t, tenant.url, entry)), request, preparePage)
					require.NoError(t, result.err, "%s, page %d", order, deniedIndex)
					hasRow := slices.Contains(slices.Concat(result.ids, result.markedIDs), "bob:unsearchable")
					result.requireNoSilentFault(t, slices.DeleteFunc(tenant.listRowIDs(), func(id string) bool {
						return hasRow && strings.HasPrefix(id, "bob:")
					}))
				}
			}
		}
	})
}

// meteredGraph answers each request for a list after 10 ms, and records the load on each mailbox.
type meteredGraph struct {
	mutex                   sync.Mutex
	activeCounts, maxCounts map[string]int
	sendTimes               []time.Time
}

func (g *meteredGraph) RoundTrip(request *http.Request) (*http.Response, error) {
	mailbox := strings.ToLower(strings.Split(request.URL.Path, "/")[3])
	g.mutex.Lock()
	g.activeCounts[mailbox]++
	g.maxCounts[mailbox], g.sendTimes = max(g.maxCounts[mailbox], g.activeCounts[mailbox]), append(g.sendTimes, time.Now())
	g.mutex.Unlock()
	time.Sleep(10 * time.Millisecond)
	g.mutex.Lock()
	g.activeCounts[mailbox]--
	g.mutex.Unlock()
	recorder := httptest.NewRecorder()
	err := json.NewEncoder(recorder).Encode(object{"value": []object{}})
	return recorder.Result(), err
}

// readConcurrently reads pageCount pages of each of entries, from 16 goroutines for each.
func readConcurrently(t *testing.T, fleetSize, pageCount int, entries ...string) *meteredGraph {
	graph := &meteredGraph{activeCounts: map[string]int{}, maxCounts: map[string]int{}}
	defer partitionLimiters.Range(func(key, _ any) bool { // A limiter must not outlive its fake clock.
		if key.(partitionLimiterKey).account == "graph.example" {
			partitionLimiters.Delete(key)
		}
		return true
	})
	var running sync.WaitGroup
	for _, entry := range entries {
		opened, err := Open(parseSettings(t, "https://graph.example", entry), source.Environment{FleetSize: fleetSize, Timeout: time.Minute})
		require.NoError(t, err)
		getClient(opened).Transport = graph
		var startedCount atomic.Int64
		for range 16 {
			running.Go(func() {
				for startedCount.Add(1) <= int64(pageCount) {
					_, err := opened.FetchPage(context.Background(), source.PageRequest{Order: source.OrderOldest, Limit: 5}, nil)
					assert.NoError(t, err)
				}
			})
		}
	}
	running.Wait()
	return graph
}

func TestMailboxConcurrencyHoldsForAllUsersAndSources(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const single = "preset: graph_mail\nvariables: {mailbox: Alice}\n"
		assert.Equal(t, map[string]int{"alice": 4, "bob": 4, "carol": 4}, readConcurrently(t, 1, 64, listedEntry, single).maxCounts)
		assert.Equal(t, map[string]int{"alice": 2}, readConcurrently(t, 2, 64, single).maxCounts, "the share of one of two nodes")
	})
}

func TestMailboxQuotaHoldsInEveryTenMinutes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const quota = 10_000
		sendTimes := readConcurrently(t, 1, quota+2000, presetEntries["graph_mail"]).sendTimes
		for index := quota; index < len(sendTimes); index++ {
			require.GreaterOrEqual(t, sendTimes[index].Sub(sendTimes[index-quota]), 10*time.Minute, "request %d", index)
		}
		assert.Less(t, sendTimes[quota].Sub(sendTimes[0]), 11*time.Minute)
	})
}

func TestOnlyASourceWithPartitionLimitsHasOneOwner(t *testing.T) {
	getKey := func(entry string) string {
		return openConnector(t, "https://records.example", entry).(source.AccountHolder).GetAccountKey()
	}
	assert.NotEmpty(t, getKey(presetEntries["graph_mail"]))
	assert.NotEqual(t, getKey(presetEntries["graph_mail"]), getKey("preset: graph_mail\nvariables: {mailbox: bob}"))
	assert.Equal(t, getKey(companyEntry), getKey(listedEntry))
	assert.Empty(t, getKey(presetEntries["jira"]))
}
