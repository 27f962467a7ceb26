package check

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/engine/token"
	"github.com/fedsearch/fedsearch/internal/sim/admin"
	"github.com/fedsearch/fedsearch/internal/sim/federation"
	"github.com/fedsearch/fedsearch/internal/sim/simsource"
)

const (
	engineKeys  = "token_key_file: token.keys\nauth: {mode: none}\n"
	exactFields = "fields: {custodian: {type: keyword, pushdown: exact}, time: {type: time, pushdown: exact}, " +
		"amount: {type: number, pushdown: exact}, text: {type: text, pushdown: exact}}"
)

func writeConfig(t *testing.T, text string) string {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "token.keys"), []byte(token.GenerateKey()), 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "config.yaml"), []byte(text), 0o600))
	return filepath.Join(directory, "config.yaml")
}

// formatSources returns sourceCount entries for handler, with further keys in flow style.
func formatSources(t *testing.T, handler http.Handler, sourceCount int, keys string) string {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	var text strings.Builder
	for index := range sourceCount {
		fmt.Fprintf(&text, "  - {name: mail-%d, type: native, url: %q, %s}\n", index, server.URL, keys)
	}
	return "sources:\n" + text.String()
}

func newSimulator(t *testing.T, settings federation.Settings, faults ...admin.Fault) http.Handler {
	defaults := federation.Settings{"row_count": 5000, "kind": "tickets"}
	maps.Copy(defaults, settings)
	resolved, err := (&federation.Spec{SourceCount: 1, Defaults: defaults}).Resolve()
	require.NoError(t, err)
	simulator, err := simsource.New(&resolved.Sources[0])
	require.NoError(t, err)
	require.NoError(t, simulator.SetFaults(faults...))
	return simulator
}

// newMinimalSource serves rowCount rows in one order, descending by id and time. With omitsMatches it answers each
// filter with no row, and otherwise it ignores filters.
func newMinimalSource(rowCount int, omitsMatches bool) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var body struct {
			Filter any
			Cursor string
			Limit  int
		}
		_ = json.NewDecoder(request.Body).Decode(&body)
		index, _ := strconv.Atoi(body.Cursor)
		if omitsMatches && body.Filter != nil {
			index = rowCount
		}
		reply, rows := map[string]any{"next_cursor": nil}, []any{}
		for ; index < rowCount && len(rows) < body.Limit; index++ {
			rows = append(rows, map[string]any{
				"id": fmt.Sprint("secret-", 900-index), "time": fmt.Sprintf("%d-01-01T00:00:00Z", 2900-index), "custodian": fmt.Sprint("secret", index%3),
			})
		}
		if reply["rows"] = rows; index < rowCount {
			reply["next_cursor"] = strconv.Itoa(index)
		}
		_ = json.NewEncoder(writer).Encode(reply)
	})
}

func formatText(t *testing.T, report *Report) string {
	var text strings.Builder
	require.NoError(t, report.WriteText(&text))
	return text.String()
}

// listOtherFindings leaves out the advice that every source without a key gets.
func listOtherFindings(report *Report) Findings {
	return slices.DeleteFunc(slices.Clone(report.Findings), func(finding Finding) bool { return finding.Message == noKeyMessage })
}

func TestSourceWithoutAKeyGetsTheLineThatOrdersIt(t *testing.T) {
	for _, test := range []struct {
		handler                   http.Handler
		keys, class, expectedLine string
	}{
		{newMinimalSource(250, false), "", "unordered", "ordered_by: -id,"},
		{newMinimalSource(250, false), "ordered_by: -id, max_id_bytes: 10", "ordered", ""},
		{newMinimalSource(250, false), "ordered_by: -time, fields: {time: {type: time}}", "ordered", ""},
		{newMinimalSource(3, false), "", "unordered", "sortable: true with pushdown on time"},
		{newSimulator(t, nil), "", "unordered", "ordered_by: id,"},
		{newSimulator(t, nil), "sortable: true, " + exactFields, "seekable", ""},
	} {
		report := ProbeEngine(t.Context(), writeConfig(t, engineKeys+formatSources(t, test.handler, 1, test.keys)))
		assert.Equal(t, test.class, report.Sources[0].PositionClass, test.keys)
		if test.expectedLine == "" {
			assert.Empty(t, report.Findings, test.keys)
		} else {
			assert.Contains(t, formatText(t, report), "change "+test.expectedLine)
		}
	}
}

func TestRangeThatStartsTooLateIsAFault(t *testing.T) {
	simulator := newSimulator(t, nil)
	for _, operator := range []string{"gt", "lt"} {
		exclusive := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			body, _ := io.ReadAll(request.Body)
			changed := strings.ReplaceAll(string(body), `"op":"`+operator+`e"`, `"op":"`+operator+`"`)
			request.Body, request.ContentLength = io.NopCloser(strings.NewReader(changed)), int64(len(changed))
			simulator.ServeHTTP(writer, request)
		})
		report := ProbeEngine(t.Context(), writeConfig(t, engineKeys+formatSources(t, exclusive, 1, "sortable: true, "+exactFields)))
		assert.Contains(t, formatText(t, report), "leaves that row out, so searches would lose rows\n  change fields.time.pushdown: none", operator)
	}
}

func TestFederationAboveTheTokenLimitIsNamed(t *testing.T) {
	report := ProbeEngine(t.Context(), writeConfig(t, engineKeys+formatSources(t, newMinimalSource(1, false), 500, "")))
	assert.Contains(t, formatText(t, report), `fault: a search of all 500 sources in the order "interleave" is refused`)
}

func TestHealthySourcesHaveNoFinding(t *testing.T) {
	for name, test := range map[string]struct {
		handler http.Handler
		keys    string
	}{
		"minimal":     {newMinimalSource(250, false), ""},
		"one row":     {newMinimalSource(1, false), "cursor_type: offset, ordered_by: id, max_id_bytes: 10"},
		"inexact":     {newMinimalSource(250, false), "fields: {custodian: {type: keyword, pushdown: inexact}}"},
		"full":        {newSimulator(t, nil), "max_page_size: 1000, sortable: true, ordered_by: id, " + exactFields},
		"offset":      {newSimulator(t, federation.Settings{"cursor_style": "offset"}), "cursor_type: offset, sortable: true, " + exactFields},
		"keyset":      {newSimulator(t, nil), "cursor_type: keyset, sortable: true, " + exactFields},
		"fixed":       {newSimulator(t, federation.Settings{"fixed_page_size": true, "max_page_size": 40}), "fixed_page_size: true, max_page_size: 40"},
		"short pages": {newSimulator(t, federation.Settings{"short_page_fraction": 0.5, "empty_page_fraction": 0.3, "mint_cursors": true}), exactFields},
	} {
		report := ProbeEngine(t.Context(), writeConfig(t, engineKeys+formatSources(t, test.handler, 1, test.keys)))
		assert.Empty(t, listOtherFindings(report), name)
		assert.Equal(t, "ok", report.Sources[0].Status, name)
		assert.Positive(t, report.Sources[0].RoundTripMilliseconds, name)
	}
}

func TestFindingsNameTheSetting(t *testing.T) {
	minimal, fixed := newMinimalSource(250, false), newSimulator(t, federation.Settings{"fixed_page_size": true, "max_page_size": 40})
	withFault := func(kind admin.FaultKind) http.Handler { return newSimulator(t, nil, admin.Fault{Kind: kind}) }
	caseSensitive := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		request.Body = io.NopCloser(strings.NewReader(string(body)))
		newMinimalSource(250, strings.Contains(string(body), "SECRET")).ServeHTTP(writer, request)
	})
	for _, test := range []struct {
		handler  http.Handler
		keys     string
		severity Severity
		expected string
	}{
		{fixed, "", SeverityFault, "change fixed_page_size: true, max_page_size: 40\n"},
		{fixed, "fixed_page_size: true, max_page_size: 30", SeverityFault, "change max_page_size: 40\n"},
		{newSimulator(t, federation.Settings{"max_page_size": 25}), "", SeverityAdvice, "change max_page_size: 25\n"},
		{newSimulator(t, federation.Settings{"cursor_bytes": 64}), "", SeverityFault, "change max_cursor_bytes: 64,"},
		{newSimulator(t, nil), "cursor_type: offset", SeverityFault, "change cursor_type: opaque"},
		{newSimulator(t, nil), "ordered_by: id, max_id_bytes: 1", SeverityFault, "change max_id_bytes: "},
		{minimal, "ordered_by: id", SeverityFault, "change ordered_by: remove"},
		{minimal, "sortable: true", SeverityFault, "change sortable: false"},
		{minimal, "max_row_bytes: 20", SeverityFault, "exceeds max_row_bytes 20"},
		{minimal, "fields: {custodain: {type: keyword}}", SeverityAdvice, `did you mean "custodian"?`},
		{minimal, "fields: {custodian: {type: number}}", SeverityFault, "change fields.custodian.type"},
		{minimal, "fields: {custodian: {type: keyword, pushdown: exact}}", SeverityFault, "change fields.custodian.pushdown: inexact"},
		{newMinimalSource(250, true), "fields: {custodian: {type: keyword, pushdown: inexact}}", SeverityFault, "change fields.custodian.pushdown: none"},
		{caseSensitive, "fields: {custodian: {type: keyword, pushdown: inexact}}", SeverityAdvice, "one letter case"},
		{minimal, "limits: {max_concurrency: 10}", SeverityAdvice, "less than fleet_size 200"},
		{minimal, "limits: {requests_per_second: 100}", SeverityAdvice, "one request in 2.0 s"},
		{minimal, "htp2: true", SeverityFault, `did you mean "http2"?`},
		{newMinimalSource(0, false), "", SeverityAdvice, "sent no row"},
		{withFault(admin.FaultUnreachable), "", SeverityFault, "native  unreachable"},
		{withFault(admin.FaultMalformedBody), "", SeverityFault, "invalid_response"},
		{withFault(admin.FaultRepeatedCursor), "", SeverityFault, "cursor loop"},
		{withFault(admin.FaultFirstPage), "", SeverityFault, "same id"},
		{withFault(admin.FaultOffsetSkip), "", SeverityFault, "gives other rows"},
	} {
		report := ProbeEngine(t.Context(), writeConfig(t, engineKeys+"fleet_size: 200\n"+formatSources(t, test.handler, 1, test.keys)))
		text := formatText(t, report)
		assert.Contains(t, text, test.expected)
		assert.NotContains(t, text, "secret")
		if findings := listOtherFindings(report); assert.Len(t, findings, 1, text) {
			assert.Equal(t, test.severity, findings[0].Severity, text)
		}
	}
}

func TestTokenUsage(t *testing.T) {
	simulator := newSimulator(t, federation.Settings{"row_count": 3})
	report := ProbeEngine(t.Context(), writeConfig(t, engineKeys+formatSources(t, simulator, 60, "max_cursor_bytes: 16, sortable: true")))
	assert.Empty(t, listOtherFindings(report))
	require.Len(t, report.Tokens, 3)
	assert.Greater(t, report.Tokens[0].NeededBytes, 60*16)

	report = ProbeEngine(t.Context(), writeConfig(t, engineKeys+formatSources(t, simulator, 60, "max_cursor_bytes: 200, sortable: true")))
	assert.Zero(t, report.Findings.CountFaults())
	assert.Greater(t, report.Tokens[0].DeferredSourceCount, 40)
	assert.True(t, report.Tokens[1].IsRefused)
	assert.Contains(t, formatText(t, report), "first of mail-0 (16 of 200 bytes used)")

	report = ProbeEngine(t.Context(), writeConfig(t, engineKeys+formatSources(t, simulator, 1, "max_cursor_bytes: 5000")))
	assert.Equal(t, 1, report.Findings.CountFaults())
}

func TestFileFaults(t *testing.T) {
	sources := formatSources(t, newMinimalSource(3, false), 1, "")
	for keys, expected := range map[string]string{
		"token_key_file: missing.keys\nauth: {mode: none}\n":  "missing.keys",
		engineKeys + "tls: {cert_file: a, key_file: b}\n":     "tls.cert_file",
		engineKeys + "flet_size: 2\n":                         "config.yaml:3",
		"token_key_file: config.yaml\nauth: {mode: none}\n\n": "fedsearch keygen",
	} {
		report := ProbeEngine(t.Context(), writeConfig(t, keys+sources))
		assert.Equal(t, 1, report.Findings.CountFaults(), keys)
		assert.Contains(t, formatText(t, report), expected)
	}
	assert.Empty(t, listOtherFindings(ProbeGateway(t.Context(), writeConfig(t, sources))))
	assert.Contains(t, formatText(t, ProbeGateway(t.Context(), writeConfig(t, "listen: :8443\n"+sources))), "fault: every host")
}

func TestSlowSourceNeedsAShorterScan(t *testing.T) {
	settings := &config.Gateway{SourceTimeout: 4 * time.Second, MaxScanRequests: 16}
	for milliseconds, expected := range map[float64]string{
		100: "sources: 0, faults: 0, advice: 0", 200: "max_scan_requests: 10\nsources: 0, faults: 0", 400: "max_scan_requests: 5\nsources: 0, faults: 0",
		900: "max_page_size to fewer rows", 4000: "can take about 17m4s",
	} {
		p := newProber(&config.Source{Name: "mail"})
		p.report.PageMilliseconds = milliseconds
		p.checkScanDuration(settings)
		assert.Contains(t, formatText(t, &Report{Findings: p.findings}), expected)
	}
}

func TestPushedKeywordWithMailboxesIsAFault(t *testing.T) {
	for value, expected := range map[string]bool{`"Dana <dana@x.example>"`: true, `"a@x.example, b@x.example"`: true, `["a@x.example", "b@x.example"]`: false} {
		handler := http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			_, _ = io.WriteString(writer, `{"rows": [{"id": "1", "to": `+value+`}], "next_cursor": null}`)
		})
		report := ProbeEngine(t.Context(), writeConfig(t, engineKeys+formatSources(t, handler, 1, "fields: {to: {type: keyword, pushdown: inexact}}")))
		assert.Equal(t, expected, strings.Contains(formatText(t, report), "change fields.to.pushdown: none"), value)
	}
}
