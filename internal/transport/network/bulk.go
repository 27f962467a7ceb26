package network

import "context"

// InitialWindowBytes is what a server may send on a quiet connection in the first round trip: ten packets (RFC 6928). A reply's
// expected size is compared with it before compression, which leaves a compressed reply room for rows above the mean.
const InitialWindowBytes = 14 << 10

type bulkKey struct{}

// MarkBulk returns a context whose requests expect a large reply. A pool gives them its fastest connections.
func MarkBulk(ctx context.Context) context.Context { return context.WithValue(ctx, bulkKey{}, true) }

// IsBulk reports whether ctx comes from MarkBulk.
func IsBulk(ctx context.Context) bool { return ctx.Value(bulkKey{}) != nil }

type minimalKey struct{}

// MarkMinimal returns a context with which KeepWarm holds only the connections that the demand needs.
func MarkMinimal(ctx context.Context) context.Context {
	return context.WithValue(ctx, minimalKey{}, true)
}

// IsMinimal reports whether ctx comes from MarkMinimal.
func IsMinimal(ctx context.Context) bool { return ctx.Value(minimalKey{}) != nil }
