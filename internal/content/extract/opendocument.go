package extract

import (
	"archive/zip"
	"cmp"
	"io"
	"path"
	"slices"
	"strconv"
	"strings"
)

var openDocumentRules = vocabulary{
	"p": lineRule, "h": lineRule, "line-break": blockRule, "s": {separator: " "}, "tab": {separator: "\t"},
	"note": noteRule, "annotation": noteRule, "tracked-changes": noteRule, "frame": noteRule, "ruby-text": noteLineRule,
	"title": noteLineRule, "desc": noteLineRule, "creator": noteLineRule, "initial-creator": noteLineRule,
	"subject": noteLineRule, "description": noteLineRule, "keyword": noteLineRule,
	"binary-data": {isEncoded: true}, "note-citation": {isNote: true, separator: "\n"},
}.
	addRule(newAttributeRule("name"), "table named-range").
	addRule(newAttributeRule("name value display-text"), "label list-item option user-field-decl data-pilot-member text textarea hidden").
	addRule(newAttributeRule("value"), "param listbox combobox formatted-text radio checkbox").
	addRule(newAttributeRule("string-value-if-true string-value-if-false"), "conditional-text").
	addRule(newAttributeRule("href"), "a").
	addRule(newAttributeRule("regression-name regression-x-name regression-y-name"), "chart-properties").
	addRule(newAttributeRule("condition"), "content-validation").
	addRule(elementRule{hasText: true, isNote: true, separator: "\n", attributes: newNameSet("name")}, "user-defined").
	addRule(elementRule{isSetting: true}, "config-item generator date creation-date print-date editing-cycles editing-duration language")

// getTextlessEntryPattern matches the files of a package that hold only settings, fonts or a preview.
var getTextlessEntryPattern = compileLazily(
	`^(META-INF|Thumbnails|Fonts|ObjectReplacements)/|(^|/)(Configurations2/|(mimetype|settings\.xml|manifest\.rdf|layout-cache)$)|^Pictures/TablePreview`)

// readOpenDocument reads a text document, spreadsheet, presentation or drawing, with the objects embedded in it.
func (x *extraction) readOpenDocument(entries []*zip.File) error {
	var manifest manifestHandler
	if err := x.scanEntry(findEntry(entries, "META-INF/manifest.xml"), &manifest); err != nil {
		return err
	}
	if manifest.isEncrypted {
		return partError{ReasonEncrypted}
	}
	slices.SortStableFunc(entries, func(a, b *zip.File) int { return len(a.Name) - len(b.Name) })
	var media []*zip.File
	hasText := false
	isBoundaryStyle := map[string]bool{}
	for _, entry := range entries {
		var err error
		switch base := path.Base(entry.Name); {
		case base == "content.xml" || base == "styles.xml" || base == "meta.xml":
			handler := newOpenDocumentHandler(x, isBoundaryStyle)
			err = x.scanEntry(entry, x.readChartLabels(handler))
			hasText = hasText || (base == "content.xml" && handler.hasText)
		case getTextlessEntryPattern().MatchString(entry.Name):
		case strings.HasPrefix(entry.Name, "Pictures/") || ClassifyName(base) != "":
			media = append(media, entry)
		default:
			err = x.addPackageFile(entry)
		}
		if err != nil {
			return err
		}
	}
	return x.addPackageMedia(media, nil, hasText)
}

// addPackageFile adds a file that is embedded in a document.
func (x *extraction) addPackageFile(entry *zip.File) error {
	if isFinderFile(entry.Name) {
		return nil
	}
	return x.addChild(path.Base(x.decodeEntryName(entry)), entry.UncompressedSize64, func() (io.Reader, error) { return openEntry(entry) })
}

type manifestHandler struct {
	markupHandler
	isEncrypted bool
}

func (h *manifestHandler) startElement(element *xmlElement) error {
	h.isEncrypted = h.isEncrypted || string(element.name) == "encryption-data"
	return nil
}

// propertyFields holds the elements that are document properties in the metadata, and fields that show one in a paragraph.
var propertyFields = newNameSet("title subject description creator initial-creator user-defined")

// openDocumentHandler reads a part of an OpenDocument file.
type openDocumentHandler struct {
	markupHandler
	// isBoundaryStyle holds the styles of superscripts, subscripts and hidden text, whose edges may end a word.
	isBoundaryStyle map[string]bool
	styleName       string
	// spanDepth counts the open spans, and boundaryDepth is that of the outermost one with a boundary style, or 0.
	spanDepth, boundaryDepth int
	// frameArea is the size of the last frame, in square inches.
	frameArea float64
	// isInField is true inside one of propertyFields. isAtShapeStart is true after the start tag of a shape, whose title is no field.
	isInField, isAtShapeStart bool
	cell                      openDocumentCell
	changes                   changeIndex
	revisions                 revisionWriter
}

var getDefaultPageNamePattern = compileLazily(`^page\d+$`)

func newOpenDocumentHandler(x *extraction, isBoundaryStyle map[string]bool) *openDocumentHandler {
	return &openDocumentHandler{
		markupHandler: markupHandler{x: x, rules: openDocumentRules}, isBoundaryStyle: isBoundaryStyle,
		changes: changeIndex{deletedTextByID: map[string][]byte{}},
	}
}

func (h *openDocumentHandler) startElement(element *xmlElement) error {
	if err := h.trackChangeElement(element); err != nil {
		return err
	}
	isField := h.textDepth > 0 && h.noteDepth == 0 && !h.isAtShapeStart && propertyFields[string(element.name)]
	h.isAtShapeStart = cmp.Or(element.getAttribute("anchor-type"), element.getAttribute("width"), element.getAttribute("x1")) != ""
	if isField {
		h.isInField = true
		return cmp.Or(h.x.writeNote(element.getAttribute("name")), h.x.writeOptionalBreak(h.getTarget()))
	}
	switch string(element.name) {
	case "table-cell", "covered-table-cell", "change-track-table-cell":
		h.startCell(element)
	case "p":
		return h.startParagraph(element)
	case "page":
		// A field can show the name of a slide.
		if name := element.getAttribute("name"); !getDefaultPageNamePattern().MatchString(name) {
			return cmp.Or(h.x.writeNote(name), h.markupHandler.startElement(element))
		}
	case "style":
		h.styleName = element.getAttribute("name")
		if h.isBoundaryStyle[element.getAttribute("parent-style-name")] {
			return h.addBoundaryStyle()
		}
	case "text-properties":
		if position := element.getAttribute("text-position"); (position != "" && position[0] != '0') || element.getAttribute("display") == "none" {
			return h.addBoundaryStyle()
		}
	case "span":
		h.spanDepth++
		if h.boundaryDepth == 0 && h.isBoundaryStyle[element.getAttribute("style-name")] {
			h.boundaryDepth = h.spanDepth
			return h.x.writeOptionalBreak(h.getTarget())
		}
	case "frame":
		h.frameArea = parseInches(element.getAttribute("width")) * parseInches(element.getAttribute("height"))
	case "object", "object-ole", "table":
		// The image that follows in the frame is a preview.
		h.frameArea = 0
	case "image":
		if h.frameArea >= minScanArea {
			h.x.addLargePicture()
		}
	}
	return h.markupHandler.startElement(element)
}

func (h *openDocumentHandler) addBoundaryStyle() error {
	const entryBytes = 64
	h.isBoundaryStyle[h.styleName] = true
	return h.x.reserve(entryBytes + len(h.styleName))
}

func (h *openDocumentHandler) addText(text []byte) (err error) {
	if h.textDepth > 0 {
		if h.cell.value != "" && h.noteDepth == h.cell.noteDepth && len(h.cell.text) <= 2*len(h.cell.value) {
			h.cell.text = append(h.cell.text, text...)
		}
		err = h.trackChangeText(text)
	}
	return cmp.Or(err, h.markupHandler.addText(text))
}

func (h *openDocumentHandler) endElement(name []byte) (err error) {
	h.isAtShapeStart = false
	if h.isInField && propertyFields[string(name)] {
		h.isInField = false
		return h.x.writeOptionalBreak(h.getTarget())
	}
	switch string(name) {
	case "span":
		return h.endSpan()
	case "table-cell", "covered-table-cell", "change-track-table-cell":
		err = h.endCell()
	case "change-info":
		// Its author and its comment are no deleted text.
		if h.changes.isInDeletion {
			h.changes.deletedTextByID[h.changes.regionID] = nil
		}
	case "deletion":
		h.changes.isInDeletion = false
	case "p", "h":
		if h.noteDepth == 0 {
			err = h.revisions.endParagraph(h.x)
		}
		err = cmp.Or(err, h.addCellValue())
	}
	return cmp.Or(err, h.markupHandler.endElement(name))
}

func (h *openDocumentHandler) endSpan() error {
	h.spanDepth--
	if h.spanDepth >= h.boundaryDepth {
		return nil
	}
	h.boundaryDepth = 0
	return h.x.writeOptionalBreak(h.getTarget())
}

var inchesByUnit = map[string]float64{"in": 1, "cm": 1 / 2.54, "mm": 1 / 25.4, "pt": 1.0 / 72, "pc": 1.0 / 6, "px": 1.0 / 96}

// parseInches converts a length such as 2.5cm. It returns 0 for an invalid one.
func parseInches(length string) float64 {
	unitIndex := max(0, len(length)-2)
	value, _ := strconv.ParseFloat(length[:unitIndex], 64)
	return value * inchesByUnit[length[unitIndex:]]
}
