package match

import (
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/base/reading"
	"github.com/fedsearch/fedsearch/internal/query"
)

func generateRegex(random *rand.Rand) (pattern string) {
	for range 1 + random.IntN(4) {
		pattern += pick(random, "a", "b", "ab", "K", "s", "é", "1", `\d`, `\w`, `\s`, ".", "[^a]", "(a|1 )", "-") + pick(random, "", "", "", "+", "?", "{2}", "*")
	}
	return pick(random, "", "", `\b`, "^", "(?m)^", `\B`) + pattern + pick(random, "", "", `\b`, "$", "(?m)$")
}

func generateRegexText(random *rand.Rand, maxPieceCount int) (text string) {
	for range random.IntN(maxPieceCount) {
		text += pick(random, "a", "B", "ab", "k", "\u212A", "ſ", "É", "1", "2", " ", "\n", "-", "x", "東")
	}
	return text
}

func TestRegexPrefiltersLoseNoMatch(t *testing.T) {
	random, matchCount := rand.New(rand.NewPCG(1, 2)), 0
	for range 2000 {
		pattern := generateRegex(random)
		reference := regexp.MustCompile("(?i)" + pattern)
		for range 20 {
			text := generateRegexText(random, 16)
			isMatch := getRegex(pattern).findGuardedMatch(nil, []byte(text), new([]byte)) != nil
			require.Equal(t, reference.MatchString(text), isMatch, "%q in %q", pattern, text)
			if isMatch {
				matchCount++
			}
		}
	}
	assert.Greater(t, matchCount, 4000)
}

func TestRegexMatchesIfAndOnlyIfSomeReadingDoes(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for range 5000 {
		var text reading.Text
		for range random.IntN(4) {
			text.Value += generateRegexText(random, 3) + "a"
			start := len(text.Value)
			text.Value += generateRegexText(random, 3)
			text.Alternatives = append(text.Alternatives, reading.Alternative{Start: start, End: len(text.Value), Text: generateRegexText(random, 3)})
		}
		pattern := generateRegex(random)
		expected := slices.ContainsFunc(listReadings(text, 0), regexp.MustCompile("(?i)"+pattern).MatchString)
		require.Equal(t, expected, matchAnyReading(getRegex(pattern).program, text), "%q in %+v", pattern, text)
	}
}

func TestRegexIsPossibleThroughInvisibleCharacters(t *testing.T) {
	for members, expected := range map[string]Result{
		`"text":"IBAN DE89 3704"`: Certain, `"subject":["x","de89 3704"]`: Certain, `"text":"DE89\u00a037\u200b04"`: Possible,
		`"text":["DE89","3704"]`: No, `"custodian":"DE89 3704"`: No,
	} {
		row := parseRow(t, members)
		assert.Equal(t, expected, compileQuery(t, `regex("DE\d\d \d{4}")`).Evaluate(row), members)
		assert.Equal(t, Certain-expected, compileQuery(t, `NOT regex("DE\d\d \d{4}")`).Evaluate(row), members)
	}
}

func TestPassageHoldsARegexMatchThatSpansWindows(t *testing.T) {
	filler := strings.Repeat("filler ", WindowBytes/7)
	value := filler[1000:] + "begin " + filler[:20_000] + " end " + filler
	parsed, err := query.Parse(`text:(regex("begin.*end") OR regex("^begin|^ ?filler begin|filler$"))`)
	require.NoError(t, err)
	passages := NewPassageFinder("text", parsed.Bind(testSchema), true).ListPassages([]string{value}, true)
	require.Len(t, passages, 1, "an anchor must not match at the edge of a window")
	assert.Regexp(t, "begin.*end", passages[0])
	assert.Less(t, len(passages[0]), 30_000)
}

func BenchmarkRegex(b *testing.B) {
	row := parseRow(b, `"text":"`+strings.Repeat("Please pay invoice 4711 of 2024-03-01 to our usual account, thank you. ", 60)+`"`)
	for _, pattern := range []string{`\b\d{3}-\d{2}-\d{4}\b`, `[a-z]{2}\d{2}( ?\d{4}){4}`, `kick.?back`} {
		b.Run(pattern, func(b *testing.B) {
			matcher := compileQuery(b, `regex("`+pattern+`")`)
			b.SetBytes(int64(len(row.JSON)))
			for b.Loop() {
				matcher.Match(row)
			}
		})
	}
}
