//go:build !race

package node_test

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
)

func formatRowOfSize(byteCount int) string {
	const prefix, suffix = `{"id":"1","time":"2024-03-01T08:00:00Z","text":"`, `"}`
	textBytes := byteCount - len(prefix) - len(suffix)
	return prefix + strings.Repeat("wire fee ", textBytes/9+1)[:textBytes] + suffix
}

func TestLargestRowsStayWithinMemoryLimit(t *testing.T) {
	for route, startRoute := range limitRoutes {
		if !isRouteSelected(route) {
			continue
		}
		t.Run(route, func(t *testing.T) {
			mock := startLimitSource(t, formatRowOfSize(1<<20))
			federation := startRoute(t, mock.formatSources(maxSourceCount, equalFields))
			request := api.SearchRequest{Query: "wire", PageSize: new(api.MaxPageSize)}
			requireResult(t, federation, "/v1/search", request, "wire fee")
			requireResult(t, federation, "/v1/count", request, `"count":1000,`)

			// Matching these rows to their end would take hours.
			costly := newQueryRequest(`%s`, strings.Join(listNumbered(200, `regex("(?:\w+\W+){0,50}%d?\d")`), " OR "))
			federation.sendUntil(t, "/v1/count", costly, "rows are matched", func() bool { return federation.isRunning(t, "query/match") })
			federation.requireRest(t)

			for row, expected := range map[string]string{
				formatRowOfSize(1<<20 + 1): "exceeds max_row_bytes 1048576",
				formatNestedRow(201):       string(api.SourceInvalidResponse),
			} {
				mock.row.Store(&row)
				_, err := federation.node.fetchPage(request)
				require.ErrorContains(t, err, expected)
			}
			mock.row.Store(new(formatNestedRow(200)))
			requireResult(t, federation, "/v1/search", request, "[[[")
		})
	}
}

// formatNestedRow returns a row that has depth levels, including itself.
func formatNestedRow(depth int) string {
	return `{"id":"1","text":"wire","nested":` + strings.Repeat("[", depth-1) + strings.Repeat("]", depth-1) + "}"
}

func TestLargestFilesStayWithinMemoryLimit(t *testing.T) {
	const maxFileBytes, maxTextBytes = 32 << 20, 16 << 20
	directory := t.TempDir()
	// Markup keeps the text of the largest file below its own limit.
	const line = "<p class=\"a-class-that-is-longer-than-the-text\">wire fee</p>\n"
	for name, byteCount := range map[string]int{"largest.html": maxFileBytes, "over.html": maxFileBytes + 1} {
		content := strings.Repeat(line, byteCount/len(line)+1)[:byteCount]
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
	}
	require.NoError(t, os.WriteFile(filepath.Join(directory, "longest.txt"), []byte(strings.Repeat("wire fee\n", maxTextBytes/9)), 0o600))
	entries := listNumbered(maxSourceCount, "  - {name: s%03d, type: directory, path: "+directory+"}\n")
	federation := limitRoutes["direct"](t, "sources:\n"+strings.Join(entries, ""))
	for query, expected := range map[string]string{
		"name:largest wire": "wire fee", "name:longest wire": "wire fee", "name:over unsearchable:true": "too large",
	} {
		requireResult(t, federation, "/v1/search", api.SearchRequest{Query: query, PageSize: new(1)}, expected)
	}
	federation.sendUntil(t, "/v1/count", api.SearchRequest{Query: "zebra"}, "files are read", func() bool { return federation.isRunning(t, "content/extract") })
	waitUntil(t, "no file is read", func() bool { return !federation.isRunning(t, "connector/common/objectstore") })
	federation.requireRest(t)
}

// settingLimits lists the maxima of the configuration. formatFiles returns the sources and the people file.
var settingLimits = []struct {
	statement   string
	maximum     int
	formatFiles func(size int) (sources, people string)
	refusal     string
}{
	{"1 to 1,000 [sources]", 1000, func(size int) (string, string) { return formatNativeEntries(size, "s%d", ""), "" }, "1000"},
	{"1 to 64 letters, digits and `._-`", 64, func(size int) (string, string) {
		return formatNativeEntries(1, "%d"+strings.Repeat("s", size-1), ""), ""
	}, "64"},
	{"one reply, up to 10,000", 10_000, func(size int) (string, string) {
		return formatNativeEntries(1, "s%d", fmt.Sprint("max_page_size: ", size)), ""
	}, "10000"},
	{"is refused, up to 1,000,000", 1_000_000, func(size int) (string, string) {
		return formatNativeEntries(1, "s%d", fmt.Sprint("max_empty_replies: ", size)), ""
	}, "1000000"},
	{"up to 100 identifiers", 100, func(size int) (string, string) { return formatNativeEntries(1, "s%d", ""), formatPerson(size, 20) }, "100"},
	{"of up to 256 bytes", 256, func(size int) (string, string) { return formatNativeEntries(1, "s%d", ""), formatPerson(1, size) }, "256"},
	{"the file has up to 16 MiB", 16 << 20, func(size int) (string, string) {
		people := strings.Join(listNumbered(size/128-1, "- {name: p%06[1]d, identifiers: [p%06[1]d@"+strings.Repeat("x", 70)+".example]}\n"), "")
		return formatNativeEntries(1, "s%d", ""), people + "#" + strings.Repeat(" ", size-len(people)-len("#"))
	}, "16"},
}

func formatNativeEntries(count int, nameFormat, settings string) string {
	return strings.Join(listNumbered(count, "  - {name: "+nameFormat+`, type: native, url: "http://127.0.0.1:1", `+settings+"}\n"), "")
}

func TestLargestSettingsAreAcceptedAndLargerOnesRefused(t *testing.T) {
	for _, limit := range settingLimits {
		t.Run(limit.statement, func(t *testing.T) {
			federation := &limitFederation{}
			writeFiles := func(size int) *process {
				sources, people := limit.formatFiles(size)
				written := federation.addProcess(t, "token_key_file: token.keys\npeople_file: people.yaml\n"+authNone+"sources:\n"+sources)
				written.writeFile("people.yaml", people)
				return written
			}
			federation.node = writeFiles(limit.maximum).start()
			federation.requireRest(t)
			output, err := writeFiles(limit.maximum + 1).buildCommand().CombinedOutput()
			require.Error(t, err)
			assert.Contains(t, string(output), limit.refusal)
		})
	}
}

// otherStatements lists the maxima that the tests of rows and files cover, and the phrases that are no maximum of an input.
var otherStatements = []string{
	"A row may nest 200 levels", "| `max_row_bytes` | `1MiB` |", "| size | 32 MiB |", "| text | 16 MiB |",
	"Up to 20 entries", "allows at most 5 words between", "id if it has 1 to 64 letters",
}

var maximumPattern = regexp.MustCompile(`(?i)\b(?:at most|up to|1 to) \d`)

// TestEveryStatedLimitHasACase fails if the manual gains a maximum without a case, or changes one that has a case.
func TestEveryStatedLimitHasACase(t *testing.T) {
	readPage := func(name string) string {
		content, err := os.ReadFile(filepath.Join("../../../docs", name))
		require.NoError(t, err)
		return strings.Join(strings.Fields(string(content)), " ") + "\n"
	}
	manual := readPage("reference/api.md") + readPage("reference/query-language.md") + readPage("reference/configuration.md") + readPage("guides/navigation.md")
	statements := slices.Clone(otherStatements)
	for _, limit := range requestLimits {
		statements = append(statements, limit.statement)
	}
	for _, limit := range settingLimits {
		statements = append(statements, limit.statement)
	}
	remainder, extraction := manual, readPage("reference/sources/extraction.md")
	for _, statement := range statements {
		assert.Positive(t, strings.Count(manual+extraction, statement), "the manual no longer says %q", statement)
		remainder = strings.ReplaceAll(remainder, statement, "")
	}
	for _, bounds := range maximumPattern.FindAllStringIndex(remainder, -1) {
		t.Errorf("no case covers the limit in %q", remainder[max(bounds[0]-40, 0):min(bounds[1]+40, len(remainder))])
	}
}
