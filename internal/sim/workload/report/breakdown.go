package report

import (
	"maps"
	"math"
	"slices"
	"time"
)

// TimeParts divides the latency of a page. Its members add up to that latency.
type TimeParts struct {
	// Transfer is the time outside the node's handler: the way to the node and back, and attempts on nodes that failed.
	Transfer time.Duration `json:"transfer_ns"`
	// Compute is the node's time while the page waited for no source, including its wait for a processor.
	Compute time.Duration `json:"compute_ns"`
	// Queue, Connect and Wait are the time in queues, in handshakes and until the sources' replies.
	Queue   time.Duration `json:"queue_ns"`
	Connect time.Duration `json:"connect_ns"`
	Wait    time.Duration `json:"wait_ns"`
}

// Breakdown holds sums over a set of served pages.
type Breakdown struct {
	TimeParts
	Floor     time.Duration `json:"floor_ns"`
	PageCount int64         `json:"page_count"`
	// MultiRoundTripCount counts the pages whose slowest source took several round trips.
	MultiRoundTripCount int64 `json:"multi_round_trip_count"`
}

func (b *Breakdown) add(other Breakdown) {
	b.Transfer += other.Transfer
	b.Compute += other.Compute
	b.Queue += other.Queue
	b.Connect += other.Connect
	b.Wait += other.Wait
	b.Floor += other.Floor
	b.PageCount += other.PageCount
	b.MultiRoundTripCount += other.MultiRoundTripCount
}

// Breakdowns holds a Breakdown for each latency, in thousandths of the page's floor, rounded up to three significant digits.
type Breakdowns map[int64]Breakdown

func (b Breakdowns) addSample(sample *Sample) {
	const ratioMantissaLimit = 1000
	page := Breakdown{TimeParts: *sample.Parts, Floor: sample.Floor, PageCount: 1}
	if sample.RoundTripCount > 1 {
		page.MultiRoundTripCount = 1
	}
	b.addBucket(roundUp(encodeRatio(sample.Latency, sample.Floor).Microseconds(), ratioMantissaLimit), page)
}

func (b Breakdowns) addBucket(bucket int64, other Breakdown) {
	sum := b[bucket]
	sum.add(other)
	b[bucket] = sum
}

// Band is the Breakdown of the pages between two percentiles.
type Band struct {
	Name string
	// MaxFloorRatio is the highest latency of its pages, as a multiple of their floor.
	MaxFloorRatio float64
	Breakdown
}

// ListBands divides the pages at the 50th, the 90th and the 99th percentile. A bucket belongs to the band of its
// fastest page, so a band can be empty, and is then omitted.
func (b Breakdowns) ListBands() []Band {
	var total Breakdown
	for _, bucket := range b {
		total.add(bucket)
	}
	bands, fractions := []Band{{Name: "0-50%"}, {Name: "50-90%"}, {Name: "90-99%"}, {Name: "99-100%"}}, []float64{0.5, 0.9, 0.99, 1}
	index, pageCount := 0, int64(0)
	for _, bucket := range slices.Sorted(maps.Keys(b)) {
		for float64(pageCount) >= math.Ceil(fractions[index]*float64(total.PageCount)) && index < len(bands)-1 {
			index++
		}
		bands[index].add(b[bucket])
		bands[index].MaxFloorRatio = float64(bucket) / 1000
		pageCount += b[bucket].PageCount
	}
	return slices.DeleteFunc(bands, func(band Band) bool { return band.PageCount == 0 })
}
