package bounds

import (
	"errors"
	"math"
	"slices"
	"sort"
)

// The first byte of an encoding.
const (
	// layoutCells has a bound for each stream. Only earlier releases write it.
	layoutCells = 1 + iota
	// layoutGroups lists the nearest streams of each group, and the ended ones. The others share one lower bound.
	layoutGroups
	// layoutGroupsWithoutEnds gives the ended streams that lower bound too.
	layoutGroupsWithoutEnds
	// layoutTree has a bound for each stream. tree.go describes it.
	layoutTree
)

// A cell of precision p is about 2^-p as wide as its distance from the frontier.
const (
	// listedPrecision applies to the listed streams of a group. With less, the shared bounds of many groups coincide.
	listedPrecision, sharedPrecision = 4, 7
	// groupSize consecutive streams form a group. Tokens depend on it.
	groupSize = 64
)

// treeLevels is in descending order of size.
var treeLevels = []treeLevel{{5, 8}, {4, 8}, {3, 16}, {2, 64}, {1, math.MaxInt}}

// ErrMalformed means that data is not a result of Encode.
var ErrMalformed = errors.New("the encoding of the bounds has an unknown layout")

// EstimateBytes returns the size at which more bytes for streamCount streams save few requests.
func EstimateBytes(streamCount int) int { return 24 + streamCount*5/4 }

// Encode returns the most exact encoding of bounds that has at most maxBytes. It is empty if none fits. No stream may
// have an unread row before frontier, and Decode needs the same frontier.
func Encode(bounds []Bound, frontier int64, maxBytes int) []byte {
	for _, level := range treeLevels {
		if data := encodeTree(bounds, frontier, level, maxBytes); data != nil {
			return data
		}
	}
	e := newGroupEncoder(bounds, frontier)
	// The flags of the ended streams may take half of the space.
	if e.encodeGroups(0, maxBytes/2) == nil {
		e.layout = layoutGroupsWithoutEnds
	}
	var best []byte
	// The last call that succeeds has the greatest count.
	sort.Search(groupSize, func(listedCount int) bool {
		data := e.encodeGroups(listedCount, maxBytes)
		if data != nil {
			best = data
		}
		return data == nil
	})
	return best
}

// Decode returns streamCount bounds, each of which contains the one that was encoded. They are Unknown if data is empty.
// data must be authentic: it has no checksum, and another streamCount or frontier gives wrong bounds.
func Decode(data []byte, streamCount int, frontier int64) ([]Bound, error) {
	bounds := slices.Repeat([]Bound{Unknown}, streamCount)
	if len(data) == 0 {
		return bounds, nil
	}
	model := &boundModel{coder: newReader(data[1:]), frontier: frontier}
	switch layout := data[0]; layout {
	case layoutTree:
		model.codeTree(bounds, treeLevel{}, 0)
	case layoutCells:
		for index := range bounds {
			bounds[index] = model.codeStream(Unknown)
		}
	case layoutGroups, layoutGroupsWithoutEnds:
		for members := range slices.Chunk(bounds, groupSize) {
			shared := model.codeStream(Unknown)
			for index := range members {
				members[index] = model.codeMember(Unknown, shared, layout)
			}
		}
	default:
		return nil, ErrMalformed
	}
	return bounds, nil
}

func (m *boundModel) codeStream(written Bound) Bound {
	if m.coder.codeBit(&m.isEnded, written == Ended) {
		return Ended
	}
	return m.codeBound(written)
}

// codeMember codes a stream of a group whose unlisted streams have the bound shared.
func (m *boundModel) codeMember(written, shared Bound, layout byte) Bound {
	switch {
	case m.coder.codeBit(&m.isListed, written.Low < shared.Low):
		return m.codeBound(written)
	case layout == layoutGroups && shared != Ended && m.coder.codeBit(&m.isEndedMember, written == Ended):
		return Ended
	}
	return shared
}

// finishWithin returns the output, or nil if it exceeds maxBytes.
func (m *boundModel) finishWithin(maxBytes int) []byte {
	if len(m.coder.data) >= maxBytes {
		return nil
	}
	return m.coder.finish()
}

func encodeTree(bounds []Bound, frontier int64, level treeLevel, maxBytes int) []byte {
	model := &boundModel{coder: newWriter([]byte{layoutTree}), frontier: frontier, lowerBoundPrecision: level.precision}
	model.codeTree(bounds, level, maxBytes)
	return model.finishWithin(maxBytes)
}

// groupEncoder tries the numbers of listed streams.
type groupEncoder struct {
	bounds []Bound
	// sortedLows holds Low of each of bounds, in ascending order within each group.
	sortedLows []int64
	frontier   int64
	layout     byte
}

func newGroupEncoder(bounds []Bound, frontier int64) *groupEncoder {
	e := &groupEncoder{bounds: bounds, sortedLows: make([]int64, len(bounds)), frontier: frontier, layout: layoutGroups}
	for index, bound := range bounds {
		e.sortedLows[index] = bound.Low
	}
	for lows := range slices.Chunk(e.sortedLows, groupSize) {
		slices.Sort(lows)
	}
	return e
}

// encodeGroups lists at most listedCount streams of each group. It returns nil if that exceeds maxBytes.
func (e *groupEncoder) encodeGroups(listedCount, maxBytes int) []byte {
	model := &boundModel{
		coder: newWriter([]byte{e.layout}), frontier: e.frontier,
		precision: listedPrecision, lowerBoundPrecision: sharedPrecision,
	}
	for start := 0; start < len(e.bounds) && len(model.coder.data) < maxBytes; start += groupSize {
		members, shared := e.bounds[start:min(start+groupSize, len(e.bounds))], Ended
		if listedCount < len(members) {
			shared = NewLowerBound(e.sortedLows[start+listedCount])
		}
		shared = model.codeStream(shared)
		for _, member := range members {
			model.codeMember(member, shared, e.layout)
		}
	}
	return model.finishWithin(maxBytes)
}
