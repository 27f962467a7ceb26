package stream

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/query/match"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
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
	knownbug.Run(t, "the regex reached the end of the row after the cancellation", func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		connector := &cancellingConnector{cancel: cancel}
		_, err := connector.row.Parse([]byte(`{"id":"1","text":"` + strings.Repeat("wire fee, ", match.WindowBytes/4) + `zebra"}`))
		require.NoError(t, err)
		filter := query.NewFilter(query.Predicate{Field: "text", Type: query.Text, Operator: query.OpRegex, Value: `\w.*zebra$`})
		definition := &Definition{Connector: connector}
		definition.Capabilities.MaxRowBytes = len(connector.row.JSON)
		definition.SetFilters(query.Filter{Kind: query.KindTrue}, filter, func() *match.Matcher { return match.Compile(filter) })

		reply, err := definition.collectReply(ctx, unlimitedAccount{}, &iterator.Read{Limit: 1})
		if err == nil && len(reply.Matches) > 0 {
			t.Fatal("the regex reached the end of the row after the cancellation")
		}
		assert.ErrorIs(t, err, context.Canceled)
	})
}
