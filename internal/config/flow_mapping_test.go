package config

import (
	"reflect"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestCommaInsideBracesDropsNoValue(t *testing.T) {
	for _, mapping := range []string{
		"{a: b@x.example, secret@x.example}", "{a: b,secret, c: d}", "{c: é, a: 10:00,11:00}", "{a: b, secret, secret}", "{a: b,\n  secret\n  }",
		"{a: b, ${HOME}}", `{a: "b", "secret"}`, "{a: https://b.example, https://secret.example}",
	} {
		_, err := parseDocument("f.yaml", []byte("query: "+mapping))
		require.ErrorContains(t, err, `query: a comma ends the value of "a" inside braces`, mapping)
		assert.NotContains(t, err.Error(), "secret")
	}
	for _, mapping := range []string{"{a: b, status:open}", "{status:open}"} {
		root, err := parseDocument("f.yaml", []byte(mapping))
		require.NoError(t, err)
		require.ErrorContains(t, root.decode(reflect.ValueOf(new(map[string]string)).Elem()), `a space must follow the colon after "status"`)
	}
	for _, mapping := range []string{`{a: "b, c"}`, "{a: b, c: }", "{a: é, c: , d: null,}", `{a: b, "c":}`, "{a: b,\r\n  c:\r\n  }", "{limit}", "\n  a: b, c\n  d:"} {
		_, err := parseDocument("f.yaml", []byte("query: "+mapping))
		assert.NoError(t, err, mapping)
	}
}
