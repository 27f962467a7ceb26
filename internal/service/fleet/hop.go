package fleet

import (
	"context"
	"errors"
	"iter"
	"time"

	"github.com/fedsearch/fedsearch/internal/base/structcodec"
	"github.com/fedsearch/fedsearch/internal/engine/limiter"
	"github.com/fedsearch/fedsearch/internal/scheduler"
	"github.com/fedsearch/fedsearch/internal/scheduler/profile"
	"github.com/fedsearch/fedsearch/internal/service/fleet/link"
	"github.com/fedsearch/fedsearch/internal/source"
)

const typicalRequestBytes = 256

var errNoPeer = errors.New("no other node accepted the request")

// hop is a request to another node, and its reply.
type hop struct {
	call *link.Call
	span profile.Span
	// chunk is the last part of the reply that has arrived, without the result. result is set once hasEnded is true.
	chunk    []byte
	result   result
	hasEnded bool
}

// openHop sends asked to each of peers in turn, until the reply of one has begun. It returns errNoPeer if all have failed or
// declined. A reply that is only an error gives that error.
func (s *Source) openHop(ctx context.Context, peers iter.Seq[*link.Peer], call *scheduler.Call, asked *operation) (*hop, error) {
	for peer := range peers {
		s.fleet.monitorLatency(peer)
		opened := startHop(peer, s.digest, &request{Call: *call, Operation: *asked}, s.getSilenceTimeout())
		opened.span = profile.FromContext(ctx).StartRequest()
		err := opened.receive(ctx)
		if err == nil {
			s.fleet.metrics.requests.Inc()
			return opened, nil
		}
		opened.close()
		if !isHopFailure(err) {
			return nil, err
		}
		if !peer.IsSelf() {
			s.fleet.metrics.failoversByError[err].Inc()
		}
		if errors.Is(err, errDeclined) {
			s.declines.add(peer)
		}
	}
	return nil, errNoPeer
}

func startHop(peer *link.Peer, digest settingsDigest, sent *request, silenceTimeout time.Duration) *hop {
	select {
	case <-sent.Call.Needed:
	default:
		sent.IsSpeculative = sent.Call.Needed != nil
	}
	encoded := append(make([]byte, 0, typicalRequestBytes), digest[:]...)
	call := peer.Start(structcodec.Append(encoded, sent), silenceTimeout)
	if sent.IsSpeculative {
		call.SignalTrigger = sent.Call.Needed
	}
	return &hop{call: call}
}

// receive replaces chunk by the next one. With the last it returns the error of the result.
func (h *hop) receive(ctx context.Context) (err error) {
	h.chunk, h.hasEnded, err = h.call.Receive(ctx)
	if err != nil || !h.hasEnded {
		return err
	}
	h.chunk, err = splitLastChunk(h.chunk, &h.result)
	if err != nil {
		return err
	}
	return h.result.getError()
}

// receiveRemainder is receive for a reply that has begun, which only a new attempt can replace. If the link has failed, the fault is
// the fleet's and not the source's, so the last resort is a refusal that the client can repeat.
func (h *hop) receiveRemainder(ctx context.Context) error {
	err := h.receive(ctx)
	switch {
	case isHopFailure(err):
		return &scheduler.RepeatError{Err: limiter.ErrOverloaded}
	case h.result.Status == statusInterrupted:
		return &scheduler.RepeatError{Err: err}
	}
	return err
}

// yieldRows reads a reply of rows to its end. memory may be nil.
func (h *hop) yieldRows(ctx context.Context, positionFields []string, memory source.MemoryAccount, yield func(*source.Row) error) error {
	decoder := newRowDecoder(positionFields)
	monitor := source.GetMonitor(ctx)
	for largestChunkBytes := 0; ; {
		monitor.RecordBytes(len(h.chunk))
		if memory != nil && !h.hasEnded && len(h.chunk) > largestChunkBytes {
			// The chunks that wait in the link are likely to be as large.
			if err := memory.Reserve((len(h.chunk) - largestChunkBytes) * (2 + link.MaxQueuedChunks)); err != nil {
				return err
			}
			largestChunkBytes = len(h.chunk)
		}
		if err := decoder.yieldRows(h.chunk, yield); err != nil || h.hasEnded {
			return err
		}
		if err := h.receiveRemainder(ctx); err != nil {
			return err
		}
	}
}

func (h *hop) close() {
	h.call.Close()
	h.span.EndHop(h.result.Profile)
}
