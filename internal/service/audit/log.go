package audit

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fedsearch/fedsearch/internal/config"
)

// writeTimeout bounds how long a request waits for a stalled reader or disk.
const writeTimeout = 10 * time.Second

// partialLineTimeout is how long another process gets to finish its line. The size of a file grows in steps during one write.
const partialLineTimeout = 200 * time.Millisecond

var errStalled = fmt.Errorf("a write has been blocked for %v", writeTimeout)

// streamByDestination holds a *stream for each value of audit_log, because the logs of two generations write at once.
var streamByDestination sync.Map

// stream serializes the writes to one destination.
type stream struct {
	// lock is a semaphore. It guards hasPartialLine.
	lock           chan struct{}
	hasPartialLine bool
	// isStalled is true from a timeout until a write returns. writeCount counts the writes and their syncs that have not returned.
	isStalled  atomic.Bool
	writeCount atomic.Int64
}

func newStream() *stream { return &stream{lock: make(chan struct{}, 1)} }

// Log appends events as JSON Lines, each with one unbuffered write. It is safe for concurrent use.
type Log struct {
	*stream
	writer io.Writer
	// file is nil unless Open opened it. reader is the same file, and is nil unless that is regular and readable.
	file, reader *os.File
	// syncer is nil unless file is regular.
	syncer *syncer
	// isRotated is true if the path of file may name another file.
	isRotated atomic.Bool
}

// New returns a log that writes to writer and does not close it.
func New(writer io.Writer) *Log { return &Log{stream: newStream(), writer: writer} }

// Open returns a log for the value of audit_log. It creates a missing file, readable only by its owner.
func Open(destination string) (*Log, error) {
	shared, _ := streamByDestination.LoadOrStore(destination, newStream())
	log := &Log{stream: shared.(*stream), writer: os.Stdout}
	if destination == config.AuditLogStdout {
		return log, nil
	}
	file, err := os.OpenFile(destination, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return nil, fmt.Errorf("open audit_log: %w", err)
	}
	log.writer, log.file = file, file
	if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
		log.reader, _ = os.Open(destination) // The file may be write-only.
		log.syncer = newSyncer(file.Sync)
		if info.Size() == 0 {
			if err := syncDirectoryOf(destination); err != nil {
				return nil, errors.Join(fmt.Errorf("sync the directory of audit_log: %w", err), log.Close())
			}
		}
	}
	return log, nil
}

// Write appends event, and waits until a regular file has it on disk. After a timeout, the line may still be written later.
func (l *Log) Write(event *Event) error {
	line, err := json.Marshal(event)
	if err != nil {
		return err
	}
	if l.isStalled.Load() && l.writeCount.Load() > 0 {
		return errStalled
	}
	timeout, result := time.After(writeTimeout), make(chan error, 1)
	select {
	case l.lock <- struct{}{}:
		l.writeCount.Add(1)
		go func() {
			err := l.commitLine(line)
			l.isStalled.Store(false)
			l.writeCount.Add(-1)
			result <- err
		}()
	case <-timeout:
		return errStalled
	}
	select {
	case err := <-result:
		return err
	case <-timeout:
		l.isStalled.Store(true)
		return errStalled
	}
}

// MarkRotated makes each later write open the path of a regular file again. While that fails, lines go to the file that is open.
func (l *Log) MarkRotated() {
	if info, err := l.file.Stat(); err == nil && info.Mode().IsRegular() {
		l.isRotated.Store(true)
	}
}

// commitLine writes line, releases the lock that the caller holds, and then syncs the file.
func (l *Log) commitLine(line []byte) error {
	if l.isRotated.Load() {
		if reopened, err := Open(l.file.Name()); err == nil {
			return errors.Join(reopened.commitLine(line), reopened.Close())
		}
	}
	err := l.writeLine(line)
	<-l.lock
	if err != nil {
		return err
	}
	return l.syncer.waitForSync()
}

// writeLine first terminates the fragment that a failed write has left.
func (l *Log) writeLine(line []byte) error {
	if l.endsWithPartialLine() {
		line = append([]byte{'\n'}, line...)
	}
	line = append(line, '\n')
	byteCount, err := l.writer.Write(line)
	if byteCount > 0 {
		l.hasPartialLine = line[byteCount-1] != '\n'
	}
	return err
}

// endsWithPartialLine prefers the file's last byte, which also reflects an earlier process and a rotation.
func (l *Log) endsWithPartialLine() bool {
	if l.reader == nil {
		return l.hasPartialLine
	}
	lastByte := []byte{'\n'}
	info, err := l.reader.Stat()
	if err == nil && info.Size() > 0 {
		_, err = l.reader.ReadAt(lastByte, info.Size()-1)
	}
	if err != nil {
		return l.hasPartialLine
	}
	l.hasPartialLine = lastByte[0] != '\n' && (l.hasPartialLine || !l.waitForLineEnd(info.Size()))
	return l.hasPartialLine
}

// waitForLineEnd reports whether the file has a line break after offset within partialLineTimeout.
func (l *Log) waitForLineEnd(offset int64) bool {
	for deadline := time.Now().Add(partialLineTimeout); ; time.Sleep(time.Millisecond) {
		isExpired := time.Now().After(deadline)
		if _, err := bufio.NewReader(io.NewSectionReader(l.reader, offset, math.MaxInt64-offset)).ReadBytes('\n'); err == nil || isExpired {
			return err == nil
		}
	}
}

// Close closes the files that Open opened.
func (l *Log) Close() (err error) {
	for _, file := range []*os.File{l.file, l.reader} {
		if file != nil {
			err = errors.Join(err, file.Close())
		}
	}
	return err
}
