package latency

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestMedianIgnoresOutliersAndFollowsAStep(t *testing.T) {
	var estimator Estimator
	assert.Zero(t, estimator.GetEstimate())
	for range windowSize {
		estimator.AddSample(time.Second)
	}
	estimator.AddSample(time.Hour)
	assert.Equal(t, Estimate{Median: time.Second, Minimum: time.Second, Maximum: time.Hour, SampleCount: windowSize + 1}, estimator.GetEstimate())
	for range windowSize/2 + refreshInterval {
		estimator.AddSample(2 * time.Second)
	}
	assert.Equal(t, 2*time.Second, estimator.GetEstimate().Median)
	estimator.Reset(time.Minute)
	assert.Equal(t, time.Minute, estimator.GetEstimate().Minimum)
}
