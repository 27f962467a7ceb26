package source

// SuppliesSortKeys reports whether the connector guarantees that, in a time order with PageRequest.UsesContract,
// record.Record.GetTime of each row is the time by which the source has sorted it, and that NullKeys is true. A time
// beyond the years of RFC 3339 is the nearest one within them. The result is derived, so that any entry of a gateway
// gives it too.
func (c *Capabilities) SuppliesSortKeys() bool { return c.ReversesTies && c.NullKeys.IsDeclared() }
