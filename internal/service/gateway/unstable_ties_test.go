package gateway_test

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine"
)

// serveUnstableTies serves 600 rows in ties of 3, which rankRow orders anew for each request.
func serveUnstableTies(t *testing.T, traits restTraits, rankRow func(row restRow) int) (entry string) {
	traits.rowCount, traits.hidesOffset, traits.hasVariableLimit, traits.matchShare = 600, true, true, 1
	model := newRESTModel(rand.New(rand.NewPCG(1, 0)), traits)
	for index := range model.rows {
		model.rows[index].second = index / 3
	}
	return model.serveHandler(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		model.mutex.Lock()
		for index, row := range model.rows {
			model.rows[index].rank = rankRow(row)
		}
		slices.SortFunc(model.rows, compareRESTRows)
		model.mutex.Unlock()
		model.ServeHTTP(writer, request)
	}))
}

func requireEndOrRefusalWithoutRepeats(t *testing.T, node *engine.Engine) {
	isDelivered := map[string]bool{}
	for request, pageCount := (api.SearchRequest{Query: "*"}), 0; request.Query+request.PageToken != ""; pageCount++ {
		require.Less(t, pageCount, 100, "the walk did not end")
		page, err := node.Search(t.Context(), engine.Caller{}, &request)
		if err != nil {
			require.ErrorContains(t, err, `source "a"`)
			return
		}
		page.Release()
		for _, row := range page.Rows {
			require.False(t, isDelivered[row.ID], "row %s repeats", row.ID)
			isDelivered[row.ID] = true
		}
		request = api.SearchRequest{PageToken: page.NextPageToken}
	}
	require.Len(t, isDelivered, 600)
}

func TestUnorderedSourceWithAnotherOrderInEachReplyRepeatsNoRow(t *testing.T) {
	for _, paging := range []string{"offset", "page", "cursor"} {
		for _, maxPageSize := range []int{20, 50, 100} {
			for _, hasGateway := range []bool{false, true} {
				t.Run(fmt.Sprint(paging, ",", maxPageSize, ",gateway=", hasGateway), func(t *testing.T) {
					random := rand.New(rand.NewPCG(2, 0))
					for _, rankRow := range []func(restRow) int{
						func(restRow) int { return random.IntN(1 << 30) },
						func(row restRow) int { return -row.rank },
					} {
						entry := serveUnstableTies(t, restTraits{paging: paging, maxPageSize: maxPageSize}, rankRow)
						requireEndOrRefusalWithoutRepeats(t, newRoutedEngine(t, entry, hasGateway))
					}
				})
			}
		}
	}
}
