package opensearch

import (
	"context"
	"sync/atomic"
)

// maxUncompressedBytes bounds the hits of a reply that is requested without gzip. Such a reply fits TCP's initial window either way,
// and gzip would take a fifth of the CPU time of the cluster and of the node (journal/decisions/peer-comparison.md).
const maxUncompressedBytes = 8 << 10

// replySizes predicts the size of a reply from the hits of earlier ones.
type replySizes struct {
	// hitBytes is the size of the largest recent hit, or 0 before the first.
	hitBytes atomic.Int64
}

type uncompressedKey struct{}

// selectEncoding returns the context of a search for hitCount hits.
func (s *replySizes) selectEncoding(ctx context.Context, hitCount int) context.Context {
	if hitBytes := s.hitBytes.Load(); hitBytes > 0 && hitBytes*int64(hitCount) <= maxUncompressedBytes {
		return context.WithValue(ctx, uncompressedKey{}, true)
	}
	return ctx
}

func isUncompressed(ctx context.Context) bool { return ctx.Value(uncompressedKey{}) != nil }

// recordHitSize lets a large hit count for the next few dozen replies. It may lose an update to a concurrent one.
func (r *hitReader) recordHitSize() {
	if hitBytes := &r.connector.replySizes.hitBytes; r.maxHitBytes > 0 {
		hitBytes.Store(max(r.maxHitBytes, hitBytes.Load()*15/16))
	}
}
