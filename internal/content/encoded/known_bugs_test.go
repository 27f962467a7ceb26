package encoded

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
	"github.com/fedsearch/fedsearch/internal/testutil/phrase"
)

func TestWrappedCellOfATableWithoutRulesIsAPossibleMatch(t *testing.T) {
	knownbug.Run(t, "the phrase of the cell is missed", func(t *testing.T) {
		text := NewText("17    the wire      paid\n      transfer\n18    fees          open\n")
		assert.True(t, phrase.IsPossible(text, "wire transfer"), "the phrase of the cell is missed")
	})
}
