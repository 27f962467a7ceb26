package workload

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestScrapeDoesNotParseTheSeriesOfSources(t *testing.T) {
	const seriesCount = 20_000
	var metrics strings.Builder
	metrics.WriteString("# TYPE fedsearch_source_requests_total counter\n")
	for index := range seriesCount {
		fmt.Fprintf(&metrics, "fedsearch_source_requests_total{source=\"source-%d\"} 1\n", index)
	}
	metrics.WriteString("# TYPE process_cpu_seconds_total counter\nprocess_cpu_seconds_total 1.5\n")
	metrics.WriteString("# TYPE process_resident_memory_bytes gauge\nprocess_resident_memory_bytes 4096\n")
	node := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(writer, metrics.String())
	}))
	defer node.Close()

	allocationCount := testing.AllocsPerRun(1, func() {
		usage, err := scrapeUsage(t.Context(), node.URL)
		require.NoError(t, err)
		require.Equal(t, processUsage{cpuSeconds: 1.5, residentBytes: 4096}, usage)
	})
	require.Less(t, allocationCount, float64(seriesCount))
}
