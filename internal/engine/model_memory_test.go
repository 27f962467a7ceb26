package engine

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/engine/limiter"
	"github.com/fedsearch/fedsearch/internal/engine/prefetch"
	"github.com/fedsearch/fedsearch/internal/engine/stream"
)

// refusingTransport is a stream.Transport that refuses random reservations.
type refusingTransport struct {
	mutex                       sync.Mutex
	random                      *rand.Rand
	refusalsLeft, reservedBytes int
}

func (r *refusingTransport) Execute(ctx context.Context, _ stream.Request, attempt stream.Attempt) (*stream.Reply, error) {
	return attempt(ctx)
}

func (r *refusingTransport) Reserve(byteCount int) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.refusalsLeft > 0 && r.random.IntN(8) == 0 {
		r.refusalsLeft--
		return limiter.ErrOverloaded
	}
	r.reservedBytes += byteCount
	return nil
}

func (r *refusingTransport) Release(byteCount int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.reservedBytes -= byteCount
}

func (r *refusingTransport) LimitRetainedBytes(byteCount int) int { return byteCount }

// listBatches reads opened to its end in demands of demandRows rows, and describes each batch.
func (r *refusingTransport) listBatches(t *testing.T, opened *prefetch.Source, demandRows int64) (batches []string) {
	t.Helper()
	reader, err := stream.NewReader(opened.Definition, r, opened.Start)
	require.NoError(t, err)
	for demand, isAtEnd := (iterator.Demand{}), false; !isAtEnd; {
		for reader.CountMissingRows(demand) == 0 {
			demand.MinRowCount += demandRows
			demand.ExpectedRowCount = demand.MinRowCount
		}
		batch, err := reader.Next(t.Context(), demand)
		if errors.Is(err, limiter.ErrOverloaded) {
			continue
		}
		if err != nil {
			return append(batches, err.Error())
		}
		end, _ := batch.Resumer.GetContinuation(batch.RowCount)
		batches = append(batches, fmt.Sprintf("%d %v %t %+v", batch.RowCount, batch.Rows, batch.IsPipelined, end))
		for _, match := range batch.Matches {
			batches = append(batches, match.ID)
		}
		r.Release(batch.ByteCount)
		isAtEnd = batch.IsLast
	}
	synctest.Wait()
	require.Zero(t, r.reservedBytes, "bytes that are still reserved")
	return batches
}

func TestRefusedMemoryChangesNoBatchAndLeaksNoByte(t *testing.T) {
	runRandomCases(t, 5, func(t *testing.T, random *rand.Rand) {
		order := pick(random, api.OrderInterleave, api.OrderNewest, api.OrderOldest)
		model := newModelSource(random, 200, order != api.OrderInterleave)
		federation := newModelFederation(t, []*modelSource{model})
		first := federation.readPage(t, api.SearchRequest{Query: matchQuery, Order: order, PageSize: new(1 + random.IntN(30))})
		if first.NextPageToken == "" {
			return
		}
		for model.changesLeft = random.IntN(4); model.changesLeft > 0; {
			model.applyRandomChange()
		}
		opened, failure := requireOpened(t, federation.node, api.SearchRequest{PageToken: first.NextPageToken}).openSource(0)
		require.Nil(t, failure)
		demandRows := pick[int64](random, 5, 40, 400)
		expected := new(refusingTransport).listBatches(t, &opened, demandRows)
		require.Equal(t, expected, (&refusingTransport{random: random, refusalsLeft: 100}).listBatches(t, &opened, demandRows))
	})
}
