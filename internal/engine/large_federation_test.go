package engine

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/catalog"
	"github.com/fedsearch/fedsearch/internal/engine/limiter"
	"github.com/fedsearch/fedsearch/internal/engine/plan"
	"github.com/fedsearch/fedsearch/internal/engine/token"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// federationShape describes sources with unrelated names, differing settings and sizes that follow Zipf's law.
type federationShape struct {
	sourceCount, rowCount int
	// sequentialCount sources apply no range. The shares are those of the sources that have no match, that push no filter, that
	// have only dates, and that start with rows without a time.
	sequentialCount                                         int
	matchlessShare, scannedShare, datedShare, timelessShare float64
	hasEqualSizes, suppliesSortKeys                         bool
}

func (s federationShape) generate(random *rand.Rand) []*testSource {
	sources, ranks := make([]*testSource, s.sourceCount), random.Perm(s.sourceCount)
	for index := range sources {
		rowCount := 1 + int(float64(s.rowCount)/float64(1+ranks[index])/math.Log(2*float64(s.sourceCount)))
		if s.hasEqualSizes {
			rowCount = s.rowCount / s.sourceCount
		}
		sources[index] = s.generateSource(random, generateWord(index), rowCount)
		if index >= s.sequentialCount {
			sources[index].setTimePushdown(query.PushdownExact)
		}
	}
	slices.SortFunc(sources, func(left, right *testSource) int { return strings.Compare(left.name, right.name) })
	return sources
}

func (s federationShape) generateSource(random *rand.Rand, name string, rowCount int) *testSource {
	isMatchless, isScanned := random.Float64() < s.matchlessShare, random.Float64() < s.scannedShare
	created := newTestSource(name, rowCount, func(int) bool { return !isMatchless && (!isScanned || random.IntN(4) == 0) })
	if isScanned {
		created.setPushdown(query.PushdownNone)
	}
	capabilities := &created.capabilities
	capabilities.MaxPageSize, capabilities.CursorFormat = pick(random, 50, 100, 200, 500, 1000)+random.IntN(3), name
	capabilities.CursorType = pick(random, source.CursorOpaque, source.CursorOpaque, source.CursorOffset)
	capabilities.SettingHashes = &source.SettingHashes{Common: random.Uint64(), Scope: random.Uint64(), CanHaveScope: true}
	capabilities.NullKeys, capabilities.ReversesTies = source.NullKeysFirst, s.suppliesSortKeys
	created.setCursorBytes(12 + random.IntN(40))
	unit := pick(random, time.Nanosecond, time.Microsecond, time.Second, time.Second)
	if random.Float64() < s.datedShare {
		unit = 24 * time.Hour
	}
	times := generateWorkingTimes(random, rowCount)
	if random.Float64() < s.timelessShare {
		clear(times[:random.IntN(min(rowCount, 3))])
	}
	for index := range created.rows {
		created.rows[index].time = times[index].Truncate(unit)
	}
	return created
}

// generateWorkingTimes returns ascending times within a life span and the working hours of a time zone. Some come in bursts.
func generateWorkingTimes(random *rand.Rand, count int) []time.Time {
	const dayCount = 365
	firstDay, zoneOffset := random.IntN(dayCount/2), time.Duration(pick(random, 0, 1, 6, 14))*time.Hour
	times := make([]time.Time, 0, count)
	for len(times) < count {
		day := firstDay + random.IntN(dayCount-firstDay)
		next, burstLength := baseTime.AddDate(0, 0, day).Add(zoneOffset+time.Duration(random.Int64N(int64(9*time.Hour)))), 1
		if random.IntN(100) == 0 {
			burstLength += random.IntN(40)
		}
		for range min(burstLength, count-len(times)) {
			next = next.Add(time.Duration(random.Int64N(int64(5 * time.Second))))
			times = append(times, next)
		}
	}
	slices.SortFunc(times, time.Time.Compare)
	return times
}

// skipLongWalks leaves a test to the run of scripts/test that has no race detector.
func skipLongWalks(t *testing.T) {
	t.Helper()
	if testing.Short() {
		t.Skip("reads many pages of hundreds of sources")
	}
}

// updateCatalog returns earlier, which may be nil, with the present settings of sources, as a node reads it from its file.
func updateCatalog(t testing.TB, earlier *catalog.Catalog, sources []*testSource) *catalog.Catalog {
	t.Helper()
	profileByName := map[string]*plan.Profile{}
	for _, each := range sources {
		profileByName[each.name] = plan.NewProfile(each)
	}
	updated, err := earlier.Update(profileByName)
	require.NoError(t, err)
	parsed, err := catalog.Parse(updated.Format())
	require.NoError(t, err)
	return parsed
}

func newCatalogEngine(t testing.TB, sources []*testSource, sourceCatalog *catalog.Catalog) *Engine {
	t.Helper()
	keys, err := token.ParseKeyRing([]byte(testKey))
	require.NoError(t, err)
	options := Options{Keys: keys, Limiter: limiter.New(2<<30, nil), Catalog: sourceCatalog}
	for _, each := range sources {
		options.Sources = append(options.Sources, newEngineSource(each.name, each, false))
	}
	created, err := New(options)
	require.NoError(t, err)
	return created
}

// newLargeFederation returns the sources of shape, and a node with their catalog.
func newLargeFederation(t testing.TB, shape federationShape, seed uint64) ([]*testSource, *Engine) {
	t.Helper()
	sources := shape.generate(newRandom(seed))
	return sources, newCatalogEngine(t, sources, updateCatalog(t, nil, sources))
}

// readPages returns the rows of up to pageCount pages from request, and the request for the next page, which is empty at the end.
func readPages(t testing.TB, node *Engine, request api.SearchRequest, pageCount int) (rows []api.Row, _ api.SearchRequest) {
	t.Helper()
	for ; pageCount > 0 && request.Query+request.PageToken != ""; pageCount-- {
		page := requirePage(t, node, request)
		rows = append(rows, page.Rows...)
		request = api.SearchRequest{PageToken: page.NextPageToken, AllowIncomplete: request.AllowIncomplete}
	}
	return rows, request
}

// requireSameNames is require.Equal without the time that its diff of long lists takes.
func requireSameNames(t testing.TB, expected, actual []string) {
	t.Helper()
	for index := range min(len(expected), len(actual)) {
		if expected[index] != actual[index] {
			require.Equal(t, expected[index:min(index+5, len(expected))], actual[index:min(index+5, len(actual))], "from row %d", index)
		}
	}
	require.Equal(t, len(expected), len(actual), "row count") //nolint:testifylint // require.Len would print the rows.
}

// sumSourceLoad returns the requests and the rows that sources have served.
func sumSourceLoad(sources []*testSource) (requestCount, rowCount int) {
	for _, each := range sources {
		each.mutex.Lock()
		requestCount, rowCount = requestCount+each.requestCount, rowCount+each.rowCount
		each.mutex.Unlock()
	}
	return requestCount, rowCount
}
