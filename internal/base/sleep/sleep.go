// Package sleep waits for a time without ignoring cancellation.
package sleep

import (
	"context"
	"time"
)

// For waits for duration. It returns the error of ctx if that ends first, or has ended already.
func For(ctx context.Context, duration time.Duration) error {
	if duration <= 0 {
		return ctx.Err()
	}
	timer := time.NewTimer(duration)
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-ctx.Done():
	}
	return ctx.Err()
}

// Until waits until wakeTime, like For.
func Until(ctx context.Context, wakeTime time.Time) error { return For(ctx, time.Until(wakeTime)) }
