package query

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestChangedReadingIsThatOfAListWhichGrammar6JoinedByAND(t *testing.T) {
	for text, isChanged := range map[string]bool{
		"-from:(alice\t1000)": true, "custodian:(alice\nbob) fee": true, "invoice -@a\n@b": true, "-@a\n@b": true, "-@a\n@b\n@c": true, "~@a\n@b": true,
		"-Dana Weiss <dana@x.example>": true, "@a\nanna\u2011lena@x.example": true, "id:(1\n2) " + strings.Repeat("@a ", 9): true,
		"from:(@a\n@b)": false, "-from:(@a\n@b)": false, "NOT @a\n@b": false, "-@a, @b": false, "custodian:(alice, bob)\nfee": false, "wire (": false,
		"-\"@a\"\n\"@b\"": false, "-\"Dana Weiss\" <@a>": false,
	} {
		assert.Equal(t, isChanged, HasChangedReading(expandAddresses(text)), text)
	}
}
