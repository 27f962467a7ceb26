package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/scheduler"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/s3mock"
)

func TestDownloadMayWaitInTheGatewaysQueueForLongerThanSourceTimeout(t *testing.T) {
	t.Parallel()
	const sourceTimeout, videoBytes = 3 * time.Second, 64 << 20
	bucket := s3mock.Start(t)
	bucket.Put("video.mp4", make([]byte, videoBytes))
	remote := startGateway(t, "source_timeout: 1m", "name: files\ntype: s3\nlimits: {max_concurrency: 2}\nurl: "+bucket.URL)
	reader, _ := source.GetRecordReader(openConnector(t, remote.entry))
	first, err := reader.OpenContent(t.Context(), "video.mp4")
	require.NoError(t, err)
	time.AfterFunc(sourceTimeout+time.Second, func() { _ = first.Body.Close() })

	enginePolicy := scheduler.New(&config.Source{}, source.Environment{Timeout: sourceTimeout}, scheduler.NewMetrics(nil))
	second, err := scheduler.OpenContent(t.Context(), enginePolicy, scheduler.Call{}, reader, "video.mp4")
	require.NoError(t, err)
	assert.EqualValues(t, videoBytes, second.ByteCount)
	require.NoError(t, second.Body.Close())
}
