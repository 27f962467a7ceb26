package native

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/scheduler"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/transport/stripe"
)

func TestUnevenRepliesLeaveTimeToAskAnotherReplica(t *testing.T) {
	const timeout = 5 * time.Second
	client := &siteClient{link: stripe.NewLink(time.Second)}
	client.policy = scheduler.New(&config.Source{Name: "a"}, source.Environment{Timeout: timeout}, scheduler.NewMetrics(nil))
	client.link.AddServer(nil, nil).RecordOverload()
	for index := range 40 {
		client.headerDurations.AddSample(time.Duration(index%8) * 250 * time.Millisecond)
	}
	delay, lateness := client.getLateDelay()
	assert.LessOrEqual(t, delay, timeout/2)
	assert.LessOrEqual(t, lateness, timeout/2)
}

// A node that is short of CPU adds a random delay to the replies of every replica.
func TestSlowReplicaIsToldFromAHealthyOneDespiteTheNodesOwnDelays(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundCount, meanOwnDelay = 500, 150 * time.Millisecond
		random := rand.New(rand.NewPCG(1, 1))
		client := &siteClient{replicas: []*replica{{}, {}}}
		countEjectedRounds := func(firstReplicaDelay time.Duration) (counts [2]int) {
			for range roundCount {
				for index, delay := range []time.Duration{firstReplicaDelay, 0} {
					reply := &siteReply{call: &siteCall{isPage: true}, replica: client.replicas[index], sendTime: time.Now()}
					time.Sleep(delay + time.Duration(random.ExpFloat64()*float64(meanOwnDelay)))
					client.recordReply(reply)
					if reply.replica.score.IsEjected() {
						counts[index]++
					}
				}
			}
			return counts
		}
		assert.Equal(t, [2]int{}, countEjectedRounds(0))
		counts := countEjectedRounds(250 * time.Millisecond)
		assert.Greater(t, counts[0], roundCount*9/10)
		assert.Zero(t, counts[1])
		assert.Less(t, countEjectedRounds(0)[0], roundCount/10)
	})
}
