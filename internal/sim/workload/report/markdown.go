package report

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
)

// WriteMarkdown renders r as Markdown tables that are aligned for a terminal. withTimeline adds a line for each
// second, as does any injected fault.
func (r *Result) WriteMarkdown(writer io.Writer, withTimeline bool) error {
	summary := r.Summarize()
	var text strings.Builder
	fmt.Fprintf(&text, "## %s\n\n", r.Workload)
	if r.Description != "" {
		fmt.Fprintf(&text, "%s\n\n", strings.TrimSpace(r.Description))
	}
	if len(r.Shards) < r.ShardCount {
		fmt.Fprintf(&text, "Partial result: %d of %d shards.\n\n", len(r.Shards), r.ShardCount)
	}
	writeTable(&text, r.listGroupRows(summary))
	writeTable(&text, r.listOutcomeRows(summary))
	writeTable(&text, r.listErrorRows())
	writeTable(&text, r.listBreakdownRows())
	writeTable(&text, r.listLateNodeRows())
	writeTable(&text, r.listLateRows())
	writeTable(&text, r.listCostRows(summary.Cost))
	if withTimeline || len(r.Events) > 0 {
		writeTable(&text, r.listTimelineRows(summary))
	}
	if r.ViolationCount > 0 {
		fmt.Fprintf(&text, "Wrong pages: %d\n\n- %s\n\n", r.ViolationCount, strings.Join(r.Violations, "\n- "))
	}
	_, err := io.WriteString(writer, text.String())
	return err
}

func (r *Result) listGroupRows(summary Summary) [][]string {
	rows := [][]string{{
		"group", "walks", "pages/s", "rows/s", "floor ms", "p50", "p99", "p99.9", "worst",
		"resume p50/floor", "resume p99/floor", "resume p99/round trip", "first p99/floor", "unserved", "retries", "longest token",
	}}
	for index, group := range r.Groups {
		figures := summary.Groups[index]
		rows = append(rows, slices.Concat(
			formatCells("%s %d %.1f %.0f %.0f", group.Name, group.WalkCount, figures.PagesPerSecond, figures.RowsPerSecond, group.FloorMilliseconds),
			formatPercentiles(figures.Percentiles, figures.UnservedCount),
			[]string{
				formatFigure("%.2f", figures.ResumeP50OverFloor, group.ResumeRatios.UnservedCount),
				formatFigure("%.2f", figures.ResumeP99OverFloor, group.ResumeRatios.UnservedCount),
				formatFigure("%.2f", figures.ResumeP99RoundTrips, group.ResumeRoundTrips.UnservedCount),
				formatFigure("%.2f", figures.FirstPageP99OverFloor, group.FirstPageRatios.UnservedCount),
			},
			formatCells("%d %d %d", figures.UnservedCount, group.RetryCount, group.LongestToken),
		))
	}
	return rows
}

func (r *Result) listOutcomeRows(summary Summary) [][]string {
	rows := [][]string{{"group", "outcome", "pages", "p50", "p99", "p99.9", "worst"}}
	for index, group := range r.Groups {
		figures := summary.Groups[index]
		for _, outcome := range Outcomes {
			if percentiles, ok := figures.ByOutcome[outcome]; ok && figures.UnservedCount > 0 {
				cells := formatCells("%s %s %d", group.Name, outcome, group.CountPages(outcome))
				rows = append(rows, append(cells, formatPercentiles(percentiles, 0)...))
			}
		}
	}
	return rows
}

func (r *Result) listErrorRows() [][]string {
	rows := [][]string{{"group", "error", "pages"}}
	for _, group := range r.Groups {
		for _, code := range slices.Sorted(maps.Keys(group.ErrorCounts)) {
			rows = append(rows, formatCells("%s %s %d", group.Name, code, group.ErrorCounts[code]))
		}
	}
	return rows
}

func (r *Result) listBreakdownRows() [][]string {
	rows := [][]string{{"group", "resumes", "pages", "up to /floor", "mean ms", "floor", "transfer", "compute", "queue", "connect", "wait", "several round trips"}}
	for _, group := range r.Groups {
		for _, band := range group.ResumeBreakdowns.ListBands() {
			row := formatCells("%s %s %d %.2f", group.Name, band.Name, band.PageCount, band.MaxFloorRatio)
			parts := []time.Duration{band.Transfer, band.Compute, band.Queue, band.Connect, band.Wait}
			for _, sum := range append([]time.Duration{band.Transfer + band.Compute + band.Queue + band.Connect + band.Wait, band.Floor}, parts...) {
				row = append(row, fmt.Sprintf("%.1f", sum.Seconds()*1000/float64(band.PageCount)))
			}
			rows = append(rows, append(row, fmt.Sprintf("%.0f%%", 100*float64(band.MultiRoundTripCount)/float64(band.PageCount))))
		}
	}
	return rows
}

func (r *Result) listLateNodeRows() [][]string {
	rows := [][]string{{"group", "nodes with late pages", "the node with the most", "its share"}}
	for _, group := range r.Groups {
		if counts := group.LateCountsByNode; len(counts) > 0 {
			node, lateCount := findMostFrequent(counts)
			rows = append(rows, formatCells("%s %d %s %.0f%%", group.Name, len(counts), node, 100*float64(counts[node])/float64(lateCount)))
		}
	}
	return rows
}

// findMostFrequent returns the key with the highest of counts, which must not be empty, and their sum.
func findMostFrequent(counts map[string]int64) (key string, sum int64) {
	for _, count := range counts {
		sum += count
	}
	return slices.MaxFunc(slices.Sorted(maps.Keys(counts)), func(left, right string) int { return cmp.Compare(counts[left], counts[right]) }), sum
}

func (r *Result) listLateRows() [][]string {
	rows := [][]string{{"group", "cause", "late pages", "of all pages", "most often the slowest source"}}
	for _, group := range r.Groups {
		for _, cause := range slices.Sorted(maps.Keys(group.LateCounts)) {
			counts := group.LateCounts[cause]
			name, lateCount := findMostFrequent(counts)
			cells := formatCells("%s %s %d %.2f%%", group.Name, cause, lateCount, 100*float64(lateCount)/float64(group.CountPages(Outcomes...)))
			rows = append(rows, append(cells, fmt.Sprintf("%s (%d)", cmp.Or(name, "none"), counts[name])))
		}
	}
	return rows
}

func (r *Result) listCostRows(cost Cost) [][]string {
	rows := [][]string{{"cost", "value"}}
	addRow := func(label, format string, value *float64) {
		if value != nil {
			rows = append(rows, []string{label, fmt.Sprintf(format, *value)})
		}
	}
	addRow("source requests a page", "%.2f", cost.SourceRequestsPerPage)
	addRow("source rows a page", "%.1f", cost.SourceRowsPerPage)
	addRow("source bytes a page", "%.0f", cost.SourceBytesPerPage)
	addRow("rows fetched for each row needed", "%.2f", cost.RowsFetchedPerRowNeeded)
	if usage := r.Sources; usage != nil {
		addRow("requests/s at the busiest source", "%.1f", new(float64(usage.MaxRequestCount)/r.DurationSeconds))
		addRow("most open connections at one source", "%.0f", new(float64(usage.MaxOpenConnectionCount)))
		addRow("new connections at all sources", "%.0f", new(float64(usage.NewConnectionCount)))
	}
	addRow("bytes from the gateways a page", "%.0f", cost.SiteBytesPerPage)
	if usage := r.SiteLinks; usage != nil {
		addRow("most open connections at one gateway", "%.0f", new(float64(usage.MaxOpenConnectionCount)))
		addRow("new connections at all gateways", "%.0f", new(float64(usage.NewConnectionCount)))
	}
	addRow("engine CPU a page", "%.0f µs", cost.EngineCPUMicroseconds)
	addProcessRows := func(kind, plural string, usage *EngineUsage) {
		if usage == nil {
			return
		}
		addRow(fmt.Sprintf("%s cores in use (%d %s)", kind, usage.NodeCount, plural), "%.1f", new(usage.CPUSeconds/r.DurationSeconds))
		rows = append(rows, []string{"peak resident memory of one " + kind, humanize.IBytes(uint64(max(usage.PeakResidentBytes, 0)))})
		if usage.PeakDescriptorCount > 0 {
			addRow("most file descriptors of one "+kind, "%.0f", new(float64(usage.PeakDescriptorCount)))
		}
	}
	addProcessRows("engine", "nodes", r.Engines)
	addProcessRows("gateway", "gateways", r.Gateways)
	addRow("load generator CPU a page", "%.0f µs", cost.DriverCPUMicroseconds)
	return rows
}

func (r *Result) listTimelineRows(summary Summary) [][]string {
	header := []string{"second"}
	for _, group := range r.Groups {
		header = append(header, group.Name+" pages", "p99", "unserved")
	}
	rows := [][]string{append(header, "events")}
	for index := 0; float64(index) < r.DurationSeconds; index++ {
		row := formatCells("%d", index)
		for _, group := range summary.Groups {
			var second SecondSummary
			if index < len(group.Timeline) {
				second = group.Timeline[index]
			}
			row = append(row, formatCells("%d %s %d", second.ServedCount, formatLatency(second.P99, second.UnservedCount), second.UnservedCount)...)
		}
		var events []string
		for _, event := range r.Events {
			if int(event.OffsetSeconds) == index {
				events = append(events, event.Description)
			}
		}
		rows = append(rows, append(row, strings.Join(events, "; ")))
	}
	return rows
}

// formatCells formats each value with the corresponding one of the space-separated formats.
func formatCells(formats string, values ...any) []string {
	cells := strings.Fields(formats)
	for index, value := range values {
		cells[index] = fmt.Sprintf(cells[index], value)
	}
	return cells
}

func formatPercentiles(percentiles Percentiles, unservedCount int64) []string {
	var cells []string
	for _, latency := range []*float64{percentiles.P50, percentiles.P99, percentiles.P999, percentiles.Worst} {
		cells = append(cells, formatLatency(latency, unservedCount))
	}
	return cells
}

func formatLatency(milliseconds *float64, unservedCount int64) string {
	return formatFigure("%.1f", milliseconds, unservedCount)
}

func formatFigure(format string, value *float64, unservedCount int64) string {
	switch {
	case value != nil:
		return fmt.Sprintf(format, *value)
	case unservedCount > 0:
		return "unserved"
	default:
		return "-"
	}
}

var cellEscaper = strings.NewReplacer("|", `\|`, "\t", " ", "\n", " ")

// writeTable writes rows, of which the first is the header. A table with only a header is omitted.
func writeTable(text *strings.Builder, rows [][]string) {
	if len(rows) == 1 {
		return
	}
	aligner := tabwriter.NewWriter(text, 0, 0, 1, ' ', 0)
	for _, row := range slices.Insert(rows, 1, slices.Repeat([]string{"---"}, len(rows[0]))) {
		for _, cell := range row {
			_, _ = fmt.Fprintf(aligner, "| %s\t", cellEscaper.Replace(cell)) // A strings.Builder does not fail.
		}
		_, _ = fmt.Fprintln(aligner, "|")
	}
	_ = aligner.Flush()
	text.WriteByte('\n')
}
