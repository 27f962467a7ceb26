package extract

import (
	"cmp"
	"strings"
)

// vocabulary says how the elements of a document format contribute to its text. Character data that no rule covers
// becomes a note, so an element that the rules do not know hides no word.
type vocabulary map[string]elementRule

type elementRule struct {
	// hasText is true if the character data inside the element is running text.
	hasText bool
	// isNote moves the text inside the element to the notes, and isEncoded makes it a value that may be base64.
	isNote, isEncoded bool
	// isSetting is true if the element's own character data, outside running text, is nothing that a person wrote. Of a
	// formula, only the string literals are text.
	isSetting, isFormula bool
	// separator ends a word before and after the element. literal is the text that an empty element stands for.
	separator, literal string
	// attributes holds the attributes whose values are notes, besides textAttributes.
	attributes map[string]bool
}

var (
	blockRule    = elementRule{separator: "\n"}
	lineRule     = elementRule{hasText: true, separator: "\n"}
	noteRule     = elementRule{isNote: true}
	noteLineRule = elementRule{hasText: true, isNote: true, separator: "\n"}
)

// textAttributes holds the attributes that are text in any element.
var textAttributes = newNameSet(`alt alttext alttextsummary author caption command comment connection current-value descr description
	displayname displaytext error errortitle instr label prompt prompttitle refreshedby string string-value title
	tooltip url username`)

// textAttributeLengths has, for each first byte of textAttributes, a bit for each of their lengths.
var textAttributeLengths = func() (lengths [256]uint64) {
	for name := range textAttributes {
		lengths[name[0]] |= 1 << len(name)
	}
	return lengths
}()

func isTextAttribute(name []byte) bool {
	return len(name) > 0 && textAttributeLengths[name[0]]>>len(name)&1 != 0 && textAttributes[string(name)]
}

// newNameSet returns the set of the words of names.
func newNameSet(names string) map[string]bool {
	isMember := map[string]bool{}
	for name := range strings.FieldsSeq(names) {
		isMember[name] = true
	}
	return isMember
}

// addRule gives rule to each element in names, and returns v.
func (v vocabulary) addRule(rule elementRule, names string) vocabulary {
	for name := range strings.FieldsSeq(names) {
		v[name] = rule
	}
	return v
}

func newAttributeRule(names string) elementRule { return elementRule{attributes: newNameSet(names)} }

// minScanArea is the size from which an image in a document counts as a scanned page, in square inches. It is more than
// half of what lies inside the margins of a page.
const minScanArea = 36

// markupHandler writes the text of a document to the open part.
type markupHandler struct {
	x     *extraction
	rules vocabulary
	// The depths count the open elements that have hasText, isNote and isEncoded.
	textDepth, noteDepth, encodedDepth int
	// current holds the flags of the last tag, if that is a start tag.
	current struct{ isSetting, isFormula bool }
	// hasText is true once the document has had running text.
	hasText bool
	// cachedRules spares the hashing of the few names that make up most of a document.
	cachedRules *[cachedRuleCount]cachedRule
}

const cachedRuleCount = 64

type cachedRule struct {
	name string
	rule elementRule
}

func (h *markupHandler) getTarget() *textBuffer {
	if h.noteDepth > 0 {
		return &h.x.part.notes
	}
	return &h.x.part.body
}

func (h *markupHandler) addDepths(rule *elementRule, step int) {
	if rule.hasText {
		h.textDepth = max(0, h.textDepth+step)
	}
	if rule.isNote {
		h.noteDepth = max(0, h.noteDepth+step)
	}
	if rule.isEncoded {
		h.encodedDepth = max(0, h.encodedDepth+step)
	}
}

// findRule returns the zero value for an element without a rule.
func (h *markupHandler) findRule(name []byte) *elementRule {
	if h.cachedRules == nil {
		h.cachedRules = new([cachedRuleCount]cachedRule)
	}
	index := len(name)
	if index > 0 {
		index += 7*int(name[0]) + 31*int(name[len(name)-1])
	}
	cached := &h.cachedRules[index%cachedRuleCount]
	// The most frequent names have one byte, which needs no call to compare.
	if len(cached.name) != len(name) || len(name) > 0 && cached.name[0] != name[0] || len(name) > 1 && cached.name != string(name) {
		cached.name, cached.rule = string(name), h.rules[string(name)]
	}
	return &cached.rule
}

func (h *markupHandler) startElement(element *xmlElement) error {
	rule := h.findRule(element.name)
	h.current.isSetting, h.current.isFormula = rule.isSetting, rule.isFormula
	h.addDepths(rule, 1)
	for _, attribute := range element.attributes {
		if isTextAttribute(attribute.name) || (rule.attributes != nil && rule.attributes[string(attribute.name)]) {
			if err := h.x.writeNote(string(attribute.value)); err != nil {
				return err
			}
		}
	}
	if rule.literal == "" {
		return h.x.writeSeparator(h.getTarget(), rule.separator)
	}
	return cmp.Or(h.x.writeSeparator(h.getTarget(), rule.separator), h.x.write(h.getTarget(), rule.literal))
}

func (h *markupHandler) endElement(name []byte) error {
	h.current.isSetting, h.current.isFormula = false, false
	rule := h.findRule(name)
	var err error
	if rule.separator != "" {
		err = h.x.writeSeparator(h.getTarget(), rule.separator)
	}
	h.addDepths(rule, -1)
	return err
}

func (h *markupHandler) addText(text []byte) error {
	switch {
	case h.current.isSetting && h.textDepth == 0:
		return nil
	case h.current.isFormula:
		return h.writeStringLiterals(string(text))
	case h.textDepth == 0 || h.encodedDepth > 0:
		return h.x.writeEncodedNote(string(text))
	}
	h.hasText = true
	// Deletions follow each other in the notes, and are one word only if no other text lies between them.
	if h.noteDepth == 0 {
		if err := h.x.writeSeparator(&h.x.part.notes, "\n"); err != nil {
			return err
		}
	}
	if appendPlainText(h.x, h.getTarget(), text) {
		return nil
	}
	return h.x.write(h.getTarget(), string(text))
}

// writeStringLiterals adds what stands between double quotes in formula, such as the choices of a drop-down list.
func (h *markupHandler) writeStringLiterals(formula string) error {
	isLiteral := false
	for segment := range strings.SplitSeq(formula, `"`) {
		if isLiteral {
			if err := h.x.writeNote(segment); err != nil {
				return err
			}
		}
		isLiteral = !isLiteral
	}
	return nil
}
