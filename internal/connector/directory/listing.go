package directory

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"slices"
	"strings"

	"github.com/fedsearch/fedsearch/internal/connector/common/objectstore"
	"github.com/fedsearch/fedsearch/internal/content/extract"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	// batchNameCount is how many names of a directory are sorted at a time. It bounds the memory for one of any size.
	batchNameCount = 4096
	// maxDirectoryDepth ends a cycle of bind mounts, and bounds the open directories.
	maxDirectoryDepth = 256
)

// errListingFull ends a walk that has found enough objects.
var errListingFull = errors.New("the listing has MaxCount objects")

// walk builds one listing.
type walk struct {
	ctx     context.Context
	owner   *connector
	root    *os.Root
	request objectstore.ListRequest
	objectstore.Listing
	linkCount int
	// failureByKey holds the errors of the entries whose type is unknown, by their keys as directories.
	failureByKey map[string]error
}

func (c *connector) ListObjects(
	ctx context.Context, request objectstore.ListRequest, memory *extract.Memory,
) (*objectstore.Listing, error) {
	if err := memory.Reserve(request.MaxCount * objectstore.ListedObjectBytes); err != nil {
		return nil, err
	}
	completed, err := c.runWalk(ctx, request)
	if err != nil {
		return nil, err
	}
	return &completed.Listing, nil
}

func (c *connector) runWalk(ctx context.Context, request objectstore.ListRequest) (*walk, error) {
	if source.GetMonitor(ctx).AdmitRequest(ctx) != nil {
		return nil, newTimeoutError()
	}
	return accessRoot(ctx, c, func(root *os.Root) (*walk, error) {
		w := &walk{ctx: ctx, owner: c, root: root, request: request, failureByKey: map[string]error{}}
		err := w.listDirectory(root, "")
		if w.IsTruncated = errors.Is(err, errListingFull); errors.As(err, new(*source.Error)) {
			return nil, err
		} else if err != nil && !w.IsTruncated {
			return nil, newAccessError(err)
		}
		if len(w.Contents) == 0 && !w.IsTruncated {
			return w, w.checkEmptyListing(root)
		}
		return w, nil
	}, nil)
}

func (w *walk) addObject(object objectstore.Object) error {
	if object.Key <= w.request.After || !strings.HasPrefix(object.Key, w.request.Prefix) {
		return nil
	}
	if len(w.Contents) == w.request.MaxCount {
		return errListingFull
	}
	w.Contents = append(w.Contents, object)
	return nil
}

// listDirectory adds the files below directory, whose key is empty or ends in a slash.
//
// A subdirectory sorts as its name and a slash, so "a/b" follows "a.txt". It waits on a stack until the names have
// passed that.
func (w *walk) listDirectory(directory *os.Root, directoryKey string) error {
	var pendingNames []string
	flushPending := func(isDue func(name string) bool) error {
		for len(pendingNames) > 0 && isDue(pendingNames[len(pendingNames)-1]) {
			name := pendingNames[len(pendingNames)-1]
			pendingNames = pendingNames[:len(pendingNames)-1]
			if err := w.listSubdirectory(directory, directoryKey, name); err != nil {
				return err
			}
		}
		return nil
	}
	for lastName, hasMore := "", true; hasMore; {
		names, err := w.selectNames(directory, directoryKey, lastName)
		if err != nil {
			return err
		}
		for _, nextName := range names {
			if err := w.addPossibleFile(directoryKey+lastName, directoryKey+nextName); err != nil {
				return err
			}
			lastName = nextName
			if err := flushPending(func(name string) bool { return name+"/" < lastName }); err != nil {
				return err
			}
			isDirectory, err := w.addEntry(directory, directoryKey, lastName)
			if err != nil {
				return err
			}
			if isDirectory {
				pendingNames = append(pendingNames, lastName)
			}
		}
		hasMore = len(names) == batchNameCount
	}
	return flushPending(func(string) bool { return true })
}

// addEntry adds the entry called name if it is a regular file. A link is no row: if its target is below the root, that
// is one.
func (w *walk) addEntry(directory *os.Root, directoryKey, name string) (isDirectory bool, _ error) {
	info, err := w.owner.statEntry(directory, decodeKey(name))
	source.GetMonitor(w.ctx).RecordProgress()
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return false, nil
	case err != nil:
		// Its type is unknown. listSubdirectory makes it a withheld row.
		w.failureByKey[directoryKey+name+"/"] = err
		return true, nil
	case info.Mode().IsRegular():
		return false, w.addObject(newObject(directoryKey+name, info))
	case info.Mode()&fs.ModeSymlink != 0:
		w.linkCount++
	}
	return info.IsDir(), w.ctx.Err()
}

// addPossibleFile withholds the entry at key as a file too, if its type is unknown and nextKey precedes its row as a directory.
// A walk that continued from nextKey after the failure has ended would otherwise pass the file.
func (w *walk) addPossibleFile(key, nextKey string) error {
	failure := w.failureByKey[key+"/"]
	if failure == nil || key+"/" < nextKey {
		return nil
	}
	return w.addRefusedObject(key, failure)
}

func (w *walk) listSubdirectory(parent *os.Root, parentKey, name string) error {
	key := parentKey + name + "/"
	if !strings.HasPrefix(key, w.request.Prefix) && !strings.HasPrefix(w.request.Prefix, key) {
		return nil
	}
	err := w.failureByKey[key]
	if strings.Count(key, "/") > maxDirectoryDepth {
		err = fs.ErrPermission
	}
	if err == nil {
		var directory *os.Root
		if directory, err = parent.OpenRoot(decodeKey(name)); err == nil {
			defer directory.Close()
			err = w.listDirectory(directory, key)
		}
	}
	if err == nil || errors.Is(err, errListingFull) {
		return err
	}
	if _, statErr := w.owner.statEntry(parent, decodeKey(name)); errors.Is(statErr, fs.ErrNotExist) {
		return nil
	}
	// The prefix may lie inside the directory.
	return w.addRefusedObject(max(key, w.request.Prefix)+objectstore.DirectoryEnd, err)
}

func (w *walk) addRefusedObject(key string, failure error) error {
	reason, err := w.owner.classifyEntryFailure(w.root, failure)
	if err != nil {
		return err
	}
	refused := objectstore.Object{Key: key, IsRefusedDirectory: true}
	if reason != reasonDenied {
		refused.RefusalReason = reason
	}
	return w.addObject(refused)
}

// selectNames returns the least batchNameCount names after lastName, as keys, below which the request may find a file.
func (w *walk) selectNames(directory *os.Root, directoryKey, lastName string) ([]string, error) {
	file, err := directory.Open(".")
	if err != nil {
		return nil, err
	}
	defer file.Close()
	isCandidate := w.newNameFilter(directoryKey)
	var selected []string
	// No name from upperBound on can be among the least. It is empty while there is room.
	upperBound := ""
	trimSelection := func() {
		slices.Sort(selected)
		// A directory that changes while it is read may give a name twice.
		if selected = slices.Compact(selected); len(selected) > batchNameCount {
			selected, upperBound = selected[:batchNameCount], selected[batchNameCount]
		}
	}
	for w.ctx.Err() == nil {
		names, err := file.Readdirnames(batchNameCount)
		if errors.Is(err, io.EOF) {
			trimSelection()
			return selected, nil
		} else if err != nil {
			return nil, err
		}
		source.GetMonitor(w.ctx).RecordProgress()
		for _, name := range names {
			if name = encodeKey(name); name > lastName && (upperBound == "" || name < upperBound) && isCandidate(name) {
				selected = append(selected, name)
			}
		}
		if len(selected) > 2*batchNameCount {
			trimSelection()
		}
	}
	return nil, w.ctx.Err()
}

// newNameFilter returns a function that is false if no key that starts with directoryKey and name passes the request.
func (w *walk) newNameFilter(directoryKey string) func(name string) bool {
	prefix, hasPrefix := strings.CutPrefix(w.request.Prefix, directoryKey)
	if !hasPrefix {
		prefix = ""
	}
	prefix, _, isWholeName := strings.Cut(prefix, "/")
	after, isInside := strings.CutPrefix(w.request.After, directoryKey)
	if !isInside && w.request.After > directoryKey {
		return func(string) bool { return false }
	} else if !isInside {
		after = ""
	}
	return func(name string) bool {
		// The keys below a directory reach up to its name and the character after the slash.
		isAfter := name >= after || (strings.HasPrefix(after, name) && after[len(name)] <= '/')
		return isAfter && strings.HasPrefix(name, prefix) && (!isWholeName || name == prefix)
	}
}
