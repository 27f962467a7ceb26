package email

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func checkAddressTokens(t *testing.T, value string) {
	actual, rest := splitAddressTokens(value)
	expected := addressTokenPattern.FindAllString(value, -1)
	require.Empty(t, rest)
	require.True(t, slices.Equal(expected, actual), "tokens of %q: expected %q, got %q", value, expected, actual)
}

func TestAddressTokensAreThoseOfThePattern(t *testing.T) {
	pieces := append(strings.Fields(`" ( ) < > , ; : [ ] \ = =?a?Q?b ?= dana @x.example ü`), " ", "\t", "\n", "\v", "\xff")
	random := rand.New(rand.NewPCG(1, 1))
	for range 20_000 {
		var value strings.Builder
		for range random.IntN(10) {
			value.WriteString(pieces[random.IntN(len(pieces))])
		}
		checkAddressTokens(t, value.String())
	}
}

func FuzzAddressTokens(f *testing.F) {
	f.Add(`"Weiss, Dana" (legal) <dana@[10.0.0.1]>, =?utf-8?Q?J=C3=B6?= <jo@x.example>; group: a@b`)
	f.Fuzz(checkAddressTokens)
}
