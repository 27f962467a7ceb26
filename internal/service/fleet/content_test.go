package fleet

import (
	"context"
	"io"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/engine/limiter"
	"github.com/fedsearch/fedsearch/internal/engine/token"
	"github.com/fedsearch/fedsearch/internal/scheduler"
)

// openDownload returns the body of an original that nodes[1] reads through nodes[0].
func openDownload(t *testing.T, nodes []*testNode) io.Reader {
	t.Helper()
	waitUntilServedBy(nodes[1], nodes[0], nodes)
	client := nodes[1].source
	content, err := scheduler.OpenContent(t.Context(), client.policy, scheduler.Call{}, client, "7")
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

func TestDownloadOnAFormerOwnerGivesTheOnlySlotToPages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startVirtualFleet(t, 3, oneSlot, testTimeout)
		f.killNode(0)
		successor := f.nodes[1]
		content, err := scheduler.OpenContent(t.Context(), successor.source.policy, scheduler.Call{}, successor.source, streamingID)
		require.NoError(t, err)
		defer content.Body.Close()
		f.startNode(0)
		f.nodes[0].setHook(func(context.Context, int) error {
			assert.Zero(t, successor.connector.downloadCount.Load(), "downloads beside the page")
			return nil
		})
		// The download holds the votes at the first page, and a permit of the owner afterwards.
		received := make([]byte, 3)
		for index := range received {
			time.Sleep(time.Minute)
			require.NoError(t, f.nodes[2].fetchSmallPage(), "page %d", index)
			_, err := io.ReadFull(content.Body, received[index:index+1])
			require.NoError(t, err)
		}
		rest, err := io.ReadAll(content.Body)
		require.NoError(t, err)
		assert.Equal(t, testContent, slices.Concat(received, rest))
		assert.EqualValues(t, len(received), f.nodes[0].connector.requestCount.Load())
	})
}
