package gateway

import (
	"strconv"
	"time"

	"github.com/fedsearch/fedsearch/internal/engine/position"
	"github.com/fedsearch/fedsearch/internal/engine/verify"
	"github.com/fedsearch/fedsearch/internal/source"
)

// The gateway's own stream consists of the matches and of the progress markers: those other rows whose id has a hash that is
// a multiple of an interval. That depends on no limit and no clock, so the engine can count markers like any rows to end a turn.

const (
	// markersPerSourcePage is the expected number of progress markers in max_page_size rows that do not match. A turn
	// of the engine therefore scans a few source pages, whatever their size. See journal/decisions/gateway.md.
	markersPerSourcePage = 2
	// minMarkerInterval keeps markers well below the rows that they stand for.
	minMarkerInterval = 16
)

// markerSelector is the interval of the markers. Zero selects no row.
type markerSelector uint64

func newMarkerSelector(window int) markerSelector {
	return markerSelector(max(window/markersPerSourcePage, minMarkerInterval))
}

// selectsRow ignores the low bits of idHash, which the loop detectors compare.
func (interval markerSelector) selectsRow(idHash uint64) bool {
	return interval != 0 && idHash>>32%uint64(interval) == 0
}

// rowVersion identifies a row with one value of its key. The row may have another in a different request of the same reply.
type rowVersion struct {
	idHash uint64
	key    position.Key
}

func newRowVersion(idHash uint64, key position.Key) rowVersion {
	if !verify.IsReadableValue(key) {
		key = position.FirstKey
	}
	return rowVersion{idHash: idHash, key: key}
}

// buildMarker returns the marker of the row at index, which does not match, if that row has one.
func (x *exchange) buildMarker(batch *position.Batch, index int) (marker replyRow, hasMarker bool) {
	isUnread := x.markers != 0 && x.definition.UsesContract && batch.UnreadReasons != nil && batch.UnreadReasons[index] != 0
	if !isUnread && !x.markers.selectsRow(batch.Hashes[index]) {
		return replyRow{}, false
	}
	marker, hasMarker = x.describeMarker(batch, index)
	if isUnread {
		fields := batch.UnreadReasons[index].AppendJSON([]byte(`{"` + source.UnreadReasonMember + `":`))
		if len(marker.fields) > len("{}") {
			fields = append(fields, ',')
		}
		marker.fields = append(fields, marker.fields[1:]...)
	}
	return marker, hasMarker
}

// describeMarker returns the id and the key of the row at index. Unless the client needs the id to order rows with equal
// keys, the marker holds only its hash, so that not even the id of such a row leaves the site.
func (x *exchange) describeMarker(batch *position.Batch, index int) (marker replyRow, hasMarker bool) {
	hash := batch.Hashes[index]
	if x.connector.namedMarkers != 0 {
		// A row without a readable value has the key of a neighbor in batch.
		for _, key := range []position.Key{batch.Keys[index], position.FirstKey} {
			if named, isNamed := x.connector.markerByVersion.Load(newRowVersion(hash, key)); isNamed {
				return named.(replyRow), true
			}
		}
	}
	marker = replyRow{id: "~" + strconv.FormatUint(hash, 36), fields: []byte("{}"), isMarker: true}
	if x.definition.Order == source.OrderSource {
		return marker, true
	}
	rowTime, hasTime := batch.Keys[index].GetTime(x.definition.Ordering.IsDescending)
	if hasTime {
		marker.fields = append(rowTime.AppendFormat([]byte(`{"time":"`), time.RFC3339Nano), `"}`...)
	}
	// An offset can move a time, in UTC, out of the years that RFC 3339 can express.
	return marker, hasTime || !batch.Keys[index].HasValue()
}
