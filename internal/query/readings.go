package query

import (
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/fedsearch/fedsearch/internal/query/fold"
)

// readings holds what Grammar2 adds to a literal. Where a value can be read in two ways, the term matches both.
type readings struct {
	// typed is the value before any normalization.
	typed          string
	grammar        Grammar
	ignoresAccents bool
	// isKeywordOnly is true if the term is false, and no error, for a field of another type.
	isKeywordOnly bool
	// ambiguity is the error of a new query if any source declares the field with ambiguousType.
	ambiguity     string
	ambiguousType FieldType
	// isSignAmbiguous is true if the term is an error unless a source declares its field as a number.
	isSignAmbiguous bool
	// mayBeFieldName is true if the term is an error of a new query where it is the name of a field.
	mayBeFieldName bool
	// keywords and texts list the spellings of the value for a field of that type. They are nil in Grammar1.
	keywords, texts []spelling
	// keywordStorage and textStorage spare the usual term, which has one spelling, two allocations.
	keywordStorage, textStorage [1]spelling
	// proximity is set, and replaces the literal, for a term such as a NEAR/5 b. operands lists its terms.
	proximity *Pattern
	operands  []*term
	// regexInstructionCount is the size of the program of regex.
	regexInstructionCount int
	// sequence is set if texts lacks some combinations of the spellings of a phrase's amounts. It matches all of them.
	sequence *Pattern
	// regex is set, and replaces the literal, for regex("a.*b").
	regex string
	// builtinName is the name of the element of grammar6Fields that the term names, or empty.
	builtinName string
}

// spelling is one string that satisfies a term.
type spelling struct {
	text     string
	isPrefix bool
	// isGlob is true if text is in the syntax of Pattern.Text.
	isGlob bool
}

// toGlob returns s in the syntax of Pattern.Text.
func (s spelling) toGlob() string {
	glob := s.text
	if !s.isGlob {
		glob = globEscaper.Replace(glob)
	}
	if s.isPrefix {
		glob += "*"
	}
	return glob
}

func (s spelling) endsWithSeparator() bool {
	last, _ := utf8.DecodeLastRuneInString(strings.TrimRightFunc(s.text, fold.IsInvisible))
	return !isWordPart(last) && (!s.isGlob || last != '*' && last != '?')
}

var (
	// amountPattern accepts a number with or without grouped digits, a currency sign and cents.
	amountPattern = regexp.MustCompile(`^\p{Sc}?([1-9][0-9]{3,11}|[1-9][0-9]{0,2}(?:,[0-9]{3}){1,3}|[1-9][0-9]{0,2}(?:[.'][0-9]{3}){2,3})([.,][0-9]{2})?\p{Sc}?$`)
	yearPattern   = regexp.MustCompile(`^(19|20)[0-9][0-9]$`)
)

func (t *term) addReadings(read value) {
	t.typed = read.text
	if t.start == nil {
		t.start, t.end = parseTimestamp(read.text)
	}
	if t.start == nil && t.grammar >= Grammar7 && strings.ContainsAny(read.text, typographicDashes) {
		plain := term{literal: parseLiteral(replaceDashes(read.text), false)}
		plain.addReadings(value{text: plain.text})
		t.start, t.end = plain.start, plain.end
	}
	t.keywords, t.texts = t.listKeywords(read), addRepairedSpellings(t.listTexts(read.isQuoted))
	t.keywords, t.texts = t.addDomainSpellings(t.addHyphenSpellings(t.keywords)), t.addDomainSpellings(t.texts)
	for index, text := range t.texts {
		// A * extends no word across a separator, so PO-* does not match "possible".
		t.texts[index].isPrefix = text.isPrefix && (t.grammar < Grammar7 || !text.endsWithSeparator())
	}
	t.wildcardIndex = -1
	t.hasWord = t.hasWord || (t.field != "" && t.isPrefix && t.text == "")
}

func (t *term) listKeywords(read value) []spelling {
	keywords, isQuoted := t.keywordStorage[:0], read.isQuoted
	add := func(text string) {
		added := spelling{text: text, isPrefix: t.isPrefix}
		if !isQuoted && t.grammar.hasWildcard(text) {
			added.text = strings.ReplaceAll(text, `\`, `\\`)
			added.isGlob = true
		}
		if isDomain(text) {
			added = spelling{text: "*" + added.toGlob(), isGlob: true}
		}
		// Not every source applies an empty prefix, which asks only for a value.
		added.isGlob = added.isGlob || (t.isPrefix && text == "")
		keywords = appendDistinct(keywords, added)
	}
	add(t.plainText)
	if t.text != t.plainText {
		add(t.text)
	}
	if !isASCII(t.plainText) {
		if visible := strings.Join(strings.FieldsFunc(t.plainText, fold.IsInvisible), ""); visible != "" {
			add(visible)
		}
	}
	if _, address, hasName := strings.Cut(t.plainText, "<"); hasName && strings.Contains(address, "@") && strings.HasSuffix(address, ">") {
		add(strings.TrimSuffix(address, ">"))
	}
	if strings.HasSuffix(t.plainText, ".") && strings.Contains(t.plainText, "@") && !t.isPrefix {
		add(strings.TrimSuffix(t.plainText, ".")) // The address ended a sentence.
	}
	if read.followsTilde {
		add("~" + t.plainText)
	}
	if !isQuoted && strings.Contains(t.plainText, ",") {
		// The parser leaves 17,18 whole, since it may be a number.
		for item := range strings.SplitSeq(t.plainText, ",") {
			if item != "" && len(keywords) < MaxTerms {
				add(item)
			}
		}
	}
	return keywords
}

func (t *term) listTexts(isQuoted bool) []spelling {
	literal := spelling{text: t.plainText, isPrefix: t.isPrefix}
	if t.hasFinalWildcard() {
		literal = spelling{text: t.plainText[:t.wildcardIndex], isPrefix: true}
	}
	if literal.isPrefix && literal.text == "" {
		return []spelling{{text: "*", isGlob: true}}
	}
	if glob, mayBePunctuation := t.grammar.findTextGlob(literal.text, isQuoted); glob != "" {
		texts := []spelling{{text: glob, isPrefix: literal.isPrefix, isGlob: true}}
		if mayBePunctuation {
			texts = append(texts, literal)
		}
		return texts
	}
	texts := append(t.textStorage[:0], literal)
	if t.grammar >= Grammar3 && t.start == nil {
		return t.addNumberSpellings(texts, isQuoted)
	}
	if first, _ := utf8.DecodeRuneInString(literal.text); !literal.isPrefix && t.start == nil && (first <= '9' || first >= utf8.RuneSelf) {
		for _, amount := range listAmounts(amountPattern, literal.text) {
			texts = appendDistinct(texts, spelling{text: amount})
		}
	}
	return texts
}

// listAmounts returns the other ways to write a number such as 1250000. Every separator of digits also separates words,
// so the phrase 1,250,000 matches 1.250.000 and 1 250 000 too.
func listAmounts(pattern *regexp.Regexp, text string) []string {
	parts := pattern.FindStringSubmatch(text)
	if parts == nil || yearPattern.MatchString(text) {
		return nil
	}
	digits, cents := strings.NewReplacer(",", "", ".", "", "'", "", "’", "").Replace(parts[1]), parts[2]
	grouped := digits
	for index := len(digits) - 3; index > 0; index -= 3 {
		grouped = grouped[:index] + "," + grouped[index:]
	}
	if strings.HasSuffix(cents, "00") {
		cents = ""
	}
	return []string{digits + cents, grouped + cents}
}

// addRepairedSpellings lets a term that holds an invisible character or an İ also match the text without it.
func addRepairedSpellings(spellings []spelling) []spelling {
	for _, added := range spellings {
		if isASCII(added.text) {
			continue
		}
		if repaired, isChanged := fold.Repair(nil, []byte(added.text)); isChanged && len(repaired) > 0 {
			added.text = string(repaired)
			spellings = appendDistinct(spellings, added)
		}
	}
	return spellings
}

func isASCII(text string) bool { return utf8.RuneCountInString(text) == len(text) }

func appendDistinct[T comparable](list []T, added T) []T {
	if slices.Contains(list, added) {
		return list
	}
	return append(list, added)
}

// buildTextPattern returns the pattern that the term is for a text field.
func (t *term) buildTextPattern() Pattern {
	if t.proximity != nil {
		return *t.proximity
	}
	union := Pattern{Kind: PatternOr}
	for _, text := range t.texts {
		union.Operands = append(union.Operands, Pattern{Text: text.toGlob()})
	}
	if t.sequence != nil {
		union.Operands = append(union.Operands, *t.sequence)
	}
	if len(union.Operands) == 1 {
		return union.Operands[0]
	}
	return union
}
