package email

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/encoding/charmap"

	"github.com/fedsearch/fedsearch/internal/base/reading"
)

// westernAlphabets holds the letters outside ASCII of French, Spanish, Catalan, Portuguese, Italian and the Scandinavian
// languages. commonLetters may occur beside any of them, in names.
var westernAlphabets = []string{"àâçèêëîïôœùûÿ", "áíñóú", "àçèíïòóú", "àáâãçêíóôõú", "àèìîòóù", "åæø"}

const commonLetters = "äéöüß"

// isWestern reports whether Windows-1252 is a plausible charset for the bytes of content that are not UTF-8. Every
// byte string decodes in every single-byte charset, so only the spelling of the result can reveal another charset.
func isWestern(content []byte) bool {
	if utf8.Valid(content) {
		return true
	}
	decodeAt := func(index int) rune {
		if index < 0 || index >= len(content) {
			return ' '
		}
		return charmap.Windows1252.DecodeByte(content[index])
	}
	var isUsed [256]bool
	for index := measureASCII(content); index < len(content); index += measureASCII(content[index:]) {
		character, length := utf8.DecodeRune(content[index:])
		if character == utf8.RuneError && length == 1 {
			if !isWesternSequence(decodeAt(index-1), decodeAt(index), decodeAt(index+1)) {
				return false
			}
			isUsed[content[index]] = true
		}
		index += length
	}
	return hasWesternAlphabet(&isUsed)
}

// hasWesternAlphabet reports whether the letters among the used bytes belong to one language, or are the same in the
// Central European and Turkish code pages.
func hasWesternAlphabet(isUsed *[256]bool) bool {
	var letters []rune
	isAmbiguous := false
	for index := range isUsed {
		value := byte(index)
		letter := charmap.Windows1252.DecodeByte(value)
		if isUsed[value] && isAccentedLetter(letter) {
			letters = append(letters, unicode.ToLower(letter))
			isAmbiguous = isAmbiguous || letter != charmap.Windows1250.DecodeByte(value) || letter != charmap.Windows1254.DecodeByte(value)
		}
	}
	return !isAmbiguous || slices.ContainsFunc(westernAlphabets, func(alphabet string) bool {
		return strings.Trim(string(letters), alphabet+commonLetters) == ""
	})
}

// isAccentedLetter leaves out ª, µ and º, which are used as symbols.
func isAccentedLetter(character rune) bool { return character >= 'À' && unicode.IsLetter(character) }

// isWesternSequence reports whether a Western European text may have current, which is not ASCII, between previous and next.
func isWesternSequence(previous, current, next rune) bool {
	switch {
	case current == utf8.RuneError:
		return false
	case strings.ContainsRune("†‡ƒˆ‰˜", current) && max(previous, next) >= utf8.RuneSelf: // These bytes are common in Shift JIS.
		return false
	case isAccentedLetter(current):
		return isWesternLetterSequence(previous, current, next)
	case unicode.IsLetter(previous) && unicode.IsLetter(next):
		return strings.ContainsRune("’‘´·•–—…™\u00a0\u00ad", current)
	case current == '£':
		return !unicode.IsLetter(next)
	case unicode.IsLetter(previous) || unicode.IsLetter(next):
		return !strings.ContainsRune("³¹¼¾¯±¶¥¸¨¤¦¬÷‚", current) || (previous == 'm' && current == '³')
	default:
		return true
	}
}

func isWesternLetterSequence(previous, current, next rune) bool {
	const vowels = "aeiouáéíóú"
	isInLowerCaseWord := unicode.IsLower(previous) || (unicode.IsLetter(previous) && unicode.IsLower(next))
	if (isAccentedLetter(previous) && isAccentedLetter(next)) || (isInLowerCaseWord && unicode.IsUpper(current)) {
		return false
	}
	previous = unicode.ToLower(previous)
	next = unicode.ToLower(next)
	switch unicode.ToLower(current) {
	case 'ñ':
		return strings.ContainsRune(vowels, next)
	case 'õ':
		return next == 'e'
	case 'œ':
		return strings.ContainsRune("iu", next)
	case 'ã':
		return !unicode.IsLetter(next) || strings.ContainsRune("eos", next)
	case 'ì', 'ù':
		return !unicode.IsLetter(next)
	case 'è':
		return !strings.ContainsRune(vowels, next) && !strings.ContainsRune("aeáíóú", previous)
	case 'æ':
		return !strings.ContainsRune("aiou", previous) && !strings.ContainsRune("ai", next)
	default:
		return true
	}
}

// maxRereadWordCount bounds the words that are read in other charsets. A text in one of those would have failed isWestern long before.
const maxRereadWordCount = 2000

// addOtherCharsets adds the readings that the words of text, which was read as Windows-1252, have in the Central European and the
// Baltic code page, and in Mac Roman. A short text in these can pass isWestern, as the Hungarian "tűz"
// does as "tûz".
func addOtherCharsets(text reading.Text) reading.Text {
	isWordByte := func(value byte) bool { return value >= utf8.RuneSelf || unicode.IsLetter(rune(value)) }
	for end, wordCount := 0, 0; end < len(text.Value) && wordCount < maxRereadWordCount; end++ {
		start := end
		for end < len(text.Value) && isWordByte(text.Value[end]) {
			end++
		}
		word := text.Value[start:end]
		if utf8.RuneCountInString(word) == len(word) {
			continue
		}
		wordCount++
		encoded, err := charmap.Windows1252.NewEncoder().String(word)
		for _, codePage := range listOtherCodePages(word) {
			if other, _ := codePage.NewDecoder().String(encoded); err == nil && other != word { // Every byte has a character.
				text.Alternatives = append(text.Alternatives, reading.Alternative{Start: start, End: end, Text: other})
			}
		}
	}
	text.Alternatives = reading.Sort(text.Alternatives)
	return text
}

func listOtherCodePages(word string) (codePages []*charmap.Charmap) {
	if strings.ContainsFunc(word, isAccentedLetter) {
		codePages = append(codePages, charmap.Windows1250, charmap.Windows1257)
	}
	// These are the letters of Windows-1252 at the codes of ä, å, é, ö, ú, û and ü in Mac Roman.
	if strings.ContainsAny(word, "ŠŒŽšœžŸ") {
		codePages = append(codePages, charmap.Macintosh)
	}
	return codePages
}
