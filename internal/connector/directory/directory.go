// Package directory reads the files below a directory, such as a mounted file share, in the order of their paths.
//
// Every access goes through os.Root, so no link or rename leads out of the directory.
package directory

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sync/semaphore"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/connector/common/objectstore"
	"github.com/fedsearch/fedsearch/internal/content/extract"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	// pipelineDepth bounds the files that one request reads at once. It hides the latency of a network file system.
	pipelineDepth = 16
	// maxAccessCount bounds the threads that a file system which does not answer can block.
	maxAccessCount = 256
)

type options struct {
	Path          string          `yaml:"path"`
	MaxFileBytes  config.ByteSize `yaml:"max_file_bytes"`
	DocumentDates bool            `yaml:"document_dates"`
}

type connector struct {
	*objectstore.Reader
	options options
	// rootPath is options.Path, resolved against the directory of the configuration file.
	rootPath    string
	environment source.Environment
	accesses    *semaphore.Weighted
	// lstat is replaced by tests, since no local file system has the failures of a share.
	lstat func(*os.Root, string) (fs.FileInfo, error)
}

// Open returns the connector of a source of type directory.
func Open(settings *config.Source, environment source.Environment) (source.Connector, error) {
	decoded := options{MaxFileBytes: extract.MaxFileBytes, DocumentDates: true}
	if err := settings.DecodeOptions(&decoded); err != nil {
		return nil, err
	}
	if decoded.Path == "" {
		return nil, settings.Errorf("path", "expected the path of a directory, such as /mnt/legal")
	}
	c := &connector{
		options: decoded, rootPath: settings.ResolvePath(decoded.Path),
		environment: environment, accesses: semaphore.NewWeighted(maxAccessCount), lstat: (*os.Root).Lstat,
	}
	var err error
	c.Reader, err = objectstore.NewReader(settings, environment, c, objectstore.Options{
		MaxFileBytes: decoded.MaxFileBytes, DocumentDates: decoded.DocumentDates, CursorFormat: "directory",
		TimeMeaning: "when a file was last modified in the file system", PipelineDepth: pipelineDepth,
	})
	if err != nil {
		return nil, err
	}
	return c, nil
}

func (c *connector) Close() error { return nil }

func (c *connector) GetDatasetName() string { return filepath.Clean(c.options.Path) }

func (c *connector) DescribeScope() string {
	return "the regular files below the directory " + c.GetDatasetName() + ", without the targets of symbolic links; " +
		c.FormatTimeNotice() + c.GetRecognizer().FormatScope()
}

// accessRoot is runBlocking for an access to the root. That is opened for each call, so a share may be mounted or
// replaced while the process runs.
func accessRoot[T any](ctx context.Context, c *connector, access func(*os.Root) (T, error), discard func(T)) (T, error) {
	return runBlocking(ctx, c, func() (result T, _ error) {
		root, err := os.OpenRoot(c.rootPath)
		if err != nil {
			return result, source.Errorf(api.SourceUnreachable, "cannot open the directory of path: %s", describeCause(err))
		}
		defer root.Close()
		return access(root)
	}, discard)
}

// runBlocking returns the result of access, or a timeout as soon as ctx is done: a system call on a share whose server
// has gone cannot be cancelled. access must therefore change nothing that the caller uses. discard, unless nil,
// receives a result that came too late.
func runBlocking[T any](ctx context.Context, c *connector, access func() (T, error), discard func(T)) (T, error) {
	type outcome struct {
		value T
		err   error
	}
	var zero T
	if ctx.Err() != nil || c.accesses.Acquire(ctx, 1) != nil {
		return zero, newTimeoutError()
	}
	outcomes := make(chan outcome)
	go func() {
		defer c.accesses.Release(1)
		var result outcome
		result.value, result.err = access()
		select {
		case outcomes <- result:
		case <-ctx.Done():
			if result.err == nil && discard != nil {
				discard(result.value)
			}
		}
	}()
	select {
	case result := <-outcomes:
		source.GetMonitor(ctx).RecordProgress()
		if result.err != nil && ctx.Err() != nil {
			return zero, newTimeoutError()
		}
		return result.value, result.err
	case <-ctx.Done():
		return zero, newTimeoutError()
	}
}

func newTimeoutError() error {
	return source.Errorf(api.SourceTimeout, "the file system did not answer in time")
}

// describeCause returns the text of err without the path, which is the id of a row.
func describeCause(err error) string {
	if pathErr, hasPath := errors.AsType[*fs.PathError](err); hasPath {
		return pathErr.Err.Error()
	}
	return "unknown error"
}

func newAccessError(err error) error {
	return source.Errorf(api.SourceUnreachable, "cannot read the file system: %s", describeCause(err))
}

// isAbsent reports whether err says that a path leads to nothing.
func isAbsent(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) || errors.Is(err, syscall.ENAMETOOLONG) ||
		errors.Is(err, syscall.EINVAL)
}
