package source

// AccountHolder is implemented by a connector whose server limits the connections of an account, as databases and
// mail servers do. In a fleet, all sources of one account have the same, single owner.
type AccountHolder interface {
	// GetAccountKey is equal for the sources that count against the same limit. It holds no credential, and is
	// empty if this source has no such limit.
	GetAccountKey() string
}
