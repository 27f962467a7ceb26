package imap

import (
	"bytes"
	"regexp"
	"slices"
	"strings"
)

// RFC 5322 allows a space before the colon of a field (section 4.5). Cyrus takes it for a part of the name, and so sends such a
// field only among those that were not requested.

// bulkyFieldNames lists long fields that no row needs.
var bulkyFieldNames = strings.Fields(`Received DKIM-Signature Authentication-Results ARC-Seal ARC-Message-Signature
	ARC-Authentication-Results X-Google-DKIM-Signature X-Microsoft-Antispam-Message-Info`)

// spacedFieldPattern does not match Date, since another time would move the message across stored positions.
var spacedFieldPattern = regexp.MustCompile(`(?im)^(?:` +
	strings.Join(slices.DeleteFunc(slices.Clone(rowFieldNames), func(name string) bool { return name == "Date" }), "|") + `)[ \t]+:.*\n(?:[ \t].*\n)*`)

// formatFieldItems returns the items that fetchedItems.joinFields reads.
func (s *session) formatFieldItems(fieldNames []string) string {
	if s.isDovecot {
		return formatHeaderItems(fieldNames)
	}
	excludedNames := strings.Join(slices.Concat(rowFieldNames, bulkyFieldNames), " ")
	return formatHeaderItems(fieldNames) + " " + formatSectionItem(otherFieldsSection+" ("+excludedNames+")", maxHeaderBytes)
}

// joinFields returns the requested header fields, followed by the fields of a row that have a space before their colon.
func (f *fetchedItems) joinFields() []byte {
	requested, others := f.sections[headerSection], f.sections[otherFieldsSection]
	if !bytes.Contains(others, []byte(" :")) && !bytes.Contains(others, []byte("\t:")) {
		return requested
	}
	spaced := bytes.Join(spacedFieldPattern.FindAll(others, -1), nil)
	return bytes.TrimLeft(slices.Concat(bytes.TrimRight(requested, "\r\n"), []byte("\r\n"), spaced), "\r\n")
}
