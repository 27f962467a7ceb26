package token

import (
	"slices"

	"github.com/fedsearch/fedsearch/internal/base/bitstream"
	"github.com/fedsearch/fedsearch/internal/engine/merge"
)

// writeForecast ends the state with its horizon and page bounds, if they take at most maxWidth bits. They only size
// requests, so no budget counts them. A reader knows them by the bits that remain, which are at least a byte.
func (c *stateCodec) writeForecast(state *merge.State, maxWidth int) {
	if state.HorizonRowCount == 0 {
		return
	}
	measured := stateCodec{plan: c.plan, boundBase: c.boundBase}
	measured.Codec = &bitstream.Codec{Writer: bitstream.NewWriter(nil)}
	if measured.codeForecast(state); measured.Writer.GetWidth() <= maxWidth {
		c.codeForecast(state)
	}
}

func (c *stateCodec) codeForecast(state *merge.State) {
	bitstream.CodeBits(c.Codec, &state.HorizonRowCount, pageSizeWidth)
	c.previousValue = c.boundBase
	c.CodeKey(&state.Horizon)
	indexes := c.codeIndexes(func(index int) bool {
		_, isListed := slices.BinarySearchFunc(state.PageBounds, index, merge.PageBound.CompareIndex)
		return isListed
	})
	if c.Reader != nil {
		state.PageBounds = make([]merge.PageBound, len(indexes))
	}
	for rank, index := range indexes {
		bound := state.PageBounds[rank]
		bound.SourceIndex = index
		c.CodeBool(&bound.IsExact)
		if c.codeInteger(&bound.MatchCount, state.HorizonRowCount); c.Reader != nil {
			state.PageBounds[rank] = bound
		}
	}
}
