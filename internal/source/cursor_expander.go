package source

// CursorExpander is implemented by a connector whose keyset cursors a gateway of an earlier release has stored in a shorter form.
type CursorExpander interface {
	// ExpandCursor converts such a cursor to one for FetchPage. It returns any other cursor unchanged.
	ExpandCursor(order Order, cursor string) string
}
