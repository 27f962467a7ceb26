package query

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
)

func TestCapitalizedTermBeforeANameOfOneWordIsKeptOrRefused(t *testing.T) {
	knownbug.Run(t, `does not contain "Kickback"`, func(t *testing.T) {
		if parsed, err := Parse("Kickback Dana <dana@x.example>"); err == nil {
			assert.Contains(t, parsed.GetText(), "Kickback")
		}
	})
}
