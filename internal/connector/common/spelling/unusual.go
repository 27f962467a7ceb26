package spelling

import (
	"strconv"
	"strings"
)

// The expressions of this file are written with the escapes \uXXXX and \UXXXXXXXX, so that operators can repeat them in
// the condition of a partial index.
var (
	// RepairableExpression is found in every text that fold.Repair changes. The excluded block holds punctuation and symbols.
	RepairableExpression = `[\u0130\u0131\u0307` + EscapeToASCII(InvisibleCharacters) + `]|[^\u0001-\u0e00\u1e00-\u2bff][ \t\r]*\n`
	// UnusualExpression is found in every text that can hide a word from its Pattern.
	UnusualExpression = EscapeToASCII(IrregularCharacters) + "|" + RepairableExpression
)

// EscapeToASCII replaces the characters outside ASCII by escapes.
func EscapeToASCII(text string) string { return strings.Trim(strconv.QuoteToASCII(text), `"`) }
