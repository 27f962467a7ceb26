package config

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func parsePeers(value string) (*Config, error) {
	return parseConfig("fedsearch.yaml", []byte("token_key_file: k\nauth: {mode: none}\nfleet_size: 200\nsources: [{name: a, type: native}]\npeers: "+value), nil)
}

func TestPeersHaveOneSpelling(t *testing.T) {
	for value, expected := range map[string]Peers{
		`[Node-B:8080, "[::1]:80", node-a:08080, node-b:8080]`: {Addresses: []string{"[::1]:80", "node-a:8080", "node-b:8080"}},
		"DNS:Fedsearch-Peers:8080":                             {DNSName: "fedsearch-peers", DNSPort: "8080"},
	} {
		parsed, err := parsePeers(value)
		require.NoError(t, err)
		assert.Equal(t, expected, parsed.Peers)
		assert.Equal(t, 1, parsed.FleetSize)
	}
}

func TestInvalidPeers(t *testing.T) {
	for _, value := range []string{"[]", "node-a:8080", "dns:name", "[node-a]", "[node-a:0]", "['0.0.0.0:8080']", "['http://node-a:8080']", "{a: b}"} {
		_, err := parsePeers(value)
		require.ErrorContains(t, err, "expected", value)
		require.ErrorContains(t, err, "peers", value)
	}
}
