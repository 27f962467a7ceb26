package promises

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/sim/federation"
)

const (
	sourceCount = 60
	// hangRecoveryTime is how long after a hang a node may still wait only briefly, because it has had no reply yet.
	hangRecoveryTime = 3 * time.Second
)

// pagingStyle says what the cursors of a source hold.
type pagingStyle int

const (
	pagingOffset pagingStyle = iota
	pagingFixedPages
	// pagingHiddenOffset and pagingHiddenKey have opaque cursors that expire.
	pagingHiddenOffset
	pagingHiddenKey
	pagingKeyset
	pagingStyleCount
)

type limits struct {
	RequestsPerSecond int `yaml:"requests_per_second,omitempty"`
	MaxConcurrency    int `yaml:"max_concurrency,omitempty"`
}

type sourceSettings struct {
	name, idPrefix        string
	class                 federation.Class
	paging                pagingStyle
	rowCount, maxPageSize int
	distinctTimeCount     int64
	latency               time.Duration
	limits                limits
	// hasUnorderedTies makes it a REST source, because the native protocol orders ties by id.
	hasUnorderedTies                                  bool
	hasRowsWithoutTime, hasShortReplies, isRankedByID bool
	searchesText, hasExtensions, usesHTTP2            bool
	isBehindGateway, isFaulty, declaresNullKeys       bool
}

// interval is a period of wall time.
type interval struct{ start, end time.Time }

func (i interval) overlaps(other interval) bool {
	return i.start.Before(other.end) && other.start.Before(i.end)
}

// source is a record system that speaks the native protocol or REST.
type source struct {
	sourceSettings
	table
	activeFault atomic.Int32

	// logMutex guards the following fields.
	logMutex sync.Mutex
	// requests is filled only if the source has limits.
	requests []sourceRequest
	// outages holds the injected faults of the source and of its gateway.
	outages []outage
	// hungRequests holds the requests that were never answered. They outlast the fault by up to their timeout.
	hungRequests []interval
	// protocolErrors describes the requests that docs/reference/sources/native.md does not allow.
	protocolErrors []string
}

type sourceRequest struct {
	interval
	isCanceled bool
}

func (r sourceRequest) String() string {
	return fmt.Sprintf("(%s for %v, canceled %t)", r.start.Format("05.000"), r.end.Sub(r.start).Round(time.Millisecond), r.isCanceled)
}

// outage is a period in which a source may be named with one of codes.
type outage struct {
	interval
	codes []api.SourceCode
}

func (s *source) recordOutage(start time.Time, codes ...api.SourceCode) {
	s.logMutex.Lock()
	defer s.logMutex.Unlock()
	s.outages = append(s.outages, outage{interval{start, time.Now()}, codes})
}

// hasOutage reports whether an outage explains code for a request in period. The faults must have ended.
func (s *source) hasOutage(period interval, code api.SourceCode) bool {
	if code == api.SourceTimeout {
		period.start = period.start.Add(-hangRecoveryTime)
	}
	return slices.ContainsFunc(s.outages, func(o outage) bool { return o.overlaps(period) && slices.Contains(o.codes, code) })
}

// hasHungRequest reports whether a hung request explains a timeout in period. A page that starts after the end of such a request
// must wait for at least as long as that is past, and only a short timeout is explained then. The faults must have ended.
func (s *source) hasHungRequest(period interval, detail string) bool {
	s.logMutex.Lock()
	defer s.logMutex.Unlock()
	if isShortTimeout(detail) {
		period.start = period.start.Add(-period.end.Sub(period.start))
	}
	return slices.ContainsFunc(s.hungRequests, period.overlaps)
}

// isShortTimeout reports whether detail names no silence of a whole sourceTimeout.
func isShortTimeout(detail string) bool {
	silence, err := time.ParseDuration(detail[strings.LastIndex(detail, " ")+1:])
	return err != nil || silence < sourceTimeout
}

func TestEndedHangExplainsOnlyAShortTimeout(t *testing.T) {
	now := time.Now()
	hung := &source{hungRequests: []interval{{now.Add(-sourceTimeout), now}}}
	page := interval{now.Add(time.Second), now.Add(time.Second + sourceTimeout)}
	assert.True(t, hung.hasHungRequest(page, "the source was silent for 1.1s"))
	assert.False(t, hung.hasHungRequest(page, "the source was silent for "+sourceTimeout.String()))
	assert.False(t, hung.hasHungRequest(interval{page.start, page.start.Add(133 * time.Millisecond)}, "the source was silent for 133ms"))
}

func drawSource(random *rand.Rand, index int) *source {
	return newSource(random, drawSettings(random, index))
}

// drawSettings fixes the role of a source by its index, so that every seed has each role, and draws the rest.
func drawSettings(random *rand.Rand, index int) sourceSettings {
	settings := sourceSettings{
		name:               fmt.Sprintf("s%02d", index),
		idPrefix:           drawOne(random, "", "", contentMarker),
		class:              federation.ClassSeekable,
		paging:             pagingStyle(random.IntN(int(pagingStyleCount))),
		rowCount:           initialRowCount,
		maxPageSize:        drawOne(random, 40, 100, 1000),
		distinctTimeCount:  drawOne[int64](random, rowTimeSpan, rowTimeSpan, 1460, 80, 8),
		latency:            time.Duration(5+random.IntN(25)) * time.Millisecond,
		hasRowsWithoutTime: random.IntN(3) == 0,
		hasShortReplies:    random.IntN(5) == 0,
		isRankedByID:       random.IntN(2) == 0,
		searchesText:       random.IntN(2) == 0,
		hasExtensions:      random.IntN(2) == 0,
		usesHTTP2:          random.IntN(2) == 0,
		isBehindGateway:    index%5 == 0,
		isFaulty:           index%12 == 3 || index == 2 || index == 4,
	}
	switch index % 6 {
	case 1:
		settings.hasUnorderedTies = true
		settings.hasRowsWithoutTime = false
		settings.declaresNullKeys = index%12 == 1
		settings.paging = drawOne(random, pagingOffset, pagingHiddenOffset)
		settings.distinctTimeCount = drawOne[int64](random, 200, 40, 8)
	case 2:
		settings.class = federation.ClassOrdered
		settings.isRankedByID = true
	case 4:
		settings.class = federation.ClassUnordered
	}
	switch index {
	case 6, 8, 13:
		settings.limits.RequestsPerSecond = 60
		settings.maxPageSize = 200
	case 12, 16, 17:
		settings.limits.MaxConcurrency = 4
		settings.maxPageSize = 200
		settings.latency = 50 * time.Millisecond
	}
	return settings
}

func newSource(random *rand.Rand, settings sourceSettings) *source {
	created := &source{sourceSettings: settings, table: table{rowsByText: map[string]*row{}, usedIDs: map[int64]bool{}}}
	created.applyChange(random, (*transaction).insertInitialRows)
	return created
}

// startServer serves the source until the test ends, and returns its entry in the configuration.
func (s *source) startServer(t *testing.T) map[string]any {
	server := httptest.NewUnstartedServer(s)
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetHTTP1(true)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	t.Cleanup(server.Close)

	entry := s.buildNativeEntry()
	if s.hasUnorderedTies {
		entry = s.buildRESTEntry()
	}
	entry["name"] = s.name
	entry["url"] = server.URL
	entry["max_page_size"] = s.maxPageSize
	if s.paging >= pagingHiddenOffset {
		entry["max_cursor_bytes"] = cursorBytes
	}
	if s.declaresNullKeys {
		entry["null_keys"] = "none"
	}
	if s.limits != (limits{}) {
		entry["limits"] = s.limits
	}
	return entry
}

func buildField(fieldType string, isPushed bool) map[string]string {
	if isPushed {
		return map[string]string{"type": fieldType, "pushdown": "exact"}
	}
	return map[string]string{"type": fieldType}
}

func (s *source) buildNativeEntry() map[string]any {
	entry := map[string]any{
		"type": "native", "sortable": true, "http2": s.usesHTTP2, "count": s.hasExtensions, "projection": s.hasExtensions,
		"cursor_type":     [...]string{"offset", "offset", "opaque", "opaque", "keyset"}[s.paging],
		"fixed_page_size": s.paging == pagingFixedPages,
		"fields": map[string]any{
			"custodian": buildField("keyword", true),
			"text":      buildField("text", s.searchesText),
			"time":      buildField("time", s.class == federation.ClassSeekable),
		},
	}
	if s.class == federation.ClassOrdered {
		entry["ordered_by"] = "id"
		entry["max_id_bytes"] = 10
	}
	return entry
}

func (s *source) buildRESTEntry() map[string]any {
	query := map[string]string{"order": "{order}", "limit": "{limit}", "cursor": "{offset}", "gte": "{time.from}", "lte": "{time.to}"}
	paging := map[string]any{"type": "offset", "next": "next_cursor"}
	if s.paging == pagingHiddenOffset {
		query["cursor"] = "{cursor}"
		paging["type"] = "cursor"
	}
	return map[string]any{
		"type": "rest", "paging": paging,
		"request":  map[string]any{"path": "/list", "query": query},
		"orders":   map[string]string{"source": "source", "oldest": "oldest", "newest": "newest"},
		"response": map[string]string{"rows": "rows"},
		"fields": map[string]any{
			"custodian": buildField("keyword", false),
			"text":      buildField("text", false),
			"time":      map[string]string{"type": "time", "pushdown": "inexact"},
		},
	}
}
