package namepattern

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestNegatedClassSelectsTheOtherNames(t *testing.T) {
	for _, pattern := range []string{"mail-[!f]*", "mail-[^f]*", "-mail-[!d]*", "!mail-[!a-e]?"} {
		list := Parse([]string{pattern})
		assert.True(t, list.Selects("mail-de"), pattern)
		assert.False(t, list.Selects("mail-fr"), pattern)
	}
}

func TestLeadingHyphenOfANegatedClassIsLiteral(t *testing.T) {
	list := Parse([]string{"*", "-mail[!-_]*"})
	assert.True(t, list.Selects("mail-de"))
	assert.True(t, list.Selects("mail_fr"))
	assert.False(t, list.Selects("mailbox"))
}
