package microsoft

import (
	"slices"
	"strconv"
	"strings"
	"time"
)

// rtfDestination says what the text of a group is.
type rtfDestination uint8

const (
	rtfText rtfDestination = iota
	// rtfValue is text that belongs to no phrase of the body, such as a field code or a property.
	rtfValue
	rtfIgnored
	rtfFontTable
	rtfPicture
	rtfObject
	rtfDate
	rtfPropertyName
	rtfHTMLTag
)

// rtfControl changes the state of a document for one control word.
type rtfControl func(d *rtfDocument, parameter int)

// rtfValues holds what the control words of the open destination have set.
type rtfValues struct {
	// propertyName is the name of the last property of a shape.
	propertyName string
	// date holds the year, month, day, hour and minute.
	date [5]int
	// pictureSize holds the width and the height in twips, and their scales in percent.
	pictureSize [4]int
	objectData  []byte
	// hasHalfByte is true if the last byte of objectData lacks its second digit.
	hasHalfByte bool
	objectCount int
}

// codePageByFontCharset holds the values of \fcharset. Any other one stands for the code page of the document.
var codePageByFontCharset = map[int]int{
	0: codePageWestern, 2: codePageWestern, 77: 10000, 78: 10001, 79: 10003, 80: 10008, 81: 10002, 83: 10005, 84: 10004,
	85: 10006, 86: 10081, 87: 10021, 88: 10029, 89: 10007, 128: 932, 129: 949, 130: 1361, 134: 936, 136: 950, 161: 1253,
	162: 1254, 163: 1258, 177: 1255, 178: 1256, 186: 1257, 204: 1251, 222: 874, 238: 1250, 254: 437, 255: 850,
}

var characterByControlWord = map[string]string{
	"par": "\n", "line": "\n", "row": "\n", "nestrow": "\n", "page": "\n", "sect": "\n", "column": "\n", "tab": "\t",
	"cell": "\t", "nestcell": "\t", "ptab": "\t", "emdash": "—", "endash": "–", "emspace": " ", "enspace": " ",
	"qmspace": " ", "bullet": "•", "lquote": "‘", "rquote": "’", "ldblquote": "“", "rdblquote": "”", "zwj": "\u200d",
	"zwnj": "\u200c", "chftn": OptionalBreak, "chatn": OptionalBreak, "chpgn": OptionalBreak, "objattph": " ",
}

var (
	wordsByDestination = map[rtfDestination]string{
		rtfValue: `fldinst title subject author manager company operator category keywords comment doccomm hlinkbase
			propname staticval docvar atnauthor revtbl ffl ffdeftext ffhelptext ffstattext objalias objname hlfr hlloc hlsrc
			xe tc txe listtext pntext`,
		rtfIgnored: `stylesheet colortbl info listtable listoverridetable filetbl nonshppict nonesttables pn objclass sp
			formfield userprops falt ftnsep ftnsepc aftnsep aftnsepc mmathPr`,
		rtfFontTable: "fonttbl", rtfPicture: "pict", rtfObject: "objdata", rtfDate: "creatim revtim", rtfPropertyName: "sn",
		rtfHTMLTag: "htmltag mhtmltag",
	}
	asideWords = `header headerl headerr headerf footer footerl footerr footerf footnote annotation shptxt dptxbxtext`
	// transparentWords holds the optional destinations that contain others.
	transparentWords    = "shppict shp shpinst shpgrp picprop do background nesttableprops moMath moMathPara mmath"
	textShapeProperties = []string{"wzDescription", "wzTooltip", "gtextUNICODE"}
)

var controlByWord = listRTFControls()

func listRTFControls() map[string]rtfControl {
	controls := listRTFStateControls()
	addControl := func(words string, control rtfControl) {
		for word := range strings.FieldsSeq(words) {
			controls[word] = control
		}
	}
	for word, character := range characterByControlWord {
		controls[word] = func(d *rtfDocument, _ int) { d.addCharacter(character) }
	}
	for destination, words := range wordsByDestination {
		addControl(words, func(d *rtfDocument, _ int) { d.startDestination(destination) })
	}
	addControl(asideWords, func(d *rtfDocument, _ int) {
		d.addCharacter(OptionalBreak)
		next := d.group
		next.destination, next.style.IsAside = rtfText, true
		d.setGroup(next)
	})
	addControl(transparentWords, func(*rtfDocument, int) {})
	for index, word := range []string{"yr", "mo", "dy", "hr", "min"} {
		controls[word] = func(d *rtfDocument, value int) { d.date[index] = value }
	}
	for index, word := range []string{"picwgoal", "pichgoal", "picscalex", "picscaley"} {
		controls[word] = func(d *rtfDocument, value int) { d.pictureSize[index] = value }
	}
	for word, codePage := range map[string]int{"mac": 10000, "pc": 437, "pca": 850} {
		controls[word] = func(d *rtfDocument, _ int) { d.codePage = codePage }
	}
	return controls
}

// newGroupControl returns a control that applies change to the current group.
func newGroupControl(change func(group *rtfGroup, parameter int)) rtfControl {
	return func(d *rtfDocument, parameter int) {
		next := d.group
		change(&next, parameter)
		d.setGroup(next)
	}
}

func listRTFStateControls() map[string]rtfControl {
	return map[string]rtfControl{
		"deleted":    newGroupControl(func(group *rtfGroup, value int) { group.style.IsDeleted = value != 0 }),
		"revised":    newGroupControl(func(group *rtfGroup, value int) { group.style.IsInserted = value != 0 }),
		"v":          newGroupControl(func(group *rtfGroup, value int) { group.style.IsHidden = value != 0 }),
		"cs":         newGroupControl(func(group *rtfGroup, value int) { group.style.CharacterStyle = value }),
		"up":         newGroupControl(func(group *rtfGroup, value int) { group.style.Baseline = value }),
		"dn":         newGroupControl(func(group *rtfGroup, value int) { group.style.Baseline = -value }),
		"super":      newGroupControl(func(group *rtfGroup, _ int) { group.style.Baseline = 1 }),
		"sub":        newGroupControl(func(group *rtfGroup, _ int) { group.style.Baseline = -1 }),
		"nosupersub": newGroupControl(func(group *rtfGroup, _ int) { group.style.Baseline = 0 }),
		"f":          newGroupControl(func(group *rtfGroup, value int) { group.font = value }),
		"uc":         newGroupControl(func(group *rtfGroup, value int) { group.fallbackLength = max(0, value) }),
		"ud":         newGroupControl(func(group *rtfGroup, _ int) { group.destination = group.unicodeDestination }),
		"upr": newGroupControl(func(group *rtfGroup, _ int) {
			group.unicodeDestination, group.destination = group.destination, rtfIgnored
		}),
		"plain": func(d *rtfDocument, _ int) {
			next := d.group
			next.font, next.style = d.defaultFont, Style{IsAside: next.style.IsAside}
			d.setGroup(next)
		},
		"u":        func(d *rtfDocument, value int) { d.addCodeUnit(rune(uint16(value))) },
		"deff":     func(d *rtfDocument, value int) { d.defaultFont, d.group.font = value, value },
		"ansicpg":  (*rtfDocument).setCodePage,
		"fcharset": func(d *rtfDocument, value int) { d.setFontCodePage(codePageByFontCharset[value]) },
		"cpg":      (*rtfDocument).setFontCodePage,
		"sv": func(d *rtfDocument, _ int) {
			if slices.Contains(textShapeProperties, strings.TrimSpace(d.propertyName)) {
				d.startDestination(rtfValue)
			}
		},
	}
}

func (d *rtfDocument) applyControlWord(word []byte, parameter int) {
	control := controlByWord[string(word)]
	if control != nil {
		control(d, parameter)
	} else if d.isOptional {
		d.startDestination(rtfIgnored)
	}
}

func (d *rtfDocument) setCodePage(codePage int) {
	if codePage > 0 && codePage != codePageUTF16 {
		d.codePage = codePage
	}
}

func (d *rtfDocument) setFontCodePage(codePage int) {
	const maxFontCount = 10_000
	// A document in UTF-8 keeps the charsets of its fonts.
	if d.group.destination == rtfFontTable && len(d.codePageByFont) < maxFontCount && d.codePage != codePageUTF8 {
		d.codePageByFont[d.group.font] = codePage
	}
}

func (d *rtfDocument) startDestination(destination rtfDestination) {
	switch destination {
	case rtfPicture:
		d.pictureSize = [4]int{0, 0, 100, 100}
	case rtfDate:
		d.date = [5]int{}
	}
	next := d.group
	next.destination = destination
	d.setGroup(next)
}

// endDestination handles the closing brace of the current destination.
func (d *rtfDocument) endDestination() {
	switch d.group.destination {
	case rtfText, rtfValue:
		d.skipLength = 0
		d.addCharacter("\n")
	case rtfPicture:
		getInches := func(index int) float64 {
			return float64(d.pictureSize[index]) * float64(d.pictureSize[index+2]) / (100 * twipsPerInch)
		}
		d.sink.AddPicture(getInches(0) * getInches(1))
	case rtfDate:
		if year := d.date[0]; year >= 1970 && year <= 9999 && d.date[1] > 0 {
			d.sink.AddDate(time.Date(year, time.Month(d.date[1]), d.date[2], d.date[3], d.date[4], 0, 0, time.UTC))
		}
	case rtfObject:
		d.readObject()
	}
}

// hexValues holds the value of each hexadecimal digit, and -1 for any other byte.
var hexValues = func() (values [256]int8) {
	for index := range values {
		value, err := strconv.ParseInt(string(rune(index)), 16, 8)
		if values[index] = int8(value); err != nil {
			values[index] = -1
		}
	}
	return values
}()

func (d *rtfDocument) addHexData(digits []byte) {
	// A growing array takes up to twice its length.
	if !d.reserve(len(digits)) {
		return
	}
	for _, digit := range digits {
		switch value := hexValues[digit]; {
		case value < 0:
			continue
		case d.hasHalfByte:
			d.objectData[len(d.objectData)-1] |= byte(value)
		default:
			d.objectData = append(d.objectData, byte(value)<<4)
		}
		d.hasHalfByte = !d.hasHalfByte
	}
}

func (d *rtfDocument) addBinaryData(data []byte) {
	if d.group.destination == rtfObject && d.reserve(2*len(data)) {
		d.objectData = append(d.objectData, data...)
	}
}

// readObject reads an EmbeddedObject ([MS-OLEDS], section 2.2.5). A linked object has no content.
func (d *rtfDocument) readObject() {
	const embeddedFormat = 2
	input := cursor{data: d.objectData}
	d.objectData, d.hasHalfByte = nil, false
	input.skipBytes(4)
	if input.readUint32() != embeddedFormat {
		return
	}
	// The class, the topic and the item.
	for range 3 {
		input.skipBytes(input.readUint32())
	}
	content := input.readBytes(input.readUint32())
	d.objectCount++
	d.addPart("object"+strconv.Itoa(d.objectCount), func(part *reader) {
		part.checkComplete(&input)
		if !IsCompoundFile(content) {
			part.readNativeData(content)
		} else if root := part.openCompoundFile(content); root != nil {
			part.readStorage(root)
		}
	})
}
