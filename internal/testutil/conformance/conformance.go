// Package conformance is the test suite that every connector must pass, both directly and through a gateway.
//
// A connector's test loads ListDocuments into a source, then calls Run with the configuration of that source.
package conformance

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/query/match"
	"github.com/fedsearch/fedsearch/internal/source"
)

// Opener is the constructor of a connector.
type Opener = func(*config.Source, source.Environment) (source.Connector, error)

// Subject is a configured source.
type Subject struct {
	Settings *config.Source
	Open     Opener
	// IsSlow selects fewer requests, for a server whose connector also runs the whole suite against a mock.
	IsSlow bool
}

var environment = source.Environment{FleetSize: 1, Timeout: 30 * time.Second}

// NewSubject parses a source entry.
func NewSubject(t testing.TB, open Opener, entry string) Subject {
	t.Helper()
	settings, err := config.ParseSource(entry)
	require.NoError(t, err)
	return Subject{Settings: settings, Open: open}
}

// OpenConnector returns a new connector, which is closed when the test ends.
func (s Subject) OpenConnector(t testing.TB) source.Connector {
	t.Helper()
	connector, err := s.Open(s.Settings, environment)
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, connector.Close()) })
	return connector
}

// suite holds a subject and the rows of its unfiltered stream, which are the reference of the other tests.
type suite struct {
	Subject
	capabilities source.Capabilities
	rows         []Row
}

// Run tests the connector of a subject that holds the rows of ListDocuments and no others.
func Run(t *testing.T, subject Subject) {
	s := newSuite(t, subject)
	t.Run("Documents", s.testDocuments)
	s.runTests(t)
	t.Run("Gateway", s.testGateway)
}

// RunOnAnyRows is Run for a subject that holds other rows.
func RunOnAnyRows(t *testing.T, subject Subject) {
	s := newSuite(t, subject)
	s.runTests(t)
	t.Run("Gateway", s.testGateway)
}

func newSuite(t *testing.T, subject Subject) *suite {
	connector := subject.OpenConnector(t)
	s := &suite{Subject: subject, capabilities: connector.Capabilities()}
	s.rows = ReadRows(t, connector, source.PageRequest{})
	require.NotEmpty(t, s.rows)
	return s
}

func (s *suite) runTests(t *testing.T) {
	for _, order := range s.listOrders() {
		t.Run("PageSizes/"+string(order), func(t *testing.T) { s.testPageSizes(t, order) })
		t.Run("Resume/"+string(order), func(t *testing.T) { s.testResume(t, order) })
		if s.capabilities.HasLocators {
			t.Run("Locators/"+string(order), func(t *testing.T) { s.testLocators(t, order) })
		}
	}
	if s.capabilities.Sortable {
		t.Run("TimeOrders", s.testTimeOrders)
		t.Run("TimeRanges", s.testTimeRanges)
	}
	t.Run("Pushdown", s.testPushdown)
	t.Run("Records", s.testRecords)
	t.Run("Interruption", s.testInterruption)
	t.Run("Engine", s.testEngine)
}

func (s *suite) listOrders() []source.Order {
	if s.capabilities.Sortable {
		return []source.Order{source.OrderSource, source.OrderOldest, source.OrderNewest}
	}
	return []source.Order{source.OrderSource}
}

// testDocuments checks that each document is one row, in which its title can be found.
func (s *suite) testDocuments(t *testing.T) {
	documents := ListDocuments()
	require.Len(t, s.rows, len(documents))
	require.Len(t, slices.Compact(slices.Sorted(slices.Values(ListIDs(s.rows)))), len(documents), "distinct ids")
	for _, document := range documents {
		filter := BindQuery(t, quoteTerm(document.Title), s.capabilities.Schema)
		assert.Len(t, selectRows(s.rows, filter), 1, document.Title)
	}
}

func (s *suite) testPageSizes(t *testing.T, order source.Order) {
	connector := s.OpenConnector(t)
	expected := ReadRows(t, connector, source.PageRequest{Order: order})
	require.ElementsMatch(t, listJSON(s.rows), listJSON(expected))
	limits := []int{1, 2, 7, 50, len(expected) - 1, len(expected), len(expected) + 1}
	if s.IsSlow {
		limits = limits[2:]
	}
	for _, limit := range limits {
		request := source.PageRequest{Order: order, Limit: min(max(1, limit), s.capabilities.MaxPageSize)}
		require.Equal(t, listJSON(expected), listJSON(ReadRows(t, connector, request)), "limit %d", request.Limit)
	}
}

// testResume continues on a connector that has seen no request: from the cursors of pages, and from those of rows.
func (s *suite) testResume(t *testing.T, order source.Order) {
	connector := s.OpenConnector(t)
	request := source.PageRequest{Order: order, Limit: min(31, s.capabilities.MaxPageSize)}
	expected := ReadRows(t, connector, request)
	checkRemainder := func(rowCount int, cursor source.Cursor) {
		t.Run(fmt.Sprintf("after %d", rowCount), func(t *testing.T) {
			remainder := ReadRows(t, s.OpenConnector(t), source.PageRequest{Order: order, Cursor: cursor})
			require.Equal(t, listJSON(expected[rowCount:]), listJSON(remainder))
		})
	}
	for rowCount := 0; ; {
		rows, next, err := FetchRows(t.Context(), connector, request)
		require.NoError(t, err)
		rowCount += len(rows)
		if !next.Valid {
			break
		}
		checkRemainder(rowCount, next)
		request.Cursor = next
	}
	if s.capabilities.CursorType == source.CursorKeyset || s.capabilities.AppliesWholeFilter {
		for _, index := range []int{0, len(expected) / 3, len(expected) - 1} {
			checkRemainder(index+1, source.NewCursor(expected[index].Cursor))
		}
	}
}

func (s *suite) testTimeOrders(t *testing.T) {
	connector := s.OpenConnector(t)
	oldest := ReadRows(t, connector, source.PageRequest{Order: source.OrderOldest})
	assert.True(t, slices.IsSortedFunc(oldest, func(a, b Row) int {
		aTime, aHasTime, aErr := a.GetTime()
		bTime, bHasTime, bErr := b.GetTime()
		require.NoError(t, cmp.Or(aErr, bErr))
		switch {
		case aHasTime == bHasTime:
			return aTime.Compare(bTime)
		case aHasTime:
			return 1
		default:
			return -1
		}
	}), "oldest ascends by time, after the rows without one")
	slices.Reverse(oldest)
	assert.Equal(t, ListIDs(oldest), ListIDs(ReadRows(t, connector, source.PageRequest{Order: source.OrderNewest})))
}

// testPushdown holds the connector to its declarations: a pushed filter loses no match, and leaves no other row
// unless the residual filter removes it.
func (s *suite) testPushdown(t *testing.T) {
	connector := s.OpenConnector(t)
	orders := s.listOrders()
	for index, text := range generateQueries(s.capabilities.Schema, s.rows) {
		filter := BindQuery(t, text, s.capabilities.Schema)
		pushed, residual := SplitFilter(connector, filter)
		if pushed.Kind == query.KindTrue || pushed.Kind == query.KindFalse || (s.IsSlow && index%7 > 1) {
			continue
		}
		request := source.PageRequest{Filter: pushed, Order: orders[index%len(orders)]}
		// Small pages exercise the cursors of a filtered stream.
		if index%10 == 0 {
			request.Limit = min(len(s.rows)/8+1, s.capabilities.MaxPageSize)
		}
		returned := ReadRows(t, connector, request)
		expected := ListIDs(selectRows(s.rows, filter))
		assert.ElementsMatch(t, expected, ListIDs(selectRows(returned, residual)), "query %+q, order %s", text, request.Order)
		if index%5 == 2 {
			request.Residual = residual
			request.OmitsContent = true
			assert.Equal(t, listTimes(selectRows(returned, residual)), listTimes(selectRows(ReadRows(t, connector, request), residual)), "query %+q without content", text)
		}
		if counter, ok := connector.(source.Counter); ok && index%10 == 1 {
			s.checkCount(t, counter, pushed, len(returned))
		}
	}
}

// listTimes returns the time of each row by its id.
func listTimes(rows []Row) map[string]string {
	times := map[string]string{}
	for _, row := range rows {
		times[string(row.ID)] = string(row.GetValue(source.TimeField))
	}
	return times
}

func (s *suite) checkCount(t *testing.T, counter source.Counter, pushed query.Filter, rowCount int) {
	count, err := counter.CountRows(t.Context(), pushed)
	if errors.Is(err, errors.ErrUnsupported) {
		return
	}
	require.NoError(t, err)
	if count.Exact {
		assert.EqualValues(t, rowCount, count.Count, "count of %s", pushed)
	} else if !s.capabilities.AppliesWholeFilter { // A gateway estimates from a sample, as the engine does for a residual filter.
		assert.GreaterOrEqual(t, count.Count, int64(rowCount), "estimated count of %s", pushed)
	}
}

// testInterruption checks that a request that its caller ends leaves the connector usable.
func (s *suite) testInterruption(t *testing.T) {
	connector := s.OpenConnector(t)
	request := source.PageRequest{Order: source.OrderSource, Limit: s.capabilities.MaxPageSize}
	errStop := errors.New("stop")
	for range 5 {
		yieldCount := 0
		var err error
		// The first pages may be empty.
		for next, hasMore := request, true; hasMore; hasMore = err == nil && next.Cursor.Valid {
			next.Cursor, err = connector.FetchPage(t.Context(), next, func(*source.Row) error {
				yieldCount++
				return errStop
			})
		}
		require.Same(t, errStop, err)
		require.Equal(t, 1, yieldCount)
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, _, err := FetchRows(ctx, connector, request)
	require.Error(t, err)
	require.Equal(t, listJSON(s.rows), listJSON(ReadRows(t, connector, request)))
}

func selectRows(rows []Row, filter query.Filter) []Row {
	matcher := match.Compile(filter)
	return slices.DeleteFunc(slices.Clone(rows), func(row Row) bool { return !matcher.Match(&row.Record) })
}

var quoteEscaper = strings.NewReplacer(`\`, `\\`, `"`, `\"`)

func quoteTerm(text string) string { return `"` + quoteEscaper.Replace(text) + `"` }

// CheckRejections checks that open refuses each key of errorByEntry, the type-specific keys of a source entry, with an
// error that contains its value and not the word "secret".
func CheckRejections(t *testing.T, open Opener, errorByEntry map[string]string) {
	t.Helper()
	for entry, expected := range errorByEntry {
		_, err := open(NewSubject(t, open, "{name: test, type: test, "+entry+"}").Settings, environment)
		if assert.ErrorContains(t, err, expected, entry) {
			assert.NotContains(t, err.Error(), "secret")
		}
	}
}
