package scan

import (
	"context"

	"github.com/fedsearch/fedsearch/internal/engine/position"
)

// The rows of a source without any time end the order "newest". Its first row with a time can show that it sorts them first, which
// is before the position that a turn has given it. The walk still delivers them at its end.

// learnMovedTail is learnSharedLead for a forward stream that HadNoTime. A previous page may have held the rows, so it has them marked.
func (s *Stream) learnMovedTail(ctx context.Context) error {
	isMoved, err := s.probeMovedTail(ctx)
	if err != nil {
		return err
	}
	s.needsLeadProbe = false
	if isMoved {
		s.hasSharedLead.Store(true)
		s.position.Inference.HasConsumedRows, s.position.Inference.MarksRows = true, true
	}
	return nil
}

// probeMovedTail reports whether the rows without a time precede the position and a row with a time, and no others end the stream.
func (s *Stream) probeMovedTail(ctx context.Context) (bool, error) {
	if s.position.Key == position.FirstKey {
		return false, nil
	}
	if hasTime, hasRows, err := s.readTimes(ctx, request{}, 1); hasTime || !hasRows {
		return false, err
	}
	if hasTime, _, err := s.readTimes(ctx, request{isReversed: true}, 1); hasTime || err != nil {
		return hasTime, err
	}
	if hasTime, err := s.probeTimeByRange(ctx); !hasTime {
		return false, err
	}
	return s.probeSharedLead(ctx)
}
