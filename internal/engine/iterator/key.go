package iterator

import (
	"cmp"
	"math"
	"math/big"
	"strconv"
	"time"
)

const (
	// keyBias maps the signed values to Key.Major in order.
	keyBias = 1 << 63
	// minorScale is the number of values of Key.Minor.
	minorScale = 1000
	// maxKeyValue bounds the magnitude of a number's key, so that no number takes FirstKey or LastKey.
	maxKeyValue = math.MaxInt64 - 1
)

// Key is a row's time or number, in a form that never decreases along a stream: a descending stream negates it.
// A time counts microseconds and nanoseconds, and a number units and thousandths, rounded down.
type Key struct {
	Major uint64
	Minor uint16
}

// The keys of the rows without a value that lead a stream, and of those that end it.
var (
	FirstKey = Key{}
	LastKey  = Key{Major: math.MaxUint64}
)

// NewKey returns the key of a whole value.
func NewKey(value int64) Key { return Key{Major: uint64(value) ^ keyBias} }

// GetValue is the inverse of NewKey. It rounds down.
func (k Key) GetValue() int64 { return int64(k.Major ^ keyBias) }

// HasValue reports whether k is neither FirstKey nor LastKey.
func (k Key) HasValue() bool { return k != FirstKey && k != LastKey }

// IsValid reports whether Minor is within its range.
func (k Key) IsValid() bool { return k.Minor < minorScale }

// GetSuccessor returns the least key after k, which has a value.
func (k Key) GetSuccessor() Key {
	if k.Minor == minorScale-1 {
		return Key{Major: k.Major + 1}
	}
	return Key{Major: k.Major, Minor: k.Minor + 1}
}

// Compare returns -1, 0 or 1 if k comes before, with or after other.
func (k Key) Compare(other Key) int {
	if k.Major != other.Major {
		return cmp.Compare(k.Major, other.Major)
	}
	return cmp.Compare(k.Minor, other.Minor)
}

func (k Key) negateIf(isNegated bool) Key {
	switch {
	case !isNegated:
		return k
	case k.Minor == 0:
		return NewKey(-k.GetValue())
	}
	return Key{Major: NewKey(-k.GetValue() - 1).Major, Minor: minorScale - k.Minor}
}

// NewTimeKey returns the key of rowTime.
func NewTimeKey(rowTime time.Time, isDescending bool) Key {
	return Key{Major: NewKey(rowTime.UnixMicro()).Major, Minor: uint16(rowTime.Nanosecond() % minorScale)}.negateIf(isDescending)
}

// GetTime is the inverse of NewTimeKey. It reports false if k has no value that RFC 3339 can express in UTC.
func (k Key) GetTime(isDescending bool) (_ time.Time, hasTime bool) {
	ascending := k.negateIf(isDescending)
	keyTime := time.UnixMicro(ascending.GetValue()).Add(time.Duration(ascending.Minor)).UTC()
	return keyTime, k.HasValue() && keyTime.Year() >= 0 && keyTime.Year() <= 9999
}

// endsDay reports whether k, the key of a time, lies in the last microsecond of a day in UTC.
func (k Key) endsDay(isDescending bool) bool {
	return (k.negateIf(isDescending).GetValue()+1)%(24*time.Hour).Microseconds() == 0
}

// ParseNumberKey returns the key of a JSON number literal.
func ParseNumberKey(literal string, isDescending bool) (_ Key, isNumber bool) {
	if value, err := strconv.ParseInt(literal, 10, 64); err == nil {
		return NewKey(min(max(value, -maxKeyValue), maxKeyValue)).negateIf(isDescending), true
	}
	approximate, err := strconv.ParseFloat(literal, 64)
	if err != nil || math.IsNaN(approximate) {
		return Key{}, false
	}
	if math.Abs(approximate) >= maxKeyValue {
		return NewKey(int64(math.Copysign(1, approximate)) * maxKeyValue).negateIf(isDescending), true
	}
	exact := new(big.Rat)
	if approximate != 0 { // An extreme exponent would take SetString a long time.
		exact.SetString(literal)
	}
	if isDescending {
		exact.Neg(exact)
	}
	scale := big.NewInt(minorScale)
	scaled := new(big.Int).Mul(exact.Num(), scale)
	whole, fraction := scaled.Div(scaled, exact.Denom()).DivMod(scaled, scale, new(big.Int))
	return Key{Major: NewKey(whole.Int64()).Major, Minor: uint16(fraction.Int64())}, true
}

// FormatNumber returns the number at which the rows with the key k start. It reports false if there is none.
func (k Key) FormatNumber(isDescending bool) (literal string, hasNumber bool) {
	ascending := k.negateIf(isDescending)
	literal = strconv.FormatInt(ascending.GetValue(), 10)
	if ascending.Minor > 0 {
		sum := new(big.Rat).Add(big.NewRat(ascending.GetValue(), 1), big.NewRat(int64(ascending.Minor), minorScale))
		literal = sum.FloatString(3)
	}
	return literal, k.HasValue() && k.GetValue() > -maxKeyValue
}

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

// The times that RFC 3339 can express in UTC.
var (
	minTime = time.Date(0, time.January, 1, 0, 0, 0, 0, time.UTC)
	maxTime = time.Date(9999, time.December, 31, 23, 59, 59, 999_999_999, time.UTC)
)

var (
	// minPortableTime is the earliest time that the date parsers of common languages accept.
	minPortableTime = time.Date(1, time.January, 1, 0, 0, 0, 0, time.UTC)
	// minUpperLimitTime does not exceed the greatest time that a connector shows, at any precision.
	minUpperLimitTime = maxTime.Truncate(time.Second)
)

// maxZoneOffsetDays exceeds the offset of any readable time, by which its value in UTC can lie beyond those.
const maxZoneOffsetDays = 7

// GetTimeKeyRange returns keys between which lie those of all readable times.
func GetTimeKeyRange(isDescending bool) (first, last Key) {
	return newKeyRange(minTime.AddDate(0, 0, -maxZoneOffsetDays), maxTime.AddDate(0, 0, maxZoneOffsetDays), isDescending)
}

// GetLiteralKeyRange returns the least and the greatest key for which GetTime has a result.
func GetLiteralKeyRange(isDescending bool) (first, last Key) {
	return newKeyRange(minTime, maxTime, isDescending)
}

func newKeyRange(earliest, latest time.Time, isDescending bool) (first, last Key) {
	if isDescending {
		earliest, latest = latest, earliest
	}
	return NewTimeKey(earliest, isDescending), NewTimeKey(latest, isDescending)
}

// GetKeyAfter returns the least key of a time order that follows the rows with key. It reports false if no row can.
func GetKeyAfter(key Key, isDescending bool) (_ Key, exists bool) {
	switch first, last := GetTimeKeyRange(isDescending); {
	case key.Compare(first) < 0:
		return first, true
	case key.Compare(last) >= 0:
		return LastKey, key != LastKey
	}
	return key.GetSuccessor(), true
}

// getEarlyTimeKey returns a key that precedes ordinary times in the order of the stream, and whose year every API
// accepts.
func getEarlyTimeKey(isDescending bool) Key {
	year := 1980
	if isDescending {
		year = 2038
	}
	return NewTimeKey(time.Date(year, time.January, 1, 0, 0, 0, 0, time.UTC), isDescending)
}
