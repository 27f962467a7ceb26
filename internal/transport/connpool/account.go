package connpool

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/transport/network"
)

const (
	// minEvictionAge is the idle time from which a pool that has a connection may replace one of another pool.
	minEvictionAge = time.Second
	// refusalDuration is how long an account stays at the size at which the server refused a further connection.
	refusalDuration = 10 * time.Second
	// accountWarmDivisor bounds the warm connections of an account to a third of its maximum.
	accountWarmDivisor = 3
	// loginRetryInterval separates the logins with credentials that the server has rejected, since each may lock the
	// account. The rejection is reported until a login succeeds or loginFailureLifetime has passed without one.
	loginRetryInterval   = 15 * time.Second
	loginFailureLifetime = 2 * time.Minute
)

var errClosed = errors.New("connpool: the pool is closed")

var (
	accountsMutex sync.Mutex
	accountByKey  = map[string]*account{}
)

// account holds the connections of all pools of this process that count against one limit of a server. A pool that
// finds the account full replaces an idle connection of another pool.
type account struct {
	key string
	// memberCount is guarded by accountsMutex.
	memberCount int

	// mutex also guards the members.
	mutex sync.Mutex
	// slotCount counts the connections that are open or being opened, and dialCount the latter.
	slotCount, dialCount int
	// idle is ordered by idleTime, and waiters by arrival.
	idle           []*resource
	waiters        []*waiter
	refusedCount   int
	refusalEndTime time.Time
}

// member is the state of one pool.
type member struct {
	*group
	login                string
	slotCount, dialCount int
	// warmCount is the number of connections that stay open while the pool is idle.
	warmCount int
	// generation rises when the open connections are presumed broken.
	generation int
	// loginFailure is set if the server rejected the credentials of the last dial, which ended at loginFailureTime.
	loginFailure     error
	loginFailureTime time.Time
	// silenceTimer runs from the first operation that no reply has followed. minDialDuration is that of the fastest dial, or 0.
	silenceTimer                      *time.Timer
	minDialDuration, lastDialDuration time.Duration
	// busy holds the connections in use. briefDuration is that of the last brief operation.
	busy          map[*resource]struct{}
	briefDuration time.Duration
	// pipelineCapacity is the number of operations beyond the first that the busy connections can hold. It is read without the mutex.
	pipelineCapacity atomic.Int64
}

type resource struct {
	Connection
	member     *member
	generation int
	// progressTime is when the connection was last taken while idle, or an operation on it ended.
	idleTime, progressTime time.Time
	// userCount counts its operations, and slowCount those that are not brief.
	userCount, slowCount int
	isBroken             bool
}

// joinAccount returns an account of its own for the empty key.
func joinAccount(key string) *account {
	accountsMutex.Lock()
	defer accountsMutex.Unlock()
	if key == "" {
		return &account{}
	}
	if accountByKey[key] == nil {
		accountByKey[key] = &account{key: key}
	}
	accountByKey[key].memberCount++
	return accountByKey[key]
}

func (a *account) leave() {
	accountsMutex.Lock()
	defer accountsMutex.Unlock()
	a.memberCount--
	if a.memberCount == 0 {
		delete(accountByKey, a.key)
	}
}

// release closes the connection after its last operation if err is set.
func (m *member) release(ended usage, err error) {
	a, r := m.account, ended.resource
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if !errors.Is(err, context.Canceled) {
		m.endSilence()
	}
	// What broke this connection, such as a restart of the server, has probably broken the others too.
	// A retry must not pick one of them.
	if hasCode(err, api.SourceUnreachable) && !r.isBroken {
		m.generation++
		m.closeIdle()
	}
	r.isBroken = r.isBroken || err != nil
	switch isLast := m.endUsage(ended); {
	case !isLast:
	case r.isBroken || r.generation != m.generation || m.size.IsShared && (m.slotCount > m.getLimit(m.size.Max) || a.slotCount > m.getAccountLimit()):
		a.closeResource(r)
	default:
		r.idleTime, a.idle = time.Now(), append(a.idle, r)
	}
	m.rebalance()
	if errors.Is(err, context.Canceled) {
		m.dialWarmConnections()
	}
}

func hasCode(err error, codes ...api.SourceCode) bool {
	failure, isFailure := errors.AsType[*source.Error](err)
	return isFailure && slices.Contains(codes, failure.Code)
}

// The mutex of the account is held in all of the following but addConnection.

func (a *account) removeWaiter(w *waiter) bool {
	index := slices.Index(a.waiters, w)
	if index >= 0 {
		a.waiters = slices.Delete(a.waiters, index, index+1)
	}
	return index >= 0
}

func (a *account) closeResource(r *resource) {
	a.slotCount--
	r.member.slotCount--
	go func() {
		r.Close()
		r.member.slots.Done()
	}()
}

// takeIdleAt removes the idle connection at index. It returns nil for a negative index.
func (a *account) takeIdleAt(index int) *resource {
	if index < 0 {
		return nil
	}
	r := a.idle[index]
	a.idle = slices.Delete(a.idle, index, index+1)
	return r
}

// takeIdle removes the idle connections that shouldTake accepts, oldest first.
func (a *account) takeIdle(shouldTake func(*resource) bool) (taken []*resource) {
	a.idle = slices.DeleteFunc(a.idle, func(r *resource) bool {
		isTaken := shouldTake(r)
		if isTaken {
			taken = append(taken, r)
		}
		return isTaken
	})
	return taken
}

func (m *member) closeIdle() {
	for _, r := range m.account.takeIdle(func(r *resource) bool { return r.member == m }) {
		m.account.closeResource(r)
	}
}

func (m *member) getAccountLimit() int { return m.getLimit(max(m.size.AccountMax, m.size.Max)) }

func (m *member) hasAccountRoom() bool {
	a := m.account
	isRefused := a.slotCount >= a.refusedCount && time.Now().Before(a.refusalEndTime)
	return a.slotCount < m.getAccountLimit() && !isRefused
}

// rebalance serves the waiters, and closes the connections that the pool may not keep.
func (m *member) rebalance() {
	m.account.dispatch()
	if !m.keepsIdle {
		m.closeIdle()
	}
}

// dialWarmConnections opens the missing warm connections. The first is opened alone, to test the credentials once.
func (m *member) dialWarmConnections() {
	for m.keepsIdle && m.slotCount < m.warmCount && m.account.slotCount < m.accountWarmCount && m.hasAccountRoom() {
		if m.dialCount > 0 && m.dialCount == m.slotCount {
			return
		}
		m.startDial(nil)
	}
}

// startDial opens a connection for w, or one for later requests if w is nil. It continues if w leaves.
func (m *member) startDial(w *waiter) {
	m.slots.Add(1)
	m.slotCount++
	m.dialCount++
	m.account.slotCount++
	m.account.dialCount++
	if w != nil {
		w.hasDial = true
	}
	go m.addConnection(w)
}

func (m *member) addConnection(w *waiter) {
	endDial := network.TrackDial()
	defer endDial()
	startTime := time.Now()
	connection, err := m.connect(m.login)
	a := m.account
	a.mutex.Lock()
	defer a.mutex.Unlock()
	defer m.rebalance()
	m.dialCount--
	a.dialCount--
	m.loginFailure = nil
	if err != nil {
		m.recordDialFailure(w, err)
		return
	}
	m.lastDialDuration = time.Since(startTime)
	if m.minDialDuration == 0 || m.lastDialDuration < m.minDialDuration {
		m.minDialDuration = m.lastDialDuration
	}
	r := &resource{Connection: connection, member: m, generation: m.generation, idleTime: time.Now()}
	if a.removeWaiter(w) {
		w.granted <- grant{usage: m.startUsage(r, w.isBrief)}
	} else {
		a.idle = append(a.idle, r)
	}
	m.dialWarmConnections()
}

func (m *member) recordDialFailure(w *waiter, err error) {
	a := m.account
	m.slots.Done()
	m.slotCount--
	a.slotCount--
	// A server that is at its limit still serves the open connections, so the request waits for one of them.
	isAtLimit := a.slotCount > 0 && hasCode(err, api.SourceUnreachable, api.SourceRateLimited)
	switch {
	case source.IsAuthenticationFailure(err):
		isAtLimit = false
		m.loginFailure, m.loginFailureTime = err, time.Now()
	case isAtLimit:
		a.refusedCount, a.refusalEndTime = a.slotCount, time.Now().Add(refusalDuration)
	default:
		a.refusalEndTime = time.Time{}
	}
	if isAtLimit && w != nil && !w.wasRefused {
		w.hasDial = false
		w.wasRefused = true
	} else if a.removeWaiter(w) {
		w.granted <- grant{err: err}
	}
	// Without any connection, a dial for each further waiter would only repeat the failure.
	a.waiters = slices.DeleteFunc(a.waiters, func(other *waiter) bool {
		hasFailed := a.slotCount == 0 && other.member == m
		if hasFailed {
			other.granted <- grant{err: err}
		}
		return hasFailed
	})
}
