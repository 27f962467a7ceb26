package token

import (
	"math/bits"
	"slices"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/base/bitstream"
	"github.com/fedsearch/fedsearch/internal/base/bounds"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/engine/merge"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	boundsLengthWidth = 12
	// boundsHeaderWidth bounds the flag of the densities, and the origin and the length of both encodings of bounds.
	boundsHeaderWidth = 1 + 2*(keyFormWidth+bitstream.SizeWidth+64+boundsLengthWidth)
)

// codeIndexes writes the indexes of the sources for which isListed, or reads them. It returns them.
func (c *stateCodec) codeIndexes(isListed func(index int) bool) (indexes []int) {
	sourceCount := len(c.plan.Sources)
	for index := 0; c.Writer != nil && index < sourceCount; index++ {
		if isListed(index) {
			indexes = append(indexes, index)
		}
	}
	count, next := len(indexes), 0
	if c.codeInteger(&count, sourceCount); c.Reader != nil {
		indexes = make([]int, count)
	}
	for rank := range indexes {
		if next == sourceCount {
			c.Reader.Fail()
			return nil
		}
		gap := indexes[rank] - next
		c.codeInteger(&gap, sourceCount-1-next)
		indexes[rank], next = next+gap, next+gap+1
	}
	return indexes
}

// codeRoles writes or reads c.frontier, and the flags of the sources that have only a bound.
func (c *stateCodec) codeRoles(state *merge.State) {
	if c.Reader != nil {
		c.frontier = newEmptyFrontier(len(state.Sources))
		for index := range state.Sources {
			c.frontier.roles[index] = getDefaultRole(&c.plan.Sources[index])
		}
	}
	roles := c.frontier.roles
	for _, stated := range []role{roleBehind, roleOwn, roleDropped} {
		isStated := func(index int) bool {
			return roles[index] == stated && getDefaultRole(&c.plan.Sources[index]) != stated
		}
		for _, index := range c.codeIndexes(isStated) {
			roles[index] = stated
		}
	}
	hasOnlyBound := func(index int) bool { return roles[index] <= roleBehind }
	forms := c.frontier.scanForms
	for index := range roles {
		if c.hasScanForms && hasOnlyBound(index) && c.plan.Sources[index].IsScanned {
			bitstream.CodeBits(c.Codec, &forms[index], scanFormWidth)
		}
	}
	restarted := c.codeIndexes(func(index int) bool {
		return hasOnlyBound(index) && state.Sources[index].IsRestarted && forms[index] != formRestart
	})
	timedOut := c.codeIndexes(func(index int) bool { return hasOnlyBound(index) && state.Sources[index].HasTimedOut })
	if c.Reader == nil {
		return
	}
	for _, index := range restarted {
		state.Sources[index].IsRestarted = true
	}
	for _, index := range timedOut {
		state.Sources[index].HasTimedOut = true
	}
}

// codeStartKeys writes or reads the keys of the behindCount sources with roleBehind.
func (c *stateCodec) codeStartKeys(behindCount int) {
	f, keyCount := c.frontier, len(c.frontier.keys)
	if c.codeInteger(&keyCount, behindCount); c.Reader != nil {
		f.keys, f.keyIndexes = make([]iterator.Key, max(keyCount, 1)), make([]int, behindCount)
	}
	for index := range keyCount {
		c.CodeKey(&f.keys[index])
	}
	for rank := range f.keyIndexes {
		bitstream.CodeBits(c.Codec, &f.keyIndexes[rank], bits.Len(uint(max(keyCount, 1)-1)))
		if f.keyIndexes[rank] >= keyCount {
			f.keyIndexes[rank] = 0
			c.Reader.Fail()
		}
	}
}

// findMedianRowsPerMatch returns the estimate that the filtered sources without a state of their own share.
func (c *stateCodec) findMedianRowsPerMatch(state *merge.State) merge.RowsPerEvent {
	var estimates []merge.RowsPerEvent
	for index := range state.Sources {
		if estimate := state.Sources[index].RowsPerMatch; estimate > 0 && c.frontier.roles[index] <= roleBehind {
			estimates = append(estimates, estimate)
		}
	}
	if len(estimates) == 0 {
		return 0
	}
	slices.Sort(estimates)
	return estimates[len(estimates)/2]
}

// codeFrontier writes or reads the sources of a state with a frontier. A writer continues with writeBounds.
func (c *stateCodec) codeFrontier(state *merge.State) {
	rowsPerMatch := merge.RowsPerEvent(0)
	if c.Writer != nil {
		rowsPerMatch = c.findMedianRowsPerMatch(state)
	}
	bitstream.CodeBits(c.Codec, &rowsPerMatch, merge.RowsPerEventWidth)
	c.codeRoles(state)
	c.codeStartKeys(len(c.frontier.listSources(roleBehind)))
	for _, index := range c.frontier.listSources(roleOwn) {
		c.codeSourceAt(state, index)
	}
	c.codeFrontierFormats(state)
	if c.Reader != nil {
		c.readBounds(state)
		c.startSources(state, rowsPerMatch)
	}
}

// codeFrontierFormats writes or reads the stream formats of the sources that have only a bound, and whose keys depend
// on them.
func (c *stateCodec) codeFrontierFormats(state *merge.State) {
	for index, each := range c.frontier.roles {
		if each > roleBehind || c.plan.UsesCatalog && c.plan.Sources[index].OmitsStreamFormat {
			continue
		}
		current := &state.Sources[index]
		format := current.StreamFormat
		own, relayed := format.SplitParts()
		// The pinned entry stands for the gateway's own part, as it does for the sources with OmitsStreamFormat.
		isRelayed := source.GatewayHashes(c.plan.Sources[index].GatewaySettings).GetHash(source.GatewayFormatKey) != ""
		switch {
		case !current.HasRemainingRows():
			format = 0
		case isRelayed:
			format = relayed
		case c.level.omitsStreamFormats: // Only one part is reserved.
			format = own
		}
		if c.codeStreamFormat(&format); isRelayed {
			format = source.JoinStreamFormat(0, format)
		}
		if c.Reader != nil {
			current.StreamFormat = format
		}
	}
}

// startSources sets the positions of the sources whose bounds were read.
func (c *stateCodec) startSources(state *merge.State, rowsPerMatch merge.RowsPerEvent) {
	starts, behindCount := merge.NewFrontier(state, c.plan.Order), 0
	rowsPerDelivery := merge.GuessRowsPerDelivery(len(state.Sources))
	for index, each := range c.frontier.roles {
		current := &state.Sources[index]
		key, exists := starts.GetKey(index)
		if each == roleBehind {
			key, exists = c.frontier.keys[c.frontier.keyIndexes[behindCount]], true
			behindCount++
		}
		switch {
		case each == roleOwn:
		case each == roleDropped:
			*current = merge.SourceState{Status: merge.Dropped}
		case each == roleEmpty || current.Status == merge.Exhausted || !exists:
			*current = merge.SourceState{Status: merge.Exhausted}
		default:
			current.StartAtFrontier(key, &c.plan.Sources[index].Source)
			if current.RowsPerDelivery = rowsPerDelivery; c.plan.Sources[index].IsFiltered {
				current.RowsPerMatch = rowsPerMatch
			}
			c.frontier.scanForms[index].startScan(current)
		}
	}
}

// writeBounds ends a state with a frontier in at most maxWidth bits, which is at least boundsHeaderWidth. The sources
// that are behind have an encoding of their own, since an interval is as coarse as it is far from the least one.
func (c *stateCodec) writeBounds(state *merge.State, maxWidth int) {
	behind, ahead := c.frontier.listSources(roleBehind), c.frontier.listSources(roleAhead)
	densityWidth := merge.DensityWidth * (len(behind) + len(ahead))
	if c.CodeFlag(maxWidth >= c.frontier.measureBounds(state, coarseBoundWidth+1)+densityWidth) {
		c.codeDensities(state)
		maxWidth -= densityWidth
	}
	maxBytes := (maxWidth - boundsHeaderWidth) / 8
	if len(behind) > 0 {
		maxBytes -= c.writeBoundList(state, behind, min(maxBytes, 4+maxBytes*len(behind)/(len(behind)+len(ahead))))
	}
	c.writeBoundList(state, ahead, maxBytes)
}

func (c *stateCodec) readBounds(state *merge.State) {
	if c.CodeFlag(false) {
		c.codeDensities(state)
	}
	if behind := c.frontier.listSources(roleBehind); len(behind) > 0 {
		c.readBoundList(state, behind)
	}
	c.readBoundList(state, c.frontier.listSources(roleAhead))
}

func (c *stateCodec) codeDensities(state *merge.State) {
	for index, each := range c.frontier.roles {
		if each <= roleBehind {
			bitstream.CodeBits(c.Codec, &state.Sources[index].Density, merge.DensityWidth)
		}
	}
}

// hasOwnBound reports whether the bound of current says more than the key at which it would start without one.
func hasOwnBound(current *merge.SourceState, watermark iterator.Key) bool {
	return current.HasHead || current.Bound.Major != watermark.Major && current.Bound != iterator.FirstKey
}

// findOrigin returns the value before the least bound with a value among the sources at indexes. That bound is stored
// exactly, so the least head never moves back.
func findOrigin(state *merge.State, indexes []int) int64 {
	least := iterator.LastKey
	for _, index := range indexes {
		current := &state.Sources[index]
		if current.HasRemainingRows() && current.Bound.Major > 1 && hasOwnBound(current, state.Watermark.Key) {
			least.Major = min(least.Major, current.Bound.Major)
		}
	}
	if least == iterator.LastKey {
		return 0
	}
	return least.GetValue() - 1
}

// writeBoundList writes the bounds of the sources at indexes, and returns the size of their encoding.
func (c *stateCodec) writeBoundList(state *merge.State, indexes []int, maxBytes int) int {
	origin, list := findOrigin(state, indexes), make([]bounds.Bound, len(indexes))
	for rank, index := range indexes {
		switch current := &state.Sources[index]; {
		case !current.HasRemainingRows():
			list[rank] = bounds.Ended
		case current.Bound == iterator.FirstKey && current.HasHead:
			list[rank] = bounds.NewExact(origin)
		case current.Bound.Major <= 1 || !hasOwnBound(current, state.Watermark.Key):
			list[rank] = bounds.Unknown
		case current.HasHead && current.Bound != iterator.LastKey:
			low := current.Bound.GetValue()
			list[rank] = bounds.Bound{Low: low, High: max(low, current.MaxBound.GetValue())}
		default:
			list[rank] = bounds.NewLowerBound(min(current.Bound.GetValue(), bounds.Infinity-1))
		}
	}
	encoded := bounds.Encode(list, origin, min(maxBytes, bounds.EstimateBytes(len(list))))
	c.CodeKey(new(iterator.NewKey(origin)))
	c.Writer.WriteBits(uint64(len(encoded)), boundsLengthWidth)
	c.writeBytes(string(encoded))
	return len(encoded)
}

func (c *stateCodec) readBoundList(state *merge.State, indexes []int) {
	var originKey iterator.Key
	c.CodeKey(&originKey)
	origin := originKey.GetValue()
	list, err := bounds.Decode(c.readBytes(nil, int(c.Reader.ReadBits(boundsLengthWidth))), len(indexes), origin)
	if err != nil {
		c.Reader.Fail()
	}
	_, lastTimeKey := iterator.GetTimeKeyRange(c.plan.Order == api.OrderNewest)
	for rank, bound := range list {
		switch current := &state.Sources[indexes[rank]]; {
		case bound == bounds.Unknown:
		case bound == bounds.Ended:
			current.Status = merge.Exhausted
		case bound.High == origin:
			current.HasHead = true
		case bound.Low > lastTimeKey.GetValue():
			current.Bound = iterator.LastKey
		default:
			current.Bound, current.HasHead = iterator.NewKey(max(bound.Low, origin+1)), bound.High != bounds.Infinity
			if current.HasHead {
				current.MaxBound = iterator.NewKey(bound.High)
			}
		}
	}
}
