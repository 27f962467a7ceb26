package directory

import (
	"os"
	"path"
	"syscall"
)

// A share whose server fails can list its directories from a cache, and give an error for each file. One damaged file gives the same error,
// so only the other files tell the two apart.

const (
	// A sample has up to maxSampledEntryCount entries of each of maxSampledDirectoryCount directories.
	maxSampledEntryCount     = 64
	maxSampledDirectoryCount = 64
)

// shareFailures are the errors that either one entry or a whole share can have.
var shareFailures = []error{syscall.EIO, syscall.ESTALE}

// requireReadableFile returns an error of the source if several entries below root have one of shareFailures, and no sampled file is readable.
func (c *connector) requireReadableFile(root *os.Root) error {
	var failures []error
	recordFailure := func(err error) {
		if isAnyOf(err, shareFailures) {
			failures = append(failures, err)
		}
	}
	directoryPaths := []string{"."}
	for index := range maxSampledDirectoryCount {
		if index == len(directoryPaths) {
			break
		}
		names, err := sampleNames(root, directoryPaths[index])
		recordFailure(err)
		for _, name := range names {
			entryPath := path.Join(directoryPaths[index], name)
			info, err := c.lstat(root, entryPath)
			switch {
			case err != nil:
			case info.IsDir():
				directoryPaths = append(directoryPaths, entryPath)
			case info.Mode().IsRegular() && info.Size() > 0:
				if err = readFirstByte(root, entryPath); err == nil {
					return nil
				}
			}
			recordFailure(err)
		}
	}
	if len(failures) > 1 {
		return newAccessError(failures[0])
	}
	return nil
}

func sampleNames(root *os.Root, directoryPath string) ([]string, error) {
	directory, err := root.OpenFile(directoryPath, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	defer directory.Close()
	return directory.Readdirnames(maxSampledEntryCount)
}

func readFirstByte(root *os.Root, filePath string) error {
	file, err := root.OpenFile(filePath, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = file.Read(make([]byte, 1))
	return err
}
