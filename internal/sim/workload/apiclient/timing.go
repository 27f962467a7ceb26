package apiclient

import (
	"cmp"
	"regexp"
	"strconv"
	"time"

	"github.com/fedsearch/fedsearch/api"
)

// Timing is the summary of a page's profile in the header Server-Timing. What the node has not reported is zero.
type Timing struct {
	// Cause is "unknown" if the node has reported none.
	Cause         api.Cause
	SlowestSource string
	// Blocked is the part of Total in which the page could not continue. Queue and Connect are parts of that wait.
	Total, Blocked, Queue, Connect time.Duration
	RoundTripCount                 int
}

var metricPattern = regexp.MustCompile(`(\w+);(?:dur|desc)=(?:"([^"]*)"|([^,]*))`)

// ParseTiming parses r.ServerTiming.
func (r *Reply) ParseTiming() Timing {
	values := map[string]string{}
	for _, match := range metricPattern.FindAllStringSubmatch(r.ServerTiming, -1) {
		values[match[1]] = match[2] + match[3]
	}
	parseDuration := func(name string) time.Duration {
		duration, _ := time.ParseDuration(values[name] + "ms")
		return duration
	}
	roundTripCount, _ := strconv.Atoi(values["round_trips"])
	return Timing{
		Cause: api.Cause(cmp.Or(values["cause"], "unknown")), SlowestSource: values["slowest_source"], RoundTripCount: roundTripCount,
		Total: parseDuration("total"), Blocked: parseDuration("blocked"), Queue: parseDuration("queue"), Connect: parseDuration("connect"),
	}
}
