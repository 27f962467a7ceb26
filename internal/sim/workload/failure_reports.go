package workload

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/fedsearch/fedsearch/internal/base/sleep"
	"github.com/fedsearch/fedsearch/internal/sim/workload/apiclient"
)

const reportPollInterval = 10 * time.Millisecond

func (d *driver) recordFailureReports(reply *apiclient.Reply) {
	for _, failure := range reply.ListFailures() {
		d.mutex.Lock()
		d.reportTimeBySource[failure.Source] = time.Now()
		d.mutex.Unlock()
	}
}

// waitUntilReported implements FaultSpec.LastsUntilReported. It fails after Spec.PageTimeout.
func (d *driver) waitUntilReported(ctx context.Context, fault *FaultSpec, activationTime time.Time) error {
	isReported := func(sourceIndex int) bool {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		return d.reportTimeBySource[d.target.Federation.Sources[sourceIndex].Name].After(activationTime)
	}
	deadline := time.Now().Add(d.spec.PageTimeout)
	for fault.LastsUntilReported && !slices.ContainsFunc(fault.Sources, isReported) && ctx.Err() == nil {
		if time.Now().After(deadline) {
			return fmt.Errorf("%s: no reply named one of these sources within page_timeout %v", fault.describe(), d.spec.PageTimeout)
		}
		_ = sleep.Until(ctx, time.Now().Add(reportPollInterval)) // The loop checks ctx.
	}
	return nil
}
