package native

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/site"
)

// A replica with an earlier file refuses streams that the others serve. The refusal may as well be due to the position, so it says
// nothing about the replica's health, and concerns one request only.

var errStreamsEnded = errors.New("the repeated streams have ended")

// refusalFilter passes the frames of one request to yield, and holds back each source_reconfigured that precedes any batch.
type refusalFilter struct {
	yield func(*site.Frame) error
	// refusalByIndex holds the first refusal of each stream that no replica has served.
	refusalByIndex map[int]*site.Frame
	// refusalCount counts the refusals in the current reply.
	refusalCount int
	// isOpen is true for a stream that has had a batch and no end.
	isOpen []bool
	// yieldError is the first error of yield.
	yieldError error
}

func newRefusalFilter(request *site.Request, yield func(*site.Frame) error) *refusalFilter {
	return &refusalFilter{yield: yield, refusalByIndex: map[int]*site.Frame{}, isOpen: make([]bool, len(request.Streams))}
}

func (f *refusalFilter) acceptFrame(frame *site.Frame) error {
	index := frame.StreamIndex
	if frame.Batch == nil && frame.End.Failure != nil && frame.End.Failure.Code == api.SourceReconfigured && !f.isOpen[index] {
		if f.refusalByIndex[index] == nil {
			f.refusalByIndex[index] = frame
		}
		f.refusalCount++
		return nil
	}
	delete(f.refusalByIndex, index)
	f.isOpen[index], f.yieldError = frame.End == nil, f.yield(frame)
	return f.yieldError
}

// acceptRepeatedFrame is acceptFrame for the reply of a further replica, of which only the refused streams count.
func (f *refusalFilter) acceptRepeatedFrame(frame *site.Frame) error {
	if f.refusalByIndex[frame.StreamIndex] == nil && !f.isOpen[frame.StreamIndex] {
		return nil
	}
	if err := f.acceptFrame(frame); err != nil || len(f.refusalByIndex) > 0 || slices.Contains(f.isOpen, true) {
		return err
	}
	return errStreamsEnded
}

// readFromAnyReplica is readReply that sends the request to the other replicas while a stream is refused. The batches of a stream depend
// on the other streams, so it sends the whole request. An unresponsive replica may merely have been late, so it is asked last.
func (c *siteClient) readFromAnyReplica(ctx context.Context, first *siteReply, yield func(*site.Frame) error) error {
	filter := newRefusalFilter(first.call.request, yield)
	if err := c.readReply(ctx, first, filter.acceptFrame); err != nil {
		return err
	}
	var cutError error
	for asked := []*replica{first.replica}; len(filter.refusalByIndex) > 0 && len(asked) < len(c.replicas); {
		other := c.selectReplica(first.call.request, asked...)
		asked, filter.refusalCount = append(asked, other), 0
		openContext, cancel := context.WithTimeout(ctx, c.policy.GetTimeout())
		reply, err := other.openReply(openContext, first.call, first.call.maxBytes)
		cancel()
		if err == nil {
			if err = c.readReply(ctx, reply, filter.acceptRepeatedFrame); err != nil && filter.refusalCount < len(filter.refusalByIndex) {
				cutError = err
			}
		}
		if filter.yieldError != nil || ctx.Err() != nil || slices.Contains(filter.isOpen, true) {
			return err
		}
	}
	if cutError != nil && len(filter.refusalByIndex) > 0 { // That replica may serve the stream when the caller repeats the request.
		return cutError
	}
	for _, index := range slices.Sorted(maps.Keys(filter.refusalByIndex)) {
		if err := yield(filter.refusalByIndex[index]); err != nil {
			return err
		}
	}
	return nil
}
