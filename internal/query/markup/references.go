package markup

import (
	"encoding/xml"
	"html"
	"slices"
	"strconv"
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"

	"github.com/fedsearch/fedsearch/internal/base/reading"
	"github.com/fedsearch/fedsearch/internal/query/fold"
)

// maxReferenceBytes exceeds the longest name of HTML.
const maxReferenceBytes = 36

// The parts of the names that HTML5 adds for Latin and Cyrillic letters, and the names that follow no scheme.
const (
	latinSuffixes  = "acute breve caron cedil circ dblac dot grave macr midot ogon ring strok tilde uml"
	cyrillicStems  = "a b v g d ie io zh z i j k l m n o p r s t u f kh ts ch sh shch hard y soft e yu ya dj gj juk ds iuk yi jser lj nj tsh kj ubr dz"
	irregularNames = "ENG eng IJlig ijlig fflig filig fllig ffilig ffllig imath inodot kgreen napos"
)

// references holds the ways to write a character of a word, other than by its code point.
type references struct {
	names []string
	// legacyCode is its code in Windows-1252, which HTML accepts from 128 to 159, or 0.
	legacyCode rune
}

// getReferenceTable returns the references by character. The standard library decodes every name, but lists only those of HTML 4.
var getReferenceTable = sync.OnceValue(func() map[rune]references {
	names := strings.Fields(irregularNames)
	for name := range xml.HTMLEntity {
		names = append(names, name)
	}
	for letter := 'a'; letter <= 'z'; letter++ {
		for suffix := range strings.FieldsSeq(latinSuffixes) {
			names = append(names, string(letter)+suffix, string(unicode.ToUpper(letter))+suffix)
		}
	}
	for stem := range strings.FieldsSeq(cyrillicStems) {
		names = append(names, stem+"cy", strings.ToUpper(stem)+"cy", strings.ToUpper(stem[:1])+stem[1:]+"cy")
	}
	slices.Sort(names)
	table := map[rune]references{}
	for _, name := range slices.Compact(names) {
		if character, isValid := decodeCharacter("&" + name + ";"); isValid {
			table[character] = references{names: append(table[character].names, name)}
		}
	}
	for code := rune(0x80); code < 0xa0; code++ {
		if character, _ := decodeCharacter("&#" + strconv.Itoa(int(code)) + ";"); character != code {
			table[character] = references{names: table[character].names, legacyCode: code}
		}
	}
	return table
})

func decodeCharacter(reference string) (character rune, isValid bool) {
	decoded := html.UnescapeString(reference)
	character, length := utf8.DecodeRuneInString(decoded)
	return character, length == len(decoded)
}

// ListReferences returns the names and the codes of every reference that Read decodes to character, a letter, a digit or a mark.
func ListReferences(character rune) (names []string, codes []rune) {
	found := getReferenceTable()[character]
	if found.legacyCode != 0 {
		return found.names, []rune{character, found.legacyCode}
	}
	return found.names, []rune{character}
}

// measureReferenceName returns the length of the ampersand at the start of text, with the name or the number that follows it.
func measureReferenceName(text string) int {
	length := len("&")
	for length < min(len(text), maxReferenceBytes) && (isAlphanumeric(text[length]) || length == 1 && text[length] == '#') {
		length++
	}
	return length
}

// readReference decodes the character reference at start, and returns its length, or 0.
func (r *renderer) readReference(start int) int {
	rest := r.stored[start:min(len(r.stored), start+maxReferenceBytes)]
	length := measureReferenceName(rest)
	name := rest[1:length]
	if !strings.HasPrefix(rest[length:], ";") {
		if name == "nbsp" { // A browser accepts it without the semicolon.
			return r.applyEffect(start, length, separates)
		}
		return 0
	}
	length++
	character, isValid := decodeCharacter(rest[:length])
	// A store must be able to list the names of a letter. That leaves out the mathematical alphabets, such as &Aopf;.
	if !isValid || name[0] != '#' && reading.IsWordCharacter(character) && !slices.Contains(getReferenceTable()[character].names, name) {
		return 0
	}
	if isIgnored := fold.IsInvisible(character) || unicode.Is(unicode.Variation_Selector, character); isIgnored && !r.canJoin(start, start+length) {
		character = ' '
	}
	r.replaceRange(start, length, string(character))
	return length
}
