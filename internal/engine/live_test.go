package engine

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/source"
)

// liveSource is a source that changes during a walk. Its keys leave room for rows at either end and between any two.
type liveSource struct {
	*testSource
	random *rand.Rand
	// unchanged holds the matching rows that have existed, unedited, since the walk began.
	unchanged map[string]bool
	// canMoveRows is false if ids must keep their order.
	canMoveRows bool
	// permutesTies is true if each change also reorders a run of ties. isUnverified is true once a page has said so.
	permutesTies, isUnverified bool
	// isPermuted holds the rows of the reordered runs of more than 10 replies. Only those can repeat unmarked on an unverified page.
	isPermuted map[string]bool
}

func newLiveSource(random *rand.Rand, name string, maxRows int) *liveSource {
	created := &liveSource{testSource: newRandomSource(random, name, maxRows, 24), random: newRandom(random.Uint64()), unchanged: map[string]bool{}, isPermuted: map[string]bool{}}
	created.emptyReplies, created.canMoveRows = nil, created.capabilities.OrderedBy.Field == ""
	created.capabilities.MaxPageSize = max(created.capabilities.MaxPageSize, 3)
	tieLength := pick(random, 1, 1, 1, 100)
	for index := range created.rows {
		row := &created.rows[index]
		if row.key += 1_000_000; !row.time.IsZero() && !created.rows[index-index%tieLength].time.IsZero() {
			row.time = created.rows[index-index%tieLength].time
		}
		created.unchanged[getRowName(created.testSource, *row)] = row.isMatch
	}
	return created
}

// change applies one random change. The caller holds the mutex.
func (s *liveSource) change() {
	random := s.random
	if s.pushedRows = nil; len(s.rows) == 0 {
		return
	}
	if s.permutesTies {
		s.permuteTies()
	}
	first, last := s.rows[0], s.rows[len(s.rows)-1]
	count := pick(random, 1, 1, 3, 30, 200)
	start := pick(random, 0, 0, random.IntN(len(s.rows)))
	end := min(start+count, len(s.rows))
	forget := func(rows []testRow) {
		for _, row := range rows {
			delete(s.unchanged, getRowName(s.testSource, row))
		}
	}
	latest := slices.MaxFunc([]time.Time{baseTime, last.time}, time.Time.Compare).Add(time.Second)
	switch kind := random.IntN(6); {
	case kind == 0:
		for index := range count {
			s.rows = append(s.rows, testRow{key: last.key + 10*(index+1), isMatch: true, time: latest.Add(time.Duration(index/2) * time.Second)})
		}
	case kind == 1: // Backfill. A key is never used twice.
		for index := range count {
			s.lowestKey = min(cmp.Or(s.lowestKey, 1_000_000), first.key) - 1
			row := testRow{key: s.lowestKey, isMatch: true}
			if !first.time.IsZero() {
				row.time = first.time.Add(-time.Duration(index+1) * time.Second)
			}
			s.rows = slices.Insert(s.rows, 0, row)
		}
	case kind == 2 || kind == 3:
		end = min(end, len(s.rows)-1) // The last row stays, so that later keys are new.
		forget(s.rows[start:max(end, start)])
		s.rows = slices.Delete(s.rows, start, max(end, start))
	case kind == 4 && s.canMoveRows:
		edited := slices.Clone(s.rows[start:end])
		forget(edited)
		s.rows = slices.Delete(s.rows, start, end)
		for index, row := range edited {
			row.id, row.key, row.time, row.editCount = cmp.Or(row.id, row.key), last.key+10*(index+1), latest.Add(time.Duration(index)*time.Second), row.editCount+1
			s.rows = append(s.rows, row)
		}
	case kind == 5 && s.capabilities.CursorType == source.CursorOpaque:
		s.generation++
	}
}

// permuteTies reorders the rows that tie with a random one.
func (s *liveSource) permuteTies() {
	tiedTime := pick(s.random, s.rows...).time
	ties := s.rows[slices.IndexFunc(s.rows, func(row testRow) bool { return row.time.Equal(tiedTime) }):]
	if end := slices.IndexFunc(ties, func(row testRow) bool { return !row.time.Equal(tiedTime) }); end >= 0 {
		ties = ties[:end]
	}
	isVeryLong := len(ties) > 10*s.capabilities.MaxPageSize
	for index := range ties {
		ties[index].id = cmp.Or(ties[index].id, ties[index].key)
		if isVeryLong {
			s.isPermuted[getRowName(s.testSource, ties[index])] = true
		}
	}
	s.random.Shuffle(len(ties), func(left, right int) {
		ties[left], ties[right] = ties[right], ties[left]
		ties[left].key, ties[right].key = ties[right].key, ties[left].key
	})
}

// TestLiveSources walks random federations whose sources change between pages, and between the requests of one page. A row that
// is unchanged for the whole walk comes exactly once, unless it is marked. Only a source without a key may lose its position.
func TestLiveSources(t *testing.T) {
	endSeed := *firstSeed + *seedCount
	for seed := *firstSeed; seed < endSeed; seed++ {
		runOnFakeClock(t, fmt.Sprintf("seed %d", seed), func(t *testing.T) { checkLiveWalk(t, seed) })
	}
	runOnFakeClock(t, "a first time while the first row is probed", func(t *testing.T) { checkLiveWalk(t, 32000706) })
	runOnFakeClock(t, "a deleted tie among many", func(t *testing.T) { checkLiveWalk(t, 900031) })
	runOnFakeClock(t, "a loose range that ends after its first reply", func(t *testing.T) { checkLiveWalk(t, 7000057) })
	runOnFakeClock(t, "a deleted tie in a falsely declared order", func(t *testing.T) { checkLiveWalk(t, 42005861) })
	runOnFakeClock(t, "arrivals while the rows without a time begin", func(t *testing.T) { checkLiveWalk(t, 41006972) })
	runOnFakeClock(t, "a backfill before the only consumed tie of a falsely declared order", func(t *testing.T) { checkLiveWalk(t, 70013878) })
	runOnFakeClock(t, "an unread tie that replaces the consumed ones in such an order", func(t *testing.T) { checkLiveWalk(t, 71003359) })
	runOnFakeClock(t, "a deletion during a replay masks a move of consumed rows", func(t *testing.T) { checkLiveWalk(t, 82009088) })
	runOnFakeClock(t, "short replies with a false tie order before a row without a time", func(t *testing.T) { checkLiveWalk(t, 9001105) })
}

// Two replays alternate: one checks a duplicate candidate and rejects the anchor, and the next accepts it and raises that candidate.
func TestWalkEndsAfterEditedRowsFollowAnEarlierAnchor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { checkLiveWalkWithin(t, 2100169, 500) })
}

func checkLiveWalk(t *testing.T, seed uint64) { checkLiveWalkWithin(t, seed, maxTestPages/10) }

func checkLiveWalkWithin(t *testing.T, seed uint64, maxPageCount int) {
	random := newRandom(seed)
	sourceCount := pick(random, 1, 1, 2, 3, 5, 5, 12, 40+random.IntN(21))
	liveSources, sources := map[string]*liveSource{}, make([]*testSource, sourceCount)
	for index := range sources {
		live := newLiveSource(random, fmt.Sprintf("s%02d", index), 60+1500/sourceCount)
		liveSources[live.name], sources[index] = live, live.testSource
		live.capabilities.OrdersTiesByID = !live.scramblesIDs || seed%3 != 0
	}
	node := newTestEngine(t, sources)
	request := api.SearchRequest{Query: matchQuery, Order: pick(random, api.OrderInterleave, api.OrderInterleave, api.OrderNewest, api.OrderOldest)}
	opened := requireOpened(t, node, request)
	for index, each := range sources {
		liveSources[each.name].permutesTies = !each.capabilities.OrdersTiesByID && opened.getClass(index) != iterator.ClassUnordered && each.capabilities.CursorType != source.CursorKeyset
	}
	unmarkedCounts, counts := map[string]int{}, map[string]int{}
	for pageCount, changeCount := 0, 0; request.Query != "" || request.PageToken != ""; pageCount++ {
		require.Less(t, pageCount, maxPageCount, "walk did not end")
		if live := liveSources[pick(random, sources...).name]; changeCount < 12*sourceCount && random.IntN(2) == 0 {
			changeCount++
			requestsLeft := pick(random, 0, 0, 1, 2, 3)
			live.update(func() {
				if live.beforeRequest = nil; requestsLeft == 0 {
					live.change()
					return
				}
				live.beforeRequest = func() {
					if requestsLeft--; requestsLeft == -1 {
						live.change()
					}
				}
			})
		}
		request.PageSize = new(pick(random, 1, 7, 10, 50, 50, 200))
		page, err := search(t, node, request)
		if problem := (*api.Problem)(nil); err != nil {
			require.ErrorAs(t, err, &problem)
			require.Equal(t, api.CodeSourceFailed, problem.Code, problem.Detail)
			if _, err = search(t, node, request); err != nil { // A change in the middle of a page may refuse it once.
				require.ErrorAs(t, err, &problem)
				index := slices.IndexFunc(sources, func(each *testSource) bool { return each.name == problem.Sources[0].Source })
				require.Equal(t, iterator.ClassUnordered, opened.getClass(index), problem.Detail)
				request.RestartSources = append(request.RestartSources, problem.Sources[0].Source)
			}
			continue
		}
		for _, name := range page.UnverifiedSources {
			liveSources[name].isUnverified = true
		}
		for index, name := range listRowNames(page.Rows) {
			if counts[name]++; !page.Rows[index].MayRepeat && counts[name] > 1 {
				unmarkedCounts[name]++
			}
		}
		request = api.SearchRequest{PageToken: page.NextPageToken}
	}
	for index, each := range sources {
		liveSources[each.name].requireUnchangedRows(t, opened.getClass(index), counts, unmarkedCounts)
	}
}

// requireUnchangedRows checks how often each unchanged row has come, and how often again without a mark.
func (s *liveSource) requireUnchangedRows(t *testing.T, class iterator.Class, counts, unmarkedCounts map[string]int) {
	t.Helper()
	// Ties that no id orders are an unordered stream of their own.
	hasOrderedTies := !s.scramblesIDs && !slices.ContainsFunc(s.rows, func(row testRow) bool { return row.id != 0 })
	markedCount := 0
	for name, isMatch := range s.unchanged {
		require.Equal(t, isMatch, counts[name] > 0, "%s of class %s is missing", name, class)
		if s.isUnverified && s.isPermuted[name] {
			continue
		}
		require.Zero(t, unmarkedCounts[name], "%s of class %s repeats without a mark", name, class)
		if class != iterator.ClassUnordered && hasOrderedTies && counts[name] > 1 {
			markedCount++
		}
	}
	// Ids prove nothing about a row that arrives among fewer than 8 consumed ties.
	require.Less(t, markedCount, 8, "marked repeats of %s, of class %s", s.name, class)
}
