package match

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/record"
)

func compileReport(tb testing.TB, scope string, terms []string) *Matcher {
	tb.Helper()
	var queries []*query.Query
	for _, text := range append([]string{scope}, terms...) {
		parsed, err := query.Parse(text)
		require.NoError(tb, err, text)
		queries = append(queries, parsed)
	}
	return Compile(queries[0].WithTerms(queries[1:]).Bind(testSchema))
}

func TestTermListAgreesWithEachTermAlone(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	for round := range 100 {
		scope := pick(random, "*", generateNestedQuery(random, 1))
		terms := make([]string, []int{1, 5, 150}[round%3])
		matchers := make([]*Matcher, len(terms))
		for index := range terms {
			terms[index] = generateNestedQuery(random, random.IntN(3)) + pick(random, "", "", "", " OR custodian:dana", " id:A1", " OR amount>5", ` OR regex("b a")`)
			matchers[index] = compileQuery(t, fmt.Sprintf("(%s) (%s)", scope, terms[index]))
		}
		report := compileReport(t, scope, terms)
		for range 20 {
			text := generateAmbiguousText(random)
			row := []*record.Record{buildWholeRow(t, text), buildRow(t, text.Value, nil)}[random.IntN(2)]
			row.SetMember([]byte("custodian"), []byte(pick(random, `"dana"`, `["bob"]`)))
			if random.IntN(20) == 0 {
				row.SetMember([]byte(query.UnsearchedFieldsMember), []byte(`["text"]`))
			}
			var expected []int
			for index, matcher := range matchers {
				if matcher.Match(row) {
					expected = append(expected, index)
				}
			}
			require.Equal(t, expected != nil, report.Match(row), "%s in %s", terms, row.JSON)
			if expected != nil {
				var summary Summary
				require.True(t, summary.Parse(report.SummarizeRow(row), len(terms)))
				require.Equal(t, expected, summary.TermIndexes, "%s in %s", terms, row.JSON)
				require.Equal(t, row.GetValue("custodian"), summary.Custodian)
			}
		}
	}
}

func TestSampleIsAFixedShareBySourceAndSeed(t *testing.T) {
	listIDs := func(text, sourceName string) (ids []string) {
		parsed, err := query.Parse(text)
		require.NoError(t, err)
		matcher := Compile(parsed.ForSource(sourceName).Bind(nil))
		for id := range 10_000 {
			if matcher.Match(&record.Record{ID: []byte(strconv.Itoa(id))}) {
				ids = append(ids, strconv.Itoa(id))
			}
		}
		return ids
	}
	sample := listIDs("sample:5%", "mail")
	assert.InDelta(t, 500, len(sample), 70)
	assert.Equal(t, []string{"72", "82", "99"}, sample[:3], "the ids whose SHA-256 of :mail:ID is in the lowest 5%")
	assert.Len(t, listIDs("NOT sample:5%", "mail"), 10_000-len(sample))
	assert.Subset(t, sample, listIDs("sample:0.5%", "mail"))
	assert.NotEqual(t, sample, listIDs("sample:5%", "chat"))
	assert.NotEqual(t, sample, listIDs("sample:5%/2", "mail"))
	assert.Len(t, listIDs("sample:100%", "mail"), 10_000)
	assert.Empty(t, listIDs("sample:0%", "mail"))
}

func BenchmarkTermList(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 1))
	getWord := func(rank int) string { return strconv.FormatUint(uint64(rank+1)*2654435761%(1<<31), 36) }
	zipf := rand.NewZipf(random, 1.1, 2, 50_000)
	rows := make([]*record.Record, 200)
	for index := range rows {
		var text strings.Builder
		for range 300 {
			text.WriteString(getWord(int(zipf.Uint64())) + " ")
		}
		rows[index] = parseRow(b, `"custodian":"dana","subject":"note","text":"`+text.String()+`"`)
	}
	for _, termCount := range []int{1, 500} {
		terms := make([]string, termCount)
		for index := range terms {
			terms[index] = fmt.Sprintf([]string{"%[1]s", `"%s %s"`, "%s W/5 %s", "%.5[1]s*"}[index%4], getWord(500+index*20), getWord(100+index))
		}
		b.Run(strconv.Itoa(termCount), func(b *testing.B) {
			matcher := compileReport(b, "*", terms)
			for index := 0; b.Loop(); index++ {
				if row := rows[index%len(rows)]; matcher.Match(row) {
					matcher.SummarizeRow(row)
				}
			}
		})
	}
}
