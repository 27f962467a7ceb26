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

// openOutput opens or creates the output with an exclusive lock, which ends with the process.
func openOutput(path string) (output *os.File, isCreated bool, err error) {
	output, err = os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL, fileMode)
	isCreated = err == nil
	if errors.Is(err, fs.ErrExist) {
		output, err = os.OpenFile(path, os.O_RDWR, 0)
	}
	if err != nil {
		return nil, false, err
	}
	if err := syscall.Flock(int(output.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return nil, false, errors.Join(fmt.Errorf("lock output file %q, which another export may be writing: %w", path, err), output.Close())
	}
	return output, isCreated, nil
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
	if json.Unmarshal(content, &header) != nil || !slices.Contains(versions, header.Version) || json.Unmarshal(content, document) != nil {
		return nil, fmt.Errorf("file %q exists and does not have the format %s; move it, or choose another output path", path, versions[0])
	}
	return document, nil
}

// replaceFile replaces the file at path atomically with what write produces. The temporary file, which may hold a
// token or an original, stays beside it under a name that starts with a dot.
func replaceFile(path string, write func(io.Writer) error) (_ Content, err error) {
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
	return Content{ByteCount: byteCount, SHA256: hex.EncodeToString(digest.Sum(nil))}, file.CloseAtomicallyReplace()
}

// SaveFile writes all of reader to a file that only its owner can read. After an error, path is unchanged.
func SaveFile(path string, reader io.Reader) (Content, error) {
	return replaceFile(path, func(writer io.Writer) error {
		_, err := io.Copy(writer, reader)
		return err
	})
}

func newJSONEncoder(writer io.Writer) *json.Encoder {
	encoder := json.NewEncoder(writer)
	encoder.SetEscapeHTML(false)
	return encoder
}

func writeJSONFile(path string, document any) error {
	_, err := replaceFile(path, func(writer io.Writer) error {
		encoder := newJSONEncoder(writer)
		encoder.SetIndent("", "  ")
		return encoder.Encode(document)
	})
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
