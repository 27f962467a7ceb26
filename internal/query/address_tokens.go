package query

import (
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/fedsearch/fedsearch/internal/query/fold"
)

// The classes of a listToken. The patterns of address_list.go match a string of them, one byte for each token. A comma,
// a semicolon and each parenthesis are their own class.
const (
	classAddress        = 'A' // dana@example.com or @example.com
	classAngleAddress   = 'M' // <dana@example.com>
	classCapitalized    = 'U' // a word whose first letter is not lower case
	classWord           = 'W' // any other word that a display name may contain
	classQuoted         = 'Q'
	classSelector       = 'F' // from:
	classOperator       = 'O' // the end of another selector: from=, a detached = or :, or the ~ after one
	classComparison     = 'C' // such a selector with its value: from=dana
	classLineBreakOrTab = 'n' // also one of fullWidthSeparators
	classOther          = 'X'
)

const (
	// maxAngleAddressBytes exceeds the 256 that SMTP allows.
	maxAngleAddressBytes = 320
	lineBreaksAndTab     = "\n\r\t\v\f\u0085\u2028\u2029"
	bullets              = "•·▪◦‣●"
	fullWidthSeparators  = "，；、"
	addressSyntax        = `[\pL\pN_*+][\pL\pM\pN_*?.'’+=&/#$%` + typographicDashes + `-]*@[\pL\pM\pN_*?.` + typographicDashes + `-]+`
)

var (
	addressPattern      = regexp.MustCompile(`^(?:` + addressSyntax + `|@[\pL\pM\pN` + typographicDashes + `-]+\.[\pL\pM\pN.` + typographicDashes + `-]+)$`)
	angleAddressPattern = regexp.MustCompile(`^[<\[] ?(?i:mailto:|smtp:)?(` + addressSyntax + `) ?[>\]]`)
	fieldPrefixPattern  = regexp.MustCompile(`^[~` + minusSigns[1:] + `-]*([\pL_][\pL\pN_.-]*):`)
	// equalityPrefixPattern captures a selector with =, and its field, before what may start a pasted list.
	equalityPrefixPattern = regexp.MustCompile(`^(-?(\w+)=)(?:\p{Lu}|.*@)`)
)

// listToken is a part of a query, as far as finding its lists of addresses requires.
type listToken struct {
	class      byte
	start, end int
	// value is the address, the field name or the word, without brackets and quotes.
	value string
}

// isQuerySyntax is true for a token that is neither a selector nor a part of a name.
func (t listToken) isQuerySyntax() bool { return isAnyClass(t.class, "XOC") }

func listClasses(tokens []listToken) []byte {
	classes := make([]byte, len(tokens))
	for index, token := range tokens {
		classes[index] = token.class
	}
	return classes
}

// splitListTokens stops at an unclosed quote, which the parser reports.
func splitListTokens(text string) (tokens []listToken) {
	p := parser{lexer: lexer{text: text}}
	for !p.isAtEnd() {
		start := p.offset
		p.skipSpace()
		if strings.ContainsAny(text[start:p.offset], lineBreaksAndTab) {
			tokens = append(tokens, listToken{class: classLineBreakOrTab, start: start, end: p.offset})
		}
		if p.offset > start {
			continue
		}
		class, value, err := p.readListToken()
		if err != nil {
			return tokens
		}
		// Outlook repeats the address as the display name of a contact that has none.
		if last := len(tokens) - 1; class == classAngleAddress && last >= 0 && strings.EqualFold(tokens[last].value, value) {
			start = tokens[last].start
			tokens = tokens[:last]
		}
		tokens = append(tokens, listToken{class: class, start: start, end: p.offset, value: value})
	}
	return tokens
}

func (p *parser) readListToken() (class byte, value string, err error) {
	first := p.peekCharacter()
	if strings.ContainsRune(",;()", first) {
		p.offset++
		return byte(first), "", nil
	}
	if strings.ContainsRune(fullWidthSeparators, first) {
		p.offset += utf8.RuneLen(first)
		return classLineBreakOrTab, "", nil
	}
	if isQuote(first) && p.followsRegexOpener() {
		_, err = p.readRegexArgument()
		return classOther, "", err
	}
	if isQuote(first) {
		value, err = p.readQuoted()
		isLiteral := !strings.ContainsAny(value, "*?") && !strings.ContainsRune("*~:", p.peekCharacter())
		if isLiteral && addressPattern.MatchString(value) {
			return classAddress, value, err
		}
		return classQuoted, value, err
	}
	word := p.getRest()
	if first == '<' || first == '[' {
		if match := angleAddressPattern.FindStringSubmatch(word[:min(len(word), maxAngleAddressBytes)]); match != nil {
			p.offset += len(match[0])
			return classAngleAddress, match[1], nil
		}
	}
	for index, character := range word {
		if index > 0 && (isDelimiter(character) || strings.ContainsRune(",;<"+fullWidthSeparators, character)) {
			word = word[:index]
			break
		}
	}
	if match := fieldPrefixPattern.FindStringSubmatch(word); match != nil {
		p.offset += len(match[0])
		return classSelector, match[1], nil
	}
	if match := equalityPrefixPattern.FindStringSubmatch(word); match != nil && IsParticipantName(match[2]) {
		p.offset += len(match[1])
		return classSelector, match[2], nil
	}
	if p.acceptListSign() {
		return classOther, string(first), nil
	}
	p.offset += len(word)
	value = strings.Trim(word, singleQuotes)
	if address := strings.TrimLeft(strings.TrimFunc(value, fold.IsInvisible), bullets); address != value && addressPattern.MatchString(address) {
		return classAddress, address, nil
	}
	return classifyWord(value), value, nil
}

// acceptListSign consumes a minus or a ~ before what may start a list of addresses, so that it applies to the whole list.
func (p *parser) acceptListSign() bool {
	const signs = minusSigns + "~"
	first := p.peekCharacter()
	after := parser{lexer: lexer{p.text, p.offset + utf8.RuneLen(first)}}
	if next := after.peekCharacter(); !strings.ContainsRune(signs, first) || strings.ContainsRune(signs, next) || isSpace(next) {
		return false
	}
	start := after.offset
	if class, _, err := after.readListToken(); err != nil || !isAnyClass(class, "AMQU") {
		return false
	}
	p.offset = start
	return true
}

func classifyWord(word string) byte {
	first, length := utf8.DecodeRuneInString(word)
	wordParser := parser{lexer: lexer{text: word}}
	isOperator := word == "AND" || word == "OR" || word == "NOT" || wordParser.peekProximity().length > 0
	isNegated := strings.ContainsRune(minusSigns, first) && length < len(word)
	switch {
	case addressPattern.MatchString(word):
		return classAddress
	case word == "~" || word == ":" || strings.HasSuffix(strings.TrimSuffix(word, "~"), "="):
		return classOperator
	case first == ':' || strings.Contains(word, "="):
		return classComparison
	case isOperator || isNegated || strings.ContainsAny(word, ":<>=≤≥*?~"):
		return classOther
	case unicode.IsLetter(first) && !unicode.IsLower(first):
		return classCapitalized
	default:
		return classWord
	}
}
