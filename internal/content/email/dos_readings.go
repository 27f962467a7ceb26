package email

import (
	"bytes"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/encoding/charmap"
)

// listDOSReadings returns the passages around the bytes outside ASCII of content, which is not UTF-8 and has no declared charset, in code
// page 850. It returns nil if such a byte is not a plausible letter of a word there.
func listDOSReadings(content []byte) (readings []string) {
	const contextBytes, spaces = 64, " \t\r\n"
	if !isPlausibleDOSText(content) {
		return nil
	}
	for offset := 0; offset < len(content) && len(readings) < maxRereadWordCount; offset++ {
		if content[offset] < utf8.RuneSelf {
			continue
		}
		start, end := max(0, offset-contextBytes), min(len(content), offset+2*contextBytes)
		if start > 0 {
			start += bytes.IndexAny(content[start:offset], spaces) + 1
		}
		offset = min(offset+contextBytes, end)
		if length := bytes.LastIndexAny(content[offset:end], spaces); length >= 0 && end < len(content) {
			end = offset + length
		}
		reading, _ := charmap.CodePage850.NewDecoder().Bytes(content[start:end]) // Every byte has a character.
		readings = append(readings, string(reading))
	}
	return readings
}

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

// listDOSHeaderReadings applies listDOSReadings to the displayed header fields.
func (p *Part) listDOSHeaderReadings() []string {
	var content []byte
	for _, name := range ForwardedFieldNames {
		for _, value := range p.Header.Values(name) {
			if !utf8.ValidString(value) {
				content = append(append(content, value...), '\n')
			}
		}
	}
	if content == nil || !isDefaultLabel(p.findCharset()) {
		return nil
	}
	return listDOSReadings(content)
}
