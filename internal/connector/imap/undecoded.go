package imap

import (
	"bytes"
	"encoding/base64"
	"regexp"
	"slices"
	"unicode/utf8"

	"github.com/fedsearch/fedsearch/internal/content/email"
)

// mimeSuffix ends the name of the section with the header of a part.
const mimeSuffix = ".MIME"

var (
	// base64BodyPattern also accepts a footer after a first line that is longer than a greeting.
	base64BodyPattern      = regexp.MustCompile(`^\s*(?:[A-Za-z0-9+/][A-Za-z0-9+/=\r\n]+\s*$|[A-Za-z0-9+/=]{20,}[ \t]*\r?\n|[A-Za-z0-9+/]+==?\s)`)
	quotedPrintablePattern = regexp.MustCompile(`=(?:[[:xdigit:]]{2}|[ \t]*(?:\r?\n|$))`)
)

// isLikelyBase64 excludes a short word that does not decode to plausible text, which would often cost a round trip.
func isLikelyBase64(part *email.Part) bool {
	const minLength = 8
	if trimmed := bytes.TrimSpace(part.Body); len(trimmed) < minLength && !slices.Contains(trimmed, '=') {
		decoded, err := base64.RawStdEncoding.AppendDecode(nil, trimmed)
		if err != nil || len(decoded) == 0 {
			return false
		}
		_, _, reasons := (&email.Part{MediaType: part.MediaType, Parameters: part.Parameters, Body: decoded}).Render()
		return utf8.Valid(decoded) || len(reasons) == 0
	}
	return base64BodyPattern.Match(part.Body)
}

// planPartHeaders sets missing to the headers of those of defaultEncoded whose bodies look encoded, and reports whether there are any.
// A server reports the default for a malformed Content-Transfer-Encoding, which package email reads.
func (d *draft) planPartHeaders() bool {
	var headers []section
	for _, current := range d.defaultEncoded {
		if body := current.part.Body; isLikelyBase64(current.part) || slices.Contains(body, '=') && quotedPrintablePattern.Match(body) {
			headers = append(headers, section{name: current.name + mimeSuffix, part: current.part, maxBytes: smallMessageBytes})
		}
	}
	d.defaultEncoded = nil
	if len(headers) > 0 {
		d.fetched, d.missing = d.missing, headers
	}
	return len(headers) > 0
}

// listBodySections returns the sections that the first FETCH lacked, without those of planPartHeaders.
func (d *draft) listBodySections() []section {
	if slices.ContainsFunc(d.missing, section.isPartHeader) {
		return d.fetched
	}
	return d.missing
}
