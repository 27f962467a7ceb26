package match

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
)

func TestEscapeInAColumnIsAPossibleMatch(t *testing.T) {
	knownbug.Run(t, `zebra misses`, func(t *testing.T) {
		filter := bindToPartySchema(t, query.LatestGrammar, "zebra")
		assert.Equal(t, truthUnknown, evaluateValue(t, filter, "text", "ze%62ra"), "zebra misses the text")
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
