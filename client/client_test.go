package client_test

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/client"
	"github.com/fedsearch/fedsearch/internal/testutil/apitest"
)

var zebraRequest = api.SearchRequest{Query: apitest.Query}

// handlerTransport calls a handler without a socket, so that tests can run on the clock of synctest.
type handlerTransport struct{ handler http.Handler }

func (h handlerTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	h.handler.ServeHTTP(recorder, request)
	if err := context.Cause(request.Context()); err != nil {
		return nil, err
	}
	return recorder.Result(), nil
}

func newClient(t *testing.T, handler http.Handler, options client.Options) *client.Client {
	t.Helper()
	options.HTTPClient = &http.Client{Transport: handlerTransport{handler}}
	server, err := client.New("https://search.test", options)
	require.NoError(t, err)
	return server
}

func replyText(status int, retryAfter, body string) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Retry-After", retryAfter)
		writer.WriteHeader(status)
		_, _ = io.WriteString(writer, body)
	}
}

func newSourceProblem(code api.SourceCode) *api.Problem {
	problem := api.NewProblem(api.CodeSourceFailed, "source failed")
	problem.Sources = []api.SourceFailure{{Source: "mail", Code: code}}
	return problem
}

func collectExport(ctx context.Context, server *client.Client) (rows []api.Row, _ error) {
	for batch, err := range server.Export(ctx, zebraRequest) {
		if err != nil {
			return rows, err
		}
		rows = append(rows, batch.Rows...)
	}
	return rows, nil
}

func TestNewRejectsInvalidOptions(t *testing.T) {
	_, err := client.New("search.test:8080", client.Options{})
	require.ErrorContains(t, err, "must have the form")
	_, err = client.New("http://search.test", client.Options{BearerToken: "secret"})
	require.ErrorContains(t, err, "requires https")
	_, err = client.New("http://[::1]:8080", client.Options{BearerToken: "secret"})
	require.NoError(t, err)
}

func TestSearchSendsBearerTokenAndRejectsForeignResponse(t *testing.T) {
	server := newClient(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		assert.Equal(t, "Bearer secret", request.Header.Get("Authorization"))
		replyText(http.StatusOK, "", "{}")(writer, request)
	}), client.Options{BearerToken: "secret"})
	_, err := server.Search(t.Context(), zebraRequest)
	require.ErrorContains(t, err, "not a fedsearch page")
}

func TestSearchHonorsRetryAfter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start, handler := time.Now(), apitest.NewHandler(1)
		handler.Intercept(
			replyText(http.StatusServiceUnavailable, start.Add(20*time.Second).UTC().Format(http.TimeFormat), "<html>"),
			replyText(http.StatusTooManyRequests, "7", ""))
		page, err := newClient(t, handler, client.Options{}).Search(t.Context(), zebraRequest)
		require.NoError(t, err)
		assert.Len(t, page.Rows, 1)
		assert.WithinRange(t, time.Now(), start.Add(27*time.Second), start.Add(28*time.Second))
	})
}

func TestSearchRetriesOnlyTransientFailures(t *testing.T) {
	for name, scenario := range map[string]struct {
		handler      http.HandlerFunc
		attemptCount int
		message      string
	}{
		"source timeout":    {apitest.Reply(newSourceProblem(api.SourceTimeout)), client.DefaultMaxAttempts, "source_failed"},
		"token too new":     {apitest.Reply(api.NewProblem(api.CodeTokenTooNew, "format 3")), client.DefaultMaxAttempts, "token_too_new"},
		"source changed":    {apitest.Reply(newSourceProblem(api.SourceChanged)), client.DefaultMaxAttempts, "source_failed"},
		"delayed refusal":   {replyText(http.StatusOK, "", `  {"error":{"status":503,"code":"overloaded"}}`), client.DefaultMaxAttempts, "overloaded"},
		"only heartbeats":   {replyText(http.StatusOK, "", "  "), client.DefaultMaxAttempts, "cut"},
		"cursor loop":       {apitest.Reply(newSourceProblem(api.SourceCursorLoop)), 1, "source_failed"},
		"invalid query":     {apitest.Reply(api.NewProblem(api.CodeInvalidQuery, "unclosed quote")), 1, "unclosed quote"},
		"long Retry-After":  {replyText(http.StatusServiceUnavailable, "3600", ""), 1, "503"},
		"unresponsive node": {func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() }, client.DefaultMaxAttempts, "sent nothing for 2m"},
	} {
		synctest.Test(t, func(t *testing.T) {
			attemptCount := 1
			_, err := newClient(t, scenario.handler, client.Options{OnRetry: func(error, time.Duration) { attemptCount++ }}).Search(t.Context(), zebraRequest)
			require.ErrorContains(t, err, scenario.message, name)
			assert.Equal(t, scenario.attemptCount, attemptCount, name)
		})
	}
}

func TestSearchStopsWaitingWhenContextEnds(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	server := newClient(t, replyText(http.StatusServiceUnavailable, "300", ""), client.Options{OnRetry: func(error, time.Duration) { cancel() }})
	_, err := server.Search(ctx, zebraRequest)
	require.ErrorIs(t, err, context.Canceled)
}

func TestIterateRowsDoesNotEndSilentlyWhileSourceHasRemainingRows(t *testing.T) {
	handler := apitest.NewHandler(10)
	handler.Intercept(nil,
		apitest.Reply(api.PageInfo{StopReason: api.StopScanLimit, NextPageToken: apitest.FormatToken(3)}), nil,
		apitest.Reply(api.PageInfo{StopReason: api.StopUnavailable, NextPageToken: "remaining", UnavailableSources: newSourceProblem(api.SourceTimeout).Sources}))
	var rows []api.Row
	var problem *api.Problem
	for row, err := range newClient(t, handler, client.Options{}).IterateRows(t.Context(), api.SearchRequest{Query: "*", AllowIncomplete: true}) {
		if err != nil {
			require.ErrorAs(t, err, &problem)
		} else {
			rows = append(rows, row)
		}
	}
	assert.Equal(t, handler.Rows[:6], rows)
	require.NotNil(t, problem)
	assert.Equal(t, "mail", problem.Sources[0].Source)
	assert.True(t, handler.ListRequests()[3].AllowIncomplete)
}

func TestExportResumesStreamCutAtEveryByte(t *testing.T) {
	handler := apitest.NewHandler(7)
	handler.Rows[4].Late, handler.Rows[5].ID = true, "a\"\n"
	stream := httptest.NewRecorder()
	apitest.Reply(handler.ListExportLines(0)...)(stream, nil)
	synctest.Test(t, func(t *testing.T) {
		server := newClient(t, handler, client.Options{})
		for length := range stream.Body.Len() {
			handler.Intercept(replyText(http.StatusOK, "", stream.Body.String()[:length]))
			rows, err := collectExport(t.Context(), server)
			require.NoError(t, err)
			require.Equal(t, handler.Rows, rows, "cut after %d bytes", length)
		}
	})
}

func TestExportCountsOnlyConsecutiveFailures(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler := apitest.NewHandler(20)
		failure := api.ExportLine{Error: newSourceProblem(api.SourceUnreachable)}
		for rowOffset := 0; rowOffset < 12; rowOffset += apitest.BatchSize {
			handler.Intercept(apitest.Reply(append(handler.ListExportLines(rowOffset)[:apitest.BatchSize+2], failure)...))
		}
		handler.Intercept(apitest.Reply(api.ExportLine{PageToken: apitest.FormatToken(12)}, failure))
		rows, err := collectExport(t.Context(), newClient(t, handler, client.Options{MaxAttempts: 2}))
		assert.Equal(t, failure.Error, err)
		assert.Equal(t, handler.Rows[:12], rows)
	})
}

func TestExportTimesOutStalledStream(t *testing.T) {
	stalled := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		assert.NoError(t, json.NewEncoder(writer).Encode(api.ExportLine{PageToken: "a"}))
		assert.NoError(t, http.NewResponseController(writer).Flush())
		<-request.Context().Done()
	}))
	defer stalled.Close()
	server, err := client.New(stalled.URL, client.Options{MaxAttempts: 1, IdleTimeout: 100 * time.Millisecond})
	require.NoError(t, err)
	_, err = collectExport(t.Context(), server)
	require.ErrorContains(t, err, "sent nothing")
}

func TestExportRestartsASourceOnlyOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler := apitest.NewHandler(7)
		handler.Rows[1].MayRepeat = true
		tooNew := api.ExportLine{Error: api.NewProblem(api.CodeTokenTooNew, "format 3")}
		handler.Intercept(apitest.Reply(tooNew.Error), apitest.Reply(append(handler.ListExportLines(0)[:apitest.BatchSize+1], tooNew)...))
		request := api.SearchRequest{PageToken: apitest.FormatToken(0), RestartSources: []string{"mail"}}
		var rows []api.Row
		for batch, err := range newClient(t, handler, client.Options{}).Export(t.Context(), request) {
			require.NoError(t, err)
			assert.Equal(t, batch.NextPageToken == "", batch.Summary != nil)
			rows = append(rows, batch.Rows...)
		}
		assert.Equal(t, handler.Rows, rows)
		assert.Equal(t, []api.SearchRequest{request, request, {PageToken: apitest.FormatToken(3)}}, handler.ListRequests())
	})
}

func TestDownloadContentStartsAgainAfterACut(t *testing.T) {
	handler := apitest.NewHandler(1)
	handler.Intercept(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Disposition", "attachment")
		writer.Header().Set("Content-Length", "100")
		_, _ = io.WriteString(writer, "Sub")
	})
	httpServer := httptest.NewServer(handler)
	defer httpServer.Close()
	server, err := client.New(httpServer.URL, client.Options{})
	require.NoError(t, err)
	var bodies []string
	require.NoError(t, server.DownloadContent(t.Context(), handler.Rows[0].GetReference(), func(content *client.Content) error {
		body, err := io.ReadAll(content.Body)
		bodies = append(bodies, string(body))
		return err
	}))
	assert.Equal(t, []string{"Sub", apitest.FormatOriginal("0")}, bodies)

	err = server.DownloadContent(t.Context(), handler.Rows[0].GetReference(), func(*client.Content) error { return io.ErrShortWrite })
	require.ErrorIs(t, err, io.ErrShortWrite)
	assert.Len(t, handler.ListRequests(), 3)
}

func TestCopyIndexGroupsRowsByMessageID(t *testing.T) {
	var index client.CopyIndex
	for _, row := range [][2]string{{"1", `"<a@x>"`}, {"2", `"b@x"`}, {"3", `" a@x"`}, {"2", `"b@x"`}, {"4", `""`}, {"5", `null`}, {"6", `"A@x"`}} {
		index.AddRow(api.Row{Source: "mail", ID: row[0], Fields: json.RawMessage(`{"message_id":` + row[1] + `}`)})
	}
	assert.Equal(t, []client.CopyGroup{{MessageID: "a@x", Rows: []api.RecordReference{{Source: "mail", ID: "1"}, {Source: "mail", ID: "3"}}}},
		slices.Collect(index.IterateGroups()))
}

func TestExportContinuesWithARenewedToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler, expired := apitest.NewHandler(7), api.NewProblem(api.CodeUnauthenticated, "expired")
		interrupted := apitest.Reply(append(handler.ListExportLines(0)[:apitest.BatchSize+1], api.ExportLine{Error: expired})...)
		tokenCount := 0
		server := newClient(t, handler, client.Options{GetBearerToken: func(context.Context) (string, error) {
			tokenCount++
			return "token", nil
		}})
		handler.Intercept(interrupted)
		rows, err := collectExport(t.Context(), server)
		require.NoError(t, err)
		assert.Equal(t, handler.Rows, rows)
		assert.Equal(t, 2, tokenCount)

		handler.Intercept(interrupted, apitest.Reply(expired))
		_, err = collectExport(t.Context(), server)
		assert.Equal(t, expired, err)
	})
}

func TestCountResumesWhileItMakesProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler := apitest.NewHandler(0)
		failure := api.CountLine{Error: newSourceProblem(api.SourceTimeout)}
		for _, count := range []int64{1, 2, 3, 3} {
			handler.Intercept(apitest.Reply(api.CountLine{PageToken: apitest.FormatToken(int(count)), Counts: &api.Counts{Count: count}}, failure))
		}
		var counts []int64
		var lastError error
		for line, err := range newClient(t, handler, client.Options{MaxAttempts: 2}).Count(t.Context(), zebraRequest) {
			if lastError = err; err == nil {
				counts = append(counts, line.Count)
			}
		}
		assert.Equal(t, []int64{1, 2, 3, 3}, counts)
		assert.Equal(t, failure.Error, lastError)
		assert.Equal(t, api.SearchRequest{PageToken: apitest.FormatToken(3)}, handler.ListRequests()[3])
	})
}

func TestQueryThatIsNotUTF8IsRefused(t *testing.T) {
	handler := apitest.NewHandler(1)
	server, request := newClient(t, handler, client.Options{MaxAttempts: 1}), api.SearchRequest{Query: "M\xfcller"}
	_, err := server.Search(t.Context(), request)
	require.ErrorContains(t, err, "valid UTF-8")
	_, err = server.Explain(t.Context(), api.ExplainRequest{SearchRequest: request})
	require.ErrorContains(t, err, "valid UTF-8")
	for _, err := range server.Export(t.Context(), request) {
		require.ErrorContains(t, err, "valid UTF-8")
	}
	for _, err := range server.Count(t.Context(), request) {
		require.ErrorContains(t, err, "valid UTF-8")
	}
	assert.Empty(t, handler.ListRequests())
}

func TestExportWithoutRowsResumesWhileItsScanAdvances(t *testing.T) {
	shutdown := api.NewProblem(api.CodeOverloaded, "the node is shutting down")
	for _, scenario := range []struct {
		failure    *api.Problem
		rowOffsets []int
		isFinished bool
	}{
		{shutdown, []int{1, 2, 3, 4}, true},
		{shutdown, []int{1, 2, 1, 2}, false},
		{newSourceProblem(api.SourceTimeout), []int{1, 2, 3, 4}, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			handler := apitest.NewHandler(0)
			for _, rowOffset := range scenario.rowOffsets {
				handler.Intercept(apitest.Reply(api.ExportLine{PageToken: apitest.FormatToken(rowOffset)}, api.ExportLine{Error: scenario.failure}))
			}
			var lastError error
			for _, err := range newClient(t, handler, client.Options{MaxAttempts: 2}).Export(t.Context(), zebraRequest) {
				lastError = err
			}
			assert.Equal(t, scenario.isFinished, lastError == nil, scenario)
		})
	}
}

func TestBackwardIterationFailsInTheMiddleOfAnInterleave(t *testing.T) {
	for order, expectsError := range map[api.Order]bool{api.OrderInterleave: true, api.OrderOldest: false} {
		handler := apitest.NewHandler(0)
		routes := http.NewServeMux()
		routes.Handle("/", handler)
		routes.Handle("/v1/explain", replyText(http.StatusOK, "", `{"order":"`+string(order)+`"}`))
		handler.Intercept(apitest.Reply(api.PageInfo{StopReason: api.StopPageFull, RowOffset: 50, PageToken: "a", NextPageToken: "b"}))
		var lastErr error
		for _, err := range newClient(t, routes, client.Options{}).IteratePagesBackward(t.Context(), api.SearchRequest{PageToken: "a"}) {
			lastErr = err
		}
		assert.Equal(t, expectsError, lastErr != nil, "order %s: %v", order, lastErr)
	}
}
