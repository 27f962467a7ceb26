package rest

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine"
	"github.com/fedsearch/fedsearch/internal/engine/token"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
)

func generateMailbox() []document {
	return generateRuns(rand.New(rand.NewPCG(1, 1)), slices.Repeat([]int{1}, 12)...)
}

// restartingConnector stands for a fleet: after restart, a connector that has read nothing serves the requests.
type restartingConnector struct {
	*partitionedConnector
	current atomic.Pointer[partitionedConnector]
}

func openRestartingConnector(t *testing.T, address string) *restartingConnector {
	opened := &restartingConnector{partitionedConnector: openConnector(t, address, companyEntry).(*partitionedConnector)}
	opened.restart()
	return opened
}

func (r *restartingConnector) restart() { r.current.Store(newPartitionedConnector(r.base)) }

func (r *restartingConnector) FetchPage(ctx context.Context, request source.PageRequest, yield func(*source.Row) error) (source.Cursor, error) {
	return r.current.Load().FetchPage(ctx, request, yield)
}

// walkWithRefusal walks over three mailboxes, of which those of refusedUsers are refused during the page at refusedIndex.
func walkWithRefusal(t *testing.T, openEngine engineOpener, request api.SearchRequest, refusedIndex int, refusedUsers ...string) (result walk, missingIDs []string) {
	tenant := startCompany(t, map[string][]document{"alice": generateMailbox(), "licensed": generateMailbox(), "shared": generateMailbox()})
	opened, allIDs, pageIndex := openRestartingConnector(t, tenant.url), tenant.listRowIDs(), 0
	preparePage := func([]string) {
		tenant.applyChange(func() {
			for _, user := range refusedUsers {
				tenant.messagesByUser[user] = generateMailbox()
				if pageIndex == refusedIndex {
					tenant.messagesByUser[user] = nil
				}
			}
		})
		opened.restart()
		pageIndex++
	}
	preparePage(nil)
	request.PageSize = new(5)
	result = walkEngine(t, openEngine(opened), request, preparePage)
	return result, slices.DeleteFunc(allIDs, func(id string) bool { return slices.Contains(result.ids, id) })
}

func TestMailboxThatIsRefusedDuringOnePageHasARow(t *testing.T) {
	t.Parallel()
	forEachRoute(t, func(t *testing.T, openEngine engineOpener) {
		for _, order := range engineOrders {
			for _, user := range []string{"licensed", "shared"} {
				for refusedIndex := range 7 {
					result, missingIDs := walkWithRefusal(t, openEngine, api.SearchRequest{Query: "time>2020-01-01", Order: order}, refusedIndex, user)
					require.NoError(t, result.err)
					result.requireNoSilentFault(t, nil)
					if len(missingIDs) > 0 {
						assert.Contains(t, slices.Concat(result.ids, result.markedIDs), user+":unsearchable", "%s, page %d", order, refusedIndex)
					}
				}
			}
		}
	})
}

func TestSeveralMailboxesThatAreRefusedDuringOnePageHaveARow(t *testing.T) {
	forEachRoute(t, func(t *testing.T, openEngine engineOpener) {
		for _, order := range []api.Order{api.OrderOldest, api.OrderNewest} {
			request := api.SearchRequest{Query: "custodian:alice OR custodian:licensed OR custodian:shared", Order: order}
			result, _ := walkWithRefusal(t, openEngine, request, 1, "licensed", "shared")
			require.NoError(t, result.err)
			assert.Contains(t, result.markedIDs, "unsearchable", order)
		}
	})
}

func TestRefusalOfAMailboxThatWasJustServedFailsTheReply(t *testing.T) {
	for _, order := range append(timeOrders, source.OrderSource) {
		tenant := startCompany(t, map[string][]document{"shared": generateMailbox()})
		opened, request := openConnector(t, tenant.url, companyEntry), source.PageRequest{Order: order, Limit: 5}
		first, next, err := fetchRows(t, opened, request)
		require.NoError(t, err)
		tenant.messagesByUser["shared"] = nil
		restarted, err := walkRows(t, opened, request)
		require.NoError(t, err)
		assert.Equal(t, []string{"shared:unsearchable"}, listIDs(restarted))
		request.Cursor = next
		_, _, err = fetchRows(t, opened, request)
		requireFailure(t, err, api.SourceUnreachable, "refuses a mailbox that it served")
		tenant.messagesByUser["shared"] = generateMailbox()
		remaining, err := walkRows(t, opened, request)
		require.NoError(t, err)
		assert.ElementsMatch(t, tenant.listRowIDs(), listIDs(append(first, remaining...)))
	}
}

func TestNewMailboxIsSearchedAtOnce(t *testing.T) {
	t.Parallel()
	tenant := startCompany(t, map[string][]document{"alice": generateMailbox()})
	openWithListing := func() source.Connector {
		opened := openConnector(t, tenant.url, companyEntry)
		conformance.SearchIDs(t, opened, "*")
		return opened
	}
	first, second, third := openWithListing(), openWithListing(), openWithListing()
	tenant.messagesByUser["bob"] = generateMailbox()
	conformance.CheckWalks(t, first, api.SearchRequest{Query: "*"}, tenant.listRowIDs())

	rows, next, err := fetchRows(t, first, source.PageRequest{Order: source.OrderOldest, Limit: 3})
	require.NoError(t, err)
	remaining, err := walkRows(t, second, source.PageRequest{Order: source.OrderOldest, Cursor: next})
	require.NoError(t, err)
	assert.ElementsMatch(t, tenant.listRowIDs(), listIDs(append(rows, remaining...)), "a walk that goes on at a node with an older listing")
	_, err = fetchRecordJSON(t, third, "bob:1")
	require.NoError(t, err)
}

func TestSharedMailboxThatIsRefusedWheneverItIsAskedHasARow(t *testing.T) {
	forEachRoute(t, func(t *testing.T, openEngine engineOpener) {
		for refusedIndex := range 7 {
			result, missingIDs := walkWithRefusal(t, openEngine, api.SearchRequest{Query: "*"}, refusedIndex, "shared")
			if len(missingIDs) > 0 {
				assert.Contains(t, slices.Concat(result.ids, result.markedIDs), "shared:unsearchable")
			}
		}
	})
}

func TestBookmarkSurvivesAListThatShrinksToOneMailbox(t *testing.T) {
	knownbug.Run(t, string(api.SourceReconfigured), func(t *testing.T) {
		tenant := startCompany(t, map[string][]document{"alice": generateMailbox(), "bob": {}})
		key := token.GenerateKey()
		node := newEngine(t, key, sourceEntry{tenant.url, "preset: graph_mail\nvariables: {mailbox: 'alice@example.com, bob@example.com'}\n"})
		first, err := node.Search(t.Context(), engine.Caller{}, &api.SearchRequest{Query: "*", PageSize: new(5)})
		require.NoError(t, err)
		defer first.Release()
		node = newEngine(t, key, sourceEntry{tenant.url, presetEntries["graph_mail"]})
		result := walkEngine(t, node, api.SearchRequest{PageToken: first.NextPageToken}, nil)
		require.NoError(t, result.err)
		assert.Len(t, result.ids, 7)
	})
}

func TestWithheldMailboxEndsNewestWithATimeBoundAndAStartTime(t *testing.T) {
	t.Parallel()
	tenant := startCompany(t, map[string][]document{"alice": generateMailbox(), "licensed": nil})
	request := api.SearchRequest{Query: "time>2020-01-01", Order: api.OrderNewest, StartTime: "2100-01-01T00:00:00Z"}
	conformance.CheckWalks(t, openConnector(t, tenant.url, companyEntry), request, append(tenant.listRowIDs(), "licensed:unsearchable"))
}

func TestMailboxThatIsRefusedDuringOneRangeLosesNoMessage(t *testing.T) {
	t.Parallel()
	checkRefusalDuringOneRange(t, "licensed")
	checkRefusalDuringOneRange(t, "shared")
}

func checkRefusalDuringOneRange(t *testing.T, user string) {
	forEachRoute(t, func(t *testing.T, openEngine engineOpener) {
		for order, startTime := range map[api.Order]string{api.OrderOldest: "2020-01-01T00:00:00Z", api.OrderNewest: "2100-01-01T00:00:00Z"} {
			tenant := startCompany(t, map[string][]document{"alice": generateMailbox(), user: generateMailbox()})
			opened := openRestartingConnector(t, tenant.url)
			node := openEngine(opened)
			first, err := node.Search(t.Context(), engine.Caller{}, &api.SearchRequest{Query: "*", Order: order, StartTime: startTime, PageSize: new(5)})
			require.NoError(t, err)
			var firstIDs []string
			for _, row := range first.Rows {
				firstIDs = append(firstIDs, strings.Clone(row.ID))
			}
			request := api.SearchRequest{PageToken: first.NextPageToken}
			first.Release()
			resumeWith := func(messages []document) walk {
				tenant.applyChange(func() { tenant.messagesByUser[user], tenant.messagesByUser["guest"] = messages, nil })
				opened.restart()
				return walkEngine(t, node, request, nil)
			}
			refused := resumeWith(nil)
			require.Error(t, refused.err)
			assert.Regexp(t, "source_changed|source_reconfigured", refused.err.Error())
			assert.Empty(t, refused.ids)
			resumed := resumeWith(generateMailbox())
			require.NoError(t, resumed.err)
			assert.ElementsMatch(t, tenant.listRowIDs(), append(firstIDs, resumed.ids...))
		}
	})
}

func TestCompanyWalkAlternatesCursorsAndRangesThroughGateways(t *testing.T) {
	t.Parallel()
	tenant := startCompany(t, map[string][]document{"alice": generateMailbox(), "licensed": nil})
	opened := openConnector(t, tenant.url, companyEntry)
	rangeBound := newTimeBound(query.OpGreaterOrEqual, time.Unix(1_600_000_000, 0))
	rangeBound.IsRangeBound, rangeBound.Value = true, rangeBound.Time.UTC().Format(time.RFC3339)
	filters := []query.Filter{{}, query.NewFilter(*rangeBound), {}}
	for gatewayCount := range 3 {
		for startIndex := range 2 {
			var pinned source.StreamFormat
			for _, filter := range filters[startIndex:] {
				var actual source.StreamFormat
				_, _, err := fetchRows(t, opened, source.PageRequest{Order: source.OrderOldest, Limit: 5, Filter: filter, StreamFormat: pinned, ReplyStreamFormat: &actual})
				require.NoError(t, cmp.Or(err, pinned.CheckReply(actual)), "%d gateways", gatewayCount)
				pinned = actual
			}
		}
		opened = conformance.StartGateway(t, opened).OpenConnector(t)
	}
}

func TestListOfMailboxesIsVerified(t *testing.T) {
	forEachRoute(t, func(t *testing.T, openEngine engineOpener) {
		tenant := startCompany(t, map[string][]document{"alice": generateMailbox(), "bob": generateMailbox()})
		flags := listUnverifiedFlags(t, openEngine(openConnector(t, tenant.url, companyEntry)), api.SearchRequest{Query: "*", PageSize: new(5)})
		assert.Greater(t, len(flags), 2)
		assert.NotContains(t, flags, true)
	})
}
