package scan

import (
	"cmp"
	"context"
	"slices"

	"github.com/fedsearch/fedsearch/internal/engine/position"
	"github.com/fedsearch/fedsearch/internal/engine/verify"
)

// A row without a value may lie anywhere in a stream, so the order of the keys does not show a cursor that leads back to such a row or
// from one. This file holds the reads that do.

// repeatsLead reports whether the opaque cursor of reply has led from a value in the window back to the rows without one that start
// the range.
func (r *reader) repeatsLead(ctx context.Context, reply *Reply) (bool, error) {
	if !r.stream.HasKey || r.stream.IsAddressable() || !r.window.hasReadableValue() {
		return false, nil
	}
	start := request{origin: reply.request.origin, bound: reply.request.bound}
	found, err := r.stream.findRow(ctx, start, position.MaxCount, func(key position.Key, hash uint64) bool {
		return verify.IsReadableValue(key) || hash == reply.Hashes[0]
	})
	return found.isFound && found.hash == reply.Hashes[0], err
}

// repeatsTailRow reports whether the row before index, which was taken for the tail, comes again after the value at index of reply.
// An opaque cursor has then led back to that value.
func (r *reader) repeatsTailRow(ctx context.Context, reply *Reply, index int) (bool, error) {
	hash := slices.Concat(r.window.Hashes, reply.Hashes)[r.window.CountRows()+index-1]
	if r.stream.IsAddressable() || slices.Contains(reply.Hashes[index:], hash) {
		return !r.stream.IsAddressable(), nil
	}
	return r.recursAfter(ctx, reply, hash, 1, cmp.Or(r.position.UnreadKey, position.LastKey), position.MaxCount)
}

// repeatsReplyEnd reports whether the last row of reply comes again after the rows with key, which a probe has found beyond reply.
func (r *reader) repeatsReplyEnd(ctx context.Context, reply *Reply, key position.Key) (bool, error) {
	repeatCount := 1
	if !r.stream.rules.OrdersTies(&r.position.Proof) { // One repeat may come from another order of the ties.
		repeatCount = cycleRepeatCount
	}
	return r.recursAfter(ctx, reply, reply.Hashes[reply.CountRows()-1], repeatCount, key.GetSuccessor(), int64(repeatCount*maxProbeRows))
}

// recursAfter reports whether the row with hash comes repeatCount times in the rowCount rows after reply, before any value from bound on.
func (r *reader) recursAfter(ctx context.Context, reply *Reply, hash uint64, repeatCount int, bound position.Key, rowCount int64) (bool, error) {
	reachesBound := func(key position.Key) bool { return verify.IsReadableValue(key) && key.Compare(bound) >= 0 }
	if !reply.next.Valid || slices.ContainsFunc(reply.Keys, reachesBound) {
		return false, nil
	}
	sent := request{origin: reply.request.origin, bound: reply.request.bound, cursor: reply.next}
	_, err := r.stream.findRow(ctx, sent, rowCount, func(key position.Key, rowHash uint64) bool {
		if rowHash == hash {
			repeatCount--
		}
		return repeatCount == 0 || reachesBound(key)
	})
	return repeatCount == 0, err
}

func (w *window) hasReadableValue() bool {
	for index, key := range w.Keys {
		if key.HasValue() && !w.HasInferredKey(index, index+1) {
			return true
		}
	}
	return false
}
