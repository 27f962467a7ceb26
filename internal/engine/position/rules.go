package position

const (
	// MinOrderedTies is the number of consumed ties from which their declared order of ids is trusted even against the count.
	// Not every API keeps the order that it declares, and 8 rows do so by chance 1 time in 40,000.
	MinOrderedTies = 8
	// MinDigestTies is the number of movable ties up to the anchor whose digest stands for all consumed ties. A move that leaves
	// them unchanged can cross the anchor only if all of them are copies of the moved row.
	MinDigestTies = 16
	// maxRereadOrderedTies is the longest run of ordered ties that a seekable stream reads again on each request. A longer one is
	// followed by cursor, which takes a second request and space in the token.
	maxRereadOrderedTies = 32
	// maxRereadUnorderedTies is the same for ties in no order, which only a second read of all of them can verify.
	maxRereadUnorderedTies = 1000
	// maxRereadReplies bounds the replies of that read.
	maxRereadReplies = 10
)

// Rules holds what moving a position depends on besides the rows.
type Rules struct {
	Layout
	MaxPageSize, MaxHistoryLength int
	// IDTrends holds the orders of ids, one of which the source declares for its ties.
	IDTrends Trends
	// HasFixedTies is true if the connector itself keeps ties in one order, whether or not their ids show it.
	HasFixedTies bool
	// HasMovableTies is source.Capabilities.HasMovableTies for a stream of class Seekable.
	HasMovableTies bool
	// CanSeekTail is true if a filter can select the rows without a key.
	CanSeekTail bool
}

// OrdersTies reports whether the ties before the anchor of proof stay before it.
func (r *Rules) OrdersTies(proof *Proof) bool {
	return r.HasFixedTies || r.IsOrderedByID() || r.IDTrends&^proof.BrokenTrends != 0
}

func (r *Rules) getMaxRereadTies(proof *Proof) int64 {
	if r.OrdersTies(proof) {
		return int64(min(maxRereadOrderedTies, r.MaxPageSize/2))
	}
	return int64(min(maxRereadUnorderedTies, r.MaxPageSize-1))
}

// CanRereadTies reports whether the consumed ties of proof are few enough to be read again for a page.
func (r *Rules) CanRereadTies(proof *Proof) bool {
	return proof.TieCount <= int64(min(maxRereadUnorderedTies, maxRereadReplies*r.MaxPageSize))
}

// CountOverlapRows returns the number of consumed rows that a reply to a cursor must start with to verify proof.
func (r *Rules) CountOverlapRows(proof *Proof) int64 {
	if r.HasKey && (!r.OrdersTies(proof) || r.HasMovableTies) && r.CanRereadTies(proof) {
		return proof.TieCount + 1 // The row before the ties shows where they start.
	}
	return 1
}

// CanReopen reports whether a range at the key of position is a better way to it than its cursors.
func (r *Rules) CanReopen(position *Position) bool {
	if r.HasMovableTies && position.HasDirectCursor() {
		return false
	}
	isCountKnown := position.TieCount == 0 || position.TieDigest != UnknownDigest
	return r.Class == Seekable && !position.Estimates.IsRangeLoose && !position.IsStalled() && isCountKnown &&
		position.TieCount <= r.getMaxRereadTies(&position.Proof) && (position.Key != LastKey || r.CanSeekTail)
}

// NeedsRunCheck reports whether position must not leave its run of ties, which have no order, before a replay has compared them
// with their digest.
func (r *Rules) NeedsRunCheck(position *Position) bool {
	return !position.IsRunChecked && position.TieDigest != UnknownDigest
}
