//go:build connectors

package opensearch

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

const lenientKeys = "id_field: id\nfields: {body: {type: text}, to: {type: keyword}}\nindex: "

func TestPushedTermsMatchLeniently(t *testing.T) {
	t.Parallel()
	f := fixture{testserver.StartOpenSearch(t)}
	t.Run("Examples", f.testLenientExamples)
	t.Run("EverySplit", f.testEverySplit)
	t.Run("OrdinaryTextIsNoHit", f.testOrdinaryTextIsNoHit)
	t.Run("SparseKeyword", f.testSparseKeyword)
	t.Run("WordsWithManySplits", f.testWordsWithManySplits)
	for index, mapping := range []string{
		`{"type": "keyword"}`, `{"type": "keyword", "ignore_above": 256}`, `{"type": "text", "fields": {"raw": {"type": "keyword", "ignore_above": 256}}}`,
	} {
		t.Run(mapping, func(t *testing.T) {
			t.Parallel()
			random, name := rand.New(rand.NewPCG(1, uint64(index))), fmt.Sprint("mail", index)
			texts, keywords := conformance.GenerateLenientValues(random, 900)
			var documents []string
			for id, text := range texts {
				document, err := json.Marshal(object{"id": id, "body": text, "to": []string{"short", keywords[id]}})
				require.NoError(t, err)
				documents = append(documents, string(document))
			}
			f.createIndex(t, name, `"to": `+mapping, documents...)
			conformance.CompareWithUnpushed(t, f.newSubject(t, lenientKeys+name).OpenConnector(t), conformance.GenerateLenientQueries(random))
		})
	}
}

func (f fixture) testLenientExamples(t *testing.T) {
	f.createIndex(t, "mail", `"to": {"type": "keyword"}`,
		`{"id": 1, "body": "kick\u00adback", "to": "Dana Weiss <dana@north.example>"}`, `{"id": 2, "body": "東京\n都", "to": "bob@south.example, dana@north.example"}`,
		`{"id": 3, "body": "İSTANBUL", "to": "DANA@north.example"}`, `{"id": 4, "body": "kick\u200bback", "to": "Adana <adana@north.example>"}`,
		`{"id": 5, "body": "Diyarbakır", "to": "Eve <eve@west.example>"}`)
	connector := f.newSubject(t, lenientKeys+"mail").OpenConnector(t)
	conformance.CheckSearches(t, connector, map[string]string{
		"kickback": "1 4", "東京都": "2", "istanbul": "3", "diyarbakir": "5", `to:"Dana Weiss"`: "1", "-to:dana@north.example": "4 5",
	})
	conformance.CheckWalks(t, connector, api.SearchRequest{Query: "to:dana@north.example"}, []string{"1", "2", "3"})
	remote := conformance.StartGateway(t, connector).OpenConnector(t)
	count, err := remote.(source.Counter).CountRows(t.Context(), conformance.NewRequest(t, remote, "kickback").Filter)
	require.NoError(t, err)
	assert.Equal(t, api.HitCount{Count: 2, Exact: true}, count)
	for text, expected := range map[string][]string{"istanbul": {"1", "3"}, "to:eve@west.example": {"5"}} {
		assert.Equal(t, expected, conformance.ListIDs(conformance.ReadRows(t, connector, conformance.NewRequest(t, connector, text))), "hits for %s", text)
	}
}

func (f fixture) testEverySplit(t *testing.T) {
	words := strings.Fields("x to ito sato stand fist asset 471 047110 v2 fxqzkj intone")
	var documents, queries []string
	for _, word := range words {
		queries = append(queries, word, word+"*")
		for mask := range 1 << (len(word) - 1) {
			var split string
			for index, letter := range word {
				split += string(letter) + strings.Repeat("\u200b", mask>>index&1)
			}
			respelled := strings.NewReplacer("ffi", "\ufb03", "fi", "\ufb01", "st", "\ufb06", "ss", "ß", "i", "ı").Replace(split)
			for _, text := range []string{strings.ToUpper(split), respelled} {
				for _, format := range []string{"%s", "q.%s", "%s_q", "q_%s'q", "%sq", "q_%sq"} {
					documents = append(documents, fmt.Sprintf(`{"id": %d, "body": "`+format+`"}`, len(documents), text))
				}
			}
		}
	}
	for indexOptions, queries := range map[string][]string{"positions": queries, "docs": nil} {
		f.createIndex(t, indexOptions, `"body": {"type": "text", "index_options": "`+indexOptions+`"}`, documents...)
		conformance.CompareWithUnpushed(t, f.newSubject(t, lenientKeys+indexOptions).OpenConnector(t), append(queries, strings.Join(words, " OR ")))
	}
}

func (f fixture) testOrdinaryTextIsNoHit(t *testing.T) {
	f.createIndex(t, "ordinary", "", `{"id": 1, "body": "Dana Ito, Sato and Weiss", "to": "jo.li@corporation.north.example", "amount": 5}`,
		`{"id": 2, "body": "I think it's time to send a note. We said it is an offer, and I'd sign", "to": "al.li@corporation.north.example"}`)
	connector := f.newSubject(t, "index: ordinary\nid_field: id\nfields: {body: {type: text}, to: {type: keyword}, amount: {type: number}}").OpenConnector(t)
	var amounts, addresses []string
	for index := range 600 {
		amounts, addresses = append(amounts, fmt.Sprint(index*5)), append(addresses, fmt.Sprintf("absent.person%d@corporation.north.example", index))
	}
	for _, text := range []string{
		"body:Ito", "body:Sato", `body:"Dana Weiss"`, "to:jo.li@corporation.north.example",
		"to:(jo.li@corporation.north.example OR " + strings.Join(addresses[:100], " OR ") + ")",
		"body:(dana OR " + testserver.FormatTermList(100) + ") amount:(" + strings.Join(amounts, " OR ") + ")",
	} {
		assert.Equal(t, []string{"1"}, conformance.ListIDs(conformance.ReadRows(t, connector, conformance.NewRequest(t, connector, text))), "hits for %.40s", text)
	}
}

// Each split of these words into common terms takes a clause for each of its terms.
func (f fixture) testWordsWithManySplits(t *testing.T) {
	f.createIndex(t, "splits", "", `{"id": 1, "subject": "a", "body": "be\u200bfore<b>hand", "notes": "a", "title": "a", "amount": 1000}`,
		`{"id": 2, "subject": "a", "body": "zebra", "notes": "a", "title": "a", "amount": 1000}`)
	connector := f.newSubject(t, "index: splits\nid_field: id\n"+
		"fields: {subject: {type: text}, body: {type: text}, notes: {type: text}, title: {type: text}, amount: {type: number}}").OpenConnector(t)
	words := strings.Fields("beforehand therefore information nonetheless stonewall candidate waswasandall haveinnotour")
	for wordCount := 2; wordCount <= len(words); wordCount += 2 {
		text := strings.Join(words[:wordCount], " OR ")
		assert.Equal(t, []string{"1"}, conformance.ListIDs(conformance.ReadRows(t, connector, conformance.NewRequest(t, connector, text))), "hits for %s", text)
	}
	var amounts []string
	for amount := range 800 {
		amounts = append(amounts, fmt.Sprint(amount))
	}
	conformance.CheckSearches(t, connector, map[string]string{"beforehand OR amount:(" + strings.Join(amounts, " OR ") + ")": "1"})
}

func (f fixture) testSparseKeyword(t *testing.T) {
	listHits := func(index string) []string {
		connector := f.newSubject(t, "id_field: id\nfields: {matter: {type: keyword}}\nindex: "+index).OpenConnector(t)
		return conformance.ListIDs(conformance.ReadRows(t, connector, conformance.NewRequest(t, connector, "matter:kickback")))
	}
	for index, parameters := range map[string]string{"sparse": "", "raised": `, "ignore_above": 5`} {
		f.createIndex(t, index, `"id": {"type": "long"}, "matter": {"type": "keyword"`+parameters+"}", `{"id": 1, "matter": "kickback"}`, `{"id": 2}`)
	}
	assert.Equal(t, []string{"1"}, listHits("sparse"))
	f.Send(t, http.MethodPut, "/raised/_mapping", `{"properties": {"matter": {"type": "keyword"}}}`)
	assert.Contains(t, listHits("raised"), "1")
	connector := f.newSubject(t, "id_field: id\nfields: {matter: {type: keyword}}\nindex: raised").OpenConnector(t)
	stored := conformance.NewRequest(t, connector, "matter:kickback")
	stored.KeyRules = source.KeyRulesIndexedKeywords
	assert.Empty(t, conformance.ReadRows(t, connector, stored), "hits for a token of format 4")
	f.Send(t, http.MethodPut, "/raised/_block/write", "")
	f.Send(t, http.MethodPost, "/raised/_clone/cloned", "")
	assert.Contains(t, listHits("cloned"), "1")
}
