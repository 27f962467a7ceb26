// Package numberformat displays a value by a format code of a spreadsheet or a chart (ECMA-376 Part 1, sections 18.8.30 and 18.8.31).
//
// Where the display depends on the regional settings of the reader, it is that of the United States. Padding is at most one space.
package numberformat

import (
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
)

const (
	// BytesPerCodeByte bounds the memory of a Format, and of parsing it.
	BytesPerCodeByte = 192
	maxSectionCount  = 4
	// maxMagnitude bounds the values that are written without an exponent.
	maxMagnitude = 1e30
	// significantDigitCount is the precision of a spreadsheet.
	significantDigitCount = 15
)

// Format is a parsed format code. The zero value is General. It is safe for concurrent use.
type Format struct {
	numberSections []section
	// textSection is nil if the format displays a text unchanged.
	textSection []token
}

type tokenKind uint8

const (
	kindLiteral tokenKind = iota
	// kindSymbol is a character without quotes, whose meaning depends on its section.
	kindSymbol
	kindDigit
	kindGeneral
	kindExponent
	kindText
	kindCalendar
	kindElapsed
	kindMeridiem
	kindSubsecond
)

type token struct {
	kind tokenKind
	text string
}

// section is the part of a format code between two semicolons. Exactly one of number and calendar is set.
type section struct {
	condition condition
	number    *numberLayout
	calendar  *calendarLayout
}

// condition selects the values of a section. The zero value selects all.
type condition struct {
	operator string
	operand  float64
}

func (c condition) isMet(value float64) bool {
	return c.operator == "" || value < c.operand && strings.Contains(c.operator, "<") ||
		value > c.operand && strings.Contains(c.operator, ">") || value == c.operand && strings.Contains(c.operator, "=")
}

// impliesSign reports whether c selects only negative values, which a section displays without a minus of its own.
func (c condition) impliesSign() bool {
	return c.operator != "" && !strings.Contains(c.operator, ">") && c.operand <= 0
}

var getTokenPattern = sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`(?is)"[^"]*"|\[[^]]*]|[\\_*].|General|AM/PM|A/P|E[-+][0#?]+|y+|m+|d+|h+|s+|e+|g+|[.,]0+|.`)
})

// Parse accepts any code. What the grammar does not know is literal text, as is a unit that lacks its quotes, such as CHF.
func Parse(code string) (format Format) {
	words := append(getTokenPattern().FindAllString(code, -1), ";")
	for index := 0; len(words) > 0 && index < maxSectionCount; index++ {
		end := slices.Index(words, ";")
		tokens, selected := parseTokens(words[:end])
		words = words[end+1:]
		isNumeric := hasKind(tokens, kindDigit) || hasKind(tokens, kindGeneral)
		switch {
		case index == maxSectionCount-1 || hasKind(tokens, kindText) && !isNumeric:
			format.textSection = tokens
			if index := slices.IndexFunc(tokens, func(t token) bool { return t.kind == kindGeneral }); index >= 0 {
				tokens[index].kind = kindText
			}
		case !isNumeric && (hasKind(tokens, kindCalendar) || hasKind(tokens, kindElapsed)):
			format.numberSections = append(format.numberSections, section{condition: selected, calendar: newCalendarLayout(tokens)})
		default:
			format.numberSections = append(format.numberSections, section{condition: selected, number: newNumberLayout(tokens)})
		}
	}
	format.setDefaultConditions()
	// The format @ and the padding of an accounting format add nothing to a text.
	if !slices.ContainsFunc(format.textSection, func(t token) bool { return t.kind != kindText && strings.TrimSpace(t.text) != "" }) {
		format.textSection = nil
	}
	return format
}

// setDefaultConditions gives the sections to the positive values, the negative ones and zero.
func (f *Format) setDefaultConditions() {
	sections := f.numberSections
	if len(sections) < 2 {
		return
	}
	if sections[1].condition.operator == "" && (len(sections) == 3 || sections[0].condition.operator == "") {
		sections[1].condition.operator = "<"
	}
	if sections[0].condition.operator == "" {
		sections[0].condition.operator = ">"
		if len(sections) == 2 {
			sections[0].condition.operator = ">="
		}
	}
}

func hasKind(tokens []token, kind tokenKind) bool {
	return slices.ContainsFunc(tokens, func(t token) bool { return t.kind == kind })
}

func parseTokens(words []string) (tokens []token, selected condition) {
	for index, word := range words {
		switch {
		case len(word) > 2 && word[0] == '[' && strings.ContainsAny(word[1:2], "<>="):
			operand := strings.TrimLeft(word[1:len(word)-1], "<>=")
			selected.operator = word[1 : len(word)-1-len(operand)]
			selected.operand, _ = strconv.ParseFloat(strings.TrimSpace(operand), 64) // An invalid operand is 0.
		case len(word) > 1 && (word[0] == '.' || word[0] == ','):
			if index > 0 && isSeconds(words[index-1]) && !hasKind(tokens, kindDigit) {
				tokens = append(tokens, token{kindSubsecond, word})
				continue
			}
			tokens = append(append(tokens, token{kindSymbol, word[:1]}), slices.Repeat([]token{{kindDigit, "0"}}, len(word)-1)...)
		default:
			tokens = append(tokens, parseToken(word))
		}
	}
	return tokens, selected
}

func isSeconds(word string) bool {
	return strings.ContainsAny(word, "sS") && strings.Trim(word, "[sS]") == ""
}

func parseToken(word string) token {
	switch lower := strings.ToLower(word); {
	case word == "0" || word == "#" || word == "?":
		return token{kindDigit, word}
	case word == "@":
		return token{kindText, word}
	case lower == "general":
		return token{kindGeneral, word}
	case lower == "am/pm" || lower == "a/p":
		return token{kindMeridiem, word}
	case strings.HasPrefix(lower, "e+") || strings.HasPrefix(lower, "e-"):
		return token{kindExponent, word}
	case strings.ContainsAny(word[:1], "ymdhsegYMDHSEG"):
		return token{kindCalendar, word}
	case len(word) == 1:
		return token{kindSymbol, word}
	case word[0] == '"':
		return token{kindLiteral, word[1 : len(word)-1]}
	case word[0] == '\\':
		return token{kindLiteral, word[1:]}
	case word[0] == '_' || word[0] == '*':
		return token{kindLiteral, " "}
	case word[0] == '[':
		return parseBracket(word[1 : len(word)-1])
	default:
		return token{kindLiteral, word}
	}
}

// parseBracket returns an empty literal for a color or a locale.
func parseBracket(content string) token {
	if symbol, isCurrency := strings.CutPrefix(content, "$"); isCurrency {
		symbol, _, _ = strings.Cut(symbol, "-") // A locale follows the hyphen.
		return token{kindLiteral, symbol}
	}
	if unit := strings.ToLower(content); unit != "" && secondsByElapsedUnit[unit[0]] > 0 && strings.Trim(unit, unit[:1]) == "" {
		return token{kindElapsed, unit}
	}
	return token{kind: kindLiteral}
}

// HasTextSection reports whether FormatText can change a text.
func (f Format) HasTextSection() bool { return f.textSection != nil }

// IsDate reports whether f displays a positive number as a date, a time or a duration.
func (f Format) IsDate() bool {
	return len(f.numberSections) > 0 && f.numberSections[0].calendar != nil
}

// FormatText returns what f displays for text. It repeats text at most twice, which bounds the result.
func (f Format) FormatText(text string) string {
	const maxCopyCount = 2
	if f.textSection == nil {
		return text
	}
	var displayed strings.Builder
	copyCount := 0
	for _, t := range f.textSection {
		if t.kind != kindText {
			displayed.WriteString(t.text)
		} else if copyCount++; copyCount <= maxCopyCount {
			displayed.WriteString(text)
		}
	}
	return strings.TrimSpace(displayed.String())
}

// AppendReadings appends the distinct texts by which a person knows the decimal number stored. The first is the displayed text, and the
// others are forms of the value. A date starts with its form in ISO 8601 instead, since its display depends on regional settings.
// Serial dates count from 1904 if is1904 is true. It appends at least one text.
func (f Format) AppendReadings(readings []string, stored string, is1904 bool) []string {
	if f.numberSections == nil && f.textSection == nil && len(stored) <= significantDigitCount && !strings.ContainsAny(stored, "eE") {
		return append(readings, stored)
	}
	value, err := strconv.ParseFloat(stored, 64)
	if err != nil || math.IsNaN(value) || math.IsInf(value, 0) {
		return append(readings, stored)
	}
	plain := stored
	if math.Abs(value) <= maxMagnitude && strings.ContainsAny(stored, ".eE") {
		plain = formatGeneral(value)
	}
	start := len(readings)
	for _, text := range f.listReadings(value, plain, is1904) {
		if text != "" && !slices.Contains(readings[start:], text) {
			readings = append(readings, text)
		}
	}
	return readings
}

// listReadings may return repeats and empty texts. plain is value without a format.
func (f Format) listReadings(value float64, plain string, is1904 bool) [3]string {
	if f.numberSections == nil {
		return [3]string{f.FormatText(plain), plain}
	}
	index := slices.IndexFunc(f.numberSections, func(s section) bool { return s.condition.isMet(value) })
	if index < 0 {
		return [3]string{plain}
	}
	selected := f.numberSections[index]
	if selected.calendar != nil {
		return selected.calendar.listReadings(value, plain, is1904)
	}
	displayed := selected.number.formatMagnitude(math.Abs(value))
	if value < 0 && !selected.condition.impliesSign() && strings.ContainsAny(displayed, "123456789") {
		displayed = "-" + displayed
	}
	if selected.number.isPercent && math.Abs(value) <= maxMagnitude {
		return [3]string{displayed, plain, formatGeneral(100*value) + "%"}
	}
	return [3]string{displayed, plain, selected.number.formatWithLeadingZeros(math.Abs(value))}
}

// CountTokens returns a measure of the work of displaying one value.
func (f Format) CountTokens() int {
	tokenCount := len(f.textSection)
	for _, each := range f.numberSections {
		if each.number != nil {
			tokenCount = max(tokenCount, each.number.tokenCount)
		} else {
			tokenCount = max(tokenCount, len(each.calendar.tokens))
		}
	}
	return tokenCount
}

// formatGeneral writes value with the digits that a spreadsheet keeps.
func formatGeneral(value float64) string {
	value, _ = strconv.ParseFloat(strconv.FormatFloat(value, 'g', significantDigitCount, 64), 64)
	return strconv.FormatFloat(value, 'f', -1, 64)
}

// collapsePadding removes the spaces around text, and shortens each run of them inside it.
func collapsePadding(text string) string {
	if text = strings.TrimSpace(text); strings.Contains(text, "  ") {
		return strings.Join(strings.Fields(text), " ")
	}
	return text
}
