package source

// RuleRevision identifies the rules by which a walk matches rows and pins settings. The first page fixes it, so a release
// can change those rules for new walks, while a stored token keeps its rows. The zero value is the latest revision.
type RuleRevision uint8

// The revisions, latest first.
const (
	RuleRevisionCurrent RuleRevision = iota
	// RuleRevisionFormat6 belongs to a walk that began with token format 6 or earlier.
	RuleRevisionFormat6
)
