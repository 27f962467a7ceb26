package iterator

import (
	"math/big"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// generateTime draws from few values at each scale, so that many pairs are equal or differ only in nanoseconds.
func generateTime(random *rand.Rand) time.Time {
	bases := []time.Time{minTime, time.Unix(-1, 0), time.Unix(0, 0), time.Unix(1_700_000_000, 0), maxTime.Add(-time.Second)}
	offsets := []time.Duration{0, 1, 999, time.Microsecond, time.Microsecond + 1, time.Millisecond, time.Second - 1, time.Second}
	return bases[random.IntN(len(bases))].Add(offsets[random.IntN(len(offsets))]).UTC()
}

// Compare agrees with the total order of the times, so it is one too.
func TestTimeKeysKeepTheOrderOfTimes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 5000 {
		left, right := generateTime(random), generateTime(random)
		require.Equal(t, left.Compare(right), NewTimeKey(left, false).Compare(NewTimeKey(right, false)), "%s, %s", left, right)
		require.Equal(t, right.Compare(left), NewTimeKey(left, true).Compare(NewTimeKey(right, true)), "%s, %s descending", left, right)
		for _, isDescending := range []bool{false, true} {
			key := NewTimeKey(left, isDescending)
			require.Equal(t, [2]int{1, -1}, [2]int{key.Compare(FirstKey), key.Compare(LastKey)}, left)
			require.Equal(t, NewTimeKey(left, !isDescending), key.Reverse(), left)
			decoded, hasTime := key.GetTime(isDescending)
			require.True(t, hasTime, left)
			require.Equal(t, left, decoded)
		}
	}
}

func TestNumberKeysKeepTheOrderOfNumbers(t *testing.T) {
	// The literals ascend by 0.001 or more from each group to the next.
	groups := [][]string{
		{"-1e30", "-9223372036854775808"}, {"-9007199254740993"}, {"-9007199254740992"}, {"-1.5", "-15e-1"}, {"-1", "-1.000"}, {"-0.001"},
		{"0", "-0.0", "1e-999999999"}, {"0.001"}, {"0.999"}, {"1"}, {"100", "1e2"}, {"9007199254740992.5"}, {"9007199254740993"},
		{"9223372036854775807", "1e30"},
	}
	for _, isDescending := range []bool{false, true} {
		previous, direction := FirstKey, 1
		if isDescending {
			previous, direction = LastKey, -1
		}
		for _, group := range groups {
			first, _ := ParseNumberKey(group[0], isDescending)
			assert.Equal(t, direction, first.Compare(previous), "%s, isDescending %t", group[0], isDescending)
			for _, literal := range group {
				key, isNumber := ParseNumberKey(literal, isDescending)
				assert.True(t, isNumber && key.HasValue(), literal)
				assert.Equal(t, first, key, literal)
			}
			previous = first
		}
	}
}

// A range from the formatted number must include the row, or a resumed stream would skip it.
func TestFormattedKeyDoesNotPassItsNumber(t *testing.T) {
	for _, literal := range []string{"-2.0005", "-0.0001", "0", "0.0001", "1.2345", "7", "9007199254740993.9999"} {
		number, _ := new(big.Rat).SetString(literal)
		for _, isDescending := range []bool{false, true} {
			key, _ := ParseNumberKey(literal, isDescending)
			formatted, hasNumber := key.FormatNumber(isDescending)
			require.True(t, hasNumber, literal)
			bound, _ := new(big.Rat).SetString(formatted)
			distance, _ := bound.Sub(number, bound).Float64()
			if isDescending {
				distance = -distance
			}
			assert.True(t, distance >= 0 && distance < 0.001, "%s is formatted as %s, isDescending %t", literal, formatted, isDescending)
		}
	}
}

func TestParseNumberKeyRejectsOtherText(t *testing.T) {
	for _, literal := range []string{"", "NaN", "null", `"1"`, "1,5"} {
		_, isNumber := ParseNumberKey(literal, false)
		assert.False(t, isNumber, literal)
	}
}
