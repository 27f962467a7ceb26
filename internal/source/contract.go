package source

// NullKeys says where a source sorts its rows without a time. A range omits those rows and no reply shows that, so a new
// search reads a source by ranges only if this is known. A token does not hold it, so a change keeps bookmarks.
type NullKeys string

// The values of NullKeys. First and last refer to OrderOldest, and OrderNewest is its reverse.
const (
	// NullKeysByConnector belongs to a connector that sorts the rows itself, and does not state where those without a time are.
	NullKeysByConnector NullKeys = ""
	NullKeysUndeclared  NullKeys = "undeclared"
	NullKeysNone        NullKeys = "none"
	NullKeysFirst       NullKeys = "first"
	NullKeysLast        NullKeys = "last"
	// NullKeysImplied is NullKeysFirst for an entry that relies on the native protocol instead of the setting.
	NullKeysImplied NullKeys = "implied"
)

// IsDeclared reports whether n is a statement that replies can contradict.
func (n NullKeys) IsDeclared() bool { return n != NullKeysByConnector && n != NullKeysUndeclared }

// AllowsRanges reports whether a walk may seek in the source by ranges.
func (c *Capabilities) AllowsRanges() bool {
	return !c.ReadsSequentially && c.NullKeys != NullKeysUndeclared
}
