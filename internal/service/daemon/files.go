package daemon

import (
	"context"
	"crypto/sha256"
	"io"
	"maps"
	"os"
	"time"
)

// filePollInterval is the period at which files are compared. Polling contents, unlike inotify, also sees the symlink
// swap with which Kubernetes updates a mounted Secret, and changes on a network file system.
const filePollInterval = 500 * time.Millisecond

// FileSet maps a path to the SHA-256 of its content. A file that cannot be read counts as empty.
type FileSet map[string][sha256.Size]byte

// Add records the present content of a regular file, and returns path. A pipe, such as /dev/stdin, is skipped
// because it can be read only once. The first record of a path stays, so that a later reader hides no change.
func (f FileSet) Add(path string) string {
	if _, isRecorded := f[path]; isRecorded {
		return path
	}
	if info, err := os.Stat(path); err != nil || info.Mode().IsRegular() {
		f[path] = hashFile(path)
	}
	return path
}

// hashFile holds no copy of the file, which would be garbage at every poll.
func hashFile(path string) [sha256.Size]byte {
	hash := sha256.New()
	if file, err := os.Open(path); err == nil {
		defer file.Close()
		var buffer [4 << 10]byte
		_, _ = io.CopyBuffer(hash, struct{ io.Reader }{file}, buffer[:]) // A file that fails to be read counts as its prefix.
	}
	return [sha256.Size]byte(hash.Sum(nil))
}

// Merge adds the records of later whose paths f lacks.
func (f FileSet) Merge(later FileSet) {
	for path, hash := range later {
		if _, isRecorded := f[path]; !isRecorded {
			f[path] = hash
		}
	}
}

// Reread returns the present content of the files.
func (f FileSet) Reread() FileSet {
	current := make(FileSet, len(f))
	for path := range f {
		current.Add(path)
	}
	return current
}

// WaitForChange returns true once a file differs from its record or reload has a signal, and false once ctx is done.
func (f FileSet) WaitForChange(ctx context.Context, reload <-chan os.Signal) bool {
	ticker := time.NewTicker(filePollInterval)
	defer ticker.Stop()
	for previousPoll := f; ; {
		select {
		case <-ctx.Done():
			return false
		case <-reload:
			return true
		case <-ticker.C:
		}
		// Two polls must agree, because the first half of a file that is being written can be valid.
		poll := f.Reread()
		if maps.Equal(poll, previousPoll) && !maps.Equal(poll, f) {
			return true
		}
		previousPoll = poll
	}
}
