package directory

import (
	"cmp"
	"errors"
	"io"
	"os"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/connector/common/objectstore"
	"github.com/fedsearch/fedsearch/internal/source"
)

// A root without any entry may be the mount point of a share that is not mounted, so it is no evidence that a file does not exist.
// Neither its device nor its file system tells the two apart behind a bind mount.

const reasonEmptyRoot = "empty, so its share may not be mounted"

var errEmptyRoot = source.Errorf(api.SourceUnreachable, "the directory of path is empty; mount its share, or else add any entry to it")

// requireEntry returns errEmptyRoot if root has no entry.
func requireEntry(root *os.Root) error {
	directory, err := root.Open(".")
	if err != nil {
		return newAccessError(err)
	}
	defer directory.Close()
	switch _, err := directory.Readdirnames(1); {
	case errors.Is(err, io.EOF):
		return errEmptyRoot
	case err != nil:
		return newAccessError(err)
	default:
		return nil
	}
}

// checkEmptyListing follows a walk that has found nothing. If root is empty, it adds a withheld row at the start of a
// stream, and fails at a position among files.
func (w *walk) checkEmptyListing(root *os.Root) error {
	err := requireEntry(root)
	key := cmp.Or(w.request.Prefix, "/") + objectstore.DirectoryEnd
	if !errors.Is(err, errEmptyRoot) || w.request.After != "" && w.request.After != key {
		return err
	}
	if w.request.After == "" {
		w.Contents = []objectstore.Object{{Key: key, IsRefusedDirectory: true, RefusalReason: reasonEmptyRoot}}
	}
	return nil
}
