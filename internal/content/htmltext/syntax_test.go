package htmltext

import (
	"math/rand/v2"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/html/atom"
)

// These patterns define the syntax that the package reads without them.
var (
	styleTextPattern = regexp.MustCompile(`\bcontent\s*:\s*("[^"]+"|'[^']+')|(?s:/\*.*?\*/)`)
	escapesPattern   = regexp.MustCompile(`(%[[:xdigit:]]{2})+`)
)

func checkSyntax(t *testing.T, code string) {
	require.Equal(t, styleTextPattern.FindAllString(code, -1), slices.Collect(iterateCodeTexts(atom.Style, code)), "%q", code)
	require.Equal(t, escapesPattern.ReplaceAllStringFunc(code, func(escapes string) string {
		if decoded, err := url.PathUnescape(escapes); err == nil && utf8.ValidString(decoded) {
			return decoded
		}
		return escapes
	}), decodePercentEscapes([]byte(code)), "%q", code)
}

func TestSyntaxIsThatOfThePatterns(t *testing.T) {
	pieces := append(strings.Fields(`content : " ' / * /* */ a % %41 %c3 %bc ü`), " ", "\n")
	random := rand.New(rand.NewPCG(1, 1))
	for range 20_000 {
		var code strings.Builder
		for range random.IntN(14) {
			code.WriteString(pieces[random.IntN(len(pieces))])
		}
		checkSyntax(t, code.String())
	}
}

func FuzzSyntax(f *testing.F) {
	f.Add(`a:before { content : "%c3%bc" } /* note */`)
	f.Fuzz(checkSyntax)
}
