package native

import (
	"testing"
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
