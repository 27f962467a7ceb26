package rest

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
)

var timeOrders = []source.Order{source.OrderOldest, source.OrderNewest}

// timeAPI pages by time, with the habits that its fields select.
type timeAPI struct {
	documents []document
	// end is the value of paging.end.
	end      string
	maxLimit int
	// shuffle, if set, reorders the ties of each reply.
	shuffle *rand.Rand
	// beforeReply, if set, may change documents.
	beforeReply func(request *http.Request)
}

func (a *timeAPI) serve(_ http.ResponseWriter, request *http.Request) any {
	if a.beforeReply != nil {
		a.beforeReply(request)
	}
	from, to := int64(readInteger(request, "from")), int64(readInteger(request, "to"))
	matches := filterDocuments(a.documents, func(entry document) bool { return entry.Time.Unix() >= from && (to == 0 || entry.Time.Unix() <= to) })
	if a.shuffle != nil {
		a.shuffle.Shuffle(len(matches), func(left, right int) { matches[left], matches[right] = matches[right], matches[left] })
	}
	offset := readInteger(request, "offset")
	window := sliceWindow(sortByTime(matches, request.FormValue("sort") == "desc"), offset, min(readInteger(request, "limit"), a.maxLimit))
	reply := object{"total": len(matches), "rows": mapSlice(window, func(entry document) object {
		if entry.Title == "unreadable" {
			return object{"id": entry.Number, "time": "0000-00-00"}
		}
		return object{"id": entry.Number, "time": entry.Time.Format(time.RFC3339)}
	})}
	if offset+len(window) < len(matches) {
		reply["next"] = offset + len(window)
	}
	return reply
}

func (a *timeAPI) open(t *testing.T, maxPageSize int) source.Connector {
	return openConnector(t, startAPI(t, a.serve).url, a.formatEntry(maxPageSize))
}

func (a *timeAPI) formatEntry(maxPageSize int) string {
	return fmt.Sprintf(`
max_page_size: %d
request: {query: {limit: "{limit}", offset: "{offset}", sort: "{order}", from: "{time.from}", to: "{time.to}"}}
paging: {type: time, next: next, end: %s}
orders: {oldest: asc, newest: desc}
filter: {time_format: unix}
response: {rows: rows, total: total}
fields: {time: {type: time, pushdown: inexact}}
`, maxPageSize, a.end)
}

// generateRuns returns runs of ties with the given lengths, one second apart. The ids are unrelated to the order.
func generateRuns(random *rand.Rand, lengths ...int) []document {
	var documents []document
	for index, length := range lengths {
		for range length {
			documents = append(documents, document{Time: time.Unix(1_700_000_000+int64(index), 0)})
		}
	}
	for index, number := range random.Perm(len(documents)) {
		documents[index].Number = number + 1
	}
	return documents
}

func forEachEndRule(t *testing.T, test func(t *testing.T, mock *timeAPI, random *rand.Rand)) {
	t.Parallel()
	for _, end := range []string{endEmptyPage, endNoNext, endTotal} {
		t.Run(end, func(t *testing.T) {
			t.Parallel()
			test(t, &timeAPI{end: end, maxLimit: 1000}, rand.New(rand.NewPCG(7, xxh3.HashString(end))))
		})
	}
}

func TestTimePagingEndsAndKeepsTheOrderOfTheAPI(t *testing.T) {
	forEachEndRule(t, func(t *testing.T, mock *timeAPI, random *rand.Rand) {
		for _, sizes := range [][2]int{{100, 100}, {10, 10}, {30, 7}, {5, 1}, {1, 1}} {
			mock.maxLimit = sizes[1]
			opened := mock.open(t, sizes[0])
			for _, lengths := range [][]int{{}, {1}, {1, 1, 1}, {3}, {10}, {1, 9, 11, 1}, {2, 2, 2, 2, 2, 2, 2}, {70, 1, 35}} {
				mock.documents = generateRuns(random, lengths...)
				for _, order := range timeOrders {
					request := source.PageRequest{Order: order, Limit: 1 + random.IntN(opened.Capabilities().MaxPageSize)}
					rows, err := walkRows(t, opened, request)
					require.NoError(t, err, "%v %v %s", sizes, lengths, order)
					require.Equal(t, listNumbers(sortByTime(mock.documents, order == source.OrderNewest)), listIDs(rows), "%v %v", sizes, lengths)
				}
			}
		}
	})
}

// resumeAfterChange reads rowCount rows, applies change to the ids of those and of the others, and checks that the
// remainder is exactly the unread rows that are left.
func resumeAfterChange(t *testing.T, opened source.Connector, mock *timeAPI, order source.Order, rowCount int, change func(read, unread []string) (deleted []string)) {
	t.Helper()
	original, err := walkRows(t, opened, source.PageRequest{Order: order})
	require.NoError(t, err)
	require.ElementsMatch(t, listNumbers(mock.documents), listIDs(original))
	read, unread := listIDs(original[:rowCount]), listIDs(original[rowCount:])
	deleted := change(read, unread)
	mock.documents = filterDocuments(mock.documents, func(entry document) bool { return !slices.Contains(deleted, strconv.Itoa(entry.Number)) })
	remaining, err := walkRows(t, opened, source.PageRequest{Order: order, Cursor: original[rowCount-1].cursor, Limit: 9})
	require.NoError(t, err, "%s after %d rows", order, rowCount)
	require.ElementsMatch(t, slices.DeleteFunc(unread, func(id string) bool { return slices.Contains(deleted, id) }), listIDs(remaining))
}

func TestShortRunsSurviveReorderingAndAnyDeletion(t *testing.T) {
	forEachEndRule(t, func(t *testing.T, mock *timeAPI, random *rand.Rand) {
		mock.shuffle = random
		opened := mock.open(t, 60)
		for index := range 40 {
			mock.documents = generateRuns(random, 1+random.IntN(maxTieSetSize), 1, 2, 1+random.IntN(maxTieSetSize), 1+random.IntN(9))
			resumeAfterChange(t, opened, mock, timeOrders[index%2], 1+random.IntN(len(mock.documents)), func(read, unread []string) []string {
				isKept := func(string) bool { return random.IntN(3) > 0 }
				return append(slices.DeleteFunc(slices.Concat(read, unread), isKept), read[len(read)-1])
			})
		}
	})
}

func TestLongRunsSurviveDeletions(t *testing.T) {
	forEachEndRule(t, func(t *testing.T, mock *timeAPI, random *rand.Rand) {
		opened := mock.open(t, 20)
		for _, change := range []func(read, unread []string) []string{
			func(read, _ []string) []string { return read[len(read)-1:] },
			func(read, _ []string) []string { return read },
			func(read, _ []string) []string { return read[:len(read)-1] },
			func(_, unread []string) []string { return unread[:min(len(unread), 1)] },
		} {
			for index, rowCount := range []int{2, 3, 50, 77, 119, 120, 121, 122} {
				mock.documents = generateRuns(random, 1, 120, 1)
				resumeAfterChange(t, opened, mock, timeOrders[index%2], rowCount, change)
			}
		}
	})
}

func TestLongRunInNoOrderIsRefused(t *testing.T) {
	random := rand.New(rand.NewPCG(8, 9))
	mock := &timeAPI{end: endTotal, maxLimit: 100, shuffle: random, documents: generateRuns(random, 400)}
	_, err := walkRows(t, mock.open(t, 100), source.PageRequest{Limit: 50})
	requireFailure(t, err, api.SourceChanged, "add the id to orders")
}

func TestLongRunCostsOneRequestForEachPage(t *testing.T) {
	requestCount := 0
	mock := &timeAPI{end: endTotal, maxLimit: 100, beforeReply: func(*http.Request) { requestCount++ }}
	mock.documents = generateRuns(rand.New(rand.NewPCG(1, 1)), 2000)
	rows, err := walkRows(t, mock.open(t, 100), source.PageRequest{Limit: 50})
	require.NoError(t, err)
	assert.Len(t, rows, 2000)
	assert.LessOrEqual(t, requestCount, 2000/50+1)
}

func TestDeletionBetweenAdjacentPagesIsNoticed(t *testing.T) {
	mock := &timeAPI{end: endEmptyPage, maxLimit: 2, documents: generateRuns(rand.New(rand.NewPCG(1, 1)), 3)}
	mock.beforeReply = func(request *http.Request) {
		if readInteger(request, "offset") == 2 && len(mock.documents) == 3 {
			mock.documents = mock.documents[1:]
		}
	}
	opened := mock.open(t, 20)
	_, err := walkRows(t, opened, source.PageRequest{})
	requireFailure(t, err, api.SourceInvalidResponse, "rows moved")
	rows, err := walkRows(t, opened, source.PageRequest{})
	require.NoError(t, err)
	assert.Equal(t, listNumbers(mock.documents), listIDs(rows))
}

func TestTimePagingRejectsAnIgnoredOffset(t *testing.T) {
	mock := startConstantAPI(t, http.StatusOK, `{"rows": [{"id": 1, "time": "2024-03-01T00:00:00Z"}]}`)
	_, err := walkRows(t, openConnector(t, mock.url, (&timeAPI{end: endEmptyPage}).formatEntry(10)), source.PageRequest{})
	requireFailure(t, err, api.SourceCursorLoop, "ignores {offset}")
}

func TestUnreadableTimeBlocksNoRow(t *testing.T) {
	mock := &timeAPI{end: endTotal, maxLimit: 100, documents: generateRuns(rand.New(rand.NewPCG(1, 1)), slices.Repeat([]int{1}, 12)...)}
	for _, index := range []int{0, 5, 11} {
		mock.documents[index].Title = "unreadable"
	}
	for _, order := range timeOrders {
		rows, err := walkRows(t, mock.open(t, 20), source.PageRequest{Order: order, Limit: 1})
		require.NoError(t, err)
		require.Equal(t, listNumbers(sortByTime(mock.documents, order == source.OrderNewest)), listIDs(rows))
		assert.Contains(t, rows[0].json, `"unsearchable_parts":["time"]`)
	}
}

// The cursors of token format 1 name only the anchor, also inside a run.
func TestAnchorOnlyCursorResumesInsideARun(t *testing.T) {
	mock := &timeAPI{end: endTotal, maxLimit: 100, documents: generateRuns(rand.New(rand.NewPCG(1, 1)), 2, 30, 2)}
	opened, expected := mock.open(t, 12), listNumbers(mock.documents)
	for index := 2; index < 32; index++ {
		cursor := timeCursor{time: mock.documents[index].Time, anchorHash: uint32(xxh3.HashString(expected[index])), offset: int64(max(index-5, 0))}
		require.Len(t, cursor.encode(), 16)
		rows, err := walkRows(t, opened, source.PageRequest{Cursor: source.NewCursor(string(cursor.encode()))})
		require.NoError(t, err)
		require.Equal(t, expected[index+1:], listIDs(rows))
	}
}

func TestGraphMailSurvivesDeletions(t *testing.T) {
	t.Parallel()
	random, mock := rand.New(rand.NewPCG(5, 6)), &timeAPI{}
	opened := openConnector(t, startGraph(t, &mock.documents).url, presetEntries["graph_mail"]+"max_page_size: 12")
	for index := range 30 {
		mock.documents = generateRuns(random, 1, 1+random.IntN(30), 1, 1+random.IntN(5))
		resumeAfterChange(t, opened, mock, timeOrders[index%2], 1+random.IntN(len(mock.documents)), func(read, _ []string) []string {
			return read[random.IntN(len(read)):]
		})
	}
}

// startSparseGraph examines $top items of a store in which each message is followed by gapLength other items. With
// isLinkless a reply that has $top messages has no link.
func startSparseGraph(t *testing.T, documents []document, gapLength int, isLinkless bool) *mockAPI {
	return startAPI(t, func(_ http.ResponseWriter, request *http.Request) any {
		var items []object
		for _, entry := range selectGraphMessages(documents, request) {
			items = append(append(items, formatGraphMessage(entry)), make([]object, gapLength)...)
		}
		skip, limit := readInteger(request, "$skip"), readInteger(request, "$top")
		messages := slices.DeleteFunc(append([]object{}, sliceWindow(items, skip, limit)...), func(item object) bool { return item == nil })
		if skip+limit >= len(items) || (isLinkless && len(messages) == limit) {
			return object{"value": messages}
		}
		return object{"value": messages, "@odata.nextLink": fmt.Sprint("/messages?$skip=", skip+limit)}
	})
}

func TestGraphMailPassesEmptyPagesAndMissingLinks(t *testing.T) {
	t.Parallel()
	documents := generateRuns(rand.New(rand.NewPCG(1, 1)), 1, 1, 3, 1, 14, 1, 1)
	for _, mock := range []*mockAPI{startSparseGraph(t, documents, 45, false), startSparseGraph(t, documents, 0, true)} {
		opened := openConnector(t, mock.url, unmeteredGraphEntry+"max_page_size: 10")
		for _, order := range timeOrders {
			rows, err := walkRows(t, opened, source.PageRequest{Order: order})
			require.NoError(t, err)
			assert.Equal(t, listNumbers(sortByTime(documents, order == source.OrderNewest)), listIDs(rows))
		}
	}
}

func TestKeysetEndsInATimeOrderWithoutATotal(t *testing.T) {
	documents := generateRuns(rand.New(rand.NewPCG(1, 1)), 1, 1, 1)
	entry := strings.Replace(timeKeysetEntry, ", total: total", "", 1)
	rows, err := walkRows(t, openConnector(t, startTimeKeysetAPI(t, &documents).url, entry), source.PageRequest{Order: source.OrderOldest})
	require.NoError(t, err)
	assert.Equal(t, listNumbers(documents), listIDs(rows))
}
