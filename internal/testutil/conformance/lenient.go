package conformance

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/unicode/norm"

	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

var (
	lenientWords = []string{
		"kickback", "istanbul", "diyarbakir", "strasse", "Straße", "office", "first", "café", "Müller", "tax", "ab", "x", "47110", "v2", "mississippi",
		"перевод", "Ωμέγα", "東京都", "送金記録", "ありがとう", "การโอน", "한국어", "تحويل", "Donaudampfschifffahrtsgesellschaftskapitän",
	}
	wordInsertions      = []string{"\u200b", "\u200b", "\u00ad", "\u200c", "\u200d", "\u200e", "\u2060", "\ufeff", "\u034f", "\u0890", "\U000e0041", "\n", " \r\n> > "}
	wordSeparators      = []string{" ", " ", ", ", ".", "_", "'", "-", "\n", "@", "。", "\u200b", "\u00a0"}
	unreadableAddresses = []string{
		"/O=NORTH/OU=EXCHANGE/CN=RECIPIENTS/CN=DW", "EX:/o=North/cn=dw", "IMCEAEX-_O=NORTH_CN=DW@relay.example", "DW <imceanotes-dw@relay.example>",
		"c=de;a= ;p=North;s=W", "CN=DW/O=North", "G=D;S=W;O=North;C=DE",
	}
	lenientPeople = [][2]string{
		{"Dana Weiss", "dana@north.example"}, {"Lee, Bob", "bob@south.example"}, {"Jörg Straße", "jörg.strasse@north.example"},
		{"Adana", "adana@north.example.org"}, {"O'Brien", "o'brien+tag@south.example"}, {"田中", "tanaka@east.example"},
	}
)

// GenerateLenientValues returns count pairs of a text and a keyword that names people, most of which match only by the lenient rules.
func GenerateLenientValues(random *rand.Rand, count int) (texts, keywords []string) {
	for range count {
		var text strings.Builder
		for _, word := range pickValues(random, lenientWords, 1+random.IntN(3)) {
			text.WriteString(respellWord(random, word) + pickValue(random, wordSeparators))
		}
		var mailboxes []string
		for _, person := range pickValues(random, lenientPeople, 1+random.IntN(2)) {
			format := pickValue(random, []string{
				"%[2]s", "%s <%s>", `"%s" <%s>`, "<%[2]s>", strings.Repeat("other@west.example, ", 15) + "%[2]s",
				"%[2]s;", "'%[2]s'", "%[2]s (%[1]s)", "%s [mailto:%s]", "SMTP:%[2]s", "\t%[2]s", `"%[2]s"`,
			})
			mailbox := fmt.Sprintf(format, person[0], person[1])
			mailboxes = append(mailboxes, pickValue(random, []string{mailbox, strings.ToUpper(mailbox), norm.NFD.String(mailbox)}))
		}
		if len(texts)%50 == 0 {
			mailboxes[0] = unreadableAddresses[len(texts)/50%len(unreadableAddresses)]
		}
		texts, keywords = append(texts, text.String()), append(keywords, strings.Join(mailboxes, pickValue(random, []string{", ", ";", ",\r\n\t"})))
	}
	return texts, keywords
}

func respellWord(random *rand.Rand, word string) string {
	characters := strings.Split(pickValue(random, []string{
		word, strings.ToUpper(word), norm.NFD.String(word), strings.NewReplacer("ss", "ß", "ffi", "\ufb03", "st", "\ufb06").Replace(word),
		strings.ReplaceAll(word, "i", pickValue(random, []string{"ı", "İ", "I\u0307"})),
	}), "")
	insertion := pickValue(random, wordInsertions)
	for range pickValue(random, []int{0, 1, 1, 2, len(characters)}) {
		characters = slices.Insert(characters, random.IntN(len(characters)+1), insertion)
	}
	return strings.Join(characters, "")
}

// GenerateLenientQueries returns queries for GenerateLenientValues in the fields body and to.
func GenerateLenientQueries(random *rand.Rand) (queries []string) {
	for _, word := range lenientWords {
		other := pickValue(random, lenientWords)
		queries = append(queries, word, pickPrefix(random, word)+"*", "body:"+quoteTerm(word+" "+other), word+" NEAR/2 "+other)
	}
	for _, person := range lenientPeople {
		name, address := quoteTerm(person[0]), quoteTerm(person[1])
		queries = append(queries, address, "to:"+address, "to:"+name, "participants:"+address, "participants:"+name, "to:"+quoteTerm(pickPrefix(random, person[1]))+"*")
	}
	queries = append(queries, "to:dana*.example", "to:@north.example")
	terms := slices.Clone(queries)
	for _, absentCount := range []int{0, 0, 0, 0, 15, 15, 250} {
		operands := pickValues(random, terms, 3)
		queries = append(queries, "NOT ("+operands[0]+")", fmt.Sprintf("(%s) OR (%s) NOT (%s)", operands[0], operands[1], operands[2]))
		words, addresses := pickValues(random, lenientWords[:17], 3), []string{quoteTerm(pickValue(random, lenientPeople)[1])}
		for index := range absentCount {
			words, addresses = append(words, fmt.Sprint("absent", index)), append(addresses, fmt.Sprintf("absent%d@north.example", index))
		}
		queries = append(queries, strings.Join(words, " OR "), "to:("+strings.Join(addresses, " OR ")+")")
	}
	return queries
}

// CompareWithUnpushed checks that each of queries gives the rows that it would if no field had pushdown, with and without a gateway.
func CompareWithUnpushed(t *testing.T, connector source.Connector, queries []string) {
	t.Helper()
	unpushedSchema := slices.Clone(connector.Capabilities().Schema)
	for index := range unpushedSchema {
		unpushedSchema[index].Pushdown = query.PushdownNone
	}
	rows, idsByQuery, matchedQueryCount := ReadRows(t, connector, source.PageRequest{}), map[string]string{}, 0
	for _, text := range queries {
		idsByQuery[text] = strings.Join(ListIDs(selectRows(rows, BindQuery(t, text, unpushedSchema))), " ")
		matchedQueryCount += min(len(idsByQuery[text]), 1)
	}
	require.Greater(t, matchedQueryCount, len(queries)/4, "queries with a match")
	CheckSearches(t, connector, idsByQuery)
	if t.Failed() {
		logMissedRows(t, connector, rows, idsByQuery)
	}
}

// logMissedRows shows the first rows that the pushed filter of each query loses.
func logMissedRows(t *testing.T, connector source.Connector, rows []Row, idsByQuery map[string]string) {
	const maxLoggedCount = 8
	for text, expected := range idsByQuery {
		foundIDs, expectedIDs := SearchIDs(t, connector, text), strings.Fields(expected)
		missed := slices.DeleteFunc(slices.Clone(rows), func(row Row) bool {
			return !slices.Contains(expectedIDs, string(row.ID)) || slices.Contains(foundIDs, string(row.ID))
		})
		for _, row := range missed[:min(len(missed), maxLoggedCount)] {
			t.Logf("%.60s misses %s", text, row.JSON)
		}
	}
}
