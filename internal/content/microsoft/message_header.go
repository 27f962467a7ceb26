package microsoft

import (
	"bytes"
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/fedsearch/fedsearch/internal/content/email"
)

// partyTags holds the properties that describe one person.
type partyTags struct{ name, address, smtpAddress int }

var (
	authorTags    = partyTags{name: 0x0042, address: 0x0065, smtpAddress: 0x5d02}
	senderTags    = partyTags{name: 0x0c1a, address: 0x0c1f, smtpAddress: 0x5d01}
	recipientTags = partyTags{name: tagDisplayName, address: 0x3003, smtpAddress: 0x39fe}

	fieldByRecipientType = map[int]string{0: "From", 2: "Cc", 3: "Bcc"}
	// displayedFields holds the properties that list the names of the recipients.
	displayedFields = []struct {
		name string
		tag  int
	}{{"To", 0x0e04}, {"Cc", 0x0e03}, {"Bcc", 0x0e02}}
	// identifierFields holds the properties that identify a message and its ancestors. A sent message has no transport header.
	identifierFields = []struct {
		name string
		tag  int
	}{{"Message-ID", tagInternetMessageID}, {"References", 0x1039}, {"In-Reply-To", 0x1042}}

	lineBreakReplacer = strings.NewReplacer("\r", " ", "\n", " ")
	quoteReplacer     = strings.NewReplacer(`\`, `\\`, `"`, `\"`)
)

// buildHeader returns a multipart without children. Its header is the one with which the message was received, if any,
// and what the properties add to that.
func (m *messageReader) buildHeader() *email.Part {
	const maxHeaderBytes, memoryFactor = 256 << 10, 16
	received := []byte(m.takeString(m.properties, tagTransportHeader))
	if firstLine, rest, _ := bytes.Cut(received, []byte("\n")); !bytes.Contains(firstLine, []byte(":")) {
		// Exchange 2003 writes a title.
		received = rest
	}
	received = getRange(received, 0, maxHeaderBytes)
	m.reserve(memoryFactor * len(received))
	part := email.Parse(received)
	part.MediaType, part.Parameters, part.Disposition, part.DispositionParameters = "multipart/mixed", nil, "", nil
	part.TransferEncoding, part.Body = "", nil
	header := part.Header

	subject := lineBreakReplacer.Replace(m.takeString(m.properties, tagSubject))
	if len(subject) > chunkBytes {
		m.writeNote(subject)
	} else if subject != "" && subject != email.DecodeWords(header.Get("Subject")) {
		header.Add("Subject", subject)
	}
	for _, field := range identifierFields {
		value := m.takeString(m.properties, field.tag)
		if m.writeNote(value); value != "" && len(value) <= chunkBytes && header.Get(field.name) == "" {
			header.Set(field.name, lineBreakReplacer.Replace(value))
		}
	}
	for _, tag := range []int{tagSubmitTime, tagDeliveryTime, tagCreationTime} {
		_, hasDate := email.ParseDate(header)
		if date, isSet := parseFileTime(m.getBytes(tag)); isSet && !hasDate {
			header.Set("Date", date.Format(time.RFC1123Z))
		}
	}
	m.addParties(header)
	return part
}

func (m *messageReader) addParties(header email.Header) {
	const recipientTypeMask = 0xf
	isListed := map[[2]string]bool{}
	for _, name := range []string{"From", "Sender", "To", "Cc", "Bcc", "Reply-To"} {
		people := email.NewPart(email.Header{name: header.Values(name)}, nil).ListAllParties("")
		for _, identifier := range slices.Concat(people.Addresses, people.Names) {
			isListed[[2]string{name, strings.ToLower(identifier)}] = true
		}
	}
	addParty := func(fieldName, name, address string) {
		isKnown := func(identifier string) bool {
			return identifier == "" || isListed[[2]string{fieldName, strings.ToLower(identifier)}]
		}
		if !isKnown(name) || !isKnown(address) {
			header.Add(fieldName, formatParty(name, address))
		}
	}
	authorName, authorAddress := m.takeParty(m.properties, authorTags)
	senderName, senderAddress := m.takeParty(m.properties, senderTags)
	if authorName+authorAddress == "" || (authorName == senderName && authorAddress == "") {
		authorName, authorAddress = senderName, senderAddress
	}
	addParty("From", authorName, authorAddress)
	if senderName != authorName || !strings.EqualFold(cmp.Or(senderAddress, authorAddress), authorAddress) {
		addParty("Sender", senderName, senderAddress)
	}
	for _, recipient := range m.recipients {
		name, address := m.takeParty(recipient, recipientTags)
		fieldName := "To"
		if recipient.getBytes(tagRecipientType) != nil {
			fieldName = cmp.Or(fieldByRecipientType[recipient.getInteger(tagRecipientType)&recipientTypeMask], "To")
		}
		addParty(fieldName, name, address)
	}
	m.visitOneOffParties(m.getBytes(tagReplyEntries), func(name, address string) { addParty("Reply-To", name, address) })
	for _, field := range displayedFields {
		if names := m.takeString(m.properties, field.tag); len(header.Values(field.name)) == 0 {
			for name := range strings.SplitSeq(names[:min(len(names), chunkBytes)], ";") {
				addParty(field.name, strings.TrimSpace(name), "")
			}
		}
	}
}

// takeParty returns an empty address for a person who has only a distinguished name of Exchange, and notes that.
func (m *messageReader) takeParty(owner properties, tags partyTags) (name, address string) {
	// Parsing an address takes longer than other text.
	const partyBytes = 256
	name, address = m.takeString(owner, tags.name), m.takeString(owner, tags.address)
	if smtpAddress := m.takeString(owner, tags.smtpAddress); smtpAddress != "" || !strings.Contains(address, "@") {
		m.writeNote(address)
		address = smtpAddress
	}
	if byteCount := partyBytes + 16*(len(name)+len(address)); !m.spend(byteCount) || !m.reserve(byteCount) {
		return "", ""
	}
	return name, address
}

func formatParty(name, address string) string {
	switch {
	case name == "" || name == address:
		return lineBreakReplacer.Replace(address)
	case address == "":
		return lineBreakReplacer.Replace(`"` + quoteReplacer.Replace(name) + `"`)
	default:
		return lineBreakReplacer.Replace(`"` + quoteReplacer.Replace(name) + `" <` + address + ">")
	}
}
