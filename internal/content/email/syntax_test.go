package email

import (
	"io"
	"math/rand/v2"
	"mime/quotedprintable"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// These patterns define the syntax that the package reads without them.
var (
	commentPattern         = regexp.MustCompile(`\((?:[^()\\]|\\(?s:.))*\)`)
	enrichedCommandPattern = regexp.MustCompile(`(?is)<param>.*?</param>|</?[a-z0-9-]{1,60}>`)
	parameterPattern       = regexp.MustCompile(`[;\s]([\w*.-]+)\s*=\s*(?:"((?:[^"\\]|\\(?s:.))*)"?|([^;]*))`)
)

func parseParametersByPattern(value string) map[string]string {
	parameters := map[string]string{}
	for rest := value[strings.IndexAny(value+";", "; \t("):]; ; {
		found := parameterPattern.FindStringSubmatchIndex(rest)
		if found == nil {
			return parameters
		}
		name, next := strings.ToLower(rest[found[2]:found[3]]), found[1]
		switch {
		case found[4] >= 0:
			parameters[name] = quotedPairReplacer.Replace(rest[found[4]:found[5]])
		case strings.Contains(name, "name"):
			parameters[name] = strings.TrimSpace(rest[found[6]:found[7]])
		default:
			next = found[6] + strings.IndexAny(rest[found[6]:found[7]]+" ", " \t")
			parameters[name] = rest[found[6]:next]
		}
		rest = rest[next:]
	}
}

func checkSyntax(t *testing.T, value string) {
	if strings.ContainsAny(value, "\u017f\u212a") {
		return // The patterns fold these to ASCII letters.
	}
	require.Equal(t, commentPattern.ReplaceAllString(value, " "), replaceComments(value), "%q", value)
	require.Equal(t, enrichedCommandPattern.ReplaceAllString(value, ""), removeEnrichedCommands(value), "%q", value)
	decoder := transferDecoder{}
	expected, expectedErr := io.ReadAll(quotedprintable.NewReader(strings.NewReader(value)))
	require.Equal(t, expectedErr, decoder.appendDecoded([]byte(value)), "%q", value)
	require.Equal(t, string(expected), decoder.content.String(), "%q", value)
	_, parameters := parseParameters("a/b" + value)
	require.Equal(t, parseParametersByPattern("a/b"+value), parameters, "%q", value)
}

func TestSyntaxIsThatOfThePatterns(t *testing.T) {
	pieces := append(strings.Fields(`" ( ) < > / ; = \ * a Name <param> </PARAM> ü`), " ", "\t", "\xff", "\n", "\r\n", "\r", "=4f", "\x01")
	random := rand.New(rand.NewPCG(1, 1))
	for range 20_000 {
		var value strings.Builder
		for range random.IntN(14) {
			value.WriteString(pieces[random.IntN(len(pieces))])
		}
		checkSyntax(t, value.String())
	}
}

func FuzzSyntax(f *testing.F) {
	f.Add(`; charset = "a\"b" (c \( d); name=a b; <param>x</param><bold>`)
	f.Fuzz(checkSyntax)
}
