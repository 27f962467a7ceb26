package export

import (
	"io"
	"mime"
	"regexp"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/fedsearch/fedsearch/internal/content/email"
	"github.com/fedsearch/fedsearch/internal/query/match"
	"github.com/fedsearch/fedsearch/internal/record"
	"github.com/fedsearch/fedsearch/internal/source"
)

// messageBody identifies a message whose row has its arrival as the time, which /v1/records does not state.
type messageBody struct{ textHash, attachmentsHash uint64 }

// unnamedAttachmentPattern finds the JSON of a result of email.GetExtension, which a row of format 1 lacks.
var unnamedAttachmentPattern = regexp.MustCompile(`"\.[a-z0-9]+"`)

func hashAttachmentNames(getField func(name string) []byte) uint64 {
	return xxh3.HashString(joinWords(unnamedAttachmentPattern.ReplaceAllString(record.FormatValue(getField(email.FieldAttachments)), "")))
}

func joinWords(text string) string { return strings.Join(match.SplitWords(text), "") }

func readMessageBody(getField func(name string) []byte) messageBody {
	return messageBody{xxh3.HashString(joinWords(record.FormatValue(getField(email.FieldText)))), hashAttachmentNames(getField)}
}

// matchesRecord ignores lines after the text of b, where later releases add further readings.
func (b messageBody) matchesRecord(getField func(name string) []byte) bool {
	hasher := xxh3.New()
	for line := range strings.SplitSeq(record.FormatValue(getField(email.FieldText)), "\n") {
		_, _ = hasher.WriteString(joinWords(line)) // It cannot fail.
		if hasher.Sum64() == b.textHash {
			return hashAttachmentNames(getField) == b.attachmentsHash
		}
	}
	return false
}

// isDateUnreadableInFormat1 reports whether a walk of token format 1 gave the message the time of its arrival, and /v1/records does not.
func isDateUnreadableInFormat1(header email.Header) bool {
	_, wasReadable := email.ParseDateWithRules(header, source.KeyRulesFormat1)
	_, isReadable := email.ParseDate(header)
	return isReadable && !wasReadable
}

// format1WordDecoder converts each encoded word separately, and does not know UTF-7.
var format1WordDecoder = mime.WordDecoder{CharsetReader: func(label string, input io.Reader) (io.Reader, error) {
	if strings.HasSuffix(label, "utf-7") {
		return input, nil
	}
	content, err := io.ReadAll(input)
	text, _ := email.DecodeCharset(label, content)
	return strings.NewReader(text), err
}}

// isFormat1Subject reports whether the first release read the subject in header as rowSubject, a result of normalizeSubject.
func isFormat1Subject(rowSubject string, header email.Header) bool {
	decoded, err := format1WordDecoder.DecodeHeader(header.Get("Subject"))
	return err == nil && decoded != "" && normalizeSubject(decoded) == rowSubject
}
