package apiclient_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/sim/workload/apiclient"
)

func TestParseTiming(t *testing.T) {
	reply := apiclient.Reply{ServerTiming: `total;dur=301.25, source_requests;desc=5, cause;desc=source, slowest_source;desc="a, b", ` +
		`round_trips;desc=2, blocked;dur=300, queue;dur=1.5, connect;dur=80`}
	assert.Equal(t, apiclient.Timing{
		Cause: api.CauseSource, SlowestSource: "a, b", RoundTripCount: 2,
		Total: 301250 * time.Microsecond, Blocked: 300 * time.Millisecond, Queue: 1500 * time.Microsecond, Connect: 80 * time.Millisecond,
	}, reply.ParseTiming())
	assert.Equal(t, apiclient.Timing{Cause: "unknown"}, new(apiclient.Reply).ParseTiming())
}
