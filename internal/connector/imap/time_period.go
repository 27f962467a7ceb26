package imap

import (
	"time"

	"github.com/fedsearch/fedsearch/internal/connector/imap/wire"
)

// The zones of mail lie between these offsets.
const maxZoneSecondsWest, maxZoneSecondsEast = 12 * 3600, 14 * 3600

// period is the part of a walk in a time order that a request searches. It begins at the start of the walk.
type period struct {
	horizon int64
	// With guessesBodies, the messages up to guessHorizon are downloaded in the round trip of the search.
	guessesBodies bool
	guessHorizon  int64
	// uidsByFolder, unless nil, restricts that guess in each of its folders. With isHinted it is the whole guess.
	uidsByFolder map[folderHash]wire.Set
	isHinted     bool
	// looksAhead lets each mailbox search beyond horizon, for the bound of its next match.
	looksAhead bool
}

// estimatePeriod requires that the cursor has a spacing.
func (w *timeWalk) estimatePeriod() *period {
	planned := &period{horizon: w.estimateHorizon()}
	if w.spacing == maxSpacing {
		planned.guessesBodies, planned.guessHorizon = true, w.end
		return planned
	}
	planned.guessHorizon = w.start + w.direction*w.spacing.getDistance(w.countGuessedMatches())
	if includesWeekend(w.start, planned.guessHorizon) {
		planned.guessHorizon += w.direction * 2 * secondsPerDay
	}
	planned.uidsByFolder = decodeUpcomingHint(w.hint)
	planned.isHinted = planned.uidsByFolder != nil
	planned.guessesBodies = planned.isHinted || !w.isDense(w.spacing)
	return planned
}

// isDense reports whether a guess by date would hold too many messages. A search selects whole local days, which adds
// about two.
func (r *request) isDense(matchSpacing spacing) bool {
	return matchSpacing.getDistance(r.getMaxSurplusBodyCount()) < 2*secondsPerDay
}

// getMaxSurplusBodyCount is lower for a search that reads the body, which also downloads the start of each attachment.
func (r *request) getMaxSurplusBodyCount() int {
	if r.readsBody {
		return maxSurplusBodyCount / 4
	}
	return maxSurplusBodyCount
}

// includesWeekend reports whether a Saturday or a Sunday in UTC lies between two Unix times.
func includesWeekend(first, last int64) bool {
	const workdayCount = 5
	firstDay, lastDay := min(first, last)/secondsPerDay, max(first, last)/secondsPerDay
	daysSinceMonday := (time.Unix(firstDay*secondsPerDay, 0).UTC().Weekday() + 6) % 7
	return int64(daysSinceMonday)+lastDay-firstDay >= workdayCount
}

// planGuess lets the search of current download most of its messages up to guessHorizon, and few others.
func (k *keySearch) planGuess(current *segment) {
	uids, isRestricted := k.planned.uidsByFolder[hashFolder(k.getLocation(current.folder, 0))]
	if isRestricted {
		current.guessKey = "UID " + uids.String()
	} else if k.planned.isHinted {
		return
	}
	if !k.planned.isHinted {
		times := timeRange{
			min(k.start, k.planned.guessHorizon) - maxZoneSecondsWest,
			max(k.start, k.planned.guessHorizon) + maxZoneSecondsEast,
		}
		current.guessKey = buildAnd(current.guessKey, k.operation.newPeriodBuilder().buildLikelyTimeKey(times))
	}
	current.prefetch, current.maxGuessCount = k.prefetch, 2*(k.Limit+k.getMaxSurplusBodyCount())
}

// isInGuessedPeriod is false for a message whose key is known, and lies before the start or beyond the period.
func (k *keySearch) isInGuessedPeriod(target location) bool {
	key, isKnown := k.keyByLocation[target]
	return !isKnown || !k.isLater(k.start, key.unixTime) && !k.isLater(key.unixTime, k.planned.horizon)
}
