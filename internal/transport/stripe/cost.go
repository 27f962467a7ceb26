package stripe

import "math"

const (
	// maxCostRatio bounds the estimated bytes of a reply in stripes, over those of a whole one. The handshakes of replacements add to it.
	maxCostRatio = 2.3
	// The bytes on the wire of the HTTP headers of a request and of its reply, and those of the packet of a block and its acknowledgment.
	exchangeOverheadBytes, blockOverheadBytes = 600, 140
	// maxStripeBytes fits an initial congestion window of 10 packets, of which some are not full.
	maxStripeBytes = 10 << 10
	// sizeEstimator averages over about sizeSampleCount replies, and counts none as larger than the greatest shape holds in one window.
	sizeSampleCount, maxSampleBytes = 16, maxDataCount * maxStripeBytes
)

// replySize is the expected size of one reply.
type replySize struct {
	// Few replies exceed highBytes.
	meanBytes, highBytes, blockCount float64
}

// sizeEstimator predicts the mean size of a reply from its Request.MaxBytes.
type sizeEstimator struct {
	sampleCount int
	// These are the means of recent replies.
	byteCount, maxBytes, blockCount float64
}

func (e *sizeEstimator) addSample(maxBytes, byteCount, blockCount int) {
	e.sampleCount = min(e.sampleCount+1, sizeSampleCount)
	share := 1 / float64(e.sampleCount)
	e.byteCount += share * (float64(min(byteCount, maxSampleBytes)) - e.byteCount)
	e.maxBytes += share * (float64(min(maxBytes, maxSampleBytes)) - e.maxBytes)
	e.blockCount += share * (float64(blockCount) - e.blockCount)
}

func (e *sizeEstimator) predictSize(maxBytes int) replySize {
	meanBytes := e.byteCount * float64(min(maxBytes, maxSampleBytes)) / max(e.maxBytes, 1)
	return replySize{meanBytes: meanBytes, highBytes: max(float64(maxBytes), meanBytes), blockCount: e.blockCount}
}

// selectShape returns the best shape whose parity is within maxCostRatio. One with a single stripe stands for a whole reply.
func selectShape(requestBytes int, reply replySize, needsParity bool) Shape {
	overheadBytes := exchangeOverheadBytes + reply.blockCount*blockOverheadBytes
	isAffordable := func(shape Shape) bool {
		stripeBytes := overheadBytes + reply.meanBytes/float64(shape.DataCount)
		costBytes := float64(shape.countStripes())*stripeBytes + float64(shape.countRequestBodies()*requestBytes)
		return costBytes <= maxCostRatio*(overheadBytes+reply.meanBytes+float64(requestBytes))
	}
	shape := Shape{DataCount: int(min(max(math.Ceil(reply.highBytes/maxStripeBytes), 1), maxDataCount))}
	if needsParity {
		// At 0.3% loss, fewer than 1 in 1,000 replies then lose more stripes than they have parity.
		shape.DataCount = max(shape.DataCount, 3)
		shape.ParityCount = 2 + shape.DataCount/6
	}
	for shape.ParityCount > 0 && !isAffordable(shape) { // The shapes with one data stripe and at most one of parity are affordable.
		if shape.ParityCount >= shape.DataCount && shape.ParityCount > 1 {
			shape.ParityCount--
		} else {
			shape.DataCount--
		}
	}
	return shape
}
