package match

import (
	"iter"
	"math"
	"slices"
	"sync"
	"unicode/utf8"

	"github.com/fedsearch/fedsearch/internal/base/reading"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/record"
)

const (
	// WindowBytes is how much of a long text is matched at a time. Matching copies a text several times: to JSON, back, and
	// into its folded words.
	WindowBytes = 128 << 10
	// PassageBytes is the length of the passage of a certain match, unless a phrase or a proximity term needs more.
	PassageBytes = 2 << 10
	// possiblePassageBytes is the same for a possible match, whose alternatives take up to ten times as much JSON.
	possiblePassageBytes = 256
	// maxWindowAlternativeCount bounds the memory of a lattice, and maxAlternativeCount the time for one field, to about two seconds.
	// Beyond either, every predicate is a possible match.
	maxWindowAlternativeCount, maxAlternativeCount = 12_000, 1_500_000
	// minWindowBytes is the least step to which a window with too many alternatives shrinks.
	minWindowBytes = 2 << 10
)

// PassageFinder finds, in texts of any length, short passages that satisfy the predicates of a filter on one field.
type PassageFinder struct {
	*fieldPredicates
	// Guard may be nil.
	Guard *Guard
	// matcher is set on first use. Its root has one operand for each predicate.
	matcher *Matcher
	// isFound is indexed like predicates.
	isFound  []bool
	passages []reading.Text
	// alternativeCount counts those of all windows so far. exceedsLimit is true once a window was skipped because of their number.
	alternativeCount int
	exceedsLimit     bool
}

// NewPassageFinder seeks the predicates under NOT only with includesNegated.
func NewPassageFinder(field string, filter query.Filter, includesNegated bool) *PassageFinder {
	selected := selectPredicates(field, filter, includesNegated)
	return &PassageFinder{fieldPredicates: selected, isFound: make([]bool, len(selected.predicates))}
}

// fieldPredicates holds the predicates of a filter on one field. The rows of a request share it.
type fieldPredicates struct {
	field      string
	predicates []query.Filter
	// regexIndexes lists the predicates that are a query.OpRegex.
	regexIndexes []int
	// regexes keeps their programs in regexCache.
	regexes []*regex
	// regexSlots is the program.slots of their search in whole values.
	regexSlots chan struct{}

	compileOnce sync.Once
	// plainMatcher is markupMatcher without the rendering of markup.
	markupMatcher, plainMatcher *Matcher
	spannedWordCount            int
}

func selectPredicates(field string, filter query.Filter, includesNegated bool) *fieldPredicates {
	type key struct {
		field           string
		includesNegated bool
	}
	return query.Memoize(filter, key{field, includesNegated}, func() *fieldPredicates {
		selected := &fieldPredicates{field: field, predicates: appendPredicates(nil, filter, field, includesNegated), regexSlots: newSlots()}
		for index, leaf := range selected.predicates {
			if leaf.Predicate.Operator == query.OpRegex {
				selected.regexIndexes = append(selected.regexIndexes, index)
				selected.regexes = append(selected.regexes, getRegex(leaf.Predicate.Value))
			}
		}
		return selected
	})
}

func (p *fieldPredicates) compile() *fieldPredicates {
	p.compileOnce.Do(func() {
		p.markupMatcher = compileEach(p.predicates)
		if p.plainMatcher = p.markupMatcher; p.markupMatcher.markupFields != nil {
			p.plainMatcher = compileEach(p.predicates)
			p.plainMatcher.markupFields = nil
		}
		for _, leaf := range p.predicates {
			p.spannedWordCount = max(p.spannedWordCount, countSpannedWords(leaf.Predicate))
		}
	})
	return p
}

func appendPredicates(predicates []query.Filter, filter query.Filter, field string, includesNegated bool) []query.Filter {
	if filter.Kind == query.KindPredicate && filter.Predicate.Field == field {
		return append(predicates, filter)
	}
	children := filter.Children
	if filter.Kind == query.KindTermList {
		children = filter.GetListedTerms()
	}
	for _, child := range children {
		if includesNegated || filter.Kind != query.KindNot {
			predicates = appendPredicates(predicates, child, field, includesNegated)
		}
	}
	return predicates
}

// HasMatch reports whether any reading of text satisfies a predicate. findAlternatives is that of Readings.AddTexts.
func (f *PassageFinder) HasMatch(text reading.Text, findAlternatives func(string) []reading.Alternative) bool {
	f.alternativeCount, f.exceedsLimit = 0, false
	for _, index := range f.regexIndexes {
		if f.findRegexMatch(f.Guard, f.predicates[index].Predicate, text.Value) != nil {
			return true
		}
	}
	for window := range f.splitWindows(text, findAlternatives) {
		if slices.Max(f.evaluatePredicates(window)) != truthFalse {
			return true
		}
	}
	return f.exceedsLimit
}

// ListPassages returns, for each predicate that one of values satisfies, the first passage that does. Unless mayCut is true, a
// passage is a whole value.
func (f *PassageFinder) ListPassages(values []string, mayCut bool) (passages []string) {
	passages = f.listRegexPassages(values, mayCut)
	// A value alone is a possible match if it has markup, or an address that cannot be read.
	for _, expected := range []truthValue{truthTrue, truthUnknown} {
		for _, value := range values {
			if !mayCut {
				f.addPassages(reading.Text{Value: value}, expected, len(value))
				continue
			}
			for window := range f.splitWindows(reading.Text{Value: value}, nil) {
				f.addPassages(window, expected, PassageBytes)
			}
		}
		if f.matcher == nil || f.matcher.markupFields == nil && !f.matcher.hasAddressCondition {
			break
		}
	}
	for _, passage := range f.passages {
		passages = append(passages, passage.Value)
	}
	return passages
}

func (f *PassageFinder) addPossiblePassages(text reading.Text, findAlternatives func(string) []reading.Alternative) {
	for window := range f.splitWindows(text, findAlternatives) {
		if len(window.Alternatives) > 0 {
			// No markup is rendered in a passage of Readings, so it must have its match without that.
			f.matcher = f.compile().plainMatcher
			f.addPassages(window, truthUnknown, possiblePassageBytes)
		}
	}
}

// addPassages adds a passage for each predicate that has none yet, and whose value for window is expected.
func (f *PassageFinder) addPassages(window reading.Text, expected truthValue, passageBytes int) {
	if !slices.Contains(f.isFound, false) {
		return
	}
	var pending []int
	for index, result := range f.evaluatePredicates(window) {
		if expected == truthTrue && hasAnchor(f.predicates[index].Predicate) { // listRegexPassages has decided it.
			continue
		}
		if result == expected && !f.isFound[index] {
			pending = append(pending, index)
		}
		// A certain match makes the readings irrelevant.
		f.isFound[index] = f.isFound[index] || result == expected || result == truthTrue && len(window.Alternatives) > 0
	}
	// Consecutive passages overlap by half, so one of them holds any match of up to half their length.
	for ; len(pending) > 0; passageBytes *= 4 {
		for start, end := 0, -1; len(pending) > 0 && end < len(window.Value); {
			end = findNextBoundary(window.Value, start, passageBytes)
			passage, pendingCount := window.Slice(start, end), len(pending)
			results := f.evaluatePredicates(passage)
			pending = slices.DeleteFunc(pending, func(index int) bool { return results[index] >= expected })
			if len(pending) < pendingCount {
				f.passages = append(f.passages, passage)
			}
			start = findNextBoundary(window.Value, start, passageBytes/2)
		}
		if passageBytes >= len(window.Value) {
			return
		}
	}
}

// findNextBoundary is FindWordBoundary for an offset after start, even if that lies in a long word.
func findNextBoundary(text string, start, byteCount int) int {
	offset := FindWordBoundary(text, start+byteCount)
	if offset > start {
		return offset
	}
	for offset = min(len(text), start+byteCount); offset < len(text) && !utf8.RuneStart(text[offset]); {
		offset++
	}
	return offset
}

func (f *PassageFinder) getMatcher() *Matcher {
	if f.matcher == nil {
		f.matcher = f.compile().markupMatcher
	}
	return f.matcher
}

// evaluatePredicates returns the value of each predicate for a row whose field is text.
func (f *PassageFinder) evaluatePredicates(text reading.Text) []truthValue {
	value := record.AppendString(make([]byte, 0, len(text.Value)+len(text.Value)/16+2), text.Value)
	row := record.Record{Members: []record.Member{{Name: []byte(f.field), Value: value}}}
	var readings Readings
	if len(text.Alternatives) > 0 {
		readings = Readings{f.field: {Passages: []reading.Text{text}}}
	}
	state := f.getMatcher().WithGuard(f.Guard).startEvaluation(&row, readings)
	defer state.release()
	f.matcher.startExactPass(state)
	operands, _ := f.matcher.root.(orNode)
	results := make([]truthValue, len(operands))
	for index, operand := range operands {
		results[index] = operand.evaluate(state)
	}
	return results
}

// splitWindows yields parts of text that overlap so far that one of them holds any match, until each predicate has a passage.
func (f *PassageFinder) splitWindows(text reading.Text, findAlternatives func(string) []reading.Alternative) iter.Seq[reading.Text] {
	return func(yield func(reading.Text) bool) {
		stepBytes := WindowBytes
		f.exceedsLimit = f.exceedsLimit || len(f.predicates) > 0 && hasUnlisted(text)
		for start, end, isDone := 0, -1, false; !isDone && !f.exceedsLimit && slices.Contains(f.isFound, false); {
			window := cutWindow(text, start, end, &stepBytes, findAlternatives)
			end = start + len(window.Value)
			f.alternativeCount += len(window.Alternatives)
			f.exceedsLimit = hasExcessAlternatives(window) || f.alternativeCount > maxAlternativeCount || !f.Guard.admitBytes(len(window.Value)) ||
				!f.Guard.runWindow(len(window.Value), len(window.Alternatives), func() {
					if isDone = !yield(window) || end == len(text.Value); !isDone {
						start += f.findOverlap(window, findExit(text, end)-start)
					}
				})
		}
	}
}

func hasUnlisted(text reading.Text) bool {
	return slices.ContainsFunc(text.Alternatives, reading.Alternative.IsUnlisted)
}

func hasExcessAlternatives(window reading.Text) bool {
	return len(window.Alternatives) > maxWindowAlternativeCount || hasUnlisted(window)
}

// cutWindow returns the window from start that exceeds the previous one, which ended at previousEnd, by stepBytes or
// by their overlap. It lowers stepBytes while the window has too many alternatives.
func cutWindow(
	text reading.Text, start, previousEnd int, stepBytes *int, findAlternatives func(string) []reading.Alternative,
) reading.Text {
	for overlapBytes := previousEnd - start; ; *stepBytes /= 2 {
		window := text.Slice(start, FindWordBoundary(text.Value, previousEnd+max(*stepBytes, overlapBytes)))
		if findAlternatives != nil {
			window.Alternatives = mergeAlternatives(window.Alternatives, findAlternatives(window.Value))
		}
		if !hasExcessAlternatives(window) || *stepBytes <= max(minWindowBytes, overlapBytes) {
			return window
		}
	}
}

// findExit returns the first offset from which a match may leave a window that ends at end, also through an alternative.
func findExit(text reading.Text, end int) int {
	if index := slices.IndexFunc(text.Alternatives, func(a reading.Alternative) bool { return a.End > end }); index >= 0 {
		return min(end, text.Alternatives[index].Start)
	}
	return end
}

func mergeAlternatives(first, second []reading.Alternative) []reading.Alternative {
	if len(first) == 0 {
		return second
	}
	return reading.Sort(append(first, second...))
}

// findOverlap returns an offset in window before which no match starts that continues past exit.
func (f *PassageFinder) findOverlap(window reading.Text, exit int) int {
	// Even one word needs an overlap: in a script without spaces, a window ends inside a word.
	for overlapBytes := PassageBytes; overlapBytes < exit; overlapBytes *= 2 {
		start := FindWordBoundary(window.Value, exit-overlapBytes)
		if countFewestWords(window, start, exit) > f.compile().spannedWordCount {
			return start
		}
	}
	return 0
}

// countSpannedWords returns a bound on the words of a match of predicate.
func countSpannedWords(predicate *query.Predicate) int {
	if predicate.Operator == query.OpRegex {
		return maxPossibleRegexWordCount
	}
	if predicate.Pattern == nil {
		return max(1, len(SplitWords(predicate.Value)))
	}
	return countPatternWords(predicate.Pattern)
}

func countPatternWords(pattern *query.Pattern) int {
	wordCount := pattern.Distance + len(pattern.Text)
	for index := range pattern.Operands {
		wordCount += countPatternWords(&pattern.Operands[index])
	}
	return wordCount
}

// countFewestWords returns the least number of words that a reading of text has between the offsets start and end.
func countFewestWords(text reading.Text, start, end int) int {
	part := reading.Text{Value: text.Value[start:end]}
	for _, alternative := range text.Alternatives {
		if alternative.Start < start || alternative.End > end {
			alternative = reading.Alternative{Start: max(alternative.Start, start), End: min(alternative.End, end)}
		}
		if alternative.Start < alternative.End {
			part.Alternatives = reading.AppendShifted(part.Alternatives, []reading.Alternative{alternative}, -start)
		}
	}
	graph := buildLattice(part, textForm{}, new(normalizer))
	wordCountByVertex := slices.Repeat([]int32{math.MaxInt32}, len(graph.isReachable))
	wordCountByVertex[graph.edges[0].from] = 0
	for _, current := range graph.edges {
		wordCountByVertex[current.to] = min(wordCountByVertex[current.to], wordCountByVertex[current.from]+current.wordCount)
	}
	return int(wordCountByVertex[graph.edges[len(graph.edges)-1].to])
}

// FindWordBoundary returns the last offset up to maxOffset that splits no word. In a run of letters that is longer
// than a word, as in a script without spaces, it returns the last that splits no character.
func FindWordBoundary(text string, maxOffset int) int {
	const maxWordBytes = 256
	if maxOffset >= len(text) {
		return len(text)
	}
	for maxOffset > 0 && !utf8.RuneStart(text[maxOffset]) {
		maxOffset--
	}
	for offset := maxOffset; offset >= max(0, maxOffset-maxWordBytes); offset-- {
		if character := rune(text[offset]); offset == 0 || (character < utf8.RuneSelf && !query.IsWordCharacter(character)) {
			return offset
		}
	}
	return maxOffset
}
