package email

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/hex"
	"iter"
	"net/textproto"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"unicode/utf8"

	"github.com/fedsearch/fedsearch/internal/query/fold"
)

// Header holds the unfolded and still encoded fields of a message or part.
type Header = textproto.MIMEHeader

const (
	// MaxHeaderBytes bounds the fields that are decoded. It holds about 30,000 recipients.
	MaxHeaderBytes = 1 << 20
	// maxFieldCount is more fields than any mail program writes.
	maxFieldCount = 4096
)

// ParseHeader reads the fields up to the first empty line, and skips the malformed ones. If raw does not start with a
// field, all of it is the body.
func ParseHeader(raw []byte) (header Header, body []byte) {
	header, body, _ = parseHeader(raw)
	return header, body
}

// parseHeader omits the fields that exceed MaxHeaderBytes. Beyond maxFieldCount names it keeps only the fields that are decoded.
func parseHeader(raw []byte) (header Header, body []byte, hasOmittedField bool) {
	header = Header{}
	remainingBytes := MaxHeaderBytes
	for body = raw; len(body) > 0; {
		length := 0
		for line := range bytes.Lines(body) {
			if length == 0 && len(bytes.TrimRight(line, "\r\n")) == 0 {
				return header, body[len(line):], hasOmittedField
			}
			if length > 0 && line[0] != ' ' && line[0] != '\t' {
				break
			}
			length += len(line)
		}
		name, value, hasColon := bytes.Cut(body[:length], []byte(":"))
		name = bytes.TrimRight(name, " \t")
		switch {
		case !hasColon || !isFieldName(name):
			if len(body) == len(raw) && !bytes.HasPrefix(raw, []byte("From ")) {
				return header, raw, false
			}
		case len(header) >= maxFieldCount && !isInterpretedKey(textproto.CanonicalMIMEHeaderKey(string(name))):
		case length > remainingBytes:
			hasOmittedField = true
		default:
			remainingBytes -= length
			header.Add(string(name), unfoldValue(value, bytes.EqualFold(name, []byte("Subject"))))
		}
		body = body[length:]
	}
	return header, nil, hasOmittedField
}

// isInterpretedKey reports whether this package reads the field with key.
func isInterpretedKey(key string) bool {
	return isDecodedKey[key] || slices.Contains(ReplyFieldNames, key) || strings.EqualFold(key, JournalFieldName) ||
		slices.Contains([]string{"Message-Id", "Content-Type", "Content-Disposition", "Content-Transfer-Encoding"}, key)
}

func isFieldName(name []byte) bool {
	return len(name) > 0 && !slices.ContainsFunc(name, func(value byte) bool { return value <= ' ' || value > '~' })
}

// unfoldValue joins the lines of value with spaces. If isText and value is not ASCII, it keeps the line feeds for decodeText.
func unfoldValue(value []byte, isText bool) string {
	separator := byte(' ')
	if isText && bytes.ContainsFunc(value, func(character rune) bool { return character >= utf8.RuneSelf || character == '\x1b' }) {
		separator = '\n'
	}
	var unfolded strings.Builder
	for line := range bytes.Lines(value) {
		line = bytes.Trim(line, " \t\r\n")
		if len(line) > 0 && unfolded.Len() > 0 {
			unfolded.WriteByte(separator)
		}
		unfolded.Write(line)
	}
	return unfolded.String()
}

var (
	// encodedWordPattern allows a raw ? in a payload without spaces, except in =?, which starts the word after a truncated one.
	encodedWordPattern = regexp.MustCompile(`=\?([^?*\s]+)(?:\*[^?\s]*)?\?([BbQq])\?([^?]*|(?:[^\s=]|=+[^\s?=]){1,75}?)\?=`)
	// truncatedWordPattern matches an encoded word that lacks its closing delimiter. Group 1 is the word without any part of that delimiter.
	truncatedWordPattern = regexp.MustCompile(`(=\?[\w*-]+\?(?:[Bb]\?[A-Za-z0-9+/]{2,}=*|[Qq]\?[^?\s]+))\??(\s|$)`)
)

// DecodeWords decodes the encoded words of RFC 2047. Unlike mime.WordDecoder it joins the bytes of adjacent words
// before it converts them, because senders split a word inside a character.
func DecodeWords(value string) string {
	text, _ := decodeWords(value)
	return text
}

// decodeWords is DecodeWords with the result isKnown of DecodeCharset for all words.
func decodeWords(value string) (_ string, isKnown bool) {
	if !strings.Contains(value, "=?") {
		return repairUTF8(value), true
	}
	value, isKnown = closeTruncatedWords(value), true
	var (
		decoded strings.Builder
		label   string
		pending []byte
		end     int
	)
	flushPending := func() {
		text, isWordKnown := DecodeCharset(label, pending)
		// A field has one reading, so UTF-8 under another label counts as unknown.
		undeclared, isPlausible := decodeUndeclared(label, pending, text)
		isKnown = isKnown && isWordKnown && isPlausible && (undeclared == "" || !utf8.Valid(pending)) &&
			findLikelierCharset(label, pending, minHeaderHighBytes) == ""
		decoded.WriteString(text)
		pending = pending[:0]
	}
	for _, word := range encodedWordPattern.FindAllStringSubmatchIndex(value, -1) {
		gap, wordLabel, payload := value[end:word[0]], value[word[2]:word[3]], value[word[6]:word[7]]
		isAdjacent := end > 0 && strings.TrimSpace(gap) == ""
		if !isAdjacent || !strings.EqualFold(label, wordLabel) {
			flushPending()
		}
		if !isAdjacent {
			decoded.WriteString(repairUTF8(gap))
		}
		label = wordLabel
		end = word[1]
		if strings.EqualFold(value[word[4]:word[5]], "q") {
			pending = append(pending, decodeEscapes('=', strings.ReplaceAll(payload, "_", " "))...)
		} else {
			// An error leaves the bytes that precede it.
			pending, _ = base64.RawStdEncoding.AppendDecode(pending, []byte(paddingReplacer.Replace(payload)))
		}
	}
	flushPending()
	return decoded.String() + repairUTF8(value[end:]), isKnown
}

// closeTruncatedWords adds the closing delimiter to each encoded word of value that lacks it.
func closeTruncatedWords(value string) string {
	// encodedSpace separates a word that is truncated inside value from its neighbors.
	const encodedSpace = "=?us-ascii?Q?_?="
	var closed strings.Builder
	end := 0
	for _, word := range encodedWordPattern.FindAllStringIndex(value, -1) {
		closed.WriteString(truncatedWordPattern.ReplaceAllString(value[end:word[0]], encodedSpace+"${1}?="+encodedSpace+"${2}"))
		closed.WriteString(value[word[0]:word[1]])
		end = word[1]
	}
	return closed.String() + truncatedWordPattern.ReplaceAllString(value[end:], "${1}?=${2}")
}

// decodeText decodes the value of a header field. A line feed of unfoldValue stays only between two characters of scripts
// without spaces, where a search matches across it.
func (p *Part) decodeText(value string) string {
	value = p.transcodeValue(value)
	if !strings.Contains(value, "\n") {
		return DecodeWords(value)
	}
	characters := []rune(repairUTF8(value))
	for index := 1; index+1 < len(characters); index++ {
		if characters[index] == '\n' && (!fold.IsUnspaced(characters[index-1]) || !fold.IsUnspaced(characters[index+1])) {
			characters[index] = ' '
		}
	}
	return DecodeWords(string(characters))
}

// decodeEscapes replaces each escape that is followed by two hexadecimal digits with their byte.
func decodeEscapes(escape byte, text string) string {
	decoded := make([]byte, 0, len(text))
	for index := 0; index < len(text); index++ {
		if text[index] == escape && index+2 < len(text) {
			if extended, err := hex.AppendDecode(decoded, []byte(text[index+1:index+3])); err == nil {
				decoded, index = extended, index+2
				continue
			}
		}
		decoded = append(decoded, text[index])
	}
	return string(decoded)
}

// replaceComments replaces each comment of value that encloses no other with a space.
func replaceComments(value string) string {
	var replaced strings.Builder
	copied := 0
	for start, end := range iterateComments(value) {
		replaced.WriteString(value[copied:start])
		replaced.WriteByte(' ')
		copied = end
	}
	return replaced.String() + value[copied:]
}

// iterateComments yields the start and the end of each comment of value that encloses no other.
func iterateComments(value string) iter.Seq2[int, int] {
	return func(yield func(start, end int) bool) {
		for index, start := 0, -1; index < len(value); index++ {
			switch {
			case value[index] == '(':
				start = index
			case start < 0:
			case value[index] == '\\':
				index++
			case value[index] == ')':
				if !yield(start, index+1) {
					return
				}
				start = -1
			}
		}
	}
}

func isAlphanumeric(value byte) bool {
	return value >= '0' && value <= '9' || value|0x20 >= 'a' && value|0x20 <= 'z'
}

// transcodeValue converts a field with unencoded 8-bit text from the charset of the body, as mail clients do.
func (p *Part) transcodeValue(value string) string {
	if !NeedsBodyCharset(value) {
		return value
	}
	text, _ := DecodeCharset(p.findCharset(), []byte(value))
	return text
}

// hasUnknownHeaderCharset reports whether a name, the subject or the file name of the part is probably decoded wrongly.
func (p *Part) hasUnknownHeaderCharset() bool {
	getCharset := sync.OnceValue(p.findCharset)
	isUnknown := func(value string) bool {
		_, isKnown := decodeWords(value)
		if isKnown && NeedsBodyCharset(value) {
			text, isBodyCharsetKnown := DecodeCharset(getCharset(), []byte(value))
			defaultText, isDefaultKnown := DecodeCharset("", []byte(value))
			isKnown = isBodyCharsetKnown || (isDefaultKnown && text == defaultText)
		}
		return !isKnown
	}
	for key, values := range p.Header {
		if key != "Date" && isDecodedKey[key] && slices.ContainsFunc(values, isUnknown) {
			return true
		}
	}
	_, isNameKnown := p.decodeFileName()
	return !isNameKnown
}

// isDecodedKey holds the keys in a Header of the fields whose text a row shows.
var isDecodedKey = func() map[string]bool {
	keys := map[string]bool{}
	for _, key := range listHeaderKeys(slices.Concat(ForwardedFieldNames, RoutingFieldNames, InformationalFieldNames)) {
		keys[key] = true
	}
	return keys
}()

// listHeaderKeys returns the keys that fieldNames have in a Header.
func listHeaderKeys(fieldNames []string) (keys []string) {
	for _, name := range fieldNames {
		keys = append(keys, textproto.CanonicalMIMEHeaderKey(name))
	}
	return keys
}

// NeedsBodyCharset reports whether value, which is text of a header, is decoded with the charset of the body.
func NeedsBodyCharset(value string) bool {
	return !utf8.ValidString(value) || strings.Contains(value, "\x1b")
}

// parseParameters splits a Content-Type or a Content-Disposition. The first word and the names are in lower case. It also reads the
// fields that mime.ParseMediaType refuses.
func parseParameters(value string) (firstWord string, parameters map[string]string) {
	if value == "" {
		return "", nil
	}
	end := strings.IndexAny(value+";", "; \t(")
	parameters = map[string]string{}
	for rest := value[end:]; ; {
		var name, text string
		if name, rest = cutParameterName(rest); name == "" {
			return strings.ToLower(value[:end]), parameters
		}
		name = strings.ToLower(name)
		switch {
		case strings.HasPrefix(rest, `"`):
			text, rest = cutQuotedText(rest[1:])
			text = quotedPairReplacer.Replace(text)
		case strings.Contains(name, "name"):
			// Senders leave out the quotes around a file name with spaces.
			text, rest = cutBefore(rest, ";")
			text = strings.TrimSpace(text)
		default:
			text, rest = cutBefore(rest, "; \t")
		}
		parameters[name] = text
	}
}

// cutParameterName returns the first name in value that follows a separator and precedes an equals sign, and what follows that sign.
func cutParameterName(value string) (name, rest string) {
	for {
		if _, value = cutBefore(value, ";"+whiteSpace); value == "" {
			return "", ""
		}
		length := 1
		for length < len(value) && (isAlphanumeric(value[length]) || strings.IndexByte("_*.-", value[length]) >= 0) {
			length++
		}
		if name, value = value[1:length], value[length:]; name == "" {
			continue
		}
		if rest, hasSign := strings.CutPrefix(strings.TrimLeft(value, whiteSpace), "="); hasSign {
			return name, strings.TrimLeft(rest, whiteSpace)
		}
	}
}

// cutBefore splits text before the first of delimiters, or at its end.
func cutBefore(text, delimiters string) (before, rest string) {
	if index := strings.IndexAny(text, delimiters); index >= 0 {
		return text[:index], text[index:]
	}
	return text, ""
}

// cutQuotedText splits text, which follows an opening quote, at the closing one. That may be missing.
func cutQuotedText(text string) (quoted, rest string) {
	for index := 0; index < len(text); index++ {
		switch {
		case text[index] == '"', text[index] == '\\' && index+1 == len(text):
			return text[:index], text[index+1:]
		case text[index] == '\\':
			index++
		}
	}
	return text, ""
}

var (
	quotedPairReplacer = strings.NewReplacer(`\"`, `"`, `\\`, `\`)
	paddingReplacer    = strings.NewReplacer("=", "", " ", "")
)

// decodeParameter returns a MIME parameter, which RFC 2231 may have split and percent-encoded.
func decodeParameter(parameters map[string]string, name string) string {
	label, joined := joinParameter(parameters, name)
	text, _ := DecodeCharset(label, []byte(joined))
	return cmp.Or(text, parameters[name])
}

func hasExtendedParameter(parameters map[string]string) bool {
	for name := range parameters {
		if strings.Contains(name, "*") {
			return true
		}
	}
	return false
}

// joinParameter returns the charset and the bytes of a parameter in the form of RFC 2231, or empty strings.
func joinParameter(parameters map[string]string, name string) (label, joined string) {
	if !hasExtendedParameter(parameters) {
		return "", ""
	}
	var pieces strings.Builder
	for index := -1; ; index++ {
		key := name + "*" + strconv.Itoa(index)
		value, isEncoded := parameters[key+"*"]
		if index < 0 {
			value, isEncoded = parameters[name+"*"]
		}
		if isEncoded {
			if fields := strings.SplitN(value, "'", 3); index <= 0 && len(fields) == 3 {
				label = fields[0]
				value = fields[2]
			}
			value = decodeEscapes('%', value)
		} else {
			value = parameters[key]
			if value == "" && index >= 0 {
				break
			}
		}
		pieces.WriteString(value)
	}
	return label, pieces.String()
}

// ParseMessageID removes the angle brackets, and any comment after them.
func ParseMessageID(header Header) string {
	value := header.Get("Message-Id")
	if _, rest, ok := strings.Cut(value, "<"); ok {
		value, _, _ = strings.Cut(rest, ">")
	}
	return repairUTF8(strings.TrimSpace(value))
}
