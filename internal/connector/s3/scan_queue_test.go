package s3

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
)

// sharedAccount charges one request to a budget that others share.
type sharedAccount struct {
	budget        *limitedAccount
	reservedBytes atomic.Int64
}

func (a *sharedAccount) Reserve(byteCount int) error {
	err := a.budget.Reserve(byteCount)
	if err == nil {
		a.reservedBytes.Add(int64(byteCount))
	}
	return err
}

func TestConcurrentScansDoNotExhaustTheBudget(t *testing.T) {
	const memoryLimit, scanCount, fileCount = 32 << 20, 16, 2
	open := func(settings *config.Source, environment source.Environment) (source.Connector, error) {
		environment.MaxFileMemoryBytes = source.ComputeMaxFileMemory(memoryLimit, false)
		return Open(settings, environment)
	}
	bucket := startBucket(t, nil)
	for index := range fileCount {
		bucket.Put(fmt.Sprint(index), []byte(strings.Repeat("zebra ", 250_000)))
	}
	connector := conformance.NewSubject(t, open, "name: files\ntype: s3\nurl: "+bucket.URL).OpenConnector(t)
	var budget limitedAccount
	budget.remainingBytes.Store(memoryLimit * 55 / 100)
	var scans sync.WaitGroup
	for range scanCount {
		account := &sharedAccount{budget: &budget}
		request := conformance.NewRequest(t, connector, "zebra")
		request.Memory, request.Limit = account, fileCount
		scans.Go(func() {
			rowCount := 0
			_, err := connector.FetchPage(t.Context(), request, func(*source.Row) error {
				rowCount++
				if rowCount == fileCount {
					budget.remainingBytes.Add(account.reservedBytes.Swap(0))
				}
				return nil
			})
			budget.remainingBytes.Add(account.reservedBytes.Load())
			assert.Equal(t, fileCount, rowCount)
			assert.NoError(t, err)
		})
	}
	scans.Wait()
}

// A file whose memory grows in small steps can take the last byte of a budget, and the account keeps the peak.
func TestParallelExtractionLeavesMemoryForTheRows(t *testing.T) {
	const memoryLimit, fileCount = 4 << 20, 200
	open := func(settings *config.Source, environment source.Environment) (source.Connector, error) {
		environment.MaxFileMemoryBytes = source.ComputeMaxFileMemory(memoryLimit, false)
		return Open(settings, environment)
	}
	bucket := startBucket(t, nil)
	for index := range fileCount {
		bucket.Put(fmt.Sprint(index), []byte(strings.Repeat("zebra ", 5000)))
	}
	connector := conformance.NewSubject(t, open, "name: files\ntype: s3\nurl: "+bucket.URL).OpenConnector(t)
	var budget limitedAccount
	budget.remainingBytes.Store(memoryLimit * 55 / 100)
	request := conformance.NewRequest(t, connector, "zebra")
	request.Memory, request.Limit = &budget, fileCount
	assert.Len(t, conformance.ReadRows(t, connector, request), fileCount)
	assert.GreaterOrEqual(t, budget.remainingBytes.Load(), int64(memoryLimit/10))
}
