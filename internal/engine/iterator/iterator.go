// Package iterator resumes the stream of one source from a Continuation, and validates its replies.
//
// An Iterator performs no I/O and has no goroutine, timer or clock. It says which reads it needs, and its driver sends
// them and hands back the replies in the order in which they were planned. So a source that only waits costs a struct,
// the batches depend on no timing, and a node and a gateway run the same code.
// journal/decisions/iterator-interfaces.md gives the reasons.
package iterator

// Iterator reads one stream. It is not safe for concurrent use. After an error it must not be used again, and the
// continuations of its earlier batches stay valid.
type Iterator interface {
	// PlanReads returns the reads that can be sent now toward demand, in the order in which AcceptReply takes their
	// replies. The driver calls it only while Progress.CountMissingRows is positive, and the result is then not empty.
	// It is valid until the next call. A read that an earlier call returned is the same pointer, and is not sent again.
	// One that is no longer returned is cancelled.
	PlanReads(demand Demand) []*Read
	// AcceptReply consumes the reply to the first read of the last PlanReads, and takes ownership of it. The caller counts
	// round trips by batches, which may have no rows. The batch is nil if the iterator needs a further reply for it; the
	// number of such replies in a row must be bounded. The error is a *source.Error: that of reply if the iterator
	// cannot recover from it, or a contradiction of the source's contract.
	AcceptReply(reply *Reply) (*Batch, error)
}

// BatchQueue is an Iterator that reads several batches side by side, and so may hold one that needs no further reply.
type BatchQueue interface {
	// TakeBatch returns the next batch if that is so, and otherwise nil. The driver calls it before each PlanReads.
	TakeBatch() (*Batch, error)
	// GetQueuedByteCount returns the sum of Reply.ByteCount over the batches that it holds or is still reading.
	GetQueuedByteCount() int
}

// BatchReader is the input of the merge. One implementation drives the iterators of the sources that a node reads
// itself, and one sends a request to each site. The batches must not depend on when the requests are sent.
type BatchReader interface {
	// AddDemand queues a demand for the source at sourceIndex. The demands of a source are served in order.
	AddDemand(sourceIndex int, demand Demand)
	// FlushDemands starts to serve the queued demands. Those of one site go into one request.
	FlushDemands()
	// ReadBatch flushes the demands, and waits for the next batch of the source. It returns nil if every demand is
	// served. A *source.Error is the failure of that source, and any other error is that of the page.
	ReadBatch(sourceIndex int) (*Batch, error)
}

// Start says where an Iterator starts. The zero value is the first row.
type Start struct {
	Continuation Continuation
	// RowCount is about the number of rows that the walk has consumed, or zero if that is unknown. It may size a search
	// or align a request with Contract.Window, and never decides which rows were consumed.
	RowCount int64
	// Spacing is Batch.Spacing as the walk last saw it.
	Spacing float64
	// Bound does not exceed the Match.Key of the next match. It says which rows precede a continuation without a key.
	Bound Key
	// LooksPastUntimedRows reads ahead of a row without a time, to learn whether it ends the stream. See untimed_rows.go.
	LooksPastUntimedRows bool
	// NeedsReversal asks for Batch.Reversed.
	NeedsReversal bool
}

// RaiseBound moves Bound past batch.
func (s *Start) RaiseBound(batch *Batch) {
	s.Bound = maxKey(s.Bound, batch.LowerBound)
	if count := len(batch.Matches); count > 0 {
		s.Bound = maxKey(s.Bound, batch.Matches[count-1].Key)
	}
}

// Demand says how far a stream is read. Its counts start at the Start of the Iterator. It has no time limit, so a
// gateway ends a scan at the same row as a node.
type Demand struct {
	// MinRowCount rows are scanned in any case.
	MinRowCount int64
	// MinMatchCount extends the scan up to MaxRowCount rows while fewer rows than this have matched.
	MinMatchCount, MaxRowCount int64
	// ExtensionEnd, if it has a value, ends that extension once a row has a greater key.
	ExtensionEnd Key
	// Horizon, if it has a value, ends the scan once a row has a greater key, whatever the counts say.
	Horizon Key
	// ExpectedRowCount is the number of rows that the merge will probably consume. An iterator whose source has one
	// cursor for each reply obtains a hint near that row.
	ExpectedRowCount int64
	// IsEndUnlikely defers a read that only the end of the stream needs, which then takes a further round trip.
	IsEndUnlikely bool
	// Goal and PageLimit concern only a gateway. No Iterator reads them.
	Goal      Goal
	PageLimit PageLimit
}

// PageLimit lets a gateway withhold the content of the matches that the page cannot reach. The zero value withholds none.
type PageLimit struct {
	// MatchCount is the size of the page.
	MatchCount int
	// Horizon, if it has a value, is a key up to which the page is full unless rows were deleted.
	Horizon Key
	// In the interleave, TurnRank is 1 more than the number of sources whose turns come first. If the stream is unfiltered,
	// its next turn takes FirstTurnRows rows and each later one TurnRows. Both are zero if the turns depend on more.
	TurnRank, FirstTurnRows, TurnRows int
}

// Goal lets the streams of one site read beyond their demands, until they hold MatchCount matches together.
type Goal struct {
	MatchCount int64
	// MaxRowCount bounds the rows that they scan together.
	MaxRowCount int64
	// IsByKey counts only the matches that no unread row of those streams can precede. No row after Horizon is then needed.
	IsByKey bool
	Horizon Key
}

// Progress is how far an iterator has come since its Start.
type Progress struct {
	RowCount, MatchCount int64
	LowerBound           Key
	HasEnded             bool
}

// AddBatch moves p past batch.
func (p *Progress) AddBatch(batch *Batch) {
	p.RowCount += int64(batch.RowCount)
	p.MatchCount += int64(len(batch.Matches))
	p.LowerBound, p.HasEnded = batch.LowerBound, batch.IsLast
}

// MeetsGoal reports whether goal needs no further row of the stream, whatever the other streams hold.
func (p *Progress) MeetsGoal(goal *Goal) bool {
	return p.MatchCount >= goal.MatchCount || goal.IsByKey && p.LowerBound.Compare(goal.Horizon) > 0
}

// CountMissingRows returns the number of further rows that demand asks for.
func (p *Progress) CountMissingRows(demand *Demand) int64 {
	switch {
	case p.HasEnded, demand.Horizon.HasValue() && p.LowerBound.Compare(demand.Horizon) > 0:
		return 0
	case p.RowCount < demand.MinRowCount:
		return demand.MinRowCount - p.RowCount
	case demand.ExtensionEnd.HasValue() && p.LowerBound.Compare(demand.ExtensionEnd) > 0:
	case p.MatchCount < demand.MinMatchCount:
		return max(demand.MaxRowCount-p.RowCount, 0)
	}
	return 0
}
