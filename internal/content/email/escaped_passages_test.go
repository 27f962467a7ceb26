package email

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestLinesWithoutWordsDoNotSplitAnEscapedPassage(t *testing.T) {
	assert.Len(t, listEscapedPassages("> R&amp;D wire\n>\n>\n>\n> transfer AT&amp;T"), 1)
	assert.Len(t, listEscapedPassages("> R&amp;D wire\n>\n> fee\n>\n> transfer AT&amp;T"), 2)
}
