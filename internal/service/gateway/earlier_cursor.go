package gateway

import (
	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// convertEarlierCursor replaces s.start, which has iterator.KindGatewayCursor, by the start of the same rows in the stream of
// filter. It sets IsGuarded and HasEarlierKeys of s.wrapping, and returns the method of that stream.
func (s *siteStream) convertEarlierCursor(source.Connector, query.Filter) (iterator.Method, error) {
	return iterator.Method{}, source.Errorf(api.SourceReconfigured,
		"the cursor is malformed, or the source's type, cursor settings or pushdown changed since it was issued")
}
