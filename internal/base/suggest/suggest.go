// Package suggest proposes a correction for a misspelled name.
package suggest

import (
	"fmt"
	"strings"
	"unicode/utf8"

	"github.com/agnivade/levenshtein"
)

const (
	// maxNameBytes bounds the quadratic cost of the edit distance.
	maxNameBytes = 128
	// maxListedCount is the largest number of candidates that a hint lists.
	maxListedCount = 24
)

// FormatHint returns a clause to append to an error about the unknown name: the nearest candidate if one is
// close, otherwise the list of candidates if it is short, otherwise the empty string.
func FormatHint(name string, candidates []string) string {
	if nearest, ok := FindNearest(name, candidates); ok {
		return fmt.Sprintf("; did you mean %q?", nearest)
	}
	if len(candidates) == 0 || len(candidates) > maxListedCount {
		return ""
	}
	return "; expected one of: " + strings.Join(candidates, ", ")
}

// FindNearest returns the candidate with the least edit distance from name, if one is close enough for a typing error.
func FindNearest(name string, candidates []string) (nearest string, ok bool) {
	if len(name) > maxNameBytes {
		return "", false
	}
	distanceLimit := max(2, utf8.RuneCountInString(name)/3) + 1
	for _, candidate := range candidates {
		distance := levenshtein.ComputeDistance(strings.ToLower(name), strings.ToLower(candidate))
		if distance < distanceLimit {
			nearest = candidate
			ok = true
			distanceLimit = distance
		}
	}
	return nearest, ok
}
