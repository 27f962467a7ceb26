package people

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/fedsearch/fedsearch/api"
)

const peopleText = `- {name: Dana Weiß, identifiers: [dana.weiss@north.example, dweiss, 0417]}
- name: bob
  identifiers: [dan, no]
`

func TestFileGivesTheSamePeopleHoweverItIsSaved(t *testing.T) {
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(peopleText)
	require.NoError(t, err)
	for _, text := range []string{
		peopleText, utf16, "\uFEFF" + strings.ReplaceAll(peopleText, "\n", "\r\n"), strings.Replace(peopleText, "\n", "\n---\n", 1),
	} {
		directory, err := Parse([]byte(text))
		require.NoError(t, err)
		assert.Equal(t, []api.Person{
			{Name: "bob", Identifiers: []string{"dan", "no"}},
			{Name: "Dana Weiß", Identifiers: []string{"dana.weiss@north.example", "dweiss", "0417"}},
		}, directory.Search("", 10))
	}
}

func TestNamesIgnoreCaseAndSuggestTheNearest(t *testing.T) {
	directory, err := Parse([]byte(peopleText))
	require.NoError(t, err)
	identifiers, err := directory.FindIdentifiers("dana  WEISS")
	require.NoError(t, err)
	assert.Len(t, identifiers, 3)
	for name, expected := range map[string]string{"bop": "bob", "dweiss": "Dana Weiß", "dana": "Dana Weiß", "zzz": "bob"} {
		_, err := directory.FindIdentifiers(name)
		require.ErrorContains(t, err, `did you mean "`+expected, name)
	}
	assert.Equal(t, "Dana Weiß", directory.Search("dana.we", 1)[0].Name)
	assert.Empty(t, directory.Search("ana", 5))
}

func TestErrorsNameTheLine(t *testing.T) {
	for text, expected := range map[string]string{
		"dana: [a]": "line 1: expected a list", "- dana": "line 1: expected {name", "- {name: a}": "are required",
		"- {name: a, identifiers: []}": "identifiers: expected a list", "- {name: a, identifiers: [b, '']}": "expected one line",
		"- {name: a, identifier: [b]}": "identifier: the key", "- {name: a, identifiers: [b], identifiers: [c]}": "repeated",
		"- {name: a, identifiers: [b]}\n- {name: A, identifiers: [c]}": `line 2: duplicate name "A", first used on line 1`,
	} {
		_, err := Parse([]byte(text))
		assert.ErrorContains(t, err, expected, text)
	}
}

func FuzzParse(f *testing.F) {
	f.Add(peopleText)
	f.Fuzz(func(t *testing.T, text string) {
		if directory, err := Parse([]byte(text)); err == nil {
			for _, person := range directory.Search("", 100) {
				identifiers, err := directory.FindIdentifiers(person.Name)
				require.NoError(t, err)
				require.Equal(t, person.Identifiers, identifiers)
			}
		}
	})
}
