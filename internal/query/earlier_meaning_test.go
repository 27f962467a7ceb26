package query

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestShortLinesKeepTheirMeaningWithANote(t *testing.T) {
	for _, text := range []string{
		"-draft\ninvoice\noverdue", "NOT draft\r\ninvoice\r\n\"wire transfer\"\r\n", "kickback -draft\ninvoice\noverdue", "-text:draft\ninvoice\noverdue",
		"a\nb\nc\nd\ne\nf\ng", "\"a b\"\nc\nd\ne\nf\ng\nh", "Dear Dana\nthe fee\nwas paid\nby wire\non Monday\nRegards\nBob", "text:wire\nb\nc\nd\ne\nf\ng",
		"-@a\n@b", "kickback\n-@a\n@b\n", "time>2024-03-01\r\n  –@a\r\n@b\r\ninvoice",
	} {
		text = expandAddresses(text)
		earlier, err := Grammar6.Parse(text)
		require.NoError(t, err, text)
		if parsed, err := resolveQuery(text, mailSchema); assert.NoError(t, err, text) {
			assert.Equal(t, earlier.Bind(mailSchema).String(), parsed.Bind(mailSchema).String(), text)
			assert.NotEmpty(t, parsed.ListNotes(), text)
			assert.False(t, HasChangedReading(text), text)
		}
	}
}

func TestChangedReadingIsThatOfAListWhichGrammar6JoinedByAND(t *testing.T) {
	for text, isChanged := range map[string]bool{
		"-from:(alice\t1000)": true, "custodian:(alice\nbob) fee": true, "invoice -@a\n@b": true, "-@a\n@b\n@c": true, "~@a\n@b": true,
		"-Dana Weiss <dana@x.example>": true, "@a\nanna\u2011lena@x.example": true, "id:(1\n2) " + strings.Repeat("@a ", 9): true,
		"from:(@a\n@b)": false, "-from:(@a\n@b)": false, "NOT @a\n@b": false, "-@a, @b": false, "custodian:(alice, bob)\nfee": false, "wire (": false,
		"-\"@a\"\n\"@b\"": false, "-\"Dana Weiss\" <@a>": false,
	} {
		assert.Equal(t, isChanged, HasChangedReading(expandAddresses(text)), text)
	}
}
