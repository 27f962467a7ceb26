package terminal

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"github.com/fedsearch/fedsearch/api"
)

// maxListedUnverifiedCount is the most unverified sources that a footer names. More are only counted.
const maxListedUnverifiedCount = 5

var descriptionByNoPreviousReason = map[api.NoPreviousReason]string{
	api.NoPreviousUnseekable:    "a source cannot be read from a given time",
	api.NoPreviousUnorderedTies: "a source does not order rows with equal times",
	api.NoPreviousIncomplete:    "a source was unavailable, dropped or restarted",
	api.NoPreviousTokenSize:     "the token has no space for the position of every source",
	api.NoPreviousScanning:      "the scan has not reached a row yet",
}

// FormatFooter says which rows page holds, why it ended, which sources it searched, and how to continue.
func FormatFooter(page *api.Page) string {
	footer := "No rows."
	if rowCount := int64(len(page.Rows)); rowCount > 0 && page.RowOffset < 0 {
		origin := "the start time"
		if page.StartTime == "" {
			origin = "row 1"
		}
		footer = fmt.Sprintf("\n%s, starting %s before %s.", english.Plural(len(page.Rows), "row", ""), humanize.Comma(-page.RowOffset), origin)
	} else if rowCount > 0 {
		footer = fmt.Sprintf("\nRows %s to %s.", humanize.Comma(page.RowOffset+1), humanize.Comma(page.RowOffset+rowCount))
	}
	if page.StartTime != "" {
		footer += " Rows count from " + Sanitize(page.StartTime) + "."
	}
	switch {
	case page.NextPageToken == "":
		footer += " End of the results."
	case page.StopReason == api.StopUnavailable:
		footer += " Only unavailable sources remain."
	case page.StopReason != api.StopPageFull:
		footer += " The page ended early (" + Sanitize(string(page.StopReason)) + "); no row is missing."
	}
	if page.SourceCount > 0 {
		footer += " " + FormatCoverage(page.SourceCount, page.SkippedSources, page.UnavailableSources)
	}
	footer += FormatNotices(page.Notices)
	if len(page.DeferredSources) > 0 {
		footer += "\nSources whose further rows come later: " + Sanitize(strings.Join(page.DeferredSources, ", "))
	}
	footer += formatUnverified(page.UnverifiedSources)
	if page.PreviousPageToken != "" {
		footer += "\nPrevious page: --previous-page-token " + Sanitize(page.PreviousPageToken)
	} else if page.NoPreviousReason != "" {
		footer += "\nNo previous page: " + Sanitize(cmp.Or(descriptionByNoPreviousReason[page.NoPreviousReason], string(page.NoPreviousReason))) + "."
	}
	if page.NextPageToken != "" {
		footer += "\nNext page: --page-token " + Sanitize(page.NextPageToken)
	}
	return footer + "\n"
}

func formatUnverified(names []string) string {
	if len(names) == 0 {
		return ""
	}
	list := Sanitize(strings.Join(names, ", "))
	if len(names) > maxListedUnverifiedCount {
		list = fmt.Sprintf("%d sources (--json names them)", len(names))
	}
	return "\nPosition not verified, so a change in the source can skip or repeat a row: " + list
}

// FormatCoverage says how many of the selected sources were searched, and names the others with the reason.
func FormatCoverage(sourceCount int, skipped, unavailable []api.SourceFailure) string {
	omitted := slices.Concat(skipped, unavailable)
	isOmitted := map[string]bool{}
	for _, failure := range omitted {
		isOmitted[failure.Source] = true
	}
	return fmt.Sprintf("%d of %s searched.", sourceCount-len(isOmitted), english.Plural(sourceCount, "source", "")) + formatReasons("Not searched", omitted, joinNames)
}

// formatReasons returns a line for each reason in failures with the sources that have it, each after a line break.
func formatReasons(label string, failures []api.SourceFailure, formatNames func([]string) string) string {
	var reasons []string
	namesByReason := map[string][]string{}
	for _, failure := range failures {
		reason := strings.TrimSuffix(string(failure.Code)+": "+failure.Detail, ": ")
		if _, isListed := namesByReason[reason]; !isListed {
			reasons = append(reasons, reason)
		}
		namesByReason[reason] = append(namesByReason[reason], failure.ListSources()...)
	}
	var builder strings.Builder
	for _, reason := range reasons {
		builder.WriteString("\n" + Sanitize(strings.TrimSuffix(fmt.Sprintf("%s (%s): %s", label, reason, formatNames(namesByReason[reason])), ": ")))
	}
	return builder.String()
}
