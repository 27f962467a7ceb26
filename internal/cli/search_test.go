package cli

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/testutil/apitest"
)

// runClientCommand runs a command against handler, without retries.
func runClientCommand(t *testing.T, handler *apitest.Handler, arguments ...string) (exitCode int, stdout, stderr string) {
	t.Helper()
	server := httptest.NewServer(handler)
	defer server.Close()
	var output, errorOutput strings.Builder
	exitCode = executeArguments(t.Context(), append(arguments, "--server", server.URL, "--retries", "0"), &output, &errorOutput)
	return exitCode, output.String(), errorOutput.String()
}

func TestSearchPrintsTableAfterEmptyPages(t *testing.T) {
	handler := apitest.NewHandler(7)
	handler.Intercept(
		apitest.Reply(api.PageInfo{StopReason: api.StopScanLimit, NextPageToken: "a"}),
		apitest.Reply(api.PageInfo{StopReason: api.StopRecovering, NextPageToken: apitest.FormatToken(3)}))
	exitCode, stdout, stderr := runClientCommand(t, handler, "search", "--allow-incomplete", "-draft zebra", "--fields=subject", "--sources", "a, b", "--order", "Newest", "--page-size", "3")
	require.Equal(t, exitSuccess, exitCode, stderr)
	assert.Equal(t, "SOURCE  ID  SUBJECT\nmail    3   Invoice 3\nmail    4   Invoice 4\nmail    5   Invoice 5\n\nRows 4 to 6.\nNext page: --page-token -t6\n", stdout)
	assert.Equal(t, api.SearchRequest{Query: "-draft zebra", Sources: []string{"a", "b"}, Order: api.OrderNewest, PageSize: new(3), AllowIncomplete: true},
		handler.ListRequests()[0])
}

func TestSearchResumesWithOrWithoutQuery(t *testing.T) {
	for _, arguments := range [][]string{nil, {apitest.Query, "--sources", "mail,chat", "--order", "interleave"}} {
		handler := apitest.NewHandler(7)
		exitCode, stdout, stderr := runClientCommand(t, handler, append([]string{"search", "--json", "--page-token", apitest.FormatToken(6)}, arguments...)...)
		require.Equal(t, exitSuccess, exitCode, stderr)
		var page api.Page
		require.NoError(t, json.Unmarshal([]byte(stdout), &page))
		assert.Equal(t, handler.Rows[6:], page.Rows)
	}
}

func TestClientCommandsReportFailures(t *testing.T) {
	outputPath := filepath.Join(t.TempDir(), "rows.csv")
	invalidQuery := &api.Problem{Status: 400, Code: api.CodeInvalidQuery, Detail: "unclosed quote", Position: 3}
	sourceFailed := &api.Problem{Status: 502, Code: api.CodeSourceFailed, Sources: []api.SourceFailure{{Source: "mail", Code: api.SourceTimeout, Detail: "\x1b[2J"}}}
	sourceChanged := &api.Problem{Status: 502, Code: api.CodeSourceFailed, Sources: []api.SourceFailure{{Source: "chat", Code: api.SourceTimeout}, {Source: "mail", Code: api.SourceChanged}}}
	for _, scenario := range []struct {
		arguments []string
		response  any
		exitCode  int
		message   string
	}{
		{[]string{"search"}, nil, exitUsage, "missing QUERY"},
		{[]string{"search", "wire transfer", "zebra"}, nil, exitUsage, "got 2 arguments"},
		{[]string{"count", "--sources", "", "zebra"}, nil, exitUsage, "--sources is empty"},
		{[]string{"export", "zebra"}, nil, exitUsage, `"output" not set`},
		{[]string{"search", "other", "--page-token", "a"}, nil, exitFailure, "belongs to another search"},
		{[]string{"search", "--sources", "mail", "--page-token", "a"}, nil, exitFailure, "belongs to another search"},
		{[]string{"search", `a "b`}, invalidQuery, exitFailure, "\n  a \"b\n    ^\n"},
		{[]string{"export", "--output", outputPath, `a "b`}, invalidQuery, exitFailure, "\n  a \"b\n    ^\n"},
		{[]string{"search", "a"}, sourceFailed, exitFailure, "mail: timeout: \uFFFD[2J\nAdd --allow-incomplete"},
		{[]string{"search", "a"}, sourceChanged, exitFailure, "add --restart-sources mail."},
		{[]string{"record", "mail"}, nil, exitUsage, "accepts 2 arg(s)"},
		{[]string{"record", "mail", "1"}, nil, exitFailure, "not_found"},
		{[]string{"record", "mail", "0", "--original", outputPath}, "<html>", exitFailure, "not a fedsearch download"},
		{[]string{"search", "a"}, api.PageInfo{StopReason: api.StopUnavailable, NextPageToken: "a", UnavailableSources: sourceFailed.Sources}, exitSuccess, "incomplete.\n  mail: timeout"},
		{[]string{"export", "--output", outputPath, "a"}, api.ExportLine{PageToken: "a"}, exitFailure, "Run the same command to resume"},
	} {
		handler := apitest.NewHandler(1)
		if scenario.response != nil {
			handler.Intercept(apitest.Reply(scenario.response))
		}
		exitCode, _, stderr := runClientCommand(t, handler, scenario.arguments...)
		assert.Equal(t, scenario.exitCode, exitCode, scenario.arguments)
		assert.Contains(t, stderr, scenario.message)
	}
}

func TestExportPrintsSummary(t *testing.T) {
	outputPath := filepath.Join(t.TempDir(), "rows.jsonl")
	exitCode, stdout, stderr := runClientCommand(t, apitest.NewHandler(7), "export", "-draft", "--output", outputPath)
	require.Equal(t, exitSuccess, exitCode, stderr)
	assert.Regexp(t, `holds 7 rows \(\d+ B\) from 2 sources; 0 left out`, stdout)
	assert.FileExists(t, outputPath+".manifest.json")
}

func TestSearchShowsWhatWasNotSearched(t *testing.T) {
	handler := apitest.NewHandler(1)
	handler.Rows[0].MayRepeat = true
	page := api.Page{Rows: handler.Rows, PageInfo: api.PageInfo{
		StopReason: api.StopEnd, SourceCount: 5, UnverifiedSources: []string{"mail"},
		SkippedSources:     []api.SourceFailure{{Source: "a", Code: api.SourceNoSuchField, Detail: "no status"}, {Source: "b", Code: api.SourceNoSuchField, Detail: "no status"}},
		UnavailableSources: []api.SourceFailure{{Source: "c", Code: api.SourceDropped}},
	}}
	handler.Intercept(apitest.Reply(page), apitest.Reply(page))
	const coverage = "2 of 5 sources searched.\nNot searched (no_such_field: no status): a, b\nNot searched (dropped): c\n"
	_, stdout, _ := runClientCommand(t, handler, "search", "--page-token=a", "--restart-sources= mail", "--fields=subject")
	assert.Contains(t, stdout, "mail (may repeat)  0   Invoice 0\n\nRows 1 to 1. End of the results. "+coverage+"Position not verified, so a change in the source can skip or repeat a row: mail\n")
	assert.Equal(t, []string{"mail"}, handler.ListRequests()[0].RestartSources)
	_, _, stderr := runClientCommand(t, handler, "search", "--json", "zebra")
	assert.Contains(t, stderr, coverage)
}

func TestRecordPrintsARowOrSavesItsOriginal(t *testing.T) {
	handler, directory := apitest.NewHandler(1), t.TempDir()
	handler.Rows[0].ID = "a&b +1"
	_, stdout, _ := runClientCommand(t, handler, "record", "mail", "a&b +1")
	assert.Contains(t, stdout, `"subject":"Invoice 0"`)

	for _, expectedExitCode := range []int{exitSuccess, exitFailure} { // The second run must not overwrite the file.
		exitCode, _, stderr := runClientCommand(t, handler, "record", "--original", directory, "mail", "a&b +1")
		require.Equal(t, expectedExitCode, exitCode, stderr)
	}
	content, err := os.ReadFile(filepath.Join(directory, "_message.eml"))
	require.NoError(t, err)
	assert.Equal(t, apitest.FormatOriginal("a&b +1"), string(content))
}

func TestSearchStartsAtATimeAndGoesBackPastEmptyPages(t *testing.T) {
	handler := apitest.NewHandler(2)
	handler.Intercept(
		apitest.Reply(api.Page{Rows: handler.Rows, PageInfo: api.PageInfo{StopReason: api.StopEnd, PreviousPageToken: "p1", StartTime: "2024-03-01T00:00:00Z"}}),
		apitest.Reply(api.PageInfo{StopReason: api.StopScanLimit, NextPageToken: "forward", PreviousPageToken: "p2"}),
		apitest.Reply(api.PageInfo{StopReason: api.StopRecovering, NextPageToken: "p3"}),
		apitest.Reply(api.Page{Rows: handler.Rows, PageInfo: api.PageInfo{StopReason: api.StopPageFull, NextPageToken: "n", RowOffset: -2, StartTime: "2024-03-01T00:00:00Z", NoPreviousReason: api.NoPreviousUnorderedTies}}))
	_, stdout, _ := runClientCommand(t, handler, "search", "--order=oldest", "--start-time=2024-03-01", "zebra")
	assert.Contains(t, stdout, "Rows 1 to 2. Rows count from 2024-03-01T00:00:00Z. End of the results.\nPrevious page: --previous-page-token p1\n")
	_, stdout, _ = runClientCommand(t, handler, "search", "--start-time=2024-03-01", "--previous-page-token=p1")
	assert.Contains(t, stdout, "2 rows, starting 2 before the start time. Rows count from 2024-03-01T00:00:00Z.\nNo previous page: a source does not order rows with equal times.\n")
	assert.Equal(t, []api.SearchRequest{{Query: "zebra", Order: api.OrderOldest, StartTime: "2024-03-01"}, {PageToken: "p1"}, {PageToken: "p2"}, {PageToken: "p3"}}, handler.ListRequests())
}

func TestCountPrintsTheResultOrHowToContinue(t *testing.T) {
	handler := apitest.NewHandler(0)
	progress := api.CountLine{PageToken: "c1", Counts: &api.Counts{Count: 7}}
	handler.Intercept(apitest.Reply(progress), apitest.Reply(progress, api.CountLine{End: true, Counts: &api.Counts{
		Count: 1203, CountsBySource: map[string]int64{"mail": 1203, "chat": 0}, CountsByMonth: map[string]int64{"2024-03": 1200}, CountWithoutTime: 3,
		SourceCount: 3, SkippedSources: []api.SourceFailure{{Source: "tickets", Code: api.SourceNoSuchField}},
	}}))
	exitCode, stdout, stderr := runClientCommand(t, handler, "count", "-draft")
	assert.Equal(t, exitFailure, exitCode)
	assert.Empty(t, stdout)
	assert.Contains(t, stderr, "At least 7 rows so far. The count continues with: fedsearch count --page-token c1")
	_, stdout, _ = runClientCommand(t, handler, "count", "--page-token", "c1")
	assert.Equal(t, "SOURCE   ROWS\nchat        0\nmail    1,203\n\nMONTH (UTC)   ROWS\n2024-03      1,200\nno time          3\n\n"+
		"1,203 rows. 2 of 3 sources searched.\nNot searched (no_such_field): tickets\n", stdout)
}

func TestRecordKeepsAFileThatAppearsDuringTheDownload(t *testing.T) {
	handler, path := apitest.NewHandler(1), filepath.Join(t.TempDir(), "report.txt")
	handler.Intercept(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Disposition", "attachment")
		// This exceeds the socket buffers, so the command is reading the body by the time the write returns.
		_, err := writer.Write(make([]byte, 48<<20))
		assert.NoError(t, err)
		assert.NoError(t, os.WriteFile(path, []byte("other"), 0o600))
	})
	exitCode, _, stderr := runClientCommand(t, handler, "record", "--original", path, "mail", "0")
	require.Equal(t, exitFailure, exitCode)
	assert.Contains(t, stderr, "already exists")
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	assert.Equal(t, "other", string(content))
}

func TestSearchAndCountNameEveryUnverifiedSource(t *testing.T) {
	handler := apitest.NewHandler(1)
	handler.Intercept(
		apitest.Reply(api.CountLine{End: true, Counts: &api.Counts{UnverifiedSources: []string{"chat"}}}),
		apitest.Reply(api.PageInfo{StopReason: api.StopScanLimit, NextPageToken: apitest.FormatToken(0), UnverifiedSources: []string{"chat"}}))
	for _, command := range []string{"count", "search"} {
		_, stdout, _ := runClientCommand(t, handler, command, "zebra")
		assert.Contains(t, stdout, "can skip or repeat a row: chat\n", command)
	}
}

func TestRepeatedRateLimitIsReportedOnce(t *testing.T) {
	handler := apitest.NewHandler(1)
	refuse := func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusTooManyRequests) }
	handler.Intercept(refuse, refuse)
	server := httptest.NewServer(handler)
	defer server.Close()
	var stdout, stderr strings.Builder
	assert.Equal(t, exitSuccess, executeArguments(t.Context(), []string{"search", "--server", server.URL, "--retries", "2", "zebra"}, &stdout, &stderr))
	assert.Equal(t, 1, strings.Count(stderr.String(), "Retrying in"), stderr.String())
}

func TestExportAdvisesOnlyWhatCanResolveItsFailure(t *testing.T) {
	retired := &api.Problem{Status: 502, Code: api.CodeSourceFailed, Sources: []api.SourceFailure{{Source: "mail", Code: api.SourceReconfigured, Detail: api.RetiredSourceDetail}}}
	for _, scenario := range []struct {
		problem              *api.Problem
		expected, unexpected string
	}{
		{retired, "--drop-sources", "--restart-sources"},
		{api.NewProblem(api.CodeInvalidToken, "page_token is invalid"), "token key", "Run the same command"},
	} {
		handler := apitest.NewHandler(1)
		handler.Intercept(apitest.Reply(api.ExportLine{PageToken: "a"}, api.ExportLine{Error: scenario.problem}))
		_, _, stderr := runClientCommand(t, handler, "export", "--output", filepath.Join(t.TempDir(), "rows.csv"), "a")
		assert.Contains(t, stderr, scenario.expected)
		assert.NotContains(t, stderr, scenario.unexpected)
	}
}

func TestPreviousPageIsNotAdvisedToAllowIncomplete(t *testing.T) {
	handler := apitest.NewHandler(1)
	handler.Intercept(apitest.Reply(&api.Problem{Status: 502, Code: api.CodeSourceFailed, Sources: []api.SourceFailure{{Source: "mail", Code: api.SourceChanged}}}))
	_, _, stderr := runClientCommand(t, handler, "search", "--previous-page-token=a")
	assert.Contains(t, stderr, "--drop-sources")
	assert.NotContains(t, stderr, "--allow-incomplete")
	assert.NotContains(t, stderr, "--restart-sources")
}

func TestSearchRefusesAStartTimeThatItsTokenLacks(t *testing.T) {
	for _, scenario := range []struct {
		flagValue, tokenValue string
		exitCode              int
	}{
		{"2024-03-01", "", exitFailure},
		{"2024-03-01", "2024-04-01T00:00:00Z", exitFailure},
		{"2024-03-01T09:00:00Z", "2024-03-01T08:00:00Z", exitFailure},
		{"2024-03-01", "2024-03-01T23:59:59.999999999Z", exitSuccess},
		{" 2024-03-01\r", "2024-03-01T23:59:59.999999999Z", exitSuccess},
		{"2024-03-01T09:00:00+01:00", "2024-03-01T08:00:00Z", exitSuccess},
	} {
		handler := apitest.NewHandler(1)
		handler.Intercept(apitest.Reply(api.PageInfo{StopReason: api.StopEnd, StartTime: scenario.tokenValue}))
		exitCode, _, _ := runClientCommand(t, handler, "search", "--page-token=a", "--start-time", scenario.flagValue)
		assert.Equal(t, scenario.exitCode, exitCode, scenario)
	}
}

func TestFooterNamesNoStartTimeForArrivals(t *testing.T) {
	handler := apitest.NewHandler(2)
	handler.Intercept(apitest.Reply(api.Page{Rows: handler.Rows, PageInfo: api.PageInfo{StopReason: api.StopPageFull, NextPageToken: "n", RowOffset: -2}}))
	_, stdout, _ := runClientCommand(t, handler, "search", "--previous-page-token=a")
	assert.Contains(t, stdout, "2 rows, starting 2 before row 1.")
}
