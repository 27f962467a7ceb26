package promises

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sort"
	"strconv"
	"strings"
	"time"

	"github.com/tidwall/gjson"

	"github.com/fedsearch/fedsearch/internal/base/sleep"
)

const (
	// cursorFormat holds the epoch, a key or an offset, and an id number. Its prefix identifies a cursor in a log.
	cursorFormat = "facade%02x%010x%06x"
	cursorBytes  = 12
)

var errCursorExpired = errors.New("cursor has expired")

// filter and listRequest are the bodies that docs/reference/sources/native.md describes.
type filter struct {
	And, Or          []*filter
	Not              *filter
	Field, Op, Value string
}

type listRequest struct {
	Filter        *filter
	Order, Cursor string
	Limit         int
	Fields, IDs   []string
	RowCursors    bool `json:"row_cursors"`
}

func (f *filter) compile() func(*row) bool {
	switch {
	case f == nil:
		return func(*row) bool { return true }
	case f.Not != nil:
		accepts := f.Not.compile()
		return func(r *row) bool { return !accepts(r) }
	case f.Field == "custodian" && f.Op == "eq":
		return func(r *row) bool { return r.custodian == f.Value }
	case f.Field == "text" && f.Op == "match":
		return func(r *row) bool { return strings.Contains(r.text, f.Value) }
	case f.Field == "time":
		return f.compileTimeBound()
	case f.Field != "":
		panic(fmt.Sprintf("unexpected predicate %+v", f))
	}
	var operands []func(*row) bool
	for _, operand := range slices.Concat(f.And, f.Or) {
		operands = append(operands, operand.compile())
	}
	isDisjunction := f.Or != nil
	return func(r *row) bool {
		return isDisjunction == slices.ContainsFunc(operands, func(accepts func(*row) bool) bool { return accepts(r) == isDisjunction })
	}
}

func (f *filter) compileTimeBound() func(*row) bool {
	bound, err := time.Parse(time.RFC3339Nano, f.Value)
	signs := map[string][]int{"lt": {-1}, "lte": {-1, 0}, "eq": {0}, "gte": {0, 1}, "gt": {1}}[f.Op]
	if err != nil || signs == nil {
		panic(fmt.Sprintf("unexpected predicate %+v", f))
	}
	return func(r *row) bool { return r.time != 0 && slices.Contains(signs, time.Unix(r.time, 0).Compare(bound)) }
}

func parseListRequest(request *http.Request) (parsed listRequest, err error) {
	if request.Method == http.MethodPost {
		body, err := io.ReadAll(request.Body)
		if err != nil {
			return parsed, err
		}
		err = json.Unmarshal(body, &parsed)
		return parsed, err
	}
	query := request.URL.Query()
	parsed = listRequest{Filter: &filter{}, Order: query.Get("order"), Cursor: query.Get("cursor")}
	for _, operator := range []string{"gte", "lte"} {
		if query.Has(operator) {
			parsed.Filter.And = append(parsed.Filter.And, &filter{Field: "time", Op: operator, Value: query.Get(operator)})
		}
	}
	parsed.Limit, err = strconv.Atoi(query.Get("limit"))
	return parsed, err
}

func (s *source) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if !slices.Contains([]string{"/search", "/count", "/list"}, request.URL.Path) {
		return
	}
	parsed, err := parseListRequest(request)
	if err != nil || !s.waitForLatency(request) {
		panic(http.ErrAbortHandler)
	}
	fault := sourceFault(s.activeFault.Load())
	content := s.getSnapshot()
	rows := content.selectRows(&parsed)
	body := fmt.Sprintf(`{"count":%d,"exact":true}`, len(rows))
	if request.URL.Path != "/count" {
		body, err = (&pager{s, &parsed, rows, content.cursorEpoch}).buildReply(fault)
	}
	switch {
	case errors.Is(err, errCursorExpired):
		http.Error(writer, parsed.Cursor, http.StatusGone)
	case err != nil:
		s.logMutex.Lock()
		defer s.logMutex.Unlock()
		s.protocolErrors = append(s.protocolErrors, err.Error())
		http.Error(writer, err.Error(), http.StatusBadRequest)
	default:
		writer.Header().Set("Content-Type", "application/json")
		start := time.Now()
		fault.writeReply(request.Context(), writer, body)
		if fault == faultHang {
			s.logMutex.Lock()
			defer s.logMutex.Unlock()
			s.hungRequests = append(s.hungRequests, interval{start, time.Now()})
		}
	}
}

// waitForLatency reports whether the client is still waiting afterwards.
func (s *source) waitForLatency(request *http.Request) bool {
	start := time.Now()
	err := sleep.For(request.Context(), s.latency)
	period := interval{start, time.Now()}
	if s.limits != (limits{}) {
		s.logMutex.Lock()
		defer s.logMutex.Unlock()
		s.requests = append(s.requests, sourceRequest{period, err != nil})
	}
	return err == nil
}

func (s snapshot) selectRows(request *listRequest) (selected []*row) {
	rows := s.byRank
	if request.isTimeOrder() {
		rows = s.byTime
	}
	accepts := request.Filter.compile()
	for _, candidate := range rows {
		if accepts(candidate) && (request.IDs == nil || slices.Contains(request.IDs, candidate.id)) {
			selected = append(selected, candidate)
		}
	}
	if request.Order == "newest" {
		slices.Reverse(selected)
	}
	return selected
}

func (r *listRequest) isTimeOrder() bool { return r.Order == "oldest" || r.Order == "newest" }

// pager builds one reply from rows, the whole result of the request's filter.
type pager struct {
	source      *source
	request     *listRequest
	rows        []*row
	cursorEpoch int64
}

func (p *pager) buildReply(fault sourceFault) (string, error) {
	start, err := p.parseCursor()
	if err != nil {
		return "", err
	}
	start = min(start, len(p.rows))
	end := min(start+p.getLimit(start, fault), len(p.rows))
	var rows, cursors []string
	for index := start; index < end; index++ {
		encoded := p.rows[index].encoded
		if p.request.Fields != nil && p.request.IDs == nil {
			encoded = gjson.Get(encoded, "{"+strings.Join(append([]string{"id"}, p.request.Fields...), ",")+"}").Raw
		}
		rows = append(rows, encoded)
		if p.request.RowCursors {
			cursors = append(cursors, strconv.Quote(p.formatCursor(index+1)))
		}
	}
	cursorsMember := ""
	if p.request.RowCursors {
		cursorsMember = `"cursors":[` + strings.Join(cursors, ",") + "],"
	}
	nextCursor := "null"
	if fault == faultRepeatedCursor && p.request.Cursor != "" {
		nextCursor = strconv.Quote(p.request.Cursor)
	} else if end < len(p.rows) {
		nextCursor = strconv.Quote(p.formatCursor(end))
	}
	return fmt.Sprintf(`{%s"rows":[%s],"next_cursor":%s}`, cursorsMember, strings.Join(rows, ","), nextCursor), nil
}

func (p *pager) getLimit(start int, fault sourceFault) int {
	limit := min(p.request.Limit, p.source.maxPageSize)
	switch {
	case fault == faultOverlongReply:
		return p.source.maxPageSize + 1
	case p.source.paging == pagingFixedPages || p.request.IDs != nil:
		return p.source.maxPageSize
	case p.source.hasShortReplies && start < len(p.rows) && p.rows[start].idNumber%4 == 0:
		return (limit + 1) / 2
	}
	return limit
}

func (p *pager) getKey(r *row) int64 {
	if p.request.isTimeOrder() {
		return r.time
	}
	return r.rank
}

func (p *pager) formatCursor(offset int) string {
	last := p.rows[offset-1]
	switch p.source.paging {
	case pagingHiddenOffset:
		return fmt.Sprintf(cursorFormat, p.cursorEpoch, offset, 0)
	case pagingHiddenKey:
		return fmt.Sprintf(cursorFormat, p.cursorEpoch, p.getKey(last), last.idNumber)
	case pagingKeyset:
		return fmt.Sprintf(cursorFormat, 0, p.getKey(last), last.idNumber)
	default:
		return strconv.Itoa(offset)
	}
}

func (p *pager) parseCursor() (offset int, err error) {
	if p.request.Cursor == "" {
		return 0, nil
	}
	if p.source.paging < pagingHiddenOffset {
		return strconv.Atoi(p.request.Cursor)
	}
	var epoch, key, idNumber int64
	_, err = fmt.Sscanf(p.request.Cursor, cursorFormat, &epoch, &key, &idNumber)
	switch {
	case err != nil:
		return 0, fmt.Errorf("cursor %q was never issued: %w", p.request.Cursor, err)
	case p.source.paging != pagingKeyset && epoch != p.cursorEpoch:
		return 0, errCursorExpired
	case p.source.paging == pagingHiddenOffset:
		return int(key), nil
	}
	return sort.Search(len(p.rows), func(index int) bool {
		sign := cmp.Or(cmp.Compare(p.getKey(p.rows[index]), key), cmp.Compare(p.rows[index].idNumber, idNumber))
		return sign != 0 && sign < 0 == (p.request.Order == "newest")
	}), nil
}
