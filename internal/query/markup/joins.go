package markup

import (
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"
)

// An index of terms holds the fragments of a split word, with the terms of the markup between them. Nearly every English text has
// the fragments of "Ito", so such an index needs further evidence. Markup that has a term therefore joins two fragments only if one of
// them is long, or if the text has one of the usual terms of markup.

const (
	// MinLongFragmentLength is the number of ASCII letters and digits from which a fragment is long.
	MinLongFragmentLength = 3
	// TermExpression matches those terms in lower case, in the syntax that Lucene and Go share.
	TermExpression = `[bpsu]|br|div|li|td|span|em|strong|strike|font|href|wbr|su[bp]|del|ins|ref|r[pt]|img|url|https?|color|` +
		`lt|amp|shy|zwn?j|lrm|rlm|` + invisibleNumbers
	// TermPrefixExpression matches the start of the longer terms that the analyzer makes of some of them.
	TermPrefixExpression = `color:|(` + invisibleNumbers + `);`
	invisibleNumbers     = `0*(173|820[3-7]|8288|65279)|x0*(ad|200[b-f]|2060|feff)`
)

var termPattern = regexp.MustCompile(`^(?i:` + TermExpression + `|(` + TermPrefixExpression + `).*)$`)

// noteMarkup records whether piece has one of the terms of TermExpression. It returns false if piece has no term at all.
func (r *renderer) noteMarkup(piece string) (hasTerm bool) {
	if r.hasMarkupTerm {
		return true
	}
	isTermCharacter := func(character rune) bool { return unicode.IsLetter(character) || unicode.IsDigit(character) }
	start := strings.IndexFunc(piece, isTermCharacter)
	if start < 0 {
		return false
	}
	term := piece[start:]
	if end := strings.IndexAny(term, " \t\r\n/>]};=)"); end >= 0 {
		term = strings.TrimSuffix(term[:end], ":")
	}
	r.hasMarkupTerm = piece[start-1] != '_' && termPattern.MatchString(term) || strings.Contains(piece, " href=")
	return true
}

// canJoin reports whether the markup in stored[start:end] may join the fragments around it.
func (r *renderer) canJoin(start, end int) bool {
	if !r.noteMarkup(r.stored[start:end]) || r.hasMarkupTerm {
		return true
	}
	if r.stored[start] != '<' {
		return r.hasLongNeighbor(start, end)
	}
	if start >= r.tagRun.end {
		r.tagRun.end = r.skipTags(end)
		r.tagRun.hasLongNeighbor = r.hasLongNeighbor(start, r.tagRun.end)
	}
	return r.tagRun.hasLongNeighbor
}

// tagRun is a run of adjacent tags, such as </w:t></w:r><w:r><w:t>. The same fragments surround each of them.
type tagRun struct {
	end             int
	hasLongNeighbor bool
}

// skipTags returns the offset after the adjacent tags that start at offset.
func (r *renderer) skipTags(offset int) int {
	for strings.HasPrefix(r.stored[offset:], "<") {
		_, _, length := parseTag(r.stored[offset:])
		if length == 0 {
			break
		}
		offset += length
	}
	return offset
}

// hasLongNeighbor reports whether a long fragment, or a letter outside ASCII, touches stored[start:end].
func (r *renderer) hasLongNeighbor(start, end int) bool {
	previous, _ := utf8.DecodeLastRuneInString(r.stored[:start])
	next, _ := utf8.DecodeRuneInString(r.stored[end:])
	isOtherLetter := func(character rune) bool { return character >= utf8.RuneSelf && unicode.IsLetter(character) }
	return isOtherLetter(previous) || isOtherLetter(next) || isLongFragment(r.stored[max(0, start-MinLongFragmentLength):start]) ||
		isLongFragment(r.stored[end:min(len(r.stored), end+MinLongFragmentLength)])
}

func isLongFragment(text string) bool {
	return len(text) == MinLongFragmentLength && !strings.ContainsFunc(text, func(character rune) bool {
		return character >= utf8.RuneSelf || !isAlphanumeric(byte(character))
	})
}
