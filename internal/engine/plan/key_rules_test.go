package plan

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fedsearch/fedsearch/internal/source"
)

func TestWalkKeepsTheKeyRulesOfItsPosition(t *testing.T) {
	assert.Equal(t, source.KeyRulesFormat1, (&Plan{IsFormat1: true}).getKeyRules(&Source{}))
	assert.Equal(t, source.KeyRulesFormat3, (&Plan{IsFormat1: true, IsFormat2: true}).getKeyRules(&Source{}))
	assert.Equal(t, source.KeyRulesFormat3, new(Plan).getKeyRules(&Source{}))
	assert.Equal(t, source.KeyRulesCurrent, new(Plan).getKeyRules(&Source{PinsSettings: true}))
}
