package imap

import (
	"errors"
	"maps"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/fedsearch/fedsearch/internal/connector/imap/wire"
	"github.com/fedsearch/fedsearch/internal/content/email"
)

const (
	// maxSurplusKeyCount is the number of keys that cost less to download than the round trip that avoids them.
	maxSurplusKeyCount = 2000
	// keyBytes is the memory of one key in a map.
	keyBytes = 100
)

// keySearch finds the next keys in one mailbox: it searches a period, and fetches the date of each message in it.
type keySearch struct {
	*timeWalk
	operation *operation
	// planned is nil if the search finds its own period.
	planned  *period
	prefetch *prefetch
	// keyByLocation holds the keys that have been fetched.
	keyByLocation map[location]timeKey
	// undatedDigest is that of keyRange.
	undatedDigest uint64
}

// listKeys searches planned if the server can search by date. If planned is nil, it searches the whole remainder, and
// shortens that if it holds too many messages.
func (w *timeWalk) listKeys(o *operation, planned *period) (result keyRange, err error) {
	o.needsArrivals = true
	k := &keySearch{timeWalk: w, operation: o, keyByLocation: w.keysByMailbox[o.mailbox]}
	if k.keyByLocation == nil {
		k.keyByLocation = map[location]timeKey{}
		defer func() { w.memory.Release(keyBytes * len(k.keyByLocation)) }()
	} else if o.isRepeated {
		clear(k.keyByLocation) // The earlier attempt may have read another folder.
	}
	if o.trustsDates() {
		k.planned = planned
	}
	k.prefetch = o.newPrefetch(w.prefetchBatch, k.isInGuessedPeriod)
	defer func() { err = k.prefetch.waitForParsers(err) }()
	folders, segments, horizon, err := k.searchPeriod()
	if err != nil {
		return result, err
	}
	if err := o.refineSegments(segments); err != nil {
		return result, err
	}
	keys, err := k.fetchKeys(segments)
	if err == nil {
		keys, err = k.appendMovedKeys(keys, folders, horizon)
	}
	result = keyRange{
		keys: w.sortKeys(keys, horizon), horizon: horizon, prefetched: k.prefetch.messageByLocation,
		isExhaustive: !o.trustsDates(), undatedDigest: k.undatedDigest, hasUIDs: o.hasAssignedUIDs(folders),
	}
	if !w.layout.hasFolders {
		result.uidValidity = folders[0].uidValidity
	}
	if refused := o.findRefusal(); refused != nil {
		w.addRefusal(&result, refused)
	}
	return result, err
}

// searchPeriod returns the current folders, and the results of searching them up to horizon.
func (k *keySearch) searchPeriod() (folders []folder, segments []*segment, horizon int64, err error) {
	o := k.operation
	folders, err = o.getKnownFolders()
	if err != nil {
		return nil, nil, 0, err
	}
	guesses, _ := k.planSegments(folders)
	extendGuesses(guesses)
	folders, err = o.listFolders(o.listSearchSteps(guesses)...)
	if err != nil {
		return nil, nil, 0, err
	}
	// Otherwise hasSameUndatedDigest compares the UIDVALIDITY.
	hasPlainUIDValidity := o.trustsDates() || k.spacing <= encodeUndatedDigest(0)
	if err := o.checkUIDValidity(folders, k.after.folderKey); err != nil && hasPlainUIDValidity {
		return nil, nil, 0, err
	}
	segments, horizon = k.planSegments(folders)
	err = o.runSteps(o.listSearchSteps(reuseGuesses(segments, guesses))...)
	if err == nil && k.planned == nil && o.trustsDates() {
		segments, horizon, err = k.shortenPeriod(folders, segments)
	}
	return folders, segments, horizon, err
}

// planSegments returns the first searches of folders, and the time at which they end.
func (k *keySearch) planSegments(folders []folder) (segments []*segment, horizon int64) {
	if k.planned == nil {
		// chooseHorizon does not shorten the period of so few messages.
		isSmall := countMessages(folders) <= maxSurplusKeyCount/2 && k.operation.canOverlap()
		return k.listSegments(folders, k.end, isSmall), k.end
	}
	horizon = k.planned.horizon
	if k.planned.looksAhead {
		horizon = k.extendHorizon(horizon, folders)
	}
	segments = k.listSegments(folders, horizon, true)
	if k.planned.guessesBodies && k.operation.canGuessBodies() {
		for _, current := range segments {
			k.planGuess(current)
		}
	}
	return segments, horizon
}

func countMessages(folders []folder) (messageCount int64) {
	for index := range folders {
		messageCount += int64(folders[index].messageCount)
	}
	return messageCount
}

// listSegments returns the searches for the messages from the start of the walk to horizon.
// With isShort they also fetch the keys, if the server can do that in the same round trip.
func (k *keySearch) listSegments(folders []folder, horizon int64, isShort bool) []*segment {
	o := k.operation
	dateKey := ""
	if o.trustsDates() {
		dateKey = o.newPeriodBuilder().buildTimeKey(timeRange{min(k.start, horizon), max(k.start, horizon)})
	}
	segments := o.listWholeFolders(folders, k.untimedFilter)
	for _, current := range segments {
		current.dateKey = dateKey
		current.isSaved = isShort && o.canSave()
		current.keyFieldNames = k.listKeyFieldNames()
		current.recordKey = func(items *fetchedItems) error { return k.recordKey(current.folder, items, false) }
	}
	return segments
}

// shortenPeriod returns the results of searching up to the result of chooseHorizon. remainder holds those up to the end.
func (k *keySearch) shortenPeriod(folders []folder, remainder []*segment) (segments []*segment, horizon int64, err error) {
	horizon, err = k.chooseHorizon(remainder)
	if err != nil || horizon == k.end {
		return remainder, horizon, err
	}
	segments = k.listSegments(folders, horizon, true)
	err = k.operation.runSteps(k.operation.listSearchSteps(segments)...)
	// A message that was moved since the listing lies beyond the UIDs that were searched.
	if slices.ContainsFunc(segments, func(current *segment) bool { return current.folder.lastUID > current.uids[0].Last }) {
		k.operation.hasArrivals = true
	}
	return segments, horizon, err
}

// chooseHorizon returns the end of the walk if segments hold few matches. Otherwise it takes a round trip for a sample
// of their dates, and returns the time at which enough messages have passed.
func (k *keySearch) chooseHorizon(segments []*segment) (int64, error) {
	targetCount := k.Limit
	if slices.ContainsFunc(segments, func(current *segment) bool { return current.needsHeaders }) {
		windowCount := 1
		if k.Cursor.Valid { // The matches are too sparse for the spacing of the cursor.
			windowCount = maxWindowCount
		}
		targetCount = max(targetCount, windowCount*k.options.SearchWindow)
	}
	matchCount := countMatches(segments)
	if matchCount <= 2*targetCount+maxSurplusKeyCount {
		return k.end, nil
	}
	// This stride makes the sample about as large as the surplus that its resolution causes.
	stride := int(math.Sqrt(float64(matchCount) / 2))
	sample := make([]*segment, len(segments))
	passedCount := 0
	for index, current := range segments {
		sample[index] = &segment{folder: current.folder}
		for _, uid := range current.matches {
			passedCount++
			if passedCount%stride == 0 {
				sample[index].matches = append(sample[index].matches, uid)
			}
		}
	}
	keys, err := k.fetchKeys(sample)
	keys = k.sortKeys(keys, k.end)
	if index := 2 + targetCount*5/4/stride; index < len(keys) {
		return k.roundHorizon(keys[index].unixTime), err
	}
	return k.end, err
}

func (k *keySearch) formatKeyItems() string { return formatHeaderItems(k.listKeyFieldNames()) }

func (k *keySearch) listKeyFieldNames() []string {
	fieldNames := []string{"Date"}
	if !k.operation.trustsDates() {
		fieldNames = k.operation.addPlaceholderField(fieldNames...)
	}
	if k.layout.hasFolders {
		fieldNames = append(fieldNames, "Message-ID")
	}
	return fieldNames
}

// clampTime returns the rank of a message whose Date header is withheld. That header may be in the range of the query, so the rank is.
func (w *timeWalk) clampTime(unixTime int64) int64 {
	return w.limitUnixTime(max(min(unixTime, w.queryTimes.latest), w.queryTimes.earliest))
}

// newKeyStep returns a step that calls recordKey.
func (k *keySearch) newKeyStep(target *folder, commands []*wire.Command, acceptsArrival bool) step {
	return k.operation.newHeaderStep(target, commands, func(items *fetchedItems) error {
		return k.recordKey(target, items, acceptsArrival)
	})
}

// recordKey adds to keyByLocation. With acceptsArrival a message needs no header for that.
func (k *keySearch) recordKey(target *folder, items *fetchedItems, acceptsArrival bool) error {
	if !items.hasHeader() && (!acceptsArrival || !items.hasArrival) {
		return nil
	}
	header, _ := email.ParseHeader(items.sections[headerSection])
	key := timeKey{unixTime: k.getUnixTime(header, items), location: k.getLocation(target, items.uid)}
	if !k.operation.trustsDates() && (!items.hasHeader() || isPlaceholderHeader(header) && isMailFolder(target.name)) {
		key.unixTime, key.isDateWithheld = k.clampTime(key.unixTime), true
	}
	// With emptyIdentity, fetchIdentities would ask for the header of an unreadable message.
	if k.layout.hasFolders && (items.hasHeader() || !k.operation.hasUnreadableMessage) {
		key.identity = hashIdentity(email.ParseMessageID(header))
	}
	_, isKnown := k.keyByLocation[key.location]
	k.keyByLocation[key.location] = key
	if isKnown {
		return nil
	}
	return k.memory.Reserve(keyBytes)
}

func (k *keySearch) getLocation(target *folder, uid uint32) location {
	return location{k.operation.mailbox.key, target.key, uid}
}

// listMissingUIDs returns the matches of segments whose keys are unknown.
func (k *keySearch) listMissingUIDs(segments []*segment) map[*folder][]uint32 {
	uidsByFolder := map[*folder][]uint32{}
	for _, current := range segments {
		for _, uid := range current.matches {
			if _, isKnown := k.keyByLocation[k.getLocation(current.folder, uid)]; !isKnown {
				uidsByFolder[current.folder] = append(uidsByFolder[current.folder], uid)
			}
		}
	}
	return uidsByFolder
}

// requestKeys takes one round trip unless uidsByFolder is empty.
func (k *keySearch) requestKeys(uidsByFolder map[*folder][]uint32) error {
	var steps []step
	for target, uids := range uidsByFolder {
		steps = append(steps, k.newKeyStep(target, k.operation.listFetchCommands(uids, k.formatKeyItems(), false), false))
	}
	return k.operation.runSteps(steps...)
}

// requestReadableKeys requests the missing keys of segments. Dovecot closes the connection at a message that it cannot
// read, so the request is repeated without that one, which is the first that a new connection has not answered.
func (k *keySearch) requestReadableKeys(segments []*segment) error {
	const maxUnreadableCount = 32
	o := k.operation
	isUnreadable := map[location]bool{}
	for attempt := 0; ; attempt++ {
		uidsByFolder := k.listMissingUIDs(segments)
		var missing []timeKey
		for target, uids := range uidsByFolder {
			uidsByFolder[target] = slices.DeleteFunc(uids, func(uid uint32) bool { return isUnreadable[k.getLocation(target, uid)] })
			for _, uid := range uidsByFolder[target] {
				missing = append(missing, timeKey{location: k.getLocation(target, uid)})
			}
		}
		err := k.requestKeys(uidsByFolder)
		if !errors.Is(err, errFetchRefused) || !o.hasUnreadableMessage || attempt > maxUnreadableCount {
			return err
		}
		missing = slices.DeleteFunc(missing, func(key timeKey) bool { return k.keyByLocation[key.location].uid != 0 })
		if attempt > 0 && len(missing) > 0 {
			isUnreadable[slices.MinFunc(missing, timeKey.compare).location] = true
		}
		if err := o.reconnect(o.ctx); err != nil {
			return err
		}
	}
}

// retryKeys is requestKeys for messages that the server has left out. It may still send their arrival, which can rank a
// message unless the server searches the periods by a header that only it has read.
func (k *keySearch) retryKeys(uidsByFolder map[*folder][]uint32) error {
	o := k.operation
	acceptsArrival := k.options.TimeSource == timeFromArrival || !o.trustsDates()
	var steps []step
	for target, uids := range uidsByFolder {
		commands := o.listFetchCommands(uids, "INTERNALDATE", true)
		if !o.hasUnreadableMessage {
			commands = append(commands, o.listFetchCommands(uids, k.formatKeyItems(), true)...)
		}
		if len(commands) > 0 {
			steps = append(steps, k.newKeyStep(target, commands, acceptsArrival))
		}
	}
	return o.runSteps(steps...)
}

// emptyIdentity is that of a message without a Message-ID, until fetchIdentities replaces it.
var emptyIdentity = hashIdentity("")

func hashIdentity(messageID string) uint32 { return uint32(xxh3.HashString(messageID)) }

// fetchIdentities gives the matches of segments that lack a Message-ID the hash of their header. It takes a round trip if there are any.
func (k *keySearch) fetchIdentities(segments []*segment) error {
	if !k.layout.hasFolders || !k.KeyRules.HasCurrentTieOrder() {
		return nil
	}
	var steps []step
	for _, current := range segments {
		uids := slices.DeleteFunc(slices.Clone(current.matches), func(uid uint32) bool {
			return k.keyByLocation[k.getLocation(current.folder, uid)].identity != emptyIdentity
		})
		if len(uids) == 0 {
			continue
		}
		commands := k.operation.listFetchCommands(uids, formatHeaderItems(identityFieldNames), false)
		steps = append(steps, newFetchStep(current.folder, commands, (*fetchedItems).hasHeader, func(items *fetchedItems) error {
			defer k.releaseItems(items)
			if key, isKnown := k.keyByLocation[k.getLocation(current.folder, items.uid)]; isKnown && items.hasHeader() {
				key.identity = uint32(xxh3.Hash(items.sections[headerSection]))
				k.keyByLocation[key.location] = key
			}
			return nil
		}))
	}
	return k.operation.runSteps(steps...)
}

// fetchKeys returns the keys of the matches of segments. A message whose date the server does not send ranks as the oldest.
func (k *keySearch) fetchKeys(segments []*segment) (keys []timeKey, err error) {
	if err := k.requestReadableKeys(segments); err != nil {
		return nil, err
	}
	existing, err := k.operation.findExistingUIDs(k.listMissingUIDs(segments))
	if err != nil {
		return nil, err
	}
	if err := k.operation.checkOutageHasEnded(maps.Keys(existing)); err != nil {
		return nil, err
	}
	if err := k.retryKeys(existing); err != nil {
		return nil, err
	}
	if err := k.fetchIdentities(segments); err != nil {
		return nil, err
	}
	for _, current := range segments {
		for _, uid := range current.matches {
			target := k.getLocation(current.folder, uid)
			key, isKnown := k.keyByLocation[target]
			_, isExisting := slices.BinarySearch(existing[current.folder], uid)
			switch {
			case isKnown:
				keys = append(keys, key)
				if key.isDateWithheld && k.KeyRules.HasCurrentTieOrder() {
					k.undatedDigest += xxh3.Hash(appendLittleEndian(nil, uint64(key.unixTime), timeBytes))
				}
			case isExisting && k.operation.trustsDates():
				// The search of the period around 1970 would not return it.
				return nil, errDateRefused
			case isExisting:
				keys = append(keys, timeKey{unixTime: k.clampTime(0), location: target})
				k.undatedDigest += xxh3.Hash(k.layout.encodeLocation(target))
			case k.layout.hasFolders:
				k.operation.removalKeys = append(k.operation.removalKeys, current.folder.key) // appendMovedKeys finds it if it was moved.
			}
		}
	}
	return keys, nil
}
