package imap

import (
	"slices"

	"github.com/zeebo/xxh3"
)

// The copies of a message are the keys of one mailbox that share their time and identity. A move changes their order, so a
// cursor among them holds a copyProgress instead of a UID.

const (
	// copyProgressFlag marks an encoded copyProgress, which thereby exceeds the usual UIDs.
	copyProgressFlag = 1 << 31
	mayRepeatFlag    = 1 << 30
	copyDigestMask   = mayRepeatFlag - 1
	// maxEnumeratedCopyCount bounds the copies of which every subset is compared with a digest.
	maxEnumeratedCopyCount = 8
)

// copyProgress identifies the delivered copies of a message.
type copyProgress struct {
	digest uint32
	// mayRepeat is true if the remaining copies may include delivered ones.
	mayRepeat bool
}

// encodeUID applies an XOR with mask to the digest. With another mask, decodeCopyProgress identifies no copies.
func (p copyProgress) encodeUID(mask uint32) uint32 {
	uid := copyProgressFlag | (p.digest^mask)&copyDigestMask
	if p.mayRepeat {
		uid |= mayRepeatFlag
	}
	return uid
}

func decodeCopyProgress(uid, mask uint32) copyProgress {
	return copyProgress{digest: (uid ^ mask) & copyDigestMask, mayRepeat: uid&mayRepeatFlag != 0}
}

func (p copyProgress) addDelivery(key timeKey) copyProgress {
	p.digest ^= uint32(xxh3.Hash(cursorLayout{}.encodeLocation(key.location))) & copyDigestMask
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

// selectRemaining returns those of copies that follow p, and the progress before them. It is exact if the delivered copies are
// unchanged. Otherwise it returns all copies, and sets mayRepeat.
func (p copyProgress) selectRemaining(copies []timeKey) (_ []timeKey, _ copyProgress, isExact bool) {
	var prefix copyProgress
	if p.digest == prefix.digest {
		return copies, p, true
	}
	for index, key := range copies {
		if prefix = prefix.addDelivery(key); prefix.digest == p.digest {
			return copies[index+1:], p, true
		}
	}
	for mask := 1; len(copies) <= maxEnumeratedCopyCount && mask < 1<<len(copies); mask++ {
		var remaining []timeKey
		var subset copyProgress
		for index, key := range copies {
			if mask>>index&1 == 0 {
				remaining = append(remaining, key)
			} else {
				subset = subset.addDelivery(key)
			}
		}
		if subset.digest == p.digest {
			return remaining, p, true
		}
	}
	return copies, copyProgress{mayRepeat: true}, false
}
