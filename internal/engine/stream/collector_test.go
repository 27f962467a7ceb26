package stream

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/query/match"
	"github.com/fedsearch/fedsearch/internal/source"
)

type unlimitedAccount struct{}

func (unlimitedAccount) Reserve(int) error                    { return nil }
func (unlimitedAccount) Release(int)                          {}
func (unlimitedAccount) LimitRetainedBytes(byteCount int) int { return byteCount }

// cancellingConnector cancels the request once it has received row, and then yields row.
type cancellingConnector struct {
	source.Connector
	row    source.Row
	cancel context.CancelFunc
}

func (c *cancellingConnector) FetchPage(_ context.Context, _ source.PageRequest, yield func(*source.Row) error) (source.Cursor, error) {
	c.cancel()
	return source.Cursor{}, yield(&c.row)
}

func TestRegexOverALongRowEndsWithItsRequest(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	connector := &cancellingConnector{cancel: cancel}
	_, err := connector.row.Parse([]byte(`{"id":"1","text":"` + strings.Repeat("wire fee, ", match.WindowBytes/4) + `zebra"}`))
	require.NoError(t, err)
	filter := query.NewFilter(query.Predicate{Field: "text", Type: query.Text, Operator: query.OpRegex, Value: `\w.*zebra$`})
	definition := &Definition{Connector: connector}
	definition.Capabilities.MaxRowBytes = len(connector.row.JSON)
	definition.SetFilters(query.Filter{Kind: query.KindTrue}, filter, func() *match.Matcher { return match.Compile(filter) })

	reply, err := definition.collectReply(ctx, unlimitedAccount{}, &iterator.Read{Limit: 1}, nil)
	if err == nil && len(reply.Matches) > 0 {
		t.Fatal("the regex reached the end of the row after the cancellation")
	}
	assert.ErrorIs(t, err, context.Canceled)
}

// fixedPageConnector yields rowCount rows with a text of textBytes.
type fixedPageConnector struct {
	source.Connector
	rowCount, textBytes int
}

func (c fixedPageConnector) FetchPage(_ context.Context, _ source.PageRequest, yield func(*source.Row) error) (source.Cursor, error) {
	var row source.Row
	for index := range c.rowCount {
		_, err := row.Parse(fmt.Appendf(nil, `{"id":"%d","text":"%s"}`, index, strings.Repeat("x", c.textBytes)))
		if err := cmp.Or(err, yield(&row)); err != nil {
			return source.Cursor{}, err
		}
	}
	return source.NewCursor("next"), nil
}

func TestFixedPageRetainsFewMatchesBeyondTheOnlyDemand(t *testing.T) {
	const rowCount, largeBytes = 200, 8 << 10
	const spareCount = maxSpareBytes / largeBytes
	for name, test := range map[string]struct {
		demand                                *iterator.Demand
		textBytes, firstNewIndex, expectedEnd int
	}{
		"no demand":     {nil, largeBytes, 0, rowCount},
		"small rows":    {&iterator.Demand{MinRowCount: 10}, 500, 0, rowCount},
		"large rows":    {&iterator.Demand{MinRowCount: 10}, largeBytes, 0, 10 + spareCount},
		"consumed rows": {&iterator.Demand{MinRowCount: 10}, largeBytes, 70, 80 + spareCount},
		"goal":          {&iterator.Demand{MinRowCount: 10, Goal: iterator.Goal{MatchCount: 51}}, largeBytes, 0, 51 + spareCount},
	} {
		definition := &Definition{Connector: fixedPageConnector{rowCount: rowCount, textBytes: test.textBytes}}
		definition.Capabilities.MaxRowBytes, definition.Capabilities.FixedPageSize = 1<<20, true
		definition.SetFilters(query.Filter{Kind: query.KindTrue}, query.Filter{Kind: query.KindTrue}, func() *match.Matcher { return nil })
		read := &iterator.Read{Limit: rowCount, FirstNewIndex: test.firstNewIndex}
		reply, err := definition.collectReply(t.Context(), unlimitedAccount{}, read, test.demand)
		require.NoError(t, err, name)
		assert.Len(t, reply.Rows, rowCount, name)
		assert.Equal(t, test.expectedEnd, reply.RetainedEnd, name)
		assert.Equal(t, test.expectedEnd-1, reply.Matches[len(reply.Matches)-1].Index, name)
	}
}
