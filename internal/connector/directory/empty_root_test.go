package directory

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
)

func TestUnmountedShareIsNotTakenForAnEmptyOne(t *testing.T) {
	parent := t.TempDir()
	mountPoint, share := filepath.Join(parent, "mount"), filepath.Join(parent, "share")
	subject := newSubject(t, writeFiles(t, mountPoint, map[string]string{"a.txt": "zebra", "b/c.txt": "zebra"}), "")
	connector := subject.OpenConnector(t)
	rows := conformance.ReadRows(t, connector, source.PageRequest{})
	resumed := source.PageRequest{Cursor: source.NewCursor(rows[0].Cursor)}

	require.NoError(t, os.Rename(mountPoint, share))
	require.NoError(t, os.Mkdir(mountPoint, 0o755))
	assert.Equal(t, map[string][]string{"/": {"/: empty, so its share may not be mounted"}}, conformance.ListUnsearchableParts(t, connector))
	for text, id := range map[string]string{"*": "/", "zebra": "/", "time>2020-01-01": "/", "id:b/c.txt": "b/c.txt"} {
		conformance.CheckWalks(t, connector, api.SearchRequest{Query: text}, []string{id})
	}
	withheld := conformance.ReadRows(t, connector, source.PageRequest{})
	assert.Empty(t, conformance.ReadRows(t, connector, source.PageRequest{Cursor: source.NewCursor(withheld[0].Cursor)}))
	conformance.RequireFailure(t, connector, resumed, api.SourceUnreachable, "mount its share")
	_, err := readOriginal(t, connector, "a.txt")
	require.ErrorIs(t, err, errEmptyRoot)
	require.ErrorIs(t, connector.(source.RecordReader).FetchRecord(t.Context(), "a.txt", nil), errEmptyRoot)

	require.NoError(t, os.Mkdir(filepath.Join(mountPoint, "empty"), 0o755))
	assert.Empty(t, conformance.ReadRows(t, connector, source.PageRequest{}), "any entry shows that the share is mounted")

	require.NoError(t, os.RemoveAll(mountPoint))
	require.NoError(t, os.Rename(share, mountPoint))
	assert.Equal(t, []string{"b/c.txt"}, conformance.ListIDs(conformance.ReadRows(t, connector, resumed)))
}
