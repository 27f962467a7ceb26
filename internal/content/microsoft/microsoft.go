// Package microsoft returns the text of the formats of Microsoft Office that are not XML: DOC, XLS, PPT, RTF, MSG and
// TNEF (winmail.dat).
//
// mscfb opens the compound files. This package reads the streams inside them. Names in square brackets refer to
// Microsoft's open specifications. journal/decisions/binary-office-formats.md compares the alternatives.
package microsoft

import (
	"strings"
	"time"

	"golang.org/x/text/encoding"

	"github.com/fedsearch/fedsearch/internal/content/email"
)

// OptionalBreak stands in a text where a word may end. It is a Unicode noncharacter.
const OptionalBreak = "\uffff"

const (
	// chunkBytes bounds the input that is decoded at once.
	chunkBytes = 16 << 10
	// recordBytes is the work of handling one record or token, in the unit of Sink.Spend.
	recordBytes = 4
	// maxDepth bounds the nesting of records.
	maxDepth     = 64
	twipsPerInch = 1440
)

// Fault is why some text of a file was not read.
type Fault string

// The faults.
const (
	FaultDamaged        Fault = "damaged"
	FaultEncrypted      Fault = "encrypted"
	FaultNoResult       Fault = "formula without result"
	FaultStoredOutside  Fault = "stored elsewhere"
	FaultTooDeep        Fault = "nested too deeply"
	FaultTooManyParts   Fault = "too many parts"
	FaultUnknownCharset Fault = "unknown charset"
	FaultUnsupported    Fault = "unsupported format"
)

// Style holds the properties of a run of text that decide which words and phrases it forms.
type Style struct {
	// IsAside is true for running text outside the body, such as a footnote.
	IsAside bool
	// IsDeleted and IsInserted mark a tracked change.
	IsDeleted, IsInserted bool
	// A word may end between two runs that differ in any of the remaining fields.
	IsHidden       bool
	Baseline       int
	CharacterStyle int
}

// Sink receives the content of one file, and bounds the work on it. Its first error ends the reading of that file.
type Sink interface {
	// WriteRun receives running text, which may contain OptionalBreak.
	WriteRun(text string, style Style) error
	// WriteNote receives a value that belongs to no phrase, such as the target of a link.
	WriteNote(text string) error
	// AddFile receives an embedded or attached file.
	AddFile(name string, content []byte) error
	// AddPart calls read with the Sink of an embedded object or message.
	AddPart(name string, read func(Sink) error) error
	// AddMessage receives the header and the bodies of a message, and then calls readAttachments.
	AddMessage(message *email.Part, readAttachments func() error) error
	// AddPicture receives the displayed area of a picture in square inches, or 0 if that is unknown.
	AddPicture(area float64)
	AddDate(date time.Time)
	// AddItemDates follows AddMessage, and receives when an appointment or a task first takes place.
	AddItemDates(dates []time.Time, isRecurring bool)
	AddFault(fault Fault)
	NewWorkbook() Workbook
	// Inflate returns the content of a zlib stream, or as much of it as can be read.
	Inflate(compressed []byte, expectedBytes int) ([]byte, error)
	// Spend is called before byteCount bytes are parsed, or for work that takes as long.
	Spend(byteCount int) error
	// Reserve is called before byteCount bytes are allocated. They are free when the file has been read.
	Reserve(byteCount int) error
}

// Workbook turns the values of cells into text.
type Workbook interface {
	Use1904Epoch()
	AddNumberFormat(formatID int, code string) error
	// AddCellStyle defines the cell style with the next index.
	AddCellStyle(formatID int) error
	// WriteNumber and WriteText write the value of a cell to the body.
	WriteNumber(value float64, styleIndex int) error
	WriteText(text string, styleIndex int) error
	WritePageHeader(code string) error
}

// reader reads one file. After an error of the sink, its methods do nothing and return zero values.
type reader struct {
	sink               Sink
	err                error
	encodingByCodePage map[int]encoding.Encoding
	// shapeID is that of the last shape. isPictureShape, unless nil, collects those that have a picture.
	shapeID        int
	isPictureShape map[int]bool
}

// runReader calls read with a reader for sink, and returns the first error of sink.
func runReader(sink Sink, read func(*reader)) error {
	r := &reader{sink: sink}
	read(r)
	// It ends a tracked change that is still open.
	r.writeRun("\n", Style{})
	return r.err
}

// callSink calls function unless an earlier call has failed, and reports whether all calls have succeeded.
func (r *reader) callSink(function func() error) bool {
	if r.err == nil {
		r.err = function()
	}
	return r.err == nil
}

func (r *reader) spend(byteCount int) bool {
	return r.callSink(func() error { return r.sink.Spend(byteCount) })
}

func (r *reader) reserve(byteCount int) bool {
	return r.callSink(func() error { return r.sink.Reserve(byteCount) })
}

func (r *reader) writeRun(text string, style Style) {
	if text != "" {
		r.callSink(func() error { return r.sink.WriteRun(text, style) })
	}
}

// writeNote writes text up to its first zero character.
func (r *reader) writeNote(text string) {
	if text = trimAtZero(text); text != "" && r.spend(len(text)) {
		r.callSink(func() error { return r.sink.WriteNote(text) })
	}
}

func (r *reader) addFile(name string, content []byte) {
	r.callSink(func() error { return r.sink.AddFile(name, content) })
}

func (r *reader) addPart(name string, read func(*reader)) {
	r.callSink(func() error { return r.sink.AddPart(name, func(sink Sink) error { return runReader(sink, read) }) })
}

func (r *reader) addFault(fault Fault) {
	if r.err == nil {
		r.sink.AddFault(fault)
	}
}

// addUnreadPart lists the part called name as unsearchable.
func (r *reader) addUnreadPart(name string, fault Fault) {
	r.addPart(name, func(part *reader) { part.addFault(fault) })
}

// checkComplete reports damage if input ended before a value did.
func (r *reader) checkComplete(input *cursor) {
	if input.isTruncated {
		r.addFault(FaultDamaged)
	}
}

func trimAtZero(text string) string {
	text, _, _ = strings.Cut(text, "\x00")
	return text
}
