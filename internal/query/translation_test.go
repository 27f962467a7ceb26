package query

import (
	"os"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestTranslationTablesHoldValidQueries(t *testing.T) {
	page, err := os.ReadFile("../../docs/reference/query-translation.md")
	require.NoError(t, err)
	schema := Schema{
		{Name: "amount", Type: Number}, {Name: "attachments", Type: Text}, {Name: "extension", Type: Keyword}, {Name: "from", Type: Keyword},
		{Name: "subject", Type: Text}, {Name: "text", Type: Text}, {Name: "time", Type: Time},
	}
	// These are valid in both languages, with the difference that their notes state.
	acceptedQueries := []string{"wire transfer", "#smith", "participants:north.example", "from:a@x.example from:b@x.example"}
	rows := regexp.MustCompile("(?m)^\\| `(.*?)` \\| `(.*?)` \\|").FindAllStringSubmatch(string(page), -1)
	require.Greater(t, len(rows), 30)
	for _, row := range rows {
		foreign, own := row[1], row[2]
		_, err := resolveQuery(own, schema)
		require.NoError(t, err, own)
		if foreign != own && !slices.Contains(acceptedQueries, foreign) {
			_, err := resolveQuery(foreign, schema)
			assert.Error(t, err, foreign)
		}
	}
}
