package imap

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/connector/imap/wire"
)

func TestUpcomingHintHoldsRangesOfUIDs(t *testing.T) {
	var keys []timeKey
	for _, target := range []location{{1, 7, 12}, {1, 7, 10}, {1, 7, 900}, {2, 7, 1<<32 - 1}, {3, 0, 0}} {
		keys = append(keys, timeKey{location: target})
	}
	hint := encodeUpcomingHint(keys, maxUpcomingHintBytes)
	assert.Equal(t, map[folderHash]wire.Set{
		hashFolder(location{1, 7, 0}): {{First: 10, Last: 12}, {First: 900, Last: 900}},
		hashFolder(location{2, 7, 0}): {{First: 1<<32 - 1, Last: 1<<32 - 1}},
	}, decodeUpcomingHint(string(hint)))
	assert.Nil(t, encodeUpcomingHint(keys, len(hint)-1))
}

func FuzzUpcomingHint(f *testing.F) {
	f.Add("u\x01\x02\x03\x04")
	f.Fuzz(func(t *testing.T, hint string) {
		for _, ranges := range decodeUpcomingHint(hint) {
			for _, uids := range ranges {
				require.True(t, uids.First > 0 && uids.First <= uids.Last)
			}
		}
	})
}
