package source

// BacklogCounter is implemented by a connector that parses only a few large replies at a time.
type BacklogCounter interface {
	// CountWaitingReplies returns the number of replies that wait for their turn. It must not block.
	CountWaitingReplies() int
}
