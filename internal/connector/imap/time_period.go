package imap

import (
	"time"
)

// The zones of mail lie between these offsets.
const maxZoneSecondsWest, maxZoneSecondsEast = 12 * 3600, 14 * 3600

// period is the part of a walk in a time order that a request searches. It begins at the start of the walk.
type period struct {
	horizon int64
	// With guessesBodies, the messages up to guessHorizon are downloaded in the round trip of the search.
	guessesBodies bool
	guessHorizon  int64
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
	// A search selects whole local days, which adds about two to the guess.
	planned.guessesBodies = w.spacing.getDistance(w.getMaxSurplusBodyCount()) >= 2*secondsPerDay
	return planned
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

// buildPeriodGuessKey accepts most messages up to guessHorizon, and few others.
func (k *keySearch) buildPeriodGuessKey() string {
	times := timeRange{
		min(k.start, k.planned.guessHorizon) - maxZoneSecondsWest,
		max(k.start, k.planned.guessHorizon) + maxZoneSecondsEast,
	}
	return k.operation.newCriteriaBuilder(false).buildLikelyTimeKey(times)
}

// isInGuessedPeriod is false for a message whose key is known, and lies before the start or beyond the period.
func (k *keySearch) isInGuessedPeriod(target location) bool {
	key, isKnown := k.keyByLocation[target]
	return !isKnown || !k.isLater(k.start, key.unixTime) && !k.isLater(key.unixTime, k.planned.horizon)
}
