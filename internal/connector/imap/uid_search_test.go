package imap

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/connector/imap/wire"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// With few gaps, the spacing of the matches falls to 1 inside a page, and a cursor then lists no upcoming UID.
func TestEveryCursorOfAPageDecodes(t *testing.T) {
	const lastUID = 200
	layout := cursorLayout{maxBytes: 24}
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		searched := &segment{folder: &folder{key: 7}, uids: wire.Set{{First: 1, Last: lastUID}}, filter: query.NewConstant(true)}
		gapPercent := random.IntN(30)
		for uid := uint32(1); uid <= lastUID; uid++ {
			if random.IntN(100) >= gapPercent {
				searched.matches = append(searched.matches, uid)
			}
		}
		pageRequest := source.PageRequest{Filter: searched.filter, Limit: 1 + random.IntN(lastUID/2)}
		walk := folderWalk{operation: &operation{request: &request{connector: &connector{layout: layout}, PageRequest: pageRequest}}}
		plan := searchPlan{segments: []*segment{searched}, starts: []uidPosition{{location: location{folderKey: 7}}}}
		for index, listed := range walk.buildPage(plan, &prefetch{}, walk.Limit).messages {
			position, err := layout.decodeUIDCursor(string(listed.cursor))
			require.NoError(t, err, "seed %d", seed)
			require.Equal(t, searched.matches[index], position.uid, "seed %d", seed)
			require.True(t, slices.Equal(searched.matches[index+1:][:len(position.upcoming)], position.upcoming), "seed %d", seed)
		}
	}
}
