package spelling

import (
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"
	"unicode"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/query/fold"
	"github.com/fedsearch/fedsearch/internal/query/match"
	"github.com/fedsearch/fedsearch/internal/record"
)

func TestListSpellings(t *testing.T) {
	for keyword, expected := range map[string][]string{
		"Bob":      {"bob"},
		"KO":       {"ko", "\u212ao"},
		"of\ufb01": {"offi", "o\ufb00i", "of\ufb01", "o\ufb03"},
		"n\u00e9":  {"ne\u0301", "ne\u0341", "n\u00e9", "n\u00c9"},
		"vi\u1ec7": nil,
		"a\x00":    nil,
		"ssssssss": nil,
	} {
		pattern, _ := ExpandKeyword(keyword)
		assert.ElementsMatch(t, expected, pattern.ListSpellings(100), keyword)
	}
}

func TestVariantsAreComplete(t *testing.T) {
	count := 0
	for codePoint := rune(0x80); codePoint <= unicode.MaxRune; codePoint++ {
		character := string(codePoint)
		if unicode.In(codePoint, unicode.L, unicode.M, unicode.N, unicode.P, unicode.S, unicode.Z) && canonicalize(character) != character {
			count++
		}
	}
	assert.Len(t, listVariants(), count)
}

// alphabets are small, so that random terms often match random values.
var alphabets = [][]rune{
	[]rune("sSt\u017f\u00df\u1e9e\ufb06 -"),
	[]rune("fFi\ufb00\ufb01\ufb03\u0130\u0131I\u0307."),
	[]rune("eE\u00e9\u00c9\u0301\u0341\u0323\u0316\u1eb9k\u212a "),
	[]rune("\u03b1\u0391\u03b9\u0345\u1fb3\u1fb4\u0301\u03ac\u1fbe "),
	[]rune("a1\u8c48\uf900\u304b\u304c\u3099\ufe00\n、"),
	[]rune("\uac00\uac01\u1100\u1161\u11a8\u0e01\u0e38\u0e48 "),
	[]rune(`a]^-\[.*|(;` + "\u037e\n"),
}

func TestPatternsAgreeWithMatcher(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	generateText := func(alphabet []rune, maxLength int) string {
		text := make([]rune, 1+random.IntN(maxLength))
		for index := range text {
			text[index] = alphabet[random.IntN(len(alphabet))]
		}
		return string(text)
	}
	matchCount := 0
	for _, alphabet := range alphabets {
		for range 150 {
			term := generateText(alphabet, 3)
			values := make([]string, 300)
			for index := range values {
				values[index] = generateText(alphabet, 4)
			}
			for _, operator := range []query.Operator{query.OpEqual, query.OpPrefix, query.OpMatch, query.OpMatchPrefix} {
				matchCount += checkPattern(t, operator, term, values)
			}
		}
	}
	assert.Greater(t, matchCount, 10_000)
}

// checkPattern returns the number of values that match the term.
func checkPattern(t *testing.T, operator query.Operator, term string, values []string) (matchCount int) {
	predicate := &query.Predicate{Field: "value", Type: query.Keyword, Operator: operator, Value: term}
	var expression string
	var isExact bool
	switch operator {
	case query.OpEqual:
		var pattern Pattern
		if pattern, isExact = ExpandKeyword(term); pattern != nil {
			expression = "^" + pattern.FormatRegexp() + "$"
		}
	case query.OpPrefix:
		expression = "^" + ExpandPrefix(term).FormatRegexp()
	default:
		if !strings.ContainsFunc(term, query.IsWordCharacter) {
			return 0
		}
		predicate.Type = query.Text
		expression = FormatPhraseRegexp(ExpandWords(term, operator == query.OpMatchPrefix), "") + "|" + IrregularCharacters
	}
	compiled := regexp.MustCompile("(?s)" + expression)
	matcher := match.Compile(query.Filter{Kind: query.KindPredicate, Predicate: predicate})
	var builder record.Builder
	var row record.Record
	for _, value := range values {
		builder.Reset("1")
		builder.AddString("value", value)
		require.NoError(t, builder.Finish(&row))
		expected := matcher.Match(&row)
		if expected {
			matchCount++
		}
		if expected || isExact {
			require.Equal(t, expected, compiled.MatchString(value), "%s %+q on %+q", operator, term, value)
		}
	}
	return matchCount
}

func TestInvisibleCharactersAreThoseOfTheEngine(t *testing.T) {
	pattern := regexp.MustCompile("[" + InvisibleCharacters + "]")
	for character := range rune(unicode.MaxRune) {
		if pattern.MatchString(string(character)) != fold.IsInvisible(character) {
			t.Errorf("InvisibleCharacters and fold.IsInvisible differ at %U", character)
		}
	}
}
