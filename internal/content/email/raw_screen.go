package email

import (
	"bytes"
	"net/textproto"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/fedsearch/fedsearch/internal/base/reading"
	"github.com/fedsearch/fedsearch/internal/content/encoded"
	"github.com/fedsearch/fedsearch/internal/content/outline"
	"github.com/fedsearch/fedsearch/internal/content/rowfit"
	"github.com/fedsearch/fedsearch/internal/query/match"
)

// maxScreenedPartCount bounds the parts of a message that ScreenRaw examines.
const maxScreenedPartCount = 16

// fieldUse says what a row takes from a header field.
type fieldUse uint8

const (
	useNothing fieldUse = iota
	useParties
	useSubject
	useIdentifier
	useDate
	useStructure
	// useOther is a use that ScreenRaw does not follow.
	useOther
)

// maxUsedNameBytes exceeds the length of each name in usedFieldsByLength.
const maxUsedNameBytes = 40

type usedField struct {
	name []byte
	key  string
	use  fieldUse
}

var usedFieldsByLength = func() (fields [maxUsedNameBytes][]usedField) {
	add := func(use fieldUse, names ...string) {
		for _, name := range names {
			fields[len(name)] = append(fields[len(name)], usedField{[]byte(name), textproto.CanonicalMIMEHeaderKey(name), use})
		}
	}
	for _, field := range AddressFields {
		add(useParties, field.HeaderName)
	}
	add(useParties, RoutingFieldNames...)
	add(useSubject, "Subject")
	add(useIdentifier, slices.Concat(ReplyFieldNames, []string{"Message-ID"})...)
	add(useDate, "Date")
	add(useStructure, "Content-Type", "Content-Transfer-Encoding", "Content-Disposition")
	add(useOther, slices.Concat(InformationalFieldNames, []string{JournalFieldName})...)
	return fields
}()

func findUsedField(name []byte) usedField {
	for _, field := range usedFieldsByLength[len(name)%maxUsedNameBytes] {
		if field.name[0]|0x20 == name[0]|0x20 && bytes.EqualFold(field.name, name) {
			return field
		}
	}
	return usedField{}
}

// rawScreener is the state of one call of ScreenRaw.
type rawScreener struct {
	*match.SourceScan
	outline   outline.Scanner
	partCount int
}

// ScreenRaw adds to scan a superset of the words that the row of a message has in any reading, without extracting the message.
// isDecided is false if it cannot, or if a part of the message may be unsearchable. date is the value of the first field Date.
func ScreenRaw(scan *match.SourceScan, rawHeader, body []byte) (date string, isDecided bool) {
	s := rawScreener{SourceScan: scan}
	date, structure, isDecided := s.addHeader(rawHeader)
	if !isDecided {
		return "", false
	}
	if structure == nil {
		return date, s.addPlainText(new(Part), body)
	}
	return date, s.addPart(NewPart(structure, body))
}

// addHeader returns the fields of useStructure in structure. It decides only a header that satisfies HasOnlyFields.
func (s *rawScreener) addHeader(rawHeader []byte) (date string, structure Header, isDecided bool) {
	hasDate, hasSubject := false, false
	for len(rawHeader) > 0 && rawHeader[0] != '\r' && rawHeader[0] != '\n' {
		length := measureField(rawHeader)
		name, value, hasColon := bytes.Cut(rawHeader[:length], []byte(":"))
		// A boundary may have a colon, and ends a header that lacks its empty line.
		if rawHeader = rawHeader[length:]; !hasColon || !isFieldName(name) || name[0] == '-' {
			return "", nil, false
		}
		switch field := findUsedField(name); {
		case field.use == useNothing:
		case field.use == useOther, field.use == useSubject && hasSubject, field.use > useSubject && !isPlainValue(value):
			return "", nil, false
		case field.use == useStructure:
			if structure == nil {
				structure = Header{}
			}
			structure[field.key] = append(structure[field.key], unfoldValue(value, false))
		case field.use == useDate && !hasDate:
			date, hasDate = unfoldValue(value, false), true
		case field.use != useDate:
			if hasSubject = hasSubject || field.use == useSubject; !s.addFieldValue(field.use, value) {
				return "", nil, false
			}
		}
	}
	return date, structure, string(rawHeader) == "\r\n" || string(rawHeader) == "\n"
}

// measureField returns the length of the first line of rawHeader, with the indented lines after it.
func measureField(rawHeader []byte) (length int) {
	for {
		index := bytes.IndexByte(rawHeader[length:], '\n')
		if index < 0 {
			return len(rawHeader)
		}
		if length += index + 1; length == len(rawHeader) || rawHeader[length] != ' ' && rawHeader[length] != '\t' {
			return length
		}
	}
}

// isPlainValue reports whether value is ASCII that needs no charset.
func isPlainValue(value []byte) bool {
	return isASCII(value) && bytes.IndexByte(value, '\x1b') < 0
}

func (s *rawScreener) addFieldValue(use fieldUse, value []byte) (isDecided bool) {
	// An address parser deletes quotes, comments and whole words, which may join an equals sign and a question mark.
	mayBeEncoded := use != useIdentifier && bytes.IndexByte(value, '=') >= 0 && bytes.IndexByte(value, '?') >= 0
	if use == useIdentifier && s.Screen.HasAddressCondition() {
		s.State.HasUnknownAddress = s.State.HasUnknownAddress || match.IsUnreadableAddress(unfoldValue(value, false))
	}
	if isPlainValue(value) && !mayBeEncoded && use != useSubject && (use != useParties || !s.Screen.HasAddressCondition()) {
		s.AddRuns(value)
		return true
	}
	unfolded := unfoldValue(value, use == useSubject)
	if _, isKnown := decodeWords(unfolded); !isKnown || NeedsBodyCharset(unfolded) {
		return false
	}
	if use == useSubject {
		subject := new(Part).decodeText(unfolded)
		if len(subject) >= match.WindowBytes { // Its row finds the alternatives window by window.
			return false
		}
		s.Screen.AddText(&s.State, reading.Text{Value: subject, Alternatives: encoded.FindAlternatives(subject)})
		return true
	}
	var people People
	people.addField(unfolded)
	addresses := rowfit.Member{Values: people.Addresses, HoldsAddresses: true, LacksAddress: people.LacksAddress}
	s.State.HasUnknownAddress = s.State.HasUnknownAddress || addresses.HasUnknownAddress()
	for _, text := range slices.Concat(people.Addresses, people.Names) {
		s.Screen.AddText(&s.State, reading.Text{Value: text})
	}
	return true
}

// addPart follows extractor.addPart for the parts of the body that have no name.
func (s *rawScreener) addPart(part *Part) (isDecided bool) {
	if s.partCount++; s.partCount > maxScreenedPartCount || part.GetRole() != RoleBody || !part.hasKnownEncoding() ||
		hasNameParameter(part.Parameters) || hasNameParameter(part.DispositionParameters) {
		return false
	}
	if !part.IsMultipart() {
		return (part.MediaType == "text/plain" || part.MediaType == "text/html") && s.addText(part)
	}
	preamble, rawChildren, epilogue := part.splitBody()
	for _, raw := range rawChildren {
		child := part.parseChild(raw)
		nonFieldLines, undisplayedValues := classifyHeaderLines(child.rawHeader)
		if len(nonFieldLines) > 0 || !isPlainValue(child.rawHeader) || child.hasUnknownHeaderCharset() ||
			!s.addUndisplayed(undisplayedValues) || !s.addPart(child) {
			return false
		}
	}
	return rawChildren != nil && s.addUndisplayed(preamble) && s.addUndisplayed(epilogue)
}

func hasNameParameter(parameters map[string]string) bool {
	for name := range parameters {
		if strings.Contains(name, "name") {
			return true
		}
	}
	return false
}

func (s *rawScreener) addUndisplayed(raw []byte) (isDecided bool) {
	raw = trimUndisplayed(raw)
	return len(raw) == 0 || s.addPlainText(new(Part), raw)
}

// addPlainText adds a text without a label and a transfer encoding.
func (s *rawScreener) addPlainText(part *Part, content []byte) (isDecided bool) {
	isUTF8 := utf8.Valid(content)
	return (isUTF8 || isWestern(content)) && s.addContent(part, content, !isUTF8)
}

func (s *rawScreener) addText(part *Part) (isDecided bool) {
	content := part.decodeBody()
	switch label := part.selectCharset(content); {
	case isDefaultLabel(label):
		return s.addPlainText(part, content)
	case !isSingleByteLabel(label):
		return false
	case isASCII(content):
		return s.addContent(part, content, false)
	default:
		if hasAdjacentHighBytes(content) {
			return false
		}
		decoded, isKnown := DecodeCharset(label, content)
		_, isPlausible := decodeUndeclared(label, content, decoded)
		return isKnown && isPlausible && s.addContent(part, content, true)
	}
}

// addContent adds a text in UTF-8, or else in a charset of single bytes.
func (s *rawScreener) addContent(part *Part, content []byte, hasSingleBytes bool) (isDecided bool) {
	// hasFileSignature and mayHoldEncodedText test for these.
	if bytes.HasPrefix(content, []byte("%PDF-")) || hasBase64(content) || hasSingleBytes && hasAdjacentHighBytes(content) {
		return false
	}
	var buffer [32]reading.Alternative
	escapes, isSimple := s.outline.ScanText(buffer[:0], content)
	if !isSimple || (part.deletesCharacters(content, hasSingleBytes) || encoded.MayHaveUndeclaredEncoding(content, escapes)) &&
		part.mayDisplayUndeclaredEncoding(content) {
		return false
	}
	for index := 0; hasSingleBytes && index < len(escapes); index++ {
		// addOtherCharsets also reads the character of a reference as a byte.
		if text := escapes[index].Text; text[0] >= utf8.RuneSelf && text != "\u00a0" {
			escapes[index].Text += "\xff"
		}
	}
	s.AddSource(content, escapes)
	return true
}

// deletesCharacters reports whether renderText may delete characters of content that are neither tags nor references.
func (p *Part) deletesCharacters(content []byte, hasSingleBytes bool) bool {
	const softHyphen, zeroWidthSpace = '\u00ad', '\u200b'
	switch {
	case p.MediaType != "text/html":
		return p.deletesFlowedSpaces()
	case hasSingleBytes:
		return bytes.IndexByte(content, softHyphen) >= 0
	default:
		return bytes.ContainsRune(content, softHyphen) || bytes.ContainsRune(content, zeroWidthSpace)
	}
}

// mayDisplayUndeclaredEncoding reports whether content, the decoded body, has such an encoding in its text or in a link. It is also
// true if content is too large to render outside the account of a request.
func (p *Part) mayDisplayUndeclaredEncoding(content []byte) bool {
	if len(content) > match.WindowBytes {
		return true
	}
	p.budget = reading.NewBudget(reading.Account{MaxBytes: match.WindowBytes}, len(content))
	text, links, _ := p.renderText(content)
	return p.budget.IsExhausted() ||
		slices.ContainsFunc(append(links, text), func(text reading.Text) bool { return encoded.HasUndeclaredEncoding(text.Value) })
}

// hasAdjacentHighBytes reports whether some bytes of content may be read both as one character and as several.
func hasAdjacentHighBytes(content []byte) bool {
	for index := measureASCII(content) + 1; index < len(content); index += measureASCII(content[index:]) + 1 {
		if content[index] >= utf8.RuneSelf {
			return true
		}
	}
	return false
}
