package match

import (
	"bytes"
	"encoding/binary"
	"slices"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"github.com/fedsearch/fedsearch/internal/query/fold"
	"github.com/fedsearch/fedsearch/internal/record"
)

// normalizer turns values and terms into the forms in which they are compared. Each method's result is valid until
// the next call of the same method.
type normalizer struct {
	unescaped, composed, folded, words, repaired, unaccented []byte
	// mayNeedRepair is false if fold.Repair cannot change the words of the text that splitWords last got.
	mayNeedRepair bool
}

// unquoteScalar returns the text of a JSON string, or the literal of a number or boolean.
func (n *normalizer) unquoteScalar(scalar []byte) []byte {
	if scalar[0] != '"' {
		return scalar
	}
	content := scalar[1 : len(scalar)-1]
	if bytes.IndexByte(content, '\\') < 0 {
		return content
	}
	n.unescaped = record.AppendUnescaped(n.unescaped[:0], content)
	return n.unescaped
}

// repairIf returns the second reading that a lenient predicate gives text, or nil if there is none. It follows
// splitWords of that text.
func (n *normalizer) repairIf(isLenient bool, text []byte) []byte {
	if !isLenient || !n.mayNeedRepair {
		return nil
	}
	var isChanged bool
	n.repaired, isChanged = fold.Repair(n.repaired, text)
	if !isChanged {
		return nil
	}
	return n.repaired
}

func (n *normalizer) removeAccentsIf(ignoresAccents bool, text []byte) []byte {
	if !ignoresAccents || isASCII(text) {
		return text
	}
	n.unaccented = n.unaccented[:0]
	for len(text) > 0 {
		codePoint, length := utf8.DecodeRune(text)
		n.unaccented, text = append(n.unaccented, getCharacter(codePoint).unaccented...), text[length:]
	}
	return n.unaccented
}

// foldKeyword returns the folded text followed by keywordTerminator.
func (n *normalizer) foldKeyword(text []byte) []byte {
	n.folded = append(n.foldText(text), keywordTerminator)
	return n.folded
}

// foldText returns NFC(fold(NFC(text))), which is the same for texts that differ only in case or normalization form.
func (n *normalizer) foldText(text []byte) []byte {
	var combines bool
	n.folded, combines = appendFolded(n.folded[:0], text)
	if combines && (norm.NFC.QuickSpan(text) < len(text) || norm.NFC.QuickSpan(n.folded) < len(n.folded)) {
		n.folded = norm.NFC.Append(n.folded[:0], text...)
		n.composed, _ = appendFolded(n.composed[:0], n.folded)
		n.folded = norm.NFC.Append(n.folded[:0], n.composed...)
	}
	return n.folded
}

// appendFolded folds each character on its own, and reports whether any may combine with its neighbor.
func appendFolded(buffer, text []byte) (folded []byte, combines bool) {
	for index := 0; index < len(text); {
		if current := text[index]; current < utf8.RuneSelf {
			if current-'A' <= 'Z'-'A' {
				current += 'a' - 'A'
			}
			buffer = append(buffer, current)
			index++
			continue
		}
		codePoint, length := utf8.DecodeRune(text[index:])
		properties := getCharacter(codePoint)
		buffer = append(buffer, properties.folded...)
		combines = combines || properties.combines
		index += length
	}
	return buffer, combines
}

// splitWords returns the folded words of text with one space before, between and after them. A space also stands
// between a spaced and an unspaced script. In this form a word, a phrase or a prefix is a substring.
func (n *normalizer) splitWords(text []byte) []byte {
	if !isASCII(text) {
		text = n.foldText(text)
	}
	n.words = append(n.words[:0], ' ')
	n.mayNeedRepair = false
	words, previous := n.words, classSeparator
	for len(text) > 0 {
		if text[0] < utf8.RuneSelf {
			if previous == classUnspaced {
				words = append(words, ' ')
			}
			words, text = appendASCIIWords(words, text)
			previous = classSpaced
			if words[len(words)-1] == ' ' {
				previous = classSeparator
			}
			continue
		}
		codePoint, length := utf8.DecodeRune(text)
		properties := getCharacter(codePoint)
		// İ folds to i and a mark. A line break matters only after an unspaced letter.
		n.mayNeedRepair = n.mayNeedRepair || properties.isInvisible || properties.isTurkishI || properties.class >= classUnspaced
		words, previous = appendCharacter(words, text[:length], properties.class, previous)
		text = text[length:]
	}
	words, _ = appendCharacter(words, nil, classSeparator, previous)
	n.words = slices.Grow(words, headBytes) // markHits pads the result.
	return n.words
}

func appendCharacter(words, encoded []byte, class, previous characterClass) ([]byte, characterClass) {
	switch class {
	case classIgnored:
		return words, previous
	case classMark:
		class = previous
	default:
		if class != previous && previous != classSeparator {
			words = append(words, ' ')
		}
	}
	if class != classSeparator {
		words = append(words, encoded...)
	}
	return words, class
}

// appendASCIIWords is splitWords for the ASCII prefix of text. It has no branch on a word boundary, which a
// processor cannot predict: it stores every byte, and advances unless that byte is a second space.
func appendASCIIWords(words, text []byte) (extended, rest []byte) {
	length, previous := len(words), words[len(words)-1]
	words = slices.Grow(words, len(text))[:length+len(text)]
	index := 0
	for ; index < len(text) && text[index] < utf8.RuneSelf; index++ {
		current := asciiWordBytes[text[index]]
		words[length] = current
		// The OR is a space only if both bytes are, so the shift gives 0 for two spaces and 1 otherwise.
		length += (int((current|previous)^' ') + 0xFF) >> 8
		previous = current
	}
	return words[:length], text[index:]
}

func isASCII(text []byte) bool {
	var union uint64
	for ; len(text) >= 8; text = text[8:] {
		union |= binary.LittleEndian.Uint64(text)
	}
	for _, current := range text {
		union |= uint64(current)
	}
	return union&highBits == 0
}
