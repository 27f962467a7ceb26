package match

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/query/fold"
)

func generateWords(random *rand.Rand, alphabet string, maxWordCount int) []string {
	letters, words := []rune(alphabet), make([]string, 1+random.IntN(maxWordCount))
	for index := range words {
		for range 1 + random.IntN(3) {
			words[index] += string(letters[random.IntN(len(letters))])
		}
	}
	return words
}

// generatePattern returns the words of a phrase, each of which ends in a letter or in *.
func generatePattern(random *rand.Rand) []string {
	words := generateWords(random, "abéabé?*", 2)
	for index, word := range words {
		if !strings.ContainsAny(word, "abé") || strings.HasSuffix(word, "?") {
			words[index] += "a"
		}
	}
	return words
}

// findReferenceMatches returns the index of each occurrence of pattern in words, by one regular expression for each word.
func findReferenceMatches(words, pattern []string) (indexes []int) {
	toRegexp := strings.NewReplacer("?", ".", "*", ".*")
	for index := 0; index+len(pattern) <= len(words); index++ {
		if slices.EqualFunc(words[index:index+len(pattern)], pattern, func(word, glob string) bool {
			return regexp.MustCompile("^" + toRegexp.Replace(glob) + "$").MatchString(word)
		}) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func TestProximityAndWildcardsAgreeWithReference(t *testing.T) {
	const seedCount = 3000
	matchCount := 0
	for seed := range uint64(seedCount) {
		random := rand.New(rand.NewPCG(seed, 0))
		words, left, right := generateWords(random, "abé", 40), generatePattern(random), generatePattern(random)
		distance, kind := random.IntN(4), []query.PatternKind{query.PatternNear, query.PatternBefore}[seed%2]
		expected := false
		for _, leftIndex := range findReferenceMatches(words, left) {
			for _, rightIndex := range findReferenceMatches(words, right) {
				gap := rightIndex - leftIndex - len(left)
				if gap < 0 && kind == query.PatternNear {
					gap = leftIndex - rightIndex - len(right)
				}
				expected = expected || (gap >= 0 && gap <= distance)
			}
		}
		pattern := &query.Pattern{Kind: kind, Distance: distance, Operands: []query.Pattern{{Text: strings.Join(left, " ")}, {Text: strings.Join(right, "-")}}}
		filter := query.NewFilter(query.Predicate{Field: "text", Type: query.Text, Operator: query.OpPattern, Pattern: pattern})
		row := parseRow(t, `"text":`+encodeString(strings.ToUpper(strings.Join(words, ", ")), random.Uint64()))
		require.Equal(t, expected, Compile(filter).Match(row), "seed %d: %s on %s", seed, filter, words)
		if expected {
			matchCount++
		}
	}
	require.Greater(t, matchCount, seedCount/20, "the generator must produce matches")
}

func TestLenientTextMatchesEitherReading(t *testing.T) {
	pieces := []string{"\u200B", "\u00AD", "\u200D", "ı", "İ", "\u0307", "I", "\n"}
	for seed := range uint64(3000) {
		random := rand.New(rand.NewPCG(seed, 0))
		text := generateText(random, 3) + pieces[random.IntN(len(pieces))] + generateText(random, 3)
		repaired, _ := fold.Repair(nil, []byte(text))
		for _, word := range slices.Concat(SplitWords(text), SplitWords(string(repaired)), []string{"a", "ai", "東京"}) {
			predicate := query.Predicate{Field: "text", Type: query.Text, Operator: query.OpMatch, Value: word, IsLenient: true}
			expected := matchReference(text, &predicate) || matchReference(string(repaired), &predicate)
			if predicate.IgnoresAccents = seed%3 == 0; predicate.IgnoresAccents {
				plain := query.Predicate{Operator: query.OpMatch, Value: fold.RemoveAccents(word)}
				expected = matchReference(fold.RemoveAccents(FoldText(text)), &plain) || matchReference(fold.RemoveAccents(FoldText(string(repaired))), &plain)
			}
			row := parseRow(t, `"text":`+encodeString(text, random.Uint64()*(seed%2)))
			require.Equal(t, expected, Compile(query.NewFilter(predicate)).Match(row), "seed %d: %+q on %+q", seed, word, text)
		}
	}
}

// generateQuery returns a query of Grammar2 whose terms are excerpts of text, so that many match.
func generateQuery(random *rand.Rand, text string) string {
	generateTerm := func() string {
		characters := []rune(text)
		start := random.IntN(len(characters))
		excerpt := slices.Clone(characters[start:min(start+1+random.IntN(6), len(characters))])
		excerpt[random.IntN(len(excerpt))] = []rune{'*', '?', '*', excerpt[0]}[random.IntN(4)]
		return []string{query.QuoteValue(string(excerpt)), string(excerpt), "*" + string(excerpt), "~" + string(excerpt)}[random.IntN(4)]
	}
	forms := []string{"%s %s", "%s NEAR/9 %s", "%s OR NOT %s", "from:%s OR to:%s", "participants:%s OR %s", "NOT (%s W/1 %s)"}
	return fmt.Sprintf(forms[random.IntN(len(forms))], generateTerm(), generateTerm())
}

// TestPushdownLosesNoMatch plays a source that has only the rules of the native protocol.
func TestPushdownLosesNoMatch(t *testing.T) {
	const seedCount = 20000
	narrowedMatchCount := 0
	for seed := range uint64(seedCount) {
		random := rand.New(rand.NewPCG(seed, 0))
		pushdown := []query.Pushdown{query.PushdownExact, query.PushdownInexact}[seed%2]
		schema := query.Schema{
			{Name: "from", Type: query.Keyword, Pushdown: query.PushdownInexact, Traits: query.TraitWordSearch},
			{Name: "text", Type: query.Text, Pushdown: pushdown},
			{Name: "to", Type: query.Keyword, Pushdown: pushdown},
		}
		text := generateText(random, 8) + []string{"", "\u200B", "@", "ı"}[random.IntN(4)] + generateText(random, 4)
		queryText := generateQuery(random, text)
		parsed, err := query.Parse(queryText)
		if err != nil {
			continue
		}
		filter := parsed.Bind(schema)
		pushed, residual := query.Split(filter, func(predicate *query.Predicate) query.Pushdown {
			field, _ := schema.Find(predicate.Field)
			return field.Pushdown
		}, seed%8 < 2)
		pushed = pushed.MapPredicates(func(leaf query.Filter) query.Filter {
			sent := query.Predicate{Field: leaf.Predicate.Field, Type: query.Keyword, Operator: leaf.Predicate.Operator, Value: leaf.Predicate.Value}
			require.Contains(t, []query.Operator{query.OpEqual, query.OpPrefix, query.OpMatch, query.OpMatchPrefix}, sent.Operator)
			if sent.Operator == query.OpMatch || sent.Operator == query.OpMatchPrefix {
				require.NotEqual(t, "to", sent.Field)
				sent.Type = query.Text
			}
			return query.NewFilter(sent)
		})
		encoded := encodeString(text, 0)
		row := parseRow(t, fmt.Sprintf(`"from":%s,"text":%s,"to":%s`, encoded, encoded, encoded))
		expected := Compile(filter).Match(row)
		require.Equal(t, expected, Compile(pushed).Match(row) && Compile(residual).Match(row), "seed %d: %+q on %+q, pushed %s", seed, queryText, text, pushed)
		if expected && pushed.Kind != query.KindTrue {
			narrowedMatchCount++
		}
	}
	require.Greater(t, narrowedMatchCount, seedCount/50, "the generator must produce matches")
}

// TestPatternImpliesItsWords tests patterns without the guard that Compile derives from Pattern.Relax.
func TestPatternImpliesItsWords(t *testing.T) {
	var buffers normalizer
	for seed := range uint64(20000) {
		random := rand.New(rand.NewPCG(seed, 0))
		text := generateText(random, 6)
		characters := []rune(strings.NewReplacer(`\`, " ", "*", " ").Replace(text))
		characters[random.IntN(len(characters))] = []rune{'*', '?'}[seed%2]
		pattern := query.Pattern{Text: string(characters[random.IntN(len(characters)):])}
		form := textForm{ignoresAccents: seed%4 < 2}
		if compileTextPattern(&pattern, form.ignoresAccents, &buffers).occursIn(nil, form.splitWords([]byte(text), &buffers)) {
			words := pattern.Relax(query.Predicate{Field: "text", Type: query.Text, IgnoresAccents: form.ignoresAccents})
			require.True(t, Compile(words).Match(parseRow(t, `"text":`+encodeString(text, 0))), "seed %d: %+q on %+q", seed, pattern.Text, text)
		}
	}
}
