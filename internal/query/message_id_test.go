package query

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestOnlyGrammar4AddsBracketsToAMessageID(t *testing.T) {
	const text = "message_id:a@b.example"
	schema := Schema{{Name: "message_id", Type: Keyword}}
	current, err := Grammar4.Parse(text)
	require.NoError(t, err)
	assert.Contains(t, current.Bind(schema).String(), "<a@b.example>")
	assert.Equal(t, current.Bind(schema), mustParse(t, text).Bind(schema))
	stored, err := Grammar3.Parse(text)
	require.NoError(t, err)
	assert.Equal(t, KindPredicate, stored.Bind(schema).Kind)
}

func TestThreadOfAMessageIDHasANote(t *testing.T) {
	for text, noteCount := range map[string]int{"thread:a@b.example": 1, "thread:(<a@b.example> OR c@d.example)": 1, "thread:18c2f0a9": 0} {
		assert.Len(t, mustParse(t, text).ListNotes(), noteCount, text)
	}
}
