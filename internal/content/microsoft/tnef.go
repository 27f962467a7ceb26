package microsoft

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"time"
)

// The attributes of [MS-OXTNEF], section 2.1.3.3, without their types.
const (
	attributeFrom            = 0x8000
	attributeSubject         = 0x8004
	attributeDateSent        = 0x8005
	attributeBody            = 0x800c
	attributeAttachmentData  = 0x800f
	attributeAttachmentTitle = 0x8010
	attributeAttachmentStart = 0x9002
	attributeProperties      = 0x9003
	attributeRecipients      = 0x9004
	attributeAttachment      = 0x9005
	attributeCodePage        = 0x9007
)

const tnefSignature = "\x78\x9f\x3e\x22"

// IsTNEF reports whether content is in the Transport Neutral Encapsulation Format, as winmail.dat is.
func IsTNEF(content []byte) bool { return bytes.HasPrefix(content, []byte(tnefSignature)) }

// ReadTNEF passes the message and the attachments in content to sink, and returns the first error of sink.
func ReadTNEF(content []byte, sink Sink) error {
	const headerBytes, attributeOverheadBytes = 6, 11
	return runReader(sink, func(r *reader) {
		loaded := message{properties: properties{}}
		input := cursor{data: content}
		// A line end may follow the last attribute.
		for input.skipBytes(headerBytes); len(bytes.TrimLeft(input.data, "\r\n\x00")) > 0; input.skipBytes(2) {
			input.skipBytes(1)
			attribute := input.readUint32() & 0xffff
			value := input.readBytes(input.readUint32())
			if attribute == 0 || !r.spend(attributeOverheadBytes) {
				input.isTruncated = true
				break
			}
			r.loadAttribute(&loaded, attribute, value)
		}
		r.checkComplete(&input)
		r.readMessage(loaded)
	})
}

// setDefault sets the property tag from an attribute, which a MAPI property replaces.
func (p properties) setDefault(tag, valueType int, value []byte) {
	if p.getBytes(tag) == nil {
		p[tag] = property{valueType, [][]byte{value}}
	}
}

func (r *reader) loadAttribute(loaded *message, attribute int, value []byte) {
	input := cursor{data: value}
	switch attribute {
	case attributeCodePage:
		loaded.codePage = input.readUint32()
	case attributeSubject:
		loaded.setDefault(tagSubject, typeString8, value)
	case attributeBody:
		loaded.setDefault(tagBody, typeString8, value)
	case attributeDateSent:
		loaded.setDefault(tagSubmitTime, typeTime, convertTNEFDate(value))
	case attributeFrom:
		input.skipBytes(4)
		nameBytes, addressBytes := input.readUint16(), input.readUint16()
		loaded.setDefault(senderTags.name, typeString8, input.readBytes(nameBytes))
		// The type of the address precedes it.
		_, address, _ := bytes.Cut(input.readBytes(addressBytes), []byte(":"))
		loaded.setDefault(senderTags.address, typeString8, address)
	case attributeProperties:
		r.loadPropertyList(&input, loaded.properties)
	case attributeRecipients:
		for count := input.readUint32(); count > 0 && input.hasMore() && r.reserve(propertyMemoryBytes); count-- {
			recipient := properties{}
			r.loadPropertyList(&input, recipient)
			loaded.recipients = append(loaded.recipients, recipient)
		}
	case attributeAttachmentStart, attributeAttachmentData, attributeAttachmentTitle, attributeAttachment:
		r.loadAttachmentAttribute(loaded, attribute, value)
	}
}

// convertTNEFDate returns a FILETIME for the year, month, day, hour, minute and second in value.
func convertTNEFDate(value []byte) []byte {
	date := time.Date(getUint16(value, 0), time.Month(getUint16(value, 2)), getUint16(value, 4),
		getUint16(value, 6), getUint16(value, 8), getUint16(value, 10), 0, time.UTC)
	return binary.LittleEndian.AppendUint64(nil, uint64(max(0, date.Unix()+secondsBeforeUnixEpoch))*ticksPerSecond)
}

func (r *reader) loadAttachmentAttribute(loaded *message, attribute int, value []byte) {
	if attribute == attributeAttachmentStart || len(loaded.attachments) == 0 {
		if !r.spend(propertyMemoryBytes) || !r.reserve(4*propertyMemoryBytes) {
			return
		}
		loaded.attachments = append(loaded.attachments, attachment{properties: properties{}})
	}
	last := loaded.attachments[len(loaded.attachments)-1].properties
	switch attribute {
	case attributeAttachmentData:
		last.setDefault(tagAttachmentData, typeBinary, value)
	case attributeAttachmentTitle:
		last.setDefault(tagShortFileName, typeString8, value)
	case attributeAttachment:
		r.loadPropertyList(&cursor{data: value}, last)
	}
}

// fixedBytesByType holds the padded size of each type of property that has no length.
var fixedBytesByType = map[int]int{
	0x01: 4, 0x02: 4, typeInt32: 4, 0x04: 4, typeFloat64: 8, 0x06: 8, 0x07: 8, 0x0a: 4, 0x0b: 4, 0x14: 8, typeTime: 8, 0x48: 16,
}

// loadPropertyList reads a MsgPropertyList into target.
func (r *reader) loadPropertyList(input *cursor, target properties) {
	const firstUnknownTag, stringNameKind = 2 * namedTagBase, 1
	for count := input.readUint32(); count > 0 && !input.isTruncated && r.spend(4*recordBytes); count-- {
		valueType, tag := input.readUint16(), input.readUint16()
		if tag >= firstNamedTag {
			propertySet := input.readBytes(classIDBytes)
			// The identifier of a named property need not be unique.
			tag = firstUnknownTag + len(target)
			if kind, number := input.readUint32(), input.readUint32(); kind == stringNameKind {
				input.skipBytes(padToWord(number))
			} else {
				tag = cmp.Or(findNamedTag(propertySet, number), tag)
			}
		}
		values := r.readPropertyValues(input, valueType)
		if valueType == typeObject && len(values) > 0 {
			// An interface identifier precedes the TNEF of a message or the compound file of an object.
			valueType, values[0] = typeBinary, getSuffix(values[0], classIDBytes)
		}
		if len(values) > 0 {
			target[tag] = property{valueType, values}
		}
	}
	r.checkComplete(input)
}

func (r *reader) readPropertyValues(input *cursor, valueType int) (values [][]byte) {
	elementType := valueType &^ typeMultiple
	fixedBytes, isFixed := fixedBytesByType[elementType]
	if !isFixed && elementType != typeString8 && elementType != typeUnicode && elementType != typeBinary &&
		elementType != typeObject {
		// The size of an unknown type is unknown, so no later property can be found.
		input.data, input.isTruncated = nil, true
		return nil
	}
	count := 1
	if !isFixed || elementType != valueType {
		count = input.readUint32()
	}
	for ; count > 0 && !input.isTruncated && r.spend(4*recordBytes) && r.reserve(propertyMemoryBytes); count-- {
		byteCount := fixedBytes
		if !isFixed {
			byteCount = input.readUint32()
		}
		values = append(values, input.readBytes(byteCount))
		input.skipBytes(min(len(input.data), padToWord(byteCount)-byteCount))
	}
	return values
}

func padToWord(byteCount int) int { return (byteCount + 3) &^ 3 }
