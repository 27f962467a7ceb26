package terminal

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"github.com/fedsearch/fedsearch/api"
)

// FormatCounts returns the result of a count: a table by source, one by month, the total, and what was not searched.
func FormatCounts(counts *api.Counts) string {
	byMonth := maps.Collect(maps.All(counts.CountsByMonth))
	if counts.CountWithoutTime > 0 {
		byMonth["no time"] = counts.CountWithoutTime
	}
	return formatCountTable("SOURCE", counts.CountsBySource) + formatCountTable("MONTH (UTC)", byMonth) + formatTotals(counts)
}

func formatTotals(counts *api.Counts) string {
	return fmt.Sprintf("%s %s. %s\n", humanize.Comma(counts.Count), english.PluralWord(int(counts.Count), "row", ""),
		FormatCoverage(counts.SourceCount, counts.SkippedSources, counts.UnavailableSources)+FormatUnread(&counts.UnreadRows)+FormatNotices(counts.Notices)+formatUnverified(counts.UnverifiedSources))
}

func formatCountTable(heading string, countByName map[string]int64) string {
	if len(countByName) == 0 {
		return ""
	}
	const countHeading = "ROWS"
	nameWidth, countWidth := len(heading), len(countHeading)
	for name, count := range countByName {
		nameWidth, countWidth = max(nameWidth, len(name)), max(countWidth, len(humanize.Comma(count)))
	}
	var table strings.Builder
	fmt.Fprintf(&table, "%-*s  %*s\n", nameWidth, heading, countWidth, countHeading)
	for _, name := range slices.Sorted(maps.Keys(countByName)) {
		fmt.Fprintf(&table, "%-*s  %*s\n", nameWidth, Sanitize(name), countWidth, humanize.Comma(countByName[name]))
	}
	return table.String() + "\n"
}
