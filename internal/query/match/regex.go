package match

import (
	"bytes"
	"regexp"
	"regexp/syntax"
	"slices"
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"
	"weak"

	"golang.org/x/text/unicode/norm"

	"github.com/fedsearch/fedsearch/internal/base/reading"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/query/fold"
)

const (
	// maxPossibleRegexWordCount is the longest match through another reading that is sure to be found across two windows.
	maxPossibleRegexWordCount = 100
	minCachedRegexCount       = 1024
	// maxUninterruptedRegexCost covers every text for which package regexp can use its faster, backtracking matcher.
	maxUninterruptedRegexCost = sliceCost
)

// regex is a compiled query.OpRegex. Package regexp reads about 20 MB/s, so two tests at memory speed select what it reads.
type regex struct {
	expression *regexp.Regexp
	program    *syntax.Prog
	// literal is lower-case ASCII text that every match contains, or empty.
	literal []byte
	// A match has at least minLength bytes, all of which are in alphabet.
	alphabet  [256]bool
	minLength int
}

// regexCache lets the matchers of a search share an expression, which takes up to 200 KB. It keeps none alive, since only the
// lease of a request covers that memory.
var regexCache struct {
	sync.Mutex
	regexByPattern map[string]weak.Pointer[regex]
	// maxCount is the size at which the entries of collected expressions are removed.
	maxCount int
}

func getRegex(pattern string) *regex {
	regexCache.Lock()
	defer regexCache.Unlock()
	if cached := regexCache.regexByPattern[pattern].Value(); cached != nil {
		return cached
	}
	if regexCache.regexByPattern == nil || len(regexCache.regexByPattern) >= regexCache.maxCount {
		remaining := map[string]weak.Pointer[regex]{}
		for known, pointer := range regexCache.regexByPattern {
			if pointer.Value() != nil {
				remaining[known] = pointer
			}
		}
		regexCache.regexByPattern, regexCache.maxCount = remaining, max(2*len(remaining), minCachedRegexCount)
	}
	// The parser and the decoder of filters have validated pattern.
	parsed, _ := query.ParseRegex(pattern)
	program, _ := syntax.Compile(parsed)
	compiled := &regex{
		expression: regexp.MustCompile("(?i)" + pattern), program: program,
		literal: []byte(findRequiredLiteral(parsed)), minLength: computeMinLength(parsed),
	}
	compiled.buildAlphabet()
	regexCache.regexByPattern[strings.Clone(pattern)] = weak.Make(compiled)
	return compiled
}

func (r *regex) buildAlphabet() {
	for index := range r.program.Inst {
		instruction := &r.program.Inst[index]
		for character := range rune(utf8.RuneSelf) {
			r.alphabet[character] = r.alphabet[character] || consumesRune(instruction, character)
		}
		hasOtherRune := slices.ContainsFunc(instruction.Rune, func(character rune) bool { return character >= utf8.RuneSelf })
		// K and S also equal the Kelvin sign and the long s.
		if hasOtherRune || consumesRune(instruction, '\u212A') || consumesRune(instruction, '\u017F') {
			copy(r.alphabet[utf8.RuneSelf:], slices.Repeat([]bool{true}, 256-utf8.RuneSelf))
		}
	}
}

func consumesRune(instruction *syntax.Inst, character rune) bool {
	switch instruction.Op {
	case syntax.InstRuneAny:
		return true
	case syntax.InstRuneAnyNotNL:
		return character != '\n'
	case syntax.InstRune, syntax.InstRune1:
		return instruction.MatchRune(character)
	default:
		return false
	}
}

func computeMinLength(parsed *syntax.Regexp) (length int) {
	switch parsed.Op {
	case syntax.OpLiteral:
		return len(parsed.Rune)
	case syntax.OpCharClass, syntax.OpAnyChar, syntax.OpAnyCharNotNL:
		return 1
	case syntax.OpConcat, syntax.OpCapture, syntax.OpPlus:
		for _, operand := range parsed.Sub {
			length += computeMinLength(operand)
		}
	case syntax.OpAlternate:
		length = computeMinLength(parsed.Sub[0])
		for _, operand := range parsed.Sub[1:] {
			length = min(length, computeMinLength(operand))
		}
	}
	return length
}

// findRequiredLiteral returns the longest run of ASCII characters that every match has, in lower case.
func findRequiredLiteral(parsed *syntax.Regexp) (longest string) {
	var candidates []string
	switch parsed.Op {
	case syntax.OpLiteral:
		isOther := func(character rune) bool { return character > unicode.MaxASCII }
		for _, run := range strings.FieldsFunc(string(parsed.Rune), isOther) {
			candidates = append(candidates, strings.ToLower(run))
		}
	case syntax.OpConcat, syntax.OpCapture, syntax.OpPlus:
		for _, operand := range parsed.Sub {
			candidates = append(candidates, findRequiredLiteral(operand))
		}
	}
	for _, candidate := range candidates {
		if len(candidate) > len(longest) {
			longest = candidate
		}
	}
	return longest
}

// findGuardedMatch returns the offsets of the start and the end of a match in text, or nil, as it does once guard has an error. It overwrites buffer.
func (r *regex) findGuardedMatch(guard *Guard, text []byte, buffer *[]byte) []int {
	if !guard.admitWork(len(text)) || !r.mayContainLiteral(text, buffer) {
		return nil
	}
	if r.minLength == 0 {
		return r.findIndex(guard, text)
	}
	// Every run of minLength bytes covers one of the tested offsets.
	for offset := r.minLength - 1; offset < len(text) && guard.Err() == nil; offset += r.minLength {
		if !r.alphabet[text[offset]] {
			continue
		}
		start, end := r.findRun(text, offset)
		offset = end
		if end-start < r.minLength {
			continue
		}
		// No match can include the byte on either side, which is what \b, ^ and $ test. Alone it may be invalid UTF-8.
		start, end = max(start-1, 0), min(end+1, len(text))
		if bounds := r.findIndex(guard, text[start:end]); bounds != nil {
			return []int{start + bounds[0], start + bounds[1]}
		}
	}
	return nil
}

// findIndex reads a long text through a reader, since package regexp cannot be interrupted otherwise.
func (r *regex) findIndex(guard *Guard, text []byte) []int {
	switch cost := len(text) * len(r.program.Inst); {
	case guard != nil && cost > maxUninterruptedRegexCost:
		return r.expression.FindReaderIndex(guardedReader{bytes.NewReader(text), guard, len(r.program.Inst)})
	case guard.admitWork(cost):
		return r.expression.FindIndex(text)
	default:
		return nil
	}
}

// findRun returns the bounds of the bytes of the alphabet around offset.
func (r *regex) findRun(text []byte, offset int) (start, end int) {
	for start = offset; start > 0 && r.alphabet[text[start-1]]; {
		start--
	}
	for end = offset; end < len(text) && r.alphabet[text[end]]; {
		end++
	}
	return start, end
}

func (r *regex) mayContainLiteral(text []byte, buffer *[]byte) bool {
	if len(r.literal) == 0 {
		return true
	}
	if !bytes.ContainsFunc(r.literal, unicode.IsLetter) {
		return bytes.Contains(text, r.literal)
	}
	*buffer = append((*buffer)[:0], text...)
	for index, current := range *buffer {
		(*buffer)[index] = lowerCaseBytes[current]
	}
	return bytes.Contains(*buffer, r.literal) || bytes.Contains(text, []byte("\u212A")) || bytes.Contains(text, []byte("\u017F"))
}

var lowerCaseBytes = func() (table [256]byte) {
	for index := range table {
		if table[index] = byte(index); index >= 'A' && index <= 'Z' {
			table[index] += 'a' - 'A'
		}
	}
	return table
}()

// regexNode is true if an element of its field has a match, and unknown if only another reading has one.
type regexNode struct {
	field, pattern string
	regex          *regex
}

func (n *regexNode) evaluate(state *evaluation) truthValue {
	if !state.isExact || state.guard.Err() != nil {
		return truthUnknown
	}
	var readings FieldReadings
	if state.readings != nil {
		readings = state.readings.readings[n.field]
	}
	result, isAbsent := truthFalse, slices.Contains(readings.AbsentPatterns, n.pattern)
	state.visitTexts(n.field, func(text []byte) {
		switch {
		case result == truthTrue:
		case !isAbsent && n.regex.findGuardedMatch(state.guard, text, &state.scratch) != nil:
			result = truthTrue
		case result == truthFalse && !isASCII(text) && n.matchesNormalized(text, state):
			result = truthUnknown
		}
	})
	if result == truthTrue {
		return truthTrue
	}
	return toPossibility(result == truthUnknown || readings.IsUnknown || slices.ContainsFunc(readings.Passages, func(passage reading.Text) bool {
		return n.regex.findGuardedMatch(state.guard, []byte(passage.Value), &state.scratch) != nil ||
			len(passage.Alternatives) > 0 && state.guard.admitWork(len(passage.Value)*len(n.regex.program.Inst)) && matchAnyReading(n.regex.program, passage)
	}) || state.guard.Err() != nil)
}

// matchesNormalized reports whether text has a match once it is in NFC, has only ASCII spaces and lacks invisible characters.
func (n *regexNode) matchesNormalized(text []byte, state *evaluation) bool {
	normalized := bytes.Map(func(character rune) rune {
		switch {
		case character < utf8.RuneSelf:
			return character
		case fold.IsInvisible(character):
			return -1
		case unicode.Is(unicode.Zs, character):
			return ' '
		default:
			return character
		}
	}, norm.NFC.Bytes(text))
	return !bytes.Equal(normalized, text) && n.regex.findGuardedMatch(state.guard, normalized, &state.scratch) != nil
}

// findRegexMatch returns the bounds of a match in text of predicate, a query.OpRegex, or nil.
func (p *fieldPredicates) findRegexMatch(guard *Guard, predicate *query.Predicate, text string) []int {
	if guard.Err() != nil {
		return nil
	}
	guard.beginEvaluation(p.regexSlots)
	defer guard.endEvaluation()
	return getRegex(predicate.Value).findGuardedMatch(guard, []byte(text), new([]byte))
}

// listRegexPassages is ListPassages for the certain matches of expressions. It reads each value whole, since a match has no
// greatest length, and since ^ and $ would match at the ends of a window.
func (f *PassageFinder) listRegexPassages(values []string, mayCut bool) (passages []string) {
	for _, index := range f.regexIndexes {
		for _, value := range values {
			bounds := f.findRegexMatch(f.Guard, f.predicates[index].Predicate, value)
			if bounds == nil {
				continue
			}
			if mayCut {
				value = f.cutRegexPassage(f.predicates[index].Predicate, value, bounds)
			}
			passages, f.isFound[index] = append(passages, value), true
			break
		}
	}
	return passages
}

// cutRegexPassage returns a part of value that predicate matches, given the bounds of a match. A long match, as that of .*word.*, gives
// way to the first short part of it that matches too.
func (f *PassageFinder) cutRegexPassage(predicate *query.Predicate, value string, bounds []int) string {
	cut := func(start, end int) string {
		return value[FindWordBoundary(value, max(start, 0)):FindWordBoundary(value, end)]
	}
	for start := bounds[0]; bounds[1]-bounds[0] > 2*PassageBytes && start < bounds[1]; start += PassageBytes {
		if passage := cut(start, start+2*PassageBytes); f.findRegexMatch(f.Guard, predicate, passage) != nil {
			return passage
		}
	}
	return cut(bounds[0]-PassageBytes/2, bounds[1]+PassageBytes/2)
}
