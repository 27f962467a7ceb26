package htmltext

import (
	"regexp"
	"slices"
	"strings"

	"golang.org/x/net/html/atom"

	"github.com/fedsearch/fedsearch/internal/base/backslash"
)

var (
	// styleTextPattern matches the generated content and the comments of a style sheet.
	styleTextPattern = regexp.MustCompile(`\bcontent\s*:\s*("[^"]+"|'[^']+')|(?s:/\*.*?\*/)`)
	// officeCommentPattern matches the comments that Outlook and Word write into every style sheet.
	officeCommentPattern = regexp.MustCompile(`^/\* (Font|Style|List|Page) Definitions \*/$`)
)

// listCodeTexts returns what a person may have written in code, the content of a script or style element.
func listCodeTexts(element atom.Atom, code string) (texts []string) {
	switch {
	case element == atom.Script && strings.ContainsAny(code, "\"'`/"):
		texts = []string{code}
	case element == atom.Style:
		texts = slices.DeleteFunc(styleTextPattern.FindAllString(code, -1), officeCommentPattern.MatchString)
	}
	for index, text := range texts {
		texts[index] = strings.TrimSpace(backslash.Unescape(text))
	}
	return texts
}
