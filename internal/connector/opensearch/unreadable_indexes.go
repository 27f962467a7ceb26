package opensearch

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strings"

	"github.com/fedsearch/fedsearch/internal/connector/common/store"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// An index that is closed or has a read block is unreadable. A search omits those indexes, and has one row that names them. That row has
// no time and no searched field, so it is a possible match of every query. A change of the set changes the source.StreamFormat.
// A token may lack that format and a walk may start after the row, so each such reply is also marked as unverified
// (journal/decisions/connector-refusals.md).

const (
	// unreadableRowID precedes every integer in the order of record.CompareIDs, and fits the 8 bytes that a token has for an id.
	unreadableRowID = "(unread)"
	// maxNamedIndexCount bounds the size of the row.
	maxNamedIndexCount = 100

	causeClosed    = "closed"
	causeReadBlock = "blocked for reading"

	// unreadableFilterPaths selects the settings that getUnreadableCause reads.
	unreadableFilterPaths = "*.settings.index.verified_before_close,*.settings.index.blocks.read"
)

// unreadableCursor follows the row in every order. It is too short for a cursor of package keyset in a time order, and has none of its forms.
var unreadableCursor = source.NewCursor("\xff")

// unreadableIndexes is empty if all indexes are readable, and also if none is, since the cluster must then refuse the search.
type unreadableIndexes struct {
	causeByName map[string]string
	// membersByAlias is the result of findBlockedAliases.
	membersByAlias map[string]filterByIndex
	// minShardCount is a lower bound of the shards in a search of the other indexes.
	minShardCount int
}

func (u unreadableIndexes) isEmpty() bool { return len(u.causeByName) == 0 }

func (u unreadableIndexes) listNames() []string { return slices.Sorted(maps.Keys(u.causeByName)) }

// getUnreadableCause returns "" for a readable index.
func (d indexDescription) getUnreadableCause() string {
	switch settings := d.Settings.Index; {
	case settings.Blocks.IsReadBlocked:
		return causeReadBlock
	case settings.IsClosed:
		return causeClosed
	default:
		return ""
	}
}

func (c *connector) findUnreadableIndexes(indexByName map[string]indexDescription) unreadableIndexes {
	found := unreadableIndexes{causeByName: map[string]string{}}
	for name, index := range indexByName {
		isRouted := slices.ContainsFunc(slices.Collect(maps.Values(index.Aliases)), func(alias aliasDescription) bool { return alias.SearchRouting != "" })
		switch cause := index.getUnreadableCause(); {
		case cause != "":
			found.causeByName[name] = cause
		case isRouted:
			found.minShardCount++
		default:
			found.minShardCount += index.Settings.Index.ShardCount
		}
	}
	if len(found.causeByName) == len(indexByName) || found.isEmpty() {
		return unreadableIndexes{}
	}
	found.membersByAlias = findBlockedAliases(c.options.Index, indexByName)
	return found
}

// getSearchURL returns the URL of endpoint, which reads documents. The parameter ignore_unavailable omits only the closed indexes, so
// those with a read block are excluded by name.
func (c *connector) getSearchURL(m *mapping, endpoint, parameters string) *url.URL {
	if m.unreadable.isEmpty() {
		return c.getIndexURL(endpoint, parameters)
	}
	expressions := m.unreadable.expandAliases(strings.Split(c.options.Index, ","))
	for _, name := range m.unreadable.listNames() {
		if m.unreadable.causeByName[name] == causeReadBlock {
			expressions = append(slices.DeleteFunc(expressions, func(expression string) bool { return expression == name }), "-"+name)
		}
	}
	address := c.clusterURL.JoinPath(strings.Join(expressions, ","), endpoint)
	address.RawQuery = parameters
	if endpoint != multiSearchEndpoint {
		address.RawQuery += "&ignore_unavailable=true"
	}
	return address
}

// getHeader is getSearchURL for the header of one search of _msearch.
func (m *mapping) getHeader(header object) object {
	if !m.unreadable.isEmpty() {
		header = maps.Clone(header)
		header["ignore_unavailable"] = true
	}
	return header
}

// checkShards is shardCounts.checkComplete. It also fails if ignore_unavailable has omitted an index that is readable in m.
func (c *connector) checkShards(m *mapping, shards *shardCounts) error {
	if err := shards.checkComplete(); err != nil || shards.Total >= m.unreadable.minShardCount {
		return err
	}
	return c.discardMappings("an index was closed or deleted")
}

// isUnreadableIndexError reports whether err is the cluster's refusal of an unreadable index.
func isUnreadableIndexError(err error) bool {
	failure, isFailure := errors.AsType[*source.Error](err)
	return isFailure && (strings.Contains(failure.Detail, "index_closed_exception") || strings.Contains(failure.Detail, "cluster_block_exception"))
}

// fetchWithUnreadableRow is fetchDocuments with the row of m.unreadable, which is first except in source.OrderNewest.
func (c *connector) fetchWithUnreadableRow(
	ctx context.Context, m *mapping, request source.PageRequest, yield func(*source.Row) error,
) (next source.Cursor, err error) {
	if request.IsUnverified != nil && !m.unreadable.isEmpty() {
		*request.IsUnverified = true
	}
	bounds, _ := request.Filter.SplitRangeBounds()
	hasRow, isLast := !m.unreadable.isEmpty() && bounds.Kind == query.KindTrue, request.Order == source.OrderNewest
	switch {
	case request.Cursor == unreadableCursor && isLast:
		return source.Cursor{}, nil
	case request.Cursor == unreadableCursor:
		request.Cursor = source.Cursor{}
	case hasRow && !isLast && !request.Cursor.Valid:
		if request.Limit--; request.Limit == 0 {
			// No search shows whether the indexes are still unreadable.
			if err := c.verifyIndexes(ctx, m); err != nil {
				return source.Cursor{}, err
			}
		}
		if err := c.yieldUnreadableRow(m, yield); err != nil || request.Limit == 0 {
			return unreadableCursor, err
		}
	}
	if !hasRow || !isLast {
		return c.fetchDocuments(ctx, m, request, yield)
	}
	var lastCursor []byte
	rowCount := 0
	next, err = c.fetchDocuments(ctx, m, request, func(row *source.Row) error {
		rowCount++
		lastCursor = append(lastCursor[:0], row.Cursor...)
		return yield(row)
	})
	switch {
	case err != nil || next.Valid:
		return next, err
	case rowCount == request.Limit:
		return source.NewCursor(string(lastCursor)), nil
	default:
		return source.Cursor{}, c.yieldUnreadableRow(m, yield)
	}
}

func (c *connector) yieldUnreadableRow(m *mapping, yield func(*source.Row) error) error {
	var builder store.RowBuilder
	names := m.unreadable.listNames()
	for _, name := range names[:min(len(names), maxNamedIndexCount)] {
		builder.AddUnsearchablePart("index "+name, m.unreadable.causeByName[name])
	}
	if len(names) > maxNamedIndexCount {
		builder.AddUnsearchablePart(fmt.Sprintf("%d further indexes", len(names)-maxNamedIndexCount), causeClosed+" or "+causeReadBlock)
	}
	builder.AddUnsearchedFields(c.capabilities.Schema.ListNames(query.UnsearchablePartsField))
	row := source.Row{Cursor: []byte(unreadableCursor.Value)}
	if err := builder.BuildRow(unreadableRowID, &row.Record); err != nil {
		return errMalformedReply
	}
	return yield(&row)
}
