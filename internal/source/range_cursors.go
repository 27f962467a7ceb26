package source

// RangeCursors describes the API's own cursors in a source whose connector emulates keyset cursors by a time bound and an offset.
// With PageRequest.UsesRangeCursors the connector emulates nothing, and the engine proves the position.
type RangeCursors struct {
	// CursorType is CursorOffset or CursorOpaque.
	CursorType CursorType
	// AppliesToSourceOrder is true if OrderSource is OrderOldest. Otherwise that order has a real keyset.
	AppliesToSourceOrder bool
}

// HasRangeCursors reports whether a request in order may set PageRequest.UsesRangeCursors.
func (c *Capabilities) HasRangeCursors(order Order) bool {
	return c.RangeCursors != nil && (order != OrderSource || c.RangeCursors.AppliesToSourceOrder)
}

// IsRangeCursorType reports whether a stream with cursorType uses the RangeCursors of the source.
func (c *Capabilities) IsRangeCursorType(cursorType CursorType) bool {
	return c.RangeCursors != nil && cursorType == c.RangeCursors.CursorType
}
