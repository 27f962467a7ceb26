package federation

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/fedsearch/fedsearch/internal/sim/dataset"
)

const (
	maxRandomSourceCount = 100
	minRandomRowCount    = 100
	maxRandomRowCount    = 10_000_000

	// Each stream of random numbers is its own, so that a source_count changes no other draw.
	sourceCountStream = 1
	classMixStream    = 2
	firstSourceStream = 3
)

// DrawLogUniform returns a value from low to high whose logarithm is uniformly distributed.
func DrawLogUniform(random *rand.Rand, low, high int) int {
	return min(int(float64(low)*math.Pow(float64(high+1)/float64(low), random.Float64())), high)
}

func drawOne[T any](random *rand.Rand, values ...T) T { return values[random.IntN(len(values))] }

// drawSourceCount is log-uniform for half of the seeds and uniform for the others, so that both ends are common.
func drawSourceCount(seed uint64) int {
	random := rand.New(rand.NewPCG(seed, sourceCountStream))
	return drawOne(random, DrawLogUniform(random, 1, maxRandomSourceCount), 1+random.IntN(maxRandomSourceCount))
}

func applyRandomPreset(source *Source, seed uint64, index int) {
	nonSeekableFraction := drawOne(rand.New(rand.NewPCG(seed, classMixStream)), 0, 0, 0.1, 0.3)
	random := rand.New(rand.NewPCG(seed, firstSourceStream+uint64(index)))
	drawRows(random, &source.Dataset)
	drawPaging(random, source)
	if random.Float64() < nonSeekableFraction {
		source.setClass(drawOne(random, ClassOrdered, ClassUnordered))
	}
	source.ServiceTime = time.Duration(random.IntN(10)) * time.Millisecond
	source.HTTP2 = random.Float64() < 0.3
	source.Encodings = drawOne(random, nil, nil, []string{"gzip"})
	drawConstraint(random, source)
}

// drawConstraint gives one source in four a quota, a slow link, large rows, a tail of slow requests or latency steps. The limits are
// sized for some hundreds of walks.
func drawConstraint(random *rand.Rand, source *Source) {
	switch random.IntN(20) {
	case 0:
		source.RequestsPerSecond = drawOne(random, 300.0, 1000, 3000)
		isDeclared := drawOne(random, false, true)
		if isDeclared {
			source.Engine = map[string]any{"limits": map[string]any{"requests_per_second": int(source.RequestsPerSecond)}}
		}
	case 1:
		source.Link.MegabitsPerSecond = drawOne(random, 100.0, 300, 1000)
	case 2:
		source.Dataset.MeanRowBytes = drawOne(random, 2000, 4000, 8000)
	case 3:
		source.TailFraction = drawOne(random, 0.002, 0.01, 0.05)
		source.TailTime = drawOne(random, 50*time.Millisecond, 500*time.Millisecond)
	case 4:
		source.LatencyStep = drawOne(random, 30*time.Millisecond, 100*time.Millisecond)
		source.LatencyStepInterval = time.Duration(3+random.IntN(8)) * time.Second
	}
}

func drawRows(random *rand.Rand, options *dataset.Options) {
	options.RowCount = DrawLogUniform(random, minRandomRowCount, maxRandomRowCount)
	options.OfficeHours = random.Float64() < 0.5
	if random.Float64() < 0.4 {
		options.DayCount = DrawLogUniform(random, 30, dataset.MaxDayCount)
		options.StartDay = random.IntN(dataset.MaxDayCount - options.DayCount + 1)
	}
	if random.Float64() < 0.3 {
		options.BurstRows = DrawLogUniform(random, 10, 1000)
	}
	switch kind := random.Float64(); {
	case kind < 0.15: // Bulk imports.
		options.TieRows = DrawLogUniform(random, 10, 2000)
		options.TieInterval = options.TieRows * DrawLogUniform(random, 2, 50)
	case kind < 0.25 && options.RowCount < 100_000: // Dates without a clock.
		options.TimeUnit = 24 * time.Hour
	}
}

func drawPaging(random *rand.Rand, source *Source) {
	source.MaxPageSize = drawOne(random, 20, 50, 100, 100, 200, 250, 500, 1000, 1000)
	source.FixedPageSize = source.MaxPageSize <= 250 && random.Float64() < 0.2
	source.CursorStyle = drawOne(random, cursorStyles...)
	source.CursorBytes = drawOne(random, 8, 12, 16, 24)
	if source.CursorStyle == CursorRaw {
		source.CursorBytes = 24
	}
	if random.Float64() < 0.15 {
		source.ShortPageFraction = drawOne(random, 0.02, 0.05, 0.2)
	}
	if random.Float64() < 0.1 && source.CursorStyle != CursorOffset {
		source.EmptyPageFraction = 0.02
	}
}
