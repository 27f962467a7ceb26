package match

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
)

func TestColumnInLowerCaseAfterAFieldMatchesEachOfItsValues(t *testing.T) {
	knownbug.Run(t, `"from:alice.*misses bob`, func(t *testing.T) {
		for _, text := range []string{"from:(alice\nbob\ncarol)", "from:alice\nbob\ncarol"} {
			parsed, err := query.Parse(text)
			require.NoError(t, err)
			require.NotEqual(t, truthFalse, evaluateValue(t, parsed.Bind(partySchema), "from", "bob"), "%q misses bob", text)
		}
	})
}

func TestWildcardInsideQuotesMatchesAKeyword(t *testing.T) {
	knownbug.Run(t, "the quoted wildcard misses the field reference", func(t *testing.T) {
		for _, field := range []string{"text", "reference"} {
			filter := bindToPartySchema(t, query.LatestGrammar, field+`:"Deleted It*"`)
			require.NotEqual(t, truthFalse, evaluateValue(t, filter, field, "Deleted Items"), "the quoted wildcard misses the field %s", field)
		}
	})
}
