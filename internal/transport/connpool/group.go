package connpool

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/fedsearch/fedsearch/internal/base/sleep"
	"github.com/fedsearch/fedsearch/internal/transport/network"
)

// Group holds the connections of a source that logs in under several names, with one Pool for each. Size.Max and
// Size.Warm apply to each pool, and Size.AccountMax to all of them. It is safe for concurrent use.
type Group[C Connection] struct{ group *group }

// group is what the pools of one source share. The mutex of the account guards the fields from memberByLogin on.
type group struct {
	account     *account
	size        Size
	connect     func(login string) (Connection, error)
	cancelDials context.CancelFunc
	// slots counts the connections that are open, being opened or being closed.
	slots sync.WaitGroup

	memberByLogin map[string]*member
	// accountWarmCount bounds the connections of the account that stay open while it is idle.
	accountWarmCount int
	// keepsIdle is false once keepWarm has ended, after close, and for a standby before keepWarm.
	keepsIdle, isClosed bool
	// isWhole is true during a keepWarm that is not minimal.
	isWhole bool
}

// NewGroup returns a group without connections.
func NewGroup[C Connection](size Size, connect func(ctx context.Context, login string) (C, error)) (*Group[C], error) {
	if size.Max < 1 {
		return nil, fmt.Errorf("connpool: size.Max is %d; expected at least 1", size.Max)
	}
	ctx, cancel := context.WithCancel(context.Background())
	return &Group[C]{&group{
		account: joinAccount(size.AccountKey), size: size, cancelDials: cancel, memberByLogin: map[string]*member{}, keepsIdle: !size.IsStandby,
		connect: func(login string) (Connection, error) {
			ctx, cancel := sleep.WithRunningTimeout(ctx, connectTimeout)
			defer cancel()
			return connect(ctx, login)
		},
	}}, nil
}

// GetPool returns the pool of login. The group's KeepWarm and Close replace those of the pool.
func (g *Group[C]) GetPool(login string) *Pool[C] {
	g.group.account.mutex.Lock()
	defer g.group.account.mutex.Unlock()
	return &Pool[C]{g.group.getMember(login)}
}

// KeepWarm is Pool.KeepWarm for the logins that listLogins currently returns. They share Size.AccountMax equally, so
// none is warm if they outnumber it.
func (g *Group[C]) KeepWarm(ctx context.Context, listLogins func(context.Context) []string) {
	g.group.keepWarm(ctx, listLogins)
}

// Close closes the connections once the operations in flight have ended.
func (g *Group[C]) Close() { g.group.close() }

func (g *group) getMember(login string) *member {
	if g.memberByLogin[login] == nil {
		g.memberByLogin[login] = &member{group: g, login: login, busy: map[*resource]struct{}{}}
	}
	return g.memberByLogin[login]
}

func (g *group) keepWarm(ctx context.Context, listLogins func(context.Context) []string) {
	isWhole := !network.IsMinimal(ctx)
	g.setKeepsIdle(isWhole || g.size.Max > 1, isWhole)
	defer g.setKeepsIdle(false, false)
	for {
		if isWhole {
			g.setWarmLogins(listLogins(ctx))
		}
		if sleep.For(ctx, maintenanceInterval) != nil {
			return
		}
		g.pingIdleConnections(ctx)
	}
}

// getLimit returns the part of limit that applies now. The mutex of the account is held.
func (g *group) getLimit(limit int) int {
	if g.size.IsShared && !g.isWhole {
		return max(limit/2, 1)
	}
	return limit
}

func (g *group) setKeepsIdle(keepsIdle, isWhole bool) {
	a := g.account
	a.mutex.Lock()
	defer a.mutex.Unlock()
	g.keepsIdle, g.isWhole = keepsIdle && !g.isClosed, isWhole
	for _, m := range g.memberByLogin {
		m.warmCount = 0
	}
	for _, r := range a.takeIdle(func(r *resource) bool { return !r.member.keepsIdle }) {
		a.closeResource(r)
	}
	a.dispatch()
}

// setWarmLogins opens the warm connections of logins. The next request meets the failure of such a dial, and reports it.
func (g *group) setWarmLogins(logins []string) {
	g.account.mutex.Lock()
	defer g.account.mutex.Unlock()
	for _, m := range g.memberByLogin {
		m.warmCount = 0
	}
	warmCount := min(g.size.Warm, max(g.size.Max, g.size.AccountMax)/max(1, len(logins)))
	g.accountWarmCount = max(warmCount*len(logins), g.size.AccountMax/accountWarmDivisor)
	if warmCount == 0 {
		return
	}
	for _, login := range logins {
		m := g.getMember(login)
		m.warmCount = warmCount
		if m.hasLoginFailure() {
			m.retryLogin()
		} else {
			m.dialWarmConnections()
		}
	}
}

// pingIdleConnections checks one connection at a time, so that a request finds the others idle.
func (g *group) pingIdleConnections(ctx context.Context) {
	dueTime := time.Now().Add(-maintenanceInterval)
	for r := g.takeDueConnection(dueTime); r.resource != nil; r = g.takeDueConnection(dueTime) {
		pingContext, cancel := context.WithTimeout(ctx, pingTimeout)
		r.member.release(r, r.Ping(pingContext))
		cancel()
	}
}

// takeDueConnection returns a warm connection that has been idle since dueTime, or the zero value. It closes the surplus ones.
func (g *group) takeDueConnection(dueTime time.Time) usage {
	a := g.account
	a.mutex.Lock()
	defer a.mutex.Unlock()
	defer a.dispatch()
	for {
		r := a.takeIdleAt(slices.IndexFunc(a.idle, func(r *resource) bool { return r.member.group == g && !r.idleTime.After(dueTime) }))
		if r == nil {
			return usage{}
		}
		if r.member.slotCount <= r.member.warmCount && a.countWarmConnections(r) <= g.accountWarmCount {
			return r.member.startUsage(r, false)
		}
		a.closeResource(r)
	}
}

// countWarmConnections returns how many of taken and the idle connections their pools would keep.
func (a *account) countWarmConnections(taken *resource) (warmCount int) {
	idleCountByMember := map[*member]int{taken.member: 1}
	for _, r := range a.idle {
		idleCountByMember[r.member]++
	}
	for m, idleCount := range idleCountByMember {
		warmCount += min(idleCount, m.warmCount)
	}
	return warmCount
}

func (g *group) close() {
	g.account.mutex.Lock()
	wasClosed := g.isClosed
	g.isClosed = true
	g.account.mutex.Unlock()
	g.setKeepsIdle(false, false)
	g.cancelDials()
	g.slots.Wait()
	if !wasClosed {
		g.account.leave()
	}
}
