package limiter

import "sync"

// minReturnedBytes is more than a reply of rows usually takes. Such an amount was the working memory of files, which a page must
// not hold while it waits for its next reply.
const minReturnedBytes = 8 << 20

// Usage tracks how much of a lease is in use, and grows the lease when that is all of it. Bytes that are freed stay in the lease for
// the next reply, so most calls do not reach the Limiter. It is safe for concurrent use, and nothing else may resize its lease.
type Usage struct {
	lease *Lease

	mutex                  sync.Mutex
	usedBytes, leasedBytes int64
}

// NewUsage returns the usage of lease, of which usedBytes are in use already.
func NewUsage(lease *Lease, usedBytes int64) *Usage {
	return &Usage{lease: lease, usedBytes: usedBytes, leasedBytes: lease.GetSize()}
}

// GetUsedBytes returns the part of the lease that is in use.
func (u *Usage) GetUsedBytes() int64 {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.usedBytes
}

// Reserve accounts for byteCount bytes that the holder of the lease waits for. It returns ErrOverloaded if the lease cannot grow.
func (u *Usage) Reserve(byteCount int64) error {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	isReserved := u.add(byteCount, true)
	if !isReserved {
		return ErrOverloaded
	}
	return nil
}

// ReserveSpeculation accounts for byteCount bytes that nobody waits for yet, and reports whether it could. The lease does not grow
// beyond maxLeaseBytes for them.
func (u *Usage) ReserveSpeculation(byteCount, maxLeaseBytes int64) bool {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.usedBytes+byteCount <= max(maxLeaseBytes, u.leasedBytes) && u.add(byteCount, false)
}

func (u *Usage) add(byteCount int64, isNeeded bool) bool {
	u.growLease(u.usedBytes+byteCount, isNeeded)
	if u.usedBytes+byteCount > u.leasedBytes {
		return false
	}
	u.usedBytes += byteCount
	return true
}

// growLease raises leasedBytes to minBytes if the Limiter allows that.
func (u *Usage) growLease(minBytes int64, isNeeded bool) {
	if minBytes <= u.leasedBytes {
		return
	}
	hasGrown := u.lease.Grow(minBytes-u.leasedBytes, isNeeded)
	if hasGrown {
		u.leasedBytes = minBytes
	}
}

// Free ends the use of byteCount bytes that were reserved. A page returns minReturnedBytes or more to the Limiter. An export
// sizes its lease with ShrinkLease.
func (u *Usage) Free(byteCount int64) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.usedBytes -= byteCount
	if byteCount >= minReturnedBytes && u.lease.class != Export {
		u.leasedBytes = u.lease.Shrink(max(u.leasedBytes-byteCount, u.usedBytes, u.lease.admitted))
	}
}

// LeaseExportShare returns the bytes that an export should hold, at most maxBytes. The lease then has at least that size, so no other export can
// take the memory for which this one sizes its replies.
func (u *Usage) LeaseExportShare(maxBytes int64) int64 {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	share := min(u.lease.GetExportShare(), maxBytes)
	u.growLease(share, false)
	return min(share, u.leasedBytes)
}

// ShrinkLease returns the unused part of the lease to the Limiter, but keeps minBytes.
func (u *Usage) ShrinkLease(minBytes int64) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.leasedBytes = u.lease.Shrink(max(u.usedBytes, minBytes))
}
