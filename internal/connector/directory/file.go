package directory

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"mime"
	"os"
	"path"
	"strings"
	"syscall"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/connector/common/objectstore"
	"github.com/fedsearch/fedsearch/internal/content/extract"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

const reasonDenied extract.Reason = "access denied"

// statFile returns fs.ErrNotExist unless key is that of a row: the path of a regular file that passes no link.
func (c *connector) statFile(root *os.Root, key string) (info fs.FileInfo, err error) {
	filePath := decodeKey(key)
	if encodeKey(filePath) != key || !fs.ValidPath(key) || strings.Count(key, "/") > maxDirectoryDepth {
		return nil, fs.ErrNotExist
	}
	for index := range len(filePath) + 1 {
		if index < len(filePath) && filePath[index] != '/' {
			continue
		}
		info, err = c.statEntry(root, filePath[:index])
		switch {
		case err != nil:
			return nil, err
		case index < len(filePath) && !info.IsDir(), index == len(filePath) && !info.Mode().IsRegular():
			return nil, fs.ErrNotExist
		}
	}
	return info, nil
}

func (c *connector) FindObject(ctx context.Context, key string) (*objectstore.Object, error) {
	return accessRoot(ctx, c, func(root *os.Root) (*objectstore.Object, error) {
		switch info, err := c.statFile(root, key); {
		case errors.Is(err, fs.ErrNotExist):
			return nil, requireEntry(root)
		case err != nil:
			return nil, newAccessError(err)
		default:
			return new(newObject(key, info)), nil
		}
	}, nil)
}

// openedFile is a regular file, and the object that describes it.
type openedFile struct {
	*os.File
	object objectstore.Object
}

func (f openedFile) discard() { _ = f.Close() } // The file was only read.

// openFile returns source.ErrRecordNotFound, an error of the source, or one for classifyFileFailure.
func (c *connector) openFile(ctx context.Context, key string) (openedFile, error) {
	return accessRoot(ctx, c, func(root *os.Root) (openedFile, error) {
		if _, err := c.statFile(root, key); errors.Is(err, fs.ErrNotExist) {
			return openedFile{}, cmp.Or(requireEntry(root), source.ErrRecordNotFound)
		} else if err != nil {
			return openedFile{}, err
		}
		// A named pipe that has replaced the file since must not block.
		file, err := root.OpenFile(decodeKey(key), os.O_RDONLY|syscall.O_NONBLOCK, 0)
		if err != nil {
			if _, statErr := c.statFile(root, key); errors.Is(statErr, fs.ErrNotExist) {
				err = cmp.Or(requireEntry(root), source.ErrRecordNotFound)
			}
			return openedFile{}, err
		}
		info, err := file.Stat()
		if err == nil && !info.Mode().IsRegular() {
			err = source.ErrRecordNotFound
		}
		if err != nil {
			return openedFile{}, errors.Join(err, file.Close())
		}
		return openedFile{file, newObject(key, info)}, nil
	}, openedFile.discard)
}

// classifyFileFailure is classifyEntryFailure for an error of openFile or readContent.
func (c *connector) classifyFileFailure(ctx context.Context, err error) (extract.Reason, error) {
	if !errors.As(err, new(*fs.PathError)) {
		return "", err
	}
	return accessRoot(ctx, c, func(root *os.Root) (extract.Reason, error) { return c.classifyEntryFailure(root, err) }, nil)
}

// newContentError returns the failure of a request for the original of a file that has failed with err.
func (c *connector) newContentError(ctx context.Context, err error) error {
	reason, err := c.classifyFileFailure(ctx, err)
	if err != nil {
		return err
	}
	return source.Errorf(api.SourceInvalidResponse, "the file system does not serve this file: %s", reason)
}

func (c *connector) OpenContent(ctx context.Context, id string) (*source.Content, error) {
	file, err := retryTransientFailure(ctx, func() (openedFile, error) { return c.openFile(ctx, id) })
	if err != nil {
		return nil, c.newContentError(ctx, err)
	}
	return &source.Content{
		Body:     source.MonitorBody(ctx, &contentReader{ctx: ctx, c: c, file: file, remainingBytes: file.object.Size}),
		FileName: path.Base(file.object.GetDisplayedKey()), MediaType: mime.TypeByExtension(path.Ext(id)),
		ByteCount: file.object.Size,
	}, nil
}

// contentReader reads exactly the bytes that a file had when it was opened.
type contentReader struct {
	ctx            context.Context
	c              *connector
	file           openedFile
	remainingBytes int64
}

func (r *contentReader) Read(buffer []byte) (int, error) {
	if r.remainingBytes == 0 {
		return 0, io.EOF
	}
	requestedBytes := min(int64(len(buffer)), r.remainingBytes)
	content, err := r.c.readContent(r.ctx, r.file, requestedBytes)
	if err != nil {
		err = r.c.newContentError(r.ctx, err)
	} else if int64(len(content)) < requestedBytes {
		err = source.Errorf(api.SourceChanged, "the file was truncated while it was read")
	}
	r.remainingBytes -= int64(len(content))
	return copy(buffer, content), err
}

func (r *contentReader) Close() error { return r.file.Close() }

// readContent returns the next byteCount bytes of file, or fewer at its end.
func (c *connector) readContent(ctx context.Context, file openedFile, byteCount int64) ([]byte, error) {
	return runBlocking(ctx, c, func() ([]byte, error) {
		content := make([]byte, byteCount)
		readBytes, err := io.ReadFull(source.MonitorBody(ctx, file), content)
		if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) {
			return nil, err
		}
		return content[:readBytes], nil
	}, nil)
}

// downloader reads the files of one reply.
type downloader struct {
	*connector
	limits objectstore.DownloadLimits
}

func (c *connector) NewDownloader(limits objectstore.DownloadLimits) objectstore.Downloader {
	return downloader{connector: c, limits: limits}
}

func (d downloader) DownloadListed(ctx context.Context, listed *objectstore.Object) (*objectstore.Download, error) {
	monitor := source.GetMonitor(ctx)
	release, err := monitor.AcquireSlot(ctx)
	if err != nil {
		return nil, newTimeoutError()
	}
	defer release()
	if monitor.AdmitRequest(ctx) != nil {
		return nil, newTimeoutError()
	}
	received, err := retryTransientFailure(ctx, func() (*objectstore.Download, error) {
		file, err := d.openFile(ctx, listed.Key)
		if err != nil {
			return nil, err
		}
		defer file.discard()
		return d.readFile(ctx, file)
	})
	if err == nil {
		return received, nil
	}
	reason, err := d.classifyFileFailure(ctx, err)
	if err != nil {
		return nil, err
	}
	return &objectstore.Download{Reason: reason, IsWithheld: true}, nil
}

func (d downloader) readFile(ctx context.Context, file openedFile) (*objectstore.Download, error) {
	received := &objectstore.Download{Version: &file.object, Memory: extract.BufferAccount{Memory: d.limits.Memory}}
	switch size := file.object.Size; {
	case size > d.limits.MaxFileBytes:
		received.Reason = extract.ReasonTooLarge
		return received, nil
	case size > d.limits.AvailableBytes:
		return nil, d.limits.FileMemory.NewShortageError()
	}
	err := received.Memory.Reserve(int(file.object.Size))
	if err == nil {
		received.Content, err = d.readContent(ctx, file, file.object.Size)
	}
	if err != nil {
		received.Memory.Release()
		return nil, err
	}
	return received, nil
}

// DownloadUnlisted leaves every locator to FindObject, which costs no round trip.
func (downloader) DownloadUnlisted(context.Context, string, int) (*objectstore.Download, error) {
	return nil, nil
}

func (downloader) RetryRead(_ context.Context, read func() error) error { return read() }

func (downloader) WithholdObject(error) *objectstore.Download { return nil }

// VerifyAccess accepts any refusal. A permission belongs to one file, and does not lapse like a credential.
func (downloader) VerifyAccess(context.Context, query.Filter) error { return nil }
