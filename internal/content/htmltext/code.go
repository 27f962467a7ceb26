package htmltext

import (
	"iter"
	"slices"
	"strings"

	"golang.org/x/net/html/atom"
)

// officeComments lists the comments that Outlook and Word write into every style sheet.
var officeComments = []string{"/* Font Definitions */", "/* Style Definitions */", "/* List Definitions */", "/* Page Definitions */"}

// iterateCodeTexts yields what a person may have written in code, the content of a script or style element. Of a style sheet
// that is the comments and the generated content.
func iterateCodeTexts(element atom.Atom, code string) iter.Seq[string] {
	return func(yield func(string) bool) {
		if element == atom.Script && strings.ContainsAny(code, "\"'`/") {
			yield(code)
		}
		lastCommentEnd := strings.LastIndex(code, "*/")
		for index := 0; element == atom.Style && index < len(code); index++ {
			length := 0
			switch rest := code[index:]; {
			case rest[0] == '/' && strings.HasPrefix(rest, "/*") && index+len("/*") <= lastCommentEnd:
				length = len("/*") + strings.Index(rest[len("/*"):], "*/") + len("*/")
			case rest[0] == 'c' && (index == 0 || !isNameByte(code[index-1])):
				length = measureGeneratedContent(rest)
			}
			if text := code[index : index+length]; length > 0 && !slices.Contains(officeComments, text) && !yield(text) {
				return
			}
			index += max(0, length-1)
		}
	}
}

func isNameByte(value byte) bool {
	return value == '_' || value >= '0' && value <= '9' || value|0x20 >= 'a' && value|0x20 <= 'z'
}

// measureGeneratedContent returns the length of a declaration such as content: "Note" at the start of code, or 0.
func measureGeneratedContent(code string) int {
	const spaces = " \t\n\f\r"
	rest, isContent := strings.CutPrefix(code, "content")
	if !isContent {
		return 0
	}
	rest, hasColon := strings.CutPrefix(strings.TrimLeft(rest, spaces), ":")
	if rest = strings.TrimLeft(rest, spaces); !hasColon || rest == "" || rest[0] != '"' && rest[0] != '\'' {
		return 0
	}
	if length := strings.IndexByte(rest[1:], rest[0]); length > 0 {
		return len(code) - len(rest) + length + len(`""`)
	}
	return 0
}
