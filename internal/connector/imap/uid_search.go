package imap

import (
	"errors"
	"math"
	"slices"

	"github.com/fedsearch/fedsearch/internal/connector/imap/wire"
	"github.com/fedsearch/fedsearch/internal/query"
)

const (
	// maxSegmentCount bounds the folders that one request opens in a mailbox.
	maxSegmentCount = 32
	// maxWindowCount bounds the search windows of a request in a mailbox. A search of headers takes Dovecot 3 µs for each
	// message. firstWindowCount applies while the spacing of the matches is unknown.
	maxWindowCount   = 16
	firstWindowCount = 4
	// maxUIDsPerPrefetch bounds the UIDs that are requested for each message that is needed, should they all exist.
	maxUIDsPerPrefetch = 4
	// minSpacingCount is the least number of following matches that give the spacing of a cursor.
	minSpacingCount = 50
)

// folderWalk finds the next matches in one mailbox, by folder and UID.
type folderWalk struct {
	*operation
	after uidPosition
	// prefetchCount bounds the messages that are downloaded in the round trip of the search.
	prefetchCount int
	// mayExceedLimit is true if the reply starts in this mailbox, so that it may hold up to scanLimit of its messages.
	mayExceedLimit bool
	// guessDistance is the number of UIDs that probably hold the matches which the reply lacks before this mailbox.
	guessDistance int64
	// startNextMailbox receives what remains of guessDistance after this mailbox.
	startNextMailbox func(guessDistance int64)
	// solvedDifference is the last input that hasOnlyGrowth has accepted.
	solvedDifference powerSums
}

// searchPlan lists the ranges of UIDs that a request searches.
type searchPlan struct {
	segments []*segment
	// starts holds the position before each segment, and end the one after the last.
	starts []uidPosition
	end    uidPosition
	// unreadKeys lists the folders up to end that had UIDs after the position, with or without a message.
	unreadKeys []uint32
	// leavesFolder is true if the plan goes beyond the folder of the cursor, and isAtEnd if beyond the last one.
	leavesFolder, isAtEnd bool
	// err says why the walk cannot go on from end.
	err error
}

func (p *searchPlan) countUIDs() (uidCount int64) {
	for _, searched := range p.segments {
		uidCount += int64(searched.uids.CountUIDs())
	}
	return uidCount
}

// listMessages takes one round trip, and a second one for the header fields unless the server canOverlap.
func (w *folderWalk) listMessages() (page, error) {
	folders, err := w.getKnownFolders()
	if err != nil {
		return page{}, err
	}
	guess := w.planSearch(folders)
	if guess.isAtEnd {
		w.startNextMailbox(w.guessDistance - guess.countUIDs())
	}
	prefetched := w.newPrefetch(w.newBatch(nil), nil)
	isListed := guess.leavesFolder || !w.layout.hasFolders
	folders, err = w.runGuess(guess, prefetched, isListed)
	if err != nil {
		return page{}, err
	}
	plan := w.planSearch(folders)
	if plan.leavesFolder && !isListed {
		folders, err = w.listFolders()
		if err != nil {
			return page{}, err
		}
		plan = w.planSearch(folders)
		guess.segments = nil // They were searched before this listing.
	}
	if err := w.checkUIDValidity(folders, w.after.folderKey); err != nil {
		return page{}, err
	}
	if w.layout.hasFolders && w.after.folderKey != 0 && !w.hasAssignedUIDs(folders) {
		return page{}, errStorageAbsent
	}
	w.needsArrivals = guess.leavesFolder || plan.leavesFolder
	if plan.err != nil && len(plan.segments) == 0 {
		if !w.isRepeated {
			// A message can move between the STATUS commands of two folders.
			return page{}, staleError{plan.err}
		}
		return w.recoverWalk(plan.err, folders)
	}
	if err := w.runSteps(w.listSearchSteps(reuseGuesses(plan.segments, guess.segments))...); err != nil {
		return page{}, err
	}
	if err := w.refineSegments(plan.segments); err != nil {
		return page{}, err
	}
	if err := w.skipUnusedUIDs(&plan); err != nil {
		return page{}, err
	}
	if err := w.checkMoves(&plan, folders); err != nil {
		return page{}, err
	}
	limit, err := w.chooseReplyLimit(plan.segments)
	if err != nil {
		return page{}, err
	}
	refused := w.findRefusal()
	buildPage := func() (result page, err error) { // It does not use the session.
		result = w.buildPage(plan, prefetched, limit)
		if refused != nil && plan.isAtEnd {
			result, err = w.appendRefusal(result, refused)
		}
		result.truncate(limit)
		return result, err
	}
	if limit > w.Limit {
		return page{buildDeferred: buildPage}, nil
	}
	return buildPage()
}

// runGuess sends the searches of guess and the first FETCH of their likely matches, and returns the current folders.
// Without isListed only the folder of the cursor is current.
func (w *folderWalk) runGuess(guess searchPlan, prefetched *prefetch, isListed bool) (folders []folder, err error) {
	defer func() { err = prefetched.waitForParsers(err) }()
	var steps []step
	uids := w.guessUIDs(guess)
	if len(uids) > 0 {
		// The messages are parsed while the server searches.
		steps = append(steps, prefetched.newListedStep(guess.segments[0].folder, uids))
	}
	w.planOverlap(guess.segments, prefetched, uids)
	extendGuesses(guess.segments)
	steps = append(steps, w.listSearchSteps(guess.segments)...)
	if isListed {
		return w.listFolders(steps...)
	}
	err = w.runSteps(steps...)
	return slices.Clone(w.knownFolders), err
}

// planSearch returns the ranges after the cursor that are expected to hold twice the requested messages.
func (w *folderWalk) planSearch(folders []folder) searchPlan {
	selector := newSelector(w.Filter, w.layout)
	folders = slices.DeleteFunc(slices.Clone(folders), func(candidate folder) bool {
		return selector.specializeFilter(w.mailbox, &candidate).Kind == query.KindFalse
	})
	plan := searchPlan{end: uidPosition{location: w.after.location, progress: w.after.progress}}
	if !w.layout.hasFolders && plan.end.folderKey == 0 && len(folders) > 0 {
		plan.end.folderKey = folders[0].key
	}
	if plan.end.folderKey == 0 {
		plan.end.progress.hasTrailer = w.layout.fitsTrailer() && plan.end.progress.reread == rereadsNothing
	}
	current := findFolder(folders, plan.end.folderKey)
	uidBudget, messageBudget := w.computeBudgets()
	for len(plan.segments) < maxSegmentCount {
		if current != nil && plan.end.uid < current.lastUID {
			plan.unreadKeys = append(plan.unreadKeys, current.key)
		}
		if current == nil || current.messageCount == 0 || plan.end.uid >= current.lastUID || w.skipsFolder(current) {
			current = w.leaveFolder(&plan, current, folders)
			if current == nil {
				break
			}
			continue
		}
		if uidBudget == 0 || messageBudget == 0 {
			break
		}
		uidCount := uint64(current.lastUID - plan.end.uid)
		messageCount := min(uidCount, uint64(current.messageCount))
		if messageCount > min(uidBudget, messageBudget, uint64(w.messageLimit)) {
			uidCount = min(uidCount, uidBudget, messageBudget*current.getUIDsPerMessage(), maxWindowCount*uint64(w.messageLimit))
		}
		uids := wire.Range{First: plan.end.uid + 1, Last: addUIDs(plan.end.uid, uidCount)}
		plan.segments = append(plan.segments, &segment{folder: new(*current), uids: wire.Set{uids}, filter: selector.specializeFilter(w.mailbox, current)})
		plan.starts = append(plan.starts, plan.end)
		plan.end.uid = uids.Last
		if uids.Last < current.lastUID {
			break
		}
		uidBudget -= min(uidBudget, messageCount)
		messageBudget -= min(messageBudget, messageCount)
	}
	return plan
}

// computeBudgets returns the number of UIDs that the request should search, and the number of messages that it may.
func (w *folderWalk) computeBudgets() (uidBudget, messageBudget uint64) {
	// spareMatchCount makes a short reply to a small limit unlikely.
	const spareMatchCount = 16
	window := uint64(w.options.SearchWindow)
	messageBudget = window
	if !searchesBodies(w.Filter) {
		messageBudget *= maxWindowCount
	}
	uidBudget = uint64(w.after.spacing.getDistance(2*w.getSearchLimit() + spareMatchCount))
	switch {
	case w.after.spacing != 0:
		return uidBudget, messageBudget
	case w.Filter.Kind == query.KindTrue:
		return max(uidBudget, window), messageBudget
	default:
		return max(uidBudget, firstWindowCount*window), messageBudget
	}
}

// leaveFolder moves the end of plan from finished to the next folder, and returns that or nil.
func (w *folderWalk) leaveFolder(plan *searchPlan, finished *folder, folders []folder) (following *folder) {
	plan.leavesFolder = true
	var next uidPosition
	if w.layout.hasFolders {
		next, following, plan.err = w.findNextOpenedFolder(plan.end, finished, folders)
	}
	if following != nil {
		plan.end = next
	}
	plan.isAtEnd = following == nil && plan.err == nil
	return following
}

// findNextOpenedFolder is findNextFolder for a mailbox that may have refused folders. One that is refused at the start
// and opened later must not pass for a new folder, which the second pass may omit. So it counts as a removal, unless it
// is still refused at the end, where the refusal row names it.
//
// If the folder of position is missing, it may be a refused one, so it is recorded as read up to position.uid. The second
// pass then continues there if it has opened again.
func (w *folderWalk) findNextOpenedFolder(position uidPosition, finished *folder, folders []folder) (uidPosition, *folder, error) {
	var hash uint32
	refused := w.findRefusal()
	if refused != nil {
		hash = uint32(refused.computeHash())
	}
	if position.folderKey == 0 {
		position.progress.removals += hash
	}
	sums := position.progress.sums
	point := sums.detectPointMapping(folders).computePoint(position.folderKey)
	switch {
	case finished != nil:
		sums = sums.addTerm(point, uint64(finished.lastUID))
	case hasChangedKey(folders, position.folderKey):
	case hash != 0:
		sums = sums.addTerm(point, uint64(position.uid))
		position.progress.sums = sums
	case position.uid > 0:
		position.progress.markRemainder() // The folder may have got another UIDVALIDITY.
	}
	next, following, err := findNextFolder(position, finished, folders)
	if following != nil {
		w.markReplacedFolder(&next, folders, hash)
	}
	if !errors.Is(err, errMessagesMoved) || hash == 0 {
		return next, following, err
	}
	if sums.hasOnlyMissingFolder(folders) {
		return next, nil, nil
	}
	position.progress.removals -= hash
	next, following, err = findNextFolder(position, finished, folders)
	if errors.Is(err, errMessagesMoved) && !refused.isCausedBySettings() && sums.hasMissingFolderBesideGrowth(folders) {
		err = errRefusalsChanged // The walk continues exactly once that folder opens again, whereas a second reading would lack it.
	}
	return next, following, err
}

// guessUIDs returns the messages that the first segment of guess is likely to match: those that the cursor lists,
// or without a filter the next UIDs. It returns none if the server's search gives a better guess.
func (w *folderWalk) guessUIDs(guess searchPlan) (uids []uint32) {
	if len(guess.segments) == 0 || w.wasRefused || w.getMeter() != nil {
		return nil
	}
	first := guess.segments[0]
	if first.folder.key == w.after.folderKey {
		uids = slices.Clone(w.after.upcoming[:min(len(w.after.upcoming), w.prefetchCount)])
	}
	missingCount := w.prefetchCount - len(uids)
	if first.filter.Kind != query.KindTrue {
		if missingCount > 0 && w.guessDistance > 0 && w.canGuessBodies() {
			return nil
		}
		return uids
	}
	uid := slices.Max(append([]uint32{guess.starts[0].uid}, uids...))
	uidCount := min(w.after.spacing.getDistance(missingCount), maxUIDsPerPrefetch*int64(missingCount))
	for lastUID := min(addUIDs(uid, uint64(uidCount)), first.uids[0].Last); uid < lastUID; uid++ {
		uids = append(uids, uid+1)
	}
	if w.dividesScan(len(uids)) {
		return nil
	}
	return uids
}

// planOverlap lets the searches of segments fetch their header fields and their likely matches in the same round trip.
// listedUIDs is the result of guessUIDs.
func (w *folderWalk) planOverlap(segments []*segment, prefetched *prefetch, listedUIDs []uint32) {
	if !w.canOverlap() {
		return
	}
	distance := w.guessDistance
	if len(listedUIDs) >= w.Limit || !w.canGuessBodies() {
		distance = 0
	}
	for index, current := range segments {
		keys := w.buildServerKeys(current.filter)
		uidCount, guessesBodies := current.uids.CountUIDs(), distance > 0 && (index > 0 || len(listedUIDs) == 0)
		// A saved search is one command, whatever search_window says.
		isShort := keys.wholeKey == "" ||
			uidCount/current.folder.getUIDsPerMessage() <= firstWindowCount*uint64(w.options.SearchWindow)
		current.isSaved = isShort && !keys.hasWords && (keys.needsHeaders || guessesBodies)
		if guessesBodies {
			current.prefetch, current.maxGuessCount = prefetched, w.Limit
		}
		if guessesBodies && keys.needsHeaders {
			current.maxGuessCount += w.Limit/4 + 4 // The server also finds the words of an address in other addresses.
		}
		distance -= int64(uidCount)
	}
}

// skipUnusedUIDs moves to the next message of a folder that has lost most of its messages, so that a gap costs one request.
func (w *folderWalk) skipUnusedUIDs(plan *searchPlan) error {
	if len(plan.segments) == 0 || countMatches(plan.segments) > 0 || w.messageLimit < math.MaxUint32 {
		return nil
	}
	last := plan.segments[len(plan.segments)-1]
	current := last.folder
	if current.key != plan.end.folderKey || plan.end.uid >= current.lastUID || current.getUIDsPerMessage() == 1 {
		return nil
	}
	var later []uint32
	remainder := wire.Range{First: plan.end.uid + 1, Last: current.lastUID}
	w.needsArrivals = true
	err := w.runSteps(w.newSearchStep(current, wire.Set{remainder}, "", &later))
	plan.end.uid = remainder.Last
	if len(later) > 0 {
		plan.end.uid = later[0] - 1
	}
	return err
}

// estimateSpacing returns the spacing of the matches that follow plan. After the last message of a period, that is the
// distance to the period in another folder.
func (w *folderWalk) estimateSpacing(plan *searchPlan) spacing {
	const minGapFactor = 8
	matchCount := int64(countMatches(plan.segments))
	mean := newSpacing(plan.countUIDs(), matchCount)
	if matchCount == 0 || !isNarrowedBy(w.Filter, isTimePredicate) {
		return mean
	}
	last := plan.segments[len(plan.segments)-1]
	gap := int64(last.uids[0].Last - slices.Max(append([]uint32{last.uids[0].First}, last.matches...)))
	if gap*matchCount <= minGapFactor*(plan.countUIDs()-gap) {
		return mean
	}
	return max(mean, newSpacing(int64(firstWindowCount*w.options.SearchWindow), int64(2*w.Limit)))
}

// buildPage returns the matches of plan, up to one more than limit. It reuses those among prefetched.
func (w *folderWalk) buildPage(plan searchPlan, prefetched *prefetch, limit int) (result page) {
	plan.end.spacing = w.estimateSpacing(&plan)
	for segmentIndex, searched := range plan.segments {
		position := plan.starts[segmentIndex]
		for index, uid := range searched.matches[:min(len(searched.matches), limit+1-len(result.messages))] {
			found := prefetched.messageByLocation[location{w.mailbox.key, searched.folder.key, uid}]
			if found == nil {
				found = w.newMessage(searched.folder, uid)
			}
			position.uid, position.upcoming = uid, nil
			position.spacing = plan.end.spacing
			// Matches come in runs, as those of a period do, so the known ones say more than the mean.
			if count := max(w.Limit, minSpacingCount); index+count < len(searched.matches) {
				position.spacing = newSpacing(int64(searched.matches[index+count]-uid), int64(count))
			}
			if position.spacing > 1 || searched.filter.Kind != query.KindTrue {
				position.upcoming = searched.matches[index+1:]
			}
			found.cursor, found.mayRepeat = w.layout.encodeUIDCursor(position), position.progress.reread != rereadsNothing
			result.messages = append(result.messages, found)
		}
	}
	if !plan.isAtEnd {
		result.next = w.layout.newUIDCursor(plan.end)
	}
	return result
}
