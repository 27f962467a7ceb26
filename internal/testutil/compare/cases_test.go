//go:build connectors

package compare

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

const (
	// baseSourceCount sources of -rows rows give the total that every case has.
	baseSourceCount = 60
	// corpusInterval is the mean time between the rows of testserver.GenerateCorpus.
	corpusInterval = 150 * time.Second
	// conditionShare is the least share of the rows that hold the word of the case "condition".
	conditionShare = 0.1
	// maxSizeRatio is that of the largest and the smallest source of the case "uneven".
	maxSizeRatio = 1000
)

// searchCase is a federation and a query.
type searchCase struct {
	name        string
	sourceCount int
	// isUneven makes the logarithms of the sources' sizes uniform, as in the simulator's random federations.
	isUneven bool
	// hasCondition selects the rows with one word.
	hasCondition bool
}

var searchCases = []searchCase{
	{name: "equal", sourceCount: baseSourceCount},
	{name: "condition", sourceCount: baseSourceCount, hasCondition: true},
	{name: "uneven", sourceCount: baseSourceCount, isUneven: true},
	{name: "many", sourceCount: 4 * baseSourceCount},
}

// environment holds the sources of one case, in one of the two servers.
type environment struct {
	searchCase
	postgres   *testserver.Postgres
	openSearch *testserver.OpenSearch
	// coordinator is that of cross-cluster search, which lasts across the cases like openSearch.
	coordinator *testserver.OpenSearch
	// word is empty for a case without a condition.
	word string
	// rows holds the matching rows of all sources, oldest first. The start positions are startInterval rows apart.
	rows          []testserver.CorpusRow
	startInterval int
}

func (c searchCase) formatSourceName(index int) string { return fmt.Sprintf("%s_%03d", c.name, index) }

// listRowCounts returns the size of each source. It is independent of the source's distance.
func (c searchCase) listRowCounts() []int {
	weights, weightSum := make([]float64, c.sourceCount), 0.0
	for index, rank := range rand.New(rand.NewPCG(1, 1)).Perm(c.sourceCount) {
		weights[index] = 1
		if c.isUneven {
			weights[index] = math.Pow(maxSizeRatio, float64(rank)/float64(c.sourceCount-1))
		}
		weightSum += weights[index]
	}
	rowCounts := make([]int, c.sourceCount)
	for index, weight := range weights {
		rowCounts[index] = int(float64(baseSourceCount**rowsPerSource) * weight / weightSum)
	}
	return rowCounts
}

// generateRows spreads the rows of a source of any size over the same period. Whole seconds are scaled, so the milliseconds
// still keep the times of two sources apart.
func generateRows(sourceIndex, rowCount int) []testserver.CorpusRow {
	rows := testserver.GenerateCorpus(sourceIndex, rowCount)
	if rowCount == *rowsPerSource {
		return rows
	}
	random := rand.New(rand.NewPCG(uint64(sourceIndex), 2))
	startTime := time.Date(2024, time.January, 1, 0, 0, 0, sourceIndex*int(time.Millisecond), time.UTC)
	periodSeconds := *rowsPerSource * int(corpusInterval.Seconds())
	for index := range rows {
		first, end := index*periodSeconds/rowCount, (index+1)*periodSeconds/rowCount
		rows[index].Time = startTime.Add(time.Duration(first+random.IntN(end-first)) * time.Second)
	}
	return rows
}

// loadCase returns servers with the sources of loaded.
func loadCase(b *testing.B, servers environment, loaded searchCase) *environment {
	e := &servers
	e.searchCase = loaded
	rowsBySource := make([][]testserver.CorpusRow, e.sourceCount)
	var group errgroup.Group
	group.SetLimit(16)
	for index, rowCount := range e.listRowCounts() {
		group.Go(func() error {
			rowsBySource[index] = generateRows(index, rowCount)
			if e.postgres != nil {
				e.postgres.LoadCorpus(b, e.formatSourceName(index), rowsBySource[index])
			} else {
				e.openSearch.LoadCorpus(b, e.formatSourceName(index), rowsBySource[index])
			}
			return nil
		})
	}
	require.NoError(b, group.Wait())
	require.False(b, b.Failed(), "loading the sources failed")
	e.rows = slices.Concat(rowsBySource...)
	if e.hasCondition {
		e.word = selectWord(rowsBySource[0])
		e.rows = slices.DeleteFunc(e.rows, func(row testserver.CorpusRow) bool { return !slices.Contains(strings.Fields(row.Text), e.word) })
	}
	slices.SortFunc(e.rows, func(left, right testserver.CorpusRow) int { return left.Time.Compare(right.Time) })
	// The last third is left for the pages after the last start position.
	e.startInterval = min(maxStartInterval, max(len(e.rows)*2/3/startCount, pageSize+1))
	return e
}

// selectWord returns the rarest word that at least conditionShare of rows hold.
func selectWord(rows []testserver.CorpusRow) (selected string) {
	rowCountByWord := map[string]int{}
	for _, row := range rows {
		for _, word := range slices.Compact(slices.Sorted(strings.FieldsSeq(row.Text))) {
			rowCountByWord[word]++
		}
	}
	minCount := len(rows) + 1
	for word, count := range rowCountByWord {
		if float64(count) >= conditionShare*float64(len(rows)) && (count < minCount || count == minCount && word < selected) {
			selected, minCount = word, count
		}
	}
	return selected
}
