package rest

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/engine"
	"github.com/fedsearch/fedsearch/internal/engine/limiter"
	"github.com/fedsearch/fedsearch/internal/engine/token"
	"github.com/fedsearch/fedsearch/internal/scheduler"
	"github.com/fedsearch/fedsearch/internal/source"
)

// sourceEntry is the address and the YAML of a source.
type sourceEntry struct{ address, yaml string }

// sequentialConnector has read_mode: sequential in its capabilities, as package registry gives it.
type sequentialConnector struct{ source.Connector }

func (c sequentialConnector) Unwrap() source.Connector { return c.Connector }

func (c sequentialConnector) Capabilities() source.Capabilities {
	capabilities := c.Connector.Capabilities()
	capabilities.ReadsSequentially = true
	return capabilities
}

func applyReadMode(opened source.Connector) source.Connector {
	if getBase(opened).readMode == config.ReadModeSequential {
		return sequentialConnector{opened}
	}
	return opened
}

// newEngine returns an engine over entries, which it names s00, s01 and so on.
func newEngine(t *testing.T, key string, entries ...sourceEntry) *engine.Engine {
	keys, err := token.ParseKeyRing([]byte(key))
	require.NoError(t, err)
	options := engine.Options{Keys: keys, Limiter: limiter.New(256<<20, prometheus.NewRegistry())}
	for index, entry := range entries {
		options.Sources = append(options.Sources, &engine.Source{
			Name: fmt.Sprintf("s%02d", index), Type: "rest", Connector: applyReadMode(openConnector(t, entry.address, entry.yaml)),
			Policy: scheduler.New(parseSettings(t, entry.address, entry.yaml+"hedging: off"), source.Environment{Timeout: time.Minute}, scheduler.NewMetrics(nil)),
		})
	}
	created, err := engine.New(options)
	require.NoError(t, err)
	return created
}

// walk is the result of paging through an engine.
type walk struct {
	// ids holds the ids of the rows of source s00, without those marked may_repeat, which are in markedIDs.
	ids, markedIDs []string
	err            error
}

// walkEngine pages to the end or to the first error. afterPage may be nil.
func walkEngine(t *testing.T, node *engine.Engine, request api.SearchRequest, afterPage func(ids []string)) walk {
	var result walk
	for range 2000 {
		page, err := node.Search(t.Context(), engine.Caller{}, &request)
		if result.err = err; err != nil {
			return result
		}
		var decoded api.Page
		require.NoError(t, json.Unmarshal(page.AppendJSON(nil), &decoded))
		page.Release()
		for _, row := range decoded.Rows {
			if row.Source == "s00" && row.MayRepeat {
				result.markedIDs = append(result.markedIDs, row.ID)
			} else if row.Source == "s00" {
				result.ids = append(result.ids, row.ID)
			}
		}
		if request = (api.SearchRequest{PageToken: decoded.NextPageToken}); request.PageToken == "" {
			return result
		}
		if afterPage != nil {
			afterPage(result.ids)
		}
	}
	t.Fatal("the walk did not end within 2,000 pages")
	return result
}

// requireNoSilentFault checks that no unmarked row repeats, and that a walk that ends has every row of expected.
func (w walk) requireNoSilentFault(t *testing.T, expected []string) {
	t.Helper()
	require.Len(t, slices.Compact(slices.Sorted(slices.Values(w.ids))), len(w.ids), "a row repeats without may_repeat")
	if w.err == nil {
		delivered := slices.Concat(w.ids, w.markedIDs)
		require.Empty(t, slices.DeleteFunc(slices.Clone(expected), func(id string) bool { return slices.Contains(delivered, id) }), "skipped rows")
	}
}

// listAPI serves rows by every paging type that the engine verifies. Its cursors are offsets.
type listAPI struct {
	rows []object
	// beforeReply, if set, may change rows. getNext, if set, replaces the offset of the next page.
	beforeReply func(offset int)
	getNext     func(offset int) int
}

func (a *listAPI) serve(_ http.ResponseWriter, request *http.Request) any {
	limit := readInteger(request, "limit")
	offset := readInteger(request, "offset") + readInteger(request, "cursor") + readInteger(request, "start") + max(readInteger(request, "page")-1, 0)*limit
	if a.beforeReply != nil {
		a.beforeReply(offset)
	}
	reply, next := object{"rows": sliceWindow(a.rows, offset, limit), "total": len(a.rows)}, offset+limit
	if a.getNext != nil {
		next = a.getNext(next)
	}
	if next < len(a.rows) {
		reply["next"], reply["link"] = strconv.Itoa(next), fmt.Sprint("/?start=", next)
	}
	return reply
}

const listEntry = "max_page_size: 20\nfields: {rank: {type: number}}\n"

var verifiedPagings = map[string]string{"cursor": cursorPaging, "link": linkPaging, "offset": offsetPaging, "page": pagePaging}

// forEachListEntry runs test for each of pagingTypes, with and without a total, and with and without ordering.
func forEachListEntry(t *testing.T, pagingTypes, ordering string, test func(t *testing.T, entry string, isOrdered bool)) {
	t.Parallel()
	for pagingType := range strings.FieldsSeq(pagingTypes) {
		for name, response := range map[string]string{"plain": plainResponse, "total": totalResponse} {
			for _, orderedBy := range []string{"", ordering} {
				t.Run(pagingType+"/"+name+"/"+orderedBy, func(t *testing.T) {
					t.Parallel()
					test(t, verifiedPagings[pagingType]+response+listEntry+fmt.Sprintf("ordered_by: %q\n", orderedBy), orderedBy != "")
				})
			}
		}
	}
}

func TestEngineRefusesACycleOfThreePagesAmongSixtySources(t *testing.T) {
	forEachListEntry(t, "cursor link", "id", func(t *testing.T, entry string, _ bool) {
		cycling := &listAPI{rows: listRange(1, 300), getNext: func(offset int) int { return map[bool]int{true: 40, false: offset}[offset == 100] }}
		healthy := sourceEntry{startAPI(t, (&listAPI{rows: listRange(1, 200)}).serve).url, entry}
		entries := append([]sourceEntry{{startAPI(t, cycling.serve).url, entry}}, slices.Repeat([]sourceEntry{healthy}, 59)...)
		result := walkEngine(t, newEngine(t, token.GenerateKey(), entries...), api.SearchRequest{Query: "*", PageSize: new(500)}, nil)
		require.ErrorContains(t, result.err, string(api.SourceCursorLoop))
		result.requireNoSilentFault(t, nil)
	})
}

func TestEngineWithDeletionsBetweenTwoRequests(t *testing.T) {
	forEachListEntry(t, "page offset link", "id", func(t *testing.T, entry string, isOrdered bool) {
		for _, deletedCount := range []int{1, 7, 30} {
			mock := &listAPI{rows: listRange(1, 200)}
			mock.beforeReply = func(offset int) {
				if offset >= 55 && len(mock.rows) == 200 {
					mock.rows = mock.rows[deletedCount:]
				}
			}
			node := newEngine(t, token.GenerateKey(), sourceEntry{startAPI(t, mock.serve).url, entry})
			result := walkEngine(t, node, api.SearchRequest{Query: "*", PageSize: new(90)}, nil)
			result.requireNoSilentFault(t, formatIDs(listRange(deletedCount+1, 200)))
			if isOrdered {
				require.NoError(t, result.err, "%d rows deleted", deletedCount)
			}
		}
	})
}

func TestEngineResumesAnOrderedSourceAfterRetention(t *testing.T) {
	forEachListEntry(t, "page offset link cursor", "id", func(t *testing.T, entry string, isOrdered bool) {
		for _, deleted := range [][2]int{{0, 200}, {299, 300}, {250, 320}} {
			mock := &listAPI{rows: listRange(1, 600)}
			server := startAPI(t, mock.serve)
			result := walkEngine(t, newEngine(t, token.GenerateKey(), sourceEntry{server.url, entry}), api.SearchRequest{Query: "*"}, func(ids []string) {
				server.mutex.Lock()
				defer server.mutex.Unlock()
				if len(ids) == 300 && len(mock.rows) == 600 {
					mock.rows = slices.Delete(mock.rows, deleted[0], deleted[1])
				}
			})
			result.requireNoSilentFault(t, formatIDs(mock.rows))
			if isOrdered {
				require.NoError(t, result.err, "rows %v deleted", deleted)
			}
		}
	})
}

func TestEngineRefusesACursorThatStopsBeforeTheTotal(t *testing.T) {
	mock := &listAPI{rows: listRange(1, 170), getNext: func(offset int) int { return map[bool]int{true: 170, false: offset}[offset == 100] }}
	node := newEngine(t, token.GenerateKey(), sourceEntry{startAPI(t, mock.serve).url, cursorPaging + totalResponse + listEntry})
	require.ErrorContains(t, walkEngine(t, node, api.SearchRequest{Query: "*"}, nil).err, "result cap")
}

func TestEnginePagesByTimeThroughReorderedAndDeletedTies(t *testing.T) {
	forEachEndRule(t, func(t *testing.T, mock *timeAPI, random *rand.Rand) {
		for _, order := range []api.Order{api.OrderInterleave, api.OrderOldest, api.OrderNewest} {
			mock.documents, mock.shuffle = generateRuns(random, 1, 30, 2, 1, 45, 9, 9, 9, 1), rand.New(rand.NewPCG(1, 1))
			expected, server := listNumbers(mock.documents), startAPI(t, mock.serve)
			node := newEngine(t, token.GenerateKey(), sourceEntry{server.url, mock.formatEntry(60)})
			result := walkEngine(t, node, api.SearchRequest{Query: "*", Order: order, PageSize: new(7)}, func(ids []string) {
				server.mutex.Lock()
				defer server.mutex.Unlock()
				mock.documents = filterDocuments(mock.documents, func(entry document) bool { return formatNumber(entry) != ids[len(ids)-1] })
			})
			require.NoError(t, result.err, order)
			assert.ElementsMatch(t, expected, result.ids, order)
		}
	})
}

// startBookmarkSources starts the sources of testdata/bookmarks_v1.json, whose data must not change.
func startBookmarkSources(t *testing.T) map[string]sourceEntry {
	random := rand.New(rand.NewPCG(9, 9))
	documents, subsecondDocuments := generateRuns(random, 1, 1, 5, 1, 70, 3, 20, 1), generateDocuments(random, 90, 12)
	byTime, hiding := &timeAPI{end: endTotal, maxLimit: 100, documents: documents}, &hiddenRowsAPI{beforeReply: func(int) {}}
	for id := 1; id < 60_000; id++ {
		if id%1000 < 30 {
			hiding.ids = append(hiding.ids, id)
		}
	}
	listAddress := startAPI(t, (&listAPI{rows: listRange(1, 90)}).serve).url
	entries := map[string]sourceEntry{
		"time":       {startAPI(t, byTime.serve).url, byTime.formatEntry(30)},
		"keyset":     {startTimeKeysetAPI(t, &subsecondDocuments).url, timeKeysetEntry},
		"graph_mail": {startGraph(t, &documents).url, presetEntries["graph_mail"]},
		"servicenow": {startAPI(t, hiding.serve).url, presetEntries["servicenow"] + "max_page_size: 20\n"},
	}
	for pagingType, paging := range verifiedPagings {
		entries[pagingType] = sourceEntry{listAddress, paging + totalResponse + listEntry}
	}
	return entries
}

// storedBookmarks holds tokens of format 1, each with the ids that followed it when it was issued.
type storedBookmarks struct {
	Key       string
	Bookmarks []struct{ Source, Token, IDs string }
}

func TestBookmarksOfFormat1KeepTheirRows(t *testing.T) {
	t.Parallel()
	content, err := os.ReadFile("testdata/bookmarks_v1.json")
	require.NoError(t, err)
	var stored storedBookmarks
	require.NoError(t, json.Unmarshal(content, &stored))
	require.NotEmpty(t, stored.Bookmarks)
	entries := startBookmarkSources(t)
	for index, bookmark := range stored.Bookmarks {
		result := walkEngine(t, newEngine(t, stored.Key, entries[bookmark.Source]), api.SearchRequest{PageToken: bookmark.Token}, nil)
		require.NoError(t, result.err, "bookmark %d of %s", index, bookmark.Source)
		for rowIndex, id := range result.ids {
			result.ids[rowIndex] = strings.TrimLeft(id, "0")
		}
		assert.Equal(t, bookmark.IDs, strings.Join(result.ids, " "), "bookmark %d of %s", index, bookmark.Source)
	}
}

// Both releases read this source without ranges, in its order source. A new walk reads it in the order oldest.
func TestStoredTokensOfASourceThatIsNowSeekableKeepTheirOrder(t *testing.T) {
	content, err := os.ReadFile("testdata/unordered_tokens.json")
	require.NoError(t, err)
	var stored struct {
		Key    string
		Tokens map[string]string
	}
	require.NoError(t, json.Unmarshal(content, &stored))
	require.Len(t, stored.Tokens, 2)
	mock := newUniversalAPI("1", 45)
	node := newEngine(t, stored.Key, sourceEntry{startAPI(t, mock.serve).url, strings.Replace(formatSeekableEntry(10), "source: asc", "source: desc", 1)})
	assert.Equal(t, walk{ids: mock.formatIDs()}, walkEngine(t, node, api.SearchRequest{Query: "*"}, nil))
	expected := mock.formatIDs()[:45-17]
	slices.Reverse(expected)
	for format, pageToken := range stored.Tokens {
		assert.Equal(t, walk{ids: expected}, walkEngine(t, node, api.SearchRequest{PageToken: pageToken}, nil), format)
	}
}
