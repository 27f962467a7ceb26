package imap

import (
	"iter"
	"slices"
	"time"

	"github.com/fedsearch/fedsearch/internal/source"
)

// If the digest in the cursor of a time order differs from the server's state, the walk has passed messages that were withheld, or is
// about to. If the server has only begun to withhold more, the walk is refused, since it continues exactly once the server has recovered.
// No recovery restores the digest of any other walk, so that one continues after an interruption row.

// maxRecoveryTrialCount bounds the sets of refused folders and mailboxes that awaitsRecovery tries.
const maxRecoveryTrialCount = 2048

// needsInterruptionRow requires that the digest of found differs from that of the cursor.
func (w *timeWalk) needsInterruptionRow(found keyRange) bool {
	if !w.layout.hasFolders {
		return false
	}
	var settingsDigest uint64
	for _, refused := range found.refusals {
		if refused.isCausedBySettings() {
			settingsDigest += refused.computeHash()
		}
	}
	if w.hasStoredDigest() {
		return !w.awaitsRecovery(found)
	}
	return len(found.refusals) > 0 && found.undatedDigest == settingsDigest
}

// awaitsRecovery reports whether found would have the digest of the cursor if the server opened some of what it refuses. It tries the
// smallest and the largest sets first.
func (w *timeWalk) awaitsRecovery(found keyRange) bool {
	faults := slices.DeleteFunc(slices.Clone(found.refusals), (*refusal).isCausedBySettings)
	itemCount, otherDigest := 0, found.undatedDigest
	for _, fault := range faults {
		itemCount, otherDigest = itemCount+max(1, len(fault.folderNames)), otherDigest-fault.computeHash()
	}
	trialCount := 0
	for isChosen := range iterateSubsets(itemCount) {
		for _, isKept := range []bool{false, true} {
			found.undatedDigest = otherDigest + hashSelectedItems(faults, isChosen, isKept)
			if w.hasSameDigest(found) {
				return true
			}
		}
		if trialCount++; trialCount == maxRecoveryTrialCount {
			break
		}
	}
	return false
}

// hashSelectedItems returns the digest of refusals with only those items whose element of flags equals selectedFlag. An item is a
// folder, or a mailbox that is refused as a whole.
func hashSelectedItems(refusals []*refusal, flags []bool, selectedFlag bool) (digest uint64) {
	for _, refused := range refusals {
		itemFlags := flags[:max(1, len(refused.folderNames))]
		flags = flags[len(itemFlags):]
		if !slices.Contains(itemFlags, selectedFlag) {
			continue
		}
		selected := refusal{owner: refused.owner}
		for index, name := range refused.folderNames {
			if itemFlags[index] == selectedFlag {
				selected.folderNames = append(selected.folderNames, name)
			}
		}
		digest += selected.computeHash()
	}
	return digest
}

// iterateSubsets yields the subsets of at most half of itemCount items by ascending size, as a flag for each item. It reuses that slice.
func iterateSubsets(itemCount int) iter.Seq[[]bool] {
	return func(yield func([]bool) bool) {
		isChosen := make([]bool, itemCount)
		for size := range itemCount/2 + 1 {
			if !extendSubset(isChosen, 0, size, yield) {
				return
			}
		}
	}
}

// extendSubset yields isChosen with missingCount further items from firstIndex on, until yield returns false.
func extendSubset(isChosen []bool, firstIndex, missingCount int, yield func([]bool) bool) bool {
	if missingCount == 0 {
		return yield(isChosen)
	}
	for index := firstIndex; index < len(isChosen); index++ {
		isChosen[index] = true
		if !extendSubset(isChosen, index+1, missingCount-1, yield) {
			return false
		}
		isChosen[index] = false
	}
	return true
}

// isCausedBySettings reports whether f is no fault of the server, so that it lasts until a person changes a setting.
func (f *refusal) isCausedBySettings() bool {
	return f.parts != nil && !slices.Contains(f.parts, "folder: "+causeRefused)
}

// hasStoredDigest reports whether the cursor shows that something was withheld when it was made. It requires hasFolders.
func (w *timeWalk) hasStoredDigest() bool {
	if w.isAmongCopies {
		return w.storedLocation.folderKey == refusalFolderKey
	}
	last := w.getLastKey(0, 0)
	return w.storedLocation.folderKey == last.folderKey && w.storedLocation.uid != last.uid
}

// buildInterruptionPage returns a reply of one row without a time, whose cursor has the position of the request and the digest of found.
// If that position is among the copies of a message, all of them follow with MayRepeat.
func (w *timeWalk) buildInterruptionPage(found keyRange) (page, error) {
	interruption := &refusal{parts: []string{"folder: " + causeInterrupted}}
	for _, refused := range found.refusals {
		if refused.isCausedBySettings() {
			interruption.parts = append(interruption.parts, refused.parts...)
		}
	}
	interruption.parts = slices.Compact(slices.Sorted(slices.Values(interruption.parts)))
	built, err := w.newRefusalMessage(interruption, time.Time{})
	if err != nil {
		return page{}, err
	}
	built.mayRepeat, w.writesHints = true, false
	if !w.isAmongCopies && w.storedLocation.folderKey == w.getLastKey(0, 0).folderKey {
		built.cursor = w.encodeCursor(w.after, found)
	} else {
		stored := w.after
		stored.folderKey, stored.uid = refusalFolderKey, copyProgress{mayRepeat: true}.encodeUID(found.getWideDigest())
		built.cursor = w.layout.encodeTimeCursor(stored, w.estimateSpacing(found))
	}
	return page{messages: []*message{built}, next: source.NewCursor(string(built.cursor))}, nil
}
