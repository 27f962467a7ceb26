package export

import (
	"bufio"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"

	"github.com/google/renameio/v2"
)

// The modes keep exported records from the other users of the machine.
const (
	fileMode      = 0o600
	directoryMode = 0o700
)

const fileBufferBytes = 256 << 10

// ErrOutputReplaced is part of the error of an export that cannot be resumed, because its output is gone.
var ErrOutputReplaced = errors.New("the output file was deleted, moved or replaced during the export")

// ErrNotFinished is part of the error of a catch-up that has no finished export to continue.
var ErrNotFinished = errors.New("is not a finished export, which a catch-up needs")

var (
	errForeignFile   = errors.New("exists and does not belong to this export")
	errMalformedFile = errors.New("its JSON is malformed")
	errOtherVersion  = errors.New("it states another version")
)

// temporaryNamePattern matches the files of renameio: a dot, the final name, and a random number of 63 bits.
var temporaryNamePattern = regexp.MustCompile(`^\.(.+?)\d{12,19}$`)

// openOutput opens or creates the output with an exclusive lock, which ends with the process.
func openOutput(path string, needsWriteAccess bool) (output *os.File, isCreated bool, err error) {
	output, err = os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL, fileMode)
	isCreated = err == nil
	if errors.Is(err, fs.ErrExist) {
		output, err = os.OpenFile(path, os.O_RDWR, 0)
	}
	if (errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS)) && !needsWriteAccess && isFinishedExport(path) {
		output, err = os.Open(path)
	}
	if err != nil {
		return nil, false, err
	}
	err = syscall.Flock(int(output.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
	if errors.Is(err, syscall.EBADF) { // NFS has no exclusive lock for a read-only descriptor.
		err = syscall.Flock(int(output.Fd()), syscall.LOCK_SH|syscall.LOCK_NB)
	}
	if err != nil {
		return nil, false, errors.Join(fmt.Errorf("lock output file %q, which another export may be writing: %w", path, err), output.Close())
	}
	return output, isCreated, nil
}

// closeOutput releases the lock first. A child process that is between fork and exec shares the descriptor, and would keep it.
func closeOutput(output *os.File) error {
	return errors.Join(syscall.Flock(int(output.Fd()), syscall.LOCK_UN), output.Close())
}

// isFinishedExport reports whether restoreState will only read the output at path.
func isFinishedExport(path string) bool {
	manifest, _ := readJSONFile[Manifest](GetManifestPath(path), manifestVersion)
	info, err := os.Stat(path)
	if err != nil || manifest == nil {
		return false
	}
	return info.Size() == manifest.ByteCount || info.Size() > 0 && !fileExists(GetCheckpointPath(path))
}

// checkOutputPath fails if the output was deleted or replaced. The lock then no longer covers the files beside it, which may
// belong to another export.
func (e *exporter) checkOutputPath() error {
	locked, err := e.output.Stat()
	if err != nil {
		return err
	}
	if present, err := os.Stat(e.OutputPath); err != nil || !os.SameFile(locked, present) {
		return fmt.Errorf("%w: %q", ErrOutputReplaced, e.OutputPath)
	}
	return nil
}

// readJSONFile returns nil if there is no file at path. A file with none of versions is an error, so that it is
// never overwritten.
func readJSONFile[Document any](path string, versions ...string) (*Document, error) {
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	var header struct{ Version string }
	document := new(Document)
	cause := errMalformedFile
	if json.Unmarshal(content, &header) == nil && !slices.Contains(versions, header.Version) {
		cause = errOtherVersion
	} else if json.Unmarshal(content, document) == nil {
		return document, nil
	}
	return nil, fmt.Errorf("file %q exists and does not have the format %s (%w); move it, or choose another output path", path, versions[0], cause)
}

// replaceFile replaces the file at path atomically with what write produces. The temporary file, which may hold a
// token or an original, stays beside it under a name that starts with a dot. beforeRename runs once that file is on
// disk, and its error leaves path unchanged.
func replaceFile(path string, write func(io.Writer) error, beforeRename func(Content) error) (Content, error) {
	content, err := replaceFileWithoutDirectorySync(path, write, beforeRename)
	if err != nil {
		return content, err
	}
	return content, syncDirectory(filepath.Dir(path))
}

// syncOpenDirectory is a variable so that a test can observe which entries a power loss would keep.
var syncOpenDirectory = (*os.File).Sync

// syncDirectory makes the renames in directory durable, so that a power loss cannot undo one and keep a later step. It passes over
// a directory that is absent or not readable, and a file system that cannot sync one.
func syncDirectory(directory string) error {
	file, err := os.Open(directory)
	if err == nil {
		err = errors.Join(syncOpenDirectory(file), file.Close())
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EINVAL) || errors.Is(err, errors.ErrUnsupported) {
		return nil
	}
	return err
}

// replaceFileWithoutDirectorySync is for a caller that calls syncDirectory once for many files.
func replaceFileWithoutDirectorySync(path string, write func(io.Writer) error, beforeRename func(Content) error) (_ Content, err error) {
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)), renameio.WithPermissions(fileMode))
	if err != nil {
		return Content{}, err
	}
	defer func() { err = errors.Join(err, file.Cleanup()) }()
	digest := sha256.New()
	writer := bufio.NewWriterSize(io.MultiWriter(file, digest), fileBufferBytes)
	if err := write(writer); err != nil {
		return Content{}, err
	}
	if err := writer.Flush(); err != nil {
		return Content{}, err
	}
	byteCount, err := file.Seek(0, io.SeekCurrent)
	if err != nil {
		return Content{}, err
	}
	content := Content{ByteCount: byteCount, SHA256: hex.EncodeToString(digest.Sum(nil))}
	if err := file.Sync(); err != nil {
		return Content{}, err
	}
	if err := beforeRename(content); err != nil {
		return Content{}, err
	}
	return content, file.CloseAtomicallyReplace()
}

// removeTemporaryFiles removes what killed calls of replaceFile have left in directory, for the names that isOwnName accepts.
func removeTemporaryFiles(directory string, isOwnName func(name string) bool) error {
	entries, err := os.ReadDir(directory)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) { // A directory may be writable but not readable.
		return nil
	}
	for _, entry := range entries {
		if match := temporaryNamePattern.FindStringSubmatch(entry.Name()); match != nil && isOwnName(match[1]) {
			err = errors.Join(err, os.Remove(filepath.Join(directory, entry.Name())))
		}
	}
	return err
}

func copyFrom(reader io.Reader) func(io.Writer) error {
	return func(writer io.Writer) error {
		_, err := io.Copy(writer, reader)
		return err
	}
}

// SaveFile writes all of reader to a new file that only its owner can read. If path exists by then, the error is fs.ErrExist.
func SaveFile(path string, reader io.Reader) (Content, error) {
	// A hard link would need no placeholder, but FAT and many network file systems have none.
	return replaceFile(path, copyFrom(reader), func(Content) error {
		placeholder, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, fileMode)
		if err != nil {
			return err
		}
		return placeholder.Close()
	})
}

// checkReplaceable fails unless path, which no manifest describes, is free or already holds content.
func (e *exporter) checkReplaceable(path string, content Content) error {
	if err := e.checkOutputPath(); err != nil || !fileExists(path) {
		return err
	}
	if present, err := hashFile(path); err != nil || present != content {
		return errors.Join(newForeignFileError(path), err)
	}
	return nil
}

func newForeignFileError(path string) error {
	return fmt.Errorf("%q %w; move it, or choose another output path", path, errForeignFile)
}

func newJSONEncoder(writer io.Writer) *json.Encoder {
	encoder := json.NewEncoder(writer)
	encoder.SetEscapeHTML(false)
	return encoder
}

func (e *exporter) writeJSONFile(path string, document any) error {
	_, err := replaceFile(path, func(writer io.Writer) error {
		encoder := newJSONEncoder(writer)
		encoder.SetIndent("", "  ")
		return encoder.Encode(document)
	}, func(Content) error { return e.checkOutputPath() })
	return err
}

func hashFile(path string) (Content, error) {
	file, err := os.Open(path)
	if err != nil {
		return Content{}, err
	}
	defer file.Close()
	digest := sha256.New()
	byteCount, err := io.Copy(digest, file)
	return Content{ByteCount: byteCount, SHA256: hex.EncodeToString(digest.Sum(nil))}, err
}

func fileExists(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}

func isSameFile(leftPath, rightPath string) bool {
	left, leftErr := os.Lstat(leftPath)
	right, rightErr := os.Lstat(rightPath)
	return leftErr == nil && rightErr == nil && os.SameFile(left, right)
}

func removeIfPresent(path string) error {
	if !fileExists(path) {
		return nil
	}
	return os.Remove(path)
}
