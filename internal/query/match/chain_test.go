package match

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/query"
)

// hasChain reports whether words has links in their order from start on, with at most distance words before each but the first.
func hasChain(words, links []string, start, distance int, isFirst bool) bool {
	if len(links) == 0 {
		return true
	}
	for index := start; index < len(words) && (isFirst || index-start <= distance); index++ {
		if words[index] == links[0] && hasChain(words, links[1:], index+1, distance, false) {
			return true
		}
	}
	return false
}

func formatChain(random *rand.Rand, links []string, distance int) string {
	if len(links) == 1 {
		return links[0]
	}
	middle := 1 + random.IntN(len(links)-1)
	return fmt.Sprintf("((%s PRE/%d %s) OR absent)", formatChain(random, links[:middle], distance), distance, formatChain(random, links[middle:], distance))
}

func TestChainOfPreKeepsItsOrderInAnyGrouping(t *testing.T) {
	random := rand.New(rand.NewPCG(11, 1))
	listWords := func(count int) []string {
		words := make([]string, count)
		for index := range words {
			words[index] = []string{"ant", "bee", "cow"}[random.IntN(3)]
		}
		return words
	}
	for range 1000 {
		words, links, distance := listWords(3+random.IntN(8)), listWords(3+random.IntN(2)), random.IntN(3)
		text, value := "text:"+formatChain(random, links, distance), strings.Join(words, " ")
		expected := hasChain(words, links, 0, distance, true)
		require.Equal(t, toTruthValue(expected), evaluateValue(t, bindToPartySchema(t, query.Grammar7, text), "text", value), "%s on %s", text, value)

		// The words of a comment are a further reading, which the lattice searches.
		parsed, err := query.Parse(text)
		require.NoError(t, err)
		filter := parsed.Bind(query.Schema{{Name: "text", Type: query.Text, Traits: query.TraitMarkup}})
		require.Equal(t, toPossibility(expected), evaluateValue(t, filter, "text", "<p>x</p><!-- "+value+" -->"), "%s on %s", text, value)
	}
}

func TestEveryOperandOfAChainMayBeNearAnotherTerm(t *testing.T) {
	filter := bindToPartySchema(t, query.Grammar7, "text:((ant PRE/2 bee PRE/2 cow) NEAR/0 fox)")
	for value, isMatch := range map[string]bool{
		"fox ant x bee x cow": true, "ant x bee fox x cow": true, "ant x bee x cow fox": true, "ant bee cow x x ant bee fox": false,
	} {
		require.Equal(t, toTruthValue(isMatch), evaluateValue(t, filter, "text", value), value)
	}
}
