// Package runahead finds any cycle in a source with opaque cursors before a row repeats, by Floyd's algorithm.
//
// Beside the main cursor, an ahead cursor reads the same stream. Whenever the main cursor passes a reply of k rows,
// the ahead cursor passes at least 2k. In a stream without a cycle the ahead cursor is never behind, so a row that
// both read has no greater index in the ahead cursor's rows than in the main reply, unless the source changed between the reads.
// A greater index means that the ahead cursor has gone round a cycle and overtaken the main one. Its lead grows by
// at least one row for each row of the main cursor, so that happens within the main cursor's first pass of the cycle.
package runahead

import (
	"context"
	"errors"
	"sync"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
)

// maxAheadReplies bounds the sequential requests of one FetchPage, so that a long run of empty replies cannot
// exhaust the timeout.
const maxAheadReplies = 6

// maxPairAttempts is the number of reads of one cursor pair that must all show a cycle. An insertion between the two cursors' requests
// looks like one, but only once.
const maxPairAttempts = 3

// errOvertaken means that hasOvertaken was true for one read of a cursor pair.
var errOvertaken = errors.New("the ahead cursor has overtaken the main cursor")

type connector struct {
	source.Connector
	inner source.Capabilities
	// isOff is true if the ahead cursor is dropped.
	isOff bool
}

// enabledConnector only asks the reader of a source to apply Guard.
type enabledConnector struct{ source.Connector }

func (c enabledConnector) Unwrap() source.Connector { return c.Connector }

func (c enabledConnector) Capabilities() source.Capabilities {
	capabilities := c.Connector.Capabilities()
	capabilities.RequestsRunAhead = true
	return capabilities
}

// Wrap returns inner with Capabilities.RequestsRunAhead. The guard is off by default because it triples the rows read in the
// first half of a walk and doubles the cursor. Turn it on for a source whose ids and times follow no order and whose paging
// has been seen to loop. See journal/decisions/run-ahead-cursor.md.
func Wrap(inner source.Connector) (source.Connector, error) {
	capabilities := inner.Capabilities()
	switch {
	case capabilities.AppliesWholeFilter:
		return nil, errors.New("run_ahead requires every row; behind a gateway, set it in the gateway's configuration")
	case capabilities.CursorType != source.CursorOpaque:
		return nil, errors.New("run_ahead requires opaque cursors; with offsets, page numbers and keysets every loop is already caught")
	}
	return enabledConnector{inner}, nil
}

// Guard returns inner with a run-ahead cursor. Unless inner requests one, it only reads the cursors of the walks that began
// before the guard was turned off.
func Guard(inner source.Connector) source.Connector {
	capabilities := inner.Capabilities()
	return &connector{Connector: inner, inner: capabilities, isOff: !capabilities.RequestsRunAhead}
}

func (c *connector) Unwrap() source.Connector { return c.Connector }

func (c *connector) Capabilities() source.Capabilities {
	capabilities := c.inner
	capabilities.MaxCursorBytes = getMaxPairBytes(c.inner.MaxCursorBytes)
	capabilities.MaxTimeCursorBytes = getMaxPairBytes(c.inner.MaxTimeCursorBytes)
	capabilities.CursorFormat += " run_ahead" // Tokens hold a hash of this text.
	capabilities.HasGuardedCursors = true
	return capabilities
}

func (c *connector) FetchPage(ctx context.Context, request source.PageRequest, yield func(*source.Row) error) (source.Cursor, error) {
	pair, err := decodePair(request.Cursor)
	if err != nil {
		return source.Cursor{}, err
	}
	request.Cursor = pair.main
	if pair.isAheadDone || c.isOff {
		pair, err = c.advanceMain(ctx, request, yield)
	} else {
		pair, err = c.advancePairWithRetries(ctx, request, pair, yield)
	}
	if err != nil || pair == (cursorPair{}) {
		return source.Cursor{}, err
	}
	maxCursorBytes := c.inner.MaxTimeCursorBytes
	if request.Order == source.OrderSource {
		maxCursorBytes = c.inner.MaxCursorBytes
	}
	return pair.encode(maxCursorBytes)
}

// advanceMain reads at the main cursor alone. It returns the zero pair at the end of the stream.
func (c *connector) advanceMain(ctx context.Context, request source.PageRequest, yield func(*source.Row) error) (cursorPair, error) {
	next, err := c.Connector.FetchPage(ctx, request, yield)
	return cursorPair{main: next, isAheadDone: next.Valid}, err
}

// advancePairWithRetries repeats advancePair after errOvertaken, which precedes any call of yield.
func (c *connector) advancePairWithRetries(
	ctx context.Context, request source.PageRequest, pair cursorPair, yield func(*source.Row) error,
) (cursorPair, error) {
	for range maxPairAttempts {
		if next, err := c.advancePair(ctx, request, pair, yield); !errors.Is(err, errOvertaken) {
			return next, err
		}
	}
	return cursorPair{}, source.Errorf(api.SourceCursorLoop, "the run-ahead cursor found a cycle; no row has repeated")
}

// advancePair reads at both cursors in parallel, and yields the main reply once the ahead cursor has cleared it.
// It returns the zero pair at the end of the stream.
func (c *connector) advancePair(
	ctx context.Context, request source.PageRequest, pair cursorPair, yield func(*source.Row) error,
) (cursorPair, error) {
	if pair.aheadRowCount > 0 {
		request.Limit = min(request.Limit, pair.mainRowCount)
	}
	ahead := &aheadReader{connector: c, request: request}
	ahead.request.Cursor = pair.ahead
	var aheadErr error
	var firstRead sync.WaitGroup
	firstRead.Go(func() { aheadErr = ahead.readReply(ctx, 2*request.Limit) })
	reply, err := c.readMainReply(ctx, request)
	firstRead.Wait()
	switch {
	case err != nil:
		return cursorPair{}, err
	case !reply.next.Valid:
		return cursorPair{}, reply.yieldRows(yield)
	case len(reply.hashes) == 0:
		// Rows that the ahead cursor passed now would be compared with nothing, so it stays.
		pair.main = reply.next
		return pair, nil
	case aheadErr != nil:
		return cursorPair{}, aheadErr
	}

	isFarEnough, err := ahead.readUntil(ctx, 2*len(reply.hashes)-pair.aheadRowCount)
	if err != nil {
		return cursorPair{}, err
	}
	if hasOvertaken(ahead.hashes, reply.hashes, pair.aheadRowCount) {
		return cursorPair{}, errOvertaken
	}
	pair.ahead, pair.isAheadDone = ahead.request.Cursor, !ahead.request.Cursor.Valid
	if !isFarEnough {
		// The page is empty, and the main reply is read again with the next one.
		pair.aheadRowCount += len(ahead.hashes)
		pair.mainRowCount = len(reply.hashes)
		return pair, nil
	}
	pair.main = reply.next
	pair.aheadRowCount = 0
	return pair, reply.yieldRows(yield)
}

// hasOvertaken reports whether a row of the main reply has a greater index among the rows of the ahead cursor,
// of which aheadHashes starts at firstIndex.
func hasOvertaken(aheadHashes, mainHashes []uint64, firstIndex int) bool {
	lastIndexByHash := make(map[uint64]int, len(aheadHashes))
	for index, hash := range aheadHashes {
		lastIndexByHash[hash] = firstIndex + index
	}
	for index, hash := range mainHashes {
		if aheadIndex, ok := lastIndexByHash[hash]; ok && aheadIndex > index {
			return true
		}
	}
	return false
}
