package imap

import (
	"errors"
	"slices"
)

// rereadScope says which folders of its mailbox an interleave is reading for the second time. Their rows have MayRepeat.
//
// The scope only widens, so a mailbox is read at most three times. If the last reading fails too, a refusal row ends the mailbox.
type rereadScope uint8

const (
	rereadsNothing rereadScope = iota
	// rereadsFolders reads no folder from its start under a key that the walk has read. It covers the remainder of a mailbox in which a
	// folder may have got another key, and the folders that have come to share a UIDVALIDITY, since a restored one can hold mail that its original has lost.
	rereadsFolders
	rereadsMailbox
)

// fitsRereadScope reports whether a cursor has space for the byte that holds a rereadScope.
func (l cursorLayout) fitsRereadScope() bool {
	return l.hasFolders && len(l.encodeUIDCursor(uidPosition{})) < l.maxBytes
}

// rereadCopies returns a progress in which the folders that share a UIDVALIDITY are unread, and all others are finished. It counts as
// having removals, so that the walk ends only if it can tell where each message went.
func rereadCopies(folders []folder) progress {
	p := progress{sums: newPowerSums(folders), removals: 1, isCatchingUp: true, reread: rereadsFolders}
	points := p.sums.detectPointMapping(folders)
	for index := range folders {
		if finished := &folders[index]; !finished.sharesUIDValidity() {
			p.sums = p.sums.addTerm(points.computePoint(finished.key), uint64(finished.lastUID))
		}
	}
	return p
}

// hasNewCopies reports whether folders share a UIDVALIDITY although none did when the walk entered the mailbox.
func (p progress) hasNewCopies(folders []folder) bool {
	return p.hasUniqueStart && slices.ContainsFunc(folders, func(f folder) bool { return f.sharesUIDValidity() })
}

// markRemainder makes the following rows of the mailbox possible repeats. A cursor without a trailer may have no space for that.
func (p *progress) markRemainder() {
	if p.hasTrailer {
		p.hasTrailer, p.hasUniqueStart, p.reread = false, false, rereadsFolders
	}
}

// markReplacedFolder applies markRemainder to next, the start of a folder, if the first pass may have read that folder under another key.
// refusalHash is that of the present refusal, or 0.
func (w *folderWalk) markReplacedFolder(next *uidPosition, folders []folder, refusalHash uint32) {
	p := &next.progress
	if !p.hasTrailer || p.isCatchingUp || p.hasNewCopies(folders) {
		return
	}
	index := slices.IndexFunc(folders, func(listed folder) bool { return listed.key == next.folderKey })
	// removals holds refusalHash if the refusal has lasted since the start.
	addends := slices.Compact([]uint32{0, refusalHash})
	for _, addend := range addends {
		if !p.subtractRemovals(addend).mayBeNewFolder(folders, index) {
			return
		}
	}
	if w.hasOnlyGrowth(p.sums, folders, index) {
		return
	}
	// Without its trailer, removals tolerates fewer created folders. So those that it can identify count as present since the start.
	unreadHash := sumRemovalHashes(folders[index:])
	for _, addend := range addends {
		if !p.subtractRemovals(unreadHash + addend).hasRemovals(folders) {
			p.removals = unreadHash + addend
			break
		}
	}
	p.markRemainder()
	p.removals &= p.getRemovalMask()
}

func (p progress) subtractRemovals(hash uint32) progress {
	p.removals = (p.removals - hash) & p.getRemovalMask()
	return p
}

// hasOnlyGrowth reports whether the growth of folders[:finishedCount] explains s. That search can take maxTrialCount trials, and has
// the same input at every folder that a request passes.
func (w *folderWalk) hasOnlyGrowth(s powerSums, folders []folder, finishedCount int) bool {
	points := s.detectPointMapping(folders)
	difference := s.subtractFolders(folders[:finishedCount], points)
	if difference != w.solvedDifference {
		if _, isSolved := s.searchGrowth(folders[:finishedCount], points); !isSolved {
			return false
		}
		w.solvedDifference = difference
	}
	return true
}

// hasCopiedFolder reports whether s has a term for the UIDVALIDITY that several of folders now share, so that all of those are unread under their keys.
func (s powerSums) hasCopiedFolder(folders []folder, points pointMapping) bool {
	isTested := map[uint32]bool{}
	return slices.ContainsFunc(folders, func(copied folder) bool {
		if !copied.sharesUIDValidity() || isTested[copied.uidValidity] {
			return false
		}
		isTested[copied.uidValidity] = true
		others := slices.DeleteFunc(slices.Clone(folders), func(other folder) bool { return other.uidValidity == copied.uidValidity })
		return s.hasFolderKey(copied.uidValidity, others, points)
	})
}

// recoverWalk returns the reply to a request whose cursor cannot be continued exactly, for the reason cause.
func (w *folderWalk) recoverWalk(cause error, folders []folder) (page, error) {
	switch {
	case len(w.refusedFolders) == 0 && (w.after.progress.hasNewStorage(folders) || w.after.progress.hasOnlyInboxLeft(folders)):
		return page{}, errStorageAbsent // A second reading would end the mailbox without the absent mail.
	case !w.layout.fitsRereadScope(), errors.Is(cause, errRefusalsChanged):
		return page{}, cause
	case w.after.progress.reread == rereadsMailbox:
		return w.appendRefusal(page{}, &refusal{owner: w.mailbox, parts: []string{"folder: " + causeMoved}})
	}
	start := uidPosition{location: location{mailboxKey: w.mailbox.key}, progress: progress{reread: rereadsMailbox}, spacing: w.after.spacing}
	return page{next: w.layout.newUIDCursor(start)}, nil
}
