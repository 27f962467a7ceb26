package extract

import (
	"bytes"
	"cmp"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/klauspost/compress/zlib"

	"github.com/fedsearch/fedsearch/internal/base/reading"
	"github.com/fedsearch/fedsearch/internal/content/email"
	"github.com/fedsearch/fedsearch/internal/content/microsoft"
)

// newMicrosoftReader returns the fileReader of a format of package microsoft.
func newMicrosoftReader(read func([]byte, microsoft.Sink) error) fileReader {
	return func(x *extraction, file File) error {
		return x.runMicrosoftSink(func(sink microsoft.Sink) error { return read(file.Content, sink) })
	}
}

// runMicrosoftSink calls read with a sink for the open part.
func (x *extraction) runMicrosoftSink(read func(microsoft.Sink) error) error {
	sink := &microsoftSink{x: x}
	err := read(sink)
	if sink.hasScan || (sink.hasPicture && !x.part.body.hasText) {
		x.addReason(ReasonScanned)
	} else if sink.hasPicture {
		x.addReason(ReasonPicture)
	}
	return err
}

// microsoftSink adds the content of a file to the open part.
type microsoftSink struct {
	x         *extraction
	revisions revisionWriter
	// previous is the style of the last run, and previousBody that of the last run in the body.
	previous, previousBody microsoft.Style
	// isAfterInitial is true if the last line of the body is one capital letter, which may be a drop cap.
	isAfterInitial      bool
	hasPicture, hasScan bool
}

func (s *microsoftSink) WriteNote(text string) error    { return s.x.writeNote(text) }
func (s *microsoftSink) AddDate(date time.Time)         { s.x.addDate(date) }
func (s *microsoftSink) AddFault(fault microsoft.Fault) { s.x.addReason(Reason(fault)) }
func (s *microsoftSink) Spend(byteCount int) error      { return s.x.spend(byteCount) }
func (s *microsoftSink) Reserve(byteCount int) error    { return s.x.reserve(byteCount) }

func (s *microsoftSink) AddPicture(area float64) {
	s.hasPicture, s.hasScan = true, s.hasScan || area >= minScanArea
}

func (s *microsoftSink) AddFile(name string, content []byte) error {
	if s.x.extractor.document.takeFile(s.x.part.name, name, content) {
		return nil
	}
	return s.x.addPart(s.x.part.name+"/"+name, func() error { return s.x.readFile(File{Name: name, Content: content}) })
}

func (s *microsoftSink) AddPart(name string, read func(microsoft.Sink) error) error {
	return s.x.addPart(s.x.part.name+"/"+name, func() error { return s.x.runMicrosoftSink(read) })
}

func (s *microsoftSink) AddMessage(message *email.Part, readAttachments func() error) error {
	defer s.x.setMessageDate(len(s.x.result.Dates), s.x.result.MissingDateReason, message)
	if err := s.x.recordFailure(s.x.readParsedMessage(message)); err != nil {
		return err
	}
	return readAttachments()
}

func (s *microsoftSink) Inflate(compressed []byte, expectedBytes int) ([]byte, error) {
	if err := cmp.Or(s.x.spend(decompressorBytes/32), s.x.reserve(decompressorBytes)); err != nil {
		return nil, err
	}
	defer s.x.release(decompressorBytes)
	reader, err := zlib.NewReader(bytes.NewReader(compressed))
	if err != nil {
		s.x.addReason(ReasonDamaged)
		return nil, nil
	}
	content, err := s.x.readAll(reader, min(expectedBytes, MaxFileBytes))
	// PowerPoint leaves out the end of the stream.
	if len(content) == expectedBytes {
		return content, nil
	}
	return content, s.x.recordFailure(err)
}

func (s *microsoftSink) WriteRun(text string, style microsoft.Style) error {
	x := s.x
	previous := s.previous
	s.previous = style
	if err := s.trackChange(previous, style); err != nil {
		return err
	}
	if !style.IsAside && !style.IsDeleted {
		return s.writeBody(text, style)
	}
	// Deletions follow each other in the notes, and are one word only if no other text lies between them.
	if style.IsAside != previous.IsAside || (!style.IsAside && !previous.IsDeleted) {
		if err := x.writeSeparator(&x.part.notes, "\n"); err != nil {
			return err
		}
	} else if mayEndWord(previous, style) {
		x.part.notes.hasOptionalBreak = true
	}
	if !style.IsAside {
		if err := s.revisions.addDeletedText(x, []byte(strings.ReplaceAll(text, breakMarker, ""))); err != nil {
			return err
		}
	}
	return x.write(&x.part.notes, text)
}

func mayEndWord(previous, next microsoft.Style) bool {
	return previous.IsHidden != next.IsHidden || previous.Baseline != next.Baseline ||
		previous.CharacterStyle != next.CharacterStyle
}

// trackChange starts or ends a tracked change between two runs.
func (s *microsoftSink) trackChange(previous, next microsoft.Style) (err error) {
	if previous.IsDeleted == next.IsDeleted && previous.IsInserted == next.IsInserted {
		return nil
	}
	if previous.IsDeleted || previous.IsInserted {
		err = s.revisions.endChange(s.x)
	}
	s.revisions.startChange(s.x)
	return err
}

func (s *microsoftSink) writeBody(text string, style microsoft.Style) error {
	x, body := s.x, &s.x.part.body
	body.hasOptionalBreak = body.hasOptionalBreak || mayEndWord(s.previousBody, style)
	s.previousBody = style
	isAtLineStart, isAfterInitial := body.byteCount == 0 || body.lastByte == '\n', s.isAfterInitial
	first, firstBytes := utf8.DecodeRuneInString(text)
	s.isAfterInitial = isAtLineStart && unicode.IsUpper(first) && firstBytes == len(text)
	if text == "\n" && isAfterInitial {
		if err := x.addAlternative(body, reading.Alternative{Start: body.byteCount, End: body.byteCount + 1}); err != nil {
			return err
		}
	}
	if text == "\n" || text == "\t" {
		return cmp.Or(s.revisions.endParagraph(x), x.writeSeparator(body, text))
	}
	return x.write(body, text)
}

func (s *microsoftSink) NewWorkbook() microsoft.Workbook { return binaryWorkbook{newWorkbook(s.x)} }

// binaryWorkbook formats the cells of an XLS file like those of an XLSX file.
type binaryWorkbook struct{ *workbook }

func (b binaryWorkbook) Use1904Epoch() { b.is1904 = true }

func (b binaryWorkbook) AddNumberFormat(formatID int, code string) error {
	return b.addNumberFormat(formatID, code)
}

func (b binaryWorkbook) AddCellStyle(formatID int) error {
	b.addCellStyle(formatID)
	return b.x.reserve(2 * styleBytes)
}

func (b binaryWorkbook) WriteNumber(value float64, styleIndex int) error {
	return b.x.writeNumberCell(strconv.FormatFloat(value, 'g', 15, 64), b.getFormat(styleIndex), b.is1904)
}

func (b binaryWorkbook) WriteText(text string, styleIndex int) error {
	return b.x.writeTextCell(text, b.getFormat(styleIndex))
}

func (b binaryWorkbook) WritePageHeader(code string) error {
	return cmp.Or(b.x.spend(16*len(code)), b.x.writeNote(getHeaderCodePattern().ReplaceAllString(code, " ")))
}
