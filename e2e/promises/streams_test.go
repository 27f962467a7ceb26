package promises

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"iter"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/tidwall/gjson"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/base/sleep"
	"github.com/fedsearch/fedsearch/internal/sim/workload/apiclient"
)

// streamLine is a line of /v1/export or /v1/count.
type streamLine struct {
	api.ExportLine
	Count            int64            `json:"count"`
	CountsBySource   map[string]int64 `json:"counts_by_source"`
	CountsByMonth    map[string]int64 `json:"counts_by_month"`
	CountWithoutTime int64            `json:"count_without_time"`
}

// readStream yields the complete lines of a stream from a random node. An error response becomes an error line.
func (c *client) readStream(ctx context.Context, path string, request api.SearchRequest) iter.Seq[*streamLine] {
	return func(yield func(*streamLine) bool) {
		response, err := apiclient.PostJSON(ctx, c.httpClient, c.drawNodeURL()+path, request)
		if err != nil {
			return
		}
		defer response.Body.Close()
		decoder := json.NewDecoder(response.Body)
		for {
			line := &streamLine{}
			var target any = line
			if response.StatusCode != http.StatusOK {
				target = &line.Error
			}
			if decoder.Decode(target) != nil || !yield(line) {
				return
			}
		}
	}
}

// exportSearch resumes from the last checkpoint until the export ends, and discards the rows that follow a checkpoint in a cut stream.
func (c *client) exportSearch(ctx context.Context, selected *search) {
	next := exchange{search: selected, move: moveFirst, request: selected.buildRequest()}
	c.unserved = &next
	for ; ctx.Err() == nil; _ = sleep.For(ctx, retryDelay) {
		next.recordStart()
		batch := new(next)
		lineCount := 0
		for line := range c.readStream(ctx, "/v1/export?summary=true", next.request) {
			lineCount++
			if line.Row != nil {
				batch.addRow(*line.Row)
				continue
			}
			batch.isExport = true
			batch.problem = line.Error
			batch.info = api.PageInfo{NextPageToken: line.PageToken, UnverifiedSources: line.UnverifiedSources, Complete: true}
			c.recordExchange(batch)
			if line.End {
				batch.info.UnverifiedSources = line.Summary.UnverifiedSources
				c.unserved = nil
				return
			}
			if line.Error != nil {
				c.unserved = batch
				next.restartLostSources(batch)
				break
			}
			next = batch.follow(moveNext)
			next.start = batch.start
			next.firstTick = batch.firstTick
			batch = new(next)
		}
		if lineCount > 0 && len(batch.listFailures()) == 0 {
			next.failoverCount++
		}
	}
}

// countSearch resumes from the last checkpoint until the count ends.
func (c *client) countSearch(ctx context.Context, selected *search) {
	count := &exchange{search: &search{selected.query, api.OrderInterleave, selected.sources}, move: moveFirst}
	count.request = count.search.buildRequest()
	count.recordStart()
	c.unserved = count
	for ; ctx.Err() == nil; _ = sleep.For(ctx, retryDelay) {
		attempt := new(*count)
		attempt.start = time.Now() // The ticks span the whole count.
		hasCheckpoint := false
		for line := range c.readStream(ctx, "/v1/count", count.request) {
			switch {
			case line.End:
				count.counts = &api.Counts{Count: line.Count, CountsBySource: line.CountsBySource, CountsByMonth: line.CountsByMonth, CountWithoutTime: line.CountWithoutTime}
				c.recordExchange(count)
				c.unserved = nil
				return
			case line.Error != nil:
				attempt.problem = line.Error
				c.recordExchange(attempt)
				c.unserved = attempt
				count.restartLostSources(attempt)
			default:
				hasCheckpoint = true
				count.request = api.SearchRequest{PageToken: line.PageToken}
			}
		}
		if hasCheckpoint && len(attempt.listFailures()) == 0 {
			count.failoverCount++
		}
	}
}

// runExportCommand kills "fedsearch export" at random times, and runs it again on a random node until it succeeds. It records the
// file as one reply. It omits the sources that could need --restart-sources.
func (c *client) runExportCommand(ctx context.Context, selected *search, outputDirectory string) {
	keyed := &search{selected.query, selected.order, slices.DeleteFunc(slices.Clone(selected.sources), selected.lacksKey)}
	export := &exchange{search: keyed, move: moveFirst, isExport: true}
	export.recordStart()
	c.unserved = export
	path := filepath.Join(outputDirectory, fmt.Sprintf("export-%d.jsonl", len(c.history)))
	for ; ctx.Err() == nil; _ = sleep.For(ctx, retryDelay) {
		timeout := time.Duration(100+c.random.IntN(3000)) * time.Millisecond
		if c.faultPhase.Err() != nil {
			timeout = completionTimeout
		}
		commandContext, cancel := context.WithTimeout(ctx, timeout)
		output, err := exec.CommandContext(commandContext, c.binaryPath, "export", "--server", c.drawNodeURL(), "--output", path,
			"--order", string(keyed.order), "--sources", strings.Join(keyed.listSourceNames(), ","), keyed.text).CombinedOutput()
		cancel()
		if err == nil {
			export.defect = ""
			export.readExportFile(path)
			c.recordExchange(export)
			c.unserved = nil
			return
		}
		export.defect = string(output)
		export.failoverCount++
	}
}

func (e *exchange) readExportFile(path string) {
	content, _ := os.ReadFile(path) // A missing file has no rows, which the checker reports.
	for line := range bytes.Lines(content) {
		var received api.Row
		_ = json.Unmarshal(line, &received) // addRow rejects an empty row.
		e.addRow(received)
	}
	manifest, _ := os.ReadFile(path + ".manifest.json") // A missing manifest is not complete.
	e.info.Complete = gjson.GetBytes(manifest, "complete").Bool()
	for _, name := range gjson.GetBytes(manifest, "sources_searched.#(unverified==true)#.source").Array() {
		e.info.UnverifiedSources = append(e.info.UnverifiedSources, name.Str)
	}
	if rowCount := gjson.GetBytes(manifest, "row_count").Int(); rowCount != int64(len(e.rows)) {
		e.defect += fmt.Sprintf("the manifest has row_count %d, and the file %d valid rows", rowCount, len(e.rows))
	}
}
