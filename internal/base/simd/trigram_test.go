package simd

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFindTrigramFindsTheFirstCandidate(t *testing.T) {
	members := [3]string{" \x00a", "z\x7f", "e "}
	var trigrams Trigrams
	for offset, values := range members {
		for _, value := range []byte(values) {
			trigrams.Add(offset, value)
		}
	}
	random := rand.New(rand.NewPCG(1, 2))
	for range 3000 {
		alphabet := strings.Repeat(" az\x00\x7febjJ*:", 20) + "\x80\xfa"
		data := make([]byte, random.IntN(200))
		for index := range data {
			data[index] = alphabet[random.IntN(len(alphabet))]
		}
		start := random.IntN(len(data) + 1)
		expected := start
		isAllowed := func(offset int) bool {
			return data[expected+offset] >= 0x80 || strings.IndexByte(members[offset], data[expected+offset]) >= 0
		}
		for expected+2 < len(data) && data[expected+1] < 0x80 && (!isAllowed(0) || !isAllowed(1) || !isAllowed(2)) {
			expected++
		}
		require.Equal(t, expected, FindTrigram(data, start, &trigrams), "%q from %d", data, start)
		require.Equal(t, expected, findTrigramPortable(data, start, &trigrams), "%q from %d", data, start)
	}
}
