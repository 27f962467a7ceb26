package microsoft

import (
	"cmp"
	"math"
	"slices"
	"strconv"
)

// The property types of [MS-OLEPS], section 2.15. Those of MAPI have the same numbers.
const (
	typeInt32   = 0x03
	typeFloat64 = 0x05
	typeObject  = 0x0d
	typeString8 = 0x1e
	typeUnicode = 0x1f
	typeTime    = 0x40
	typeBinary  = 0x102
	// typeMultiple is a flag.
	typeMultiple = 0x1000
)

// The identifiers of properties.
const (
	propertyDictionary = 0
	propertyCodePage   = 1
)

var (
	// summaryDateIDs holds the times of creation and of the last change.
	summaryDateIDs = []int{0x0c, 0x0d}
	// summarySettingIDs holds the template, the revision number and the application.
	summarySettingIDs = []int{0x07, 0x09, 0x12}
	// documentSettingIDs holds the presentation format and the language.
	documentSettingIDs = []int{0x03, 0x1c}
)

// propertySet is one section of a property set stream.
type propertySet struct {
	settingIDs, dateIDs []int
	// isCustom is true for the properties that a user has defined, whose names and numbers are text too.
	isCustom bool
}

// readPropertySets reads the standard and the custom properties of a document.
func (r *reader) readPropertySets(storage *entry) {
	r.readPropertyStream(storage.findChild("SummaryInformation"),
		propertySet{settingIDs: summarySettingIDs, dateIDs: summaryDateIDs})
	r.readPropertyStream(storage.findChild("DocumentSummaryInformation"),
		propertySet{settingIDs: documentSettingIDs}, propertySet{isCustom: true})
}

func (r *reader) readPropertyStream(stream *entry, sets ...propertySet) {
	const countOffset, firstOffset, setHeaderBytes = 24, 44, 20
	data := r.readStream(stream)
	for index, set := range sets[:min(len(sets), getUint32(data, countOffset))] {
		r.readPropertySet(getSuffix(data, getUint32(data, firstOffset+index*setHeaderBytes)), set)
	}
}

func (r *reader) readPropertySet(data []byte, set propertySet) {
	table := getRange(data, 8, 8*getUint32(data, 4))
	if !r.spend(len(table)) {
		return
	}
	codePage := 0
	for item := range slices.Chunk(table, 8) {
		if getUint32(item, 0) == propertyCodePage {
			codePage = getUint16(data, getUint32(item, 4)+4)
		}
	}
	codePage = cmp.Or(codePage, codePageWestern)
	for item := range slices.Chunk(table, 8) {
		id, value := getUint32(item, 0), getSuffix(data, getUint32(item, 4))
		switch {
		case id == propertyDictionary && set.isCustom:
			r.readPropertyNames(value, codePage)
		case slices.Contains(set.dateIDs, id) && getUint16(value, 0) == typeTime:
			if date, isSet := parseFileTime(getSuffix(value, 4)); isSet {
				r.sink.AddDate(date)
			}
		case id > propertyCodePage && !slices.Contains(set.settingIDs, id):
			r.writeNote(r.formatProperty(value, codePage, set.isCustom))
		}
	}
}

// formatProperty returns the text of a TypedPropertyValue, or "".
func (r *reader) formatProperty(value []byte, codePage int, isCustom bool) string {
	switch valueType := getUint16(value, 0); {
	case valueType == typeString8:
		return r.decodeValue(getRange(value, 8, getUint32(value, 4)), codePage)
	case valueType == typeUnicode:
		return r.decodeValue(getRange(value, 8, 2*getUint32(value, 4)), codePageUTF16)
	case valueType == typeInt32 && isCustom:
		return strconv.Itoa(int(int32(getUint32(value, 4))))
	case valueType == typeFloat64 && isCustom:
		return strconv.FormatFloat(math.Float64frombits(getUint64(value, 4)), 'f', -1, 64)
	default:
		return ""
	}
}

// decodeValue is decodeCodePage for a value of any size, which it charges.
func (r *reader) decodeValue(data []byte, codePage int) string {
	// A byte becomes up to three.
	if !r.spend(len(data)) || (len(data) > chunkBytes && !r.reserve(3*len(data))) {
		return ""
	}
	return r.decodeCodePage(data, codePage)
}

func (r *reader) readPropertyNames(dictionary []byte, codePage int) {
	input := cursor{data: dictionary}
	for count := input.readUint32(); count > 0 && input.hasMore() && r.spend(recordBytes); count-- {
		input.skipBytes(4)
		byteCount := input.readUint32()
		if codePage == codePageUTF16 {
			byteCount = padToWord(2 * byteCount)
		}
		// Office reserves the names that start with an underscore.
		if name := r.decodeValue(input.readBytes(byteCount), codePage); name != "" && name[0] != '_' {
			r.writeNote(name)
		}
	}
}
