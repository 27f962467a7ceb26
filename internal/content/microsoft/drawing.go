package microsoft

import (
	"bytes"
	"iter"
	"slices"
)

// The record types of [MS-ODRAW].
const (
	drawingPictureEntry     = 0xf007
	drawingShape            = 0xf00a
	drawingOptions          = 0xf00b
	drawingSecondaryOptions = 0xf121
	drawingTertiaryOptions  = 0xf122
)

// The properties of a shape.
const (
	shapeWordArtText = 0x0c0
	shapePicture     = 0x104
	shapeDescription = 0x381
	shapeHyperlink   = 0x382
	shapeTooltip     = 0x38d
)

// arrayPropertyIDs holds the properties whose value is an IMsoArray.
var arrayPropertyIDs = []int{0x145, 0x146, 0x151, 0x152, 0x155, 0x156, 0x157, 0x197, 0x1cf, 0x383, 0x3a0}

const recordHeaderBytes = 8

// record has the header that [MS-ODRAW] and [MS-PPT] share.
type record struct {
	kind, instance int
	isContainer    bool
	data           []byte
	isTruncated    bool
}

// listRecords yields the consecutive records of data.
func (r *reader) listRecords(data []byte) iter.Seq[record] {
	return func(yield func(record) bool) {
		for len(data) >= recordHeaderBytes && r.spend(recordHeaderBytes) {
			options, byteCount := getUint16(data, 0), getUint32(data, 4)
			next := record{kind: getUint16(data, 2), instance: options >> 4, isContainer: options&0xf == 0xf}
			next.data = getRange(data, recordHeaderBytes, byteCount)
			next.isTruncated = len(next.data) < byteCount
			data = data[recordHeaderBytes+len(next.data):]
			if !yield(next) {
				return
			}
		}
	}
}

// readDrawing reads the text that the shapes in data hold as properties, and reports whether one has a picture.
func (r *reader) readDrawing(data []byte, depth int) (hasPicture bool) {
	if depth > maxDepth {
		r.addFault(FaultTooDeep)
		return false
	}
	for each := range r.listRecords(data) {
		if each.isContainer {
			hasPicture = r.readDrawing(each.data, depth+1) || hasPicture
		} else {
			hasPicture = r.readDrawingAtom(each) || hasPicture
		}
	}
	return hasPicture
}

// readDrawingAtom is readDrawing for one record that is no container.
func (r *reader) readDrawingAtom(atom record) (hasPicture bool) {
	const referenceCountOffset = 24
	switch atom.kind {
	case drawingPictureEntry:
		hasPicture = getUint32(atom.data, referenceCountOffset) > 0
	case drawingOptions, drawingSecondaryOptions, drawingTertiaryOptions:
		const shapeMemoryBytes = 64
		if hasPicture = r.readShapeProperties(atom); hasPicture && r.isPictureShape != nil && r.reserve(shapeMemoryBytes) {
			r.isPictureShape[r.shapeID] = true
		}
	case drawingShape:
		r.shapeID = getUint32(atom.data, 0)
	}
	if hasPicture {
		r.sink.AddPicture(0)
	}
	return hasPicture
}

func (r *reader) readShapeProperties(options record) (hasPicture bool) {
	const itemBytes, complexFlag, idMask, arrayHeaderBytes = 6, 0x8000, 0x3fff, 6
	input := cursor{data: options.data}
	table := input.readBytes(itemBytes * options.instance)
	r.spend(len(table))
	for item := range slices.Chunk(table, itemBytes) {
		id, operand := getUint16(item, 0)&idMask, getUint32(item, 2)
		hasPicture = hasPicture || (id == shapePicture && operand != 0)
		if getUint16(item, 0)&complexFlag == 0 {
			continue
		}
		// Some programs leave the header of an array out of its size.
		if operand > 0 && slices.Contains(arrayPropertyIDs, id) && operand == countArrayBytes(input.data) {
			operand += arrayHeaderBytes
		}
		switch value := input.readBytes(operand); id {
		case shapeWordArtText, shapeDescription, shapeTooltip:
			r.writeNote(r.decodeValue(value, codePageUTF16))
		case shapeHyperlink:
			r.readHyperlink(value)
		}
	}
	return hasPicture
}

// countArrayBytes returns the size of the elements of an IMsoArray.
func countArrayBytes(array []byte) int {
	const truncatedElementSize = 0xfff0
	elementBytes := getUint16(array, 4)
	if elementBytes == truncatedElementSize {
		elementBytes = 4
	}
	return getUint16(array, 0) * elementBytes
}

const classIDBytes = 16

// readHyperlink reads a class identifier and a Hyperlink Object ([MS-OSHARED], section 2.3.7.1).
func (r *reader) readHyperlink(data []byte) {
	const hasMoniker, hasLocation, hasDisplayName, hasFrameName, isMonikerString = 0x01, 0x08, 0x10, 0x80, 0x100
	input := cursor{data: getSuffix(data, classIDBytes+4)}
	flags := input.readUint32()
	readString := func(flag int) {
		if flags&flag != 0 {
			r.writeNote(r.decodeValue(input.readBytes(2*input.readUint32()), codePageUTF16))
		}
	}
	readString(hasDisplayName)
	readString(hasFrameName)
	readString(isMonikerString)
	if flags&(hasMoniker|isMonikerString) == hasMoniker && !r.readMoniker(&input) {
		return
	}
	readString(hasLocation)
}

// readMoniker reads a URL or the path of a file, and returns false for any other moniker.
func (r *reader) readMoniker(input *cursor) bool {
	const fileReservedBytes, unicodeHeaderBytes = 24, 6
	switch classID := input.readBytes(classIDBytes); {
	case bytes.HasPrefix(classID, []byte("\xe0\xc9\xea\x79")):
		r.writeNote(r.decodeValue(input.readBytes(input.readUint32()), codePageUTF16))
	case bytes.HasPrefix(classID, []byte("\x03\x03\x00\x00")):
		input.skipBytes(2)
		r.writeNote(r.decodeValue(input.readBytes(input.readUint32()), codePageWestern))
		input.skipBytes(fileReservedBytes)
		r.writeNote(r.decodeValue(getSuffix(input.readBytes(input.readUint32()), unicodeHeaderBytes), codePageUTF16))
	default:
		return false
	}
	return true
}
