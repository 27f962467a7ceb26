package source

// CursorShortener is implemented by a connector whose keyset cursors can be longer than they were in the first release. A gateway uses it
// for an entry that this release printed.
type CursorShortener interface {
	// ShortenCursor returns cursor in at most the size that it had in the first release, or unchanged if it has no such form.
	ShortenCursor(order Order, cursor string) string
	// ExpandCursor converts a result of ShortenCursor to a cursor for FetchPage. It returns any other cursor unchanged.
	ExpandCursor(order Order, cursor string) string
}
