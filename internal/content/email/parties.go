package email

import (
	"regexp"
	"strings"

	"github.com/fedsearch/fedsearch/internal/content/rowfit"
)

// The members that name people, besides those of AddressFields. Each has display names under NameSuffix.
const (
	// FieldOtherParties holds the result of ListOtherParties in a row of a mail source.
	FieldOtherParties = "other_parties"
	// FieldParties holds the people of all messages in a row of a file.
	FieldParties = "parties"
)

// JournalFieldName is the header field that marks a journal report of Exchange. The text of such a message lists the
// sender and all recipients of the message that it encloses, including blind copies and the members of lists.
const JournalFieldName = "X-MS-Journal-Report"

// RoutingFieldNames lists the header fields that name the people through or to whom a message has passed after it was written.
var RoutingFieldNames = []string{
	"Resent-From", "Resent-Sender", "Resent-To", "Resent-Cc", "Resent-Bcc", "Delivered-To", "X-Original-To", "Envelope-To", "X-Envelope-To",
	"Apparently-To", "X-Apparently-To", "X-Rcpt-To", "X-Forwarded-To", "X-MS-Exchange-Organization-BCC", "X-Original-From",
	"X-Original-Sender", "X-Google-Original-From", "X-Receiver",
}

var routingKeys = listHeaderKeys(RoutingFieldNames)

var (
	// journalLinePattern matches a line of a journal report, or of the header of the enclosed message, that names people.
	journalLinePattern = regexp.MustCompile(`(?i)^(?:sender|on-behalf-of|mailbox|from|reply-to|to|cc|bcc|recipients?):(.*)`)
	// journalLabelPattern matches the label of the list or the mailbox through which a recipient got the message.
	journalLabelPattern = regexp.MustCompile(`(?i),\s*(?:expanded|forwarded):`)
)

// ListOtherParties returns the people of RoutingFieldNames and, if the message is a journal report, of its text.
func (p *Part) ListOtherParties(text string) People {
	people := p.parsePeople(routingKeys...)
	if !p.IsJournalReport() {
		return people
	}
	// The report and the header of the enclosed message consist of fields. Its body may quote other messages.
	for line := range strings.Lines(text) {
		line = strings.TrimSpace(line)
		name, _, hasColon := strings.Cut(line, ":")
		if line != "" && (!hasColon || !isFieldName([]byte(name))) {
			break
		}
		if groups := journalLinePattern.FindStringSubmatch(line); groups != nil {
			people.addField(journalLabelPattern.ReplaceAllString(groups[1], ","))
		}
	}
	return people
}

// IsJournalReport reports whether the message has the field JournalFieldName.
func (p *Part) IsJournalReport() bool { return len(p.Header.Values(JournalFieldName)) > 0 }

// ListAllParties returns the people of AddressFields and of ListOtherParties.
func (p *Part) ListAllParties(text string) (people People) {
	for _, field := range AddressFields {
		people.Add(p.parsePeople(field.HeaderName))
	}
	people.Add(p.ListOtherParties(text))
	return people
}

// parsePeople takes keys of Header, which the names of AddressFields are.
func (p *Part) parsePeople(keys ...string) (people People) {
	for _, key := range keys {
		for _, value := range p.Header[key] {
			people.addField(p.transcodeValue(value))
		}
	}
	return people
}

// Add appends the addresses and the names of other.
func (p *People) Add(other People) {
	p.Addresses = append(p.Addresses, other.Addresses...)
	p.Names = append(p.Names, other.Names...)
	p.LacksAddress = p.LacksAddress || other.LacksAddress
}

// ListMembers returns the member called name with the distinct addresses, and the one with the distinct display names.
func (p *People) ListMembers(name string) []rowfit.Member {
	return []rowfit.Member{
		{Name: name, Values: listDistinct(p.Addresses), HoldsAddresses: true, LacksAddress: p.LacksAddress},
		{Name: name + NameSuffix, Values: listDistinct(p.Names), IsText: true},
	}
}

func listDistinct(values []string) (distinct []string) {
	isListed := map[string]bool{}
	for _, value := range values {
		if !isListed[value] {
			isListed[value] = true
			distinct = append(distinct, value)
		}
	}
	return distinct
}
