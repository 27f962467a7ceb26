package catalog

import (
	"bytes"
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/engine/plan"
)

// buildHistory returns a catalog in which "b" is retired and added again, and "a" is changed.
func buildHistory(t testing.TB) (built *Catalog) {
	first, second := &plan.Profile{Shape: 1, ValueHashes: map[string]uint64{"id": 1<<64 - 1}}, &plan.Profile{Shape: 2}
	for _, profileByName := range []map[string]*plan.Profile{
		{"b": first, "c": first}, {"a": first, "c": first}, {"a": second, "b": first, "c": first},
	} {
		var err error
		built, err = built.Update(profileByName)
		require.NoError(t, err)
	}
	return built
}

func TestRevisionsKeepTheirMembersAndSourcesTheirIDs(t *testing.T) {
	parsed, err := Parse(buildHistory(t).Format())
	require.NoError(t, err)
	require.Equal(t, map[string]entry{"b": {1, 1}, "c": {2, 1}, "a": {3, 2}}, parsed.entryByName)
	require.Nil(t, parsed.GetRevision(1).FindProfile("a"))
	require.Nil(t, parsed.GetRevision(2).FindProfile("b"))
	require.Equal(t, uint64(1), parsed.GetRevision(2).FindProfile("a").Shape)
	require.Equal(t, uint64(2), parsed.GetRevision(3).FindProfile("a").Shape)
	require.Equal(t, []int{1, 2, 0}, parsed.GetRevision(3).ListMembersByShape())
	require.Equal(t, buildHistory(t).Format(), parsed.Format())
}

func TestFileAsEditorsSaveIt(t *testing.T) {
	text := buildHistory(t).Format()
	var indented bytes.Buffer
	require.NoError(t, json.Indent(&indented, text, "", "  "))
	parsed, err := Parse(append([]byte("\ufeff"), bytes.ReplaceAll(indented.Bytes(), []byte("\n"), []byte("\r\n"))...))
	require.NoError(t, err)
	require.Equal(t, text, parsed.Format())
}

func TestEveryTruncatedOrAlteredFileIsRefused(t *testing.T) {
	text := bytes.TrimSpace(buildHistory(t).Format())
	for index := range text {
		_, err := Parse(text[:index])
		require.ErrorContains(t, err, "damaged")
		altered := bytes.Clone(text)
		altered[index] ^= 1
		_, err = Parse(altered)
		require.Error(t, err, "byte %d", index)
	}
	_, err := Parse([]byte(`{"format":2}`))
	require.ErrorContains(t, err, "it has format 2")
}

func FuzzParse(f *testing.F) {
	f.Add(buildHistory(f).Format())
	f.Fuzz(func(t *testing.T, text []byte) {
		parsed, err := Parse(text)
		if err != nil {
			return
		}
		reparsed, err := Parse(parsed.Format())
		require.NoError(t, err)
		require.Equal(t, parsed.GetLatest().GetMembers(), reparsed.GetLatest().GetMembers())
	})
}
