package query

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// Terms without an operator between them are joined by AND. A pasted list has that form too, and then matches almost no row, or after
// a minus the rows that it should exclude. Grammar7 has a note on terms that may be such a list, and a new query refuses a longer one.

const (
	// maxListBoundaryCount is the number of line breaks above which a run of terms is refused, and maxAddressSpaceCount that of spaces
	// between addresses. The limit is maxScopedBoundaryCount, and includes commas, if a field name or a NOT applies to the first item alone.
	maxListBoundaryCount   = 5
	maxAddressSpaceCount   = 2
	maxScopedBoundaryCount = 1
	maxListNoteCount       = 10
	// maxItemWordCount is the mean number of words on a line, and between commas, above which lines are a passage of text, and no list.
	maxItemWordCount = 4
)

// singleValueFields lists the fields of which a row has one value.
var singleValueFields = []string{CustodianField, sourceField, IDField}

// conjunct is an operand of AND with its text.
type conjunct struct {
	node
	// text includes the space after the operand.
	text   string
	offset int
	terms  []*term
	// followsOperator is true if an explicit AND precedes the operand.
	followsOperator bool
}

func (c conjunct) getBody() string { return strings.TrimRightFunc(c.text, isSpace) }

func (c conjunct) endsLine() bool {
	return strings.ContainsAny(c.text[len(c.getBody()):], lineBreaksAndTab)
}

// hasOnlyValues reports whether c is a value or a list of values, with any field name and negation.
func (c conjunct) hasOnlyValues() bool {
	return len(c.terms) > 0 && !strings.HasSuffix(c.getBody(), ")") && !slices.ContainsFunc(c.terms, func(value *term) bool {
		return value.proximity != nil || value.operator != OpEqual
	})
}

// isPlain reports whether c is a value or a list of values without a field name or a negation of its own.
func (c conjunct) isPlain() bool {
	return c.hasOnlyValues() && c.kind != KindNot && (c.terms[0].field == "" || c.terms[0].fieldOffset < c.offset)
}

func (c conjunct) isList() bool { return len(c.terms) > 1 }

func (c conjunct) getLastValue() *term {
	if last := c.terms[len(c.terms)-1]; !last.isKeywordOnly {
		return last
	}
	return c.terms[len(c.terms)-2]
}

// boundary is what separates two operands that may be items of a list.
type boundary string

const (
	boundaryNone      boundary = ""
	boundaryLineBreak boundary = "a line break or a tab"
	boundarySpace     boundary = "a space"
	boundaryComma     boundary = "a comma or a semicolon"
)

func classifyBoundary(left, right conjunct) boundary {
	body, last, next := left.getBody(), left.getLastValue(), right.terms[0]
	beforeComma, _ := utf8.DecodeLastRuneInString(strings.TrimRight(body, listSeparators))
	switch {
	case left.endsLine():
		return boundaryLineBreak
	case last.isAddress() && next.isAddress(), next.field != "" && (left.isList() || right.isList()):
		return boundarySpace
	case strings.TrimRight(body, listSeparators) != body && !unicode.IsDigit(beforeComma):
		return boundaryComma
	default:
		return boundaryNone
	}
}

// checkConjuncts checks each run of operands that only white space joins, and of which all but the first are plain.
func (p *parser) checkConjuncts(operands []conjunct) error {
	if operands == nil {
		return nil
	}
	p.noteBullets(operands)
	start := 0
	for end := 1; end <= len(operands); end++ {
		if end < len(operands) && !operands[end].followsOperator && operands[end].isPlain() && operands[end-1].hasOnlyValues() {
			continue
		}
		if err := p.checkRun(operands[start:end], startsOwnLine(operands, start, end)); err != nil {
			return err
		}
		start = end
	}
	return nil
}

// startsOwnLine reports whether the run from start to end is laid out like the rest of a query that has one term on each line.
func startsOwnLine(operands []conjunct, start, end int) bool {
	if start > 0 {
		return operands[start-1].endsLine()
	}
	return end < len(operands) && operands[end-1].endsLine()
}

func (p *parser) checkRun(run []conjunct, isOnOwnLine bool) error {
	var firstIndex, boundaryCount int
	countByBoundary := map[boundary]int{}
	for index := 1; index < len(run); index++ {
		left, right := run[index-1], run[index]
		p.markSecondValue(left, right)
		found := classifyBoundary(left, right)
		if found == boundaryNone {
			continue
		}
		if p.isNewQuery && isBrokenList(left, right, found) {
			return p.failBoundary(left, right)
		}
		if boundaryCount++; boundaryCount == 1 {
			firstIndex = index
		}
		countByBoundary[found]++
	}
	if boundaryCount == 0 {
		return nil
	}
	left, right := run[firstIndex-1], run[firstIndex]
	isScoped, commaCount := isScopedRun(run, firstIndex), countByBoundary[boundaryComma]
	if isScoped && run[0].isList() && commaCount > 0 {
		boundaryCount++
	}
	isLong := boundaryCount-commaCount > maxListBoundaryCount || countByBoundary[boundarySpace] > maxAddressSpaceCount
	isScopedList := isScoped && boundaryCount > maxScopedBoundaryCount && !mayBeSeparateTerms(run, isOnOwnLine && boundaryCount == countByBoundary[boundaryLineBreak])
	switch {
	case p.isNewQuery && (isLong || isScopedList) && !isPassage(run, countByBoundary):
		return p.failBoundary(left, right)
	case !isScoped && boundaryCount == 1 && commaCount == 1 && isCapitalized(left) && isCapitalized(right): // Weiss, Dana
	case len(p.notes) < maxListNoteCount:
		p.notes = appendDistinct(p.notes, describeBoundary(left, right))
	}
	return nil
}

// isBrokenList reports whether one boundary suffices to refuse a query: it lies in a list of addresses, or among the values of a
// field whose lists are pasted.
func isBrokenList(left, right conjunct, found boundary) bool {
	last, next := left.getLastValue(), right.terms[0]
	if last.isAddress() && next.isAddress() {
		return left.isList() || right.isList()
	}
	return found != boundaryComma && isListedField(next.field)
}

// isScopedRun reports whether a field name or a NOT applies to the first item of run, which ends before the operand at firstIndex, or
// whether run is a column inside the parentheses of a field or of a NOT.
func isScopedRun(run []conjunct, firstIndex int) bool {
	if run[0].isPlain() {
		first := run[0].terms[0]
		return (first.field != "" || first.isNegated) && classifyBoundary(run[firstIndex-1], run[firstIndex]) == boundaryLineBreak
	}
	return firstIndex == 1 || run[0].isList() && firstIndex == 2 || isCapitalized(run[0]) && isCapitalized(run[1])
}

// mayBeSeparateTerms reports whether the operands after the first of a scoped run differ from the items of a list that it could start.
func mayBeSeparateTerms(run []conjunct, isOnOwnLine bool) bool {
	first := run[0].terms[0]
	hasAddress := func(operand conjunct) bool { return operand.terms[0].isAddress() }
	hasTextSyntax := func(operand conjunct) bool { return strings.ContainsAny(operand.text, `"“*?`) }
	// A pasted row of a spreadsheet has tabs, and a column of names or ids has capitals, digits or punctuation.
	hasTab := func(operand conjunct) bool { return strings.Contains(operand.text, "\t") }
	hasTypedLines := run[0].endsLine() && !slices.ContainsFunc(run, hasTab) && hasLowerCaseLine(run)
	switch {
	case run[0].isPlain():
		return false
	case isOnOwnLine, hasTypedLines && !first.isNegated && !run[0].isList(), first.isAddress() && !slices.ContainsFunc(run[1:], hasAddress):
		return true
	}
	return !first.isNegated && (!isListedField(first.field) || !hasTextSyntax(run[0]) && slices.ContainsFunc(run[1:], hasTextSyntax))
}

// isPassage reports whether run is text that is wrapped over several lines.
func isPassage(run []conjunct, countByBoundary map[boundary]int) bool {
	lineBreakCount := countByBoundary[boundaryLineBreak]
	// A list with commas can be wrapped too.
	separatorCount := 0
	for _, operand := range run {
		if body := operand.getBody(); strings.TrimRight(body, listSeparators) != body {
			separatorCount++
		}
	}
	return lineBreakCount > 0 && countByBoundary[boundarySpace] == 0 && !run[0].terms[0].isNegated &&
		len(run) > maxItemWordCount*(max(lineBreakCount, separatorCount)+1)
}

// hasLowerCaseLine reports whether a line of run after the first has only words in lower case.
func hasLowerCaseLine(run []conjunct) bool {
	isLowerCase := false
	for index, operand := range run {
		isLowerCase = isLowerCase && isLowerCaseWord(operand)
		if operand.endsLine() || index == len(run)-1 {
			if isLowerCase {
				return true
			}
			isLowerCase = true
		}
	}
	return false
}

func isLowerCaseWord(operand conjunct) bool {
	return !strings.ContainsFunc(operand.getBody(), func(character rune) bool { return !unicode.IsLower(character) })
}

func isCapitalized(operand conjunct) bool {
	first, _ := utf8.DecodeRuneInString(operand.terms[0].text)
	return unicode.IsUpper(first)
}

func (p *parser) failBoundary(left, right conjunct) error {
	return &Error{Position: utf8.RuneCountInString(p.text[:right.offset]) + 1, Message: describeBoundary(left, right), LacksOperator: true}
}

// InsertImpliedOperators returns text, the query of a stored export, with AND wherever Parse would refuse it as a pasted list.
// Releases before Grammar7 accepted it with that meaning.
func InsertImpliedOperators(text string) string {
	restated := []rune(text)
	for range MaxTerms {
		_, err := Parse(string(restated))
		if err == nil {
			return string(restated)
		}
		queryError, isQueryError := errors.AsType[*Error](err)
		if !isQueryError || !queryError.LacksOperator {
			break
		}
		restated = slices.Insert(restated, queryError.Position-1, []rune("AND ")...)
	}
	return text
}

func describeBoundary(left, right conjunct) string {
	advice := "write OR between alternatives, or AND between required terms"
	if !left.isPlain() || right.terms[0].field != "" {
		advice = "write a list as field:(a, b) or -(a OR b), with quotes around a value of several words, or write AND between required terms"
	}
	return fmt.Sprintf("%.60q and %.60q are separate terms that must both hold, since only %s separates them; %s",
		left.getLastValue().text, right.terms[0].text, classifyBoundary(left, right), advice)
}

// markSecondValue makes Check refuse custodian:(alice bob), which no row matches.
func (p *parser) markSecondValue(left, right conjunct) {
	next := right.terms[0]
	hasWildcard := strings.ContainsAny(left.text+right.text, "*?")
	if p.isNewQuery && left.isPlain() && !hasWildcard && slices.Contains(singleValueFields, strings.ToLower(next.field)) {
		next.ambiguousType = Keyword
		next.ambiguity = fmt.Sprintf("a space requires both values of %q; write a comma between alternatives, or quote a value of several words", next.field)
	}
}

// noteBullets adds a note if every operand is a line that starts with a dash.
func (p *parser) noteBullets(operands []conjunct) {
	isOther := func(operand conjunct) bool {
		return operand.kind != KindNot || strings.HasPrefix(operand.text, "NOT") || operand.followsOperator
	}
	if !slices.ContainsFunc(operands, isOther) && operands[0].endsLine() {
		p.notes = appendDistinct(p.notes, "the dash at the start of each line means NOT; remove it if it is a bullet")
	}
}
