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
	"github.com/fedsearch/fedsearch/internal/engine/limiter"
	"github.com/fedsearch/fedsearch/internal/engine/position"
	"github.com/fedsearch/fedsearch/internal/engine/prefetch"
	"github.com/fedsearch/fedsearch/internal/engine/scan"
)

// refusingTransport is a scan.Transport that refuses random reservations.
type refusingTransport struct {
	mutex                       sync.Mutex
	random                      *rand.Rand
	refusalsLeft, reservedBytes int
}

func (r *refusingTransport) Execute(ctx context.Context, _ scan.Read, attempt func(context.Context) (*scan.Reply, error)) (*scan.Reply, error) {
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
	stream := scan.NewStream(opened.Definition, r, opened.Position, opened.Earliest)
	for demand, isAtEnd := (position.Demand{}), false; !isAtEnd; {
		for stream.CountMissingRows(demand) == 0 {
			demand.MinRows += demandRows
			demand.ConsumedRows = demand.MinRows
		}
		batch, err := stream.Next(t.Context(), demand)
		if errors.Is(err, limiter.ErrOverloaded) {
			continue
		}
		if err != nil {
			return append(batches, err.Error())
		}
		batches = append(batches, fmt.Sprintf("%v %t %+v", batch.IDs, batch.IsPipelined, batch.End))
		r.Release(batch.ByteCount)
		isAtEnd = batch.End.AtEnd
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
