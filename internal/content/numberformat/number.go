package numberformat

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
)

// numberLayout is a section that displays digits or only literals, such as (###) ###-####, "INV"0000.00 or # ?/?.
type numberLayout struct {
	// integer holds the tokens before the decimal point, or before the numerator of a ratio. decimals holds the others, without
	// the point and the ratio.
	integer, decimals                       []token
	integerCount, decimalCount, tokenCount  int
	hasPoint, hasGrouping, isPercent        bool
	hasExponent, hasRatio, isFixedRatioBase bool
	// zeroCount counts the placeholders 0 in integer.
	zeroCount int
	// scale is the power of ten by which percent signs and the commas after the last digit multiply the value.
	scale int
	// denominator is that of a ratio if isFixedRatioBase is true, and otherwise its maximum.
	denominator float64
}

func isDigit(t token) bool { return t.kind == kindDigit }

func countTokens(tokens []token, isCounted func(token) bool) (count int) {
	for _, t := range tokens {
		if isCounted(t) {
			count++
		}
	}
	return count
}

// findSoleSymbol returns -1 unless tokens has symbol exactly once. Several points or slashes separate groups of digits, as in 000.000.000.
func findSoleSymbol(tokens []token, symbol string) int {
	index := slices.Index(tokens, token{kindSymbol, symbol})
	if index < 0 || slices.Contains(tokens[index+1:], tokens[index]) {
		return -1
	}
	return index
}

func newNumberLayout(tokens []token) *numberLayout {
	layout := &numberLayout{tokenCount: len(tokens), hasExponent: hasKind(tokens, kindExponent)}
	tokens = layout.takeModifiers(tokens)
	layout.integer = tokens
	if index := findSoleSymbol(tokens, "."); index >= 0 && hasKind(tokens, kindDigit) {
		layout.integer, layout.decimals, layout.hasPoint = tokens[:index], tokens[index+1:], true
	} else if index := findSoleSymbol(tokens, "/"); index > 0 && isDigit(tokens[index-1]) {
		layout.takeRatio(tokens, index)
	}
	layout.integerCount, layout.decimalCount = countTokens(layout.integer, isDigit), countTokens(layout.decimals, isDigit)
	layout.zeroCount = countTokens(layout.integer, func(t token) bool { return t == token{kindDigit, "0"} })
	return layout
}

// takeModifiers returns tokens without the commas that group digits or divide the value by 1,000.
func (l *numberLayout) takeModifiers(tokens []token) (remaining []token) {
	commaCount := 0
	for _, t := range tokens {
		if t == (token{kindSymbol, ","}) && len(remaining) > 0 && isDigit(remaining[len(remaining)-1]) {
			commaCount++
			continue
		}
		if isDigit(t) && commaCount > 0 {
			l.hasGrouping, commaCount = true, 0
		}
		l.scale, commaCount = l.scale-3*commaCount, 0
		if t == (token{kindSymbol, "%"}) {
			l.scale, l.isPercent = l.scale+2, true
		}
		remaining = append(remaining, t)
	}
	l.scale -= 3 * commaCount
	return remaining
}

// takeRatio reads a ratio such as ??/?? or ?/16, whose slash is tokens[slashIndex].
func (l *numberLayout) takeRatio(tokens []token, slashIndex int) {
	const maxDenominatorDigitCount = 7
	start, end, digits := slashIndex, slashIndex+1, ""
	for start > 0 && isDigit(tokens[start-1]) {
		start--
	}
	for ; end < len(tokens) && len(digits) < maxDenominatorDigitCount; end++ {
		if t := tokens[end]; !isDigit(t) && (t.kind != kindSymbol || !strings.ContainsAny(t.text, "123456789")) {
			break
		}
		digits += tokens[end].text
	}
	if digits == "" {
		return
	}
	l.integer, l.decimals, l.hasRatio = tokens[:start], tokens[end:], true
	l.denominator, _ = strconv.ParseFloat(digits, 64) // Placeholders give 0.
	if l.isFixedRatioBase = l.denominator > 0; !l.isFixedRatioBase {
		l.denominator = math.Pow10(len(digits)) - 1
	}
}

// splitDecimal returns the significant digits of magnitude, and the number of digits before its decimal point, which may be negative.
func splitDecimal(magnitude float64) (digits []byte, pointIndex int) {
	if magnitude == 0 {
		return nil, 0
	}
	digits, exponentText, _ := bytes.Cut(strconv.AppendFloat(nil, magnitude, 'e', significantDigitCount-1, 64), []byte("e"))
	exponent, _ := strconv.Atoi(string(exponentText))
	return slices.Delete(digits, 1, 2), exponent + 1
}

// roundDecimal returns the digits of magnitude × 10^scale, without leading zeros in integer. It rounds the decimal form half up, as a
// spreadsheet does, although the binary value may be less.
func roundDecimal(magnitude float64, scale, decimalCount int) (integer, decimals string) {
	digits, pointIndex := splitDecimal(magnitude)
	keptCount := pointIndex + scale + decimalCount
	// The leading zeros take a carry, and fill the decimals of a small value.
	kept := bytes.Repeat([]byte("0"), decimalCount+1+max(0, keptCount))
	if keptCount >= 0 {
		copy(kept[decimalCount+1:], digits)
		if keptCount < len(digits) && digits[keptCount] >= '5' {
			index := len(kept) - 1
			for ; kept[index] == '9'; index-- {
				kept[index] = '0'
			}
			kept[index]++
		}
	}
	text := string(kept)
	return strings.TrimLeft(text[:len(text)-decimalCount], "0"), text[len(text)-decimalCount:]
}

// findExponent returns a multiple of the number of integer placeholders, as in ##0.0E+0.
func (l *numberLayout) findExponent(magnitude float64) int {
	if !l.hasExponent || magnitude == 0 {
		return 0
	}
	_, pointIndex := splitDecimal(magnitude)
	if l.integerCount == 0 {
		return pointIndex + l.scale
	}
	exponent := int(math.Floor(float64(pointIndex+l.scale-1)/float64(l.integerCount))) * l.integerCount
	if integer, _ := roundDecimal(magnitude, l.scale-exponent, l.decimalCount); len(integer) > l.integerCount { // The rounding carries.
		exponent += l.integerCount
	}
	return exponent
}

// formatMagnitude returns "" for a magnitude that no column is wide enough for.
func (l *numberLayout) formatMagnitude(magnitude float64) string {
	if magnitude > maxMagnitude && !l.hasExponent {
		return ""
	}
	writer := numberWriter{layout: l, magnitude: magnitude, exponent: l.findExponent(magnitude)}
	if l.hasRatio {
		writer.writeRatio()
	} else {
		integer, decimals := roundDecimal(magnitude, l.scale-writer.exponent, l.decimalCount)
		writer.writeInteger(integer)
		if l.hasPoint {
			writer.WriteByte('.')
		}
		writer.writeDecimals(decimals)
	}
	return collapsePadding(writer.String())
}

// formatWithLeadingZeros returns the digits of magnitude without literals, as 078051120 for 078-05-1120 and 0.50 for .50. It returns ""
// if they start with no zero.
func (l *numberLayout) formatWithLeadingZeros(magnitude float64) string {
	width := max(1, l.zeroCount)
	if l.hasRatio || l.hasExponent || l.scale != 0 || (l.zeroCount > 0) == (l.decimalCount > 0) || magnitude >= min(math.Pow10(width-1), maxMagnitude) {
		return ""
	}
	integer, decimals := roundDecimal(magnitude, 0, l.decimalCount)
	return strings.TrimSuffix(strings.Repeat("0", max(0, width-len(integer)))+integer+"."+decimals, ".")
}

// numberWriter displays one value.
type numberWriter struct {
	strings.Builder
	layout    *numberLayout
	magnitude float64
	exponent  int
}

// writeInteger fills the placeholders from the right. The first one takes all digits that the others leave.
func (w *numberWriter) writeInteger(digits string) {
	remainingCount := w.layout.integerCount
	for _, t := range w.layout.integer {
		if !isDigit(t) {
			w.writeToken(t)
			continue
		}
		if t.text == "0" && len(digits) < remainingCount {
			digits = strings.Repeat("0", remainingCount-len(digits)) + digits
		}
		for remainingCount--; len(digits) > remainingCount; {
			w.WriteByte(digits[0])
			if digits = digits[1:]; w.layout.hasGrouping && digits != "" && len(digits)%3 == 0 {
				w.WriteByte(',')
			}
		}
	}
	if w.layout.hasPoint {
		w.WriteString(digits)
	}
}

// writeDecimals leaves out each trailing zero whose placeholder is not 0.
func (w *numberWriter) writeDecimals(digits string) {
	significantCount, index := len(strings.TrimRight(digits, "0")), 0
	for _, t := range w.layout.decimals {
		if !isDigit(t) {
			w.writeToken(t)
			continue
		}
		if index < significantCount {
			w.WriteByte(digits[index])
		} else if t.text == "0" {
			w.WriteByte('0')
		}
		index++
	}
}

func (w *numberWriter) writeToken(t token) {
	switch t.kind {
	case kindGeneral:
		w.WriteString(formatGeneral(w.magnitude))
	case kindExponent:
		sign := strings.TrimPrefix(t.text[1:2], "-")
		if w.exponent < 0 {
			sign = "-"
		}
		fmt.Fprintf(w, "E%s%0*d", sign, min(strings.Count(t.text, "0"), significantDigitCount), max(w.exponent, -w.exponent))
	default:
		w.WriteString(t.text)
	}
}

func (w *numberWriter) writeRatio() {
	whole, remainder := math.Modf(w.magnitude)
	numerator, denominator := math.Round(remainder*w.layout.denominator), w.layout.denominator
	if !w.layout.isFixedRatioBase {
		numerator, denominator = approximateRatio(remainder, w.layout.denominator)
	}
	if w.layout.integerCount == 0 {
		whole, numerator = 0, numerator+whole*denominator
	} else if numerator == denominator {
		whole, numerator = whole+1, 0
	}
	integer := strconv.FormatFloat(whole, 'f', 0, 64)
	if whole == 0 && numerator > 0 {
		integer = ""
	}
	w.writeInteger(integer)
	if numerator > 0 || w.layout.integerCount == 0 {
		fmt.Fprintf(w, "%.0f/%.0f", numerator, denominator)
	}
	w.writeDecimals("")
}

// approximateRatio returns the last convergent of the continued fraction of value, in [0, 1), within maxDenominator.
func approximateRatio(value, maxDenominator float64) (numerator, denominator float64) {
	const tolerance = 1e-9
	previousNumerator, previousDenominator := 1.0, 0.0
	for denominator = 1; value > tolerance; {
		term := math.Floor(1/value + tolerance)
		if term*denominator+previousDenominator > maxDenominator {
			break
		}
		numerator, previousNumerator = term*numerator+previousNumerator, numerator
		denominator, previousDenominator = term*denominator+previousDenominator, denominator
		value = 1/value - term
	}
	return numerator, denominator
}
