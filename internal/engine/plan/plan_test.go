package plan

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// testConnector has only capabilities, since planning sends no request.
type testConnector struct {
	source.Connector
	capabilities source.Capabilities
}

func (c *testConnector) Capabilities() source.Capabilities { return c.capabilities }

// rejectingConnector declares a pushdown for each field, but applies no predicate.
type rejectingConnector struct{ *testConnector }

func (rejectingConnector) ClassifyPredicate(*query.Predicate) query.Pushdown {
	return query.PushdownNone
}

type option func(*source.Capabilities)

func newTestConnector(options ...option) *testConnector {
	connector := &testConnector{capabilities: source.Capabilities{
		Schema: query.Schema{
			{Name: "number", Type: query.Number}, {Name: "tag", Type: query.Keyword}, {Name: "text", Type: query.Text}, {Name: "time", Type: query.Time},
		},
		MaxPageSize: 100, MaxCursorBytes: 24, MaxTimeCursorBytes: 32,
	}}
	for _, apply := range options {
		apply(&connector.capabilities)
	}
	return connector
}

func withPushdown(fieldName string, level query.Pushdown) option {
	return func(c *source.Capabilities) {
		for index := range c.Schema {
			if c.Schema[index].Name == fieldName {
				c.Schema[index].Pushdown = level
			}
		}
	}
}

func withOrdering(fieldName string) option {
	return func(c *source.Capabilities) { c.OrderedBy.Field = fieldName }
}

func withCursorType(cursorType source.CursorType) option {
	return func(c *source.Capabilities) { c.CursorType = cursorType }
}

func withPageSize(rowCount int) option {
	return func(c *source.Capabilities) { c.MaxPageSize = rowCount }
}

func withSorting(c *source.Capabilities)          { c.Sortable = true }
func withFixedPageSize(c *source.Capabilities)    { c.FixedPageSize = true }
func withOpaqueRowCursors(c *source.Capabilities) { c.OpaqueRowCursors = true }
func withWholeFilter(c *source.Capabilities)      { c.AppliesWholeFilter = true }

func withGateway(c *source.Capabilities) {
	c.CursorType = source.CursorKeyset
	c.AppliesWholeFilter = true
	c.PrefersRanges = true
}

var (
	withTimeRange = withPushdown("time", query.PushdownExact)
	withKeyset    = withCursorType(source.CursorKeyset)
	withOffsets   = withCursorType(source.CursorOffset)
)

func buildPlan(t *testing.T, queryText string, order api.Order, connector source.Connector) *Plan {
	t.Helper()
	built, err := Build(queryText, order, []Input{{Name: "mail", Connector: connector}})
	require.NoError(t, err)
	return built
}

// formatMethods returns the class, the order requested and the key of planned and of each of its fallbacks.
func formatMethods(planned Source) (methods []string) {
	classNames := map[iterator.Class]string{iterator.ClassUnordered: "unordered", iterator.ClassOrdered: "ordered", iterator.ClassSeekable: "seekable", iterator.ClassKeyset: "keyset"}
	for _, candidate := range append([]Source{planned}, planned.Fallbacks...) {
		method := fmt.Sprintf("%s %s", classNames[candidate.Method.Class], candidate.Method.Order)
		if candidate.Method.HasKey {
			method += " key=" + candidate.Method.Ordering.String()
		}
		methods = append(methods, method)
	}
	return methods
}

func TestBuildListsMethodsBestFirst(t *testing.T) {
	const interleave, unordered = api.OrderInterleave, "unordered source"
	for name, test := range map[string]struct {
		order     api.Order
		connector source.Connector
		expected  []string
	}{
		"no capability":         {interleave, newTestConnector(), []string{unordered}},
		"sorting alone":         {interleave, newTestConnector(withSorting), []string{unordered}},
		"time range alone":      {interleave, newTestConnector(withTimeRange), []string{unordered}},
		"sorting and range":     {interleave, newTestConnector(withSorting, withTimeRange), []string{"seekable oldest key=time", unordered}},
		"inexact range":         {interleave, newTestConnector(withSorting, withPushdown("time", query.PushdownInexact)), []string{"seekable oldest key=time", unordered}},
		"range is rejected":     {interleave, rejectingConnector{newTestConnector(withSorting, withTimeRange)}, []string{unordered}},
		"gateway":               {interleave, newTestConnector(withSorting, withTimeRange, withWholeFilter), []string{"seekable oldest key=time", unordered}},
		"ordered by id":         {interleave, newTestConnector(withOrdering("id")), []string{"ordered source", unordered}},
		"ordered by keyword":    {interleave, newTestConnector(withOrdering("tag"), withPushdown("tag", query.PushdownExact)), []string{"ordered source", unordered}},
		"ordered by number":     {interleave, newTestConnector(withOrdering("number")), []string{"ordered source key=number", unordered}},
		"keyset":                {interleave, newTestConnector(withKeyset), []string{"keyset source"}},
		"keyset and range":      {interleave, newTestConnector(withKeyset, withSorting, withTimeRange), []string{"keyset source", "seekable oldest key=time"}},
		"unchecked row cursors": {interleave, newTestConnector(withKeyset, withOpaqueRowCursors), []string{unordered}},
		"gateway over a seekable source": {
			interleave, newTestConnector(withGateway, withSorting, withTimeRange), []string{"seekable oldest key=time", "keyset source"},
		},
		"gateway that must scan for a time": {
			api.OrderNewest, newTestConnector(withGateway, withSorting), []string{"keyset newest", "seekable newest key=-time"},
		},
		"declared order precedes sorting": {
			interleave, newTestConnector(withOrdering("number"), withPushdown("number", query.PushdownExact), withSorting, withTimeRange),
			[]string{"seekable source key=number", "ordered source key=number", unordered},
		},
		"oldest without range": {api.OrderOldest, newTestConnector(withSorting, withOrdering("id")), []string{"ordered oldest key=time", "unordered oldest"}},
		"newest with range": {
			api.OrderNewest, newTestConnector(withSorting, withTimeRange),
			[]string{"seekable newest key=-time", "ordered newest key=-time", "unordered newest"},
		},
		"newest with keyset": {api.OrderNewest, newTestConnector(withKeyset, withSorting, withTimeRange), []string{"keyset newest", "seekable newest key=-time"}},
	} {
		assert.Equal(t, test.expected, formatMethods(buildPlan(t, "*", test.order, test.connector).Sources[0]), name)
	}
}

func TestBuildSizesWindowAndCursor(t *testing.T) {
	for name, test := range map[string]struct {
		connector                           source.Connector
		expectedWindow, expectedCursorBytes int
	}{
		"a reply also holds the anchor":   {newTestConnector(), 99, 24},
		"a window has at least one row":   {newTestConnector(withPageSize(1)), 1, 24},
		"a window has at most 1,000 rows": {newTestConnector(withPageSize(5000)), 1000, 24},
		"an offset is computed":           {newTestConnector(withOffsets), 99, 0},
		"a fixed page is a window":        {newTestConnector(withFixedPageSize), 100, 24},
		"a keyset reads no row again":     {newTestConnector(withKeyset), 100, 24},
		"a range returns ties again":      {newTestConnector(withSorting, withTimeRange), 93, 0},
		"a gateway changes no window":     {newTestConnector(withWholeFilter), 99, 24},
	} {
		planned := buildPlan(t, "*", api.OrderInterleave, test.connector).Sources[0]
		assert.Equal(t, test.expectedWindow, planned.Window, name)
		assert.Equal(t, test.expectedCursorBytes, planned.MaxCursorBytes, name)
	}
}

func TestBuildSplitsTheFilterForEachSource(t *testing.T) {
	withoutTag := func(c *source.Capabilities) { c.Schema = c.Schema[2:] }
	exact := newTestConnector(withPushdown("tag", query.PushdownExact))
	built, err := Build("tag:legal", api.OrderInterleave, []Input{
		{"exact", exact}, {"inexact", newTestConnector(withPushdown("tag", query.PushdownInexact))},
		{"none", newTestConnector()}, {"rejected", rejectingConnector{exact}}, {"undeclared", newTestConnector(withoutTag)},
	})
	require.NoError(t, err)
	for index, expected := range []struct{ isFiltered, isPrefiltered bool }{{false, false}, {true, true}, {true, false}, {true, false}} {
		planned := built.Sources[index]
		assert.Equal(t, expected.isFiltered, planned.IsFiltered, planned.Name)
		assert.Equal(t, expected.isPrefiltered, planned.IsPrefiltered, planned.Name)
		assert.False(t, planned.IsEmpty, planned.Name)
	}
	assert.True(t, built.Sources[4].IsEmpty)
}

// A cursor is valid only with the filter that produced it.
func TestDefineIgnoresGainedCapabilities(t *testing.T) {
	built := buildPlan(t, "tag:legal", api.OrderInterleave, newTestConnector())
	gained := newTestConnector(withPushdown("tag", query.PushdownExact), withSorting, withTimeRange, withPageSize(500))
	require.Nil(t, built.CheckSource(0, &gained.capabilities))
	definition := built.Define(0, gained)
	assert.Equal(t, query.KindTrue, definition.Pushed.Kind)
	assert.NotNil(t, definition.GetMatcher())
	assert.Equal(t, iterator.ClassUnordered, definition.Class)
	assert.Equal(t, 99, definition.Window)
}

func TestCheckSourceRefusesALostCapability(t *testing.T) {
	withPageNumbers, withTagFilter := withCursorType(source.CursorPageNumber), withPushdown("tag", query.PushdownExact)
	for expectedMessage, test := range map[string]struct{ before, after *testConnector }{
		"settings that define its cursors": {newTestConnector(), newTestConnector(func(c *source.Capabilities) { c.CursorFormat = "other" })},
		"cursor_type changed":              {newTestConnector(withOffsets), newTestConnector()},
		"max_page_size changed from 100":   {newTestConnector(withPageNumbers, withFixedPageSize), newTestConnector(withPageNumbers, withFixedPageSize, withPageSize(50))},
		"no longer sortable":               {newTestConnector(withSorting, withTimeRange), newTestConnector(withTimeRange)},
		"ordered_by is no longer number":   {newTestConnector(withOrdering("number")), newTestConnector()},
		`field "tag"`:                      {newTestConnector(withTagFilter), newTestConnector(withPushdown("tag", query.PushdownInexact))},
	} {
		built := buildPlan(t, "tag:legal", api.OrderInterleave, test.before)
		require.Nil(t, built.CheckSource(0, &test.before.capabilities), expectedMessage)
		failure := built.CheckSource(0, &test.after.capabilities)
		require.NotNil(t, failure, expectedMessage)
		assert.Equal(t, api.SourceReconfigured, failure.Code)
		assert.ErrorContains(t, failure, expectedMessage)
	}
}

func TestRepositionReadsAKeysetByRanges(t *testing.T) {
	built := buildPlan(t, "*", api.OrderOldest, newTestConnector(withKeyset, withSorting, withTimeRange))
	assert.Equal(t, "seekable newest key=-time", formatMethods(built.Reposition(api.OrderNewest).Sources[0])[0])
	assert.Equal(t, "keyset oldest", formatMethods(built.Sources[0])[0], "the original plan is immutable")
}
