package microsoft

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
)

// The names of the entries of an MSG file [MS-OXMSG].
const (
	messagePropertiesStream = "__properties_version1.0"
	valuePrefix             = "__substg1.0_"
	recipientPrefix         = "__recip_version1.0_"
	attachmentPrefix        = "__attach_version1.0_"
	namesStorage            = "__nameid_version1.0"
	embeddedStorage         = valuePrefix + "3701000D"
)

// The bytes before the first property in messagePropertiesStream.
const (
	topLevelHeaderBytes = 32
	embeddedHeaderBytes = 24
	childHeaderBytes    = 8
)

// firstNamedTag is the lowest identifier that a file gives to a named property.
const firstNamedTag = 0x8000

// propertyMemoryBytes is the memory of one property, without its value.
const propertyMemoryBytes = 128

// isMessageStorage also accepts the files of early versions of Outlook, which may lack messagePropertiesStream.
func isMessageStorage(storage *entry) bool {
	return slices.ContainsFunc(storage.children, func(child *entry) bool {
		return child.Name == messagePropertiesStream || strings.HasPrefix(child.Name, valuePrefix)
	})
}

// loadNamedTags returns the result of findNamedTag by the identifiers of a file and of the messages in it ([MS-OXMSG], section 2.2.3).
func (r *reader) loadNamedTags(storage *entry) map[int]int {
	const entryBytes, firstStoredSetIndex, stringNameKind = 8, 3, 1
	tagByID, names := map[int]int{}, storage.findChild(namesStorage)
	sets, entries := r.readStream(names.findChild(valuePrefix+"00020102")), r.readStream(names.findChild(valuePrefix+"00030102"))
	for item := range slices.Chunk(entries, entryBytes) {
		setIndex := getUint16(item, 4)>>1 - firstStoredSetIndex
		if setIndex < 0 || getUint16(item, 4)&stringNameKind != 0 {
			continue
		}
		if tag := findNamedTag(getRange(sets, setIndex*classIDBytes, classIDBytes), getUint32(item, 0)); tag != 0 && r.reserve(propertyMemoryBytes) {
			tagByID[firstNamedTag+getUint16(item, 6)] = tag
		}
	}
	return tagByID
}

func (r *reader) loadMessage(storage *entry, headerBytes int, tagByID map[int]int) message {
	loaded := message{properties: r.loadProperties(storage, headerBytes, tagByID)}
	for _, child := range storage.children {
		if strings.HasPrefix(child.Name, recipientPrefix) {
			loaded.recipients = append(loaded.recipients, r.loadProperties(child, childHeaderBytes, nil))
		} else if strings.HasPrefix(child.Name, attachmentPrefix) {
			loaded.attachments = append(loaded.attachments, r.loadAttachment(child, tagByID))
		}
	}
	return loaded
}

func (r *reader) loadAttachment(storage *entry, tagByID map[int]int) attachment {
	loaded := attachment{properties: r.loadProperties(storage, childHeaderBytes, nil)}
	if embedded := storage.findChild(embeddedStorage); embedded != nil {
		loaded.readEmbedded = func(part *reader) {
			if isMessageStorage(embedded) {
				part.readMessage(part.loadMessage(embedded, embeddedHeaderBytes, tagByID))
			} else {
				part.readStorage(embedded)
			}
		}
	}
	return loaded
}

// loadProperties returns the integers, the times, the strings, and the binary values that hold content.
func (r *reader) loadProperties(storage *entry, headerBytes int, tagByID map[int]int) properties {
	const itemBytes, valueOffset = 16, 8
	loaded := properties{}
	table := getSuffix(r.readStream(storage.findChild(messagePropertiesStream)), headerBytes)
	if !r.spend(len(table)) || !r.reserve(propertyMemoryBytes*(len(table)/itemBytes+len(storage.children))) {
		return loaded
	}
	for item := range slices.Chunk(table, itemBytes) {
		if valueType := getUint16(item, 0); valueType == typeInt32 || valueType == typeTime {
			loaded[cmp.Or(tagByID[getUint16(item, 2)], getUint16(item, 2))] = property{valueType, [][]byte{getSuffix(item, valueOffset)}}
		}
	}
	for _, child := range storage.children {
		// The name of each value of a multiple property ends in its index. The stream without one holds their sizes.
		name, isValue := strings.CutPrefix(child.Name, valuePrefix)
		name, _, hasIndex := strings.Cut(name, "-")
		number, err := strconv.ParseUint(name, 16, 32)
		tag, valueType := cmp.Or(tagByID[int(number>>16)], int(number>>16)), int(number&0xffff)
		if isValue && err == nil && hasIndex == (valueType&typeMultiple != 0) && holdsContent(tag, valueType) {
			loaded[tag] = property{valueType, append(loaded[tag].values, r.readStream(child))}
		}
	}
	return loaded
}

func holdsContent(tag, valueType int) bool {
	if valueType == typeBinary {
		return tag == tagAttachmentData || tag == tagHTML || tag == tagCompressedRTF || tag == tagReplyEntries || tag >= namedTagBase
	}
	valueType &^= typeMultiple
	return valueType == typeString8 || valueType == typeUnicode || valueType == typeBinary
}
