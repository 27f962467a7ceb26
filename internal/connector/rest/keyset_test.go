package rest

import (
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
)

const timeKeysetEntry = `
max_page_size: 12
request: {query: {limit: "{limit}", offset: "{offset}", after_id: "{key}", sort: "{order}", from: "{time.from}", to: "{time.to}"}}
paging: {type: keyset}
orders: {oldest: asc, newest: desc}
filter: {time_format: unix}
response: {rows: rows, total: total}
fields: {title: {type: text}, time: {type: time, pushdown: inexact}}
`

// startTimeKeysetAPI serves *documents. Like Redmine it sorts by microseconds, shows seconds, and widens a lower
// bound by a second.
func startTimeKeysetAPI(t *testing.T, documents *[]document) *mockAPI {
	return startAPI(t, func(_ http.ResponseWriter, request *http.Request) any {
		parameters := request.URL.Query()
		afterID, from, to := readInteger(request, "after_id"), int64(readInteger(request, "from")), int64(readInteger(request, "to"))
		matches := filterDocuments(*documents, func(entry document) bool {
			return entry.Number > afterID && entry.Time.After(time.Unix(from-1, 0)) && (to == 0 || !entry.Time.After(time.Unix(to, 0)))
		})
		if parameters.Has("sort") {
			matches = sortByTime(matches, parameters.Get("sort") == "desc")
		}
		rows := mapSlice(sliceWindow(matches, readInteger(request, "offset"), readInteger(request, "limit")), func(entry document) object {
			return object{"id": entry.Number, "title": entry.Title, "time": entry.Time.Format(time.RFC3339)}
		})
		return object{"rows": rows, "total": len(matches)}
	})
}

// generateDocuments returns rows whose times fall in secondCount consecutive seconds, unrelated to their ids.
func generateDocuments(random *rand.Rand, rowCount, secondCount int) []document {
	documents := make([]document, rowCount)
	for index := range documents {
		documents[index] = document{Number: index + 1, Time: time.Unix(1_700_000_000+random.Int64N(int64(secondCount)), random.Int64N(3)*3e8)}
	}
	return documents
}

func formatNumber(entry document) string { return strconv.Itoa(entry.Number) }

func listNumbers(documents []document) []string { return mapSlice(documents, formatNumber) }

func TestConformanceOfTimeKeyset(t *testing.T) {
	t.Parallel()
	documents := listTimedDocuments()
	runConformance(t, startTimeKeysetAPI(t, &documents).url, timeKeysetEntry)
}

func TestTimeKeysetResumesAfterEveryRowOfLargeTies(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 2))
	var documents []document
	opened := openConnector(t, startTimeKeysetAPI(t, &documents).url, timeKeysetEntry)
	for _, secondCount := range []int{1, 2, 5, 40} {
		documents = generateDocuments(random, 40, secondCount)
		for _, order := range []source.Order{source.OrderOldest, source.OrderNewest} {
			expected := listNumbers(sortByTime(documents, order == source.OrderNewest))
			rows, err := walkRows(t, opened, source.PageRequest{Order: order, Limit: 1})
			require.NoError(t, err)
			require.Equal(t, expected, listIDs(rows))
			for index, row := range rows {
				remaining, err := walkRows(t, opened, source.PageRequest{Order: order, Cursor: row.cursor, Limit: 1 + random.IntN(9)})
				require.NoError(t, err)
				require.Equal(t, expected[index+1:], listIDs(remaining), "%d seconds, %s, after row %d", secondCount, order, index)
			}
		}
	}
}

func TestTimeKeysetIsExactOrMarksRepeatsAfterDeletions(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(3, 4))
	var documents []document
	opened := openConnector(t, startTimeKeysetAPI(t, &documents).url, timeKeysetEntry)
	exactCount := 0
	for range 100 {
		documents = generateDocuments(random, 30, 1+random.IntN(60))
		rows, err := walkRows(t, opened, source.PageRequest{Order: source.OrderNewest})
		require.NoError(t, err)
		index := random.IntN(len(rows))
		documents = filterDocuments(documents, func(document) bool { return random.IntN(5) > 0 })
		surviving := listNumbers(documents)
		documents = append(documents, document{Number: 99, Time: time.Unix(1_800_000_000, 0)})

		remaining, err := walkRows(t, opened, source.PageRequest{Order: source.OrderNewest, Cursor: rows[index].cursor})
		require.NoError(t, err)
		expected := slices.DeleteFunc(listIDs(rows[index+1:]), func(id string) bool { return !slices.Contains(surviving, id) })
		if requireUnreadRows(t, expected, remaining) {
			exactCount++
		}
	}
	assert.Greater(t, exactCount, 75)
}

func TestTimeKeysetRejectsUnsortedRows(t *testing.T) {
	mock := startConstantAPI(t, http.StatusOK,
		`{"rows": [{"id": 1, "time": "2024-03-02T00:00:00Z"}, {"id": 2, "time": "2024-03-01T00:00:00Z"}], "total": 2}`)
	_, err := walkRows(t, openConnector(t, mock.url, strings.Replace(timeKeysetEntry, "type: keyset", "type: time", 1)), source.PageRequest{})
	requireFailure(t, err, api.SourceInvalidResponse, "not sorted by time")
}

func TestKeysetRejectsKeysThatDoNotIncrease(t *testing.T) {
	mock := startConstantAPI(t, http.StatusOK, `{"rows": [{"id": 9}, {"id": 10}]}`)
	rows, err := walkRows(t, openConnector(t, mock.url, keysetPaging+plainResponse+commonEntry), source.PageRequest{})
	requireFailure(t, err, api.SourceCursorLoop, "ignores the key condition")
	assert.Equal(t, []string{"9", "10"}, listIDs(rows))
}
