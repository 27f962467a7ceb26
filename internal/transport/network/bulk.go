package network

import "context"

// InitialWindowBytes is what a server may send on a quiet connection in the first round trip: ten packets (RFC 6928). A reply's
// expected size is compared with it before compression, which leaves a compressed reply room for rows above the mean.
const InitialWindowBytes = 14 << 10

// MinBulkBytes is the predicted size from which a reply counts as large. Such a reply may exceed the initial window. If it does not, it
// still opens the window to twice its size, for the larger ones.
const MinBulkBytes = 8 << 10

type bulkKey struct{}

// MarkBulk returns a context whose requests expect a large reply. A pool gives them its fastest connections.
func MarkBulk(ctx context.Context) context.Context { return MarkBulkBytes(ctx, 0) }

// MarkBulkBytes is MarkBulk with the predicted size of a reply before compression.
func MarkBulkBytes(ctx context.Context, expectedBytes int) context.Context {
	return context.WithValue(ctx, bulkKey{}, expectedBytes)
}

// GetExpectedBytes returns the argument of MarkBulkBytes, or 0 if there is no prediction.
func GetExpectedBytes(ctx context.Context) int {
	expectedBytes, _ := ctx.Value(bulkKey{}).(int)
	return expectedBytes
}

// IsBulk reports whether ctx comes from MarkBulk.
func IsBulk(ctx context.Context) bool { return ctx.Value(bulkKey{}) != nil }

type minimalKey struct{}

// MarkMinimal returns a context with which KeepWarm holds only the connections that the demand needs.
func MarkMinimal(ctx context.Context) context.Context {
	return context.WithValue(ctx, minimalKey{}, true)
}

// IsMinimal reports whether ctx comes from MarkMinimal.
func IsMinimal(ctx context.Context) bool { return ctx.Value(minimalKey{}) != nil }
