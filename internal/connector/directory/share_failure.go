package directory

import (
	"os"
	"path"
	"syscall"
)

// A share whose server fails can list its directories from a cache, and give an error for each file. One damaged file gives the same error,
// so only the other files tell the two apart.

const (
	// A sample has up to maxSampledEntryCount entries of each of maxSampledDirectoryCount directories at each depth up to maxSampledDepth.
	maxSampledEntryCount     = 64
	maxSampledDirectoryCount = 64
	maxSampledDepth          = 16
	// A subtree without a file is replaced by its next sibling, until the sample has maxListingCount listings.
	maxListingCount = maxSampledDirectoryCount * maxSampledDepth
)

// shareFailures are the errors that either one entry or a whole share can have.
var shareFailures = []error{syscall.EIO, syscall.ESTALE}

// requireReadableFile returns an error of the source if several entries below root have one of shareFailures, and no sampled file is readable.
func (c *connector) requireReadableFile(root *os.Root) error {
	sample := shareSample{owner: c, root: root}
	if !sample.findReadableFile(".", maxSampledDirectoryCount, 0) && len(sample.failures) > 1 {
		return newAccessError(sample.failures[0])
	}
	return nil
}

// shareSample is the state of one call of requireReadableFile.
type shareSample struct {
	owner        *connector
	root         *os.Root
	failures     []error
	listingCount int
}

func (s *shareSample) recordFailure(err error) {
	if isAnyOf(err, shareFailures) {
		s.failures = append(s.failures, err)
	}
}

// findReadableFile samples directoryPath, and at each depth below it up to directoryCount directories that have or contain a failure.
func (s *shareSample) findReadableFile(directoryPath string, directoryCount, depth int) (isFound bool) {
	names, err := sampleNames(s.root, directoryPath)
	s.recordFailure(err)
	s.listingCount++
	var childPaths []string
	for _, name := range names {
		entryPath := path.Join(directoryPath, name)
		info, err := s.owner.lstat(s.root, entryPath)
		switch {
		case err != nil:
		case info.IsDir() && depth < maxSampledDepth:
			childPaths = append(childPaths, entryPath)
		case info.Mode().IsRegular() && info.Size() > 0:
			if err = readFirstByte(s.root, entryPath); err == nil {
				return true
			}
		}
		s.recordFailure(err)
	}
	failedChildCount := 0
	for index, childPath := range childPaths {
		if failedChildCount == directoryCount || index >= directoryCount && s.listingCount >= maxListingCount {
			break
		}
		failureCount := len(s.failures)
		if s.findReadableFile(childPath, max(1, directoryCount/len(childPaths)), depth+1) {
			return true
		}
		if len(s.failures) > failureCount {
			failedChildCount++
		}
	}
	return false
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
