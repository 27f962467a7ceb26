package rest

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	partitionHashBytes = 8
	// maxParallelPartitions bounds the partitions that one page reads at once. An API limits each by itself.
	maxParallelPartitions = 64
	// In the order source, a page reads groups of partitions until it is full or has read maxGroupCount. A group is
	// groupGrowth times the previous one, so that few requests are wasted on full partitions and few round trips on
	// empty ones.
	maxGroupCount, groupGrowth = 4, 4
)

// partitionedConnector reads many partitions as one source. A cursor is the hash of one partition and a position in it,
// whatever their number: in the order source the partitions follow each other, and in a time order they break ties.
type partitionedConnector struct {
	partitionDirectory
	capabilities source.Capabilities
	values       source.ValueCache
}

func newPartitionedConnector(base *connector) *partitionedConnector {
	p := &partitionedConnector{partitionDirectory: partitionDirectory{base: base}, capabilities: base.capabilities}
	// A search for several people is an OR.
	p.capabilities.ConjunctionsOnly = false
	p.capabilities.OrdersTiesByID = false
	p.capabilities.ReportsStreamFormat = true
	p.capabilities.MayOmitStreamFormat = true // Only a time order has a format, and only its ranges compare it.
	// The row for an unserved partition has no time.
	if base.getNullKeys() == source.NullKeysNone && base.Preset != "" {
		p.capabilities.NullKeys = source.NullKeysByConnector
	} else if base.getNullKeys() == source.NullKeysNone {
		p.capabilities.NullKeys = source.NullKeysFirst
	}
	p.capabilities.MaxCursorBytes += partitionHashBytes
	p.capabilities.MaxTimeCursorBytes += partitionHashBytes
	// Editing the list of partitions keeps every position.
	variables := maps.Clone(base.Variables)
	variables[base.Partitions.Variable] = fmt.Sprint("partitions, discovered: ", base.isDiscovered())
	p.capabilities.CursorFormat = base.formatCursorSettings(variables)
	if detail := base.describeUnservedPartitions(); detail != "" {
		p.capabilities.Notices = append(p.capabilities.Notices, source.Notice{Code: api.SourcePartlyServed, Detail: detail})
	}
	return p
}

func (p *partitionedConnector) Capabilities() source.Capabilities { return p.capabilities }

func (p *partitionedConnector) KeepWarm(ctx context.Context) { p.base.KeepWarm(ctx) }

func (p *partitionedConnector) Close() error { return p.base.Close() }

// ClassifyPredicate never promises an exact result, because only the top-level operands of a filter are applied.
func (p *partitionedConnector) ClassifyPredicate(predicate *query.Predicate) query.Pushdown {
	if predicate.Field == p.base.Partitions.Field {
		return query.PushdownInexact
	}
	return min(p.base.ClassifyPredicate(predicate), query.PushdownInexact)
}

func (c *connector) bindPartition(selected *partition) *connector {
	bound := *c
	bound.partition = selected
	return &bound
}

// partitionStream holds the rows of one partition that have been listed and not yet merged.
type partitionStream struct {
	owner   *connector
	cursor  source.Cursor
	entries []entry
	isLast  bool
	// isServed is true once the API has answered with the partition's list, and unserved is set once it has refused that.
	isServed bool
	unserved *unservedError
	// isInterrupted is true if the partition is unserved although the cursor of the request follows one of its rows.
	isInterrupted bool
}

// fill lists up to limit more rows, and at least one unless the partition ends.
func (s *partitionStream) fill(ctx context.Context, request source.PageRequest, limit int) error {
	for len(s.entries) == 0 && !s.isLast {
		request.Cursor = s.cursor
		request.Limit = limit
		listed, err := s.owner.readBatch(ctx, request)
		s.unserved, _ = errors.AsType[*unservedError](err)
		if s.unserved == nil {
			s.isServed = true
		} else {
			listed, err = s.replaceUnservedRows(request)
		}
		if err != nil {
			return err
		}
		s.entries = listed.entries
		s.cursor = listed.next
		s.isLast = !listed.next.Valid
		byteCount := 0
		for index := range s.entries {
			byteCount += len(s.entries[index].item.Raw)
			s.entries[index].owner = s.owner
			s.entries[index].cursor = append(s.owner.partition.encodeStart(), s.entries[index].cursor...)
		}
		if err := reserveKeptReply(request.Memory, byteCount); err != nil {
			return err
		}
	}
	return nil
}

func (p *partition) encodeStart() []byte { return binary.BigEndian.AppendUint64(nil, p.hash) }

func fillStreams(ctx context.Context, streams []*partitionStream, request source.PageRequest, limit int) error {
	return runConcurrently(ctx, maxParallelPartitions, streams, func(ctx context.Context, stream *partitionStream) error {
		return stream.fill(ctx, request, limit)
	})
}

func (p *partitionedConnector) FetchPage(ctx context.Context, request source.PageRequest, yield func(*source.Row) error) (source.Cursor, error) {
	var stored *coverage
	request.Cursor, stored = cutCoverage(request.Cursor, request.Order)
	// The engine searches for a located row that is missing.
	listing, err := p.getListing(ctx, func(cached *partitionListing) bool {
		return len(request.Locators) > 0 || stored != nil && stored.listingDigest == cached.digest
	})
	if err != nil {
		return source.Cursor{}, err
	}
	partitions := p.base.selectPartitions(listing, request.Filter)
	if len(request.Locators) > 0 {
		return p.base.fetchLocatedRows(ctx, request, partitions, yield)
	}
	if stored != nil && request.Order != source.OrderSource {
		request.Cursor = listing.restoreHash(request.Cursor)
	}
	streams, err := p.openStreams(partitions, request)
	if err != nil {
		return source.Cursor{}, err
	}
	readStreams := mergeStreams
	if request.Order == source.OrderSource {
		readStreams = concatenateStreams
	}
	listed, err := readStreams(ctx, slices.Clone(streams), request)
	if err != nil {
		return source.Cursor{}, err
	}
	unservedDigest, err := p.checkCoverage(request, stored, streams, listed)
	if err == nil {
		err = p.checkRangeCoverage(request, streams)
	}
	if err != nil {
		return source.Cursor{}, err
	}
	if listing.hasDistinctHashPrefixes() {
		coverage{listingDigest: listing.digest, unservedDigest: unservedDigest}.addToBatch(listed, request.Order)
	}
	return p.base.emitBatch(ctx, request, listed, yield)
}

// openStreams returns the streams that have rows after the cursor of request, in the order in which they break ties.
func (p *partitionedConnector) openStreams(partitions []*partition, request source.PageRequest) ([]*partitionStream, error) {
	direction := 1
	if request.Order == source.OrderNewest {
		direction = -1
		slices.Reverse(partitions)
	}
	var hash uint64
	var inner string
	var position timeCursor
	if request.Cursor.Valid {
		if len(request.Cursor.Value) < partitionHashBytes {
			return nil, newForeignCursorError()
		}
		hash, inner = binary.BigEndian.Uint64([]byte(request.Cursor.Value)), request.Cursor.Value[partitionHashBytes:]
		var err error
		position, err = decodeTimeCursor(inner)
		if err != nil && request.Order != source.OrderSource {
			return nil, err
		}
	}
	var streams []*partitionStream
	for _, current := range partitions {
		stream := &partitionStream{owner: p.base.bindPartition(current)}
		isEarlier := direction*cmp.Compare(current.hash, hash) < 0
		switch rowTime := position.getRowTime(direction); {
		case !request.Cursor.Valid:
		case current.hash == hash:
			stream.cursor = source.Cursor{Value: inner, Valid: inner != ""}
		case request.Order == source.OrderSource && isEarlier:
			continue
		case request.Order == source.OrderSource:
		case isEarlier:
			stream.cursor = source.NewCursor(string(newCursorAfter(rowTime, direction).encode()))
		default:
			stream.cursor = source.NewCursor(string(newCursorBefore(rowTime).encode()))
		}
		streams = append(streams, stream)
	}
	return streams, nil
}

func concatenateStreams(ctx context.Context, streams []*partitionStream, request source.PageRequest) (*batch, error) {
	var entries []entry
	for groupIndex, groupSize := 0, 1; len(streams) > 0; groupIndex, groupSize = groupIndex+1, groupSize*groupGrowth {
		if groupIndex == maxGroupCount {
			return &batch{entries: entries, next: source.NewCursor(string(streams[0].owner.partition.encodeStart()))}, nil
		}
		group := streams[:min(groupSize, len(streams))]
		if err := fillStreams(ctx, group, request, request.Limit-len(entries)); err != nil {
			return nil, err
		}
		for _, stream := range group {
			entries = append(entries, stream.entries...)
			if len(entries) >= request.Limit || !stream.isLast {
				return newKeysetBatch(entries, false, request.Limit), nil
			}
		}
		streams = streams[len(group):]
	}
	return &batch{entries: entries}, nil
}

// mergeStreams merges by time. It first asks each partition for its share of the page, then refills those that have more.
func mergeStreams(ctx context.Context, streams []*partitionStream, request source.PageRequest) (*batch, error) {
	if err := fillStreams(ctx, streams, request, min(2*request.Limit/max(len(streams), 1)+1, request.Limit)); err != nil {
		return nil, err
	}
	var entries []entry
	for refillCount := 0; ; {
		streams = slices.DeleteFunc(streams, func(stream *partitionStream) bool { return len(stream.entries) == 0 })
		if len(streams) == 0 {
			return &batch{entries: entries}, nil
		}
		// MinFunc returns the first of equal streams.
		next := slices.MinFunc(streams, func(left, right *partitionStream) int {
			if request.Order == source.OrderNewest {
				left, right = right, left
			}
			return left.entries[0].time.Compare(right.entries[0].time)
		})
		entries, next.entries = append(entries, next.entries[0]), next.entries[1:]
		if len(next.entries) == 0 && !next.isLast {
			refillCount++
		}
		if len(entries) == request.Limit || refillCount == maxGroupCount {
			return newKeysetBatch(entries, false, request.Limit), nil
		}
		if err := next.fill(ctx, request, request.Limit-len(entries)); err != nil {
			return nil, err
		}
	}
}

// findOwner returns the connector of the partition that holds the row with this id, and the row's id in it.
func (p *partitionedConnector) findOwner(ctx context.Context, id string) (*connector, string, error) {
	isOwner := func(candidate *partition) bool { return strings.HasPrefix(id, candidate.id+partitionSeparator) }
	listing, err := p.getListing(ctx, func(cached *partitionListing) bool { return slices.ContainsFunc(cached.partitions, isOwner) })
	if err != nil {
		return nil, "", err
	}
	index := slices.IndexFunc(listing.partitions, isOwner)
	if index < 0 {
		return nil, "", source.ErrRecordNotFound
	}
	owner := listing.partitions[index]
	return p.base.bindPartition(owner), strings.TrimPrefix(id, owner.id+partitionSeparator), nil
}

func (p *partitionedConnector) FetchRecord(ctx context.Context, id string, yield func(*source.Row) error) error {
	owner, rowID, err := p.findOwner(ctx, id)
	if err != nil {
		return err
	}
	if rowID == unservedRowID {
		return owner.fetchUnservedRow(ctx, yield)
	}
	return recordConnector{owner}.FetchRecord(ctx, rowID, yield)
}

func (p *partitionedConnector) OpenContent(ctx context.Context, id string) (*source.Content, error) {
	owner, rowID, err := p.findOwner(ctx, id)
	if err != nil {
		return nil, err
	}
	return recordConnector{owner}.OpenContent(ctx, rowID)
}
