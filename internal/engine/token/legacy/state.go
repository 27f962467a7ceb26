package legacy

import (
	"time"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/engine/merge"
	"github.com/fedsearch/fedsearch/internal/engine/plan"
	"github.com/fedsearch/fedsearch/internal/source"
)

// level says how much a token of format 2 or later keeps of what it can do without.
type level struct {
	precision
	keepsEstimates, keepsPace bool
}

var levels = []level{
	{precision{0xe0ff, false}, true, true},
	{precision{0xc03f, false}, true, true},
	{precision{0xc03f, false}, true, true},
	{precision{0x801f, true}, true, true},
	{precision{0x000f, true}, true, false},
	{precision{0x000f, true}, false, false},
}

// stateReader reads the state of a walk.
type stateReader struct {
	bitReader
	*Walk
	level        level
	format1Level format1Level
	// rowCountWidth is the width of the greatest row count, and boundBase the time from which the bounds are measured.
	rowCountWidth int
	boundBase     int64

	hasStreamFormats bool
	previousFormat   source.StreamFormat
}

// selectLevel reports whether the format has a level with levelIndex.
func (r *stateReader) selectLevel(levelIndex int) bool {
	switch {
	case r.version == 1 && levelIndex < len(format1Levels):
		r.format1Level, r.level.keepsEstimates = format1Levels[levelIndex], true
	case r.version > 1 && levelIndex < len(levels):
		r.level, r.precision = levels[levelIndex], levels[levelIndex].precision
	default:
		return false
	}
	return true
}

func (r *stateReader) readState() {
	sourceCount := len(r.Plan.Sources)
	r.State, r.positions = &merge.State{Sources: make([]merge.SourceState, sourceCount)}, make([]position, sourceCount)
	if r.version > 1 && r.Plan.Order != api.OrderInterleave && r.ReadBool() {
		r.readNavigation()
	}
	r.readTurn()
	// The releases of formats 2 and 3 applied their key rules to every walk that they continued.
	hasFormat3Keys := r.version > 1
	if r.version >= 4 {
		hasFormat3Keys, r.hasStreamFormats = r.ReadBool(), r.ReadBool()
	}
	for index := range sourceCount {
		if planned := &r.Plan.Sources[index]; planned.KeyRules == source.KeyRulesFormat1 && hasFormat3Keys {
			planned.KeyRules = source.KeyRulesFormat3
		}
		r.readSource(&r.Plan.Sources[index], &r.State.Sources[index], &r.positions[index])
	}
	if !r.IsAtEnd() {
		r.readHistories()
	}
}

// readNavigation also derives the plan that the positions belong to.
func (r *stateReader) readNavigation() {
	navigation := &r.State.Navigation
	navigation.IsIncomplete, navigation.HasUnorderedTies = r.ReadBool(), r.ReadBool()
	if navigation.IsRepositioned = r.ReadBool(); !navigation.IsRepositioned {
		return
	}
	navigation.IsBackward, navigation.StartKey, navigation.OffsetBase = r.ReadBool(), r.readKey(), r.readSigned()
	order := r.Plan.Order
	if navigation.IsBackward {
		order = plan.ReverseOrder(order)
	}
	r.Plan = r.Plan.Reposition(order)
}

func (r *stateReader) readSourceIndex() int { return int(r.ReadCount(int64(len(r.Plan.Sources) - 1))) }

// readTurn reads the fields that precede the sources.
func (r *stateReader) readTurn() {
	const (
		rowCountWidthWidth, maxRowCountWidth, paceWidth = 6, 40, 10
		maxRowOffset, maxTurnMatches, maxScannedRows    = 1<<50 - 2, 20, 120_000
	)
	state, isTimeOrder := r.State, r.Plan.Order != api.OrderInterleave
	state.RowOffset, state.Turn = r.ReadCount(maxRowOffset), r.readSourceIndex()
	if r.rowCountWidth = r.readInt(rowCountWidthWidth); r.rowCountWidth > maxRowCountWidth {
		r.Fail()
	}
	if isTimeOrder {
		r.readWatermarks()
	} else {
		state.TurnMatches, state.TurnRows = int(r.ReadCount(maxTurnMatches)), int(r.ReadCount(maxSetting))
	}
	if r.version <= 2 || !r.level.keepsPace {
		return
	}
	if isTimeOrder {
		state.Pace = merge.Pace(r.ReadBits(paceWidth))
	}
	if r.ReadBool() {
		state.LimitedScanRows = int(r.ReadCount(maxScannedRows))
	}
}

func (r *stateReader) readWatermarks() {
	const nanosWidth, burstinessWidth = 10, 8
	state := r.State
	r.boundBase = int64(r.ReadBits(64))
	state.Watermark.Key = iterator.NewKey(r.boundBase)
	hasValue := state.Watermark.Key.HasValue()
	state.Watermark.Key.Minor, state.Watermark.SourceRank = uint16(r.ReadBits(nanosWidth)), r.readSourceIndex()
	state.Burstiness = uint8(r.ReadBits(burstinessWidth))
	if !hasValue {
		r.boundBase = int64(r.ReadBits(64))
	}
	if state.HasFirstWatermark = r.version >= 4 && r.ReadBool(); state.HasFirstWatermark && r.level.keepsEstimates {
		state.FirstWatermark = r.readKey()
	}
}

const rowsPerEventWidth = 12

// readStatus reads the first fields of a source, and reports whether it has remaining rows.
func (r *stateReader) readStatus(planned *plan.Source, state *merge.SourceState) bool {
	const statusWidth = 2
	status := r.ReadBits(statusWidth)
	state.Status = [...]merge.Status{merge.Active, merge.Exhausted, merge.Dropped, merge.Active}[status]
	state.AtEnd, state.RowCount = status == 3, int64(r.ReadBits(r.rowCountWidth))
	if !state.HasRemainingRows() {
		return false
	}
	state.HasTimedOut = r.ReadBool()
	if planned.IsFiltered {
		state.RowsPerMatch = merge.RowsPerEvent(r.ReadBits(rowsPerEventWidth))
	}
	return true
}

func (r *stateReader) readSource(planned *plan.Source, state *merge.SourceState, target *position) {
	if !r.readStatus(planned, state) {
		return
	}
	target.rowCount = state.RowCount
	isTimeOrder := r.Plan.Order != api.OrderInterleave
	if r.version == 1 {
		if isTimeOrder {
			r.readBound(state)
		}
		state.IsRecovering = r.readFormat1Position(planned, target)
		return
	}
	if r.ReadBool() {
		state.IsRestarted, state.IsRecovering = r.ReadBool(), r.ReadBool()
	}
	state.StreamFormat = r.readStreamFormat()
	r.readPosition(&planned.Method, target)
	switch {
	case !isTimeOrder:
	case r.level.keepsEstimates || !planned.Method.HasKey:
		r.readBound(state)
		state.IsBursty = r.ReadBool()
	default:
		state.Bound, state.RowsPerDelivery = target.key, merge.GuessRowsPerDelivery(len(r.Plan.Sources))
	}
}

const streamFormatWidth = 20

func (r *stateReader) readStreamFormat() source.StreamFormat {
	if !r.hasStreamFormats || !r.ReadBool() {
		return 0
	}
	if r.ReadBool() {
		r.previousFormat = source.StreamFormat(r.ReadBits(streamFormatWidth))
	}
	return r.previousFormat
}

// unitFirst and unitLast stand in for an index into boundUnits if a bound is not a time.
const unitFirst, unitLast = 63, 62

// boundUnits lists the grids of the bounds, in microseconds: doublings of each of six units.
var boundUnits = func() (units []int64) {
	bases := []time.Duration{time.Microsecond, time.Millisecond, time.Second, time.Minute, time.Hour, 24 * time.Hour}
	for unit := int64(1); len(units) < unitLast; unit *= 2 {
		if len(bases) > 0 && unit >= bases[0].Microseconds() {
			unit, bases = bases[0].Microseconds(), bases[1:]
		}
		units = append(units, unit)
	}
	return units
}()

func (r *stateReader) readBound(state *merge.SourceState) {
	const unitWidth, deltaWidth = 6, 10
	switch unitIndex, delta := r.readInt(unitWidth), int64(r.ReadBits(deltaWidth)); unitIndex {
	case unitFirst:
	case unitLast:
		state.Bound = iterator.LastKey
	default:
		unit := boundUnits[unitIndex]
		gridStart := r.boundBase - (r.boundBase%unit+unit)%unit
		state.Bound = iterator.NewKey(max(gridStart+delta*unit, r.boundBase))
	}
	state.HasHead, state.RowsPerDelivery = r.ReadBool(), merge.RowsPerEvent(r.ReadBits(rowsPerEventWidth))
}

// readHistories reads the fingerprints that follow the state. Most histories have the same length.
func (r *stateReader) readHistories() {
	usualLength := r.ReadCount(maxHistoryLength + format1AnchorLength - 1)
	for index := range r.positions {
		switch target := &r.positions[index]; {
		case !r.State.Sources[index].HasRemainingRows():
		case r.version == 1:
			r.readFormat1History(target, usualLength)
		case r.ReadBool():
			target.history = r.readFingerprints(usualLength)
		default:
			target.history = r.readHistory()
		}
	}
}
