package rowfit

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/base/reading"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/query/match"
	"github.com/fedsearch/fedsearch/internal/record"
)

func bindScreenQuery(t testing.TB, text string) query.Filter {
	parsed, err := query.Parse(text)
	require.NoError(t, err, text)
	return parsed.Bind(query.Schema{{Name: "text", Type: query.Text}, {Name: "from", Type: query.Keyword, Traits: query.TraitWordSearch}})
}

var screenQueries = []string{
	"ab", "abs", "ab*", `"ab ba"`, "ab ba", "ab OR ss", "ab -ba", "a?b ab", "ab NEAR/2 ba", "ai", "aé", "aßb", "a日", "aabbaabbaabb", "12", "from:a@b.ab", "from:ab*",
}

// checkScreen requires that a document which the screen rejects has a row which the matcher rejects.
func checkScreen(t *testing.T, filter query.Filter, screen *match.Screen, document Document) (isRejected bool) {
	if !document.IsRejectedBy(screen) {
		return false
	}
	var row record.Record
	require.NoError(t, document.BuildRow(&row, 1<<20, filter))
	if match.Compile(filter).Match(&row) {
		require.Failf(t, "the screen rejects a match", "filter %s, members %+v", filter, document.Members)
	}
	return true
}

func TestScreenRejectsNoMatch(t *testing.T) {
	pieces := append(strings.Fields(`a b a b A B ab ba s i 1 2 @ . a@b.ab aabb é ß ẞ İ ı ſ ａ æ 日 ’ %61 &#98; \u0062 <b> <br> =62 ?20 IMCEAEX-a@`),
		" ", " ", "\n", "\n ", "=\n", "\u0301", "\u0307", "\u200b", "\u00ad", "\ufe0f", "\x00", "\xff")
	for _, text := range screenQueries {
		t.Run(text, func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(1, uint64(len(text))))
			drawText := func(maxCount int) (drawn reading.Text, offsets []int) {
				for range random.IntN(maxCount + 1) {
					offsets = append(offsets, len(drawn.Value))
					drawn.Value += pieces[random.IntN(len(pieces))]
				}
				return drawn, append(offsets, len(drawn.Value))
			}
			filter := bindScreenQuery(t, text)
			for _, variant := range []query.Filter{filter, filter.MapPredicates(ignoreAccents)} {
				screen, rejectedCount := match.NewScreen(variant), 0
				for range 2000 {
					content, offsets := drawText(7)
					for range random.IntN(4) {
						first := random.IntN(len(offsets))
						replacement, _ := drawText(2)
						end := offsets[min(first+random.IntN(3), len(offsets)-1)]
						content.Alternatives = append(content.Alternatives, reading.Alternative{Start: offsets[first], End: end, Text: replacement.Value})
					}
					content.Alternatives = reading.Sort(content.Alternatives)
					from, _ := drawText(2)
					members := []Member{NewContent("text", content), {Name: "from", Values: []string{from.Value}, LacksAddress: random.IntN(20) == 0}}
					if checkScreen(t, variant, screen, Document{ID: "1", Members: members}) {
						rejectedCount++
					}
				}
				assert.Greater(t, rejectedCount, 200)
			}
		})
	}
}

func ignoreAccents(leaf query.Filter) query.Filter {
	predicate := *leaf.Predicate
	predicate.IgnoresAccents = !predicate.IgnoresAccents
	return query.NewFilter(predicate)
}

func TestScreenOfATermListRejectsARowWithoutAnyTerm(t *testing.T) {
	terms := []query.Filter{query.NewConstant(true), bindScreenQuery(t, "zebra"), query.NewConstant(false), bindScreenQuery(t, "okapi")}
	screen := match.NewScreen(query.Filter{Kind: query.KindTermList, Children: terms})
	for text, expected := range map[string]bool{"a zebra": false, "an okapi": false, "a giraffe": true} {
		assert.Equal(t, expected, Document{Members: []Member{NewText("text", text)}}.IsRejectedBy(screen), text)
	}
}

func TestScreenKeepsARowWithUnreadContent(t *testing.T) {
	screen := match.NewScreen(bindScreenQuery(t, "zebra"))
	assert.True(t, Document{Members: []Member{NewText("text", "zebras")}}.IsRejectedBy(screen))
	for _, name := range []string{query.UnsearchablePartsField, query.UnsearchedFieldsMember} {
		assert.False(t, Document{Members: []Member{{Name: name, Values: []string{"text"}}}}.IsRejectedBy(screen), name)
	}
	for _, text := range []string{"-zebra", "zebra OR -okapi", "日本", `regex("a")`} {
		assert.Nil(t, match.NewScreen(bindScreenQuery(t, text)), text)
	}
}

func FuzzScreen(f *testing.F) {
	f.Add("a<b>b =61 b%61", uint8(0))
	f.Fuzz(func(t *testing.T, text string, queryIndex uint8) {
		filter := bindScreenQuery(t, screenQueries[int(queryIndex)%len(screenQueries)])
		checkScreen(t, filter, match.NewScreen(filter), Document{ID: "1", Members: []Member{NewContent("text", reading.Text{Value: text})}})
	})
}
