package extract

import (
	"cmp"
	"net/url"
	"path"
	"strconv"
	"strings"

	"github.com/fedsearch/fedsearch/internal/content/numberformat"
)

// officeRules covers WordprocessingML, PresentationML, DrawingML and the parts of SpreadsheetML other than cells.
var officeRules = vocabulary{
	"t": {hasText: true}, "v": lineRule, "sym": {separator: " "}, "nobreakhyphen": {literal: "-"}, "rph": {isNote: true, separator: "\n"},
}.
	addRule(blockRule, "p br cr comment is si").
	addRule(elementRule{separator: "\t"}, "tab ptab").
	addRule(elementRule{hasText: true, isNote: true}, "deltext instrtext delinstrtext").
	addRule(noteRule, "del movefrom txbxcontent rt").
	addRule(noteLineRule, "oddheader oddfooter evenheader evenfooter firstheader firstfooter").
	addRule(elementRule{isFormula: true}, "f formula formula1 formula2 calculatedcolumnformula totalsrowformula").
	addRule(elementRule{isFormula: true, attributes: newNameSet("name")}, "definedname").
	addRule(newAttributeRule("name"), "sheet cachefield datafield tablecolumn cmauthor author property section scenario").
	addRule(newAttributeRule("display"), "hyperlink").
	// Form fields, content controls and variables.
	addRule(newAttributeRule("name val value"), "listitem listentry default alias tag helptext statustext docvar ocxpr").
	// Filters, scenarios, external workbooks, and the items of a pivot cache.
	addRule(newAttributeRule("val"), "filter customfilter inputcells sheetname item").
	addRule(newAttributeRule("v"), "s d").
	addRule(elementRule{isSetting: true}, `
		align posoffset pctwidth pctheight pctposhoffset pctposvoffset col coloff row rowoff column x y anchor autofill
		formatcode attrname tablestyleid
		application appversion template totaltime pages words characters characterswithspaces lines paragraphs slides notes
		hiddenslides mmclips presentationformat docsecurity scalecrop linksuptodate shareddoc hyperlinkschanged
		created modified lastprinted revision language`)

// runTracker finds where the formatting of runs may end a word: at the edges of a superscript, a subscript, hidden text,
// or a character style, which can stand for any of them.
type runTracker struct {
	// format describes the open run, and previousFormat that of the last text.
	format, previousFormat string
}

func (r *runTracker) startElement(element *xmlElement) {
	switch string(element.name) {
	case "r", "si", "is":
		r.format = ""
	case "vertalign", "position", "rstyle", "vanish":
		if value := element.getAttribute("val"); value != "baseline" && value != "0" {
			r.format = string(element.name) + value
		}
	case "rpr":
		r.format = strings.TrimLeft(element.getAttribute("baseline"), "0")
	case "footnotereference", "endnotereference", "drawing", "sub", "sup", "num", "den":
		r.previousFormat = string(element.name)
	}
}

// startText reports whether the text that follows may start a word.
func (r *runTracker) startText() (isBoundary bool) {
	isBoundary = r.format != r.previousFormat
	r.previousFormat = r.format
	return isBoundary
}

// officeHandler reads a part of Office Open XML.
type officeHandler struct {
	markupHandler
	runs runTracker
	// isLayout is true in a slide layout or master, whose placeholders hold prompts that no slide shows.
	isLayout                     bool
	isInPlaceholder, isInPicture bool
	// isAfterDropCap is true from the paragraph of a drop cap to the start of the next one, which continues its word.
	isAfterDropCap bool
	// changeDepth counts the open tracked changes, and deletionDepth the deletions among them.
	changeDepth, deletionDepth int
	isInFieldCode              bool
	revisions                  revisionWriter
}

func (h *officeHandler) startElement(element *xmlElement) error {
	const unitsPerInch = 914_400
	h.runs.startElement(element)
	if err := h.trackChanges(element.name, 1); err != nil {
		return err
	}
	switch string(element.name) {
	case "framepr":
		h.isAfterDropCap = cmp.Or(element.getAttribute("dropcap"), element.getAttribute("drop-cap"), "none") != "none"
	case "p":
		if h.isAfterDropCap {
			h.isAfterDropCap = false
			return h.x.writeOptionalBreak(h.getTarget())
		}
	case "n":
		return h.x.writeNote(numberformat.Format{}.AppendReadings(nil, element.getAttribute("v"), false)[0])
	case "sp", "graphicframe", "cxnsp":
		h.isInPlaceholder = false
	case "ph":
		// The header and the footer of handouts are only in their master.
		h.isInPlaceholder = element.getAttribute("type") != "hdr" && element.getAttribute("type") != "ftr"
	case "pic":
		h.isInPicture = !h.isLayout
	case "ext":
		width, _ := strconv.ParseFloat(element.getAttribute("cx"), 64)
		height, _ := strconv.ParseFloat(element.getAttribute("cy"), 64)
		if h.isInPicture && width*height >= minScanArea*unitsPerInch*unitsPerInch {
			h.x.addLargePicture()
		}
	}
	return h.markupHandler.startElement(element)
}

func (h *officeHandler) endElement(name []byte) error {
	h.isInPicture = h.isInPicture && string(name) != "pic"
	err := h.trackChanges(name, -1)
	if string(name) == "p" {
		if h.isAfterDropCap {
			return err
		}
		// The end of a paragraph also ends a deletion.
		if err == nil {
			err = h.x.writeSeparator(&h.x.part.notes, "\n")
		}
		if endErr := h.revisions.endParagraph(h.x); err == nil {
			err = endErr
		}
	}
	if endErr := h.markupHandler.endElement(name); err == nil {
		return endErr
	}
	return err
}

// trackChanges handles a start tag if step is 1, and an end tag if it is -1.
func (h *officeHandler) trackChanges(name []byte, step int) error {
	switch string(name) {
	case "del", "movefrom", "deltext":
		h.deletionDepth = max(0, h.deletionDepth+step)
		fallthrough
	case "ins", "moveto":
		h.changeDepth += step
		switch {
		case h.changeDepth < 0:
			h.changeDepth = 0
		case h.changeDepth == 0:
			return h.revisions.endChange(h.x)
		case h.changeDepth == 1 && step > 0:
			h.revisions.startChange(h.x)
		}
	case "instrtext", "delinstrtext":
		h.isInFieldCode = step > 0
	case "br", "cr", "tab", "ptab", "sym", "nobreakhyphen":
		if step > 0 && h.deletionDepth == 0 && h.noteDepth == 0 {
			// It also separates two deletions.
			return cmp.Or(h.x.writeSeparator(&h.x.part.notes, "\n"), h.revisions.endParagraph(h.x))
		}
		if step > 0 {
			return h.addDeletedText([]byte(cmp.Or(h.rules[string(name)].literal, " ")))
		}
	}
	return nil
}

func (h *officeHandler) addDeletedText(text []byte) error {
	if h.isInFieldCode || h.deletionDepth == 0 {
		return nil
	}
	return h.revisions.addDeletedText(h.x, text)
}

func (h *officeHandler) addText(text []byte) error {
	if h.isLayout && h.isInPlaceholder {
		return nil
	}
	if h.textDepth > 0 {
		isBoundary := h.runs.startText()
		if isBoundary {
			if err := h.x.writeOptionalBreak(h.getTarget()); err != nil {
				return err
			}
		}
		if err := h.addDeletedText(text); err != nil {
			return err
		}
	}
	return h.markupHandler.addText(text)
}

// relationshipHandler adds the targets of hyperlinks, and finds the files that a document includes.
type relationshipHandler struct {
	markupHandler
	// isIncluded holds the base names of the included files, in lower case.
	isIncluded map[string]bool
	previews   *previewIndex
	// partName is the path of the open part, in lower case.
	partName string
}

func (h *relationshipHandler) startElement(element *xmlElement) error {
	target := element.getAttribute("target")
	if decoded, err := url.PathUnescape(target); err == nil {
		target = decoded
	}
	if strings.HasSuffix(strings.ToLower(element.getAttribute("type")), "/afchunk") {
		h.isIncluded[strings.ToLower(path.Base(target))] = true
	}
	if element.getAttribute("targetmode") == "External" {
		return h.x.writeNote(target)
	}
	const entryBytes = 256
	id := element.getAttribute("id")
	if isKept := h.previews.addRelationship(h.partName, id, strings.ToLower(target)); isKept {
		return h.x.reserve(entryBytes + len(id) + len(target))
	}
	return nil
}

// applicationHandler reads docProps/app.xml without its table of contents, which names fonts and themes.
type applicationHandler struct{ markupHandler }

func (h *applicationHandler) startElement(element *xmlElement) error {
	err := h.markupHandler.startElement(element)
	h.current.isSetting = h.current.isSetting || string(element.name) == "lpstr" || string(element.name) == "i4"
	return err
}

// customDataHandler reads the data that an add-in or a document library keeps in a package. Every value is text, apart
// from namespaces and schemas.
type customDataHandler struct {
	markupHandler
	isSchema bool
}

func (h *customDataHandler) startElement(element *xmlElement) error {
	h.isSchema = h.isSchema || string(element.name) == "contenttypeschema"
	for _, attribute := range element.attributes {
		value := string(attribute.value)
		if h.isSchema || strings.HasPrefix(value, "http://schemas.") || strings.HasPrefix(value, "http://www.w3.org/") {
			continue
		}
		if err := h.x.writeEncodedNote(value); err != nil {
			return err
		}
	}
	return nil
}

func (h *customDataHandler) addText(text []byte) error {
	if h.isSchema {
		return nil
	}
	return h.markupHandler.addText(text)
}
