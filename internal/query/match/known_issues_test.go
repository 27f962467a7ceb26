package match

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
)

func TestEscapeAndTaggedAddressInAColumnArePossibleMatches(t *testing.T) {
	knownbug.Run(t, `(?s)zebra misses.*dana@north.example misses`, func(t *testing.T) {
		for _, scenario := range [][3]string{{"zebra", "text", "ze%62ra"}, {"to:dana@north.example", "to", "dana+legal@north.example"}} {
			filter := bindToPartySchema(t, query.LatestGrammar, scenario[0])
			assert.Equal(t, truthUnknown, evaluateValue(t, filter, scenario[1], scenario[2]), "%s misses %s", scenario[0], scenario[2])
		}
	})
}

func TestTextThatMayBeAnOperatorOrAListNumberMatchesInBothReadings(t *testing.T) {
	knownbug.Run(t, `(?s)transf!" misses.*5 agent misses.*a. wire misses`, func(t *testing.T) {
		for _, text := range []string{`"wire transf!"`, "wire w/ 5 agent", "a. wire"} {
			filter := bindToPartySchema(t, query.LatestGrammar, text)
			assert.NotEqual(t, truthFalse, evaluateValue(t, filter, "text", "the wire transfer to the agent"), "%s misses the text", text)
		}
	})
}
