// Package pdf returns the text of a PDF file.
//
// pdfcpu parses, repairs and decrypts the file's objects. This package interprets the text operators of the pages,
// which pdfcpu does not do. Section numbers refer to ISO 32000-1. journal/decisions/text-extraction.md compares the alternatives.
package pdf

import (
	"bytes"
	"context"
	"errors"

	"github.com/pdfcpu/pdfcpu/pkg/filter"
	"github.com/pdfcpu/pdfcpu/pkg/pdfcpu"
	"github.com/pdfcpu/pdfcpu/pkg/pdfcpu/model"
	"github.com/pdfcpu/pdfcpu/pkg/pdfcpu/types"

	"github.com/fedsearch/fedsearch/internal/base/reading"
)

const (
	maxStreamBytes = 32 << 20
	maxObjectCount = 300_000
	// maxDepth bounds the nesting of page trees, fields and forms.
	maxDepth = 64
	// objectBytes is the work of parsing an object of average size, in the unit of Sink.Spend.
	objectBytes = 1 << 10
)

// The memory that pdfcpu retains for the objects outside object streams, besides what is charged as work.
const (
	// readBufferBytes is the buffer that an object is read into. Its names and strings are slices of that buffer.
	readBufferBytes = 1 << 10
	// dictionaryBytes is a map with one group of slots. nameBytes is a further slot or a boxed name, and referenceBytes
	// a boxed reference in an array.
	dictionaryBytes, nameBytes, referenceBytes = 336, 16, 32
)

// Fault is why some text of a file was not read.
type Fault string

// The faults.
const (
	FaultAudio     Fault = "audio"
	FaultDamaged   Fault = "damaged"
	FaultEncrypted Fault = "encrypted"
	FaultPicture   Fault = "picture"
	FaultScanned   Fault = "scanned"
	FaultTooLarge  Fault = "too large"
	FaultUnmapped  Fault = "font without Unicode mapping"
)

// Sink receives the content of a file, and bounds the work on it. Its first error ends Read.
type Sink interface {
	WriteText(text string) error
	// AddAlternative receives another reading of a range of all that WriteText receives, before or after this call.
	AddAlternative(alternative reading.Alternative) error
	// WriteNote receives text outside the pages' own, such as a comment or the value of a form field.
	WriteNote(text string) error
	// AddFile receives an embedded file.
	AddFile(name string, content []byte) error
	// AddMetadata receives the XMP packet of the document, which is XML.
	AddMetadata(packet []byte) error
	AddFault(fault Fault)
	// Spend is called before byteCount bytes are parsed, or for work that takes as long.
	Spend(byteCount int) error
	// Reserve is called before byteCount bytes are allocated. What Read has not released is free when it returns.
	Reserve(byteCount int) error
	Release(byteCount int)
}

// ScanSink is a Sink that may recognize the text of scanned pages.
type ScanSink interface {
	// DeferScannedPage reports whether the sink takes over the page, which count from 1. It is then no fault.
	DeferScannedPage(pageNumber int) bool
}

// reader holds one open file. After an error of the sink, its methods do nothing and return zero values.
type reader struct {
	ctx   context.Context
	sink  Sink
	err   error
	table *model.XRefTable

	fonts map[identity]*font
	// forms holds decoded form XObjects, which pages share.
	forms   map[identity][]byte
	visited map[identity]bool
	// objectStreamBytes holds what was charged for each object stream.
	objectStreamBytes map[int]int
	layout            layout
	// hasPicture is true if a page may show text as an image or as outlines, and hasScan if that may be most of its text.
	hasPicture, hasScan bool
	pageCount           int
}

// Read writes the text of a file to sink. It returns only an error of ctx or of sink.
func Read(ctx context.Context, content []byte, sink Sink) error {
	r := &reader{ctx: ctx, sink: sink, fonts: map[identity]*font{}, forms: map[identity][]byte{}, visited: map[identity]bool{},
		objectStreamBytes: map[int]int{}}
	r.layout.reader, r.layout.layoutBuffers = r, layoutBufferPool.Get().(*layoutBuffers)
	defer r.layout.releaseBuffers()
	if !r.open(content) {
		return r.err
	}
	catalog := r.getDictionary(*r.table.Root)
	if r.readPages(r.getDictionary(catalog["Pages"]), types.Dict{}, 0) == 0 {
		r.addFault(FaultDamaged)
	}
	for _, loaded := range r.fonts {
		if !loaded.isStandard() && !loaded.legibility.isLegible() {
			r.addFault(FaultUnmapped)
		}
	}
	if r.hasPicture && !r.hasScan {
		r.addFault(FaultPicture)
	}
	r.readNotes(catalog)
	return r.err
}

func (r *reader) open(content []byte) bool {
	// The library copies each stream, and parses each object outside the object streams.
	objectCount := bytes.Count(content, []byte("endobj"))
	if objectCount > maxObjectCount {
		r.addFault(FaultTooLarge)
		return false
	}
	if !r.spend(len(content)+objectCount*objectBytes/2) || !r.reserve(len(content)+estimateObjectMemory(content)) {
		return false
	}
	configuration := model.NewStatelessConfiguration()
	limits := &configuration.Limits
	limits.MaxObjectBytes = 4 << 20
	limits.MaxStreamBytes = int64(len(content))
	limits.MaxDecodeBytes = 8 << 20
	limits.MaxXRefEntries = maxObjectCount
	limits.MaxObjectStreamCount = 1 << 16
	limits.MaxObjectStreamFirst = 1 << 20
	document, err := pdfcpu.Read(r.ctx, bytes.NewReader(content), configuration)
	switch {
	case r.ctx.Err() != nil:
		r.err = r.ctx.Err()
	case errors.Is(err, pdfcpu.ErrWrongPassword), errors.Is(err, pdfcpu.ErrUnsupportedEncryptionFeature):
		r.addFault(FaultEncrypted)
	case errors.Is(err, filter.ErrDecodeLimitExceeded):
		r.addFault(FaultTooLarge)
	case err != nil || document.Root == nil:
		r.addFault(FaultDamaged)
	default:
		r.table = document.XRefTable
		return r.charge(len(r.table.Table) * objectBytes / 4)
	}
	return false
}

// estimateObjectMemory returns the heap that the parsed objects of content take, without the data of streams.
func estimateObjectMemory(content []byte) (byteCount int) {
	for object := range bytes.SplitSeq(content, []byte("endobj")) {
		if bytes.HasSuffix(bytes.TrimSpace(object), []byte("endstream")) {
			object, _, _ = bytes.Cut(object, []byte("stream"))
			byteCount += dictionaryBytes
		}
		byteCount += readBufferBytes + dictionaryBytes*bytes.Count(object, []byte("<<")) +
			nameBytes*bytes.Count(object, []byte("/")) + referenceBytes*bytes.Count(object, []byte(" R"))
		if len(object) > readBufferBytes {
			// The buffer doubles, and a long object is a large map or an array of boxed numbers.
			byteCount += 8 * len(object)
		}
	}
	return byteCount
}

func (r *reader) addFault(fault Fault) {
	if r.err == nil {
		r.sink.AddFault(fault)
	}
}

// spend and charge report whether reading may continue. charge also reserves the bytes until the file ends.
func (r *reader) spend(byteCount int) bool {
	if r.err == nil {
		r.err = r.sink.Spend(byteCount)
	}
	return r.err == nil
}

func (r *reader) charge(byteCount int) bool { return r.spend(byteCount) && r.reserve(byteCount) }

func (r *reader) reserve(byteCount int) bool {
	if r.err == nil {
		r.err = r.sink.Reserve(byteCount)
	}
	return r.err == nil
}

func (r *reader) writeNote(text string) {
	if r.err == nil {
		r.err = r.sink.WriteNote(text)
	}
}

// readPages returns the number of pages below node.
func (r *reader) readPages(node, inherited types.Dict, depth int) (pageCount int) {
	if !r.visit(node) || depth > maxDepth {
		r.addFault(FaultDamaged)
		return 0
	}
	attributes := types.Dict{}
	for _, key := range []string{"Resources", "MediaBox", "CropBox"} {
		attributes[key] = node[key]
		if node[key] == nil {
			attributes[key] = inherited[key]
		}
	}
	if node["Kids"] == nil {
		r.pageCount++
		r.readPage(node, attributes)
		return 1
	}
	for _, child := range r.getArray(node["Kids"]) {
		pageCount += r.readPages(r.getDictionary(child), attributes, depth+1)
	}
	return pageCount
}

func (r *reader) readPage(page, attributes types.Dict) {
	streams := r.getArray(page["Contents"])
	if streams == nil && page["Contents"] != nil {
		streams = types.Array{page["Contents"]}
	}
	// The streams of a page are one sequence of tokens, so an operator may follow its operands in the next stream.
	p := newInterpreter(r, r.getDictionary(attributes["Resources"]))
	box := r.getNumbers(attributes["CropBox"])
	if box == nil {
		box = r.getNumbers(attributes["MediaBox"])
	}
	p.images = newCoverage(box)
	for _, stream := range streams {
		content := r.decodeStream(stream)
		p.run(content)
		r.sink.Release(len(content))
	}
	r.layout.endText(true)
	for _, annotation := range r.getArray(page["Annots"]) {
		p.runAppearance(r.getDictionary(annotation))
	}
	if p.isScanned() {
		if scans, canRecognize := r.sink.(ScanSink); canRecognize && scans.DeferScannedPage(r.pageCount) {
			return
		}
		r.hasScan = true
		r.addFault(FaultScanned)
	}
	r.hasPicture = r.hasPicture || p.images.hasImage || p.curveCount >= minOutlineCurveCount
}
