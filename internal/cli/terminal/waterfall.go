package terminal

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/dustin/go-humanize"

	"github.com/fedsearch/fedsearch/api"
)

// timelineWidth is the number of characters that stand for the duration of a page.
const timelineWidth = 30

var descriptionByCause = map[api.Cause]string{
	api.CauseQueue:   "waiting for the node's memory or the source's limits",
	api.CauseConnect: "opening a connection",
	api.CauseScan:    "reading many rows or replies",
	api.CauseSource:  "waiting for the source's reply",
	api.CauseNode:    "work on the node",
}

// FormatWaterfall returns the cause of a page's duration, and a line for each source, slowest first.
func FormatWaterfall(profile *api.Profile) string {
	var text strings.Builder
	fmt.Fprintf(&text, "\nThe page took %.0f ms, of which %.0f ms in the node's queue.\n", profile.DurationMS, profile.QueueMS)
	fmt.Fprintf(&text, "Cause: %s (%s).", Sanitize(string(profile.Cause)), descriptionByCause[profile.Cause])
	if profile.SlowestSource != "" {
		fmt.Fprintf(&text, " Slowest source: %s.", Sanitize(profile.SlowestSource))
	}
	text.WriteString("\n\n")
	sources := slices.SortedStableFunc(slices.Values(profile.Sources), func(left, right api.SourceProfile) int {
		return cmp.Compare(right.SumMilliseconds(), left.SumMilliseconds())
	})
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "SOURCE\tROUTE\tREQUESTS\tROUND TRIPS\tROWS\tBYTES\tQUEUE\tCONNECT\tWAIT\tTIMELINE")
	for _, source := range sources {
		fmt.Fprintf(table, "%s\t%s\t%d\t%d\t%d\t%s\t%.0f\t%.0f\t%.0f\t|%s|\n", Sanitize(source.Source), Sanitize(string(source.Route)),
			source.Requests, source.RoundTrips, source.Rows, humanize.Bytes(uint64(source.Bytes)),
			source.QueueMS, source.ConnectMS, source.WaitMS, formatTimeline(&source, profile.DurationMS))
	}
	_ = table.Flush() // A strings.Builder does not fail.
	return text.String() + "Times are in milliseconds. A timeline shows the totals of queue (.), connect (+) and wait (#).\n"
}

// formatTimeline returns timelineWidth characters that span durationMS.
func formatTimeline(source *api.SourceProfile, durationMS float64) string {
	const symbols = " .+#"
	var timeline strings.Builder
	var endMS float64
	for index, milliseconds := range [len(symbols)]float64{source.StartMS, source.QueueMS, source.ConnectMS, source.WaitMS} {
		endMS += milliseconds
		end := int(math.Round(min(endMS/max(durationMS, 1), 1) * timelineWidth))
		timeline.WriteString(strings.Repeat(symbols[index:index+1], max(end-timeline.Len(), 0)))
	}
	return fmt.Sprintf("%-*s", timelineWidth, timeline.String())
}
