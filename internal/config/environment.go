package config

import (
	"net/url"
	"os"
	"regexp"
	"strings"

	"go.yaml.in/yaml/v3"
)

// YAML ends a plain scalar at a brace inside a flow mapping, so {token: ${NAME}} would not parse. Before parsing,
// the braces of each reference are therefore replaced with these private-use characters.
const (
	referenceStart = "\uE000"
	referenceEnd   = "\uE001"
)

var (
	referencePattern = regexp.MustCompile(`\$\{([A-Za-z_][A-Za-z0-9_]*)\}`)
	// markedPattern captures the "$" that escapes a reference, and the variable name.
	markedPattern = regexp.MustCompile(`(\$?)\$` + referenceStart + `(\w+)` + referenceEnd)
	// userInfoPattern matches a URL up to the end of its user name and password.
	userInfoPattern = regexp.MustCompile(`^[a-zA-Z][a-zA-Z0-9+.-]*://[^/?#\s]*@`)
	// shellExpansionPattern captures the "$" that escapes an expansion such as ${NAME:-default}, and the expansion.
	shellExpansionPattern = regexp.MustCompile(`(\$?)(\$\{[A-Za-z_]\w*:?[-=?+][^}]*\})`)
	// barePasswordPattern matches a connection string in which a NUL is the whole value of a password.
	barePasswordPattern = regexp.MustCompile(`(^|\s)(ssl)?password\s*=\s*\x00(\s|$)`)
	dsnEscaper          = strings.NewReplacer(`\`, `\\`, `'`, `\'`)
)

func markReferences(text []byte) []byte {
	return referencePattern.ReplaceAll(text, []byte("$$"+referenceStart+"${1}"+referenceEnd))
}

// EscapeReferences returns the value that a configuration file must hold to be read as text.
func EscapeReferences(text string) string {
	return shellExpansionPattern.ReplaceAllString(referencePattern.ReplaceAllString(text, "$$$0"), "$$$0")
}

func hasReference(text string) bool { return strings.Contains(text, referenceStart) }

// expandScalar returns the value of e with each ${NAME} replaced by the environment variable, and each $${NAME}
// by the literal ${NAME}. A variable in the user information of a URL is percent-encoded.
func expandScalar(e element) (string, error) {
	if e.Style == 0 && (strings.HasPrefix(e.Value, "“") || strings.HasPrefix(e.Value, "‘")) {
		return "", e.errorf(`the value starts with a curly quote; use straight quotes (")`)
	}
	for _, match := range shellExpansionPattern.FindAllStringSubmatch(e.Value, -1) {
		if match[1] == "" {
			return "", e.errorf("only ${NAME} is replaced, not a shell's forms such as ${NAME:-default}; write $${ for the text ${")
		}
	}
	text := shellExpansionPattern.ReplaceAllString(e.Value, "$2")
	var expanded strings.Builder
	userInfoLength := len(userInfoPattern.FindString(text))
	offset := 0
	for _, match := range markedPattern.FindAllStringSubmatchIndex(text, -1) {
		name := text[match[4]:match[5]]
		value, isSet := os.LookupEnv(name)
		switch isEscaped := match[3] > match[2]; {
		case isEscaped:
			value = "${" + name + "}"
		case !isSet:
			return "", e.errorf("the environment variable %s is not set", name)
		case match[1] < userInfoLength:
			value = escapeUserInfo(value)
		case strings.HasSuffix(e.keyPath, "dsn") && barePasswordPattern.MatchString(text[:match[0]]+"\x00"+text[match[1]:]):
			value = "'" + dsnEscaper.Replace(value) + "'"
		}
		expanded.WriteString(text[offset:match[0]] + value)
		offset = match[1]
	}
	return expanded.String() + text[offset:], nil
}

// escapeUserInfo keeps the first colon, so that one variable can hold both the user name and the password.
func escapeUserInfo(value string) string {
	if user, password, ok := strings.Cut(value, ":"); ok {
		return url.UserPassword(user, password).String()
	}
	return url.User(value).String()
}

// inferTag returns a copy of a scalar whose type is inferred from its expanded value, whatever its quoting.
func inferTag(scalar *yaml.Node) *yaml.Node {
	return &yaml.Node{Kind: yaml.ScalarNode, Value: strings.TrimSpace(scalar.Value), Line: scalar.Line}
}
