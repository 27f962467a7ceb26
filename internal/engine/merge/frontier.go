package merge

import (
	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
)

// In a time order, a source that can seek needs no continuation unless it is inside a run of ties: any key after its
// last delivered row and up to its Bound resumes it. If its head follows the watermark, that key derives from the
// watermark, which is then the frontier of the walk. A token that cannot hold every continuation keeps only a coarse
// Bound for such a source.

// Frontier derives the keys at which the sources of a state can start.
type Frontier struct {
	state *State
	order api.Order
	// keyAfter follows the key of the watermark if hasKeyAfter.
	keyAfter    iterator.Key
	hasKeyAfter bool
}

// NewFrontier returns the frontier of state, which belongs to a time order.
func NewFrontier(state *State, order api.Order) *Frontier {
	f := &Frontier{state: state, order: order}
	f.keyAfter, f.hasKeyAfter = iterator.GetKeyAfter(state.Watermark.Key, order == api.OrderNewest)
	return f
}

// GetKey returns the least key at which the rows of the source at index follow the watermark, if there is one.
func (f *Frontier) GetKey(index int) (_ iterator.Key, exists bool) {
	if getSourceRank(f.order, index, len(f.state.Sources)) > f.state.Watermark.SourceRank {
		return f.state.Watermark.Key, true
	}
	return f.keyAfter, f.hasKeyAfter
}

// IsAhead reports whether GetKey resumes the source at index. Otherwise the source has failed, was restarted, or may
// have further rows that tie with the watermark.
func (f *Frontier) IsAhead(index int) bool {
	key, exists := f.GetKey(index)
	return exists && f.state.Sources[index].Bound.Compare(key) >= 0
}

// GetMinKey returns the least key that resumes the source at index, which is not ahead. Every key up to its Bound does
// so too. It reports false if only its continuation does.
func (f *Frontier) GetMinKey(index int) (key iterator.Key, exists bool) {
	switch current := &f.state.Sources[index]; {
	case current.HasSeekKey:
		key, exists = current.SeekKey, true
	case current.Continuation.Position == "", current.MayRescan: // No delivered row has that key.
		return current.Continuation.Key, true
	case current.Continuation.GetKind() == iterator.KindKeyed:
		key, exists = iterator.GetKeyAfter(current.Continuation.Key, f.order == api.OrderNewest)
	}
	return key, exists && key.Compare(f.state.Sources[index].Bound) <= 0
}

// StoreSeekKey makes MayRescan, which a token holds, say that the key of the continuation resumes a scan too.
func (s *SourceState) StoreSeekKey() {
	s.MayRescan = s.MayRescan || s.HasSeekKey && s.Continuation.Position != "" && s.SeekKey.Compare(s.Continuation.Key) <= 0
}

// StartAtFrontier sets the position of s, which a token has reduced to key and to its Bound. A filtered source starts
// at that bound, so that its scan advances. Any other also finds the rows that have arrived before it.
func (s *SourceState) StartAtFrontier(key iterator.Key, planned *Source) {
	if s.Bound.Compare(key) < 0 {
		s.Bound = key
	}
	s.Continuation, s.SeekKey, s.HasSeekKey = iterator.Continuation{Key: key}, key, true
	if planned.IsFiltered {
		s.Continuation.Key, s.MayRescan = s.Bound, s.Bound != iterator.FirstKey
	}
}
