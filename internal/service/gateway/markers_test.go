package gateway

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/fedsearch/fedsearch/internal/engine/position"
	"github.com/fedsearch/fedsearch/internal/source"
)

// The requests behind one reply can show a row before and after an edit of its time.
func TestMarkerHasTheKeyWithWhichItsRowWasConsumed(t *testing.T) {
	x := &exchange{upstream: describeUpstream(source.CursorOffset, false), request: &request{Order: source.OrderOldest, MarkerIDs: true}}
	require.NoError(t, x.defineStream())
	x.markers, x.connector.namedMarkers = 1, 1
	yield := x.connector.wrapYield(func(*source.Row) error { return nil })
	var batch position.Batch
	years := []int{2020, 2024}
	for _, year := range years {
		var row source.Row
		_, err := row.Parse(fmt.Appendf(nil, `{"id":"7","time":"%d-01-01T00:00:00Z"}`, year))
		require.NoError(t, err)
		require.NoError(t, yield(&row))
		batch.Hashes = append(batch.Hashes, xxh3.Hash(row.ID))
		batch.Keys = append(batch.Keys, position.NewTimeKey(time.Date(year, 1, 1, 0, 0, 0, 0, time.UTC), false))
	}
	for index, year := range years {
		marker, _ := x.buildMarker(&batch, index)
		assert.Equal(t, "7", marker.id)
		assert.JSONEq(t, fmt.Sprintf(`{"time":"%d-01-01T00:00:00Z"}`, year), string(marker.fields))
	}
}
