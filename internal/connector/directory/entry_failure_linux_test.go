package directory

import (
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
)

// openFailingShare returns a connector to three files, for which beforeLstat may fail each Lstat of the second.
func openFailingShare(t *testing.T, beforeLstat func(filePath string) error) source.Connector {
	rootPath := writeFiles(t, t.TempDir(), map[string]string{"a.txt": "zebra", "d/m??.txt": "zebra", "z.txt": "zebra"})
	opened := newSubject(t, rootPath, "").OpenConnector(t).(*connector)
	opened.lstat = func(root *os.Root, name string) (fs.FileInfo, error) {
		if path.Base(name) == "m??.txt" {
			if err := beforeLstat(filepath.Join(rootPath, "d/m??.txt")); err != nil {
				return nil, &fs.PathError{Op: "lstat", Path: name, Err: err}
			}
		}
		return root.Lstat(name)
	}
	return opened
}

func TestEntryThatCannotBeDescribedIsWithheld(t *testing.T) {
	for failure, reason := range map[syscall.Errno]string{
		syscall.ENOENT: errUnresolvable.Error(), syscall.EINVAL: errUnresolvable.Error(), syscall.ENAMETOOLONG: errUnresolvable.Error(),
		syscall.EILSEQ: syscall.EILSEQ.Error(), syscall.EIO: syscall.EIO.Error(), syscall.ESTALE: syscall.ESTALE.Error(),
	} {
		opened := openFailingShare(t, func(string) error { return failure })
		conformance.CheckWalks(t, opened, api.SearchRequest{Query: "zebra"}, []string{"a.txt", "d/m??.txt/", "z.txt"})
		assert.Equal(t, map[string][]string{"d/m??.txt/": {"d/m??.txt/: " + reason}}, conformance.ListUnsearchableParts(t, opened))
		assert.NotEmpty(t, opened.(source.Diagnoser).Diagnose(t.Context(), nil))
	}
}

func TestFileThatFailsAfterItsListingIsOmittedOnlyIfDeleted(t *testing.T) {
	for _, test := range []struct {
		fail        func(filePath string) error
		expectedIDs []string
	}{
		{func(string) error { return syscall.ENOENT }, []string{"a.txt", "d/m??.txt", "z.txt"}},
		{func(string) error { return syscall.EBUSY }, []string{"a.txt", "d/m??.txt", "z.txt"}},
		{os.RemoveAll, []string{"a.txt", "z.txt"}},
	} {
		var callCount atomic.Int64
		opened := openFailingShare(t, func(filePath string) error {
			if callCount.Add(1) == 1 {
				return nil
			}
			return test.fail(filePath)
		})
		assert.Equal(t, test.expectedIDs, conformance.SearchIDs(t, opened, "zebra"))
	}
}

func TestFailureOfTheConnectionRefusesThePage(t *testing.T) {
	for _, failure := range []error{syscall.EHOSTDOWN, syscall.EMFILE} {
		conformance.RequireFailure(t, openFailingShare(t, func(string) error { return failure }), source.PageRequest{}, api.SourceUnreachable, failure.Error())
	}
}

// Samba takes such a lease for a client that has the file open.
func TestLockedFileIsWithheld(t *testing.T) {
	rootPath := writeFiles(t, t.TempDir(), map[string]string{"a.txt": "zebra", "locked.txt": "zebra", "z.txt": "zebra"})
	locked, err := os.OpenFile(filepath.Join(rootPath, "locked.txt"), os.O_RDWR, 0)
	require.NoError(t, err)
	defer locked.Close()
	_, err = unix.FcntlInt(locked.Fd(), unix.F_SETLEASE, unix.F_WRLCK)
	require.NoError(t, err)
	opened := newSubject(t, rootPath, "").OpenConnector(t)
	rows := conformance.ReadRows(t, opened, conformance.NewRequest(t, opened, "zebra"))
	require.Equal(t, []string{"a.txt", "locked.txt", "z.txt"}, conformance.ListIDs(rows))
	assert.Contains(t, string(rows[1].JSON), "locked.txt: "+syscall.EAGAIN.Error())
}

func TestFileWhoseFailurePassesIsRead(t *testing.T) {
	for _, failure := range []error{syscall.EBUSY, syscall.EAGAIN, syscall.ESTALE} {
		var callCount atomic.Int64
		opened := openFailingShare(t, func(string) error {
			if callCount.Add(1) == 2 { // The first call is that of the listing.
				return failure
			}
			return nil
		})
		rows := conformance.ReadRows(t, opened, conformance.NewRequest(t, opened, "zebra"))
		require.Len(t, rows, 3)
		assert.NotContains(t, string(rows[1].JSON), failure.Error())
	}
}

// As a directory, "a.txt" would follow "a.txt.bak".
func TestFileThatFailsInOneListingIsNotPassed(t *testing.T) {
	opened := newSubject(t, writeFiles(t, t.TempDir(), map[string]string{"a.txt": "zebra", "a.txt.bak": "zebra"}), "").OpenConnector(t).(*connector)
	var hasRecovered atomic.Bool
	opened.lstat = func(root *os.Root, name string) (fs.FileInfo, error) {
		if name == "a.txt" && !hasRecovered.Load() {
			return nil, &fs.PathError{Op: "lstat", Path: name, Err: syscall.EIO}
		}
		return root.Lstat(name)
	}
	rows, next, err := conformance.FetchRows(t.Context(), opened, source.PageRequest{Limit: 1})
	require.NoError(t, err)
	hasRecovered.Store(true)
	rows = append(rows, conformance.ReadRows(t, opened, source.PageRequest{Cursor: next})...)
	assert.Equal(t, []string{"a.txt", "a.txt.bak"}, conformance.ListIDs(rows))
}

func TestFailureOfEveryFileRefusesThePage(t *testing.T) {
	// With a passCount of 1, the listing succeeds and the reads fail.
	for _, passCount := range []int64{0, 1} {
		for _, failure := range []error{syscall.EIO, syscall.ESTALE} {
			rootPath := writeFiles(t, t.TempDir(), map[string]string{"a.txt": "zebra", "d/m.txt": "zebra", "z.txt": "zebra"})
			opened := newSubject(t, rootPath, "").OpenConnector(t).(*connector)
			callCounts := map[string]*atomic.Int64{"a.txt": {}, "m.txt": {}, "z.txt": {}}
			opened.lstat = func(root *os.Root, name string) (fs.FileInfo, error) {
				if callCount := callCounts[path.Base(name)]; callCount != nil && callCount.Add(1) > passCount {
					return nil, &fs.PathError{Op: "lstat", Path: name, Err: failure}
				}
				return root.Lstat(name)
			}
			conformance.RequireFailure(t, opened, conformance.NewRequest(t, opened, "zebra"), api.SourceUnreachable, failure.Error())
		}
	}
}

func TestDirectoryOfDamagedFilesDoesNotRefuseThePage(t *testing.T) {
	contentByPath := map[string]string{"z/healthy.txt": "zebra"}
	for index := range 2 * maxSampledEntryCount {
		contentByPath["a/damaged"+strconv.Itoa(index)] = "zebra"
	}
	opened := newSubject(t, writeFiles(t, t.TempDir(), contentByPath), "").OpenConnector(t).(*connector)
	opened.lstat = func(root *os.Root, name string) (fs.FileInfo, error) {
		if strings.Contains(name, "damaged") {
			return nil, &fs.PathError{Op: "lstat", Path: name, Err: syscall.EIO}
		}
		return root.Lstat(name)
	}
	assert.Contains(t, conformance.SearchIDs(t, opened, "zebra"), "z/healthy.txt")
}

func TestSampleReachesTheFilesBelowManyDirectories(t *testing.T) {
	openShare := func(failingName string, namesByUser ...string) *connector {
		contentByPath := map[string]string{}
		for index := range 2 * maxSampledDirectoryCount {
			for _, name := range namesByUser {
				contentByPath["user"+strconv.Itoa(index)+"/"+name] = "zebra"
			}
		}
		opened := newSubject(t, writeFiles(t, t.TempDir(), contentByPath), "").OpenConnector(t).(*connector)
		opened.lstat = func(root *os.Root, name string) (fs.FileInfo, error) {
			if path.Base(name) == failingName {
				return nil, &fs.PathError{Op: "lstat", Path: name, Err: syscall.ESTALE}
			}
			return root.Lstat(name)
		}
		return opened
	}
	t.Run("healthy", func(t *testing.T) {
		assert.Contains(t, conformance.SearchIDs(t, openShare("archive", "archive", "2024/mail/a.txt"), "zebra"), "user7/2024/mail/a.txt")
	})
	t.Run("failed", func(t *testing.T) {
		opened := openShare("a.txt", "2024/mail/a.txt")
		conformance.RequireFailure(t, opened, conformance.NewRequest(t, opened, "zebra"), api.SourceUnreachable, syscall.ESTALE.Error())
	})
}

func TestSamplePassesOverEmptyDirectories(t *testing.T) {
	// The order of a listing depends on the file system, so each subdirectory holds the file once.
	subdirectoryNames := []string{"cur", "new", "tmp"}
	for _, usedName := range subdirectoryNames {
		sharePath := t.TempDir()
		for index := range maxSampledDirectoryCount {
			userPath := path.Join(sharePath, "user"+strconv.Itoa(index))
			for _, name := range subdirectoryNames {
				require.NoError(t, os.MkdirAll(path.Join(userPath, name), 0o700))
			}
			writeFiles(t, userPath, map[string]string{usedName + "/a.txt": "zebra", "archive": "zebra"})
		}
		opened := newSubject(t, sharePath, "").OpenConnector(t).(*connector)
		opened.lstat = func(root *os.Root, name string) (fs.FileInfo, error) {
			if path.Base(name) == "archive" {
				return nil, &fs.PathError{Op: "lstat", Path: name, Err: syscall.ESTALE}
			}
			return root.Lstat(name)
		}
		assert.Contains(t, conformance.SearchIDs(t, opened, "zebra"), "user7/"+usedName+"/a.txt")
	}
}
