package ocr

import (
	"strconv"
	"strings"

	"github.com/fedsearch/fedsearch/internal/base/reading"
)

// minMeanConfidence, in percent, separates print from handwriting, photos and text in another script.
const minMeanConfidence = 60

// Text is what was recognized in an image. A word that is hyphenated at the end of a line also reads as one.
type Text struct {
	reading.Text
	// IsLegible is false if a page has no words, or words that are probably wrong.
	IsLegible bool
}

// pageScore sums the confidences of the words of one page.
type pageScore struct {
	wordCount  int
	confidence float64
}

func (s pageScore) isLegible() bool {
	return s.wordCount > 0 && s.confidence >= minMeanConfidence*float64(s.wordCount)
}

// parseTable reads the TSV output of Tesseract, which has a row for each page, block, paragraph, line and word.
func parseTable(table string) Text {
	const pageLevel, wordLevel, confidenceColumn, textColumn = "1", "5", 10, 11
	var value strings.Builder
	var result Text
	var scores []pageScore
	separator := ""
	for row := range strings.Lines(table) {
		columns := strings.Split(strings.TrimRight(row, "\r\n"), "\t")
		if columns[0] == pageLevel {
			scores = append(scores, pageScore{})
		}
		if columns[0] != wordLevel || len(columns) <= textColumn || len(scores) == 0 {
			separator = "\n"
			continue
		}
		word := strings.TrimSpace(columns[textColumn])
		if word == "" {
			continue
		}
		if end := value.Len(); end > 0 {
			if separator == "\n" && strings.HasSuffix(value.String(), "-") {
				result.Alternatives = append(result.Alternatives, reading.Alternative{Start: end - 1, End: end + 1})
			}
			value.WriteString(separator)
		}
		value.WriteString(word)
		separator = " "
		confidence, _ := strconv.ParseFloat(columns[confidenceColumn], 64) // A malformed one counts as 0.
		scores[len(scores)-1].wordCount++
		scores[len(scores)-1].confidence += confidence
	}
	result.Value, result.IsLegible = value.String(), len(scores) > 0
	for _, score := range scores {
		result.IsLegible = result.IsLegible && score.isLegible()
	}
	return result
}
