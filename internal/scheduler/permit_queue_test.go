package scheduler

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/config"
)

func TestExpiredShareAdmitsNothingAndTimesNothingOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		permits := newPolicy(config.Source{}, 1).NewPermitQueue(nil)
		permits.SetShare(Share{EndTime: time.Now().Add(time.Second)}, testTimeout)
		time.Sleep(time.Second)
		startTime := time.Now()
		time.AfterFunc(2*testTimeout, func() { permits.SetShare(Share{EndTime: time.Now().Add(time.Second)}, testTimeout) })
		_, err := permits.Acquire(t.Context(), Call{})
		require.NoError(t, err)
		assert.Equal(t, 2*testTimeout, time.Since(startTime))
	})
}

func TestTimeoutUnderAReducedShareBlamesNoSource(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		expected := errors.New("the share is reduced")
		permits := newPolicy(config.Source{}, 1).NewPermitQueue(expected)
		permits.SetShare(Share{Limits: config.Limits{MaxConcurrency: 1}, IsReduced: true, EndTime: time.Now().Add(never)}, testTimeout)
		_, err := permits.Acquire(t.Context(), Call{})
		require.NoError(t, err)
		_, err = permits.Acquire(t.Context(), Call{})
		require.ErrorIs(t, err, expected)
	})
}

func TestReplacementCountsTheRequestsOfItsPredecessorUnderItsOwnLimits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		previous := newPolicy(config.Source{Limits: config.Limits{MaxConcurrency: 1}}, 1)
		next := newPolicy(config.Source{Limits: config.Limits{MaxConcurrency: 2}}, 1)
		next.InheritQueue(previous)
		_, err := previous.Acquire(t.Context(), Call{})
		require.NoError(t, err)
		_, err = next.Acquire(t.Context(), Call{})
		require.Error(t, err, "the reload may still fail")
		next.ApplyLimits()
		_, err = next.Acquire(t.Context(), Call{})
		require.NoError(t, err)
		_, err = previous.Acquire(t.Context(), Call{})
		require.Error(t, err)
	})
}
