package extract

import (
	"bytes"
	"cmp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/fedsearch/fedsearch/internal/base/reading"
	"github.com/fedsearch/fedsearch/internal/content/email"
)

// inlineElements holds the names that common vocabularies give to a formatted part of a paragraph.
var inlineElements = newNameSet("a b big c em emphasis font hi i r run s small span strong sub sup t text tspan u")

// valueWidths holds the lengths at which ISO 20022 and SAP cut a text, even inside a word, and repeat its element for the rest.
// The element Ustrd of a bank statement is also cut at other lengths.
var valueWidths = []int{27, 35, 70, 132, 140}

// readXML reads an XML file. Word and LibreOffice can save a whole document as one.
func (x *extraction) readXML(document string) error {
	if err := x.reserve(min(len(document), maxTokenBytes)); err != nil {
		return err
	}
	var handler xmlHandler = &genericHandler{x: x}
	switch prefix := document[:min(len(document), email.SniffBytes)]; {
	case getWordRootPattern().MatchString(prefix):
		handler = &officeHandler{markupHandler: markupHandler{x: x, rules: officeRules}}
	case getExcelRootPattern().MatchString(prefix):
		handler = newExcelXMLHandler(x)
	case strings.Contains(prefix, "<office:document"):
		handler = x.readChartLabels(newOpenDocumentHandler(x, map[string]bool{}))
	}
	return x.scanXML(strings.NewReader(document), handler)
}

var getWordRootPattern = compileLazily(`^\s*(<[?!][^>]*>\s*)*<(w:|pkg:package|[^>]*/(wordml|wordprocessingml/))`)

// genericHandler reads a document of an unknown vocabulary. Each value is a line. Text that a tag interrupts, as in
// kick<b>back</b>, is searchable both as one word and as two.
type genericHandler struct {
	x *extraction
	// isAfterText is true if no element has started since the last text. hasValueEnded is true if an element around
	// that text has ended, other than an inline one.
	isAfterText, hasValueEnded bool
	// cutElement is the name of the element that has just ended, if its text may continue in the next one of that name.
	cutElement string
	// textEnd is the offset after the last text, and textLength the number of its characters.
	textEnd, textLength int
	continuesText       bool
}

func (h *genericHandler) startElement(element *xmlElement) error {
	h.continuesText = h.cutElement != "" && h.cutElement == string(element.name)
	h.isAfterText, h.cutElement = false, ""
	if h.hasValueEnded {
		if err := h.x.writeSeparator(&h.x.part.body, "\n"); err != nil {
			return err
		}
	}
	for _, attribute := range element.attributes {
		if err := h.x.writeEncodedNote(string(attribute.value)); err != nil {
			return err
		}
	}
	return h.x.spend(0)
}

func (h *genericHandler) endElement(name []byte) error {
	h.cutElement = ""
	if h.isAfterText && !h.hasValueEnded && (slices.Contains(valueWidths, h.textLength) || string(name) == "ustrd") {
		h.cutElement = string(name)
	}
	if !inlineElements[string(name)] && h.isAfterText {
		h.hasValueEnded = true
	}
	return nil
}

func (h *genericHandler) addText(text []byte) error {
	body := &h.x.part.body
	if len(bytes.TrimSpace(text)) == 0 {
		return h.x.writeSeparator(body, "\n")
	}
	h.isAfterText = true
	h.hasValueEnded = false
	value := string(text)
	join := reading.Alternative{Start: h.textEnd, End: body.byteCount}
	err := cmp.Or(h.x.writeOptionalBreak(body), h.x.write(body, value))
	if err == nil && h.continuesText && join.Start < join.End {
		err = h.x.addAlternative(body, join)
	}
	h.textEnd, h.textLength, h.continuesText = body.byteCount, utf8.RuneCount(text), false
	return cmp.Or(err, h.x.readEncodedText(value))
}

// writeEncodedNote is writeNote for a value of unknown meaning, which may be encoded.
func (x *extraction) writeEncodedNote(value string) error {
	return cmp.Or(x.writeNote(value), x.readEncodedText(value))
}

// addCharsetWords adds the words that document, the source of the open part, has in another charset to each place where the part
// has their first reading.
func (x *extraction) addCharsetWords(document reading.Text) error {
	if len(document.Alternatives) == 0 {
		return nil
	}
	othersByWord := map[string][]string{}
	for _, alternative := range document.Alternatives {
		words := strings.FieldsFunc(document.Value[alternative.Start:alternative.End], isASCIISeparator)
		others := strings.FieldsFunc(alternative.Text, isASCIISeparator)
		for index := range min(len(words), len(others)) {
			if word := words[index]; word != others[index] && !slices.Contains(othersByWord[word], others[index]) {
				othersByWord[word] = append(othersByWord[word], others[index])
			}
		}
	}
	for _, buffer := range []*textBuffer{&x.part.body, &x.part.notes, &x.part.values} {
		buffer.flushTail()
		buffer.chunks = slices.DeleteFunc([]string{strings.Join(buffer.chunks, "")}, func(text string) bool { return text == "" })
		text, end := strings.Join(buffer.chunks, ""), 0
		for word := range strings.FieldsFuncSeq(text, isASCIISeparator) {
			end += strings.Index(text[end:], word) + len(word)
			for _, other := range othersByWord[word] {
				if err := x.addAlternative(buffer, reading.Alternative{Start: end - len(word), End: end, Text: other}); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func isASCIISeparator(character rune) bool {
	return character < utf8.RuneSelf && !unicode.IsLetter(character)
}
