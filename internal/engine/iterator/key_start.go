package iterator

// A token may reduce the position of a stream without null_keys to a key that lies between its last consumed row and its next match.
// That key does not locate the gap: the rows without a key between the last row with a smaller key and the first other one.

// GapState says what a position that is only a key assumes about the rows in its gap.
type GapState uint8

// The states. Tokens store these values.
const (
	// GapPassed skips those rows. An unread one is lost if deletions have moved it into the gap.
	GapPassed GapState = iota
	// GapUnread delivers them with a mark. The gap was empty, so only a change has moved them there.
	GapUnread
)

// unreadGapRepeats identifies a position with GapUnread. A restart of the ties always sets a further field.
var unreadGapRepeats = tieRepeats{restartCount: 1}

// NewKeyStart returns the position before the rows with key, whose gap has state.
func NewKeyStart(key Key, state GapState) Continuation {
	position := keyedPosition{key: key}
	if state == GapUnread {
		position.repeats = unreadGapRepeats
	}
	return Continuation{Key: key, Position: position.encode()}
}

// GetGapState returns the state of a start at key that replaces c, and reports whether c is itself a result of NewKeyStart.
// No row from key on may have been delivered.
func (c Continuation) GetGapState(key Key) (_ GapState, isKeyStart bool) {
	_, c, _ = c.Unwrap()
	for _, state := range []GapState{GapPassed, GapUnread} {
		if c.Key != FirstKey && c.Position == NewKeyStart(c.Key, state).Position {
			return state, true
		}
	}
	mixed, inner, _ := splitMixedPosition(c)
	position, err := decodeKeyedPosition(&inner)
	// A restart resets trailCount, and GapUnread has counted no row before its own.
	mayEndWithoutKey := mixed.trailCount > 0 || mixed.marksUnkeyed || position.marksNullRows || position.tieCount == 0 ||
		mixed.hasUnkeyedTies && position.repeats.restartCount > 0
	if err != nil || mayEndWithoutKey || !c.Key.HasValue() || c.Key.Compare(key) >= 0 {
		return GapPassed, false
	}
	return GapUnread, false
}
