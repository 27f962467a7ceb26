package iterator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/base/bitstream"
)

// Up to 0.7.0, a search that had passed no tie stored only the state of its keyedProof.
func TestEarlierSearchWithoutTheLastPassedRowIsRead(t *testing.T) {
	for _, isWhole := range []bool{false, true} {
		var writer bitstream.Writer
		stored := keyedProof{search: tieSearch{isWhole: isWhole}}
		stored.codeSearch(&bitstream.Codec{Writer: &writer})
		var decoded mixedProof
		decoded.codeSearch(&bitstream.Codec{Reader: bitstream.NewReader(writer.Finish())})
		require.Equal(t, mixedProof{keyed: stored}, decoded)
	}
}
