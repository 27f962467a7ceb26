package e2e

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The samples of changing sources depend on the rows and the cursors of this model, so neither may change.

// modelEpochCount is the number of versions of each source.
const modelEpochCount = 3

// modelSize is the number of sources, and a bound on the rows that each has beyond 20.
type modelSize struct{ sourceCount, extraRowCount int }

// largeModel has more sources than any token of an earlier release holds.
var usualModel, largeModel = modelSize{120, 130}, modelSize{400, 30}

var modelStartTime = time.Date(2024, time.March, 1, 0, 0, 0, 0, time.UTC)

// modelRow exists from firstEpoch up to endEpoch. An edited row is two of them with one id.
type modelRow struct {
	id, second, rank     int
	firstEpoch, endEpoch int
	lacksTime, isMatch   bool
}

// modelSource is a native source whose rows are inserted, deleted and moved from one epoch to the next.
type modelSource struct {
	name string
	// cursorType is offset, keyset, or an opaque cursor: hidden_offset, key or expiring.
	cursorType, timePushdown string
	// untimedRows is none, first or last as for null_keys. With "end" those rows end both orders, and with "unreadable"
	// they stand among the others.
	untimedRows                               string
	maxPageSize                               int
	isOrderedByID, shufflesTies, hasLoopGuard bool
	rows                                      []modelRow
}

func newModelSource(index int, size modelSize) *modelSource {
	random := rand.New(rand.NewPCG(uint64(index), 39))
	choose := func(values ...string) string { return values[random.IntN(len(values))] }
	created := &modelSource{
		name: fmt.Sprintf("s%03d", index), maxPageSize: []int{5, 12, 40, 200}[random.IntN(4)],
		cursorType:    choose("offset", "keyset", "hidden_offset", "key", "expiring"),
		timePushdown:  choose("exact", "exact", "inexact", "none"),
		untimedRows:   choose("none", "none", "first", "first", "last", "end", "unreadable"),
		isOrderedByID: random.IntN(2) == 0, shufflesTies: random.IntN(5) == 0,
	}
	created.hasLoopGuard = created.cursorType == "key" && random.IntN(2) == 0
	if created.timePushdown == "exact" && random.IntN(4) > 0 { // The others break their protocol.
		created.untimedRows = choose("none", "first")
	}
	secondCount, matchShare := []int{4, 40, 4000}[random.IntN(3)], []float64{0.05, 0.3, 0.9}[random.IntN(3)]
	for id := range 20 + random.IntN(size.extraRowCount) {
		row := modelRow{id: id, second: random.IntN(secondCount) * 4000 / secondCount, rank: random.IntN(1000),
			endEpoch: modelEpochCount}
		row.lacksTime, row.isMatch = created.untimedRows != "none" && random.IntN(6) == 0, random.Float64() < matchShare
		switch epoch := 1 + random.IntN(modelEpochCount-1); random.IntN(25) {
		case 0:
			row.firstEpoch = epoch
		case 1:
			row.endEpoch = epoch
		case 2:
			moved := row
			moved.firstEpoch, moved.second, moved.rank, row.endEpoch = epoch, 4000+id, 1000+id, epoch
			created.rows = append(created.rows, moved)
		}
		created.rows = append(created.rows, row)
	}
	return created
}

// keepsContract reports whether the ranges and the order of s are those that an entry without null_keys declares.
func (s *modelSource) keepsContract() bool {
	return !s.shufflesTies && (s.untimedRows == "none" || s.untimedRows == "first")
}

// getSortKey returns what order sorts row by.
func (s *modelSource) getSortKey(row *modelRow, order string) []int {
	if order == "source" {
		if s.isOrderedByID {
			return []int{0, 0, 0, row.id}
		}
		return []int{0, 0, row.rank, row.id}
	}
	key := []int{0, row.second, 0, row.id}
	if s.shufflesTies {
		key[2] = row.rank % 7
	}
	if row.lacksTime && s.untimedRows != "unreadable" {
		key[0], key[1] = 1, 0
		if s.untimedRows == "first" || s.untimedRows == "end" && order == "newest" {
			key[0] = -1
		}
	}
	if order == "newest" {
		return []int{-key[0], -key[1], -key[2], -key[3]}
	}
	return key
}

type modelFilter struct {
	And, Or          []modelFilter
	Not              *modelFilter
	Field, Op, Value string
}

// findWalkName returns the value of the field walk, by which each walk has an epoch of its own.
func (f *modelFilter) findWalkName() (name string) {
	for index := range f.And {
		name += f.And[index].findWalkName()
	}
	if f.Field == "walk" {
		return f.Value
	}
	return name
}

func (s *modelSource) accepts(filter *modelFilter, row *modelRow) bool {
	accepts := func(child modelFilter) bool { return s.accepts(&child, row) }
	switch {
	case filter.Not != nil:
		return !accepts(*filter.Not)
	case filter.Or != nil:
		return slices.ContainsFunc(filter.Or, accepts)
	case filter.Field != "time":
		return !slices.ContainsFunc(filter.And, func(child modelFilter) bool { return !accepts(child) })
	case row.lacksTime && s.untimedRows != "unreadable":
		return false
	}
	bound, _ := time.Parse(time.RFC3339Nano, filter.Value)
	rowTime := modelStartTime.Add(time.Duration(row.second) * time.Second)
	if s.timePushdown == "inexact" && rowTime.Sub(bound).Abs() < time.Minute {
		return true
	}
	sign := rowTime.Compare(bound)
	return sign == 0 && strings.Contains(filter.Op, "e") || sign < 0 && filter.Op[0] == 'l' || sign > 0 &&
		filter.Op[0] == 'g'
}

type modelRequest struct {
	Filter     modelFilter
	Order      string
	Cursor     *string
	Limit      int
	RowCursors bool `json:"row_cursors"`
}

func (s *modelSource) formatCursor(rows []*modelRow, end, epoch int, order string) string {
	switch s.cursorType {
	case "offset", "hidden_offset":
		return strconv.Itoa(end)
	case "expiring":
		return strconv.Itoa(end*modelEpochCount + epoch)
	}
	key := s.getSortKey(rows[end-1], order)
	return fmt.Sprintf("%04x%04x%04x%04x", uint16(key[0]), uint16(key[1]), uint16(key[2]), uint16(key[3]))
}

// findStart returns the index of the first of rows after cursor, or -1 if that has expired.
func (s *modelSource) findStart(rows []*modelRow, cursor string, epoch int, order string) int {
	offset, _ := strconv.Atoi(cursor)
	switch {
	case s.cursorType == "offset" || s.cursorType == "hidden_offset":
		return min(offset, len(rows))
	case s.cursorType == "expiring" && offset%modelEpochCount == epoch:
		return min(offset/modelEpochCount, len(rows))
	case s.cursorType == "expiring":
		return -1
	}
	var key []int
	for part := range slices.Chunk([]byte(cursor), 4) {
		value, _ := strconv.ParseUint(string(part), 16, 16)
		key = append(key, int(int16(value)))
	}
	isLater := func(row *modelRow) bool { return slices.Compare(s.getSortKey(row, order), key) > 0 }
	return len(rows) - len(slices.DeleteFunc(slices.Clone(rows), func(row *modelRow) bool { return !isLater(row) }))
}

func (s *modelSource) formatRow(row *modelRow, walkName string) map[string]any {
	fields := map[string]any{"id": strconv.Itoa(row.id), "walk": walkName, "tag": strconv.FormatBool(row.isMatch)}
	if !row.lacksTime {
		fields["time"] = modelStartTime.Add(time.Duration(row.second) * time.Second)
	} else if s.untimedRows == "unreadable" {
		fields["time"] = "some day"
	}
	return fields
}

func (s *modelSource) serveSearch(writer http.ResponseWriter, request *modelRequest, epoch int) {
	var rows []*modelRow
	for index := range s.rows {
		if row := &s.rows[index]; row.firstEpoch <= epoch && epoch < row.endEpoch && s.accepts(&request.Filter, row) {
			rows = append(rows, row)
		}
	}
	slices.SortFunc(rows, func(left, right *modelRow) int {
		return slices.Compare(s.getSortKey(left, request.Order), s.getSortKey(right, request.Order))
	})
	start := 0
	if request.Cursor != nil {
		if start = s.findStart(rows, *request.Cursor, epoch, request.Order); start < 0 {
			writer.WriteHeader(http.StatusGone)
			return
		}
	}
	reply := struct {
		Cursors    []string         `json:"cursors"`
		Rows       []map[string]any `json:"rows"`
		NextCursor *string          `json:"next_cursor"`
	}{Cursors: []string{}, Rows: []map[string]any{}}
	end := min(start+min(request.Limit, s.maxPageSize), len(rows))
	for index := start; index < end; index++ {
		reply.Rows = append(reply.Rows, s.formatRow(rows[index], request.Filter.findWalkName()))
		if request.RowCursors {
			reply.Cursors = append(reply.Cursors, s.formatCursor(rows, index+1, epoch, request.Order))
		}
	}
	if end < len(rows) {
		reply.NextCursor = new(s.formatCursor(rows, end, epoch, request.Order))
	}
	_ = json.NewEncoder(writer).Encode(reply) // A node may cancel its request.
}

// sourceModel serves all sources.
type sourceModel struct {
	url     string
	sources []*modelSource
	// epochByWalkName holds an int. A walk in interruptedWalkNames gets only the first replies.
	epochByWalkName, interruptedWalkNames sync.Map
}

func startSourceModel(t *testing.T, isLarge bool) *sourceModel {
	size := usualModel
	if isLarge {
		size = largeModel
	}
	model, routes := &sourceModel{}, http.NewServeMux()
	for index := range size.sourceCount {
		served := newModelSource(index, size)
		model.sources = append(model.sources, served)
		routes.HandleFunc("POST /"+served.name+"/search", func(writer http.ResponseWriter, httpRequest *http.Request) {
			var request modelRequest
			if json.NewDecoder(httpRequest.Body).Decode(&request) != nil {
				writer.WriteHeader(http.StatusBadRequest)
				return
			}
			if _, isInterrupted := model.interruptedWalkNames.Load(request.Filter.findWalkName()); isInterrupted &&
				(request.Cursor != nil || request.Filter.And != nil) {
				writer.WriteHeader(http.StatusForbidden)
				return
			}
			epoch, _ := model.epochByWalkName.LoadOrStore(request.Filter.findWalkName(), 0)
			served.serveSearch(writer, &request, epoch.(int))
		})
	}
	server := httptest.NewUnstartedServer(routes)
	server.Config.IdleTimeout = time.Second // Several nodes keep connections for each source.
	server.Start()
	t.Cleanup(server.Close)
	model.url = server.URL
	return model
}

// formatConfig returns the configuration of a node. edit, if not nil, changes each entry.
func (m *sourceModel) formatConfig(t *testing.T, edit func(*modelSource, map[string]any)) []byte {
	var entries []map[string]any
	for _, served := range m.sources {
		entry := map[string]any{
			"name": served.name, "type": "native", "url": m.url + "/" + served.name, "sortable": true,
			"warm_connections": 0,
			"max_page_size":    served.maxPageSize, "max_cursor_bytes": 8, "max_connections": 2,
			"cursor_type": cmp.Or(map[string]string{"offset": "offset", "keyset": "keyset"}[served.cursorType],
				"opaque"),
			"fields": map[string]map[string]string{
				"walk": {"type": "keyword", "pushdown": "exact"}, "tag": {"type": "keyword"},
				"time": {"type": "time", "pushdown": served.timePushdown},
			},
		}
		if served.isOrderedByID {
			entry["ordered_by"] = "id"
		}
		if served.hasLoopGuard {
			entry["loop_guard"] = "run_ahead"
		}
		if edit != nil {
			edit(served, entry)
		}
		entries = append(entries, entry)
	}
	config, err := json.Marshal(map[string]any{"auth": map[string]string{"mode": "none"},
		"token_key_file": "token.keys", "sources": entries})
	require.NoError(t, err)
	return config
}
