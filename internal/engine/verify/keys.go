package verify

import "github.com/fedsearch/fedsearch/internal/engine/position"

// UnreadableKey stands for a value that cannot be parsed until AssignKeys replaces it.
var UnreadableKey = position.Key{Minor: 1}

// IsReadableValue reports whether key comes from a value that was parsed.
func IsReadableValue(key position.Key) bool { return key.HasValue() && key != UnreadableKey }

// AssignKeys completes the keys of a reply, in which position.FirstKey stands for a missing value. The rows from tailStart on have
// no value and end the stream. Any other row without a readable value ties with the row before it, so that it blocks no other;
// previous is the key of the row before the reply.
//
// It returns the index of the first key that decreases, or -1.
func AssignKeys(rows *position.Rows, previous position.Key, tailStart int) (decreaseIndex int) {
	rows.IsKeyInferred = make([]bool, len(rows.Keys))
	for index, key := range rows.Keys {
		switch {
		case index >= tailStart:
			key = position.LastKey
		case !IsReadableValue(key):
			rows.IsKeyInferred[index] = key == UnreadableKey || previous.HasValue()
			key = previous
		case index > 0 && key.Compare(previous) < 0:
			return index
		}
		rows.Keys[index] = key
		previous = key
	}
	return -1
}

// IsStreamEnd reports whether the stream ends with the open range from origin. A range omits the rows without a key, so
// that needs evidence that none ends the stream.
func IsStreamEnd(proof *position.Proof, origin position.Key) bool {
	return !origin.HasValue() || proof.Tail == position.TailAbsent
}
