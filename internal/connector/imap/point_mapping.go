package imap

// scrambledOffset is added to sums[0] if a walk uses scrambled points, because a cursor has no free bit. A walk does so if the last
// UIDs of its mailbox total less than half of this offset at the start.
const scrambledOffset = 1 << 23

// pointMapping gives each folder key its point in powerSums.
//
// Dovecot gives the folders of a mailbox consecutive keys. At consecutive points, small growths have equal sums: 1, 0, 6, 0, 1 has those of
// 0, 4, 0, 4, 0. Scrambled points have no such relations. The cursors of earlier releases have consecutive ones.
type pointMapping struct{ isScrambled bool }

func sumLastUIDs(folders []folder) (total uint64) {
	for index := range folders {
		total += uint64(folders[index].lastUID)
	}
	return total
}

// newPowerSums returns the sums of a walk that has finished none of folders.
func newPowerSums(folders []folder) (s powerSums) {
	if sumLastUIDs(folders) < scrambledOffset/2 {
		s[0] = scrambledOffset
	}
	return s
}

// detectPointMapping requires all folders of the walk. Without scrambledOffset, s[0] is at most the total of their last UIDs. A wrong
// result, as after the deletion of a folder with millions of UIDs, leaves s without a solution.
func (s powerSums) detectPointMapping(folders []folder) pointMapping {
	return pointMapping{isScrambled: s[0] >= scrambledOffset && sumLastUIDs(folders) < scrambledOffset}
}

// computePoint scrambles by the power 257, which is a permutation because 257 does not divide modulus-1.
func (m pointMapping) computePoint(folderKey uint32) uint64 {
	point := uint64(folderKey)%(modulus-1) + 1
	if !m.isScrambled {
		return point
	}
	power := point
	for range 8 {
		power = power * power % modulus
	}
	return power * point % modulus
}

func (m pointMapping) removeOffset(sums powerSums) powerSums {
	if m.isScrambled {
		sums[0] -= scrambledOffset
	}
	return sums
}

// isAmbiguous reports whether another growth of the folders may have the same sums as the chosen one. Only consecutive
// points have such relations, and there the variance of the points leaves a single grown folder no alternative.
func (g *growthSearch) isAmbiguous(points pointMapping) bool {
	if points.isScrambled || len(g.chosen) == 1 || len(g.folders) <= sumCount {
		return false
	}
	g.trialCount = 0
	return g.countSolutions(g.growth, 0) != 1 || g.trialCount >= maxTrialCount
}

// countSolutions counts the ways to divide the remainder[0] new UIDs among the folders from index on that explain
// remainder. It stops at two, or at maxTrialCount.
func (g *growthSearch) countSolutions(remainder powerSums, index int) (solutionCount int) {
	if remainder == (powerSums{}) {
		return 1
	}
	if index == len(g.folders) {
		return 0
	}
	maxGrowth := min(remainder[0], uint64(g.folders[index].lastUID))
	for growth := uint64(0); growth <= maxGrowth && solutionCount < 2 && g.trialCount < maxTrialCount; growth++ {
		g.trialCount++
		solutionCount += g.countSolutions(remainder.addTerm(g.points[index], modulus-growth), index+1)
	}
	return solutionCount
}
