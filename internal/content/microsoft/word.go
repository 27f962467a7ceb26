package microsoft

import (
	"slices"
	"strings"
)

// The indexes of the structures in FibRgFcLcb97 ([MS-DOC], section 2.5.6).
const (
	wordCharacterPages  = 12
	wordPieceTable      = 33
	wordCommentAuthors  = 36
	wordShapeAnchors    = 40
	wordDrawings        = 50
	wordRevisionAuthors = 51
	wordVariables       = 60
)

// The characters that stand for something else.
const (
	wordPicture        = '\x01'
	wordCellEnd        = '\x07'
	wordFieldStart     = '\x13'
	wordFieldSeparator = '\x14'
	wordFieldEnd       = '\x15'
	wordFixedHyphen    = '\x1e'
	wordSoftHyphen     = '\x1f'
)

// placeholderAuthor starts every table of revision authors.
const placeholderAuthor = "Unknown"

// wordDocument reads a DOC file.
type wordDocument struct {
	*reader
	// main, table and data are the three streams.
	main, table, data []byte
	// structures holds the offset and the size in table of each structure.
	structures []byte
	// bodyLength counts the characters before the footnotes, headers, comments and text boxes.
	bodyLength int
	codePage   int
	runs       []characterRun
	// isInCode holds for each open field whether its result has yet to start, and codeDepth counts those that are true.
	isInCode  []bool
	codeDepth int
}

// piece is a range of characters that are stored in sequence.
type piece struct {
	position, length int
	// offset is in the main stream. width is the bytes of one character.
	offset, width int
}

func (r *reader) readWordDocument(storage *entry) {
	const (
		flagsOffset, encryptedFlag, secondTableFlag = 10, 0x100, 0x200
		bodyLengthOffset, structureCountOffset      = 76, 152
		minWord6Version, minWord97Version           = 101, 106
	)
	d := &wordDocument{reader: r, main: r.readStream(storage.findChild("WordDocument")), codePage: codePageWestern}
	switch flags, version := getUint16(d.main, flagsOffset), getUint16(d.main, 2); {
	case len(d.main) <= structureCountOffset:
		r.addFault(FaultDamaged)
	case flags&encryptedFlag != 0:
		r.addFault(FaultEncrypted)
		return
	case version < minWord6Version:
		r.addFault(FaultUnsupported)
	case version < minWord97Version:
		d.readWord6Text()
	default:
		tableName := "0Table"
		if flags&secondTableFlag != 0 {
			tableName = "1Table"
		}
		d.table, d.data = r.readStream(storage.findChild(tableName)), r.readStream(storage.findChild("Data"))
		d.structures = getRange(d.main, structureCountOffset+2, 8*getUint16(d.main, structureCountOffset))
		d.bodyLength = getUint32(d.main, bodyLengthOffset)
		d.loadCharacterRuns()
		d.readPieces(d.getStructure(wordPieceTable), 2)
		d.readAuthorsAndVariables()
		d.readShapes()
	}
	for _, object := range storage.findChild("ObjectPool").listChildren() {
		r.addObject(object)
	}
}

// readWord6Text reads the text of Word 6.0 and 95, which have no table stream.
func (d *wordDocument) readWord6Text() {
	const languageOffset, unicodeFlag, macintoshCharset, pieceTableOffset = 6, 0x1000, 256, 0x160
	d.codePage = findLanguageCodePage(getUint16(d.main, languageOffset))
	if getUint16(d.main, 20) == macintoshCharset {
		d.codePage = 10000
	}
	d.bodyLength = getUint32(d.main, 52)
	start, end := getUint32(d.main, 24), getUint32(d.main, 28)
	width := 1
	if getUint16(d.main, 10)&unicodeFlag != 0 {
		width = 2
	}
	// Each font has a charset of its own, which is not read.
	if width == 1 && !isPlausiblyWestern(getRange(d.main, start, end-start)) {
		d.addFault(FaultUnknownCharset)
	}
	if tableBytes := getUint32(d.main, pieceTableOffset+4); tableBytes > 0 {
		d.readPieces(getRange(d.main, getUint32(d.main, pieceTableOffset), tableBytes), width)
	} else {
		d.readPiece(piece{length: (end - start) / width, offset: start, width: width})
	}
}

func (d *wordDocument) getStructure(index int) []byte {
	return getRange(d.table, getUint32(d.structures, 8*index), getUint32(d.structures, 8*index+4))
}

// readPieces reads the text that a Clx describes ([MS-DOC], section 2.4.1). width is that of a piece without a flag.
func (d *wordDocument) readPieces(pieceTable []byte, width int) {
	const propertiesTag, piecesTag, descriptorBytes, compressedFlag = 1, 2, 8, 1 << 30
	input := cursor{data: pieceTable}
	tag := input.readUint8()
	for ; tag == propertiesTag; tag = input.readUint8() {
		input.skipBytes(input.readUint16())
	}
	list := input.readBytes(input.readUint32())
	if tag != piecesTag || input.isTruncated {
		d.addFault(FaultDamaged)
		return
	}
	pieceCount := (len(list) - 4) / (4 + descriptorBytes)
	for index := 0; index < pieceCount && d.spend(descriptorBytes); index++ {
		next := piece{position: getUint32(list, 4*index), width: width}
		next.length = getUint32(list, 4*index+4) - next.position
		next.offset = getUint32(list, 4*(pieceCount+1)+descriptorBytes*index+2)
		if next.offset&compressedFlag != 0 {
			next.offset, next.width = (next.offset&(compressedFlag-1))/2, 1
		}
		d.readPiece(next)
	}
}

func (d *wordDocument) readPiece(remaining piece) {
	const highSurrogate, surrogateMask = 0xd800, 0xfc00
	text := getRange(d.main, remaining.offset, remaining.length*remaining.width)
	if len(text) != remaining.length*remaining.width {
		d.addFault(FaultDamaged)
	}
	for len(text) >= remaining.width {
		properties, runBytes := d.findCharacterRun(remaining.offset)
		length := max(1, min(len(text), runBytes, chunkBytes)/remaining.width)
		properties.style.IsAside = remaining.position >= d.bodyLength
		if !properties.style.IsAside {
			length = min(length, d.bodyLength-remaining.position)
		}
		codePage := d.codePage
		if remaining.width == 2 {
			codePage = codePageUTF16
			if getUint16(text, 2*length-2)&surrogateMask == highSurrogate {
				length++
			}
		}
		chunk := getRange(text, 0, length*remaining.width)
		if !d.spend(recordBytes + len(chunk)) {
			return
		}
		d.readCharacters(d.decodeCodePage(chunk, codePage), properties)
		text = text[len(chunk):]
		remaining.offset, remaining.position = remaining.offset+len(chunk), remaining.position+length
	}
}

// readCharacters writes text, in which the control characters are markup.
func (d *wordDocument) readCharacters(text string, properties characterProperties) {
	for text != "" && d.spend(recordBytes) {
		end := strings.IndexFunc(text, func(character rune) bool { return character < ' ' })
		if end < 0 {
			d.writeText(text, properties.style)
			return
		}
		d.writeText(text[:end], properties.style)
		d.readControlCharacter(text[end], properties)
		text = text[end+1:]
	}
}

// writeText keeps the code of a field, such as the target of a link, out of the body.
func (d *wordDocument) writeText(text string, style Style) {
	style.IsAside = style.IsAside || d.codeDepth > 0
	d.writeRun(text, style)
}

func (d *wordDocument) readControlCharacter(character byte, properties characterProperties) {
	switch character {
	case '\r':
		// A field code that lacks its end would move the rest of the body aside.
		clear(d.isInCode)
		d.codeDepth = 0
		d.writeText("\n", properties.style)
	case '\n', '\v', '\f', '\x0e':
		d.writeText("\n", properties.style)
	case '\t', wordCellEnd:
		d.writeText("\t", properties.style)
	case wordFixedHyphen:
		d.writeText("-", properties.style)
	case wordSoftHyphen:
	case wordFieldStart, wordFieldSeparator, wordFieldEnd:
		d.trackField(character, properties.style)
	case wordPicture:
		d.readInlineData(properties)
		d.writeText(OptionalBreak, properties.style)
	default:
		// It refers to a footnote, a comment or a shape.
		d.writeText(OptionalBreak, properties.style)
	}
}

func (d *wordDocument) trackField(character byte, style Style) {
	last := len(d.isInCode) - 1
	if character == wordFieldStart {
		if last < maxDepth {
			d.isInCode = append(d.isInCode, true)
			d.codeDepth++
		}
		return
	}
	if last < 0 {
		return
	}
	if d.isInCode[last] {
		d.writeText("\n", style)
		d.isInCode[last] = false
		d.codeDepth--
	}
	if character == wordFieldEnd {
		d.isInCode = d.isInCode[:last]
	}
}

// readInlineData reads the picture or the form field that a character stands for.
func (d *wordDocument) readInlineData(properties characterProperties) {
	const namedShapeMode, scaleUnit = 0x66, 1000
	block := getSuffix(d.data, properties.dataOffset)
	block = getRange(block, 0, getUint32(block, 0))
	content := cursor{data: getSuffix(block, getUint16(block, 4))}
	switch {
	case properties.isObject:
	case properties.isFieldData:
		d.readFormField(&content)
	default:
		width := float64(getUint16(block, 28)*getUint16(block, 32)) / (scaleUnit * twipsPerInch)
		height := float64(getUint16(block, 30)*getUint16(block, 34)) / (scaleUnit * twipsPerInch)
		if getUint16(block, 6) == namedShapeMode {
			content.skipBytes(content.readUint8())
		}
		// Word also writes a picture without content as the anchor of an inline shape.
		if hasPicture := d.readDrawing(content.data, 0); hasPicture || getUint16(block, 6) < 0x64 {
			d.sink.AddPicture(width * height)
		}
	}
}

// readFormField reads an FFData ([MS-DOC], section 2.9.78).
func (d *wordDocument) readFormField(input *cursor) {
	const version, textType, listType = 0xffffffff, 0, 2
	if input.readUint32() != version {
		return
	}
	fieldType := input.readUint16() & 0x3
	input.skipBytes(4)
	readString := func() string {
		defer input.skipBytes(2)
		text := input.readCountedUTF16()
		d.spend(len(text))
		return text
	}
	readString()
	if fieldType == textType {
		d.writeNote(readString())
	} else {
		input.skipBytes(2)
	}
	// The format, the help text, the status text and two macros.
	for index := range 5 {
		if text := readString(); index == 1 || index == 2 {
			d.writeNote(text)
		}
	}
	if fieldType == listType {
		d.readStringTable(input)
	}
}

// readStringTable reads an STTB of Unicode strings.
func (d *wordDocument) readStringTable(input *cursor) {
	const unicodeMark = 0xffff
	if input.readUint16() != unicodeMark {
		return
	}
	count, extraBytes := input.readUint16(), input.readUint16()
	for ; count > 0 && input.hasMore() && d.spend(recordBytes); count-- {
		if text := input.readCountedUTF16(); d.spend(len(text)) && text != placeholderAuthor {
			d.writeNote(text)
		}
		input.skipBytes(extraBytes)
	}
}

func (d *wordDocument) readAuthorsAndVariables() {
	d.readStringTable(&cursor{data: d.getStructure(wordRevisionAuthors)})
	variables := cursor{data: d.getStructure(wordVariables)}
	d.readStringTable(&variables)
	for _, input := range []cursor{variables, {data: d.getStructure(wordCommentAuthors)}} {
		for input.hasMore() && d.spend(recordBytes) {
			d.writeNote(input.readCountedUTF16())
		}
	}
}

// readShapes reads the floating shapes. Their text boxes are part of the pieces.
func (d *wordDocument) readShapes() {
	const anchorBytes = 26
	d.isPictureShape = map[int]bool{}
	// One byte precedes each container after the first.
	for input := (cursor{data: d.getStructure(wordDrawings)}); input.hasMore() && d.spend(recordBytes); input.skipBytes(1) {
		d.readDrawing(input.readBytes(recordHeaderBytes+getUint32(input.data, 4)), 0)
	}
	anchors := d.getStructure(wordShapeAnchors)
	anchorCount := (len(anchors) - 4) / (4 + anchorBytes)
	for anchor := range slices.Chunk(getSuffix(anchors, 4*(anchorCount+1)), anchorBytes) {
		getInches := func(offset int) float64 {
			return float64(int32(getUint32(anchor, offset+8))-int32(getUint32(anchor, offset))) / twipsPerInch
		}
		if d.isPictureShape[getUint32(anchor, 0)] {
			d.sink.AddPicture(getInches(4) * getInches(8))
		}
	}
}
