package htmltext

import (
	"strings"

	"github.com/fedsearch/fedsearch/internal/base/wordbreak"
)

const (
	// styleMarker is a possible word boundary of a second kind, beside wordbreak.Marker. Editors put such ones inside words, so a
	// line is also read with only one kind as boundaries.
	styleMarker = "\ufdd0"
	// contextBytes is the least text that a passage has on either side of a marker, so that phrases match.
	contextBytes = 256
)

// resolveMarkers is wordbreak.Resolve for a text that has both kinds of marker.
func resolveMarkers(text string) (joined, splitLines string) {
	joined, splitLines = wordbreak.Resolve(strings.ReplaceAll(text, styleMarker, wordbreak.Marker))
	if splitLines == "" || !strings.Contains(text, styleMarker) {
		return joined, splitLines
	}
	readings := []string{splitLines}
	for _, passage := range listPassages(text, wordbreak.Marker) {
		_, splitAtMarkers := wordbreak.Resolve(strings.ReplaceAll(passage, styleMarker, ""))
		_, splitAtStyles := wordbreak.Resolve(styleOnlyReplacer.Replace(passage))
		if splitAtMarkers != "" && splitAtStyles != "" {
			readings = append(readings, splitAtMarkers, splitAtStyles)
		}
	}
	return joined, strings.Join(readings, "")
}

var styleOnlyReplacer = strings.NewReplacer(wordbreak.Marker, "", styleMarker, wordbreak.Marker)

// listPassages returns the parts of the lines of text that lie around marker. They end between words, and do not overlap.
func listPassages(text, marker string) (passages []string) {
	const spaces = " \t\n" + sourceLineEnd
	for line := range strings.Lines(text) {
		start, end := 0, 0
		for offset := 0; strings.Contains(line[offset:], marker); offset += len(marker) {
			offset += strings.Index(line[offset:], marker)
			if gap := strings.LastIndexAny(line[end:max(end, offset-contextBytes)], spaces); gap >= 0 {
				if end > 0 {
					passages = append(passages, line[start:end])
				}
				start = end + gap + 1
			}
			end = max(end, min(offset+contextBytes, len(line)))
			for end < len(line) && strings.IndexByte(spaces, line[end]) < 0 {
				end++
			}
		}
		if end > 0 {
			passages = append(passages, line[start:end])
		}
	}
	return passages
}
