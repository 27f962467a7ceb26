package imap

import (
	"bytes"
	"cmp"
	"math/big"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	// modulus is the largest prime that fits in sumBytes.
	modulus  = 1<<24 - 3
	sumBytes = 3
	sumCount = 4
	// maxGrownCount leaves one of the sums to verify a solution.
	maxGrownCount = sumCount - 1
	// maxTrialCount bounds the sets of folders that one search tries, to about 0.1 s.
	maxTrialCount = 10_000_000

	// shortRemovalBits of progress.removals are in every cursor, and 8 more in its trailer.
	shortRemovalBits = 15
	catchingUpFlag   = 1 << shortRemovalBits
	// maxCreatedCount is the number of folders that a walk tolerates being created. Their subsets use up the bits of the trailer.
	// maxShortCreatedCount applies without one.
	maxCreatedCount, maxShortCreatedCount = 8, 1
)

// progress lets a walk that reads one folder after another find the messages that were moved into a folder that it
// has finished, in 14 bytes for any number of folders.
//
// Such a message gets a UID above the last one that was read there. The cursor has no space for that UID of each folder,
// so it holds the syndromes of a Reed-Solomon code over them. After the last folder they are compared with the current
// UIDs, which gives the folders that have grown and by how much, if there are at most maxGrownCount. The walk then reads
// those again from there. If there are more, removals says whether any message can have been lost.
type progress struct {
	// sums[k] is the sum of lastReadUID * point^k over the finished folders, where point follows from the folder's key. sums[0] may also hold scrambledOffset.
	sums powerSums
	// removals starts as the sum of getRemovalHash over all folders, and loses each folder's when that is finished. So it
	// ends as 0 if no message left a folder before the walk had read it, and no folder was created.
	removals uint32
	// hasTrailer is true if removals has the bits beyond shortRemovalBits. A cursor up to token format 3 lacks them.
	hasTrailer bool
	// hasUniqueStart is true if no folder shared its UIDVALIDITY when the walk entered the mailbox. It requires hasTrailer.
	hasUniqueStart bool
	// isCatchingUp is true once every folder has been finished.
	isCatchingUp bool
	// reread excludes hasTrailer, whose space it takes.
	reread rereadScope
}

type powerSums [sumCount]uint64

func (p progress) appendTo(cursor []byte) []byte {
	for _, sum := range p.sums {
		cursor = appendLittleEndian(cursor, sum, sumBytes)
	}
	p.removals %= catchingUpFlag
	if p.isCatchingUp {
		p.removals |= catchingUpFlag
	}
	return appendLittleEndian(cursor, uint64(p.removals), 2)
}

func readProgress(reader *bytes.Buffer) (p progress) {
	for index := range p.sums {
		p.sums[index] = readLittleEndian(reader, sumBytes) % modulus
	}
	last := readLittleEndian(reader, 2)
	p.removals, p.isCatchingUp = uint32(last%catchingUpFlag), last&catchingUpFlag != 0
	return p
}

func (f *folder) getRemovalHash() uint32 {
	return uint32(xxh3.HashSeed(appendLittleEndian(nil, uint64(f.countRemovals()), 4), uint64(f.key)))
}

func (s powerSums) addTerm(point, value uint64) powerSums {
	for index := range s {
		s[index] = (s[index] + value) % modulus
		value = value % modulus * point % modulus
	}
	return s
}

// eliminatePoint removes the term at point, and multiplies each other term by its distance from point. One sum fewer is valid.
func (s powerSums) eliminatePoint(point uint64) (result powerSums) {
	for index := range sumCount - 1 {
		result[index] = (s[index+1] + (modulus-point)*s[index]) % modulus
	}
	return result
}

var errMessagesMoved = source.Errorf(api.SourceChanged,
	"messages may have been moved into folders that the search had already read; restart this source, or search in a time order")

// findNextFolder returns the position before the unread messages of the folder that follows position, and that folder.
// finished is the folder of position, read to its end, or nil if it does not exist. The next folder is nil at the end of the mailbox.
func findNextFolder(position uidPosition, finished *folder, folders []folder) (uidPosition, *folder, error) {
	p := position.progress
	if position.folderKey == 0 {
		p.sums = newPowerSums(folders)
	}
	points := p.sums.detectPointMapping(folders)
	if finished == nil && hasChangedKey(folders, position.folderKey) && !p.suspendCopies(position.location, folders) {
		return position, nil, errFolderCopied
	}
	if position.folderKey == 0 {
		p.hasUniqueStart = p.hasTrailer && !slices.ContainsFunc(folders, func(f folder) bool { return f.sharesUIDValidity() })
		p.removals += sumRemovalHashes(folders)
	}
	if finished != nil {
		p.sums = p.sums.addTerm(points.computePoint(finished.key), uint64(finished.lastUID))
		if !p.isCatchingUp {
			p.removals -= finished.getRemovalHash()
		}
	}
	p.removals &= p.getRemovalMask()
	next := uidPosition{location: location{mailboxKey: position.mailboxKey}}
	if index := p.findUnreadIndex(position.folderKey, folders); index >= 0 {
		next.folderKey = folders[index].key
		if p.reread == rereadsNothing && (p.sums.hasFolderKey(folders[index].alternateKey, folders[:index], points) || p.mayHaveReadFolder(folders, index)) {
			return position, nil, errFolderCopied
		}
		next.progress = p
		return next, &folders[index], nil
	}
	return p.findGrownFolder(next, folders)
}

// findGrownFolder is findNextFolder once every folder has been finished. next is the start of the mailbox.
func (p progress) findGrownFolder(next uidPosition, folders []folder) (uidPosition, *folder, error) {
	points := p.sums.detectPointMapping(folders)
	grown, lastReadUID, isSolved := p.sums.findUniqueGrowth(folders, points)
	switch {
	case !isSolved && p.hasRemovals(folders):
		return next, nil, errMessagesMoved
	case grown == nil && p.hasNewCopies(folders):
		return rereadCopies(folders).findGrownFolder(next, folders)
	case !isSolved && p.sums.hasCopiedFolder(folders, points):
		return next, nil, errFolderCopied
	case grown != nil:
		p.sums = p.sums.addTerm(points.computePoint(grown.key), modulus-uint64(lastReadUID)%modulus)
		p.isCatchingUp = true
		next.folderKey = grown.key
		next.uid = lastReadUID
		next.progress = p
	}
	return next, grown, nil
}

// findUnreadIndex returns the index of the folder that the first pass reads after folderKey, or -1.
//
// A folder that was copied during the walk has a new key. It is left to the second pass unless sums proves that it is unread.
func (p progress) findUnreadIndex(folderKey uint32, folders []folder) int {
	index := slices.IndexFunc(folders, func(f folder) bool { return f.key > folderKey })
	if index < 0 || p.isCatchingUp {
		return -1
	}
	if !p.hasUniqueStart || !folders[index].sharesUIDValidity() {
		return index
	}
	if _, isSolved := p.sums.searchGrowth(folders[:index], p.sums.detectPointMapping(folders)); isSolved {
		return index
	}
	return slices.IndexFunc(folders, func(f folder) bool { return f.key > folderKey && !f.sharesUIDValidity() })
}

// mayHaveReadFolder reports whether a walk without hasUniqueStart may have read folders[index] under its alternateKey. Either sums
// proves that only the folders before it were read, or removals that it has had its key since the start.
func (p progress) mayHaveReadFolder(folders []folder, index int) bool {
	next := &folders[index]
	if p.hasUniqueStart || next.alternateKey == 0 || !p.hasTrailer && !next.sharesUIDValidity() || !p.mayBeNewFolder(folders, index) {
		return false
	}
	_, isSolved := p.sums.searchGrowth(folders[:index], p.sums.detectPointMapping(folders))
	return !isSolved
}

// mayBeNewFolder reports whether folders[index], the first unread one, has messages and may have got its key during the walk.
func (p progress) mayBeNewFolder(folders []folder, index int) bool {
	p = p.subtractRemovals(sumRemovalHashes(folders[index:]))
	return folders[index].messageCount > 0 && p.removals != 0 && p.hasRemovals(slices.Concat(folders[:index], folders[index+1:]))
}

func sumRemovalHashes(folders []folder) (sum uint32) {
	for index := range folders {
		sum += folders[index].getRemovalHash()
	}
	return sum
}

// suspendCopies records the folder of current and its copies as finished at current.uid, so that the second pass reads the remainder
// of each. The server does not say which is the original. It returns false unless removals proves that no unread message has left
// its folder, since such a message could be among the skipped UIDs of a copy.
func (p *progress) suspendCopies(current location, folders []folder) bool {
	if !p.hasUniqueStart || p.isCatchingUp {
		return false
	}
	originalHash, points := p.removals, p.sums.detectPointMapping(folders)
	for _, unread := range folders {
		if unread.key > current.folderKey && !unread.sharesUIDValidity() {
			originalHash -= unread.getRemovalHash()
		}
	}
	for _, copied := range folders {
		if copied.alternateKey != current.folderKey {
			continue
		}
		original := folder{key: current.folderKey, folderState: copied.folderState}
		if (originalHash-original.getRemovalHash())&p.getRemovalMask() != 0 {
			return false
		}
		p.sums = p.sums.addTerm(points.computePoint(copied.key), uint64(min(current.uid, copied.lastUID)))
	}
	return true
}

func (p progress) getRemovalMask() uint32 {
	if p.hasTrailer {
		return catchingUpFlag<<8 - 1
	}
	return catchingUpFlag - 1
}

// addRemoval makes hasRemovals true at the end of the walk.
func (p *progress) addRemoval() { p.removals = (p.removals + 1) & p.getRemovalMask() }

// hasRemovals reports whether a message may have left a folder before the walk had read it. It requires that all folders are finished.
//
// The hash of a folder that was created during the walk has been subtracted and never added. Such folders have the highest
// UIDVALIDITY on the servers that derive it from a clock or a counter.
func (p progress) hasRemovals(folders []folder) bool {
	candidateCount := maxShortCreatedCount
	if p.hasTrailer {
		candidateCount = maxCreatedCount
	}
	candidates := slices.DeleteFunc(slices.Clone(folders), func(f folder) bool { return f.lastUID != f.messageCount })
	slices.SortStableFunc(candidates, func(a, b folder) int {
		return cmp.Or(cmp.Compare(b.uidValidity, a.uidValidity), cmp.Compare(a.messageCount, b.messageCount))
	})
	remainders := []uint32{p.removals}
	for _, created := range candidates[:min(len(candidates), candidateCount)] {
		for _, remainder := range remainders {
			remainders = append(remainders, (remainder+created.getRemovalHash())&p.getRemovalMask())
		}
	}
	return !slices.Contains(remainders, 0)
}

// hasFolderKey reports whether s has a term for a folder with key besides those of finished. It can tell if at most one of those has grown.
func (s powerSums) hasFolderKey(key uint32, finished []folder, points pointMapping) bool {
	if key == 0 {
		return false
	}
	s = s.subtractFolders(finished, points)
	point := points.computePoint(key)
	isOnlyTerm := func(sums powerSums) bool {
		remainder := sums.eliminatePoint(point)
		return sums[0] != 0 && remainder[0] == 0 && remainder[1] == 0
	}
	return isOnlyTerm(s) || slices.ContainsFunc(finished, func(grown folder) bool {
		return isOnlyTerm(s.eliminatePoint(points.computePoint(grown.key)))
	})
}

// findUniqueGrowth returns the first of folders that has UIDs beyond those in s, or nil if none has or if isSolved is false.
func (s powerSums) findUniqueGrowth(folders []folder, points pointMapping) (grown *folder, lastReadUID uint32, isSolved bool) {
	search, isSolved := s.searchGrowth(folders, points)
	if !isSolved || len(search.chosen) == 0 {
		return nil, 0, isSolved
	}
	if search.isAmbiguous(points) {
		return nil, 0, false
	}
	grown = &folders[search.chosen[0]]
	return grown, grown.lastUID - uint32(search.computeGrowth(search.chosen[0])), true
}

// searchGrowth chooses the fewest of folders whose growth explains the difference between s and their last UIDs.
func (s powerSums) searchGrowth(folders []folder, points pointMapping) (search growthSearch, isSolved bool) {
	search.folders = folders
	for index := range folders {
		search.points = append(search.points, points.computePoint(folders[index].key))
		search.growth = search.growth.addTerm(search.points[index], uint64(folders[index].lastUID))
	}
	for index, sum := range points.removeOffset(s) {
		search.growth[index] = (search.growth[index] + modulus - sum) % modulus
	}
	isSolved = search.growth == (powerSums{})
	for grownCount := 1; grownCount <= maxGrownCount && !isSolved; grownCount++ {
		isSolved = search.extendSet(search.growth, 0, grownCount)
	}
	return search, isSolved
}

// growthSearch tries sets of folders until one explains growth.
type growthSearch struct {
	folders []folder
	// points has the point of each of folders, and chosen holds indexes of both.
	points     []uint64
	growth     powerSums
	chosen     []int
	trialCount int
}

// extendSet adds folders from firstIndex on until chosen has grownCount. remainder is growth without the chosen ones.
func (g *growthSearch) extendSet(remainder powerSums, firstIndex, grownCount int) bool {
	if len(g.chosen) == grownCount {
		return !slices.ContainsFunc(remainder[:sumCount-grownCount], func(sum uint64) bool { return sum != 0 }) &&
			!slices.ContainsFunc(g.chosen, func(index int) bool { return g.computeGrowth(index)-1 >= uint64(g.folders[index].lastUID) })
	}
	for index := firstIndex; index < len(g.folders) && g.trialCount < maxTrialCount; index++ {
		g.chosen = append(g.chosen, index)
		g.trialCount++
		if g.extendSet(remainder.eliminatePoint(g.points[index]), index+1, grownCount) {
			return true
		}
		g.chosen = g.chosen[:len(g.chosen)-1]
	}
	return false
}

// computeGrowth returns the number of new UIDs in the folder at the index target if only the chosen folders have grown, or 0 if two share a point.
func (g *growthSearch) computeGrowth(target int) uint64 {
	sums, factor := g.growth, uint64(1)
	for _, other := range g.chosen {
		if other != target {
			sums, factor = sums.eliminatePoint(g.points[other]), factor*(g.points[target]+modulus-g.points[other])%modulus
		}
	}
	if factor == 0 {
		return 0
	}
	return sums[0] * new(big.Int).ModInverse(new(big.Int).SetUint64(factor), big.NewInt(modulus)).Uint64() % modulus
}
