package federation

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"time"

	"github.com/fedsearch/fedsearch/internal/sim/dataset"
	"github.com/fedsearch/fedsearch/internal/sim/link"
)

// Preset names a starting point for the settings of all sources.
type Preset string

// The presets.
const (
	// PresetUniform sources have 100 million rows, pages of 1,000, 16-byte cursors, exact pushdown, no service time
	// and no compression. They differ only in kind, seed and round trip.
	PresetUniform Preset = "uniform"
	// PresetMixed sources differ in class, size, paging, cursors, pushdown, service time, compression and link.
	PresetMixed Preset = "mixed"
	// PresetDemo is PresetMixed in which only small sources have small pages or fields without pushdown, so that a
	// search without matches ends.
	PresetDemo Preset = "demo"
	// PresetUneven is PresetUniform with one giant source in 20. Half of the others are empty and half are tiny.
	PresetUneven Preset = "uneven"
	// PresetRandom draws the number of sources, and their sizes, times, classes and paging, from the seed.
	PresetRandom Preset = "random"
	// PresetLive sources are small, reserve rows for changes, and cycle through every class, cursor and kind of range.
	PresetLive Preset = "live"
)

// Presets lists every Preset.
var Presets = []Preset{PresetUniform, PresetMixed, PresetDemo, PresetUneven, PresetRandom, PresetLive}

func (s *Spec) buildPresetSources(sourceCount int) []Source {
	random := rand.New(rand.NewPCG(s.Seed, 0))
	maxRoundTrip := cmp.Or(s.MaxRoundTrip, max(defaultMaxRoundTrip, s.MinRoundTrip))
	minRoundTrip := cmp.Or(s.MinRoundTrip, min(defaultMinRoundTrip, maxRoundTrip))
	sources := make([]Source, sourceCount)
	for index, rank := range random.Perm(sourceCount) {
		reduction := (maxRoundTrip - minRoundTrip) * time.Duration(rank) / time.Duration(max(sourceCount-1, 1))
		sources[index] = Source{
			Dataset: dataset.Options{
				Kind:     selectCyclically(index, dataset.Kinds...),
				Seed:     s.Seed*maxSourceCount + uint64(index),
				RowCount: dataset.MaxRowCount,
			},
			Pushdown:    PushdownExact,
			Sortable:    true,
			MaxPageSize: 1000,
			CursorStyle: CursorBase64,
			CursorBytes: 16,
			Link:        link.Settings{RoundTrip: (maxRoundTrip - reduction).Round(time.Microsecond), HandshakeRoundTrips: 1},
		}
		switch s.Preset {
		case PresetMixed:
			applyMixedPreset(&sources[index], index)
		case PresetDemo:
			applyDemoPreset(&sources[index], index)
		case PresetUneven:
			applyUnevenPreset(&sources[index], index)
		case PresetRandom:
			applyRandomPreset(&sources[index], s.Seed, index)
		case PresetLive:
			applyLivePreset(&sources[index], index)
		case PresetUniform:
		}
	}
	return sources
}

// applyMixedPreset cycles through the values of each setting. The cycle lengths differ, so the combinations do too.
func applyMixedPreset(source *Source, index int) {
	source.Dataset.RowCount = selectCyclically(index, 2_000_000, 5_000_000, 400_000, 1_000_000, 20_000_000, 60_000, 3_000_000)
	source.MaxPageSize = selectCyclically(index, 1000, 500, 1000, 200, 1000, 100, 1000, 250)
	source.FixedPageSize = index%16 == 5
	source.OrderedByID = index%8 == 3
	source.CursorStyle = selectCyclically(index, CursorBase64, CursorOffset, CursorHex, CursorDecimal, CursorBase64URL)
	source.CursorBytes = selectCyclically(index, 16, 8, 12, 20)
	if index%20 == 14 {
		source.CursorStyle = CursorRaw
		source.CursorBytes = 24
	}
	source.ShortPageFraction = selectCyclically(index, 0, 0, 0, 0, 0, 0, 0.05)
	if index%10 == 7 {
		source.EmptyPageFraction = 0.02
	}
	source.FieldPushdown = selectCyclically(index,
		nil,
		map[string]string{"text": PushdownNone, "subject": PushdownNone, "title": PushdownNone},
		map[string]string{"text": PushdownInexact, "amount": PushdownNone},
		map[string]string{"custodian": PushdownInexact, "text": PushdownNone},
	)
	if index%4 == 1 {
		source.setClass(selectCyclically(index/4, ClassOrdered, ClassUnordered, ClassUnordered))
	}
	source.ServiceTime = time.Duration(selectCyclically(index, 2, 5, 1, 10, 3, 20, 4)) * time.Millisecond
	source.RequestsPerSecond = selectCyclically[float64](index, 0, 0, 0, 0, 0, 0, 0, 0, 500)
	source.Encodings = selectCyclically(index/3, []string{"zstd", "gzip"}, []string{"gzip"}, nil)
	source.HTTP2 = index%7 < 2
	source.Engine = map[string]any{"count": index%6 != 5}
	source.Link.Jitter = source.Link.RoundTrip / 50
	source.Link.MegabitsPerSecond = selectCyclically[float64](index/2, 1000, 200, 500)
}

// applyDemoPreset makes one source in four small. A scan of such a source takes at most three full pages.
func applyDemoPreset(source *Source, index int) {
	applyMixedPreset(source, index)
	// A start time and the previous page need a range on time in every source.
	delete(source.FieldPushdown, timeField)
	source.Engine["count"] = true
	source.Engine["projection"] = true // A cited row is then fetched by its id.
	if index%4 == 1 {
		source.Dataset.RowCount = 3 * source.MaxPageSize
		return
	}
	source.MaxPageSize = 1000
	maps.DeleteFunc(source.FieldPushdown, func(_, pushdown string) bool { return pushdown == PushdownNone })
}

func applyUnevenPreset(source *Source, index int) {
	switch {
	case index%20 == 0:
	case index%2 == 0:
		source.Dataset.RowCount = 25 * index
	default:
		source.Dataset.RowCount = 0
	}
}

// applyLivePreset repeats its classes every 4 sources, its cursors every 5 and its times every 7.
func applyLivePreset(source *Source, index int) {
	source.Dataset.RowCount = 12_000
	source.BackfillRows = 2000
	source.ArrivalRows = 7000
	source.MaxPageSize = selectCyclically(index, 100, 1000, 50)
	source.setClass(selectCyclically(index, ClassSeekable, ClassOrdered, ClassSeekable, ClassUnordered))
	isSeekable := source.GetClass() == ClassSeekable
	switch index % 5 {
	case 0:
		source.CursorStyle = CursorOffset
	case 1:
		source.HidesOffset = true
	case 2:
		source.CursorStyle = CursorOffset
		source.FixedPageSize = true
		source.MaxPageSize = 50
	case 3:
		source.ShortPageFraction = 0.1
		source.EmptyPageFraction = 0.02
	}
	switch index % 7 {
	case 2:
		source.Dataset.TieRows = 300
		source.Dataset.TieInterval = 1500
	case 3:
		source.Dataset.MissingTimeFraction = 0.05
	case 4:
		source.Descending = true
	case 5:
		source.Dataset.TimeUnit = 24 * time.Hour
	}
	switch {
	case source.OrderedByID && index%8 == 5 && source.Dataset.MissingTimeFraction == 0:
		source.OrderedByID = false
		source.OrderedByTime = true
	case isSeekable && index%12 == 2:
		source.CursorBytes = 150
	case isSeekable && index%12 == 6:
		source.TimeRange = selectCyclically(index/12, TimeRangeCoarse, TimeRangeIgnored)
		source.setPushdown(timeField, PushdownInexact)
	}
}

func selectCyclically[T any](index int, values ...T) T { return values[index%len(values)] }
