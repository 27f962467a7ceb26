package rest

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/fedsearch/fedsearch/internal/source"
)

// endCheckCache holds what spares a list a second pass. It is direct-mapped, and a miss only costs that pass.
type endCheckCache struct {
	// hashes holds recent outcomes, and pairs of a cursor and a row id. If a list ends at that cursor, the row needs no second
	// pass: the reply that issued the cursor had it, or a pass has been made.
	hashes [1 << 13]atomic.Uint64
	links  [1 << 8]atomic.Pointer[cursorLink]
}

// cursorLink says that the reply to the cursor previousText issued the one with cursorHash.
type cursorLink struct {
	cursorHash   uint64
	previousText string
}

// checkOutcome is a result of a check that did not refuse its list.
type checkOutcome string

const (
	outcomeNoResultCap        checkOutcome = "no result cap"
	outcomeProbeFailed        checkOutcome = "probe failed"
	outcomeProbesUnavailable  checkOutcome = "probes unavailable"
	outcomeSampleExceedsQuota checkOutcome = "sample exceeds quota"
	outcomeRateLimited        checkOutcome = "rate limited"
	outcomeSampleTimeout      checkOutcome = "sample timeout"
	outcomeValidPushdown      checkOutcome = "valid pushdown"
)

// outcomeLifetimeSeconds is the least time for which an outcome is cached, and half of the greatest.
const outcomeLifetimeSeconds = 60

// hashListCursor identifies the API's cursor text in the list of request.
func hashListCursor(request source.PageRequest, text string) uint64 {
	return xxh3.Hash(fmt.Appendf(nil, "%q %q %q", request.Order, request.Filter.String(), text))
}

func (e *endCheckCache) addRows(cursorHash uint64, ids ...string) {
	for _, id := range ids {
		hash := xxh3.HashStringSeed(id, cursorHash)
		e.hashes[hash%uint64(len(e.hashes))].Store(hash)
	}
}

func (e *endCheckCache) hasRow(cursorHash uint64, id string) bool {
	hash := xxh3.HashStringSeed(id, cursorHash)
	return e.hashes[hash%uint64(len(e.hashes))].Load() == hash
}

func (e *endCheckCache) addLink(cursorHash uint64, previousText string) {
	e.links[cursorHash%uint64(len(e.links))].Store(&cursorLink{cursorHash, previousText})
}

// findPreviousCursor returns "" if it is unknown, or the start of the list.
func (e *endCheckCache) findPreviousCursor(cursorHash uint64) string {
	if link := e.links[cursorHash%uint64(len(e.links))].Load(); link != nil && link.cursorHash == cursorHash {
		return link.previousText
	}
	return ""
}

func hashOutcome(request source.PageRequest, outcome checkOutcome, unixTime int64) uint64 {
	return xxh3.HashStringSeed(string(outcome), hashListCursor(request, "")+uint64(unixTime/outcomeLifetimeSeconds))
}

// addOutcome records outcome for the list of request and the sought row id. The engine may read one reply many times for a page.
func (e *endCheckCache) addOutcome(request source.PageRequest, outcome checkOutcome, id string) {
	e.addRows(hashOutcome(request, outcome, time.Now().Unix()), id)
}

func (e *endCheckCache) hasOutcome(request source.PageRequest, outcome checkOutcome, id string) bool {
	now := time.Now().Unix()
	return e.hasRow(hashOutcome(request, outcome, now), id) || e.hasRow(hashOutcome(request, outcome, now-outcomeLifetimeSeconds), id)
}
