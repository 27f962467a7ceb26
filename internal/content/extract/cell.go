package extract

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/fedsearch/fedsearch/internal/base/reading"
	"github.com/fedsearch/fedsearch/internal/content/numberformat"
)

// maxCellAlternativeBytes bounds the memory of the alternatives of all cells of a file, which take at most half of the file's memory.
const maxCellAlternativeBytes = 64 << 20

// parseNumberFormat charges the format until the open part ends.
func (x *extraction) parseNumberFormat(code string) (numberformat.Format, error) {
	const workPerCodeByte = 64
	if err := cmp.Or(x.spend(workPerCodeByte*len(code)), x.reserve(numberformat.BytesPerCodeByte*len(code))); err != nil {
		return numberformat.Format{}, err
	}
	return numberformat.Parse(code), nil
}

// listNumberReadings returns the result of Format.AppendReadings, which is valid until the next call.
func (x *extraction) listNumberReadings(stored string, format numberformat.Format, is1904 bool) ([]string, error) {
	x.numberReadings = format.AppendReadings(x.numberReadings[:0], stored, is1904)
	return x.numberReadings, x.spend(format.CountTokens() + len(x.numberReadings[0]))
}

// writeNumberCell writes the decimal number stored as format displays it.
func (x *extraction) writeNumberCell(stored string, format numberformat.Format, is1904 bool) error {
	readings, err := x.listNumberReadings(stored, format, is1904)
	if err != nil {
		return err
	}
	switch ungrouped := removeGrouping(readings[0]); {
	case slices.Contains(readings, ungrouped):
	case !isPlainAmount(readings[0]):
		readings = append(readings, ungrouped)
	case !slices.ContainsFunc(readings, func(other string) bool { return trimSymbols(other) == trimSymbols(ungrouped) }):
		// A word or a phrase ignores the grouping, but a wildcard or a regular expression does not.
		return cmp.Or(x.writeCell(readings[0], readings[1:]...), x.writeNote(trimSymbols(ungrouped)))
	}
	return x.writeCell(readings[0], readings[1:]...)
}

// writeDateCell is writeNumberCell for a date that is stored as in ISO 8601.
func (x *extraction) writeDateCell(stored string, format numberformat.Format) error {
	const firstSerialOfMarch = 61
	standard, layout := strings.Replace(stored, "T", " ", 1), time.DateTime
	if len(stored) == len(time.DateOnly) {
		layout = time.DateOnly
	}
	instant, err := time.Parse(layout, strings.TrimSuffix(standard, "Z"))
	serial := numberformat.ConvertToSerial(instant)
	// Excel counts a 29 February 1900, and stores a time without a date on 1899-12-31.
	if serial >= 1 && serial < firstSerialOfMarch {
		serial--
	}
	if err != nil || serial < 0 || !format.IsDate() {
		return x.writeCell(standard, stored)
	}
	readings, err := x.listNumberReadings(strconv.FormatFloat(serial, 'f', -1, 64), format, false)
	if err != nil {
		return err
	}
	return x.writeCell(readings[0], append(readings[1:], stored)...)
}

// writeTextCell writes text, which may contain breakMarker, as format displays it.
func (x *extraction) writeTextCell(text string, format numberformat.Format) error {
	if !format.HasTextSection() || text == "" {
		return x.write(&x.part.body, text)
	}
	if err := cmp.Or(x.spend(format.CountTokens()+len(text)), x.reserve(2*len(text))); err != nil {
		return err
	}
	defer x.release(2 * len(text))
	return x.writeCell(format.FormatText(text), text)
}

func formatBoolean(stored string) string {
	return strings.ToUpper(strconv.FormatBool(stored == "1" || stored == "true"))
}

// writeCell writes displayed to the body, with the other readings of the cell.
func (x *extraction) writeCell(displayed string, others ...string) error {
	body := &x.part.body
	start := body.byteCount
	err := x.write(body, displayed)
	for index := 0; index < len(others) && err == nil; index++ {
		err = x.addCellReading(body, start, displayed, others[index])
	}
	return err
}

// addCellReading makes other searchable in place of displayed, which is the text of buffer from start on. An alternative keeps it in
// the phrases of its row, and a note makes it a certain match on its own.
func (x *extraction) addCellReading(buffer *textBuffer, start int, displayed, other string) error {
	if other == "" || trimSymbols(other) == trimSymbols(displayed) && strings.Contains(displayed, other) {
		return nil
	}
	alternative := reading.Alternative{Start: start, End: buffer.byteCount, Text: strings.ReplaceAll(other, breakMarker, "")}
	byteCount := reading.AlternativeBytes + len(alternative.Text)
	if byteCount > x.remainingCellAlternativeBytes {
		// The rest of the file is still read, and only phrases with its other readings are missing.
		x.addReason(ReasonTooLarge)
		return x.writeCellNote(displayed, other)
	}
	x.remainingCellAlternativeBytes -= byteCount
	if err := x.charge(byteCount); err != nil {
		return err
	}
	buffer.cellAlternatives = append(buffer.cellAlternatives, alternative)
	x.part.cellAlternativeBytes += byteCount
	if startsWithNumber(displayed, other) {
		return nil
	}
	return x.writeCellNote(displayed, other)
}

// writeCellNote adds other as a note. A date that ends with its year is followed by its form in ISO 8601, with which displayed starts.
// Otherwise the notes 03/01/2024 and 04/05/2023 would be a certain match of 2024-04-05.
func (x *extraction) writeCellNote(displayed, other string) error {
	const yearBytes = len("2006")
	date, _, hasTime := strings.Cut(displayed, " ")
	if len(date) != len(time.DateOnly) || date[yearBytes] != '-' || date[len("2006-01")] != '-' {
		return x.writeNote(other)
	}
	if strings.HasSuffix(other, date[:yearBytes]) {
		other += " (" + date + ")"
	}
	if err := x.writeNote(other); err != nil || hasTime || x.part.isInValues[other] {
		return err
	}
	// A sheet repeats more days than writeNote remembers, and their notes would use up maxTextBytes.
	x.part.isInValues[strings.Clone(other)] = true
	return x.reserve(styleBytes + len(other))
}

// dropCellAlternatives frees the memory of the alternatives of the cells in the open part, so that they displace none of its text.
func (x *extraction) dropCellAlternatives() {
	if x.part == nil || x.part.cellAlternativeBytes == 0 {
		return
	}
	x.addReason(ReasonTooLarge)
	x.refund(x.part.cellAlternativeBytes)
	x.part.body.cellAlternatives, x.part.notes.cellAlternatives = nil, nil
	x.part.cellAlternativeBytes, x.remainingCellAlternativeBytes = 0, 0
}

// startsWithNumber reports whether a search for number matches the first words of displayed, as 1250 does in $1,250.00.
func startsWithNumber(displayed, number string) bool {
	if isPlainAmount(displayed) {
		displayed = removeGrouping(displayed)
	}
	rest, hasPrefix := strings.CutPrefix(trimSymbols(displayed), trimSymbols(number))
	return hasPrefix && (rest == "" || rest[0] == '.')
}

// isPlainAmount reports whether displayed is a number that a search matches with and without grouping: one of 4 to 12 digits, other than
// a year, with no decimals or two.
func isPlainAmount(displayed string) bool {
	const maxGroupedBytes = len("999,999,999,999")
	integer, decimals, _ := strings.Cut(trimSymbols(displayed), ".")
	isYear := len(integer) == len("1,900") && integer >= "1,900" && integer <= "2,099"
	if len(integer) > maxGroupedBytes || isYear || len(decimals) != 0 && len(decimals) != 2 || !strings.Contains(integer, ",") || integer[0] == '0' {
		return false
	}
	for index, character := range integer + decimals {
		isSeparator := index < len(integer) && (len(integer)-index)%len(",000") == 0
		if isSeparator != (character == ',') || !isSeparator && !unicode.IsDigit(character) {
			return false
		}
	}
	return true
}

// removeGrouping removes the commas between two digits.
func removeGrouping(displayed string) string {
	if !strings.Contains(displayed, ",") {
		return displayed
	}
	isDigitAt := func(index int) bool {
		return index >= 0 && index < len(displayed) && unicode.IsDigit(rune(displayed[index]))
	}
	ungrouped := make([]byte, 0, len(displayed))
	for index := range len(displayed) {
		if displayed[index] != ',' || !isDigitAt(index-1) || !isDigitAt(index+1) {
			ungrouped = append(ungrouped, displayed[index])
		}
	}
	return string(ungrouped)
}

// trimSymbols removes the signs, currency symbols and padding around text, which are part of no word.
func trimSymbols(text string) string {
	return strings.TrimFunc(text, func(character rune) bool { return !reading.IsWordCharacter(character) })
}
