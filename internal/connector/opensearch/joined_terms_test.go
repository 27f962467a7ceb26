//go:build connectors

package opensearch

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"golang.org/x/text/unicode/norm"

	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

// generateJoinedText returns word, perhaps respelled or split, between texts that the analyzer joins with it.
func generateJoinedText(random *rand.Rand, word string) string {
	pick := func(choices ...string) string { return choices[random.IntN(len(choices))] }
	separators := []string{".", ".", "_", "'", "’", "·", ":", ";", ",", "é.", "я_", "ſ.", "ﬀ'", "𝐀.", "5;", "&#32", "&nbsp", "&copy", "&#x2f"}
	spelled := pick(word, word, strings.ToUpper(word), norm.NFD.String(word), strings.NewReplacer("ff", "ﬀ", "st", "ﬆ", "s", "ſ", "i", "ı").Replace(word))
	var split strings.Builder
	splitOdds := 2 + random.IntN(12)
	for offset, letter := range spelled {
		switch choice := random.IntN(2 * splitOdds); {
		case choice == 0:
			fmt.Fprintf(&split, pick("&#%d;", "&#0%d;", "&#x%x;", "&#%d"), letter)
		case choice <= 2 && offset > 0:
			split.WriteString(pick("\u200b", "\u200b", "\u00ad", "<b>", "&shy;", "&shy", "&#8203;", "[_", "_]") + string(letter))
		default:
			split.WriteRune(letter)
		}
	}
	return generateNearMiss(random, word, separators) + pick(separators...) + split.String() +
		pick("", pick(separators...)+generateNearMiss(random, word, separators))
}

func TestWordInsideALongTermIsFound(t *testing.T) {
	t.Parallel()
	f := fixture{testserver.StartOpenSearch(t)}
	random := rand.New(rand.NewPCG(3, 0))
	var texts []string
	queries := []string{strings.Join(compactTestWords, " OR "), "471 OR 123457 OR 11112"}
	for _, word := range compactTestWords {
		queries = append(queries, word, word+"*")
		for range 150 {
			texts = append(texts, generateJoinedText(random, word))
		}
	}
	for index, mapping := range []string{
		`{"type": "text"}`, `{"type": "text", "index_options": "docs", "analyzer": "standard", "search_analyzer": "english"}`,
		`{"type": "text", "analyzer": "english", "fields": {"plain": {"type": "text"}}}`,
	} {
		t.Run(mapping, func(t *testing.T) {
			t.Parallel()
			name := fmt.Sprint("joined", index)
			f.Send(t, http.MethodPut, "/"+name, `{"mappings": {"properties": {"body": `+mapping+`}}}`)
			f.createTextIndex(t, name, texts)
			keys := fmt.Sprintf("id_field: id\nindex: %s\nfields: {body: {type: text, markup: %t}}", name, index != 2)
			conformance.CompareWithUnpushed(t, f.newSubject(t, keys).OpenConnector(t), queries)
		})
	}
	t.Run("ReferenceBeforeAnArabicDecimalSeparator", func(t *testing.T) {
		f.createTextIndex(t, "separator", []string{"fra&#117;&#100;\u066b", "invoice&#x73;\u066b5"})
		conformance.CheckSearches(t, f.newSubject(t, markupKeys+"separator").OpenConnector(t), map[string]string{"fraud": "1", "invoices": "2"})
	})
	t.Run("NumberThatEndsWithTheFirstDigitsIsNoHit", func(t *testing.T) {
		f.createTextIndex(t, "numbers", []string{"3.12 in 2012", "3.12\u200b3457", "123457"})
		connector := f.newSubject(t, markupKeys+"numbers").OpenConnector(t)
		assert.Equal(t, []string{"2", "3"}, conformance.ListIDs(conformance.ReadRows(t, connector, conformance.NewRequest(t, connector, "123457"))))
	})
}
