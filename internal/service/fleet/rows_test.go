package fleet

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/source"
)

func TestReplacedMemberDoesNotCrossTheHop(t *testing.T) {
	var row source.Row
	_, err := row.Parse([]byte(`{"id":"1","country":"fr","text":"invoice"}`))
	require.NoError(t, err)
	row.SetMember([]byte("country"), []byte(`"de"`))
	var fields string
	require.NoError(t, newRowDecoder(nil).yieldRows(new(rowEncoder).appendRow(nil, &row), func(decoded *source.Row) error {
		fields = string(decoded.AppendFields(nil))
		return nil
	}))
	assert.Equal(t, string(row.AppendFields(nil)), fields)
	assert.NotContains(t, fields, "fr")
}
