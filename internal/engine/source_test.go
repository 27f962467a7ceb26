package engine

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"slices"
	"sort"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

type testRow struct {
	// key orders the rows of a source, and is the id unless that is set.
	key, id int
	isMatch bool
	// time is zero for a row without one.
	time    time.Time
	padding int
	// editCount shows in the row's content.
	editCount int
}

// testSource is an in-memory connector. Its opaque cursors hold the last key, so they survive changes.
type testSource struct {
	name         string
	capabilities source.Capabilities
	latency      func() time.Duration
	// shorten maps the number of rows that a reply could hold to the number that it does.
	shorten func(start, rowCount int) int
	// emptyReplies is the number of empty replies before the row at an index.
	emptyReplies map[int]int
	mintsCursors bool
	// hidesOffsets makes opaque cursors hold an offset, and scramblesIDs gives the ids no order.
	hidesOffsets, scramblesIDs bool
	isHedged                   bool
	// rangeMargin widens each bound on the time.
	rangeMargin time.Duration

	mutex sync.Mutex
	rows  []testRow
	// pushedRows caches the matching rows.
	pushedRows []testRow
	// generation is part of each opaque cursor. Incrementing it expires them.
	generation byte
	// beforeRequest, if set, may change the source.
	beforeRequest func()
	// lowestKey is below that of every row so far, or zero.
	lowestKey int
	// intercept may change the rows [start, end) of a reply and the index of its cursor, or fail it.
	intercept              func(reply *testReply) error
	requestCount, rowCount int
	serial                 byte
}

type testReply struct {
	request          source.PageRequest
	start, end, next int
	// cursor, if valid, replaces the cursor for next.
	cursor source.Cursor
}

func newTestSource(name string, rowCount int, isMatch func(index int) bool) *testSource {
	created := &testSource{name: name, latency: func() time.Duration { return 0 }, capabilities: source.Capabilities{
		Schema:   query.Schema{{Name: "tag", Type: query.Keyword, Pushdown: query.PushdownExact}, {Name: "text", Type: query.Text}},
		Sortable: true, MaxPageSize: 100, MaxRowBytes: 1 << 20, MaxCursorBytes: 24, MaxTimeCursorBytes: 24, MaxIDBytes: 8, OrdersTiesByID: true,
	}}
	for index := range rowCount {
		created.rows = append(created.rows, testRow{key: 10 * (index + 1), isMatch: isMatch(index), time: baseTime.Add(time.Duration(index) * time.Second)})
	}
	return created
}

func matchAll(int) bool { return true }

func newTestSources(sourceCount, rowCount int, configure func(index int, created *testSource)) []*testSource {
	sources := make([]*testSource, sourceCount)
	for index := range sources {
		sources[index] = newTestSource(fmt.Sprintf("source-%03d", index), rowCount, matchAll)
		configure(index, sources[index])
	}
	return sources
}

func (s *testSource) setPushdown(level query.Pushdown) { s.capabilities.Schema[0].Pushdown = level }

func (s *testSource) setCursorBytes(byteCount int) {
	s.capabilities.MaxCursorBytes, s.capabilities.MaxTimeCursorBytes = byteCount, byteCount
}

// setTimePushdown makes a sortable source seekable.
func (s *testSource) setTimePushdown(level query.Pushdown) {
	s.capabilities.Schema = append(s.capabilities.Schema[:2], query.Field{Name: "time", Type: query.Time, Pushdown: level})
}

func (s *testSource) setOrderedByID(isOrdered bool) {
	if s.capabilities.OrderedBy = (source.Ordering{}); isOrdered {
		s.capabilities.OrderedBy.Field = source.IDField
	}
}

func (s *testSource) formatID(row testRow) string {
	if s.scramblesIDs {
		return strconv.FormatUint(xxh3.HashString(s.name+strconv.Itoa(cmp.Or(row.id, row.key))), 36)
	}
	return strconv.Itoa(cmp.Or(row.id, row.key))
}

func (s *testSource) update(change func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	change()
	s.pushedRows = nil
}

func (s *testSource) Capabilities() source.Capabilities { return s.capabilities }

func (s *testSource) Close() error { return nil }

// listRows returns the stream in ascending order. An inexact source ignores the filter.
func (s *testSource) listRows(isPushed bool) []testRow {
	if !isPushed || s.capabilities.Schema[0].Pushdown != query.PushdownExact {
		return s.rows
	}
	if s.pushedRows == nil {
		s.pushedRows = slices.DeleteFunc(slices.Clone(s.rows), func(row testRow) bool { return !row.isMatch })
	}
	return s.pushedRows
}

// testStream is a source's rows in the order of a request.
type testStream struct {
	rows       []testRow
	isReversed bool
	// rangeHash is zero without a range. A cursor is valid only with the range that produced it.
	rangeHash byte
}

// openStream applies the filter of request. The rows without a time lie at one end of the source.
func (s *testSource) openStream(request source.PageRequest) testStream {
	operands := []query.Filter{request.Filter}
	if request.Filter.Kind == query.KindAnd {
		operands = request.Filter.Children
	}
	isOnTime := func(operand query.Filter) bool { return slices.Contains(operand.ListFields(), "time") }
	isPushed := slices.ContainsFunc(operands, func(operand query.Filter) bool { return operand.Kind != query.KindTrue && !isOnTime(operand) })
	stream := testStream{rows: s.listRows(isPushed), isReversed: request.Order == source.OrderNewest}
	for _, operand := range operands {
		if !isOnTime(operand) {
			continue
		}
		rows := stream.rows
		stream.rangeHash = byte(xxh3.HashString(request.Filter.String())) | 1
		if operand.Kind == query.KindOr {
			stream.rows = nil
			ascending := slices.Clone(operand.Children)
			if stream.isReversed {
				slices.Reverse(ascending)
			}
			for _, child := range ascending {
				lower, upper := child.Children[0].Predicate, child.Children[1].Predicate
				if stream.isReversed {
					lower, upper = upper, lower
				}
				first, last := lower.Time.Add(-s.rangeMargin), upper.Time.Add(s.rangeMargin)
				for len(rows) > 0 && !rows[0].time.After(last) {
					if !rows[0].time.Before(first) {
						stream.rows = append(stream.rows, rows[0])
					}
					rows = rows[1:]
				}
			}
			continue
		}
		isLeading := len(rows) > 0 && rows[0].time.IsZero()
		boundary := sort.Search(len(rows), func(index int) bool { return rows[index].time.IsZero() != isLeading })
		rowsWithTime, rowsWithoutTime := rows[:boundary], rows[boundary:]
		if isLeading {
			rowsWithTime, rowsWithoutTime = rowsWithoutTime, rowsWithTime
		}
		if stream.rows = rowsWithoutTime; operand.Kind == query.KindNot {
			continue
		}
		search := func(bound time.Time, isInclusive bool) int {
			return sort.Search(len(rowsWithTime), func(index int) bool {
				return rowsWithTime[index].time.After(bound) || isInclusive && rowsWithTime[index].time.Equal(bound)
			})
		}
		switch predicate := operand.Predicate; predicate.Operator {
		case query.OpGreater, query.OpGreaterOrEqual:
			stream.rows = rowsWithTime[search(predicate.Time.Add(-s.rangeMargin), predicate.Operator == query.OpGreaterOrEqual):]
		default:
			stream.rows = rowsWithTime[:search(predicate.Time.Add(s.rangeMargin), predicate.Operator == query.OpLess)]
		}
	}
	return stream
}

func (s testStream) getRow(index int) testRow {
	if s.isReversed {
		return s.rows[len(s.rows)-1-index]
	}
	return s.rows[index]
}

func (s *testSource) encodeCursor(stream testStream, index, emptyCount int) source.Cursor {
	switch s.capabilities.CursorType {
	case source.CursorOffset:
		return source.NewCursor(strconv.Itoa(index))
	case source.CursorPageNumber:
		return source.NewCursor(strconv.Itoa((index + s.capabilities.MaxPageSize - 1) / s.capabilities.MaxPageSize))
	}
	data := make([]byte, s.capabilities.MaxCursorBytes)
	if s.hidesOffsets {
		binary.BigEndian.PutUint32(data, uint32(index))
	} else if index > 0 {
		binary.BigEndian.PutUint32(data, uint32(stream.getRow(index-1).key))
	}
	if len(data) > 8 {
		data[8] = stream.rangeHash
	}
	binary.BigEndian.PutUint16(data[4:], uint16(emptyCount))
	if data[6] = s.generation; s.mintsCursors {
		s.serial = max(s.serial+1, 1) // Zero would repeat a cursor from before mintsCursors was set.
		data[7] = s.serial
	}
	return source.NewCursor(base64.StdEncoding.EncodeToString(data))
}

func (s *testSource) decodeCursor(stream testStream, cursor source.Cursor) (index, emptyCount int, err error) {
	if cursor.Value == "" {
		return 0, 0, nil
	}
	switch number, _ := strconv.Atoi(cursor.Value); s.capabilities.CursorType {
	case source.CursorOffset:
		return min(number, len(stream.rows)), 0, nil
	case source.CursorPageNumber:
		return min(number*s.capabilities.MaxPageSize, len(stream.rows)), 0, nil
	}
	data, err := base64.StdEncoding.DecodeString(cursor.Value)
	if err != nil || len(data) != s.capabilities.MaxCursorBytes || len(data) > 8 && data[8] != stream.rangeHash {
		return 0, 0, source.Errorf(api.SourceInvalidResponse, "cursor was altered")
	}
	if data[6] != s.generation {
		return 0, 0, source.Errorf(api.SourceCursorExpired, "status 410")
	}
	if key := int(binary.BigEndian.Uint32(data)); s.hidesOffsets {
		index = min(key, len(stream.rows))
	} else if key > 0 {
		var isFound bool
		index, isFound = slices.BinarySearchFunc(stream.rows, key, func(row testRow, key int) int { return row.key - key })
		if stream.isReversed {
			index = len(stream.rows) - index
		} else if isFound {
			index++
		}
	}
	return index, int(binary.BigEndian.Uint16(data[4:])), nil
}

func (s *testSource) FetchPage(ctx context.Context, request source.PageRequest, yield func(*source.Row) error) (source.Cursor, error) {
	if s.capabilities.ReportsStreamFormat && request.ReplyStreamFormat != nil {
		*request.ReplyStreamFormat = source.NewStreamFormat("numeric")
	}
	s.mutex.Lock()
	s.requestCount++
	if s.beforeRequest != nil {
		s.beforeRequest()
	}
	latency := s.latency()
	rows, next, err := s.buildReply(request)
	s.rowCount += len(rows)
	s.mutex.Unlock()
	if latency > 0 {
		select {
		case <-time.After(latency):
		case <-ctx.Done():
			return source.Cursor{}, ctx.Err()
		}
	}
	var parsed source.Row
	var text []byte
	for _, row := range rows {
		text = row.appendJSON(text[:0], s.formatID(row.testRow))
		if _, err := parsed.Parse(text); err != nil {
			return source.Cursor{}, err
		}
		parsed.Cursor = row.cursor
		if err := yield(&parsed); err != nil {
			return source.Cursor{}, err
		}
	}
	return next, err
}

type servedRow struct {
	testRow
	cursor []byte
}

func (r testRow) appendJSON(buffer []byte, id string) []byte {
	buffer = append(append(buffer, `{"id":"`...), id...)
	if r.isMatch {
		buffer = append(buffer, `","tag":"hit","text":"zebra`...)
	} else {
		buffer = append(buffer, `","tag":"miss","text":"horse`...)
	}
	buffer = append(buffer, strings.Repeat(" ", r.padding+r.editCount)...)
	if !r.time.IsZero() {
		buffer = r.time.AppendFormat(append(buffer, `","time":"`...), time.RFC3339Nano)
	}
	return append(buffer, `"}`...)
}

func (s *testSource) buildReply(request source.PageRequest) ([]servedRow, source.Cursor, error) {
	stream := s.openStream(request)
	start, emptyCount, err := s.decodeCursor(stream, request.Cursor)
	if err != nil {
		return nil, source.Cursor{}, err
	}
	if emptyCount < s.emptyReplies[start] {
		return nil, s.encodeCursor(stream, start, emptyCount+1), nil
	}
	rowCount := request.Limit
	if s.shorten != nil {
		rowCount = s.shorten(start, rowCount)
	}
	reply := testReply{request: request, start: start, end: min(start+rowCount, len(stream.rows))}
	if reply.next = reply.end; s.intercept != nil {
		if err := s.intercept(&reply); err != nil {
			return nil, source.Cursor{}, err
		}
	}
	rows := make([]servedRow, 0, reply.end-reply.start)
	for index := reply.start; index < reply.end; index++ {
		rows = append(rows, servedRow{testRow: stream.getRow(index)})
		if s.capabilities.CursorType == source.CursorKeyset {
			rows[len(rows)-1].cursor = []byte(s.encodeCursor(stream, index+1, 0).Value)
		}
	}
	// As many real sources do, it sees the end only when a reply comes short.
	if !reply.cursor.Valid && (reply.next < len(stream.rows) || len(rows) == rowCount) {
		reply.cursor = s.encodeCursor(stream, reply.next, 0)
	}
	return rows, reply.cursor, nil
}

func (s *testSource) listRowNames() []string {
	names := make([]string, len(s.rows))
	for index, row := range s.rows {
		names[index] = getRowName(s, row)
	}
	return names
}
