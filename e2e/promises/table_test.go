package promises

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	initialRowCount = 600
	// firstRowTime is 2021-01-01, and rowTimeSpan is four years. Both are in seconds.
	firstRowTime = 1_609_459_200
	rowTimeSpan  = 4 * 365 * 24 * 3600
	// contentMarker begins a word in every row and error body, and the ids of some sources.
	contentMarker = "qzx"
)

// clock counts the changes of all sources. A value of it is a tick.
var clock atomic.Int64

// row is one version of a record. An edit deletes a row, and inserts another with the same id.
type row struct {
	source              *source
	id, custodian, text string
	// idNumber orders like id, and rank is the key of the order "source". time is in Unix seconds, or 0 if the row has none.
	idNumber, rank, time int64
	encoded              string
	insertTick           int64
	deleteTick           atomic.Int64
}

func (r *row) String() string {
	return fmt.Sprintf("%s/%s (time %d, ticks %d to %d)", r.source.name, r.id, r.time, r.insertTick, r.deleteTick.Load())
}

func (r *row) existsThroughout(firstTick, lastTick int64) bool {
	return r.insertTick <= firstTick && r.deleteTick.Load() > lastTick
}

func (r *row) existsWithin(firstTick, lastTick int64) bool {
	return r.existsThroughout(lastTick, firstTick)
}

func (r *row) formatMonth() string { return time.Unix(r.time, 0).UTC().Format("2006-01") }

// listTies returns every row that the source has had with the time of r. The changes must have ended.
func (r *row) listTies() (ties []*row) {
	for _, candidate := range r.source.rowsByText {
		if candidate.time == r.time {
			ties = append(ties, candidate)
		}
	}
	return ties
}

// hasChangedTie reports whether r has ties, and a row of that run was inserted, deleted or reordered between the ticks.
func (r *row) hasChangedTie(firstTick, lastTick int64) bool {
	ties := r.listTies()
	return len(ties) > 1 && r.source.hasChangedAny(ties, firstTick, lastTick)
}

// hasChangedUntimedTie is hasChangedTie for a source without null_keys, whose rows without a time tie with those of its least time.
func (r *row) hasChangedUntimedTie(firstTick, lastTick int64) bool {
	rows, leastTime := slices.Collect(maps.Values(r.source.rowsByText)), int64(math.MaxInt64)
	for _, candidate := range rows {
		if candidate.time != 0 && candidate.existsThroughout(firstTick, lastTick) {
			leastTime = min(leastTime, candidate.time)
		}
	}
	ties := slices.DeleteFunc(rows, func(candidate *row) bool { return candidate.time > leastTime })
	isUntimed := func(tie *row) bool { return tie.time == 0 && tie.existsWithin(firstTick, lastTick) }
	return r.time <= leastTime && slices.ContainsFunc(ties, isUntimed) && r.source.hasChangedAny(ties, firstTick, lastTick)
}

// snapshot is the immutable content of a source between two changes.
type snapshot struct {
	byRank, byTime []*row
	// cursorEpoch counts the expiries of cursors. tieMultiplier permutes ties, and 1 orders them by id.
	cursorEpoch, tieMultiplier int64
}

// table holds every row that a source has had.
type table struct {
	mutex      sync.RWMutex
	current    snapshot
	rowsByText map[string]*row
	usedIDs    map[int64]bool
	// changeTicks includes the starts and ends of faults, and the ticks of the other two lists.
	changeTicks, expiryTicks, reorderTicks []int64
}

func (t *table) getSnapshot() snapshot {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.current
}

func (t *table) findRow(text string) *row {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.rowsByText[text]
}

// findLastChange returns the tick of the last change up to tick. The changes must have ended.
func (t *table) findLastChange(tick int64) int64 {
	index, _ := slices.BinarySearch(t.changeTicks, tick+1)
	return t.changeTicks[index-1]
}

// hasChangedRows reports whether a row was inserted, deleted or reordered between the ticks. The changes must have ended.
func (t *table) hasChangedRows(firstTick, lastTick int64) bool {
	return t.hasChangedAny(slices.Collect(maps.Values(t.rowsByText)), firstTick, lastTick)
}

// hasDeletedRows reports whether a row was deleted or edited between the ticks. The changes must have ended.
func (t *table) hasDeletedRows(firstTick, lastTick int64) bool {
	for _, candidate := range t.rowsByText {
		if tick := candidate.deleteTick.Load(); firstTick < tick && tick <= lastTick {
			return true
		}
	}
	return false
}

func (t *table) hasChangedAny(rows []*row, firstTick, lastTick int64) bool {
	return countTicks(t.reorderTicks, firstTick, lastTick) > 0 || slices.ContainsFunc(rows, func(r *row) bool {
		return r.existsWithin(firstTick, lastTick) && !r.existsThroughout(firstTick, lastTick)
	})
}

// countTicks counts the sorted ticks that follow firstTick, up to lastTick.
func countTicks(ticks []int64, firstTick, lastTick int64) int {
	start, _ := slices.BinarySearch(ticks, firstTick+1)
	end, _ := slices.BinarySearch(ticks, lastTick+1)
	return end - start
}

// transaction is one atomic change of a source.
type transaction struct {
	source *source
	random *rand.Rand
	tick   int64
	next   snapshot
}

// applyChange holds the lock while it advances the clock, so a request that starts at a tick sees that tick's change.
func (s *source) applyChange(random *rand.Rand, change func(*transaction)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	t := &transaction{source: s, random: random, tick: clock.Add(1), next: s.current}
	t.next.byRank = slices.Clone(t.next.byRank)
	change(t)

	const tieModulus = 1 << 24
	next := t.next
	next.byRank = slices.DeleteFunc(next.byRank, func(r *row) bool { return r.deleteTick.Load() == t.tick })
	slices.SortFunc(next.byRank, func(a, b *row) int { return cmp.Or(cmp.Compare(a.rank, b.rank), cmp.Compare(a.idNumber, b.idNumber)) })
	next.byTime = slices.SortedFunc(slices.Values(next.byRank), func(a, b *row) int {
		return cmp.Or(cmp.Compare(a.time, b.time), cmp.Compare(a.idNumber*next.tieMultiplier%tieModulus, b.idNumber*next.tieMultiplier%tieModulus))
	})
	s.current = next
	s.changeTicks = append(s.changeTicks, t.tick)
}

var changes = []func(*transaction){
	(*transaction).insertScatteredRows, (*transaction).insertScatteredRows, (*transaction).insertTies, (*transaction).insertNewestRows,
	(*transaction).deleteOldestRows, (*transaction).deleteAdjacentRows, (*transaction).editRows, (*transaction).moveRows,
	(*transaction).expireCursors, (*transaction).reorderTies,
}

func (t *transaction) insertInitialRows() {
	t.next.tieMultiplier = 1
	for range t.source.rowCount {
		t.insertRow(t.drawTime())
	}
}

func (t *transaction) insertScatteredRows() {
	for range t.drawRowCount() {
		t.insertRow(t.drawTime())
	}
}

func (t *transaction) insertTies() {
	rowTime := t.drawTime()
	for range t.drawRowCount() {
		t.insertRow(rowTime)
	}
}

func (t *transaction) insertNewestRows() {
	for index := range t.drawRowCount() {
		t.insertRow(t.getCurrentTime() + int64(index))
	}
}

func (t *transaction) deleteOldestRows() {
	t.deleteRows(t.next.byTime[:min(2*t.drawRowCount(), len(t.next.byTime))])
}

func (t *transaction) deleteAdjacentRows() { t.deleteRows(t.drawAdjacentRows()) }

// editRows changes the fields that queries match, and moves no row.
func (t *transaction) editRows() {
	edited := t.drawAdjacentRows()
	t.deleteRows(edited)
	for _, old := range edited {
		t.addVersion(old.idNumber, old.rank, old.time)
	}
}

func (t *transaction) moveRows() {
	moved := t.drawAdjacentRows()
	t.deleteRows(moved)
	for _, old := range moved {
		t.addVersion(old.idNumber, old.rank, t.getCurrentTime())
	}
}

func (t *transaction) expireCursors() {
	t.next.cursorEpoch++
	t.source.expiryTicks = append(t.source.expiryTicks, t.tick)
}

func (t *transaction) reorderTies() {
	if t.source.hasUnorderedTies {
		t.next.tieMultiplier = 2*t.random.Int64N(1<<23) + 1
		t.source.reorderTicks = append(t.source.reorderTicks, t.tick)
	}
}

func (t *transaction) getCurrentTime() int64 { return firstRowTime + rowTimeSpan + 100*t.tick }

func (t *transaction) drawRowCount() int { return drawOne(t.random, 1, 1, 2, 5, 12, 40) }

func (t *transaction) drawTime() int64 {
	if t.source.hasRowsWithoutTime && t.random.IntN(25) == 0 {
		return 0
	}
	return firstRowTime + t.random.Int64N(t.source.distinctTimeCount)*rowTimeSpan/t.source.distinctTimeCount
}

func (t *transaction) drawAdjacentRows() []*row {
	rows := drawOne(t.random, t.source.current.byRank, t.source.current.byTime)
	rows = rows[t.random.IntN(len(rows)+1):]
	return rows[:min(t.drawRowCount(), len(rows))]
}

func (t *transaction) deleteRows(rows []*row) {
	for _, deleted := range rows {
		deleted.deleteTick.Store(t.tick)
	}
}

func (t *transaction) insertRow(rowTime int64) {
	var idNumber int64
	for idNumber == 0 || t.source.usedIDs[idNumber] {
		idNumber = 1_000_000 + t.random.Int64N(9_000_000)
	}
	t.source.usedIDs[idNumber] = true
	rank := idNumber
	if !t.source.isRankedByID {
		rank = t.random.Int64N(1 << 32)
	}
	t.addVersion(idNumber, rank, rowTime)
}

func (t *transaction) addVersion(idNumber, rank, rowTime int64) {
	added := &row{source: t.source, idNumber: idNumber, rank: rank, time: rowTime, insertTick: t.tick}
	added.deleteTick.Store(math.MaxInt64)
	added.id = fmt.Sprint(t.source.idPrefix, idNumber)
	added.custodian = drawOne(t.random, "alice", "bob", "carol", "dana", "erik")
	added.text = fmt.Sprintf("%s%07d", contentMarker, len(t.source.rowsByText))
	if t.random.IntN(12) == 0 {
		added.text += " otter"
	}
	if t.random.IntN(100) == 0 {
		added.text += " zebra"
	}
	timeMember := ""
	if rowTime != 0 {
		timeMember = fmt.Sprintf(`"time":%q,`, time.Unix(rowTime, 0).UTC().Format(time.RFC3339))
	}
	added.encoded = fmt.Sprintf(`{"id":%q,%s"custodian":%q,"text":%q}`, added.id, timeMember, added.custodian, added.text)
	t.source.rowsByText[added.text] = added
	t.next.byRank = append(t.next.byRank, added)
}

func drawOne[T any](random *rand.Rand, values ...T) T { return values[random.IntN(len(values))] }
