package imap

import (
	"bytes"
	"regexp"
	"slices"
)

// mimeSuffix ends the name of the section with the header of a part.
const mimeSuffix = ".MIME"

var (
	base64BodyPattern = regexp.MustCompile(`^[A-Za-z0-9+/=\r\n]+\s*$`)
	// quotedPrintablePattern omits most escapes of ASCII, which are also parameters of a URL.
	quotedPrintablePattern = regexp.MustCompile(`=(?:3D|20\r\n|[A-F][0-9A-F])|[^=\s] ?=\r\n`)
)

// isLikelyBase64 excludes a short word, which would often cost a round trip.
func isLikelyBase64(body []byte) bool {
	const minLength = 8
	return len(bytes.TrimSpace(body)) >= minLength && base64BodyPattern.Match(body)
}

// planPartHeaders sets missing to the headers of those of defaultEncoded whose bodies look encoded, and reports whether there are any.
// A server reports the default for a malformed Content-Transfer-Encoding, which package email reads.
func (d *draft) planPartHeaders() bool {
	var headers []section
	for _, current := range d.defaultEncoded {
		if body := current.part.Body; isLikelyBase64(body) || slices.Contains(body, '=') && quotedPrintablePattern.Match(body) {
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
