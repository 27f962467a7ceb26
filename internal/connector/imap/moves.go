package imap

import (
	"slices"

	"github.com/fedsearch/fedsearch/internal/connector/imap/wire"
)

// A server has no snapshot across folders. A message that is moved during a request can reach its target after that was listed, and
// leave its origin before that is searched.

// countRemovals returns the number of UIDs that have lost their message, which an arrival does not change.
func (f folderState) countRemovals() uint32 { return f.lastUID - f.messageCount }

// recordRemovals adds known to removalKeys if it has lost a message. current is nil if the folder was deleted.
func (s *session) recordRemovals(known, current *folder) {
	if current == nil || current.countRemovals() != known.countRemovals() {
		s.removalKeys = append(s.removalKeys, known.key)
	}
}

// selectGrownFolders returns those of folders that have received a message since listed.
func selectGrownFolders(folders, listed []folder) []folder {
	return slices.DeleteFunc(slices.Clone(folders), func(current folder) bool {
		earlier := findFolder(listed, current.key)
		if earlier == nil {
			return current.messageCount == 0
		}
		return current.lastUID == earlier.lastUID && current.messageCount <= earlier.messageCount
	})
}

// listOriginKeys returns the folders that a message has left during this attempt. The key 0 stands for an unknown folder.
func (s *session) listOriginKeys() []uint32 {
	if len(s.removalKeys) == 0 {
		return []uint32{0}
	}
	return s.removalKeys
}

// followMoves must follow the searches of listed. It calls searchArrivals with the current folders and their new UIDs, until those
// include every message that the searches have missed: no arrival has left a folder into which another folder can have moved it, and
// searchArrivals has found no message to have left its folder.
func (o *operation) followMoves(listed []folder, searchArrivals func(folders []folder, uidsByKey map[uint32]wire.Range) (hasRemovals bool, _ error)) error {
	const maxRoundCount = 3
	var originKeys []uint32
	for round := range maxRoundCount {
		folders, err := o.listFolders()
		if err != nil {
			return err
		}
		if round == 0 {
			originKeys = o.listOriginKeys()
		}
		grown := selectGrownFolders(folders, listed)
		if o.hasArrivals && round == 0 && len(grown) == 0 {
			return errMessageMoved
		}
		uidsByKey, uidsByFolder := map[uint32]wire.Range{}, map[*folder][]uint32{}
		for _, target := range grown {
			uids := wire.Range{First: 1, Last: target.lastUID}
			if earlier := findFolder(listed, target.key); earlier != nil {
				uids.First += earlier.lastUID
			}
			if uids.Last < uids.First || uids.Last-uids.First > maxSurplusKeyCount {
				return errMessageMoved
			}
			uidsByKey[target.key] = uids
			for offset := range uids.Last - uids.First + 1 {
				uidsByFolder[&target] = append(uidsByFolder[&target], uids.First+offset)
			}
		}
		hasRemovals, err := searchArrivals(folders, uidsByKey)
		if err != nil {
			return err
		}
		existing, err := o.findExistingUIDs(uidsByFolder)
		var lossKeys []uint32
		if hasRemovals {
			lossKeys = []uint32{0} // The message may have moved after this listing, and the arrival be a copy of it.
		}
		mayHaveMovedAgain := hasRemovals
		for target, uids := range uidsByFolder {
			if len(existing[target]) < len(uids) {
				lossKeys = append(lossKeys, target.key)
				mayHaveMovedAgain = mayHaveMovedAgain || slices.ContainsFunc(originKeys, func(key uint32) bool { return key != target.key })
			}
		}
		if err != nil || !mayHaveMovedAgain {
			return err
		}
		listed, originKeys = folders, lossKeys
	}
	return errMessageMoved
}

// checkMoves must follow the searches of plan. If they may have missed a message, it returns errMessageMoved. A repeated attempt
// leaves that message to the second pass of progress, or extends plan if that pass ends with it. It takes a round trip only if a folder of plan
// has lost a message.
func (w *folderWalk) checkMoves(plan *searchPlan, listed []folder) error {
	hasRemovals := w.hasExpunges || slices.ContainsFunc(w.removalKeys, func(key uint32) bool {
		return slices.Contains(plan.unreadKeys, key) || findFolder(listed, key) == nil
	})
	if !w.layout.hasFolders || !plan.leavesFolder || !hasRemovals {
		return nil
	}
	folders, err := w.listFolders()
	// A message can leave a folder again between the STATUS of its next folder and that of this one.
	mayHaveReceivedMove := func(current folder) bool {
		return current.messageCount > 0 || slices.ContainsFunc(w.listOriginKeys(), func(key uint32) bool { return key != current.key })
	}
	switch grown := selectGrownFolders(folders, listed); {
	case err != nil:
		return err
	case !w.hasArrivals && !slices.ContainsFunc(grown, mayHaveReceivedMove):
		return nil
	case len(grown) == 1 && !slices.ContainsFunc(w.removalKeys, func(key uint32) bool { return findFolder(listed, key) == nil }) &&
		slices.Equal(plan.unreadKeys, []uint32{grown[0].key}):
		return nil // The target of a move differs from its origin.
	case !w.isRepeated || len(plan.segments) == 0 && !plan.isAtEnd:
		return errMessageMoved
	}
	for index := range plan.starts {
		plan.starts[index].progress.addRemoval()
	}
	plan.end.progress.addRemoval()
	if plan.isAtEnd && (w.after.progress.isCatchingUp || len(plan.segments) == 0) {
		return w.followMoves(listed, func(folders []folder, _ map[uint32]wire.Range) (bool, error) {
			return false, w.extendPlan(plan, folders)
		})
	}
	plan.isAtEnd = false
	return nil
}

// extendPlan searches what a request from the end of plan would, and appends that to plan.
func (w *folderWalk) extendPlan(plan *searchPlan, folders []folder) error {
	following := *w
	following.after = plan.end
	extension := following.planSearch(folders)
	if extension.err != nil {
		return errMessageMoved
	}
	plan.segments, plan.starts = append(plan.segments, extension.segments...), append(plan.starts, extension.starts...)
	plan.end, plan.isAtEnd = extension.end, extension.isAtEnd
	if err := w.runSteps(w.listSearchSteps(extension.segments)...); err != nil {
		return err
	}
	return w.refineSegments(extension.segments)
}

// appendMovedKeys appends to keys, which the searches of listed up to horizon have found, those of the messages that have arrived since. It
// sends a command only if a message has left a folder since the connection's previous listing.
func (k *keySearch) appendMovedKeys(keys []timeKey, listed []folder, horizon int64) ([]timeKey, error) {
	o := k.operation
	if !o.layout.hasFolders || len(o.removalKeys) == 0 && !o.hasExpunges {
		return keys, nil
	}
	err := o.followMoves(listed, func(folders []folder, uidsByKey map[uint32]wire.Range) (bool, error) {
		var segments []*segment
		for _, current := range k.listSegments(folders, horizon, false) {
			if uids, hasGrown := uidsByKey[current.folder.key]; hasGrown {
				current.uids = wire.Set{uids}
				segments = append(segments, current)
			}
		}
		if err := o.runSteps(o.listSearchSteps(segments)...); err != nil {
			return false, err
		}
		if err := o.refineSegments(segments); err != nil {
			return false, err
		}
		arrivals, err := k.fetchKeys(segments)
		keyCount := len(keys)
		if err == nil {
			keys, err = k.removeOriginKeys(keys, arrivals, folders)
		}
		hasRemovals := len(keys) < keyCount
		keys = append(keys, arrivals...)
		return hasRemovals, err
	})
	return keys, err
}

// removeOriginKeys removes those of keys whose message is now one of arrivals. The two keys of one message would count as copies.
func (k *keySearch) removeOriginKeys(keys, arrivals []timeKey, folders []folder) ([]timeKey, error) {
	hasArrival := func(key timeKey) bool {
		return slices.ContainsFunc(arrivals, func(arrival timeKey) bool {
			return key.unixTime == arrival.unixTime && key.identity == arrival.identity
		})
	}
	if k.undatedDigest != 0 && slices.ContainsFunc(keys, hasArrival) {
		return nil, errMessageMoved // undatedDigest may include both keys.
	}
	folders = slices.Clone(folders) // findExistingUIDs updates their states.
	uidsByFolder := map[*folder][]uint32{}
	for _, key := range keys {
		if origin := findFolder(folders, key.folderKey); origin != nil && hasArrival(key) {
			uidsByFolder[origin] = append(uidsByFolder[origin], key.uid)
		}
	}
	existing, err := k.operation.findExistingUIDs(uidsByFolder)
	return slices.DeleteFunc(keys, func(key timeKey) bool {
		return hasArrival(key) && !slices.Contains(existing[findFolder(folders, key.folderKey)], key.uid)
	}), err
}
