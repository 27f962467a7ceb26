package conformance

import (
	"encoding/base64"
	"fmt"
	"mime"
	"strconv"
	"strings"
	"time"

	"github.com/fedsearch/fedsearch/internal/record"
)

// FieldsYAML declares the members of Document.FormatJSON in a source entry.
const FieldsYAML = `fields:
  title: {type: text}
  body: {type: text}
  custodian: {type: keyword}
  tags: {type: keyword}
  amount: {type: number}
  time: {type: time}
`

// FormatJSON returns the document as a row of the native protocol. A missing custodian is null; the other
// missing values are left out.
func (d Document) FormatJSON() string {
	var builder record.Builder
	builder.Reset(strconv.Itoa(d.Number))
	builder.AddString("title", d.Title)
	builder.AddStrings("tags", d.Tags)
	if d.Body != "" {
		builder.AddString("body", d.Body)
	}
	if d.Custodian != "" {
		builder.AddString("custodian", d.Custodian)
	} else {
		builder.AddJSON("custodian", []byte("null"))
	}
	if d.Amount != "" {
		builder.AddJSON("amount", []byte(d.Amount))
	}
	if !d.Time.IsZero() {
		builder.AddString("time", d.Time.Format(time.RFC3339Nano))
	}
	var row record.Record
	if err := builder.Finish(&row); err != nil {
		panic(fmt.Sprintf("document %d: %v", d.Number, err))
	}
	return string(row.JSON)
}

// FormatMessage returns the document as a mail from its custodian to its tags.
func (d Document) FormatMessage() string {
	var message strings.Builder
	addHeader := func(name, value string) { fmt.Fprintf(&message, "%s: %s\r\n", name, value) }
	addHeader("Message-ID", fmt.Sprintf("<%d@Example.com>", d.Number))
	addHeader("Subject", mime.BEncoding.Encode("utf-8", d.Title))
	if d.Custodian != "" {
		addHeader("From", "Sender "+formatAddresses(d.Custodian))
	}
	if len(d.Tags) > 0 {
		addHeader("To", formatAddresses(d.Tags...))
	}
	if !d.Time.IsZero() {
		addHeader("Date", d.Time.Format(time.RFC1123Z))
	}
	addHeader("MIME-Version", "1.0")
	addHeader("Content-Type", "text/plain; charset=utf-8")
	addHeader("Content-Transfer-Encoding", "base64")
	return message.String() + "\r\n" + base64.StdEncoding.EncodeToString([]byte(d.Body)) + "\r\n"
}

// formatAddresses writes non-ASCII local parts as UTF-8, as RFC 6532 allows.
func formatAddresses(localParts ...string) string {
	addresses := make([]string, len(localParts))
	for index, localPart := range localParts {
		addresses[index] = `<"` + strings.ReplaceAll(localPart, `\`, `\\`) + `"@example.com>`
	}
	return strings.Join(addresses, ", ")
}
