package node_test

import (
	"fmt"
	"io"
	"net/http"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/testutil/s3mock"
)

// videoBytes exceeds the socket buffers between the bucket and a client that does not read.
const videoBytes = 64 << 20

// startVideoBucket returns the key `sources` with a bucket "a" that has two slots and one large object.
func startVideoBucket(t *testing.T) string {
	t.Helper()
	bucket := s3mock.Start(t)
	bucket.Put("video.mp4", make([]byte, videoBytes))
	return fmt.Sprintf("sources:\n- {name: a, type: s3, url: %q, limits: {max_concurrency: 2}}\n", bucket.URL)
}

func (p *process) openVideo() (*http.Response, error) {
	return p.client.Get(p.url + "/v1/records/content?source=a&id=video.mp4")
}

func TestDownloadsLeaveASlotForPagesAcrossAReload(t *testing.T) {
	t.Parallel()
	settings := authNone + startVideoBucket(t)
	n := newProcess(t, "source_timeout: 20s\n"+settings).start()
	first, err := n.openVideo()
	require.NoError(t, err)
	n.reloadAfter(func() { n.writeConfig("source_timeout: 21s\n" + settings) })
	secondErr := make(chan error, 1)
	go func() {
		second, err := n.openVideo()
		if err == nil {
			err = second.Body.Close()
		}
		secondErr <- err
	}()
	time.Sleep(time.Second)
	assert.Len(t, n.mustFetchPage(api.SearchRequest{Query: "*"}).Rows, 1)
	assert.Empty(t, secondErr, "the second download waits for the first")
	require.NoError(t, first.Body.Close())
	require.NoError(t, <-secondErr)
}

func TestDrainingOwnerServesADownloadForLongerThanSourceTimeout(t *testing.T) {
	t.Parallel()
	const sourceTimeout = 3 * time.Second
	nodes := startPeers(t, 2, fmt.Sprintf("%ssource_timeout: %v\n%s", authNone, sourceTimeout, startVideoBucket(t)))
	ownerIndex := findOwner(t, nodes)
	response, err := nodes[1-ownerIndex].openVideo()
	require.NoError(t, err)
	defer response.Body.Close()
	nodes[ownerIndex].signal(syscall.SIGTERM)
	nodes[ownerIndex].waitForLog(`"drained"`, 1)
	time.Sleep(sourceTimeout + time.Second)
	byteCount, err := io.Copy(io.Discard, response.Body)
	require.NoError(t, err)
	assert.EqualValues(t, videoBytes, byteCount)
}
