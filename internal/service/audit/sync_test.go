package audit

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestWriteReturnsAfterASyncThatCoversItsLine(t *testing.T) {
	path := filepath.Join(t.TempDir(), "audit.log")
	log, err := Open(path)
	require.NoError(t, err)
	defer log.Close()
	var syncedContent atomic.Value
	syncFile := log.syncer.syncFile
	log.syncer.syncFile = func() error {
		content, err := os.ReadFile(path)
		defer syncedContent.Store(string(content))
		return errors.Join(err, syncFile())
	}
	var writers sync.WaitGroup
	for index := range 50 {
		writers.Go(func() {
			requestID := strings.Repeat("a", index+1)
			if assert.NoError(t, log.Write(&Event{RequestID: requestID})) {
				assert.Contains(t, syncedContent.Load(), `"`+requestID+`"`)
			}
		})
	}
	writers.Wait()
}

func TestWaitingWritersShareOneSyncAndItsError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		results := make(chan error)
		log := New(&strings.Builder{})
		log.syncer = newSyncer(func() error { return <-results })
		go func() { assert.NoError(t, log.Write(&Event{})) }()
		synctest.Wait()
		for range 10 {
			go func() { assert.ErrorIs(t, log.Write(&Event{}), syscall.EIO) }()
		}
		synctest.Wait()
		results <- nil
		results <- syscall.EIO
	})
}

func TestStalledSyncFailsLaterWritesAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		released := make(chan struct{})
		log := New(&strings.Builder{})
		log.syncer = newSyncer(func() error { <-released; return nil })
		require.ErrorIs(t, log.Write(&Event{}), errStalled)
		start := time.Now()
		require.ErrorIs(t, log.Write(&Event{}), errStalled)
		assert.Zero(t, time.Since(start))
		close(released)
		synctest.Wait()
		assert.NoError(t, log.Write(&Event{}))
	})
}

func BenchmarkWriteToFile(b *testing.B) {
	log, err := Open(filepath.Join(b.TempDir(), "audit.log"))
	require.NoError(b, err)
	defer log.Close()
	b.RunParallel(func(iterations *testing.PB) {
		for iterations.Next() {
			assert.NoError(b, log.Write(&Event{Query: "zebra"}))
		}
	})
}
