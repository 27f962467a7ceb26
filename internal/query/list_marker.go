package query

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// listMarkerPattern captures what may be the number or the bullet of a line of a term list, and may also be a part of the term, as
// in "1.5 million", "J. Smith" and "-draft".
var listMarkerPattern = regexp.MustCompile(`^\s*(?:((?:#|(?i:no\.|term)\s*)?\d{1,3}(?:\.\d{1,3})*[.:]?|(?:\pL|[ivxIVX]{2,5})\.|o)[\s\pZ]+\S|` +
	`(\d{1,3}\.)[\pL"“(]|([` + minusSigns[1:] + `-])\S*$|([` + minusSigns[1:] + `-])["“])`)

var romanNumerals = strings.Fields("i ii iii iv v vi vii viii ix x xi xii xiii xiv xv xvi xvii xviii xix xx")

// FindListMarker returns the start of term if that may be a list number or a bullet, or "".
func FindListMarker(term string) string {
	if groups := listMarkerPattern.FindStringSubmatch(term); groups != nil {
		return strings.Join(groups[1:], "")
	}
	return ""
}

// IsNextListMarker reports whether the results of FindListMarker for two consecutive lines count up, or are the same bullet.
func IsNextListMarker(first, second string) bool {
	firstPrefix, firstCounter := splitListMarker(first)
	secondPrefix, secondCounter := splitListMarker(second)
	firstNumber, err := strconv.Atoi(firstCounter)
	switch {
	case first == "" || firstPrefix != secondPrefix:
		return false
	case first == second:
		return first == "o" || strings.Contains(minusSigns, first)
	case err == nil:
		return secondCounter == strconv.Itoa(firstNumber+1)
	}
	romanIndex := slices.Index(romanNumerals, firstCounter)
	return romanIndex >= 0 && romanIndex+1 == slices.Index(romanNumerals, secondCounter) ||
		len(firstCounter) == 1 && secondCounter == string(firstCounter[0]+1)
}

// splitListMarker returns the last counter of a marker such as 2.1. in lower case, and the text before it.
func splitListMarker(marker string) (prefix, counter string) {
	marker = strings.ToLower(strings.TrimRight(marker, ".:"))
	index := strings.LastIndexAny(marker, ".# ") + 1
	return marker[:index], strings.TrimLeft(marker[index:], "0")
}

// listTermNotes returns the notes of q as a term of a report. Each names the term.
func (q *Query) listTermNotes() (notes []string) {
	if q.grammar < Grammar7 {
		return q.notes
	}
	for _, note := range q.notes {
		notes = append(notes, fmt.Sprintf("term %.64q: %s", q.namedText, note))
	}
	if marker := FindListMarker(q.namedText); marker != "" {
		notes = append(notes, fmt.Sprintf("term %.64q: %q is read as a part of the term; remove it if it is a list number or a bullet", q.namedText, marker))
	}
	return notes
}
