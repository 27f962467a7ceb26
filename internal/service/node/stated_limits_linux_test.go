// The race detector multiplies resident memory.

//go:build !race

package node_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
)

// requestLimit is a maximum that the manual states for a request.
type requestLimit struct {
	name string
	// statement is the text of the manual.
	statement string
	maximum   int
	// buildRequest returns a request in which the limited quantity is size. It matches smallRow.
	buildRequest func(size int) api.SearchRequest
	// refusal is a part of the error for maximum + 1.
	refusal string
}

const smallRow = `{"id":"1","from":"dana@north.example","text":"wire transfer"}`

func newQueryRequest(format string, arguments ...any) api.SearchRequest {
	return api.SearchRequest{Query: fmt.Sprintf(format, arguments...)}
}

// newReportRequest returns a report of one matching term and of others, joined by OR in groups of groupSize.
func newReportRequest(others []string, groupSize int) api.SearchRequest {
	request := api.SearchRequest{Query: "*"}
	for group := range slices.Chunk(append([]string{"wire"}, others...), groupSize) {
		request.Terms = append(request.Terms, strings.Join(group, " OR "))
	}
	return request
}

var requestLimits = []requestLimit{
	{"query bytes", "at most 65,536 bytes", 65_536, func(size int) api.SearchRequest {
		terms := strings.Repeat(" OR "+strings.Repeat("w", 60), 1000)
		return newQueryRequest("wire%s OR %s", terms, strings.Repeat("x", size-len("wire OR ")-len(terms)))
	}, "limit of 65536"},
	{"query terms", "2,048 terms", 2048, func(size int) api.SearchRequest {
		return newQueryRequest("wire%s", strings.Repeat(" OR fee", size-1))
	}, "2048 terms"},
	{"query addresses", "2,048 terms", 2048, func(size int) api.SearchRequest {
		return newQueryRequest("wire%s", strings.Repeat(" OR participants:a@b.example", size-1))
	}, "2048 terms"},
	{"query people", "2,048 terms", 2048, func(size int) api.SearchRequest {
		return newQueryRequest("wire%s", strings.Repeat(" OR person:dana", size-1))
	}, "2048 terms"},
	{"query nesting", "64 levels of nesting", 64, func(size int) api.SearchRequest {
		return newQueryRequest("%swire%s", strings.Repeat("(fee OR wire ", size), strings.Repeat(")", size))
	}, "64"},
	{"wildcard bytes", "has at most 512 bytes", 512, func(size int) api.SearchRequest {
		return newQueryRequest("wire OR %s", strings.Repeat("*w", size)[:size-1]+"x")
	}, "512 bytes"},
	{"regex bytes", "has at most 512 bytes", 512, func(size int) api.SearchRequest {
		return newQueryRequest(`regex("wire|%s")`, strings.Repeat("x", size-len("wire|")))
	}, "512 bytes"},
	{"distance", "at most 100,000 words", 100_000, func(size int) api.SearchRequest {
		return newQueryRequest("wire NEAR/%d transfer", size)
	}, "100000"},
	{"sample seed", "has up to 64", 64, func(size int) api.SearchRequest {
		return newQueryRequest("sample:100%%/%s (wire%s)", strings.Repeat("s", size), strings.Repeat(" OR fee", 2046))
	}, "seed"},
	{"page size", "1 to 1,000. It may change", 1000, func(size int) api.SearchRequest {
		return api.SearchRequest{Query: "wire", PageSize: &size}
	}, "expected 1 to 1000"},
	{"body bytes", "one JSON object of at most 1 MiB", 1 << 20, func(size int) api.SearchRequest {
		request := api.SearchRequest{Query: "wire", Sources: []string{"s*"}}
		body, _ := json.Marshal(request)
		request.Sources = append(request.Sources, slices.Repeat([]string{"s000"}, (size-len(body))/len(`,"s000"`))...)
		request.Query += strings.Repeat(" ", (size-len(body))%len(`,"s000"`))
		return request
	}, "request_too_large"},
	{"report terms", "up to 2,000 terms", 2000, func(size int) api.SearchRequest {
		return newReportRequest(listNumbered(size-1, "word%d"), 1)
	}, "expected 1 to 2000"},
	{"report expressions", "up to 2,000 terms", 2000, func(size int) api.SearchRequest {
		return newReportRequest(listNumbered(size-1, `regex("%dx{990}y{990}")`), 1)
	}, "expected 1 to 2000"},
	{"report bytes", "with 256 KiB", 256 << 10, func(size int) api.SearchRequest {
		terms := listNumbered(1024, "%04d"+strings.Repeat("w", 252))
		terms[0] = strings.Repeat("w", size-1023*256-len("wire"))
		return newReportRequest(terms, 1)
	}, "262144 bytes"},
	{"report words", "10,000 words, phrases and comparisons", 10_000, func(size int) api.SearchRequest {
		return newReportRequest(listNumbered(size-1, "word%d"), 6)
	}, "10000 words"},
	{"report wildcards", "10,000 words, phrases and comparisons", 10_000, func(size int) api.SearchRequest {
		return newReportRequest(listNumbered(size-1, "*wo?d%d"), 6)
	}, "10000 words"},
	{"report addresses", "10,000 words, phrases and comparisons", 10_000, func(size int) api.SearchRequest {
		return newReportRequest(listNumbered(size-1, "u%d@b.example"), 6)
	}, "10000 words"},
}

// getLastLine returns the whole body of a page, and the result or the error of a stream.
func getLastLine(received *reply) string {
	body := bytes.TrimSpace(received.body)
	return string(body[bytes.LastIndexByte(body, '\n')+1:])
}

// requireRefusal requires an error with expected while no source answers.
func requireRefusal(t *testing.T, federation *limitFederation, mock *limitSource, path string, request api.SearchRequest, expected string) {
	t.Helper()
	mock.gate.Lock()
	defer mock.gate.Unlock()
	refused := federation.node.mustSend(path, request)
	require.Contains(t, []int{http.StatusBadRequest, http.StatusRequestEntityTooLarge}, refused.status, "%s: %.500s", path, refused.body)
	require.Contains(t, getLastLine(refused), expected, path)
}

// requireResult requires a reply without an error that contains expected.
func requireResult(t *testing.T, federation *limitFederation, path string, request api.SearchRequest, expected string) {
	t.Helper()
	served := federation.node.mustSend(path, request)
	result := getLastLine(served)
	require.True(t, served.status == http.StatusOK && !strings.HasPrefix(result, `{"error"`), "%s: %.500s", path, result)
	require.True(t, bytes.Contains(served.body, []byte(expected)), "%s lacks %s: %.500s", path, expected, result)
	federation.requireRest(t)
}

// requireCancellation requires that a cancelled request returns its memory while no source answers.
func requireCancellation(t *testing.T, federation *limitFederation, mock *limitSource, path string, request api.SearchRequest) {
	t.Helper()
	mock.gate.Lock()
	defer mock.gate.Unlock()
	federation.sendUntil(t, path, request, "a source is asked", func() bool { return federation.hasLease() && mock.heldCount.Load() > 0 })
	federation.requireRest(t)
}

const memoryRefusal = "which exceeds 40% of memory_limit 512 MiB"

// checkLimit sends the largest request of limit, cancels it, and sends one beyond it. With exceedsMemory, the largest one must be refused too.
func checkLimit(t *testing.T, federation *limitFederation, mock *limitSource, limit requestLimit, exceedsMemory bool) {
	largest, paths := limit.buildRequest(limit.maximum), []string{"/v1/search"}
	if largest.Terms != nil {
		paths = []string{"/v1/count"}
	} else if limit.name == "query terms" {
		paths = []string{"/v1/search", "/v1/count", "/v1/export", "/v1/explain"}
	}
	for _, path := range paths {
		requireRefusal(t, federation, mock, path, limit.buildRequest(limit.maximum+1), limit.refusal)
		switch {
		case exceedsMemory || path == "/v1/explain": // An explanation repeats the filter for each source.
			requireRefusal(t, federation, mock, path, largest, memoryRefusal)
			continue
		case path == "/v1/count":
			requireResult(t, federation, path, largest, `"count":1000,`)
		default:
			requireResult(t, federation, path, largest, `"wire transfer"`)
		}
		requireCancellation(t, federation, mock, path, largest)
	}
	federation.requireRest(t)
}

const (
	commonFields = "from: {type: keyword}, to: {type: keyword}, subject: {type: text}, text: {type: text}"
	equalFields  = "fields: {" + commonFields + "}"
)

func TestLargestRequestsStayWithinMemoryLimit(t *testing.T) {
	mock := startLimitSource(t, smallRow)
	federation := limitRoutes["direct"](t, mock.formatSources(maxSourceCount, equalFields))
	for _, limit := range requestLimits {
		exceedsMemory := slices.Contains([]string{"query people", "sample seed", "report expressions"}, limit.name)
		t.Run(limit.name, func(t *testing.T) { checkLimit(t, federation, mock, limit, exceedsMemory) })
	}
}

func TestLongestQueriesStayWithinMemoryLimitOnEveryRoute(t *testing.T) {
	const query, report = "query terms", "report words"
	pushedFields := "fields: {" + strings.ReplaceAll(commonFields, "}", ", pushdown: exact}") + "}"
	otherKeywords, otherTexts := "fields: {"+commonFields+", tag%d: {type: keyword}}", "fields: {"+commonFields+", notes%d: {type: text}}"
	for name, test := range map[string]struct {
		route, settings string
		limitNames      []string
	}{
		"pushed filters":               {"direct", pushedFields, []string{query}},
		"searched fields differ":       {"direct", otherTexts, []string{query, report}},
		"pushed filters at a gateway":  {"gateway", pushedFields, []string{query, report}},
		"other fields at a gateway":    {"gateway", otherKeywords, []string{query, report}},
		"peers":                        {"peers", equalFields, []string{report}},
		"peers and limits at a source": {"peers", "limits: {max_concurrency: 8}, " + equalFields, []string{query}},
	} {
		if !isRouteSelected(test.route) {
			continue
		}
		t.Run(name, func(t *testing.T) {
			mock := startLimitSource(t, smallRow)
			federation := limitRoutes[test.route](t, mock.formatSources(maxSourceCount, test.settings))
			for _, limit := range requestLimits {
				if slices.Contains(test.limitNames, limit.name) {
					t.Run(limit.name, func(t *testing.T) { checkLimit(t, federation, mock, limit, test.settings == otherTexts) })
				}
			}
		})
	}
}

func TestLongestQueryThatFitsOverSourcesWhoseFieldsDifferIsServed(t *testing.T) {
	for _, route := range slices.DeleteFunc([]string{"direct", "gateway"}, func(route string) bool { return !isRouteSelected(route) }) {
		t.Run(route, func(t *testing.T) {
			mock := startLimitSource(t, smallRow)
			federation := limitRoutes[route](t, mock.formatSources(maxSourceCount, "fields: {"+commonFields+", notes%d: {type: text}}"))
			requireRefusal(t, federation, mock, "/v1/count", newReportRequest(listNumbered(160, "word%d"), 1), memoryRefusal)
			requireResult(t, federation, "/v1/count", newReportRequest(listNumbered(145, "word%d"), 1), `"count":1000,`)
		})
	}
}
