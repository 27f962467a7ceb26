package position

import "time"

// The times that RFC 3339 can express.
var (
	minTime = time.Date(0, time.January, 1, 0, 0, 0, 0, time.UTC)
	maxTime = time.Date(9999, time.December, 31, 23, 59, 59, 999_999_999, time.UTC)
)

// Reverse returns the key of the same rows in the opposite order.
func (k Key) Reverse() Key {
	switch k {
	case FirstKey:
		return LastKey
	case LastKey:
		return FirstKey
	}
	return k.negateIf(true)
}

// getTimeKeyRange returns the least and the greatest key of a time.
func getTimeKeyRange(isDescending bool) (first, last Key) {
	if isDescending {
		return NewTimeKey(maxTime, true), NewTimeKey(minTime, true)
	}
	return NewTimeKey(minTime, false), NewTimeKey(maxTime, false)
}

// StartAt returns the position of a seekable stream of times before the rows with key. The rows without a time are
// reached through an empty range, so that the stream learns whether they end it.
func StartAt(key Key, isDescending bool) Position {
	if last := ClampTimeKey(key, isDescending); key != last {
		key = last.GetSuccessor()
	}
	return Position{Proof: Proof{Key: key}, Hint: Hint{Origin: key}}
}

// ClampTimeKey returns key, or the greatest key of a time if that is less.
func ClampTimeKey(key Key, isDescending bool) Key {
	if _, last := getTimeKeyRange(isDescending); key.Compare(last) > 0 {
		return last
	}
	return key
}

// StartAfter is StartAt for the position after those rows.
func StartAfter(key Key, isDescending bool) Position {
	switch first, _ := getTimeKeyRange(isDescending); {
	case key == LastKey:
		return Position{AtEnd: true}
	case key.Compare(first) < 0:
		return StartAt(first, isDescending)
	}
	return StartAt(key.GetSuccessor(), isDescending)
}
