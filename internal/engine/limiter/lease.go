package limiter

// estimateToleranceBytes is the growth that any page may need beyond twice its estimate.
const estimateToleranceBytes = 1 << 20

// Lease is the memory of one admitted page or export. It is safe for concurrent use.
type Lease struct {
	limiter *Limiter
	class   Class
	// account is nil after Release. Limiter.mutex guards it and granted.
	account *account
	granted int64
	// admitted is the first value of granted.
	admitted int64
	// refusedSize is the size that an export needed when the other exports left no space for it, or zero.
	refusedSize int64
	// hasLargeStep is true once a needed reply has asked for largeStepPercent at once.
	hasLargeStep bool
}

// GetSize returns the bytes that the lease holds.
func (l *Lease) GetSize() int64 {
	l.limiter.mutex.Lock()
	defer l.limiter.mutex.Unlock()
	return l.granted
}

// GetRefusedSize returns the size that an export needed when the other exports left no space for it, or zero.
func (l *Lease) GetRefusedSize() int64 {
	l.limiter.mutex.Lock()
	defer l.limiter.mutex.Unlock()
	return l.refusedSize
}

// HasExportSpace reports whether the running exports leave byteCount bytes for another.
func (l *Limiter) HasExportSpace(byteCount int64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	exports := &l.classes[Export]
	return exports.leaseCount == 0 || exports.used+byteCount <= exports.capacity
}

// GetExportShare returns the bytes that one export should hold. That is an equal part of the read-ahead, counting the queued exports,
// and no more than three quarters of what the others leave, because an export whose client stops reading keeps what it has.
func (l *Lease) GetExportShare() int64 {
	l.limiter.mutex.Lock()
	defer l.limiter.mutex.Unlock()
	exports := &l.limiter.classes[Export]
	readAheadBytes := l.limiter.getExportReadAheadBytes()
	equalShare := readAheadBytes / int64(max(exports.leaseCount+exports.waiters.Len(), 1))
	otherBytes := exports.used - l.granted
	return max(min(equalShare, readAheadBytes-otherBytes, (exports.capacity-otherBytes)*3/4, l.granted+l.limiter.getFreeBytes(Export)), 0)
}

func (l *Limiter) getExportReadAheadBytes() int64 {
	return l.classes[Export].capacity * exportReadAheadPercent / exportPercent
}

// Grow adds byteCount bytes without waiting, and reports whether it could. A reply that the page needs may exceed
// the capacity, up to the hard limit.
func (l *Lease) Grow(byteCount int64, isNeeded bool) bool {
	limiter := l.limiter
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	l.hasLargeStep = l.hasLargeStep || isNeeded && byteCount >= limiter.getShare(largeStepPercent)
	switch {
	case l.account == nil:
		return false
	case isNeeded && !l.fitsHardLimit(byteCount):
		limiter.metrics.refusals[l.class].Inc()
		return false
	case !isNeeded && !l.canSpeculate(byteCount):
		limiter.metrics.shedRequests.Inc()
		return false
	}
	l.granted += byteCount
	limiter.classes[l.class].charge(l.account, byteCount)
	return true
}

// fitsHardLimit reports whether a needed reply may add byteCount bytes. Exports and large queries hold memory for minutes, so they stay
// within their class, and an export that cannot resumes later from its checkpoint. A single one must always progress.
func (l *Lease) fitsHardLimit(byteCount int64) bool {
	if own := &l.limiter.classes[l.class]; (l.class == Export || l.class == LargeQuery) && own.leaseCount > 1 && own.used+byteCount > own.capacity {
		l.refusedSize = l.granted + byteCount
		return false
	}
	return l.limiter.getUsed()+byteCount <= l.limiter.getHardLimit(l) || l.limiter.fitsMinimumShare(l, byteCount)
}

// canSpeculate reports whether speculation may add byteCount bytes. Admission fills the budget to its capacity, so
// a small lease may use half of the headroom: pausing it would only hold its memory for longer. A large lease gets
// only what is free and unclaimed. A page that outgrows its estimate, as on a node that has yet to see a source's
// rows, gets only the first half of the capacity: the pages admitted with it will need the rest.
func (l *Lease) canSpeculate(byteCount int64) bool {
	limiter := l.limiter
	size, used := l.granted+byteCount, limiter.getUsed()+byteCount
	switch isNearEstimate := size <= 2*l.admitted+estimateToleranceBytes; {
	case l.class != Export && isNearEstimate && size <= limiter.classes[Bulk].capacity/16:
		return used <= (limiter.capacity+limiter.hardLimit)/2
	case l.class != Export && !isNearEstimate && used > limiter.capacity/2:
		return false
	case l.class == Export && limiter.classes[Export].used+byteCount > limiter.getExportReadAheadBytes():
		return false
	}
	return !limiter.hasWaiters() && byteCount <= limiter.getFreeBytes(l.class)
}

// Release returns the memory. Later calls do nothing.
func (l *Lease) Release() {
	limiter := l.limiter
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	if l.account == nil {
		return
	}
	limiter.classes[l.class].charge(l.account, -l.granted)
	limiter.classes[l.class].releaseAccount(l.account)
	limiter.classes[l.class].leaseCount--
	l.account = nil
	limiter.admitWaiters()
}

// Shrink returns what the lease holds beyond usedBytes, and returns its size.
func (l *Lease) Shrink(usedBytes int64) int64 {
	limiter := l.limiter
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	if l.account != nil && usedBytes < l.granted {
		limiter.classes[l.class].charge(l.account, usedBytes-l.granted)
		l.granted = usedBytes
		limiter.admitWaiters()
	}
	return l.granted
}
