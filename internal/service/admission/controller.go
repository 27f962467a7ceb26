package admission

import "time"

const (
	controlInterval = 50 * time.Millisecond
	// The rate falls after a controlInterval in which the lag never was below standingLag.
	standingLag = 10 * time.Millisecond
	// Above maxLag, starts slow down at once, in proportion to the lag. Most of a page's work follows a round trip after its
	// start, so the rate alone would react too late, and a full stop would leave the CPU idle then.
	maxLag = 30 * time.Millisecond

	// Each such interval lowers the rate by decreaseStep, and keeps it within these multiples of the estimated capacity.
	// Without the lower bound, one scan or garbage collection would leave the CPU idle for a second.
	decreaseStep                       = 0.03
	minCapacityRatio, maxCapacityRatio = 0.85, 1.1
	// Any other interval raises it by increaseStep times the number of intervals since the last decrease, and by
	// idleGain times the idle share of the CPU.
	increaseStep, idleGain = 0.002, 0.05
	// minRateShare of the CPU that the process uses is always open to requests, whatever else causes the lag.
	minRateShare = 0.15
	// noLag is the minLag of an interval without a sample.
	noLag = time.Hour
	// openRate is more than any machine serves.
	openRate = 1e5
	// burstDuration bounds the credit that a pause in the arrivals leaves.
	burstDuration = 20 * time.Millisecond
	// The time constants of the averages.
	utilizationWindow, capacityWindow = 200 * time.Millisecond, time.Second
)

// sample is one reading of the probe.
type sample struct {
	// delay is the time that the probe waited for a processor.
	delay time.Duration
	// cpuTime is the total of the process, which may use processorCount cores.
	cpuTime        time.Duration
	processorCount int
}

// controller is a token bucket whose rate follows the lag. Rates are in seconds of estimated cost per second.
type controller struct {
	rate       float64
	credit     float64
	creditTime time.Time

	// lastSample arrived at lastSampleTime. Its processorCount is zero after reset.
	lastSample     sample
	lastSampleTime time.Time
	// busyCores is an average over utilizationWindow, and the next two are averages over capacityWindow.
	busyCores                      float64
	meanBusyCores, meanStartedRate float64
	increaseCount                  int

	// The current interval began at intervalTime, with the process at intervalCPUTime.
	intervalTime            time.Time
	intervalCPUTime, minLag time.Duration
	startedCost             time.Duration
}

func (c *controller) reset(now time.Time) {
	*c = controller{rate: openRate, credit: openRate * burstDuration.Seconds(), creditTime: now, lastSampleTime: now}
}

func (c *controller) getUtilization() float64 {
	return min(c.busyCores/float64(max(c.lastSample.processorCount, 1)), 1)
}

func (c *controller) getMinRate() float64 { return minRateShare * max(c.busyCores, 0.1) }

// hasCredit reports whether a request may start. One of any cost may, and leaves a debt.
func (c *controller) hasCredit(now time.Time) bool {
	rate := c.rate
	if lag := c.getCurrentLag(now); lag > maxLag {
		rate = max(min(rate, c.meanStartedRate)*float64(maxLag)/float64(lag), c.getMinRate())
	}
	c.credit = min(c.credit+rate*now.Sub(c.creditTime).Seconds(), rate*burstDuration.Seconds())
	c.creditTime = now
	return c.credit > 0
}

// getCurrentLag counts a sample that is overdue before it arrives.
func (c *controller) getCurrentLag(now time.Time) time.Duration {
	return c.getLag(max(c.lastSample.delay, now.Sub(c.lastSampleTime)-probeInterval))
}

func (c *controller) getLag(delay time.Duration) time.Duration {
	return time.Duration(float64(delay) * c.getUtilization())
}

func (c *controller) charge(cost time.Duration) {
	c.credit -= cost.Seconds()
	c.startedCost += cost
}

// recordSample returns the lag: the part of the delay in which the process itself ran. A delay in which it used no CPU
// comes from a pause or from other processes, and refusing requests would not shorten it.
func (c *controller) recordSample(measured sample, now time.Time) (lag time.Duration) {
	if c.lastSample.processorCount == 0 {
		c.startInterval(measured, now)
	}
	if c.minLag == noLag && now.Sub(c.intervalTime) >= controlInterval {
		c.minLag = c.lastSample.delay // One sample that fills an interval shows a stall, and only two in a row a standing lag.
	}
	c.lastSample, c.lastSampleTime = measured, now
	c.minLag = min(c.minLag, measured.delay)
	if elapsed := now.Sub(c.intervalTime); elapsed >= controlInterval {
		usedCores := float64(measured.cpuTime-c.intervalCPUTime) / float64(elapsed)
		updateAverage(&c.busyCores, usedCores, elapsed, utilizationWindow)
		updateAverage(&c.meanBusyCores, usedCores, elapsed, capacityWindow)
		updateAverage(&c.meanStartedRate, float64(max(c.startedCost, 0))/float64(elapsed), elapsed, capacityWindow)
		c.adjustRate(max(usedCores, c.busyCores))
		c.startInterval(measured, now)
	}
	return c.getLag(measured.delay)
}

func (c *controller) startInterval(measured sample, now time.Time) {
	c.intervalTime, c.intervalCPUTime, c.minLag, c.startedCost = now, measured.cpuTime, noLag, 0
}

// updateAverage lets a long interval, such as a pause of the process, replace the average.
func updateAverage(average *float64, value float64, elapsed, window time.Duration) {
	*average += min(float64(elapsed)/float64(window), 1) * (value - *average)
}

// adjustRate ends an interval in which the process used usedCores.
func (c *controller) adjustRate(usedCores float64) {
	if c.getLag(c.minLag) <= standingLag {
		c.increaseCount++
		increase := increaseStep*float64(c.increaseCount) + idleGain*(1-c.getUtilization())
		c.rate = min(c.rate*(1+increase), openRate)
		return
	}
	c.increaseCount = 0
	// With a standing lag, usedCores is all that the process can get, whatever limits it.
	capacity := c.meanStartedRate * usedCores / c.meanBusyCores
	c.rate = max(min(c.rate*(1-decreaseStep), maxCapacityRatio*capacity), minCapacityRatio*capacity, c.getMinRate())
}
