package query

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
)

func TestCustodianBeforeTwoPlainLinesKeepsItsMeaning(t *testing.T) {
	knownbug.Run(t, "are separate terms that must both hold", func(t *testing.T) {
		const text = "custodian:dana\nkickback\nbribe"
		earlier, err := Grammar6.Parse(text)
		require.NoError(t, err)
		parsed, err := resolveQuery(text, mailSchema)
		require.NoError(t, err)
		assert.Equal(t, earlier.Bind(mailSchema).String(), parsed.Bind(mailSchema).String())
	})
}
