package token

import (
	"slices"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/engine/merge"
	"github.com/fedsearch/fedsearch/internal/engine/plan"
)

// role says what a token with a frontier holds for a source.
type role uint8

const (
	// roleAhead is a bound. The source has ended, or starts at the key that merge.Frontier derives.
	roleAhead role = iota
	// roleBehind is a bound and one of frontier.keys.
	roleBehind
	// roleOwn is the whole state.
	roleOwn
	roleDropped
	// roleEmpty is nothing, for a source that the query cannot match.
	roleEmpty
)

// The bits that are reserved for the bound of each source: ample ones with a merge.Density, those of coarse intervals,
// and those of intervals for the nearest sources only.
const ampleBoundWidth, coarseBoundWidth, minBoundWidth = 10, 5, 3

// frontier divides the sources of a time order by their roles.
type frontier struct {
	roles []role
	// keys holds, in ascending order, the keys at which the sources with roleBehind start. keyIndexes lists the key of
	// each of these, in the order of the plan.
	keys       []iterator.Key
	keyIndexes []int
	// scanForms holds the form of each source with plan.Source.IsScanned that has only a bound.
	scanForms []scanForm
}

// getDefaultRole returns the role that a token need not state.
func getDefaultRole(planned *plan.Source) role {
	switch {
	case planned.IsEmpty:
		return roleEmpty
	case planned.Method.Class != iterator.ClassSeekable:
		return roleOwn
	}
	return roleAhead
}

// keyRange holds the keys that resume one source.
type keyRange struct {
	low, high iterator.Key
	// rank counts the earlier sources with roleBehind.
	rank int
}

func newEmptyFrontier(sourceCount int) *frontier {
	return &frontier{roles: make([]role, sourceCount), scanForms: make([]scanForm, sourceCount)}
}

// newFrontier returns the frontier of state in which scanned sources give up their continuations for the forms up to maxForm.
func (t *Token) newFrontier(state *merge.State, maxForm scanForm) *frontier {
	walkPlan, nextTailIndex := t.Plan, t.findNextTail(state)
	f, starts := newEmptyFrontier(len(state.Sources)), merge.NewFrontier(state, walkPlan.Order)
	var ranges []keyRange
	for index := range state.Sources {
		current := &state.Sources[index]
		// Only its continuation shows how far the scan or the search of this source has come within one key.
		isInProgress := index == state.Turn && (current.IsStalled || !current.HasHead && current.Continuation.Position != "")
		// No key says which rows without a time a source without ranges has consumed.
		needsContinuation := current.Continuation.Position != "" || current.Bound == iterator.LastKey
		needsContinuation = needsContinuation && t.directory.mayLackRanges(walkPlan.Sources[index].Name)
		// The plan decides, since null_keys that is declared later does not move the rows that the walk has left for its end.
		if walkPlan.Sources[index].IsScanned {
			form, isLossless := selectScanForm(current, findScanStart(starts, index))
			mayReduce := form <= maxForm && (form != formRestart || index != nextTailIndex && starts.IsAhead(index))
			f.scanForms[index], needsContinuation = form, !isLossless && !mayReduce
		}
		switch f.roles[index] = getDefaultRole(&walkPlan.Sources[index]); {
		case current.Status == merge.Dropped:
			f.roles[index] = roleDropped
		case f.roles[index] != roleAhead || !current.HasRemainingRows():
		case isInProgress, needsContinuation:
			f.roles[index] = roleOwn
		// A failed source stays where it is, and the bounds of the others would be rounded by their distance from it.
		case current.HasFailed && starts.IsAhead(index):
			low, _ := starts.GetKey(index)
			f.roles[index], ranges = roleBehind, append(ranges, keyRange{low: low, high: low, rank: len(ranges)})
		case !starts.IsAhead(index):
			f.roles[index] = roleOwn
			if low, exists := starts.GetMinKey(index); exists {
				high := slices.MaxFunc([]iterator.Key{low, current.Bound}, iterator.Key.Compare)
				f.roles[index], ranges = roleBehind, append(ranges, keyRange{low: low, high: high, rank: len(ranges)})
			}
		}
	}
	f.selectKeys(ranges)
	return f
}

// selectKeys finds the fewest keys of which each of ranges holds one. So sources that have failed on one page, or that
// catch up together, share a key.
func (f *frontier) selectKeys(ranges []keyRange) {
	f.keyIndexes = make([]int, len(ranges))
	slices.SortStableFunc(ranges, func(left, right keyRange) int { return left.high.Compare(right.high) })
	for len(ranges) > 0 {
		shared := ranges[0]
		ranges = slices.DeleteFunc(ranges, func(each keyRange) bool {
			if each.low.Compare(shared.high) > 0 {
				return false
			}
			if f.keyIndexes[each.rank] = len(f.keys); each.low.Compare(shared.low) > 0 {
				shared.low = each.low
			}
			return true
		})
		f.keys = append(f.keys, shared.selectShortestKey())
	}
}

// selectShortestKey returns the greatest key of r in the coarsest unit that has one.
func (r keyRange) selectShortestKey() iterator.Key {
	for _, unit := range keyUnits {
		key := iterator.NewKey(divideDown(r.high.GetValue(), unit) * unit)
		if r.high.HasValue() && key.Compare(r.low) >= 0 && key.Compare(r.high) <= 0 {
			return key
		}
	}
	return r.high
}

func (f *frontier) listSources(expected role) []int {
	count := 0
	for _, actual := range f.roles {
		if actual == expected {
			count++
		}
	}
	indexes := make([]int, 0, count)
	for index, actual := range f.roles {
		if actual == expected {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// measureBounds returns the bits of the bounds if each of a source with remaining rows takes boundWidth.
func (f *frontier) measureBounds(state *merge.State, boundWidth int) int {
	width := boundsHeaderWidth
	for index, each := range f.roles {
		switch {
		case each > roleBehind:
		case state.Sources[index].HasRemainingRows():
			width += boundWidth
		default:
			width += min(boundWidth, 1)
		}
	}
	return width
}

// allowsFrontier reports whether the sources of t advance together. Those of a count do not.
func (t *Token) allowsFrontier() bool {
	return t.Plan.Order != api.OrderInterleave && !t.IsCheckpoint()
}

// fitFrontier is fit for a token with a frontier. The bounds take the space that the other fields leave.
func (t *Token) fitFrontier(buffer []byte, state *merge.State) (*fitting, error) {
	var f *fitting
	fits, hasScans := false, slices.ContainsFunc(t.Plan.Sources, func(planned plan.Source) bool { return planned.IsScanned })
	for maxForm := formUnread; !fits && maxForm <= formRestart && (f == nil || hasScans); maxForm++ {
		f = &fitting{token: t, state: *state, original: state, payload: buffer, frontier: t.newFrontier(state, maxForm)}
		f.state.HasFrontier = true
		f.boundsWidth = f.frontier.measureBounds(state, ampleBoundWidth)
		fits = f.writeFullDetail() || f.reduce(iterator.DetailHinted, nil) || f.writeLevel(hashedLevel) ||
			f.writeBoundWidth(coarseBoundWidth) || f.writeBoundWidth(minBoundWidth) ||
			f.reduce(iterator.DetailGuarded, f.hasTurn) || f.reduce(iterator.DetailMinimal, f.hasTurn)
	}
	// What is left is reserved for the pages on which the failed sources catch up.
	if !fits && (state.HasFailures || !f.writeBoundWidth(0) && !f.writeFloorLevels()) {
		return nil, ErrTooLarge
	}
	f.hasBounds = true
	f.write(nil)
	return f, nil
}

func (f *fitting) writeBoundWidth(boundWidth int) bool {
	f.boundsWidth = f.frontier.measureBounds(f.original, boundWidth)
	return f.write(nil)
}
