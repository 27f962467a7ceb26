package gateway

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/fedsearch/fedsearch/internal/source"
)

// Tokens hold hashes that earlier releases have computed from one slice.
func TestDescriptionInPartsHasTheHashOfTheWhole(t *testing.T) {
	text := bytes.Repeat([]byte("0123456"), 1000)
	for length := 1; length <= len(text); length++ {
		expected := max(source.StreamFormat(xxh3.Hash(text[:length])>>(64-source.StreamFormatWidth+streamHashShift)), 1) << streamHashShift
		require.Equal(t, expected, hashDescription(text[:length/3], nil, text[length/3:length]), "length %d", length)
	}
}
