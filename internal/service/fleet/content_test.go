package fleet

import (
	"io"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/engine/limiter"
	"github.com/fedsearch/fedsearch/internal/engine/token"
	"github.com/fedsearch/fedsearch/internal/source/policy"
)

// openDownload returns the body of an original that nodes[1] reads through nodes[0].
func openDownload(t *testing.T, nodes []*testNode) io.Reader {
	t.Helper()
	waitUntilServedBy(nodes[1], nodes[0], nodes)
	client := nodes[1].source
	content, err := policy.OpenContent(t.Context(), client.policy, policy.Call{}, client, "7")
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, content.Body.Close()) })
	return content.Body
}

func TestDownloadSurvivesAKeyRotation(t *testing.T) {
	nodes, oldKey, newKey := startFleet(t, 2, fourSlots), token.GenerateKey(), token.GenerateKey()
	for _, n := range nodes {
		n.setKeys(oldKey)
	}
	body := openDownload(t, nodes)
	for _, keys := range [][]string{{oldKey, newKey}, {newKey, oldKey}, {newKey}} {
		for _, n := range nodes {
			n.setKeys(keys...)
			waitUntilServedBy(nodes[1], nodes[0], nodes)
		}
	}
	content, err := io.ReadAll(body)
	require.NoError(t, err)
	assert.Equal(t, testContent, content)
}

func TestDownloadThroughAKilledOwnerBlamesNoSource(t *testing.T) {
	nodes := startFleet(t, 2, fourSlots)
	body := openDownload(t, nodes)
	nodes[0].kill()
	_, err := io.ReadAll(body)
	require.ErrorIs(t, err, limiter.ErrOverloaded)
}

func TestOwnerClosesTheDownloadOfASilentNode(t *testing.T) {
	t.Parallel()
	nodes := startFleet(t, 2, fourSlots)
	openDownload(t, nodes)
	nodes[0].listener.gate.Lock()
	defer nodes[0].listener.gate.Unlock()
	waitUntil(t, func() bool { return nodes[0].exchangeCount.Load() == 0 })
}
