//go:build connectors

package opensearch

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

const markupKeys = "id_field: id\nfields: {body: {type: text}}\nindex: "

// createTextIndex creates an index with a document for each of texts. The ids count from 1.
func (f fixture) createTextIndex(t testing.TB, index string, texts []string) {
	documents := make([]string, len(texts))
	for offset, text := range texts {
		document, err := json.Marshal(object{"id": offset + 1, "body": text})
		require.NoError(t, err)
		documents[offset] = string(document)
	}
	f.IndexDocuments(t, index, documents)
}

func TestMarkupIsSearchedAsDisplayed(t *testing.T) {
	t.Parallel()
	f := fixture{testserver.StartOpenSearch(t)}
	t.Run("Examples", func(t *testing.T) {
		f.createTextIndex(t, "notes", conformance.MarkupTexts)
		connector := f.newSubject(t, markupKeys+"notes").OpenConnector(t)
		conformance.CheckMarkup(t, connector)
		for text, expectedIDs := range map[string][]string{"zürich": {"1", "10"}, "absent": {}} {
			rows := conformance.ReadRows(t, connector, conformance.NewRequest(t, connector, text))
			assert.Equal(t, expectedIDs, conformance.ListIDs(rows), "hits for %s", text)
		}
		plain := f.newSubject(t, "id_field: id\nfields: {body: {type: text, markup: false}}\nindex: notes").OpenConnector(t)
		conformance.CheckSearches(t, plain, map[string]string{"zürich": "10", `"wire transfer"`: "4", "paid NOT uuml": ""})
	})
	t.Run("Unterminated", func(t *testing.T) {
		f.createTextIndex(t, "unterminated", conformance.UnterminatedTexts)
		conformance.CheckUnterminatedReferences(t, f.newSubject(t, markupKeys+"unterminated").OpenConnector(t))
	})
	t.Run("EverySplit", func(t *testing.T) {
		words := []string{"ito", "sato", "into", "stand", "andy", "471", "fxqzk", "intone"}
		f.createTextIndex(t, "splits", conformance.ListMarkupSplits(words))
		queries := words
		for _, word := range words {
			queries = append(queries, word+"*", word[:len(word)-1]+"*")
		}
		conformance.CompareWithUnpushed(t, f.newSubject(t, markupKeys+"splits").OpenConnector(t), queries)
	})
	t.Run("CutTokens", func(t *testing.T) {
		// The analyzer cuts a token at 255 code units.
		words := []string{"ito", "stand", "kickback", "47110", "straße", "перевод"}
		var texts []string
		for _, word := range words {
			for length := 240; length <= 256; length++ {
				for _, prefix := range []string{strings.Repeat("q", length) + ".", strings.Repeat("_", length), strings.Repeat("q", length) + "_"} {
					texts = append(texts, prefix+word, prefix+word+"_q", prefix+strings.ToUpper(word)+"q")
				}
			}
		}
		f.createTextIndex(t, "cut", texts)
		queries := append([]string{"sta*", "kickb*", "пере*", strings.Join(words, " OR ")}, words...)
		for _, fields := range []string{"{type: text}", "{type: text, markup: false}"} {
			conformance.CompareWithUnpushed(t, f.newSubject(t, "id_field: id\nindex: cut\nfields: {body: "+fields+"}").OpenConnector(t), queries)
		}
	})
	t.Run("PushedFilterKeepsEveryMatch", func(t *testing.T) {
		random := rand.New(rand.NewPCG(2, 0))
		f.createTextIndex(t, "random", conformance.GenerateMarkupTexts(random, 1500))
		conformance.CompareWithUnpushed(t, f.newSubject(t, markupKeys+"random").OpenConnector(t), conformance.GenerateMarkupQueries(random))
	})
}

func BenchmarkMarkup(b *testing.B) {
	f := fixture{testserver.StartSizedOpenSearch(b, "-Xms2g -Xmx2g")}
	for index, corpus := range testserver.GenerateMarkupCorpora() {
		name := fmt.Sprint("corpus", index)
		f.createTextIndex(b, name, corpus.Texts)
		testserver.BenchmarkMarkup(b, corpus.Name, func(fields string) conformance.Subject {
			return f.newSubject(b, "id_field: id\nindex: "+name+"\n"+fields)
		})
	}
}
