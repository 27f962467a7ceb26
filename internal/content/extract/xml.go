package extract

import (
	"archive/zip"
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"unicode/utf8"

	"golang.org/x/net/html"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	// maxTokenBytes bounds one tag, or one run of text between tags.
	maxTokenBytes = 4 << 20
	tokenBytes    = 4
)

// xmlHandler receives the tokens of a document. Names are in lower case and have no prefix. Arguments are valid only
// during the call.
type xmlHandler interface {
	startElement(element *xmlElement) error
	endElement(name []byte) error
	addText(text []byte) error
}

// xmlElement is a start tag.
type xmlElement struct {
	name       []byte
	attributes []xmlAttribute
}

type xmlAttribute struct{ name, value []byte }

// readTag sets e to the current token of tokenizer.
func (e *xmlElement) readTag(tokenizer *html.Tokenizer) error {
	const maxAttributeCount = 10_000
	name, hasMore := tokenizer.TagName()
	e.name = trimXMLPrefix(name)
	e.attributes = e.attributes[:0]
	for hasMore {
		if len(e.attributes) == maxAttributeCount {
			return partError{ReasonTooLarge}
		}
		var value []byte
		name, value, hasMore = tokenizer.TagAttr()
		e.attributes = append(e.attributes, xmlAttribute{trimXMLPrefix(name), value})
	}
	return nil
}

// getAttribute returns "" for a missing attribute.
func (e *xmlElement) getAttribute(name string) string {
	for _, attribute := range e.attributes {
		if string(attribute.name) == name {
			return string(attribute.value)
		}
	}
	return ""
}

func trimXMLPrefix(name []byte) []byte { return name[bytes.IndexByte(name, ':')+1:] }

// scanXML passes the tokens of a document to handler.
func (x *extraction) scanXML(reader io.Reader, handler xmlHandler) error {
	scanner, _ := scannerPool.Get().(*plainScanner)
	scanner.reader = reader
	defer func() {
		scanner.reader, scanner.unread, scanner.err = nil, nil, nil
		scannerPool.Put(scanner)
	}()
	depth, err := x.scanPlainTokens(scanner, handler)
	if err != nil {
		return err
	}
	return x.scanAnyTokens(scanner, handler, depth)
}

// scanAnyTokens continues a document at depth. It uses the HTML tokenizer, which takes 60% of the time of
// encoding/xml (journal/decisions/text-extraction.md), reads past a syntax error, and expands
// no entity that the document defines.
func (x *extraction) scanAnyTokens(reader io.Reader, handler xmlHandler, depth int) error {
	var element xmlElement
	tokenizer := html.NewTokenizer(reader)
	tokenizer.AllowCDATA(true)
	tokenizer.SetMaxBuf(maxTokenBytes)
	for {
		var err error
		// A token costs more than its bytes. The next read reports the limit.
		x.remainingDecodedBytes -= tokenBytes
		switch tokenType := tokenizer.Next(); tokenType {
		case html.ErrorToken:
			return classifyXMLEnd(tokenizer.Err(), depth)
		case html.TextToken:
			err = handler.addText(tokenizer.Text())
		case html.CommentToken, html.DoctypeToken:
			// The tokenizer also reports a processing instruction and the definition of an entity as a comment.
			if !bytes.HasPrefix(tokenizer.Raw(), []byte("<?")) {
				err = x.writeNote(string(tokenizer.Text()))
			}
		case html.StartTagToken, html.SelfClosingTagToken:
			tokenizer.NextIsNotRawText()
			err = cmp.Or(element.readTag(tokenizer), handler.startElement(&element))
			if err == nil && tokenType == html.SelfClosingTagToken {
				err = handler.endElement(element.name)
			} else {
				depth++
			}
		case html.EndTagToken:
			name, _ := tokenizer.TagName()
			depth--
			err = handler.endElement(trimXMLPrefix(name))
		}
		if err != nil {
			return err
		}
	}
}

// errUnbalanced means that a document may have been cut.
var errUnbalanced = fmt.Errorf("start and end tags differ in number: %w", partError{ReasonDamaged})

func classifyXMLEnd(err error, depth int) error {
	switch {
	case errors.Is(err, html.ErrBufferExceeded):
		return partError{ReasonTooLarge}
	case !errors.Is(err, io.EOF):
		return err
	case depth != 0:
		return errUnbalanced
	default:
		return nil
	}
}

// decodeByteOrderMark converts a document to UTF-8 if it starts with such a mark.
func decodeByteOrderMark(reader io.Reader) io.Reader {
	const minBufferBytes = 16
	// A read of more bytes bypasses the buffer.
	buffered := bufio.NewReaderSize(reader, minBufferBytes)
	switch first, err := buffered.Peek(1); {
	case err != nil:
		return &plainScanner{err: err}
	case first[0] < utf8.RuneSelf:
		return buffered
	default:
		return transform.NewReader(buffered, unicode.BOMOverride(encoding.Nop.NewDecoder()))
	}
}

// scanEntry scans one part of a package, if it exists. A fault in it leaves the other parts readable.
func (x *extraction) scanEntry(entry *zip.File, handler xmlHandler) error {
	if entry == nil {
		return nil
	}
	bufferBytes := int(min(entry.UncompressedSize64, maxTokenBytes))
	if err := x.reserve(bufferBytes); err != nil {
		return err
	}
	defer x.release(bufferBytes)
	handler = x.readPropertyDates(entry.Name, handler)
	reader, err := openEntry(entry)
	if err == nil {
		defer reader.Close()
		err = x.scanXML(decodeByteOrderMark(boundedReader{x, reader}), handler)
	}
	// Excel leaves <br> open in these drawings.
	if errors.Is(err, errUnbalanced) && getExtension(entry.Name) == ".vml" {
		return nil
	}
	return cmp.Or(x.recordFailure(err), x.recordFailure(x.writeSeparator(&x.part.body, "\n")))
}
