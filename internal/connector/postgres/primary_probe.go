package postgres

import (
	"context"
	"sync"
	"time"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	// primaryProbeInterval separates the searches for a primary while a standby is read.
	primaryProbeInterval = 10 * time.Second
	primaryProbeTimeout  = 30 * time.Second
)

// errPrimaryAnswers makes the pool replace its connections, so that the retry reaches the primary.
var errPrimaryAnswers = source.Errorf(api.SourceUnreachable, "a primary answers again, and will be read in place of the standby")

// primaryProbe looks for a primary while a standby is read. It runs beside the requests, which a silent host would otherwise delay.
// It is safe for concurrent use.
type primaryProbe struct {
	connect func(context.Context) (*connection, error)

	mutex sync.Mutex
	// cancel ends the running probe, and is nil without one.
	cancel context.CancelFunc
	// endTime is that of the last probe, and successTime that of the last that reached a primary.
	endTime, successTime time.Time
	running              sync.WaitGroup
}

func newPrimaryProbe(connect func(context.Context) (*connection, error)) *primaryProbe {
	return &primaryProbe{connect: connect}
}

// hasFoundPrimary reports whether a primary has answered since loginTime, which is that of a standby. It starts a probe if one is due.
func (p *primaryProbe) hasFoundPrimary(loginTime time.Time) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.successTime.After(loginTime) {
		return true
	}
	if p.cancel == nil && min(time.Since(loginTime), time.Since(p.endTime)) >= primaryProbeInterval {
		var ctx context.Context
		ctx, p.cancel = context.WithTimeout(context.Background(), primaryProbeTimeout)
		p.running.Go(func() { p.runProbe(ctx) })
	}
	return false
}

func (p *primaryProbe) runProbe(ctx context.Context) {
	opened, err := func() (_ *connection, err error) {
		defer source.RecoverPanic(&err)
		return p.connect(ctx)
	}()
	if err == nil {
		opened.Close()
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.cancel()
	p.cancel, p.endTime = nil, time.Now()
	if err == nil && !opened.role.isStandby {
		p.successTime = p.endTime
	}
}

// close is called once no connection is left.
func (p *primaryProbe) close() {
	p.mutex.Lock()
	if p.cancel != nil {
		p.cancel()
	}
	p.mutex.Unlock()
	p.running.Wait()
}
