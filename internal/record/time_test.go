package record

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEveryDateEqualsThatOfPackageTime(t *testing.T) {
	for _, year := range []int{0, 1, 4, 100, 400, 1600, 1900, 1969, 1970, 2000, 2023, 2024, 2100, 9996, 9999} {
		for month := range 14 {
			for day := range 33 {
				text := fmt.Sprintf("%04d-%02d-%02d", year, month, day)
				expected, err := time.Parse(time.DateOnly, text)
				actual, isValid := ParseRFC3339([]byte(text))
				require.Equal(t, err == nil, isValid, text)
				require.True(t, expected.Equal(actual), text)
			}
		}
	}
}
