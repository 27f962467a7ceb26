package site

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/engine/stream"
	"github.com/fedsearch/fedsearch/internal/source"
)

// cuttingSite sends batches of one row, and cuts its first cutCount replies, each one batch later than the last unless isStuck.
type cuttingSite struct {
	cutCount    int
	isStuck     bool
	startCounts []int64
}

func (s *cuttingSite) Execute(_ context.Context, request *Request, yield func(*Frame) error) error {
	asked := &request.Streams[0]
	s.startCounts = append(s.startCounts, asked.Start.RowCount)
	for index := range int(asked.Demand.MinRowCount) {
		if len(s.startCounts) <= s.cutCount && (index == len(s.startCounts) || s.isStuck && index == 1) {
			return &source.Error{Code: api.SourceUnreachable, Transient: true}
		}
		frame := &Frame{Batch: &iterator.Batch{RowCount: 1}}
		if index == int(asked.Demand.MinRowCount)-1 {
			frame.End = &StreamEnd{}
		}
		if err := yield(frame); err != nil {
			return err
		}
	}
	return nil
}

func TestReplyThatIsCutSeveralTimesIsAskedForFromItsStart(t *testing.T) {
	for cutCount, expected := range map[int][]int64{2: {0, 0, 0}, 3: {0, 0, 0, 0}, 4: {0, 0, 0, 0, 0}, 9: make([]int64, 10)} {
		synctest.Test(t, func(t *testing.T) {
			remote, demand := &cuttingSite{cutCount: cutCount}, iterator.Demand{MinRowCount: 10}
			reader := NewDispatcher(t.Context(), Options{}).newMemberReader(&Member{Client: remote}, ReaderOptions{Definition: &stream.Definition{}, Account: pageAccount{}})
			reader.sendDemand(demand)
			synctest.Wait()
			assert.Equal(t, expected, remote.startCounts)
			for range demand.MinRowCount {
				batch, err := reader.Next(t.Context(), demand)
				require.NoError(t, err)
				require.NotNil(t, batch)
			}
			assert.Zero(t, reader.CountMissingRows(demand))
		})
	}
}

func TestReplyThatIsAlwaysCutAtTheSameBatchFailsItsStream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		remote, demand := &cuttingSite{cutCount: 100, isStuck: true}, iterator.Demand{MinRowCount: 10}
		reader := NewDispatcher(t.Context(), Options{}).newMemberReader(&Member{Client: remote}, ReaderOptions{Definition: &stream.Definition{}, Account: pageAccount{}})
		reader.sendDemand(demand)
		synctest.Wait()
		assert.Equal(t, make([]int64, 1+maxFutileReplayCount), remote.startCounts)
		_, err := reader.Next(t.Context(), demand)
		require.NoError(t, err)
		_, err = reader.Next(t.Context(), demand)
		require.ErrorContains(t, err, string(api.SourceUnreachable))
	})
}
