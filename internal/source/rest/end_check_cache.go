package rest

import (
	"fmt"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/fedsearch/fedsearch/internal/source"
)

// endCheckCache is a direct-mapped set of hashes of a cursor and a row id. If a list ends at that cursor, the row needs no second
// pass: the reply that issued the cursor had it, or a pass has been made. A miss only costs that pass.
type endCheckCache [1 << 13]atomic.Uint64

// hashListCursor identifies the API's cursor text in the list of request.
func hashListCursor(request source.PageRequest, text string) uint64 {
	return xxh3.Hash(fmt.Appendf(nil, "%q %q %q", request.Order, request.Filter.String(), text))
}

func (e *endCheckCache) addRows(cursorHash uint64, ids ...string) {
	for _, id := range ids {
		hash := xxh3.HashStringSeed(id, cursorHash)
		e[hash%uint64(len(e))].Store(hash)
	}
}

func (e *endCheckCache) hasRow(cursorHash uint64, id string) bool {
	hash := xxh3.HashStringSeed(id, cursorHash)
	return e[hash%uint64(len(e))].Load() == hash
}
