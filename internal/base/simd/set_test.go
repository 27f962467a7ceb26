package simd

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFindMemberFindsTheFirstMemberOrUnicodeEscape(t *testing.T) {
	const members = "<&~\x00\x7f"
	random, set := rand.New(rand.NewPCG(1, 2)), NewSet(members)
	for range 3000 {
		data := generateBytes(random, random.IntN(300))
		start := random.IntN(len(data) + 1)
		expected := start
		for expected < len(data) && strings.IndexByte(members, data[expected]) < 0 && !strings.HasPrefix(string(data[expected:]), `\u`) {
			expected++
		}
		require.Equal(t, expected, FindMember(data, start, set), "%q from %d", data, start)
		require.Equal(t, expected, findMemberPortable(data, start, set), "%q from %d", data, start)
	}
}
