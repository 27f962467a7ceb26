package imap

import (
	"slices"
	"time"

	"github.com/fedsearch/fedsearch/internal/source"
)

// If the digest in the cursor of a time order differs from the server's state, the walk has passed messages that were withheld, or is
// about to. A walk that has met nothing withheld is refused, since it continues exactly once the server has recovered. No recovery
// restores the digest of any other walk, so that one continues after an interruption row.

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
	return w.hasStoredDigest() || len(found.refusals) > 0 && found.undatedDigest == settingsDigest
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
