package pdf

import (
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/fedsearch/fedsearch/internal/base/reading"
	"github.com/fedsearch/fedsearch/internal/query/fold"
)

// A marker stands at a position in the text that has two readings. No glyph yields a control character.
const (
	// markerScript is the edge of a superscript or a subscript.
	markerScript = "\x01"
	// markerOptionalHyphen is a hyphen that probably only splits a word.
	markerOptionalHyphen = "\x02"
	// markerSoftHyphen is a visible U+00AD inside a line. Some fonts map every hyphen to it.
	markerSoftHyphen = "\x03"
	// markerFinalHyphen is a hyphen and the end of a line, before a capital or a digit.
	markerFinalHyphen = "\x04"
	// markerWrap is the end of a line that may lie inside a word.
	markerWrap = "\x05"
	// markerCell may be the edge of a table cell, or only of a run inside a word.
	markerCell = "\x06"
	// markerRedrawn precedes a character that is either overprinted, or both the last of one cell and the first of the next.
	markerRedrawn = "\x07"
)

// readingsByMarker holds the displayed text of each marker, and its alternative.
var readingsByMarker = map[string][2]string{
	markerScript: {" ", ""}, markerOptionalHyphen: {"", "-"}, markerSoftHyphen: {"-", ""}, markerFinalHyphen: {"-\n", ""},
	markerWrap: {"\n", ""}, markerCell: {"", " "}, markerRedrawn: {"", ""},
}

// footnoteMarkPattern matches numbers, reference signs or letters up to the end of a word. Group 1 is the mark.
var footnoteMarkPattern = regexp.MustCompile(`^((?:[\[(]?(?:\d{1,3}|[*†‡§]+)[\]),–-]*)+|[ivx]{2,4}|[a-z])(?:[^\pL\pN]|$)`)

// resolveMarkers returns marked as it is displayed, with an alternative for each marker and each mark of a footnote.
func resolveMarkers(marked string) reading.Text {
	const maxMarkBytes = 32
	var value []byte
	var alternatives []reading.Alternative
	for index := findMarker(marked); index >= 0; index = findMarker(marked) {
		marker, readings := marked[index:index+1], readingsByMarker[marked[index:index+1]]
		start := len(value) + index
		value, marked = append(append(value, marked[:index]...), readings[0]...), marked[index+1:]
		add := func(end int, text string) {
			alternatives = append(alternatives, reading.Alternative{Start: start, End: end, Text: text})
		}
		if marker == markerRedrawn {
			_, length := utf8.DecodeRuneInString(marked)
			add(start, marked[:length])
			add(start, marked[:length]+" ")
			continue
		}
		add(len(value), readings[1])
		if marker != markerScript {
			continue
		}
		if groups := footnoteMarkPattern.FindStringSubmatch(marked[:min(len(marked), maxMarkBytes)]); groups != nil {
			add(len(value)+len(groups[1]), " ")
		}
	}
	if alternatives == nil {
		return reading.Text{Value: marked}
	}
	return reading.Text{Value: string(append(value, marked...)), Alternatives: alternatives}
}

// displayedBytesByByte holds the length of what resolveMarkers displays for each byte.
var displayedBytesByByte = func() (lengths [256]uint8) {
	for value := range lengths {
		lengths[value] = 1
	}
	for marker, readings := range readingsByMarker {
		lengths[marker[0]] = uint8(len(readings[0]))
	}
	return lengths
}()

// measureDisplayedText returns the length of the value of resolveMarkers.
func measureDisplayedText(marked string) (byteCount int) {
	for index := range len(marked) {
		byteCount += int(displayedBytesByByte[marked[index]])
	}
	return byteCount
}

// findMarker returns the index of the first marker, or -1.
func findMarker(marked string) int {
	for index := range len(marked) {
		if marked[index]-markerScript[0] <= markerRedrawn[0]-markerScript[0] {
			return index
		}
	}
	return -1
}

// writeText writes marked as it is displayed, and its alternatives.
func (l *layout) writeText(marked string) { l.writeReadings(resolveMarkers(marked)) }

func (l *layout) writeReadings(text reading.Text) {
	if l.reader.err == nil {
		l.reader.err = l.reader.sink.WriteText(text.Value)
	}
	for _, alternative := range text.Alternatives {
		l.addAlternative(l.writtenBytes+alternative.Start, l.writtenBytes+alternative.End, alternative.Text)
	}
	l.writtenBytes += len(text.Value)
}

func (l *layout) addAlternative(start, end int, text string) {
	if l.reader.err == nil && start <= end {
		l.reader.err = l.reader.sink.AddAlternative(reading.Alternative{Start: start, End: end, Text: text})
	}
}

// addMarkedAlternative adds marked as it is displayed, with all its joins, and with all its splits.
func (l *layout) addMarkedAlternative(start, end int, marked string) {
	text := resolveMarkers(marked)
	applyAlternatives := func(isApplied func(reading.Alternative) bool) string {
		var applied strings.Builder
		copied := 0
		for _, alternative := range text.Alternatives {
			if alternative.Start >= copied && isApplied(alternative) {
				applied.WriteString(text.Value[copied:alternative.Start] + alternative.Text)
				copied = alternative.End
			}
		}
		return applied.String() + text.Value[copied:]
	}
	joined := applyAlternatives(func(a reading.Alternative) bool { return a.Text == "" })
	split := applyAlternatives(func(a reading.Alternative) bool { return a.Text != "" })
	for _, variant := range slices.Compact([]string{joined, text.Value, split}) {
		l.addAlternative(start, end, variant)
	}
}

// textRange is a line or a part of one, with its offsets in the written text.
type textRange struct {
	// endOffset excludes a final hyphen.
	startOffset, endOffset int
	// text has markers.
	text string
}

// addContinuation lets next follow previous directly, although other text is written between them.
func (l *layout) addContinuation(previous, next textRange) {
	l.addAlternative(previous.endOffset, next.startOffset, " ")
	_, hasHyphen := cutFinalHyphen(previous.text)
	isUnspaced := fold.IsUnspaced(getLastRune(previous.text)) && fold.IsUnspaced(getFirstRune(next.text))
	if hasHyphen || isUnspaced || mayBeSplitKoreanWord(previous.text, next.text) {
		l.addAlternative(previous.endOffset, next.startOffset, "")
	}
}
