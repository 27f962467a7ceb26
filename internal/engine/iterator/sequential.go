package iterator

// SequentialIterator reads a stream by its cursors alone: one without any order, one that ids order, or one with a key
// whose source does not declare where its rows without that key sort.
type SequentialIterator struct {
	reader   *cursorReader
	progress Progress
	// needsReversal is true until a batch has had Reversed. A walk may have turned around while the source had ranges.
	needsReversal bool
}

// NewSequentialIterator returns the iterator that continues the stream of contract from start.
func NewSequentialIterator(contract *Contract, start Start) (*SequentialIterator, error) {
	var position proof
	var err error
	if contract.HasKey {
		position, err = decodeMixedProof(contract, start.Continuation)
	} else {
		position, err = decodeAnchorProof(contract, start.Continuation)
	}
	if err != nil {
		return nil, err
	}
	hint := decodeHint(contract, position, start)
	if hint.from != (selection{}) { // The source has lost its ranges.
		position.resetSearch()
		hint = getDefaultHint(position, start.RowCount)
	}
	reader := newCursorReader(contract, position, hint, start.RowCount)
	reader.lowerBound = start.Continuation.Key
	needsReversal := start.NeedsReversal && contract.HasKey
	return &SequentialIterator{
		reader:        reader,
		progress:      Progress{LowerBound: reader.lowerBound},
		needsReversal: needsReversal,
	}, nil
}

// PlanReads returns further reads only for computable cursors, a second cursor, or the check of a join.
func (s *SequentialIterator) PlanReads(demand Demand) []*Read {
	missingRows := s.progress.CountMissingRows(&demand)
	if contract := s.reader.contract; contract.IsAddressable() { // An address after the end costs a request too.
		maxLimit := s.reader.getMaxLimit()
		missingRows = min(missingRows, maxLimit*int64(countOpeningReads(s.reader.rowCount, maxLimit)))
	}
	consumedRows := demand.ExpectedRowCount - s.progress.RowCount
	return s.reader.planReads(need{missingRows: missingRows, consumedRows: consumedRows, canReadAhead: true, canFallBack: true})
}

func (s *SequentialIterator) AcceptReply(reply *Reply) (*Batch, error) {
	batch, err := s.reader.acceptReply(reply)
	if batch != nil {
		batch.EarlierTieCount, batch.Spacing = UnknownTieCount, 0 // The merge asks only a seekable stream by keys.
		s.progress.AddBatch(batch)
		s.addReversal(batch)
	}
	return batch, err
}

// addReversal sets Reversed of batch, if that has the first match.
func (s *SequentialIterator) addReversal(batch *Batch) {
	resumer, hasProofs := batch.Resumer.(*cursorResumer)
	if !s.needsReversal || !hasProofs || len(batch.Matches) == 0 {
		return
	}
	first := batch.Matches[0].Index
	before := &resumer.getProof(first).(*mixedProof).keyed.keyedPosition
	batch.Reversed, s.needsReversal = reverse(s.reader.contract, before, batch.Rows[first:], batch.IsLast), false
}
