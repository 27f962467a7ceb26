package directory

import (
	"io/fs"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/fedsearch/fedsearch/internal/connector/common/objectstore"
	"github.com/fedsearch/fedsearch/internal/content/email"
)

// A key is valid UTF-8, and a file name need not be. So each byte b that is not part of a character becomes the private
// use character escapeBase+b. So does each byte of a character from escapeBase on, which keeps the mapping reversible
// and every name below objectstore.DirectoryEnd.
const escapeBase = 0x10fe00

func isEscape(character rune) bool {
	return character >= escapeBase+utf8.RuneSelf && character <= escapeBase+0xff
}

func encodeKey(name string) string {
	if utf8.ValidString(name) && !strings.Contains(name, "\xf4") {
		return name
	}
	var key strings.Builder
	for name != "" {
		character, byteCount := utf8.DecodeRuneInString(name)
		if (character == utf8.RuneError && byteCount == 1) || character >= escapeBase {
			character, byteCount = escapeBase+rune(name[0]), 1
		}
		key.WriteRune(character)
		name = name[byteCount:]
	}
	return key.String()
}

func decodeKey(key string) string {
	if !strings.Contains(key, "\xf4") {
		return key
	}
	var name []byte
	for _, character := range key {
		if isEscape(character) {
			name = append(name, byte(character-escapeBase))
		} else {
			name = utf8.AppendRune(name, character)
		}
	}
	return string(name)
}

func newObject(key string, info fs.FileInfo) objectstore.Object {
	// A row's time has the years of RFC 3339, and a locator holds milliseconds.
	const minUnixMilli, maxUnixMilli = -62_135_596_799_000, 253_402_300_799_999
	modified := time.UnixMilli(min(max(info.ModTime().UnixMilli(), minUnixMilli), maxUnixMilli)).UTC()
	object := objectstore.Object{Key: key, LastModified: modified, Size: info.Size()}
	if name := decodeKey(key); name != key {
		object.DisplayedKey, _ = email.DecodeCharset("", []byte(name))
	}
	return object
}
