package opensearch

import (
	"encoding/json"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/fedsearch/fedsearch/internal/connector/common/spelling"
	"github.com/fedsearch/fedsearch/internal/query/markup"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
)

var compactTestWords = strings.Fields("x to ito dana aaab abab ababac stand fist asset offshore kickback 471 123457 11112 0047110815 v2 müller über дом дада перевод straße é")

func compileTermPattern(expressions ...string) *regexp.Regexp {
	return regexp.MustCompile("^(?s:" + strings.Join(expressions, "|") + ")$")
}

// generateNearMiss returns a term that consists of parts of word, separators and other letters.
func generateNearMiss(random *rand.Rand, word string, separators []string) (term string) {
	letters := []rune(word)
	for range random.IntN(7) {
		switch random.IntN(5) {
		case 0, 1:
			term += string(letters[:1+random.IntN(len(letters))])
		case 2:
			term += string(letters[random.IntN(len(letters)):])
		default:
			term += separators[random.IntN(len(separators))]
		}
	}
	return term
}

func TestCompactFormsAcceptEveryTermWithAFragment(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	pieces := []string{".", ".", "_", "'", "’", "·", ";", "q", "7", "é", "я", "ſ", "ﬀ", "\u0308", "𝐀", "shy", "97"}
	for _, text := range compactTestWords {
		for mode := range 4 {
			isPrefix, readsMarkup := mode&1 == 1, mode&2 == 2
			word := spelling.ExpandWords(text, isPrefix)[0]
			plain, compact := buildFragmentRegexps(word, isPrefix, readsMarkup, false), buildFragmentRegexps(word, isPrefix, readsMarkup, false)
			compact.applyCompactForms()
			for slot := range plain.covering {
				before, after := compileTermPattern(plain.covering[slot]), compileTermPattern(compact.covering[slot], semicolonTermRegexp)
				for range 300 {
					term := generateNearMiss(random, text, pieces)
					require.True(t, !before.MatchString(term) || after.MatchString(term), "%q covers letter %d of %q in mode %d", term, slot, text, mode)
				}
			}
			joined, letters := compileTermPattern(compact.lone[0]), []rune(text)
			for range 300 {
				start := generateNearMiss(random, text, pieces) + pieces[random.IntN(6)]
				for _, term := range []string{start + text, start + text + "." + generateNearMiss(random, text, pieces)} {
					require.Regexp(t, joined, term, "%q in mode %d", text, mode)
				}
				if fragment := string(letters[:1+random.IntN(len(letters))]); compileTermPattern(plain.lone[0]).MatchString("." + fragment) {
					require.Regexp(t, joined, start+fragment, "%q in mode %d", text, mode)
				}
			}
		}
	}
}

func TestTermListHasTheTermsOfItsExpression(t *testing.T) {
	assert.Equal(t, termList{strings.Fields("b p s br sub sup zwj zwnj frac12 frac14"), []string{"0*1", "[a-z]", "[Üü]"}},
		parseTermList("[bps]|br|su[bp]|zwn?j|0*1|[a-z]|[Üü]|frac(14|12)"))
	for expression, list := range map[string]termList{markup.TermExpression: listMarkupTerms(), markup.UnterminatedSeparatorExpression: listSeparatorTerms()} {
		assert.Greater(t, len(list.literals), 30)
		for _, literal := range list.literals {
			assert.Regexp(t, compileTermPattern(expression), literal)
		}
	}
}

// buildTextQuery returns the query for text on one text field.
func buildTextQuery(t *testing.T, text string, order source.Order, revision source.RuleRevision) string {
	opened := conformance.NewSubject(t, Open, "{name: test, type: opensearch, url: 'http://127.0.0.1:1', index: cases, id_field: key, fields: {body: {type: text}}}").
		OpenConnector(t)
	concrete, _ := source.As[*connector](opened)
	request := conformance.NewRequest(t, opened, text)
	request.Order, request.RuleRevision = order, revision
	m := &mapping{fieldByPath: map[string]indexedField{"body": {typeName: "text", isSearchable: true, textPath: "body"}}, indexNames: []string{"cases"}}
	encoded, err := json.Marshal(concrete.buildQuery(m, request))
	require.NoError(t, err)
	return string(encoded)
}

// The turns of an interleave count hits, so a stored one must keep its query. The hash is that of the last release with token format 6.
func TestStoredInterleaveKeepsItsQuery(t *testing.T) {
	words := strings.Fields("x ito dana offshore kickback 471 v2 müller дом straße")
	for _, order := range []source.Order{source.OrderSource, source.OrderOldest} {
		var queries string
		for _, text := range slices.Concat(words, []string{"pay*", `"wire money"`, strings.Join(words, " OR ")}) {
			queries += buildTextQuery(t, text, order, source.RuleRevisionFormat6)
		}
		assert.Equal(t, uint64(0xad7a9257fca5813c), xxh3.HashString(queries), order)
	}
}

// Each of these makes Lucene build the states of an expression twice.
func TestWordHasNoAmbiguousExpression(t *testing.T) {
	for _, text := range compactTestWords {
		encoded := buildTextQuery(t, text, source.OrderSource, source.RuleRevisionCurrent)
		assert.NotContains(t, encoded, ")?_?", text)
		assert.NotContains(t, encoded, afterReferenceRegexp+")?", text)
		assert.NotRegexp(t, `"value":"\.\*[^"]*\.\*`, encoded, text)
	}
}
