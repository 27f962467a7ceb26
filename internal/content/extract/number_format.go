package extract

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
)

const (
	// maxSectionCount is the most sections that a format code may have.
	maxSectionCount = 4
	// formatBytesPerCodeByte bounds the memory of a numberFormat, and of parsing it.
	formatBytesPerCodeByte = 64
)

var builtInFormatCodes = map[string]string{
	"1": "0", "2": "0.00", "3": "0", "4": "0.00", "9": "0%", "10": "0.00%", "37": "0", "38": "0", "39": "0.00", "40": "0.00",
}

// getFormatTokenPattern matches one token of a format code. The zeros after seconds are part of that token.
var getFormatTokenPattern = compileLazily(`(?is)"[^"]*"|\[[^]]*]|[\\_*].|General|s[.,]0+|E[-+][0#?]+|.`)

// numberFormat is the part of a cell's format that changes which words it shows.
type numberFormat struct {
	isDate, isPercent bool
	// isDuration is true for hours beyond a day, as in [h]:mm. hasMonthName is true for mmm.
	isDuration, hasMonthName bool
	// minDigitCount is the width that a format such as 00000 pads to.
	minDigitCount int
	// masks holds the sections that display a number. Their conditions are not evaluated, so each gives a reading.
	masks []digitMask
}

// digitMask is a section of a format code, such as (###) ###-#### or "INV"0000.00.
type digitMask struct {
	// placeholders holds those of the integer part. literals holds the text before each of them, and then that after the number.
	placeholders []byte
	literals     []string
	// fractionDigitCount is -1 for as many digits as the value has.
	fractionDigitCount int
	isPercent          bool
	// sign is -1 or 0 for a section that displays only the values of that sign, and otherwise 1.
	sign int
	// thousandsExponent counts the commas after the last placeholder, each of which divides the value by 1,000.
	thousandsExponent int
	// exponentCode is empty, or a token such as E+00.
	exponentCode string
}

func isPlaceholder(token string) bool {
	return token == "0" || token == "#" || token == "?" || strings.EqualFold(token, "General")
}

func parseNumberFormat(code string) (format numberFormat) {
	const maxDigitCount = 32
	isDateToken := func(token string) bool { return len(token) == 1 && strings.ContainsAny(token, "dyhDYH") }
	hasCondition := strings.Contains(code, "[<") || strings.Contains(code, "[>") || strings.Contains(code, "[=")
	tokens := append(getFormatTokenPattern().FindAllString(code, -1), ";")
	for sectionCount := 0; len(tokens) > 0 && sectionCount < maxSectionCount; sectionCount++ {
		section := tokens[:slices.Index(tokens, ";")]
		tokens = tokens[len(section)+1:]
		// Beside a digit placeholder, a letter belongs to a unit that lacks its quotes, such as CHF.
		if slices.ContainsFunc(section, isPlaceholder) {
			mask := parseDigitMask(section)
			if !hasCondition {
				mask.sign = [maxSectionCount]int{1, -1, 0, 1}[sectionCount]
			}
			format.masks = append(format.masks, mask)
		} else if slices.ContainsFunc(section, isDateToken) {
			format.isDate = true
		}
		lowerCode := strings.ToLower(strings.Join(section, " "))
		format.isDuration = format.isDuration || strings.Contains(lowerCode, "[h]") || strings.Contains(lowerCode, "[hh]")
		format.hasMonthName = format.hasMonthName || strings.Contains(lowerCode, "m m m")
		format.isPercent = format.isPercent || slices.Contains(section, "%")
	}
	if len(format.masks) > 0 && format.masks[0].fractionDigitCount == 0 {
		format.minDigitCount = min(strings.Count(string(format.masks[0].placeholders), "0"), maxDigitCount)
	}
	return format
}

func parseDigitMask(tokens []string) digitMask {
	// The placeholders of a fraction, as in # ?/?, do not hold the digits of the value.
	if index := slices.Index(tokens, "/"); index > 0 && tokens[index-1] == "?" {
		tokens = []string{"General"}
	}
	mask := digitMask{isPercent: slices.Contains(tokens, "%"), sign: 1}
	var literal strings.Builder
	// Several points separate groups of digits, as in 000.000.000.
	pointIndex := slices.Index(tokens, ".")
	if pointIndex < 0 || slices.Contains(tokens[pointIndex+1:], ".") {
		pointIndex = len(tokens)
	}
	placeholderEnd := len(tokens)
	for placeholderEnd > 0 && !isPlaceholder(tokens[placeholderEnd-1]) {
		placeholderEnd--
	}
	for index, token := range tokens {
		switch {
		case isPlaceholder(token) && index > pointIndex:
			mask.fractionDigitCount++
		case isPlaceholder(token):
			mask.placeholders = append(mask.placeholders, token[0])
			mask.literals = append(mask.literals, literal.String())
			literal.Reset()
			if len(token) > 1 {
				mask.fractionDigitCount = -1
			}
		case token == "," && index == placeholderEnd+mask.thousandsExponent:
			mask.thousandsExponent++
		case len(token) > 2 && (token[0] == 'E' || token[0] == 'e'):
			mask.exponentCode = token
		case strings.HasPrefix(token, "[$"):
			currency, _, _ := strings.Cut(token[2:len(token)-1], "-") // A locale follows the hyphen.
			literal.WriteString(currency)
		case index == pointIndex || token == "," || token[0] == '[':
		case token[0] == '_' || token[0] == '*':
			literal.WriteByte(' ')
		default:
			literal.WriteString(strings.Trim(token, `"\`))
		}
	}
	mask.literals = append(mask.literals, literal.String())
	return mask
}

// splitExponent returns the part of value that m displays before its exponent, and the text of that exponent, if m has one.
func (m digitMask) splitExponent(value float64) (mantissa float64, exponentText string) {
	if m.exponentCode == "" {
		return value, ""
	}
	// The exponent is a multiple of the number of integer digits, as in ##0.0E+0.
	step, exponent := max(len(m.placeholders), 1), 0
	if value > 0 {
		exponent = int(math.Floor(math.Log10(value)/float64(step))) * step
	}
	if value/math.Pow10(exponent)+math.Pow10(-m.fractionDigitCount)/2 >= math.Pow10(step) { // The rounding carries.
		exponent += step
	}
	sign := strings.TrimPrefix(m.exponentCode[1:2], "-")
	if exponent < 0 {
		sign = "-"
	}
	return value / math.Pow10(exponent), fmt.Sprintf("E%s%0*d", sign, strings.Count(m.exponentCode, "0"), max(exponent, -exponent))
}

// formatValue returns what m displays for the decimal number text, without its sign and its grouping, or "".
func (m digitMask) formatValue(text string) string {
	value, err := strconv.ParseFloat(text, 64)
	if err != nil || math.Abs(value) > 1e30 || (m.sign <= 0 && m.sign != cmp.Compare(value, 0)) {
		return ""
	}
	value = math.Abs(value) / math.Pow10(3*m.thousandsExponent)
	if m.isPercent {
		value *= 100
	}
	value, exponent := m.splitExponent(value)
	if m.fractionDigitCount >= 0 && value != math.Trunc(value) {
		// A spreadsheet rounds a decimal half up, although its binary value may be less.
		value *= 1 + 0x1p-51
	}
	digits, fraction, hasFraction := strings.Cut(strconv.FormatFloat(value, 'f', m.fractionDigitCount, 64), ".")
	var shown strings.Builder
	for index, placeholder := range m.placeholders {
		shown.WriteString(m.literals[index])
		if digitCount := len(digits) - (len(m.placeholders) - 1 - index); digitCount > 0 {
			shown.WriteString(digits[:digitCount])
			digits = digits[digitCount:]
		} else if placeholder == '0' {
			shown.WriteByte('0')
		}
	}
	shown.WriteString(digits)
	if hasFraction {
		shown.WriteString("." + fraction)
	}
	return strings.TrimSpace(shown.String() + exponent + m.literals[len(m.placeholders)])
}
