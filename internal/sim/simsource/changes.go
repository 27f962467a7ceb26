package simsource

import (
	"errors"
	"slices"
	"sync"

	"github.com/fedsearch/fedsearch/internal/sim/live"
)

// changeLog holds the present rows of a generated source, and the changes that wait for a request.
type changeLog struct {
	mutex sync.Mutex
	// present is nil for a source that serves a file.
	present *live.State
	pending []pendingState
}

// pendingState becomes the present state after requestCount more searches.
type pendingState struct {
	state        *live.State
	requestCount int
}

// ApplyChanges applies changes in order, or none of them.
func (s *Server) ApplyChanges(changes ...live.Change) (err error) {
	log := &s.changes
	log.mutex.Lock()
	defer log.mutex.Unlock()
	state, pending := log.present, log.pending
	if state == nil {
		return errors.New("a source with records_file cannot change")
	}
	if len(pending) > 0 {
		state = pending[len(pending)-1].state
	}
	for _, change := range changes {
		state, err = state.Apply(change)
		if err != nil {
			return err
		}
		pending = append(pending, pendingState{state, change.AfterRequests})
	}
	log.pending = pending
	return nil
}

// getState returns the state that a request reads, and with isSearch counts that request.
func (c *changeLog) getState(isSearch bool) *live.State {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for len(c.pending) > 0 && c.pending[0].requestCount == 0 {
		c.present = c.pending[0].state
		c.pending = c.pending[1:]
	}
	if len(c.pending) > 0 && isSearch {
		c.pending[0].requestCount--
	}
	return c.present
}

// listPresentOrdinals returns the ordinals of the rows that state holds, in ascending order.
func (s *stream) listPresentOrdinals(state *live.State) (ordinals []live.Segment) {
	if state == nil {
		return []live.Segment{{End: s.rowCount}}
	}
	runStart := 0
	for _, current := range s.runs {
		for _, segment := range state.Segments {
			present := current.clip(indexRange{segment.Start, segment.End})
			start := runStart + present.firstRank - current.firstRank
			if s.isReversed {
				start = s.rowCount - start - present.rowCount
			}
			if present.rowCount > 0 {
				ordinals = append(ordinals, live.Segment{Start: start, End: start + present.rowCount, IDShift: segment.IDShift})
			}
		}
		runStart += current.rowCount
	}
	if s.isReversed {
		slices.Reverse(ordinals)
	}
	return ordinals
}
