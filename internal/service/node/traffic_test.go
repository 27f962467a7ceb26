package node_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fedsearch/fedsearch/api"
)

const walkCount = 4

// mockSource serves the native protocol. Its rows have the ids 0 to rowCount-1.
type mockSource struct {
	*httptest.Server
	rowCount int
	isDown   atomic.Bool
	// gate, while locked, holds every request.
	gate                     sync.RWMutex
	requestCount             atomic.Int64
	openedCount, closedCount atomic.Int64
}

func startMockSource(t *testing.T, rowCount int) *mockSource {
	t.Helper()
	s := &mockSource{rowCount: rowCount}
	s.Server = httptest.NewUnstartedServer(s)
	s.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		switch state {
		case http.StateNew:
			s.openedCount.Add(1)
		case http.StateClosed:
			s.closedCount.Add(1)
		}
	}
	s.Start()
	t.Cleanup(s.Close)
	return s
}

func (s *mockSource) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if s.isDown.Load() {
		panic(http.ErrAbortHandler)
	}
	var body struct {
		Cursor int `json:",string"`
		Limit  int
	}
	if json.NewDecoder(request.Body).Decode(&body) != nil {
		writer.WriteHeader(http.StatusBadRequest)
		return
	}
	s.requestCount.Add(1)
	s.gate.RLock()
	defer s.gate.RUnlock()
	rows := []map[string]string{}
	end := min(body.Cursor+body.Limit, s.rowCount)
	for index := body.Cursor; index < end; index++ {
		text := "zebra"
		if index%7 == 0 {
			text += " otter"
		}
		rows = append(rows, map[string]string{"id": strconv.Itoa(index), "text": text})
	}
	response := map[string]any{"rows": rows, "next_cursor": nil}
	if end < s.rowCount {
		response["next_cursor"] = strconv.Itoa(end)
	}
	_ = json.NewEncoder(writer).Encode(response)
}

// formatEntry returns an item of the list `sources`.
func (s *mockSource) formatEntry(name string) string {
	return fmt.Sprintf("  - {name: %s, type: native, url: '%s', fields: {text: {type: text}}}\n", name, s.URL)
}

// traffic pages through one mock source on random nodes, and fails the test on any refused or wrong page.
type traffic struct {
	t         *testing.T
	pageCount atomic.Int64
	isStopped atomic.Bool
	walks     sync.WaitGroup
}

func startTraffic(t *testing.T, nodes ...*process) *traffic {
	load := &traffic{t: t}
	for range walkCount {
		load.walks.Go(func() { load.runWalk(nodes) })
	}
	return load
}

func (l *traffic) runWalk(nodes []*process) {
	request, rowCount := api.SearchRequest{Query: "*", PageSize: new(5)}, 0
	for !l.isStopped.Load() {
		node := nodes[rand.N(len(nodes))]
		page, err := node.fetchPage(request)
		if err != nil {
			l.t.Errorf("the page after row %d failed: %v", rowCount, err)
			return
		}
		for _, row := range page.Rows {
			assert.Equal(l.t, strconv.Itoa(rowCount), row.ID)
			rowCount++
		}
		request = api.SearchRequest{PageToken: page.NextPageToken}
		l.pageCount.Add(1)
	}
}

func (l *traffic) waitForPages() {
	l.t.Helper()
	target := l.pageCount.Load() + 100
	waitUntil(l.t, "100 more pages are served", func() bool { return l.pageCount.Load() >= target || l.t.Failed() })
}

func (l *traffic) stop() {
	l.isStopped.Store(true)
	l.walks.Wait()
}
