package limiter

import "github.com/fedsearch/fedsearch/internal/base/fairqueue"

// class is the budget and the queue of one Class. Limiter.mutex guards it.
type class struct {
	capacity int64
	// used counts the bytes of leases, and queued those that waiters ask for.
	used, queued int64
	leaseCount   int
	// planBytes is the memory that the waiters hold already.
	planBytes, maxPlanBytes int64
	// accounts holds every account with a lease or a waiter.
	accounts map[string]*account
	waiters  fairqueue.Queue[*waiter]
}

// account is the unit of fairness.
type account struct {
	id           string
	used, queued int64
	// referenceCount counts the account's leases and waiters.
	referenceCount int
}

type waiter struct {
	lease Lease
	// done is closed once the waiter is admitted or refused. It then needs the mutex no more, for which it would wait with its plan and
	// outside the queue's bound.
	done       chan struct{}
	entry      *fairqueue.Entry[*waiter]
	isAdmitted bool
	planBytes  int64
}

func (c *class) acquireAccount(id string) *account {
	owner := c.accounts[id]
	if owner == nil {
		owner = &account{id: id}
		c.accounts[id] = owner
	}
	owner.referenceCount++
	return owner
}

func (c *class) releaseAccount(owner *account) {
	owner.referenceCount--
	if owner.referenceCount == 0 {
		delete(c.accounts, owner.id)
	}
}

func (c *class) charge(owner *account, byteCount int64) {
	c.used += byteCount
	owner.used += byteCount
}

// enqueue adds pending. The queue holds two fills of the class, which is what it can serve within MaxWait. Beyond
// that the newest waiter of the account that asks for the most is refused, and that may be pending itself.
func (c *class) enqueue(pending *waiter) {
	owner := pending.lease.account
	pending.entry = c.waiters.Push(owner.id, pending)
	c.queued += pending.lease.granted
	c.planBytes += pending.planBytes
	owner.queued += pending.lease.granted
	for c.queued > 2*c.capacity || c.planBytes > c.maxPlanBytes && c.waiters.Len() > 1 {
		c.refuse(c.selectWaiterToRefuse())
	}
}

// isNearlyFull reports whether the queue has no space for another waiter of average size.
func (c *class) isNearlyFull() bool {
	waiterCount := c.waiters.Len()
	return waiterCount > 0 && (c.planBytes+c.planBytes/int64(waiterCount) > c.maxPlanBytes || c.queued+c.queued/int64(waiterCount) > 2*c.capacity)
}

// selectWaiterToRefuse returns the newest waiter of the account that holds and asks for the most. Among equals that
// is the account that began to wait last. The queue is not empty.
func (c *class) selectWaiterToRefuse() (selected *waiter) {
	var maxBytes int64
	for _, newest := range c.waiters.IterateCallers() {
		if owner := newest.lease.account; owner.used+owner.queued >= maxBytes {
			selected = newest
			maxBytes = owner.used + owner.queued
		}
	}
	return selected
}

// dequeue removes pending, and reports whether it was still queued.
func (c *class) dequeue(pending *waiter) bool {
	wasQueued := pending.entry.Remove()
	if wasQueued {
		c.queued -= pending.lease.granted
		c.planBytes -= pending.planBytes
		pending.lease.account.queued -= pending.lease.granted
	}
	return wasQueued
}

// refuse wakes pending without a lease if it is still queued.
func (c *class) refuse(pending *waiter) {
	if c.dequeue(pending) {
		c.releaseAccount(pending.lease.account)
		close(pending.done)
	}
}

// selectWaiterToAdmit returns the oldest waiter of the account that holds the least. Among equals that is the account
// that began to wait first. The queue is not empty.
func (c *class) selectWaiterToAdmit() (selected *waiter) {
	for oldest := range c.waiters.IterateCallers() {
		if selected == nil || oldest.lease.account.used < selected.lease.account.used {
			selected = oldest
		}
		if selected.lease.account.used == 0 {
			break
		}
	}
	return selected
}

func (c *class) grant(lease *Lease) {
	c.leaseCount++
	lease.admitted = lease.granted
	c.charge(lease.account, lease.granted)
}

func (c *class) admit(pending *waiter) {
	pending.isAdmitted = true
	c.dequeue(pending)
	c.grant(&pending.lease)
	close(pending.done)
}
