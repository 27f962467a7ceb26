package api

// NoPreviousReason says why a page of a time order has no previous_page_token although rows may precede it.
type NoPreviousReason string

// The reasons for which the previous page cannot be computed.
const (
	// NoPreviousUnseekable means that a source applies no range on the time.
	NoPreviousUnseekable NoPreviousReason = "unseekable_source"
	// NoPreviousNullKeys means that a source's entry lacks the setting null_keys, without which it is not read by ranges.
	NoPreviousNullKeys NoPreviousReason = "undeclared_null_keys"
	// NoPreviousUnorderedTies means that a source does not order rows with equal times by id.
	NoPreviousUnorderedTies NoPreviousReason = "unordered_ties"
	// NoPreviousIncomplete means that the walk has skipped a failed source, or dropped or restarted one.
	NoPreviousIncomplete NoPreviousReason = "incomplete"
	// NoPreviousTokenSize means that the token has no space for the key of every source.
	NoPreviousTokenSize NoPreviousReason = "token_size"
	// NoPreviousScanning means that a page without rows has not yet located its boundary. A later page has the token.
	NoPreviousScanning NoPreviousReason = "scanning"
)
