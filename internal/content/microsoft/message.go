package microsoft

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/fedsearch/fedsearch/internal/content/email"
)

// The identifiers of MAPI properties [MS-OXPROPS].
const (
	tagSubject           = 0x0037
	tagSubmitTime        = 0x0039
	tagReplyEntries      = 0x004f
	tagTransportHeader   = 0x007d
	tagRecipientType     = 0x0c15
	tagDeliveryTime      = 0x0e06
	tagBody              = 0x1000
	tagCompressedRTF     = 0x1009
	tagHTML              = 0x1013
	tagDisplayName       = 0x3001
	tagCreationTime      = 0x3007
	tagAttachmentData    = 0x3701
	tagShortFileName     = 0x3704
	tagAttachmentMethod  = 0x3705
	tagLongFileName      = 0x3707
	tagInternetCodePage  = 0x3fde
	tagMessageLanguage   = 0x3ff1
	tagMessageCodePage   = 0x3ffd
	tagInternetMessageID = 0x1035
)

// settingTags holds the string properties that only programs write and read, and those that repeat another one.
var settingTags = []int{
	0x001a, 0x003d, 0x004b, 0x0064, 0x0066, 0x0068, 0x0070, 0x0075, 0x0077, 0x0079, 0x007b, 0x0c1e, 0x0e1d, 0x0e28, 0x0e29,
	0x1008, 0x10f3, 0x3002, 0x3703, 0x370e, 0x3712, 0x3a0c, 0x3a20, 0x3fd9, 0x4022, 0x4024, 0x5fe5, 0x5ff6,
}

// property is the value of a MAPI property. Only a type with the flag typeMultiple has several.
type property struct {
	valueType int
	values    [][]byte
}

// properties holds the properties of a message, a recipient or an attachment by identifier.
type properties map[int]property

// getBytes returns the first value of the property tag, or nil.
func (p properties) getBytes(tag int) []byte {
	if values := p[tag].values; len(values) > 0 {
		return values[0]
	}
	return nil
}

func (p properties) getInteger(tag int) int { return getUint32(p.getBytes(tag), 0) }

// message is a message, an appointment, a contact or another item of Outlook.
type message struct {
	properties
	recipients  []properties
	attachments []attachment
	// codePage is that of the strings that are not Unicode, or 0 if the container does not give one.
	codePage int
}

type attachment struct {
	properties
	// readEmbedded reads a message or an object that is not stored as the bytes of a file. It may be nil.
	readEmbedded func(*reader)
}

// messageReader reads one message.
type messageReader struct {
	*reader
	message
}

func (r *reader) readMessage(source message) {
	m := &messageReader{reader: r, message: source}
	m.codePage = m.selectCodePage()
	part := m.buildHeader()
	plainText := m.takeString(m.properties, tagBody)
	part.Children = []*email.Part{newTextPart("text/plain", "utf-8", []byte(plainText))}
	html := m.takeHTML()
	if html != nil {
		part.Children = append(part.Children, html)
	}
	richBody := m.readRichText()
	if richText := richBody.joinText(); !containsWords(plainText, richText) {
		part.Children = append(part.Children, newTextPart("text/plain", "utf-8", []byte(richText)))
	}
	byteCount := 0
	for _, child := range part.Children {
		byteCount += len(child.Body)
	}
	r.spend(byteCount)
	r.reserve(3 * byteCount)
	var dates []time.Time
	r.callSink(func() error {
		return r.sink.AddMessage(part, func() error {
			m.writeReadings(richBody)
			dates = m.writeItemDates()
			m.writeStrings(m.properties)
			for index, each := range m.attachments {
				m.readAttachment(each, "attachment"+strconv.Itoa(index+1))
			}
			return r.err
		})
	})
	if len(dates) > 0 {
		r.sink.AddItemDates(dates, len(m.getBytes(tagRecurrence)) > 0)
	}
}

// windowsCodePageByInternetCodePage holds the code page of the strings of a message that was sent in another one.
var windowsCodePageByInternetCodePage = map[int]int{
	20866: 1251, 21866: 1251, 28592: 1250, 28595: 1251, 28596: 1256, 28597: 1253, 28598: 1255, 28599: 1254, 28605: 1252,
	38598: 1255, 50220: 932, 50221: 932, 50222: 932, 51932: 932, 51949: 949, 52936: 936, 54936: 936,
}

func (m *messageReader) selectCodePage() int {
	codePage := cmp.Or(m.codePage, m.getInteger(tagMessageCodePage))
	if language := m.getInteger(tagMessageLanguage); codePage == 0 && language != 0 {
		codePage = findLanguageCodePage(language)
	}
	if sent := m.getInteger(tagInternetCodePage); codePage == 0 && sent != codePageUTF8 {
		codePage = cmp.Or(windowsCodePageByInternetCodePage[sent], sent)
	}
	if codePage == codePageUTF16 {
		return 0
	}
	return codePage
}

// decodeString returns the text of value, or "" if valueType is not a string type.
func (m *messageReader) decodeString(value []byte, valueType int) string {
	switch valueType &^ typeMultiple {
	case typeUnicode:
		return strings.TrimRight(m.decodeValue(value, codePageUTF16), "\x00")
	case typeString8:
		if (m.codePage != 0 && m.codePage != codePageWestern) || isASCII(value) {
			return strings.TrimRight(m.decodeValue(value, m.codePage), "\x00")
		}
		// Programs declare the default code page for text in any other, as they do in MIME.
		const spellingCheckBytes = 128
		if !m.spend(spellingCheckBytes+len(value)) || !m.reserve(3*len(value)) {
			return ""
		}
		text, isKnown := email.DecodeCharset("", value)
		if !isKnown {
			m.addFault(FaultUnknownCharset)
		}
		return strings.TrimRight(text, "\x00")
	default:
		return ""
	}
}

// takeString returns the string property tag, and removes it so that writeStrings does not repeat it.
func (m *messageReader) takeString(owner properties, tag int) string {
	defer delete(owner, tag)
	return m.decodeString(owner.getBytes(tag), owner[tag].valueType)
}

// writeStrings writes the remaining strings of owner, such as a location, a telephone number or a member of a distribution list.
func (m *messageReader) writeStrings(owner properties) {
	for _, tag := range slices.Sorted(maps.Keys(owner)) {
		if slices.Contains(settingTags, tag) {
			continue
		}
		for _, value := range owner[tag].values {
			if owner[tag].valueType == typeBinary|typeMultiple {
				m.visitOneOffParties(value, func(name, address string) { m.writeNote(name + " " + address) })
			}
			// The stamp of an account has this separator.
			if text := m.decodeString(value, owner[tag].valueType); !strings.Contains(text, "\x01") {
				m.writeNote(text)
			}
		}
	}
}

func newTextPart(mediaType, charset string, body []byte) *email.Part {
	return &email.Part{MediaType: mediaType, Parameters: map[string]string{"charset": charset}, Body: body}
}

// takeHTML returns nil if the message has no HTML body.
func (m *messageReader) takeHTML() *email.Part {
	body := m.getBytes(tagHTML)
	if len(body) == 0 {
		return nil
	}
	if m.properties[tagHTML].valueType != typeBinary {
		return newTextPart("text/html", "utf-8", []byte(m.takeString(m.properties, tagHTML)))
	}
	charset := ""
	if codePage := m.getInteger(tagInternetCodePage); codePage != 0 {
		charset = email.FormatCodePage(codePage)
	}
	return newTextPart("text/html", charset, body)
}

// containsWords reports whether text starts with the words of other, whatever white space separates them.
func containsWords(text, other string) bool {
	for word := range strings.FieldsSeq(other) {
		var hasWord bool
		trimmed := strings.TrimSpace(text)
		if text, hasWord = strings.CutPrefix(trimmed, word); !hasWord || (text != "" && text[0] > ' ') {
			return false
		}
	}
	return true
}

func (m *messageReader) readAttachment(each attachment, defaultName string) {
	const byValueMethod = 1
	longName, shortName := m.takeString(each.properties, tagLongFileName), m.takeString(each.properties, tagShortFileName)
	displayName := m.takeString(each.properties, tagDisplayName)
	m.writeNote(cmp.Or(longName, shortName))
	m.writeNote(displayName)
	m.writeStrings(each.properties)
	name := formatPartName(cmp.Or(longName, shortName, strings.ReplaceAll(displayName, "/", " ")), defaultName)
	_, hasData := each.properties[tagAttachmentData]
	switch {
	case each.readEmbedded != nil:
		m.addPart(name, each.readEmbedded)
	case hasData:
		m.addFile(name, each.getBytes(tagAttachmentData))
	case each.getInteger(tagAttachmentMethod) > byValueMethod:
		m.addUnreadPart(name, FaultStoredOutside)
	default:
		m.addUnreadPart(name, FaultDamaged)
	}
}
