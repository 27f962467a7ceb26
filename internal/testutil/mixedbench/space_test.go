//go:build connectors

package mixedbench

import (
	"io"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

const largeSourceCount = 60

var rowListMetricPattern = regexp.MustCompile(`fedsearch_row_lists_total\{result="(\w+)"\} (\d+)`)

// BenchmarkRowListSpace counts the pages whose row list fits beside the positions of 60 real sources.
func BenchmarkRowListSpace(b *testing.B) {
	prepareBinary(b)
	b.Run("postgres", func(b *testing.B) {
		server := testserver.StartPostgres(b, "--max_connections=500")
		var sources []linkedSource
		for index := range largeSourceCount {
			sources = append(sources, loadTable(b, server, index, 2000, 1))
		}
		countRowLists(b, sources, "custodian:user3")
	})
	b.Run("imap_mailboxes", func(b *testing.B) {
		countRowLists(b, startMail(b, "mailbox", "*", 600, slices.Repeat([]int{1}, largeSourceCount)...), "from:user3@example.com")
	})
}

func countRowLists(b *testing.B, sources []linkedSource, queryText string) {
	for _, order := range []api.Order{api.OrderInterleave, api.OrderNewest} {
		b.Run(string(order), func(b *testing.B) {
			peers := startFleet(b, sources)
			pages := peers.readWalk(b, api.SearchRequest{Query: queryText, Order: order}, *pageCount)
			b.ReportMetric(float64(len(pages[len(pages)-1].NextPageToken)), "token-characters")
			b.ReportMetric(float64(len(pages[len(pages)-1].PageToken)), "bookmark-characters")
			countByResult := map[string]int{}
			for _, node := range peers.nodes {
				for _, match := range rowListMetricPattern.FindAllStringSubmatch(readMetrics(b, node), -1) {
					count, err := strconv.Atoi(match[2])
					require.NoError(b, err)
					countByResult[match[1]] += count
				}
			}
			for result, count := range countByResult {
				b.ReportMetric(float64(count), result)
			}
		})
	}
}

func readMetrics(b *testing.B, node *testserver.Instance) string {
	response, err := http.Get("http://" + node.Address() + "/metrics")
	require.NoError(b, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(b, err)
	return string(body)
}
