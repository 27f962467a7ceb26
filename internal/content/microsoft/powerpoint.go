package microsoft

import (
	"slices"
	"strconv"
	"strings"
)

// The record types of [MS-PPT], section 2.13.24.
const (
	slideDocument        = 0x03e8
	slideNotesAtom       = 0x03f1
	slideEnvironment     = 0x03f2
	slideMainMaster      = 0x03f8
	slideTableStyles     = 0x0428
	slideEdit            = 0x0ff5
	slideDirectory       = 0x1772
	slideSoundCollection = 0x07e4
	slideTextHeader      = 0x0f9f
	slideTextChars       = 0x0fa0
	slideTextStyle       = 0x0fa1
	slideTextBytes       = 0x0fa8
	slideString          = 0x0fba
	slideHandout         = 0x0fc9
	slideEmbeddedObject  = 0x0fcc
	slideListWithText    = 0x0ff0
	slideObjectStorage   = 0x1011
	slideBinaryTag       = 0x138a
	slideBinaryTagData   = 0x138b
	slideShape           = 0xf004
	slideShapeAnchor     = 0xf010
)

// presentation reads a PPT file. It also reads the earlier versions of slides that an incremental save has left there.
type presentation struct {
	*reader
	objectCount int
	hasDocument bool
}

// slideScope is the state within one container.
type slideScope struct {
	kind, depth int
	// isMaster is true in a master, whose placeholders hold prompts that no slide shows.
	isMaster, isPlaceholder bool
	// text waits for the record with its styles.
	text       []byte
	textWidth  int
	hasPicture bool
}

func (r *reader) readPresentation(storage *entry) {
	const tokenOffset, lastEditOffset, encryptedToken = 12, 16, 0xf3d1c4df
	if dual := storage.findChild("PP97_DUALSTORAGE"); dual != nil {
		storage = dual
	} else if storage.findChild("Header") != nil {
		// Only PowerPoint 95 writes this stream.
		r.addFault(FaultUnsupported)
		return
	}
	user := r.readStream(storage.findChild("Current User"))
	if getUint32(user, tokenOffset) == encryptedToken {
		r.addFault(FaultEncrypted)
		return
	}
	p := &presentation{reader: r}
	stream := r.readStream(storage.findChild("PowerPoint Document"))
	offsets := p.listPersistentOffsets(stream, getUint32(user, lastEditOffset))
	if len(offsets) == 0 {
		p.readContainer(stream, slideScope{})
	}
	for _, offset := range offsets {
		p.readContainer(getRange(stream, offset, recordHeaderBytes+getUint32(stream, offset+4)), slideScope{})
	}
	if !p.hasDocument {
		r.addFault(FaultDamaged)
	}
}

// listPersistentOffsets returns the offsets of the top-level records of all edits, in ascending order, or nil if the
// chain of edits is broken. The bytes between those records may be arbitrary ([MS-PPT], section 2.1.2).
func (p *presentation) listPersistentOffsets(stream []byte, editOffset int) (offsets []int) {
	const previousEditOffset, directoryOffset, countShift, offsetMemoryBytes = 16, 20, 20, 16
	for editOffset > 0 {
		directory := getSuffix(stream, getUint32(stream, editOffset+directoryOffset))
		previousOffset := getUint32(stream, editOffset+previousEditOffset)
		if getUint16(stream, editOffset+2) != slideEdit || getUint16(directory, 2) != slideDirectory ||
			previousOffset >= editOffset {
			return nil
		}
		input := cursor{data: getRange(directory, recordHeaderBytes, getUint32(directory, 4))}
		if !p.spend(recordHeaderBytes+len(input.data)) || !p.reserve(offsetMemoryBytes*len(input.data)/4) {
			return nil
		}
		for input.hasMore() {
			for offset := range slices.Chunk(input.readBytes(4*(input.readUint32()>>countShift)), 4) {
				offsets = append(offsets, getUint32(offset, 0))
			}
		}
		editOffset = previousOffset
	}
	slices.Sort(offsets)
	if len(offsets) > 0 && offsets[len(offsets)-1] > len(stream)-recordHeaderBytes {
		p.addFault(FaultDamaged)
	}
	return slices.Compact(offsets)
}

func (p *presentation) readContainer(data []byte, scope slideScope) {
	if scope.depth > maxDepth {
		p.addFault(FaultTooDeep)
		return
	}
	for each := range p.listRecords(data) {
		if each.isTruncated {
			p.addFault(FaultDamaged)
		}
		p.hasDocument = p.hasDocument || each.kind == slideDocument
		switch {
		case each.kind == slideEnvironment || each.kind == slideSoundCollection || each.kind == slideTableStyles:
		case each.isContainer || each.kind == slideBinaryTagData:
			p.flushText(&scope, nil)
			isMaster := scope.isMaster || isMasterContainer(each)
			p.readContainer(each.data, slideScope{kind: each.kind, depth: scope.depth + 1, isMaster: isMaster})
		default:
			p.readAtom(each, &scope)
		}
	}
	p.flushText(&scope, nil)
}

func isMasterContainer(container record) bool {
	const masterListInstance = 1
	return container.kind == slideMainMaster || container.kind == slideHandout ||
		(container.kind == slideListWithText && container.instance == masterListInstance)
}

func (p *presentation) readAtom(atom record, scope *slideScope) {
	const otherTextType, minMasterID, unitsPerInch = 4, 0x80000000, 576
	switch atom.kind {
	case slideNotesAtom:
		slideID := getUint32(atom.data, 0)
		scope.isMaster = slideID == 0 || slideID >= minMasterID
	case slideTextHeader:
		p.flushText(scope, nil)
		scope.isPlaceholder = scope.isMaster && getUint32(atom.data, 0) != otherTextType
	case slideTextChars:
		p.flushText(scope, nil)
		scope.text, scope.textWidth = atom.data, 2
	case slideTextBytes:
		p.flushText(scope, nil)
		scope.text, scope.textWidth = atom.data, 1
	case slideTextStyle:
		p.flushText(scope, atom.data)
	case slideString:
		// These containers hold the names of a template, a program or an extension.
		if scope.kind != slideBinaryTag && scope.kind != slideMainMaster && scope.kind != slideEmbeddedObject {
			p.writeNote(p.decodeValue(atom.data, codePageUTF16))
		}
	case slideObjectStorage:
		p.readObject(atom)
	case slideShapeAnchor:
		getInches := func(offset int) float64 {
			return float64(int16(getUint16(atom.data, offset))) / unitsPerInch
		}
		if scope.kind == slideShape && scope.hasPicture && !scope.isMaster {
			p.sink.AddPicture((getInches(4) - getInches(2)) * (getInches(6) - getInches(0)))
		}
	default:
		scope.hasPicture = p.readDrawingAtom(atom) || scope.hasPicture
	}
}

// readObject reads an embedded object or a macro project, which is a compound file.
func (p *presentation) readObject(atom record) {
	const compressedInstance = 1
	p.objectCount++
	content := atom.data
	if atom.instance == compressedInstance {
		p.callSink(func() (err error) {
			content, err = p.sink.Inflate(getSuffix(atom.data, 4), getUint32(atom.data, 0))
			return err
		})
	}
	p.addFile("object"+strconv.Itoa(p.objectCount), content)
}

var slideBreakReplacer = strings.NewReplacer("\r", "\n", "\v", "\n")

// flushText writes the text of scope. styles is its StyleTextPropAtom, or nil.
func (p *presentation) flushText(scope *slideScope, styles []byte) {
	text, width := cursor{data: scope.text}, scope.textWidth
	scope.text = nil
	// An asterisk stands for a field, such as the number of a slide.
	if !text.hasMore() || scope.isPlaceholder || (len(text.data) == width && text.data[0] == '*') {
		return
	}
	writeCharacters := func(characters []byte, style Style) {
		if width == 2 {
			p.writeRun(slideBreakReplacer.Replace(p.decodeValue(characters, codePageUTF16)), style)
		} else {
			p.writeRun(slideBreakReplacer.Replace(p.decodeValue(characters, codePageLatin1)), style)
		}
	}
	input := cursor{data: styles}
	p.spend(len(styles))
	skipParagraphRuns(&input, len(text.data)/width)
	for input.hasMore() && text.hasMore() {
		length, baseline := readTextRun(&input)
		writeCharacters(text.readBytes(length*width), Style{Baseline: baseline})
	}
	writeCharacters(text.data, Style{})
	p.writeRun("\n", Style{})
}

// optionalField is a field that exists if any bit of mask is set.
type optionalField struct{ mask, byteCount int }

var (
	// paragraphFields holds the fields of a TextPFException before its tab stops, and trailingParagraphFields the others.
	paragraphFields = []optionalField{
		{0xf, 2}, {0x80, 2}, {0x10, 2}, {0x40, 2}, {0x20, 4}, {0x800, 2}, {0x1000, 2}, {0x2000, 2}, {0x4000, 2},
		{0x100, 2}, {0x400, 2}, {0x8000, 2},
	}
	trailingParagraphFields = []optionalField{{0x10000, 2}, {0xe0000, 2}, {0x200000, 2}}
	// characterFields holds the fields of a TextCFException before its position.
	characterFields = []optionalField{
		{0xffff, 2}, {0x10000, 2}, {0x200000, 2}, {0x400000, 2}, {0x800000, 2}, {0x20000, 2}, {0x40000, 4},
	}
)

func skipOptionalFields(input *cursor, masks int, fields []optionalField) {
	for _, field := range fields {
		if masks&field.mask != 0 {
			input.skipBytes(field.byteCount)
		}
	}
}

// skipParagraphRuns skips the runs that cover textLength characters and the final paragraph mark.
func skipParagraphRuns(input *cursor, textLength int) {
	const tabStopsMask, tabStopBytes = 0x100000, 4
	for textLength >= 0 && input.hasMore() {
		textLength -= input.readUint32()
		input.skipBytes(2)
		masks := input.readUint32()
		skipOptionalFields(input, masks, paragraphFields)
		if masks&tabStopsMask != 0 {
			input.skipBytes(tabStopBytes * input.readUint16())
		}
		skipOptionalFields(input, masks, trailingParagraphFields)
	}
}

func readTextRun(input *cursor) (length, baseline int) {
	const positionMask = 0x80000
	length = input.readUint32()
	masks := input.readUint32()
	skipOptionalFields(input, masks, characterFields)
	if masks&positionMask != 0 {
		baseline = input.readUint16()
	}
	return length, baseline
}
