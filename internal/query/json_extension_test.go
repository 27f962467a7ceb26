package query

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var gatewaySchema = Schema{
	{Name: "from", Type: Keyword, Pushdown: PushdownInexact, Traits: TraitWordSearch},
	{Name: "from_name", Type: Text, Pushdown: PushdownInexact},
	{Name: "text", Type: Text},
	{Name: "to", Type: Keyword},
	{Name: UnsearchablePartsField, Type: Text},
}

func TestGatewayDecodesEveryBoundFilterUnchanged(t *testing.T) {
	for _, text := range []string{
		"~zürich", "*back", `(a OR b*) NEAR/3 "c d" PRE/2 e?f`, "participants:@example.com", `from:"Dana Weiss"`, `"Dana Weiss"`, "from:da*na",
		"id:A1", "id:a*", "NOT unsearchable:true", "to:~josé*", `"<a>&b"*`,
	} {
		parsed, err := Parse(text)
		require.NoError(t, err)
		bound := parsed.Bind(gatewaySchema)
		decoded, err := DecodeGatewayFilter(bound.AppendJSON(nil), gatewaySchema)
		require.NoError(t, err, text)
		assert.Equal(t, bound, decoded, text)
	}
}

func TestMalformedExtensionIsRefused(t *testing.T) {
	const valid = `{"field":"text","op":"match","value":"a","extension":{"type":"text"}}`
	_, err := DecodeFilter([]byte(valid), gatewaySchema)
	require.Error(t, err, "the native protocol has no extension")
	for _, extension := range []string{
		`"type":"text"`, `"type":"number","pattern":{"kind":"term"}`, `"type":"text","pattern":{"kind":"regex"}`,
		`"type":"text","pattern":{"kind":"near","operands":[{"kind":"term"}]}`, `"type":"text","pattern":{"kind":"term","distance":-1}`,
		`"type":"text","pattern":{"kind":"term"},"superset":` + valid, `"type":"text","pattern":{"kind":"term"},"superset":{"or":[]}`,
	} {
		_, err := DecodeGatewayFilter([]byte(`{"field":"text","op":"pattern","value":"","extension":{`+extension+`}}`), gatewaySchema)
		assert.ErrorContains(t, err, "extension is invalid", extension)
	}
}
