package position

import "math/bits"

const (
	stallHashWidth = 40
	stallHashMask  = 1<<stallHashWidth - 1
	// MaxStallLength bounds the replies without progress, since a source that mints a new cursor for each empty
	// reply cannot otherwise be told from one that never ends.
	MaxStallLength = 1 << 20
)

// Stall finds a cycle, with Brent's algorithm, in the replies since the last new row that were empty, led back or were passed.
type Stall struct {
	Length int64
	// Hash identifies the last reply at which Length was a power of two.
	Hash uint64
}

// HasHash reports whether AddReply would report a cycle for hash.
func (s *Stall) HasHash(hash uint64) bool { return s.Length > 0 && hash&stallHashMask == s.Hash }

// AddReply records a reply, and reports whether it shows a cycle.
func (s *Stall) AddReply(hash uint64) (isRepeat bool) {
	isRepeat = s.HasHash(hash)
	s.Length++
	if s.Length&(s.Length-1) == 0 {
		s.Hash = hash & stallHashMask
	}
	return isRepeat
}

// GetCycleLength returns the number of replies in the cycle that the last call of AddReply has reported.
func (s *Stall) GetCycleLength() int64 { return s.Length - 1<<(bits.Len64(uint64(s.Length-1))-1) }
