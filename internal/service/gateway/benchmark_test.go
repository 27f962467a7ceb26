package gateway_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/sim/federation"
	"github.com/fedsearch/fedsearch/internal/sim/link"
)

var benchmarkLink = link.Settings{RoundTrip: 200 * time.Millisecond}

// measurePages times consecutive pages of 50 rows after the first two, and counts what crosses the links.
func measurePages(b *testing.B, text string, entries []string, links []*link.Listener) {
	current := newWalk(newEngine(b, entries...), text, "", 50)
	for range 2 {
		require.NoError(b, current.readPage(b.Context()))
	}
	for _, wan := range links {
		wan.SetSettings(benchmarkLink)
		wan.WrittenBytes.Store(0)
	}
	current.rows, current.pageCount, current.requestCount = nil, 0, 0
	var durations []time.Duration
	for b.Loop() {
		start := time.Now()
		require.NoError(b, current.readPage(b.Context()))
		durations = append(durations, time.Since(start))
	}
	var byteCount int64
	for _, wan := range links {
		byteCount += wan.WrittenBytes.Load()
	}
	slices.Sort(durations)
	b.ReportMetric(float64(durations[len(durations)/2].Milliseconds()), "median-ms")
	b.ReportMetric(float64(slices.Max(durations).Milliseconds()), "max-ms")
	b.ReportMetric(float64(byteCount)/float64(len(current.rows))*50, "wan-B/50rows")
	b.ReportMetric(float64(current.requestCount)/float64(current.pageCount), "requests/page")
	b.ReportMetric(float64(len(current.rows))/float64(current.pageCount), "rows/page")
}

// BenchmarkSparsePage searches for a word in 1 row of 500, which no source can filter by.
func BenchmarkSparsePage(b *testing.B) {
	for _, test := range []struct {
		sourceCount, pageSize, matchlessCount int
		encodings                             []string
	}{{1, 1000, 0, nil}, {1, 1000, 0, []string{"gzip"}}, {10, 1000, 0, nil}, {10, 1000, 0, []string{"gzip"}}, {10, 100, 0, nil}, {10, 100, 0, []string{"gzip"}}, {11, 1000, 1, nil}} {
		for _, route := range []string{"direct", "gateway"} {
			name := fmt.Sprintf("sources=%d/matchless=%d/page=%d/encodings=%v/%s", test.sourceCount, test.matchlessCount, test.pageSize, test.encodings, route)
			b.Run(name, func(b *testing.B) {
				var entries []string
				var links []*link.Listener
				for index := range test.sourceCount {
					keys := fmt.Sprintf("max_page_size: %d\n", test.pageSize)
					if index < test.matchlessCount {
						keys += "fields: {custodian: {type: text}}\n"
					} else {
						keys += mailFields
					}
					wan := listen(b, link.Settings{Off: true})
					simulator := newSimulator(b, federation.Settings{"seed": index + 1, "encodings": test.encodings})
					entry := serveSource(b, simulator, wan, keys)
					if route == "gateway" {
						remote := startGateway(b, "", entry+"compression: off")
						entry, wan = remote.entry, remote.link
					}
					entries, links = append(entries, entry), append(links, wan)
				}
				measurePages(b, "zebra", entries, links)
			})
		}
	}
}

// BenchmarkSeekableSource compares the two ways to read a gateway over a seekable source: by ranges, and by its cursors.
func BenchmarkSeekableSource(b *testing.B) {
	for _, test := range []struct {
		text                  string
		sourceCount, pageSize int
	}{{"zebra", 1, 1000}, {"zebra", 10, 1000}, {"zebra", 10, 100}, {"custodian:bob", 10, 1000}} {
		for _, prefersRanges := range []bool{true, false} {
			b.Run(fmt.Sprintf("%s/sources=%d/page=%d/ranges=%t", test.text, test.sourceCount, test.pageSize, prefersRanges), func(b *testing.B) {
				var entries []string
				var links []*link.Listener
				for index := range test.sourceCount {
					_, entry := serveSimulator(b, federation.Settings{"seed": index + 1, "row_count": 1_000_000, "max_page_size": test.pageSize})
					remote := startGateway(b, "", entry)
					entries = append(entries, strings.Replace(remote.entry, "prefers_ranges: true", fmt.Sprint("prefers_ranges: ", prefersRanges), 1))
					links = append(links, remote.link)
				}
				measurePages(b, test.text, entries, links)
			})
		}
	}
}
