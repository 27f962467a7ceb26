package terminal

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/fedsearch/fedsearch/api"
)

// maxListedNameCount is the most sources that a note names. The others are only counted.
const maxListedNameCount = 5

func joinNames(names []string) string { return strings.Join(names, ", ") }

func abbreviateNames(names []string) string {
	if len(names) <= maxListedNameCount {
		return joinNames(names)
	}
	return fmt.Sprintf("%s and %d more", joinNames(names[:maxListedNameCount]), len(names)-maxListedNameCount)
}

// FormatNotices returns a line for each distinct notice with its first sources, each after a line break.
func FormatNotices(notices []api.SourceFailure) string {
	return formatReasons("Note", notices, abbreviateNames)
}

// FormatUnread returns a line on the rows that might have matched, after a line break. It is empty if there are none.
func FormatUnread(unread *api.UnreadRows) string {
	if unread == nil || unread.SumCounts() == 0 && len(unread.UnknownSources) == 0 {
		return ""
	}
	var reasons []string
	for _, reason := range slices.Sorted(maps.Keys(unread.CountsByReason)) {
		reasons = append(reasons, reason+": "+humanize.Comma(unread.CountsByReason[reason]))
	}
	number := fmt.Sprintf("%s (%s)", humanize.Comma(unread.SumCounts()), joinNames(reasons))
	if unknown := "unknown for " + abbreviateNames(unread.UnknownSources); unread.SumCounts() == 0 {
		number = unknown
	} else if len(unread.UnknownSources) > 0 {
		number += ", and " + unknown
	}
	return "\n" + Sanitize("Rows that did not match, but have a part that could not be read: "+number+
		". The query unsearchable:true finds them.")
}
