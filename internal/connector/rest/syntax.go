package rest

import (
	"errors"
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"
)

// syntax is the language in which an API reads the text around a placeholder.
type syntax string

// The values of filter.syntax.
const (
	syntaxPlain      syntax = "plain"
	syntaxJQL        syntax = "jql"
	syntaxOData      syntax = "odata"
	syntaxServiceNow syntax = "servicenow"
)

var (
	jqlEscaper = strings.NewReplacer(`\`, `\\`, `"`, `\"`)
	// plainPattern accepts one token that is not an operator in any common search syntax.
	plainPattern = regexp.MustCompile(`^[\pL\pN][\pL\pM\pN._@-]*$`)
	// serviceNowPattern excludes "^", which starts a condition, and ":", with which "javascript:" starts a script.
	// Encoded queries have no quoting.
	serviceNowPattern   = regexp.MustCompile(`^[\pL\pN]([\pL\pM\pN ._@/-]*[\pL\pM\pN])?$`)
	reservedWordPattern = regexp.MustCompile(`^(?i:and|or|not|null|nil)$`)
)

func (s *syntax) UnmarshalText(text []byte) error {
	*s = syntax(strings.ToLower(string(text)))
	switch *s {
	case syntaxPlain, syntaxJQL, syntaxOData, syntaxServiceNow:
		return nil
	}
	return errors.New("expected plain, jql, odata or servicenow")
}

// formatLiteral returns text as a string literal, quotes included. ok is false if the syntax cannot express text.
func (s syntax) formatLiteral(text string) (literal string, ok bool) {
	if !utf8.ValidString(text) || strings.ContainsFunc(text, unicode.IsControl) {
		return "", false
	}
	switch s {
	case syntaxJQL:
		return `"` + jqlEscaper.Replace(text) + `"`, true
	case syntaxOData:
		return "'" + strings.ReplaceAll(text, "'", "''") + "'", true
	case syntaxServiceNow:
		return text, serviceNowPattern.MatchString(text) && !reservedWordPattern.MatchString(text)
	default:
		return text, plainPattern.MatchString(text) && !reservedWordPattern.MatchString(text)
	}
}

// valuePattern is a regular expression that must match the whole of a value.
type valuePattern struct{ expression *regexp.Regexp }

func (p *valuePattern) UnmarshalText(text []byte) (err error) {
	p.expression, err = regexp.Compile("^(?:" + string(text) + ")$")
	return err
}

// acceptsValue reports whether text matches. A nil pattern accepts every value.
func (p *valuePattern) acceptsValue(text string) bool {
	return p == nil || p.expression.MatchString(text)
}
