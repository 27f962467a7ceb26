package email

import (
	"slices"
	"strings"

	"github.com/fedsearch/fedsearch/internal/base/reading"
	"github.com/fedsearch/fedsearch/internal/content/rowfit"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/query/match"
)

// The members of a row, besides those of AddressFields.
const (
	FieldAttachments        = "attachments"
	FieldAttachmentText     = "attachment_text"
	FieldLinks              = "links"
	FieldMatchedAttachments = "matched_attachments"
	FieldMessageID          = "message_id"
	FieldSubject            = "subject"
	FieldThread             = "thread"
	FieldText               = "text"
)

// searchedAttachmentBytes bounds FieldAttachmentText in the rows of a search, apart from the passages that match. Whole
// attachments would fill a page with a few rows.
const searchedAttachmentBytes = 32 << 10

// NameSuffix turns the member that holds addresses into the one that holds their display names.
const NameSuffix = "_name"

// AddressField is a header field that names people.
type AddressField struct {
	Member, HeaderName string
	// isScalar is true if one value is written as a string, and isAlwaysPresent if none is written as an empty array.
	isScalar, isAlwaysPresent bool
}

// AddressFields is in the order of a row.
var AddressFields = []AddressField{
	{"from", "From", true, true}, {"to", "To", false, true}, {"cc", "Cc", false, true},
	{"bcc", "Bcc", false, false}, {"sender", "Sender", true, false}, {"reply_to", "Reply-To", false, false},
}

// ListHeaderMembers returns the members of a row that come from the header of a message.
func (p *Part) ListHeaderMembers() []rowfit.Member {
	return p.AppendHeaderMembers(nil)
}

// AppendHeaderMembers appends the result of ListHeaderMembers to members.
func (p *Part) AppendHeaderMembers(members []rowfit.Member) []rowfit.Member {
	for _, field := range AddressFields {
		people := p.parsePeople(field.HeaderName)
		members = append(members,
			rowfit.Member{
				Name: field.Member, Values: people.Addresses, IsScalar: field.isScalar, IsAlwaysPresent: field.isAlwaysPresent,
				HoldsAddresses: true, LacksAddress: people.LacksAddress,
			},
			rowfit.Member{Name: field.Member + NameSuffix, Values: people.Names, IsScalar: field.isScalar, IsText: true})
	}
	if messageID := ParseMessageID(p.Header); messageID != "" {
		members = append(members, rowfit.Member{Name: FieldMessageID, Values: []string{messageID}, IsScalar: true})
	}
	if threadID := ParseThreadID(p.Header); threadID != "" {
		members = append(members, rowfit.Member{Name: FieldThread, Values: []string{threadID}, IsScalar: true})
	}
	subject := rowfit.NewContent(FieldSubject, reading.Text{Value: p.decodeText(strings.Join(p.Header.Values("Subject"), " "))})
	subject.IsScalar = true
	return append(members, subject)
}

// findCharset returns the charset of the message, or of its first part.
func (p *Part) findCharset() string {
	for depth := 0; p.IsMultipart() && depth < maxNestingDepth; depth++ {
		children := p.Children
		if children == nil {
			children = p.splitMultipart(1)
		}
		if len(children) == 0 {
			break
		}
		p = children[0]
	}
	return p.Parameters["charset"]
}

// ListMembers returns the members of a row that come from the body. residual is the filter that the caller applies
// to the row: FieldMatchedAttachments names the attachments that hold one of its terms. guard may be nil.
func (c *Content) ListMembers(residual query.Filter, guard *match.Guard) []rowfit.Member {
	var texts []reading.Text
	for _, attachment := range c.Attachments {
		texts = append(texts, attachment.GetReadings())
	}
	text := rowfit.NewContent(FieldText, reading.Text{Value: c.Text, Alternatives: c.Alternatives})
	text.IsScalar = true
	attachmentText := rowfit.NewContent(FieldAttachmentText, texts...)
	links := rowfit.NewContent(FieldLinks, c.Links...)
	text.Guard, attachmentText.Guard, links.Guard = guard, guard, guard
	if len(texts) > 0 && ReadsAttachments(residual) {
		attachmentText.MaxBytes = searchedAttachmentBytes
	}
	var matchedNames []string
	for _, index := range attachmentText.FindMatchingValues(residual) {
		matchedNames = append(matchedNames, c.Attachments[index].Name)
	}
	return []rowfit.Member{
		text,
		{Name: FieldAttachments, Values: c.AttachmentNames, IsText: true, IsAlwaysPresent: true},
		links,
		attachmentText,
		{Name: FieldMatchedAttachments, Values: matchedNames},
		{Name: query.UnsearchablePartsField, Values: c.UnsearchableParts},
	}
}

// ReadsAttachments reports whether the result of filter depends on the content of attachments.
func ReadsAttachments(filter query.Filter) bool {
	fields := filter.ListFields()
	return slices.Contains(fields, FieldAttachmentText) || slices.Contains(fields, query.UnsearchablePartsField)
}
