package keyset

import (
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/record"
	"github.com/fedsearch/fedsearch/internal/source"
)

var cursorLengthByID = map[string]int{
	"0": 1, "70000": 4, "-1": 9, "9223372036854775807": 9, "007": 4, "+7": 3, "": 1, "TICKET-7": 9,
	"550e8400-e29b-41d4-a716-446655440000": 17,
	"550E8400-E29B-41D4-A716-446655440000": 37,
	"550e-8400":                            10,
	strings.Repeat("ab", 32):               33,
}

func TestCursorLength(t *testing.T) {
	for id, expected := range cursorLengthByID {
		assert.Len(t, AppendCursor(nil, source.OrderSource, Key{ID: id}), expected, id)
	}
}

func FuzzCursor(f *testing.F) {
	for id := range cursorLengthByID {
		f.Add(id, int64(math.MinInt64))
	}
	f.Fuzz(func(t *testing.T, id string, time int64) {
		for order, key := range map[source.Order]Key{source.OrderSource: {ID: id}, source.OrderNewest: {ID: id, Time: time}} {
			decoded, err := DecodeCursor(source.PageRequest{Order: order, Cursor: source.NewCursor(string(AppendCursor(nil, order, key)))})
			require.NoError(t, err)
			require.Equal(t, key, *decoded)

			decoded, err = DecodeCursor(source.PageRequest{Order: order, Cursor: source.NewCursor(id)})
			require.NotEqual(t, decoded == nil, err == nil)
		}
	})
}

func TestPage(t *testing.T) {
	for _, test := range []struct {
		name          string
		order         source.Order
		keys          []Key
		expectedError string
		hasMore       bool
	}{
		{name: "last page", order: source.OrderSource, keys: []Key{{ID: "-9"}, {ID: "10"}}},
		{name: "extra row", order: source.OrderSource, keys: []Key{{ID: "9"}, {ID: "10"}, {ID: "11"}}, hasMore: true},
		{name: "descending ties", order: source.OrderNewest, keys: []Key{{ID: "-11", Time: 5}, {ID: "99", Time: 4}}},
		{name: "repeats the cursor", order: source.OrderSource, keys: []Key{{ID: "-10"}}, expectedError: "cursor_loop"},
		{name: "duplicate after the limit", order: source.OrderSource, keys: []Key{{ID: "1"}, {ID: "2"}, {ID: "2"}}, expectedError: "cursor_loop"},
		{name: "time goes back", order: source.OrderOldest, keys: []Key{{ID: "1", Time: 4}}, expectedError: "cursor_loop"},
		{name: "too many rows", order: source.OrderSource, keys: []Key{{ID: "1"}, {ID: "2"}, {ID: "3"}, {ID: "4"}}, expectedError: "overlong_page"},
		{name: "long id", order: source.OrderSource, keys: []Key{{ID: strings.Repeat("9", 21)}}, expectedError: "by at least 13"},
	} {
		t.Run(test.name, func(t *testing.T) {
			capabilities := source.Capabilities{MaxCursorBytes: 9, MaxTimeCursorBytes: 17}
			page := NewPage(source.PageRequest{Order: test.order, Limit: 2}, &Key{ID: "-10", Time: 5}, capabilities, record.CompareIDs)
			var err error
			for index := 0; index < len(test.keys) && err == nil; index++ {
				_, err = page.Advance(test.keys[index])
			}
			if test.expectedError != "" {
				require.ErrorContains(t, err, test.expectedError)
				return
			}
			require.NoError(t, err)
			assert.Equal(t, test.hasMore, page.GetNextCursor().Valid)
		})
	}
}
