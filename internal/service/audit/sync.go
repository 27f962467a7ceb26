package audit

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"syscall"
)

// syncer shares one call of syncFile among the writers that wait at the same time.
type syncer struct {
	syncFile func() error
	// lock is a semaphore that is held during syncFile.
	lock chan struct{}
	// mutex guards pending, the batch whose call has not begun.
	mutex   sync.Mutex
	pending *syncBatch
}

type syncBatch struct {
	done chan struct{}
	err  error
}

func newSyncer(syncFile func() error) *syncer {
	return &syncer{syncFile: syncFile, lock: make(chan struct{}, 1)}
}

// waitForSync returns the result of a call of syncFile that began after this call. A nil syncer has nothing to wait for.
func (s *syncer) waitForSync() error {
	if s == nil {
		return nil
	}
	s.mutex.Lock()
	if s.pending == nil {
		s.pending = &syncBatch{done: make(chan struct{})}
		go s.runPendingBatch()
	}
	batch := s.pending
	s.mutex.Unlock()
	<-batch.done
	return batch.err
}

func (s *syncer) runPendingBatch() {
	s.lock <- struct{}{}
	s.mutex.Lock()
	batch := s.pending
	s.pending = nil
	s.mutex.Unlock()
	batch.err = s.syncFile()
	<-s.lock
	close(batch.done)
}

// syncDirectoryOf makes the name of a new file durable, unless its directory is unreadable or cannot be synced.
func syncDirectoryOf(path string) error {
	directory, err := os.Open(filepath.Dir(path))
	if err == nil {
		err = errors.Join(directory.Sync(), directory.Close())
	}
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EINVAL) || errors.Is(err, errors.ErrUnsupported) {
		return nil
	}
	return err
}
