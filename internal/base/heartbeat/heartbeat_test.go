package heartbeat

import (
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestRunSendsOnlyDuringWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sendCount := 0
		err := Run(func() error { sendCount++; return nil }, t.Fail, func() error { time.Sleep(3*Interval + time.Second); return io.EOF })
		time.Sleep(3 * Interval)
		require.ErrorIs(t, err, io.EOF)
		assert.Equal(t, 3, sendCount)
	})
}

func TestRunCancelsWorkWhenSendFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		runUntilCanceled := func(send func() error) error {
			ctx, cancel := context.WithCancel(t.Context())
			return Run(send, cancel, func() error { <-ctx.Done(); return ctx.Err() })
		}
		require.ErrorIs(t, runUntilCanceled(func() error { return io.ErrClosedPipe }), io.ErrClosedPipe)
		assert.PanicsWithValue(t, "defect", func() { _ = runUntilCanceled(func() error { panic("defect") }) })
	})
}
