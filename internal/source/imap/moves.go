package imap

import (
	"slices"

	"github.com/fedsearch/fedsearch/internal/source/imap/wire"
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

// listGrownFolders takes a round trip, and returns the folders that have received a message since listed.
func (o *operation) listGrownFolders(listed []folder) ([]folder, error) {
	folders, err := o.listFolders()
	return slices.DeleteFunc(folders, func(current folder) bool {
		earlier := findFolder(listed, current.key)
		if earlier == nil {
			return current.messageCount == 0
		}
		return current.lastUID == earlier.lastUID && current.messageCount <= earlier.messageCount
	}), err
}

// checkMoves must follow the searches of plan. If they may have missed a message, it returns errMessageMoved, or in a repeated attempt
// leaves that message to the second pass of progress. It takes a round trip only if a folder of plan has lost a message.
func (w *folderWalk) checkMoves(plan *searchPlan, listed []folder) error {
	hasRemovals := w.hasExpunges || slices.ContainsFunc(w.removalKeys, func(key uint32) bool {
		return slices.Contains(plan.unreadKeys, key) || findFolder(listed, key) == nil
	})
	if !w.layout.hasFolders || !plan.leavesFolder || !hasRemovals {
		return nil
	}
	grown, err := w.listGrownFolders(listed)
	switch {
	case err != nil:
		return err
	case !w.hasArrivals && !slices.ContainsFunc(grown, func(current folder) bool { return current.messageCount > 0 }):
		return nil
	case len(grown) == 1 && !slices.ContainsFunc(w.removalKeys, func(key uint32) bool { return findFolder(listed, key) == nil }) &&
		slices.Equal(plan.unreadKeys, []uint32{grown[0].key}):
		return nil // The target of a move differs from its origin.
	case !w.isRepeated || w.after.progress.isCatchingUp || len(plan.segments) == 0:
		return errMessageMoved
	}
	for index := range plan.starts {
		plan.starts[index].progress.addRemoval()
	}
	plan.end.progress.addRemoval()
	plan.isAtEnd = false
	return nil
}

// appendMovedKeys appends to keys, which the searches of listed up to horizon have found, those of the messages that have arrived since. It
// sends a command only if a message has left a folder since the connection's previous listing.
func (k *keySearch) appendMovedKeys(keys []timeKey, listed []folder, horizon int64) ([]timeKey, error) {
	o := k.operation
	if !o.layout.hasFolders || len(o.removalKeys) == 0 && !o.hasExpunges {
		return keys, nil
	}
	grown, err := o.listGrownFolders(listed)
	if err != nil {
		return nil, err
	}
	// Other servers than Dovecot may answer STATUS of the open folder with its state at EXAMINE.
	if o.hasArrivals && (len(grown) == 0 || !o.isDovecot && o.selected.key != 0 && findFolder(grown, o.selected.key) == nil) {
		return nil, errMessageMoved
	}
	segments, uidsByFolder := k.listSegments(grown, horizon, false), map[*folder][]uint32{}
	for _, current := range segments {
		uids := wire.Range{First: 1, Last: current.folder.lastUID}
		if earlier := findFolder(listed, current.folder.key); earlier != nil {
			uids.First += earlier.lastUID
		}
		if uids.Last < uids.First || uids.Last-uids.First > maxSurplusKeyCount {
			return nil, errMessageMoved
		}
		current.uids = wire.Set{uids}
		for offset := range uids.Last - uids.First + 1 {
			uidsByFolder[current.folder] = append(uidsByFolder[current.folder], uids.First+offset)
		}
	}
	if err := o.runSteps(k.listPeriodSteps(segments)...); err != nil {
		return nil, err
	}
	if err := o.refineSegments(segments); err != nil {
		return nil, err
	}
	arrivals, err := k.fetchKeys(segments)
	if err != nil {
		return nil, err
	}
	if slices.ContainsFunc(arrivals, func(arrival timeKey) bool {
		return slices.ContainsFunc(keys, func(key timeKey) bool { return key.unixTime == arrival.unixTime && key.identity == arrival.identity })
	}) {
		return nil, errMessageMoved // The two keys of one message would count as copies.
	}
	existing, err := o.findExistingUIDs(uidsByFolder)
	for target, uids := range uidsByFolder {
		if err == nil && len(existing[target]) < len(uids) {
			return nil, errMessageMoved // A message may have been moved a second time.
		}
	}
	return append(keys, arrivals...), err
}
