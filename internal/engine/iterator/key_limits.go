package iterator

import "github.com/fedsearch/fedsearch/internal/query"

// A row's time can lie beyond the times that a range may name, and a connector that supplies the sort keys shows all
// such times as the nearest one that RFC 3339 has. It shows a date that does not exist as the last microsecond of the
// day before. This file has the rules for the keys at those limits.

// getRangeStart returns the start of the narrowest range that holds all rows from key on, which has a value. It
// reports false if only the whole stream does.
func (c *Contract) getRangeStart(key Key) (start Key, exists bool) {
	isDescending := c.Ordering.IsDescending
	if c.KeyType != query.Time {
		_, exists = key.FormatNumber(isDescending)
		return key, exists
	}
	first, last := newKeyRange(minPortableTime, maxTime, isDescending)
	if c.Capabilities.SuppliesSortKeys() { // No row lies beyond these.
		first, last = GetLiteralKeyRange(isDescending)
		key = maxKey(key, first)
	}
	if key.Compare(last) > 0 {
		return last, true
	}
	return key, key.Compare(first) >= 0
}

// hasLiteral reports whether a range can start or end exactly at key.
func (c *Contract) hasLiteral(key Key) bool {
	start, exists := c.getRangeStart(key)
	return key.HasValue() && exists && start == key
}

// mayBeClamped reports whether rows that the source sorts by different times can have key. Their ids then have no order.
func (c *Contract) mayBeClamped(key Key) bool {
	if c.KeyType != query.Time || !key.HasValue() || !c.Capabilities.SuppliesSortKeys() {
		return false
	}
	first, last := newKeyRange(minPortableTime, minUpperLimitTime, c.Ordering.IsDescending)
	return key.Compare(first) <= 0 || key.Compare(last) >= 0 || key.endsDay(c.Ordering.IsDescending)
}
