package query

import (
	"slices"
	"strings"
)

// The memory of a query, as measured on the heap. A predicate includes its filter, its split and its part of a matcher.
const (
	parsedTermBytes = 600
	predicateBytes  = 400
	// patternBytes replaces predicateBytes for a wildcard, a name, an expression or an operand of a proximity.
	patternBytes = 900
	// A compiled expression takes regexBytes and regexInstructionBytes for each instruction. All matchers share it.
	regexBytes, regexInstructionBytes = 1300, 100
)

// EstimateBytes returns about the memory of q and of its compiled expressions, whatever the sources are.
func (q *Query) EstimateBytes() (byteCount int64) {
	for term := range q.iterateAllTerms() {
		byteCount += int64((1+len(term.operands))*parsedTermBytes + len(term.text))
		if term.regex != "" {
			byteCount += int64(regexBytes + term.regexInstructionCount*regexInstructionBytes)
		}
	}
	return byteCount
}

// EstimateBoundBytes returns about the memory of q once it is bound to schema, divided and compiled, without binding it.
func (q *Query) EstimateBoundBytes(schema Schema) (byteCount int64) {
	var textCount, participantCount int
	for _, field := range schema {
		if field.isDefaultText() {
			textCount++
		}
		if field.IsParticipant() || isCustodian(field) {
			participantCount++
		}
	}
	for _, term := range q.terms {
		fieldCount := 1
		switch {
		case term.field == "" && term.readsParticipants(schema):
			fieldCount = textCount + participantCount
		case term.field == "":
			fieldCount = textCount
		case term.builtinName == personField:
			for _, identifier := range q.identifiersByName[term.text] {
				byteCount += int64(participantCount * (predicateBytes + len(identifier)))
			}
		case strings.EqualFold(term.field, participantsField):
			fieldCount = max(participantCount, 1)
		}
		byteCount += int64(fieldCount * term.estimateFieldBytes())
	}
	for _, listed := range q.listedTerms {
		byteCount += predicateBytes/2 + listed.EstimateBoundBytes(schema)
	}
	return byteCount
}

// estimateFieldBytes returns the memory of t for one field.
func (t *term) estimateFieldBytes() int {
	isGlob := func(candidate spelling) bool { return candidate.isGlob }
	if t.regex != "" || t.proximity != nil || t.sequence != nil || slices.ContainsFunc(t.texts, isGlob) || t.field != "" && t.isOneFullName() {
		return (1 + len(t.operands)) * (patternBytes + len(t.text))
	}
	return max(len(t.texts), 1) * (predicateBytes + len(t.text))
}
