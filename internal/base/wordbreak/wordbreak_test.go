package wordbreak

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestResolveSplitsOnlyInsideWords(t *testing.T) {
	joined, splitLines := Resolve(strings.ReplaceAll("|a fee.|1| paid\nthe 1||st| café|2\nplain", "|", Marker))
	assert.Equal(t, "a fee.1 paid\nthe 1st café2\nplain", joined)
	assert.Equal(t, "the 1 st café 2\n", splitLines)
	_, splitLines = Resolve(strings.ReplaceAll("kick|back|1", "|", Marker))
	assert.Equal(t, "kick back 1\nkickback\nback1\n", splitLines)
}
