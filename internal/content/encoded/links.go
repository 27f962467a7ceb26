package encoded

import (
	"encoding/base64"
	"regexp"
	"strings"
	"unicode/utf8"
)

// A link that a mail filter has percent-encoded, as Safe Links and version 1 of Proofpoint's URL Defense do, needs no rule here.

const base64URLAlphabet = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_"

var (
	// escapedLinkPattern matches the rest of a link in which a hyphen or a star stands for the percent sign, as in URL Defense 2 and 3.
	escapedLinkPattern = regexp.MustCompile(`^[\w.~*:-]+`)
	// starLinkPattern matches version 3, which replaces some characters with a star, and lists them in base64 after the link.
	starLinkPattern   = regexp.MustCompile(`^/v3/__(\S+?)__;([\w-]*)=*!`)
	base64LinkPattern = regexp.MustCompile(`^[\w+/-]+`)
	// base64LinePattern matches the value of an LDIF attribute in base64.
	base64LinePattern = regexp.MustCompile(`^:: ([A-Za-z0-9+/]+=*)\r?(\n[^ ]|\n?$)`)

	base64URLReplacer = strings.NewReplacer("+", "-", "/", "_", "=", "")
)

func (s *scanner) scanLinks() {
	// These are the colon after the scheme, and the start of a link that may have no scheme.
	s.scanOccurrences("-3", s.scanEscapedScheme)
	s.scanOccurrences("*3", s.scanEscapedScheme)
	s.scanOccurrences("?u=", func(start int) int {
		if !strings.HasSuffix(s.text[:start], "/v2/url") {
			return 0
		}
		return s.scanEscapedLink(start+len("?u="), '-')
	})
	s.scanOccurrences("/v3/__", s.scanStarLink)
	// This is "http" in base64. The search skips its first letter, which is frequent in any text.
	end := 0
	s.scanOccurrences("HR0c", func(start int) int {
		if start--; start < end || s.text[start] != 'a' {
			return 0
		}
		encoded := base64LinkPattern.FindString(s.getPrefix(start))
		// A slash may also end the link.
		if head, _, hasSlash := strings.Cut(encoded, "/"); hasSlash {
			s.addBase64(start, head)
		}
		s.addBase64(start, encoded)
		end = start + len(encoded)
		return 0
	})
	s.scanOccurrences(":: ", func(start int) int {
		if groups := base64LinePattern.FindStringSubmatch(s.getPrefix(start)); groups != nil {
			s.addBase64(start+len(":: "), groups[1])
		}
		return 0
	})
}

// scanOccurrences calls scan with each offset of substring. scan returns the length of what it has read, or 0.
func (s *scanner) scanOccurrences(substring string, scan func(start int) int) {
	for offset := 0; s.limits.takeStep(); {
		index := strings.Index(s.text[offset:], substring)
		if index < 0 {
			return
		}
		offset += index + max(len(substring), scan(offset+index))
	}
}

func decodeBase64(encoded string) (text string, isText bool) {
	decoded, _ := base64.RawURLEncoding.DecodeString(base64URLReplacer.Replace(encoded)) // A cut value has its first bytes.
	return string(decoded), len(decoded) > 0 && utf8.Valid(decoded)
}

func (s *scanner) addBase64(start int, encoded string) {
	if text, isText := decodeBase64(encoded); isText {
		s.addDecoding(start, start+len(encoded), " "+text+" ")
	}
}

func (s *scanner) scanEscapedScheme(start int) int {
	isColon := strings.HasPrefix(s.text[start+2:], "A") || strings.HasPrefix(s.text[start+2:], "a_")
	if !isColon || start == 0 || s.text[start-1] < 'a' || s.text[start-1] > 'z' {
		return 0
	}
	return s.scanEscapedLink(start, s.text[start])
}

// scanEscapedLink adds the escapes that start with escape. The underscore, which stands for a slash, separates words as that does.
func (s *scanner) scanEscapedLink(start int, escape byte) int {
	end := start + len(escapedLinkPattern.FindString(s.text[start:]))
	for index := start; index < end; index++ {
		if s.text[index] == escape {
			index += max(0, s.scanHexEscape(index)-1)
		}
	}
	return end - start
}

func (s *scanner) scanStarLink(start int) int {
	bounds := starLinkPattern.FindStringSubmatchIndex(s.getPrefix(start))
	if bounds == nil {
		// No later link in these bytes has an end either.
		return strings.IndexAny(s.getPrefix(start)+" ", " \n")
	}
	listed, _ := decodeBase64(s.text[start+bounds[4] : start+bounds[5]])
	characters, end := []rune(listed), start+bounds[3]
	for index := start + bounds[2]; index < end && len(characters) > 0; index++ {
		if s.text[index] != '*' {
			continue
		}
		// Two stars and a digit of base64 stand for a run of 2 to 65.
		length, runLength := 1, 1
		if digit := strings.IndexByte(base64URLAlphabet, s.text[index+2]); s.text[index+1] == '*' && digit >= 0 {
			length, runLength = len("**A"), digit+2
		}
		// The length of a run counts bytes, and a run that ends inside a character includes it.
		characterCount := 0
		for ; runLength > 0 && characterCount < len(characters); characterCount++ {
			runLength -= utf8.RuneLen(characters[characterCount])
		}
		s.addDecoding(index, index+length, string(characters[:characterCount]))
		characters, index = characters[characterCount:], index+length-1
	}
	return bounds[1]
}
