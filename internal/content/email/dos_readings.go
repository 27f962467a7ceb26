package email

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/encoding/charmap"

	"github.com/fedsearch/fedsearch/internal/base/reading"
)

func decodeDOS(content []byte) string {
	decoded, _ := charmap.CodePage850.NewDecoder().Bytes(content) // Every byte has a character.
	return string(decoded)
}

// isPlausibleDOSText reports whether each byte outside ASCII of content is a plausible letter of a word in code page 850.
func isPlausibleDOSText(content []byte) bool {
	decodeAt := func(index int) rune {
		if index < 0 || index >= len(content) {
			return ' '
		}
		return charmap.CodePage850.DecodeByte(content[index])
	}
	hasAccentedWord := false
	for index, value := range content {
		if value < utf8.RuneSelf {
			continue
		}
		previous, current := decodeAt(index-1), decodeAt(index)
		if !unicode.IsLetter(current) && !strings.ContainsRune("¿¡£°", current) || unicode.IsUpper(current) && unicode.IsLower(previous) {
			return false
		}
		// 0x92 is the apostrophe of Windows-1252.
		hasAccentedWord = hasAccentedWord || value != 0x92 && unicode.IsLetter(current) && (unicode.IsLetter(previous) || unicode.IsLetter(decodeAt(index+1)))
	}
	// 0x93 and 0x94 are its double quotation marks.
	return hasAccentedWord && (!slices.Contains(content, 0x93) || !slices.Contains(content, 0x94))
}

// listDOSHeaderReadings returns the displayed header fields that may be in code page 850, as the alternative of an empty text.
func (p *Part) listDOSHeaderReadings() []reading.Text {
	var content []byte
	for _, name := range ForwardedFieldNames {
		for _, value := range p.Header.Values(name) {
			if !utf8.ValidString(value) {
				content = append(append(content, value...), '\n')
			}
		}
	}
	if content == nil || !isDefaultLabel(p.findCharset()) || !isPlausibleDOSText(content) {
		return nil
	}
	return []reading.Text{{Alternatives: []reading.Alternative{{Text: decodeDOS(content)}}}}
}
