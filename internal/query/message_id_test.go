package query

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestOnlyGrammar4AddsBracketsToAMessageID(t *testing.T) {
	const text = "message_id:a@b.example"
	schema := Schema{{Name: "message_id", Type: Keyword}}
	current, err := Parse(text)
	require.NoError(t, err)
	assert.Equal(t, Grammar4, current.grammar)
	assert.Contains(t, current.Bind(schema).String(), "<a@b.example>")
	stored, err := Grammar3.Parse(text)
	require.NoError(t, err)
	assert.Equal(t, KindPredicate, stored.Bind(schema).Kind)
}
