package federation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestSitesShareTheLongestRoundTripOfTheirSources(t *testing.T) {
	resolved := &Federation{Sources: make([]Source, 5)}
	for index, roundTrip := range []time.Duration{50, 10, 40, 20, 30} {
		resolved.Sources[index].Link.RoundTrip = roundTrip
	}
	require.Error(t, resolved.AssignSites(Sites{Count: -1}))
	require.NoError(t, resolved.AssignSites(Sites{Count: 2}))
	for index, siteNumber := range []int{2, 1, 2, 1, 2} {
		member := &resolved.Sources[index]
		sourceLink, siteLink := member.SplitLink()
		assert.Equal(t, siteNumber, member.SiteNumber)
		assert.Zero(t, sourceLink.RoundTrip)
		assert.Equal(t, []time.Duration{20, 50}[siteNumber-1], siteLink.RoundTrip)
	}
}
