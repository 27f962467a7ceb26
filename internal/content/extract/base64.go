package extract

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/hex"
	"net/http"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/fedsearch/fedsearch/internal/content/email"
)

const (
	// minBase64Bytes is the shortest run that is decoded, with its padding. Shorter words often decode to text by chance.
	minBase64Bytes = 12
	// minWrappedBytes is the shortest line after which a run may continue.
	minWrappedBytes = 40
	// minEmbeddedFileBytes is the size from which decoded bytes are listed if they cannot be read. Hashes, keys,
	// certificates and icons are smaller.
	minEmbeddedFileBytes = 4 << 10
)

var isBase64Byte = func() (table [256]bool) {
	for _, value := range []byte("ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/") {
		table[value] = true
	}
	return table
}()

func countBase64Bytes(text string) (byteCount int) {
	for byteCount < len(text) && isBase64Byte[text[byteCount]] {
		byteCount++
	}
	return byteCount
}

// skipToNextLine removes the white space at the start of text, and after a line break the marks of a quotation.
func skipToNextLine(text string) string {
	rest := strings.TrimLeft(text, " \t\r\n")
	if strings.HasPrefix(rest, ">") && strings.Contains(text[:len(text)-len(rest)], "\n") {
		return strings.TrimLeft(rest, " >")
	}
	return rest
}

// findRunEnd returns the length of the run of base64 at the start of text, without its padding. A run continues over
// line breaks and indentation until a line is short.
func findRunEnd(text string) int {
	end := countBase64Bytes(text)
	characterCount := end
	for lineBytes := end; lineBytes >= minWrappedBytes; {
		next := skipToNextLine(text[end:])
		nextBytes := countBase64Bytes(next)
		characterCount += nextBytes
		// A short line that does not complete the last group is a word after the run.
		isComplete := strings.HasPrefix(next[nextBytes:], "=") || (characterCount%4 == 0 && !strings.HasPrefix(next[nextBytes:], ":"))
		if nextBytes >= minWrappedBytes || (nextBytes > 0 && isComplete) {
			end = len(text) - len(next) + nextBytes
		}
		lineBytes = nextBytes
	}
	return end
}

// readBase64Runs adds each run of base64 in text that holds text or a file.
func (x *extraction) readBase64Runs(text string) error {
	// checkedBytes is the length of the rest of text after the last run that was tested for the URL alphabet.
	checkedBytes := len(text)
	for len(text) > 0 {
		end := findRunEnd(text)
		if end > 0 && len(text) <= checkedBytes && end < len(text) && isURLCharacter(text[end]) {
			urlEnd := findURLRunEnd(text, end)
			checkedBytes = len(text) - urlEnd
			if urlEnd >= minWrappedBytes && isRecognized(decodeBase64(text[:min(urlEnd, email.SniffBytes)])) {
				end = urlEnd
			}
		}
		run := text[:end]
		isPadded := end%4 >= 2 && strings.HasPrefix(text[end:], "=="[end%4-2:])
		text = text[max(end, 1):]
		// Padding is further evidence, so a padded run may be shorter.
		if (end >= minBase64Bytes || (isPadded && end >= minBase64Bytes/2)) && (hasMixedCase(run) || findHexDigits(run) != "") {
			if err := x.recordFailure(x.readBase64(run)); err != nil {
				return err
			}
		}
	}
	return nil
}

// readNarrowBase64 adds the base64 in text whose lines are shorter than minWrappedBytes. A list of identifiers has the same shape,
// so a block is read only if it decodes to text or a known format, or uses the whole alphabet.
func (x *extraction) readNarrowBase64(text string) error {
	for len(text) > 0 {
		width := countBase64Bytes(text)
		block := text[:findNarrowBlockEnd(text, width)]
		if len(block) == width {
			text = text[max(width, 1):]
			continue
		}
		// A shorter last line may be the first line of another block.
		text = text[strings.LastIndexAny(block, " \t\r\n>")+1:]
		if len(block) <= minBase64Bytes || !hasMixedCase(block) {
			continue
		}
		if isRecognized(decodeBase64(block[:min(len(block), email.SniffBytes)])) || (strings.Contains(block, "+") && strings.Contains(block, "/")) {
			if err := x.recordFailure(x.readBase64(block)); err != nil {
				return err
			}
		}
	}
	return nil
}

// findNarrowBlockEnd returns the length of the lines at the start of text that have width characters of base64, with a shorter
// last line that completes them.
func findNarrowBlockEnd(text string, width int) int {
	const minWidth = 4
	end, characterCount := width, width
	for lineBytes := width; lineBytes == width && width >= minWidth && width < minWrappedBytes; {
		if end == len(text) || (text[end] != '\r' && text[end] != '\n') {
			break
		}
		next := skipToNextLine(text[end:])
		lineBytes = countBase64Bytes(next)
		characterCount += lineBytes
		isComplete := characterCount%4 == 0 || strings.HasPrefix(next[lineBytes:], "=")
		if lineBytes == width || (lineBytes > 0 && lineBytes < width && isComplete) {
			end = len(text) - len(next) + lineBytes
		}
	}
	return end
}

// isURLCharacter reports whether value is one of the two characters by which the URL alphabet of base64 differs.
func isURLCharacter(value byte) bool { return value == '-' || value == '_' }

// findURLRunEnd extends the run text[:end] over the URL alphabet.
func findURLRunEnd(text string, end int) int {
	for end < len(text) && (isBase64Byte[text[end]] || isURLCharacter(text[end])) {
		end++
	}
	return end
}

// isRecognized tells encoded content from the decoding of a long identifier.
func isRecognized(content []byte) bool {
	isMedia, _ := classifyMedia(content)
	return isMedia || detectFormat(File{Content: content}) != nil || decodeShortText(content) != ""
}

// findHexDigits returns the digits of a run that may be a file in hexadecimal, as in a database dump, or "".
func findHexDigits(run string) string {
	const minDigitCount = 256
	digits := strings.TrimPrefix(strings.TrimPrefix(run, "0x"), "x")
	if len(digits) < minDigitCount || strings.Trim(digits, "0123456789abcdefABCDEF") != "" || strings.Trim(digits, digits[:1]) == "" {
		return ""
	}
	return digits
}

// hasMixedCase rules out words, numbers and hexadecimal digits.
func hasMixedCase(run string) bool {
	return strings.ContainsFunc(run[1:], unicode.IsUpper) && strings.ContainsFunc(run, unicode.IsLower)
}

func (x *extraction) readBase64(run string) error {
	if err := x.reserve(len(run)); err != nil {
		return err
	}
	defer x.release(len(run))
	content, _ := hex.DecodeString(findHexDigits(run)) // Only an odd last digit can fail.
	if len(content) == 0 {
		content = decodeBase64(run)
	}
	switch {
	case strings.Contains(http.DetectContentType(content), "font"):
		return nil
	case len(content) >= minEmbeddedFileBytes || detectFormat(File{Content: content}) != nil || (len(run) >= minBase64Bytes && isUTF16Text(content)):
		x.part.encodedFileCount++
		name := x.part.name + "/base64-" + strconv.Itoa(x.part.encodedFileCount)
		return x.addPart(name, func() error {
			if err := x.spend(len(content)); err != nil {
				return err
			}
			return x.readFile(File{Content: content})
		})
	}
	text := decodeShortText(content)
	if text == "" {
		return nil
	}
	return cmp.Or(x.writeNote(text), x.readEncodedText(text))
}

// decodeBase64 skips white space, and drops a last character that makes no byte.
func decodeBase64(run string) []byte {
	content := make([]byte, 0, base64.RawStdEncoding.DecodedLen(len(run)))
	block := make([]byte, 0, 256)
	for index := range len(run) {
		if isBase64Byte[run[index]] {
			block = append(block, run[index])
		} else if isURLCharacter(run[index]) {
			block = append(block, "+/"[strings.IndexByte("-_", run[index])])
		}
		if len(block) == cap(block) || index == len(run)-1 {
			content, _ = base64.RawStdEncoding.AppendDecode(content, block)
			block = block[:0]
		}
	}
	return content
}

func isUnprintable(character rune) bool {
	return character == utf8.RuneError || (unicode.IsControl(character) && !strings.ContainsRune("\t\r\n", character))
}

func isUTF16Text(content []byte) bool {
	charset := detectUTF16(content)
	if charset == "" || bytes.IndexByte(content, 0) < 0 {
		return false
	}
	text, _ := email.DecodeCharset(charset, content)
	return !strings.ContainsFunc(text, isUnprintable)
}

// decodeShortText returns the text that content starts with, or "" if content is random bytes. Its end may be the
// decoding of a word that followed the run.
func decodeShortText(content []byte) string {
	const minPrefixBytes = minWrappedBytes / 2
	if !bytes.ContainsFunc(content, isUnprintable) {
		return string(content)
	}
	if end := bytes.IndexFunc(content, func(character rune) bool { return character < ' ' && isUnprintable(character) }); end >= 0 {
		content = content[:end]
	}
	isMostlyASCII := countHighBytes(content) <= len(content)/10
	if len(content) < minPrefixBytes || (!isMostlyASCII && len(bytes.ToValidUTF8(content, nil)) < len(content)*9/10) {
		return ""
	}
	text, _ := email.DecodeCharset("", content)
	return text
}
