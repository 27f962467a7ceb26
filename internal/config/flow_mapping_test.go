package config

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestCommaInsideBracesDropsNoValue(t *testing.T) {
	for _, mapping := range []string{
		"{a: b@x.example, secret@x.example}", "{a: b,secret, c: d}", "{c: é, a: 10:00,11:00}", "{a: b, secret, secret}", "{a: b,\n  secret\n  }",
		"{a: b, ${HOME}}", `{a: "b", "secret"}`, "{a: https://b.example, https://secret.example}",
		`{a: "Re: b", "Re: secret"}`, `{a: 'b', 'it''s: secret'}`, `{a: "b", "label:secret"}`, "{a: b, secret # c: d\n}",
		"{a: b,secret:c}", "{a: Re:,secret:}", "{a: b, secret:, c: d}",
	} {
		_, err := parseDocument("f.yaml", []byte("query: "+mapping))
		require.ErrorContains(t, err, `query: a comma ends the value of "a" inside braces`, mapping)
		assert.NotContains(t, err.Error(), "secret")
	}
	for _, mapping := range []string{"{a: b, status:open}", "{status:open}"} {
		_, err := parseDocument("f.yaml", []byte(mapping))
		require.ErrorContains(t, err, `a space must follow the colon after "status"`)
	}
	for _, mapping := range []string{`{a: "b, c"}`, "{a: b, c: }", "{a: é, c: , d: null,}", `{a: b, "c":}`, "{a: b,\r\n  c:\r\n  }", "{limit}", `{a: b, "c #": }`, "{a: b, c: # d\n}", "\n  a: b, c\n  d:"} {
		_, err := parseDocument("f.yaml", []byte("query: "+mapping))
		assert.NoError(t, err, mapping)
	}
}
