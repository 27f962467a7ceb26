package pdf

import (
	"regexp"
	"strings"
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

	allMarkers = markerScript + markerOptionalHyphen + markerSoftHyphen + markerFinalHyphen + markerWrap

	// markerCell may be the edge of a table cell, or only of a run inside a word.
	markerCell = "\x06"
	// markerRedrawn precedes a character that is either overprinted, or both the last of one cell and the first of the next.
	markerRedrawn = "\x07"

	// cellMarkers are resolved before allMarkers, so that each of their two readings has all the readings of the others.
	cellMarkers = markerCell + markerRedrawn
)

var (
	firstReading  = strings.NewReplacer(markerScript, " ", markerOptionalHyphen, "", markerSoftHyphen, "-", markerFinalHyphen, "-\n", markerWrap, "\n")
	secondReading = strings.NewReplacer(markerScript, "", markerOptionalHyphen, "-", markerSoftHyphen, "", markerFinalHyphen, "", markerWrap, "")

	cellJoiner = strings.NewReplacer(markerCell, "", markerRedrawn, "")
	// footnoteMarkPattern matches a superscript of numbers or reference signs at the end of a word. Group 1 ends in the next word.
	footnoteMarkPattern = regexp.MustCompile(markerScript + `(?:(?:[\[(]?(?:\d{1,3}|[*†‡§]+)[\]),–-]*)+|[ivx]{2,4}|[a-z])` + markerScript +
		`?([^\pL\pN` + markerScript + `]+[\pL\pN])`)
	redrawnPattern = regexp.MustCompile(markerRedrawn + "(.?)")
)

const (
	// contextWordCount is how many words before and after a second reading are repeated, so that phrases match.
	contextWordCount = 10
	// maxFragmentCount is the most fragments of a word that are joined apart from its others.
	maxFragmentCount = 4
	// maxMarkedBytes bounds the text that is buffered for second readings.
	maxMarkedBytes = 32 << 10
)

// writeText writes the first reading of text, and buffers it for writeSecondReadings.
func (l *layout) writeText(text string) {
	if l.reader.err == nil {
		l.reader.err = l.reader.sink.WriteText(firstReading.Replace(cellJoiner.Replace(text)))
	}
	l.markedText = append(l.markedText, text...)
	if (len(l.markedText) >= maxMarkedBytes && text == "\n") || len(l.markedText) >= 4*maxMarkedBytes {
		l.writeSecondReadings()
	}
}

// splitCells replaces the cellMarkers of text with markerScript, whose first reading is a space.
func splitCells(text string) string {
	return strings.ReplaceAll(redrawnPattern.ReplaceAllString(text, "${1}"+markerScript+"${1}"), markerCell, markerScript)
}

// writeMarkedNote adds the first reading of text to the notes, with its cells both joined and split. If text has a markerScript,
// it also adds the second reading.
func (l *layout) writeMarkedNote(text string) {
	l.reader.writeNote(firstReading.Replace(cellJoiner.Replace(text)))
	if strings.ContainsAny(text, cellMarkers) {
		l.reader.writeNote(firstReading.Replace(splitCells(text)))
	}
	if strings.Contains(text, markerScript) {
		l.reader.writeNote(secondReading.Replace(cellJoiner.Replace(text)))
		l.writeWithoutFootnoteMarks(cellJoiner.Replace(text))
	}
}

// writeWithoutFootnoteMarks adds text to the notes without the marks that may interrupt a phrase, if it has any.
func (l *layout) writeWithoutFootnoteMarks(text string) {
	if unmarked := footnoteMarkPattern.ReplaceAllString(text, "${1}"); unmarked != text {
		l.reader.writeNote(firstReading.Replace(unmarked))
	}
}

// writeSecondReadings adds a note for each passage of the buffered text that has markers, and empties the buffer.
func (l *layout) writeSecondReadings() {
	text := string(l.markedText)
	l.markedText = l.markedText[:0]
	l.writePassages(cellJoiner.Replace(text))
	if !strings.ContainsAny(text, cellMarkers) {
		return
	}
	words := strings.Fields(text)
	for _, indexes := range groupMarkedWords(words, cellMarkers) {
		start, end := findPassageBounds(words, indexes)
		passage := splitCells(strings.Join(words[start:end], " "))
		l.reader.writeNote(firstReading.Replace(passage))
		l.writePassages(passage)
	}
}

// writePassages adds the second readings of text, which has no cellMarkers, to the notes.
func (l *layout) writePassages(text string) {
	words := strings.Fields(text)
	for _, indexes := range groupMarkedWords(words, allMarkers) {
		for _, index := range indexes {
			l.writePartialJoins(words[index])
		}
		l.writePassage(words, indexes)
	}
}

// groupMarkedWords returns the indexes of the words that contain any of markers, in one group for each passage.
func groupMarkedWords(words []string, markers string) (groups [][]int) {
	previousIndex := 0
	for index, word := range words {
		if !strings.ContainsAny(word, markers) {
			continue
		}
		if len(groups) == 0 || index-previousIndex > contextWordCount {
			groups = append(groups, nil)
		}
		groups[len(groups)-1] = append(groups[len(groups)-1], index)
		previousIndex = index
	}
	return groups
}

// findPassageBounds returns the range of the words at indexes, with their context.
func findPassageBounds(words []string, indexes []int) (start, end int) {
	return max(0, indexes[0]-contextWordCount), min(len(words), indexes[len(indexes)-1]+1+contextWordCount)
}

// writePassage writes the second reading of the words at indexes, with their context. If they are several, it also writes each
// between the first readings of its neighbors, as "CO₂ emissions¹" needs.
func (l *layout) writePassage(words []string, indexes []int) {
	start, end := findPassageBounds(words, indexes)
	text := strings.Join(words[start:end], " ")
	l.reader.writeNote(secondReading.Replace(text))
	if strings.Contains(text, markerWrap) && strings.Contains(text, markerScript) {
		// A line may end between two words, of which one has a markerScript inside. Most lines of Korean end in a markerWrap.
		l.reader.writeNote(secondReading.Replace(strings.ReplaceAll(text, markerWrap, " ")))
	}
	l.writeWithoutFootnoteMarks(text)
	if strings.Contains(text, markerOptionalHyphen) && strings.ContainsAny(text, markerScript+markerWrap) {
		// The hyphen may belong to a compound, while the other markers separate words.
		hyphenated := strings.ReplaceAll(text, markerOptionalHyphen, "-")
		l.reader.writeNote(firstReading.Replace(hyphenated))
		l.writeWithoutFootnoteMarks(hyphenated)
	}
	if len(indexes) == 1 {
		return
	}
	for position, index := range indexes {
		contextEnd := end
		if position+1 < len(indexes) {
			contextEnd = indexes[position+1] + 1
		}
		passage := strings.Join(words[start:index], " ") + " " + secondReading.Replace(words[index]) + " " + strings.Join(words[index+1:contextEnd], " ")
		l.reader.writeNote(strings.TrimSpace(firstReading.Replace(passage)))
		start = index
	}
}

// writePartialJoins writes the words that result if only some of the markers of word separate words.
func (l *layout) writePartialJoins(word string) {
	isMarker := func(character rune) bool { return strings.ContainsRune(allMarkers, character) }
	fragments := strings.FieldsFunc(strings.ReplaceAll(word, markerOptionalHyphen, ""), isMarker)
	if len(fragments) > 1 && strings.Contains(word, markerOptionalHyphen) {
		l.reader.writeNote(strings.Join(fragments, ""))
	}
	for length := 2; length < len(fragments) && length <= 4*maxFragmentCount; length++ {
		// A longer word may still have a separate one before it and after it.
		if length > maxFragmentCount && length < len(fragments)-2 {
			continue
		}
		for start := 0; start+length <= len(fragments); start++ {
			l.reader.writeNote(strings.Join(fragments[start:start+length], ""))
		}
	}
}
