package directory

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path"
	"slices"
	"syscall"
	"time"

	"github.com/fedsearch/fedsearch/internal/content/extract"
	"github.com/fedsearch/fedsearch/internal/source"
)

// An entry that fails becomes a withheld row. It counts as deleted only if its directory no longer lists it, and as a failure of the source only
// if the error is about the process or the connection, or the root or all other files fail too.

// errUnresolvable is the failure of a name that a directory lists and does not find, as on a share that is mounted with another charset.
var errUnresolvable = errors.New("listed, but not found by its name")

var sourceFailures = []error{
	context.Canceled, context.DeadlineExceeded, syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.ENODEV, syscall.ENOTCONN, syscall.ETIMEDOUT,
	syscall.EHOSTDOWN, syscall.EHOSTUNREACH, syscall.ENETDOWN, syscall.ENETUNREACH, syscall.ECONNABORTED, syscall.ECONNRESET, syscall.ECONNREFUSED,
}

// transientFailures often end within retryDelays. The attempt to open a file asks the holder of its lease to release that.
var (
	transientFailures = []error{syscall.EAGAIN, syscall.EBUSY, syscall.ESTALE, syscall.EIO}
	retryDelays       = []time.Duration{10 * time.Millisecond, 40 * time.Millisecond, 200 * time.Millisecond}
)

// retryTransientFailure calls access again after each of retryDelays while it fails with one of transientFailures.
func retryTransientFailure[T any](ctx context.Context, access func() (T, error)) (T, error) {
	result, err := access()
	for _, delay := range retryDelays {
		if !isAnyOf(err, transientFailures) {
			break
		}
		select {
		case <-ctx.Done():
			return result, newTimeoutError()
		case <-time.After(delay):
		}
		result, err = access()
	}
	return result, err
}

func isAnyOf(err error, targets []error) bool {
	return slices.ContainsFunc(targets, func(target error) bool { return errors.Is(err, target) })
}

// classifyEntryFailure returns the reason for which an entry below root that has failed with err is withheld, or else an error of the source.
func (c *connector) classifyEntryFailure(root *os.Root, err error) (extract.Reason, error) {
	switch {
	case errors.As(err, new(*source.Error)):
		return "", err
	case errors.Is(err, fs.ErrPermission):
		return reasonDenied, nil
	case isAnyOf(err, sourceFailures):
		return "", newAccessError(err)
	case isAnyOf(err, shareFailures):
		return extract.Reason(describeCause(err)), cmp.Or(requireEntry(root), c.requireReadableFile(root))
	default:
		return extract.Reason(describeCause(err)), requireEntry(root)
	}
}

// statEntry is Lstat. It returns fs.ErrNotExist only if the parent of entryPath does not list it.
func (c *connector) statEntry(root *os.Root, entryPath string) (fs.FileInfo, error) {
	info, err := c.lstat(root, entryPath)
	if !isAbsent(err) {
		return info, err
	}
	if err := requireName(root, path.Dir(entryPath), path.Base(entryPath)); isAbsent(err) {
		return nil, fs.ErrNotExist
	} else if err != nil {
		return nil, err
	}
	// The entry may have been created again.
	if info, err = c.lstat(root, entryPath); isAbsent(err) {
		return nil, &fs.PathError{Op: "lstat", Path: entryPath, Err: errUnresolvable}
	}
	return info, err
}

// requireName returns fs.ErrNotExist unless the directory at directoryPath lists name.
func requireName(root *os.Root, directoryPath, name string) error {
	directory, err := root.OpenFile(directoryPath, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return err
	}
	defer directory.Close()
	for {
		switch names, err := directory.Readdirnames(batchNameCount); {
		case slices.Contains(names, name):
			return nil
		case errors.Is(err, io.EOF):
			return fs.ErrNotExist
		case err != nil:
			return err
		}
	}
}
