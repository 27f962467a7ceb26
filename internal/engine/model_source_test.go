package engine

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"strconv"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// The values of modelRow.second for a row without a time, which sorts before or after all others.
const leadingSecond, trailingSecond = 0, 999

// modelRow sorts by second, and then by rank.
type modelRow struct {
	second, rank, id, padding int
	isMatch                   bool
	// hidesTime makes the time unreadable to the engine. The source still sorts and selects by it.
	hidesTime bool
}

func (r modelRow) compare(other modelRow) int {
	return cmp.Or(r.second-other.second, r.rank-other.rank)
}

func (r modelRow) getTime() time.Time {
	if r.second == leadingSecond || r.second == trailingSecond {
		return time.Time{}
	}
	return baseTime.Add(time.Duration(r.second) * time.Second)
}

// modelSource is a source with a random combination of the traits that affect a position. Unlike a testSource, it inserts, deletes
// and permutes rows anywhere.
type modelSource struct {
	capabilities source.Capabilities
	// hidesOffsets makes an opaque cursor hold an offset, and not the sort key of a row.
	hidesOffsets, sendsShortReplies, sendsEmptyReplies, endsWithEmptyReply bool
	// omitsHiddenTimes leaves out the time of a row that hidesTime, instead of sending one that cannot be parsed.
	omitsHiddenTimes bool
	// ranksByID is true if ids order the ties, whatever the capabilities declare.
	ranksByID bool
	// rangeMargin widens each bound on the time. A source that ignoresRanges also returns the rows without a time.
	rangeMargin   time.Duration
	ignoresRanges bool
	// The next fields are the distribution of new rows.
	secondCount, timelessSecond, maxPadding int
	timelessShare, matchShare               float64

	mutex     sync.Mutex
	random    *rand.Rand
	rows      []modelRow
	unusedIDs []int
	// generation is part of each opaque cursor. Incrementing it expires them.
	generation int
	// changesLeft counts the remaining changes. Each request is preceded by one with the probability changeChance.
	changesLeft  int
	changeChance float64
	// replies records the replies to offsets, if changeChance is positive.
	replies []modelReply
	// focus, if set, is the row around which most changes happen.
	focus *modelRow
	// rowsByID holds every row that has existed, and isUnchanged the ids of those that always have.
	rowsByID    map[string]modelRow
	isUnchanged map[string]bool
	// isShuffled is true once two rows have changed their order.
	isShuffled bool
	// hasChangedTies holds the seconds at which rows were inserted, deleted or permuted.
	hasChangedTies         map[int]bool
	requestCount, rowCount int
}

func newModelSource(random *rand.Rand, maxRows int, isSortable bool) *modelSource {
	rowCount, isTrue := 1+random.IntN(maxRows), func(oneIn int) bool { return random.IntN(oneIn) == 0 }
	s := &modelSource{
		hidesOffsets: isTrue(2), endsWithEmptyReply: isTrue(2), ranksByID: isTrue(2), secondCount: 1,
		timelessSecond: pick(random, leadingSecond, trailingSecond), matchShare: pick(random, 1, 1, 0.5, 0.05),
		random: newRandom(random.Uint64()), unusedIDs: random.Perm(3000),
		rowsByID: map[string]modelRow{}, isUnchanged: map[string]bool{}, hasChangedTies: map[int]bool{},
	}
	tagField, timeField := query.Field{Name: "tag", Type: query.Keyword}, query.Field{Name: source.TimeField, Type: query.Time}
	if s.matchShare == 1 {
		tagField.Pushdown = query.PushdownExact
	}
	capabilities := source.Capabilities{
		Sortable: isSortable, OrdersTiesByID: s.ranksByID, ConjunctionsOnly: isTrue(2), MaxPageSize: pick(random, 1, 3, 10, 25, 100, 100),
		CursorType:  pick(random, source.CursorOpaque, source.CursorOpaque, source.CursorOffset, source.CursorPageNumber),
		MaxRowBytes: 1 << 20, MaxCursorBytes: 8, MaxTimeCursorBytes: 8, MaxIDBytes: 8,
	}
	capabilities.FixedPageSize = capabilities.CursorType == source.CursorPageNumber || isTrue(4)
	s.sendsShortReplies = capabilities.CursorType != source.CursorPageNumber && isTrue(4)
	s.sendsEmptyReplies = capabilities.CursorType == source.CursorOpaque && isTrue(5)
	if isSortable {
		s.secondCount = min(1+rowCount/pick(random, 1, 1, 2, 5, 30), trailingSecond-1)
		s.timelessShare = pick(random, 0, 0, 0.1)
		timeField.Pushdown = pick(random, query.PushdownExact, query.PushdownInexact, query.PushdownNone)
	} else if s.ranksByID && isTrue(2) {
		capabilities.OrderedBy.Field = source.IDField
	}
	if timeField.Pushdown == query.PushdownInexact {
		s.rangeMargin, s.ignoresRanges = pick(random, 0, time.Second, 20*time.Second), isTrue(4)
	}
	capabilities.Schema, capabilities.NullKeys = query.Schema{tagField, timeField}, source.NullKeysLast
	if s.timelessSecond == leadingSecond {
		capabilities.NullKeys = []source.NullKeys{source.NullKeysFirst, source.NullKeysImplied}[rowCount%2]
	}
	s.capabilities = capabilities
	for range rowCount {
		s.isUnchanged[s.insertRow(false)] = true
	}
	clear(s.hasChangedTies)
	return s
}

// newKeysetModelSource is newModelSource for a source that gives each row a cursor. Its connector orders the ties, and a
// quarter of such sources have cursors that it cannot check.
func newKeysetModelSource(random *rand.Rand, maxRows int, isSortable bool) *modelSource {
	for {
		s := newModelSource(random, maxRows, isSortable)
		if !s.ranksByID {
			continue
		}
		capabilities := &s.capabilities
		capabilities.CursorType, capabilities.FixedPageSize, s.hidesOffsets = source.CursorKeyset, false, false
		capabilities.OpaqueRowCursors = random.IntN(4) == 0 && isSortable
		capabilities.ReversesTies = !capabilities.OpaqueRowCursors
		capabilities.ReversesCursors = capabilities.ReversesTies && random.IntN(2) == 0
		return s
	}
}

func (s *modelSource) isAddressable() bool {
	return s.capabilities.CursorType == source.CursorOffset || s.capabilities.CursorType == source.CursorPageNumber
}

func (s *modelSource) insertRow(isNearby bool) (id string) {
	row := modelRow{second: 1 + s.random.IntN(s.secondCount), id: s.unusedIDs[0], isMatch: s.random.Float64() < s.matchShare}
	s.unusedIDs = s.unusedIDs[1:]
	row.rank, row.padding = row.id, pick(s.random, 0, s.maxPadding/10, s.maxPadding)
	if !s.ranksByID {
		row.rank = int(xxh3.HashString(strconv.Itoa(row.id))%300)*3000 + row.id
	}
	if s.random.Float64() < s.timelessShare {
		row.second = s.timelessSecond
	}
	if isNearby {
		row.second = s.focus.second
	}
	index, _ := slices.BinarySearchFunc(s.rows, row, modelRow.compare)
	s.rows = slices.Insert(s.rows, index, row)
	s.hasChangedTies[row.second] = true
	s.rowsByID[strconv.Itoa(row.id)] = row
	return strconv.Itoa(row.id)
}

// applyRandomChange applies one of the remaining changes. The caller holds the mutex.
func (s *modelSource) applyRandomChange() {
	if s.changesLeft == 0 {
		return
	}
	s.changesLeft--
	start, count := pick(s.random, 0, s.random.IntN(len(s.rows)+1), s.random.IntN(len(s.rows)+1)), pick(s.random, 1, 1, 2, 3, 20)
	isNearby := s.focus != nil && s.random.IntN(3) > 0
	if isNearby {
		index, _ := slices.BinarySearchFunc(s.rows, *s.focus, modelRow.compare)
		start = max(index-s.random.IntN(count+2), 0)
	}
	end := min(start+count, len(s.rows))
	switch changed, kind := s.rows[start:end], s.random.IntN(7); {
	case kind < 2:
		for range count {
			s.insertRow(isNearby)
		}
	case kind < 4:
		for _, row := range changed {
			delete(s.isUnchanged, strconv.Itoa(row.id))
			s.hasChangedTies[row.second] = true
		}
		s.rows = slices.Delete(s.rows, start, end)
	case kind == 4:
		s.generation++
	case !s.ranksByID && s.capabilities.Sortable:
		s.random.Shuffle(len(changed), func(left, right int) {
			if changed[left].second == changed[right].second {
				changed[left].rank, changed[right].rank = changed[right].rank, changed[left].rank
				s.hasChangedTies[changed[left].second] = true
				s.isShuffled = s.isShuffled || left != right
			}
		})
		slices.SortFunc(changed, modelRow.compare)
	}
}

func (s *modelSource) listUnchangedMatchIDs() (ids []int) {
	for _, row := range s.rows {
		if row.isMatch && s.isUnchanged[strconv.Itoa(row.id)] {
			ids = append(ids, row.id)
		}
	}
	return ids
}

func (s *modelSource) update(change func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	change()
}

func (s *modelSource) Capabilities() source.Capabilities { return s.capabilities }

func (s *modelSource) Close() error { return nil }

func (s *modelSource) isSelected(filter query.Filter, row modelRow) bool {
	switch {
	case filter.Kind == query.KindAnd:
		return !slices.ContainsFunc(filter.Children, func(child query.Filter) bool { return !s.isSelected(child, row) })
	case filter.Kind == query.KindNot:
		return !s.isSelected(filter.Children[0], row)
	case filter.Kind == query.KindOr:
		return slices.ContainsFunc(filter.Children, func(child query.Filter) bool { return s.isSelected(child, row) })
	case filter.Kind == query.KindTrue || filter.Predicate.Field != source.TimeField || s.ignoresRanges:
		return true
	case row.getTime().IsZero():
		return false
	}
	bound, operator := filter.Predicate.Time, filter.Predicate.Operator
	if operator == query.OpGreater || operator == query.OpGreaterOrEqual {
		order := row.getTime().Add(s.rangeMargin).Compare(bound)
		return order > 0 || order == 0 && operator == query.OpGreaterOrEqual
	}
	order := row.getTime().Add(-s.rangeMargin).Compare(bound)
	return order < 0 || order == 0 && operator == query.OpLessOrEqual
}

// modelCursorFormat holds the generation, whether an empty reply was sent, a second, and a rank or an offset.
const modelCursorFormat = "1%02d%01d%03d%06d"

func (s *modelSource) buildReply(request source.PageRequest) ([]modelRow, source.Cursor, error) {
	rows, direction := slices.DeleteFunc(slices.Clone(s.rows), func(row modelRow) bool { return !s.isSelected(request.Filter, row) }), 1
	if request.Order == source.OrderNewest {
		slices.Reverse(rows)
		direction = -1
	}
	address, _ := strconv.Atoi(request.Cursor.Value)
	start, rowCount, generation, emptyCount, last := address, request.Limit, s.generation, 0, modelRow{}
	switch {
	case s.capabilities.CursorType == source.CursorPageNumber:
		start *= s.capabilities.MaxPageSize
	case !s.isAddressable() && request.Cursor.Valid:
		_, _ = fmt.Sscanf(request.Cursor.Value, modelCursorFormat, &generation, &emptyCount, &last.second, &last.rank)
		start = last.rank
		if !s.hidesOffsets {
			start = sort.Search(len(rows), func(index int) bool { return rows[index].compare(last)*direction > 0 })
		}
	}
	switch {
	case generation != s.generation && s.capabilities.CursorType != source.CursorKeyset:
		return nil, source.Cursor{}, source.Errorf(api.SourceCursorExpired, "status 410")
	case s.sendsEmptyReplies && request.Cursor.Valid && emptyCount < last.rank%3:
		return nil, source.NewCursor(fmt.Sprintf(modelCursorFormat, generation, emptyCount+1, last.second, last.rank)), nil
	case s.sendsShortReplies:
		rowCount = 1 + (start*7+rowCount/2)%rowCount
	}
	end := min(start+rowCount, len(rows))
	served := rows[min(start, end):end]
	s.recordReply(request, rows, start, start+rowCount)
	switch {
	case end == len(rows) && (!s.endsWithEmptyReply || len(served) < rowCount):
		return served, source.Cursor{}, nil
	case s.capabilities.CursorType == source.CursorPageNumber:
		return served, source.NewCursor(strconv.Itoa(address + 1)), nil
	case s.capabilities.CursorType == source.CursorOffset:
		return served, source.NewCursor(strconv.Itoa(end)), nil
	case s.hidesOffsets:
		return served, source.NewCursor(fmt.Sprintf(modelCursorFormat, generation, 0, 0, end)), nil
	}
	return served, source.NewCursor(fmt.Sprintf(modelCursorFormat, generation, 0, rows[end-1].second, rows[end-1].rank)), nil
}

func (s *modelSource) FetchPage(ctx context.Context, request source.PageRequest, yield func(*source.Row) error) (next source.Cursor, err error) {
	if err := s.waitForLatency(ctx, request); err != nil {
		return source.Cursor{}, err
	}
	var rows []modelRow
	s.update(func() {
		if s.changeChance > 0 && s.random.Float64() < s.changeChance {
			s.applyRandomChange()
		}
		rows, next, err = s.buildReply(request)
		s.requestCount++
		s.rowCount += len(rows)
	})
	var parsed source.Row
	for _, row := range rows {
		text := testRow{isMatch: row.isMatch, time: row.getTime(), padding: row.padding}.appendJSON(nil, strconv.Itoa(row.id))
		if row.hidesTime && s.omitsHiddenTimes {
			text = bytes.Replace(text, []byte(`"time":`), []byte(`"hidden":`), 1)
		} else if row.hidesTime {
			text = bytes.Replace(text, []byte(`"time":"`), []byte(`"time":"n/a `), 1)
		}
		if _, err := parsed.Parse(text); err != nil {
			return source.Cursor{}, err
		}
		if s.capabilities.CursorType == source.CursorKeyset {
			parsed.Cursor = fmt.Appendf(nil, modelCursorFormat, 0, 0, row.second, row.rank)
		}
		if err := yield(&parsed); err != nil {
			return source.Cursor{}, err
		}
	}
	return next, err
}
