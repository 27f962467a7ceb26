package gateway_test

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/connector/registry"
	"github.com/fedsearch/fedsearch/internal/scheduler"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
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

func TestDownloadFromAFrozenReplicaIsRepeatedOnAnother(t *testing.T) {
	t.Parallel()
	bucket := s3mock.Start(t)
	bucket.Put("report.txt", []byte("invoice"))
	remote := startGateway(t, "source_timeout: 1m", "name: files\ntype: s3\nurl: "+bucket.URL)
	var frozenURLs []string
	for range 2 {
		frozen, err := net.Listen("tcp", "127.0.0.1:0") // The kernel accepts connections, and nothing reads them.
		require.NoError(t, err)
		t.Cleanup(func() { _ = frozen.Close() })
		frozenURLs = append(frozenURLs, "http://"+frozen.Addr().String())
	}
	openContent := func(urls ...string) error {
		settings := conformance.NewSubject(t, registry.Open, printEntry(t, remote.Gateway, urls...)).Settings
		connector, err := registry.Open(settings, source.Environment{FleetSize: 1, Timeout: 2 * time.Second})
		require.NoError(t, err)
		defer connector.Close()
		reader, _ := source.GetRecordReader(connector)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		var downloads errgroup.Group
		for range 20 {
			downloads.Go(func() error {
				content, err := reader.OpenContent(ctx, "report.txt")
				if err != nil {
					return err
				}
				return content.Body.Close()
			})
		}
		return downloads.Wait()
	}
	require.NoError(t, openContent(frozenURLs[0], remote.url))
	require.ErrorContains(t, openContent(frozenURLs[1]), "timeout: the gateway was silent")
}
