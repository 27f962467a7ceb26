package extract

import (
	"bytes"
	"strings"

	"github.com/fedsearch/fedsearch/internal/content/email"
)

var (
	getCharsetParameterPattern = compileLazily(`(?i);CHARSET="?([\w.-]+)`)
	getQuotedPrintablePattern  = compileLazily(`:[ \t]*(?i:quoted-printable)`)
)

// readEncodedText adds the files and the texts that are in base64 inside text, which the caller has written as it is. The other
// encodings are alternatives, which package encoded finds when a query reads the text.
func (x *extraction) readEncodedText(text string) error {
	hasName := strings.Contains(text, "rintable") || strings.Contains(text, "RINTABLE") // This is much faster than the pattern.
	if hasName && getQuotedPrintablePattern().MatchString(text) {
		if err := x.recordFailure(x.checkQuotedPrintable(text)); err != nil {
			return err
		}
	}
	if err := x.readNarrowBase64(text); err != nil {
		return err
	}
	return x.readBase64Runs(text)
}

// checkQuotedPrintable lists a text that holds the source of a message if its escapes are in an unknown charset.
func (x *extraction) checkQuotedPrintable(text string) error {
	if err := x.reserve(3 * len(text)); err != nil {
		return err
	}
	defer x.release(3 * len(text))
	x.decodeQuotedPrintable([]byte(text), "")
	return nil
}

func (x *extraction) decodeQuotedPrintable(encoded []byte, charset string) string {
	source := email.Part{MediaType: typePlain, Parameters: map[string]string{"charset": charset}, TransferEncoding: "quoted-printable", Body: encoded}
	source.Account.Context = x.ctx // The extraction ends with its error.
	text, _, reasons := source.Render()
	for _, reason := range reasons {
		x.addReason(Reason(reason))
	}
	return text.Value
}

// decodeProperties decodes the quoted-printable values of vCard 2.1 and vCalendar 1.0, each of which has its own charset.
func (x *extraction) decodeProperties(content []byte) ([]byte, error) {
	// Decoding a value takes as long as parsing this many bytes.
	const propertyBytes = 512
	decoded := make([]byte, 0, len(content))
	var property []byte
	for line := range bytes.Lines(content) {
		content = content[len(line):]
		name, _, hasColon := bytes.Cut(line, []byte(":"))
		if len(property) == 0 && (!hasColon || !bytes.Contains(bytes.ToUpper(name), []byte("QUOTED-PRINTABLE"))) {
			decoded = append(decoded, line...)
			continue
		}
		property = append(property, line...)
		if bytes.HasSuffix(bytes.TrimRight(line, "\r\n"), []byte("=")) && len(content) > 0 {
			continue
		}
		if err := x.spend(propertyBytes); err != nil {
			return decoded, err
		}
		decoded = append(decoded, x.decodeProperty(property)...)
		property = property[:0]
	}
	return decoded, nil
}

func (x *extraction) decodeProperty(property []byte) string {
	name, value, _ := bytes.Cut(bytes.TrimRight(property, "\r\n"), []byte(":"))
	charset := ""
	if found := getCharsetParameterPattern().FindSubmatch(name); found != nil {
		charset = string(found[1])
	}
	// An indented line of the value must not be unfolded.
	return string(name) + ":" + strings.ReplaceAll(x.decodeQuotedPrintable(value, charset), "\n", `\n`) + "\n"
}
