package rest

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
)

func TestRequestsForLocatedRows(t *testing.T) {
	t.Parallel()
	formatEntry := func(paging string) string { return formatUniversalEntry(paging, "total: total", 100) }
	for _, test := range []struct {
		entry                   string
		denseCount, sparseCount int
	}{
		{formatEntry(strings.Replace(keysetPaging, "after_id", `ids: "{id.in}", after_id`, 1)), 1, 1},
		{formatEntry(keysetPaging), 1, 20},
		{formatEntry(entryByPagingType["time"]), 1, 20},
		{formatSeekableEntry(100), 1, 20},
		{formatEntry(cursorPaging), 2, 20},
		{formatEntry(offsetPaging), 3, 20},
		{formatEntry(pagePaging), 2, 20},
	} {
		mock := startAPI(t, newUniversalAPI("1", 1990).serve)
		opened := openConnector(t, mock.url, test.entry)
		for queryText, expectedCount := range map[string]int{"*": test.denseCount, "word7": test.sparseCount} {
			request := conformance.NewRequest(t, opened, queryText)
			rows := conformance.ListMatches(t, opened, request)
			if queryText == "*" {
				rows = rows[170:220]
			}
			mock.requests = nil
			conformance.CheckLocators(t, opened, request, rows, rows)
			assert.Len(t, mock.requests, expectedCount, "%s\n%s", queryText, test.entry)
		}
	}
}

func TestDetailsOfLocatedRowsAreRequestedBesideTheList(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mock := &ticketAPI{latency: 300 * time.Millisecond}
		opened := mock.open(t, detailEntry)
		request := conformance.NewRequest(t, opened, "comment_count<3")
		rows := conformance.ListMatches(t, opened, request)[:15]
		mock.detailCount = 0
		startTime := time.Now()
		conformance.CheckLocators(t, opened, request, rows, rows)
		assert.Equal(t, mock.latency, time.Since(startTime))
		assert.Equal(t, 10, mock.detailCount)
	})
}

func TestLocatedRowsThatHaveMovedAreFetchedByID(t *testing.T) {
	list := &listAPI{rows: listRange(1, 100)}
	mock := startAPI(t, func(writer http.ResponseWriter, request *http.Request) any {
		id, isRecord := strings.CutPrefix(request.URL.Path, "/rows/")
		index := slices.Index(formatIDs(list.rows), id)
		switch {
		case !isRecord:
			return list.serve(writer, request)
		case index < 0:
			writer.WriteHeader(http.StatusNotFound)
			return object{}
		default:
			return list.rows[index]
		}
	})
	opened := openConnector(t, mock.url, pagePaging+totalResponse+titleEntry+"max_page_size: 20\n"+`record: {path: "/rows/{row.id}"}`)
	rows := conformance.ReadRows(t, opened, source.PageRequest{})[10:60]
	list.rows = list.rows[13:]
	conformance.CheckLocators(t, opened, source.PageRequest{}, rows, rows[3:])
}

func FuzzLocator(f *testing.F) {
	address := startAPI(f, newUniversalAPI("1", 30).serve).url
	var connectors []source.Connector
	for _, paging := range entryByPagingType {
		connectors = append(connectors, openConnector(f, address, formatUniversalEntry(paging, "", 10)))
	}
	for _, locator := range []string{"", "\x00", "abc\x00", "-1\x01\x05\x02", "0123456789abcdef\xff", "\xff\x00abc\x00"} {
		f.Add(locator)
	}
	f.Fuzz(func(t *testing.T, locator string) {
		for _, opened := range connectors {
			rows, _, err := fetchRows(t, opened, source.PageRequest{Locators: []string{locator}})
			if err != nil {
				require.ErrorAs(t, err, new(*source.Error))
			}
			require.LessOrEqual(t, len(rows), 1)
		}
	})
}
