package imap

import (
	"math"
)

// A cursor of a time order cannot grow, since the entry of a gateway states its size. Beside the 7 bits of encodeUndatedDigest,
// it therefore holds getWideDigest as an XOR with a value that the next request knows: the UIDVALIDITY of the only folder, the UID
// that follows all copies, or a copyProgress.

// refusalFolderKey is the folder key of a cursor among copies that was made during a refusal. Without it, the end of the
// refusal would pass for the move of a delivered copy, since both leave the copyProgress without a match.
const refusalFolderKey = math.MaxUint32 - 1

// copiesFolderKey is the folder key of a cursor among copies that must have its whole length, because a hint follows.
const copiesFolderKey = refusalFolderKey - 1

// getWideDigest returns 0 if no date is withheld.
func (r keyRange) getWideDigest() uint32 { return uint32(r.undatedDigest >> 32) }

// encodeCursor returns the cursor after key and its copies.
func (w *timeWalk) encodeCursor(key timeKey, found keyRange) []byte {
	switch last := w.getLastKey(key.unixTime, 0); {
	case w.layout.hasFolders:
		key.folderKey, key.uid = last.folderKey, last.uid^found.getWideDigest()
	case key.unixTime <= math.MaxUint32: // A later time displaces the spacing, which signals the XOR.
		key.folderKey ^= found.getWideDigest()
	}
	return w.layout.encodeTimeCursor(key, w.estimateSpacing(found))
}

// encodeCopyCursor returns the cursor between the copies key and next. It is the location of key after a stored location
// among these copies, since found then lacks the delivered ones, and in a walk with earlier key rules that meets no refusal.
//
// Earlier releases read it as a location. Where that would not lie between the two, it lacks its first byte, so that they refuse it.
func (w *timeWalk) encodeCopyCursor(key, next timeKey, delivered copyProgress, found keyRange) []byte {
	followsLocation := w.Cursor.Valid && !w.isAmongCopies && countCopies([]timeKey{key}, w.after) > 0
	if followsLocation || !w.KeyRules.HasCurrentTieOrder() && len(found.refusals) == 0 {
		return w.layout.encodeTimeCursor(key, w.estimateSpacing(found))
	}
	stored := key
	stored.uid = delivered.encodeUID(found.getWideDigest())
	if len(found.refusals) > 0 {
		stored.folderKey = refusalFolderKey
		return w.layout.encodeTimeCursor(stored, w.estimateSpacing(found))
	}
	if w.writesHints {
		stored.folderKey = copiesFolderKey
		return w.layout.encodeTimeCursor(stored, w.estimateSpacing(found))
	}
	if w.direction < 0 {
		stored.folderKey = next.folderKey
	}
	cursor := w.layout.encodeTimeCursor(stored, w.estimateSpacing(found))
	if int(w.direction)*key.compare(stored) > 0 || int(w.direction)*next.compare(stored) <= 0 || stored.folderKey == 0 || stored.folderKey == math.MaxUint32 {
		return cursor[1:]
	}
	return cursor
}

// readCursor sets after, spacing, isAmongCopies and storedLocation.
func (w *timeWalk) readCursor(cursor string) (err error) {
	isShortened := w.layout.hasFolders && len(cursor)+1 == w.capabilities.MaxTimeCursorBytes
	if isShortened {
		cursor = "\x00" + cursor
	}
	w.after, w.spacing, err = w.layout.decodeTimeCursor(cursor)
	if w.layout.hasFolders && !isShortened && w.KeyRules.HasCurrentTieOrder() {
		w.reverseCursor()
	}
	w.storedLocation = w.after.location
	switch last := w.getLastKey(0, 0); {
	case !w.layout.hasFolders:
	case !isShortened && w.after.folderKey == last.folderKey:
		w.after.uid = last.uid
	case w.after.uid&copyProgressFlag != 0 && (w.KeyRules.HasCurrentTieOrder() || w.after.folderKey == refusalFolderKey):
		w.isAmongCopies = true
		w.after.folderKey, w.after.uid = ^last.folderKey, ^last.uid
	case isShortened:
		return errMalformedCursor
	}
	return err
}

// reverseCursor turns the cursor of a message without copies around if a walk in the opposite direction has made it. Its location is then the
// last one in that direction, which is the complement of the last one in this.
func (w *timeWalk) reverseCursor() {
	last := w.getLastKey(0, 0)
	hasOppositeMailbox := !w.layout.hasMailboxes || w.after.mailboxKey == ^last.mailboxKey&(1<<(8*mailboxKeyBytes)-1)
	if w.after.folderKey == ^last.folderKey && hasOppositeMailbox {
		w.after.location, w.hint = location{last.mailboxKey, last.folderKey, ^w.after.uid}, ""
	}
}

// selectRemainingCopies applies copyProgress.selectRemaining to the copies among which the cursor is.
func (w *timeWalk) selectRemainingCopies(found keyRange) (_ []timeKey, _ copyProgress, isExact bool) {
	return decodeCopyProgress(w.storedLocation.uid, found.getWideDigest()).selectRemaining(found.keys[:countCopies(found.keys, w.after)])
}

// hasSameDigestAmongCopies requires isAmongCopies. While a digest is in use, it is also false if a delivered copy has moved.
func (w *timeWalk) hasSameDigestAmongCopies(found keyRange) bool {
	_, _, isExact := w.selectRemainingCopies(found)
	return isExact || found.getWideDigest() == 0 && w.storedLocation.folderKey != refusalFolderKey
}

// hasSameDigest reports whether the server withholds what it did for the cursor.
func (w *timeWalk) hasSameDigest(found keyRange) bool {
	if found.isExhaustive {
		return w.hasSameUndatedDigest(found)
	}
	return w.hasSameRefusals(found)
}

// hasSameUndatedDigest reports whether the server withholds the dates that it did for the cursor. found must be exhaustive.
// A cursor of an earlier release has a wide digest of 0.
func (w *timeWalk) hasSameUndatedDigest(found keyRange) bool {
	stored, actual := uint32(0), found.getWideDigest()
	switch last := w.getLastKey(0, 0); {
	case !w.Cursor.Valid:
	case w.isAmongCopies:
		if !w.hasSameDigestAmongCopies(found) {
			return false
		}
	case !w.layout.hasFolders && w.spacing > encodeUndatedDigest(0):
		stored = w.storedLocation.folderKey ^ found.uidValidity
	case w.layout.hasFolders && w.storedLocation.folderKey == last.folderKey:
		stored = w.storedLocation.uid ^ last.uid
	}
	return (stored == 0 || stored == actual) && (w.spacing == 0 || w.spacing == encodeUndatedDigest(found.undatedDigest))
}

// hasSameRefusals reports whether the server refuses the folders and mailboxes that it did for the cursor. found must not be
// exhaustive, so that its digest covers nothing else.
func (w *timeWalk) hasSameRefusals(found keyRange) bool {
	actual := found.getWideDigest()
	switch last := w.getLastKey(0, 0); {
	case !w.Cursor.Valid || !w.layout.hasFolders:
		return true
	case w.isAmongCopies:
		return w.hasSameDigestAmongCopies(found)
	case w.storedLocation.folderKey == last.folderKey:
		return w.storedLocation.uid^last.uid == actual
	default:
		return actual == 0
	}
}
