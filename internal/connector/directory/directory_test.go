package directory

import (
	"context"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/connector/common/objectstore"
	"github.com/fedsearch/fedsearch/internal/content/extract"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
	"github.com/fedsearch/fedsearch/internal/testutil/filesample"
)

func writeFiles(t testing.TB, rootPath string, contentByPath map[string]string) string {
	for name, content := range contentByPath {
		filePath := filepath.Join(rootPath, name)
		require.NoError(t, os.MkdirAll(filepath.Dir(filePath), 0o755))
		require.NoError(t, os.WriteFile(filePath, []byte(content), 0o644))
	}
	return rootPath
}

func newSubject(t testing.TB, rootPath, settings string) conformance.Subject {
	return conformance.NewSubject(t, Open, fmt.Sprintf("name: share\ntype: directory\npath: %q\n%s", rootPath, settings))
}

func readOriginal(t *testing.T, connector source.Connector, id string) (string, error) {
	content, err := connector.(source.RecordReader).OpenContent(t.Context(), id)
	if err != nil {
		return "", err
	}
	defer content.Body.Close()
	original, err := io.ReadAll(content.Body)
	return string(original), err
}

func TestConformance(t *testing.T) {
	t.Parallel()
	contentByPath := map[string]string{}
	for _, document := range conformance.ListDocuments() {
		extension := filesample.Extensions[document.Number%len(filesample.Extensions)]
		custodian := strings.ToValidUTF8(document.Custodian[:min(len(document.Custodian), 200)], "")
		name := fmt.Sprintf("%d/by %s/%s.%s", 2021+document.Number%3, custodian, document.Title, extension)
		contentByPath[name] = string(filesample.Build(extension, strings.Repeat("filler ", document.Number%7)))
	}
	conformance.Run(t, newSubject(t, writeFiles(t, t.TempDir(), contentByPath), ""))
}

func TestSearchesTextNamesAndDates(t *testing.T) {
	rootPath := writeFiles(t, t.TempDir(), map[string]string{
		"legal/order.pdf": string(filesample.Build("pdf", "wire transfer")), "photo.jpg": "", "large.txt": strings.Repeat("wire ", 9000),
		"Z\xfcrich/Geb\xfchr.txt": "okapi", "old.eml": "Message-ID: <a@b>\nFrom: a@b.example\nDate: 1 Mar 2019 08:00 +0000\n\nzebra",
	})
	require.NoError(t, os.Chtimes(filepath.Join(rootPath, "photo.jpg"), time.Time{}, time.Date(2020, 5, 1, 0, 0, 0, 0, time.UTC)))
	connector := newSubject(t, rootPath, "max_file_bytes: 40000").OpenConnector(t)
	escapedID := encodeKey("Z\xfcrich/Geb\xfchr.txt")
	conformance.CheckSearches(t, connector, map[string]string{
		`"wire transfer"`: "legal/order.pdf", "unsearchable:true": "large.txt photo.jpg", "id:legal/order.pdf": "legal/order.pdf",
		"name:gebühr okapi": escapedID, "key:zürich/*": escapedID, "time<2020-01-01": "old.eml", "time<2021-01-01": "old.eml photo.jpg",
	})
	original, err := readOriginal(t, connector, escapedID)
	require.NoError(t, err)
	assert.Equal(t, "okapi", original)
}

func TestFollowsNoLink(t *testing.T) {
	parent := writeFiles(t, t.TempDir(), map[string]string{"root/a/inner.txt": "zebra", "outside/secret.txt": "zebra"})
	rootPath := filepath.Join(parent, "root")
	for name, target := range map[string]string{
		"absolute.txt": filepath.Join(parent, "outside/secret.txt"), "relative.txt": "../outside/secret.txt", "outside": "../outside",
		"a/cycle": "..", "alias.txt": "a/inner.txt", "dangling": "nothing",
	} {
		require.NoError(t, os.Symlink(target, filepath.Join(rootPath, name)))
	}
	require.NoError(t, syscall.Mkfifo(filepath.Join(rootPath, "pipe.txt"), 0o644))
	// The setting itself may name a link.
	require.NoError(t, os.Symlink("root", filepath.Join(parent, "current")))
	opened := newSubject(t, filepath.Join(parent, "current"), "").OpenConnector(t)
	conformance.CheckSearches(t, opened, map[string]string{"*": "a/inner.txt", "zebra": "a/inner.txt", "id:outside/secret.txt": ""})
	for _, id := range []string{
		"absolute.txt", "relative.txt", "outside/secret.txt", "../outside/secret.txt", filepath.Join(parent, "outside/secret.txt"),
		"a/cycle/a/inner.txt", "alias.txt", "pipe.txt", "a", "a/", ".", "", "a//inner.txt", "a/inner.txt/b", "a\x00", strings.Repeat("a", 300),
	} {
		_, err := readOriginal(t, opened, id)
		require.ErrorIs(t, err, source.ErrRecordNotFound, id)
		require.ErrorIs(t, opened.(source.RecordReader).FetchRecord(t.Context(), id, nil), source.ErrRecordNotFound, id)
	}
	findings := opened.(*connector).Diagnose(t.Context(), nil)
	require.Len(t, findings, 1)
	assert.Contains(t, findings[0].Message, "6 of the first 7 entries are symbolic links")
}

func TestListsLikeASortedListOfKeys(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 2))
	names := []string{"a", "a-b", "a.txt", "a0", "a b", "ab", "b", "\xfc", "ü", "\U0010fefc", "\U0010ffff"}
	rootPath, isKey := t.TempDir(), map[string]bool{}
	for range 300 {
		name := names[random.IntN(len(names))]
		for range random.IntN(4) {
			name += "/" + names[random.IntN(len(names))]
		}
		// A name may already be that of a file or of a directory.
		_ = os.MkdirAll(filepath.Dir(filepath.Join(rootPath, name)), 0o755)
		if os.WriteFile(filepath.Join(rootPath, name), nil, 0o644) == nil {
			isKey[encodeKey(name)] = true
		}
	}
	keys := slices.Sorted(maps.Keys(isKey))
	pickPrefix := func() string {
		key := keys[random.IntN(len(keys))]
		return strings.ToValidUTF8(key[:random.IntN(len(key)+1)], "")
	}
	opened := newSubject(t, rootPath, "").OpenConnector(t).(*connector)
	for range 1000 {
		request := objectstore.ListRequest{After: pickPrefix(), MaxCount: 1 + random.IntN(20)}
		if random.IntN(2) == 0 {
			request.Prefix = pickPrefix()
		}
		expected := slices.DeleteFunc(slices.Clone(keys), func(key string) bool {
			return key <= request.After || !strings.HasPrefix(key, request.Prefix)
		})
		listing, err := opened.ListObjects(t.Context(), request, extract.New(nil).Memory)
		require.NoError(t, err)
		actual := []string{}
		for _, object := range listing.Contents {
			actual = append(actual, object.Key)
		}
		require.Equal(t, expected[:min(len(expected), request.MaxCount)], actual, "%+v", request)
		require.Equal(t, len(expected) > request.MaxCount, listing.IsTruncated, "%+v", request)
	}
}

func TestListsADirectoryOfSeveralBatches(t *testing.T) {
	t.Parallel()
	rootPath := writeFiles(t, t.TempDir(), map[string]string{"a/first": "", "z": "", "a-0": ""})
	for index := range 3 * batchNameCount {
		require.NoError(t, os.Symlink("z", filepath.Join(rootPath, fmt.Sprint("a-", index+1))))
	}
	rows := conformance.ReadRows(t, newSubject(t, rootPath, "").OpenConnector(t), source.PageRequest{})
	assert.Equal(t, []string{"a-0", "a/first", "z"}, conformance.ListIDs(rows))
}

func TestResumesExactlyAfterChangesWithLongPaths(t *testing.T) {
	contentByPath := map[string]string{}
	for index := range 30 {
		contentByPath[fmt.Sprintf("%d%s/%02d%s.txt", index/10, strings.Repeat("d", 200), index, strings.Repeat("f", 200))] = "zebra"
	}
	paths := slices.Sorted(maps.Keys(contentByPath))
	rootPath := writeFiles(t, t.TempDir(), contentByPath)
	connector := newSubject(t, rootPath, "").OpenConnector(t)
	rows := conformance.ReadRows(t, connector, source.PageRequest{})
	require.Equal(t, paths, conformance.ListIDs(rows))
	require.LessOrEqual(t, len(rows[14].Cursor), objectstore.DefaultMaxCursorBytes)
	require.NoError(t, os.Remove(filepath.Join(rootPath, paths[14])))
	writeFiles(t, rootPath, map[string]string{"0.txt": ""})
	resumed := conformance.ReadRows(t, connector, source.PageRequest{Cursor: source.NewCursor(rows[14].Cursor)})
	assert.Equal(t, paths[15:], conformance.ListIDs(resumed))
}

func TestFailsWithoutTheDirectory(t *testing.T) {
	rootPath := filepath.Join(t.TempDir(), "share")
	connector := newSubject(t, rootPath, "").OpenConnector(t)
	conformance.RequireFailure(t, connector, source.PageRequest{}, api.SourceUnreachable, "no such file or directory")
	writeFiles(t, rootPath, map[string]string{"a.txt": "zebra"})
	conformance.CheckSearches(t, connector, map[string]string{"zebra": "a.txt"})
}

func TestReturnsWhileASystemCallBlocks(t *testing.T) {
	opened := newSubject(t, t.TempDir(), "").OpenConnector(t).(*connector)
	ctx, cancel := context.WithCancel(t.Context())
	unblocked, discarded := make(chan struct{}), make(chan int)
	_, err := runBlocking(ctx, opened, func() (int, error) {
		cancel()
		<-unblocked
		return 7, nil
	}, func(value int) { discarded <- value })
	require.Equal(t, newTimeoutError(), err)
	close(unblocked)
	assert.Equal(t, 7, <-discarded)
}

func TestWithholdsWhatItMayNotRead(t *testing.T) {
	if os.Geteuid() == 0 {
		runAsNobody(t)
		return
	}
	rootPath := writeFiles(t, t.TempDir(), map[string]string{"a.txt": "zebra", "b.txt": "okapi", "c/d.txt": "", "e.txt": "okapi"})
	for _, name := range []string{"b.txt", "c"} {
		require.NoError(t, os.Chmod(filepath.Join(rootPath, name), 0))
		t.Cleanup(func() { assert.NoError(t, os.Chmod(filepath.Join(rootPath, name), 0o755)) })
	}
	connector := newSubject(t, rootPath, "").OpenConnector(t)
	conformance.CheckWalks(t, connector, api.SearchRequest{Query: "zebra"}, []string{"a.txt", "b.txt", "c/"})
	conformance.CheckWalks(t, connector, api.SearchRequest{Query: "unsearchable_parts:*denied"}, []string{"b.txt", "c/"})
}

// runAsNobody runs the current test in a copy of the test binary without privileges, since root may read any file.
func runAsNobody(t *testing.T) {
	const nobodyID = 65534
	directory := t.TempDir()
	require.NoError(t, os.Chmod(filepath.Dir(directory), 0o755))
	require.NoError(t, os.Chown(directory, nobodyID, nobodyID))
	program, err := os.ReadFile(os.Args[0])
	require.NoError(t, err)
	programPath := filepath.Join(directory, "test")
	require.NoError(t, os.WriteFile(programPath, program, 0o755))
	command := exec.CommandContext(t.Context(), programPath, "-test.v", "-test.run", "^"+t.Name()+"$")
	command.Dir, command.Env = directory, []string{"TMPDIR=" + directory}
	command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: nobodyID, Gid: nobodyID}}
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Contains(t, string(output), "--- PASS: "+t.Name())
}

func TestRejectsInvalidSettings(t *testing.T) {
	conformance.CheckRejections(t, Open, map[string]string{
		"path: ''": "path: expected the path of a directory", "path: a, sortable: true": "sortable",
		"path: a, max_file_bytes: 0": "max_file_bytes",
	})
}

func FuzzKey(f *testing.F) {
	f.Add("Z\xfcrich\U0010fefc\U0010ffff\ufffd\xf4")
	f.Fuzz(func(t *testing.T, name string) {
		key := encodeKey(name)
		require.Equal(t, key, strings.ToValidUTF8(key, ""))
		require.Equal(t, name, decodeKey(key))
	})
}
