package imap

import (
	"slices"

	"github.com/zeebo/xxh3"
)

// The copies of a message are the keys of one mailbox that share their time and identity. A move changes their order, so a
// cursor among them holds a copyProgress instead of a folder and a UID.

const (
	copyDigestBits = 27
	copyDigestMask = 1<<copyDigestBits - 1
	// maxEnumeratedCopyCount bounds the copies of which every subset is compared with the digests.
	maxEnumeratedCopyCount = 8
)

// copyProgress identifies the delivered and the remaining copies of a message in 55 bits.
type copyProgress struct {
	deliveredDigest, remainingDigest uint64
	// mayRepeat is true if the remaining copies may include delivered ones.
	mayRepeat bool
}

// encodeLocation returns a location whose folderKey has a zero high byte.
func (p copyProgress) encodeLocation(mailboxKey uint64) location {
	packed := (p.deliveredDigest<<copyDigestBits | p.remainingDigest) << 1
	if p.mayRepeat {
		packed |= 1
	}
	return location{mailboxKey, uint32(packed >> 32), uint32(packed)}
}

func decodeCopyProgress(encoded location) copyProgress {
	packed := uint64(encoded.folderKey)<<32 | uint64(encoded.uid)
	return copyProgress{
		mayRepeat: packed&1 != 0, remainingDigest: packed >> 1 & copyDigestMask,
		deliveredDigest: packed >> (1 + copyDigestBits) & copyDigestMask,
	}
}

// xorDigests is its own inverse. With another mask, the result identifies no copies.
func (p copyProgress) xorDigests(mask uint32) copyProgress {
	p.deliveredDigest ^= uint64(mask) & copyDigestMask
	p.remainingDigest ^= uint64(mask) & copyDigestMask
	return p
}

func hashCopy(key timeKey) uint64 { return xxh3.Hash(cursorLayout{}.encodeLocation(key.location)) }

// newCopyProgress returns the progress before the first of copies.
func newCopyProgress(copies []timeKey) (p copyProgress) {
	for _, key := range copies {
		p.remainingDigest = (p.remainingDigest + hashCopy(key)) & copyDigestMask
	}
	return p
}

func (p copyProgress) addDelivery(key timeKey) copyProgress {
	p.deliveredDigest = (p.deliveredDigest + hashCopy(key)) & copyDigestMask
	p.remainingDigest = (p.remainingDigest - hashCopy(key)) & copyDigestMask
	return p
}

// countCopies returns the number of leading keys that are copies of original.
func countCopies(keys []timeKey, original timeKey) int {
	index := slices.IndexFunc(keys, func(key timeKey) bool {
		return key.unixTime != original.unixTime || key.identity != original.identity || key.mailboxKey != original.mailboxKey
	})
	if index < 0 {
		return len(keys)
	}
	return index
}

// selectRemaining returns those of copies that follow p, and the progress before them. It is exact if either the delivered or
// the remaining copies are unchanged. Otherwise it returns all copies, and sets mayRepeat.
func (p copyProgress) selectRemaining(copies []timeKey) (_ []timeKey, _ copyProgress, isExact bool) {
	start := newCopyProgress(copies)
	start.mayRepeat = p.mayRepeat
	prefix := start
	for index, key := range copies {
		if prefix = prefix.addDelivery(key); prefix == p {
			return copies[index+1:], p, true
		}
	}
	// The ascending masks try the delivered copies before any superset of them, which would omit a new copy.
	for mask := 0; len(copies) <= maxEnumeratedCopyCount && mask < 1<<len(copies); mask++ {
		var remaining []timeKey
		candidate := start
		for index, key := range copies {
			if mask>>index&1 == 0 {
				remaining = append(remaining, key)
			} else {
				candidate = candidate.addDelivery(key)
			}
		}
		if candidate.deliveredDigest == p.deliveredDigest || candidate.remainingDigest == p.remainingDigest {
			return remaining, candidate, true
		}
	}
	start.mayRepeat = true
	return copies, start, false
}
