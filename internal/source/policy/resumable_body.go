package policy

import (
	"context"
	"io"
	"time"

	"github.com/fedsearch/fedsearch/internal/source"
)

// resumableBody is a download that gives the only slot to a waiting page, and goes on with a new request at its next read.
type resumableBody struct {
	queue     *queue
	byteCount int64
	reopen    func(offset int64) (*source.Content, error)

	// lock holds a value while the following fields are in use.
	lock chan struct{}
	// body is nil while the download is suspended, and after err is set.
	body   io.ReadCloser
	offset int64
	err    error
}

func (p *Policy) newResumableBody(ctx context.Context, call Call, content *source.Content) *resumableBody {
	call.IsResumption, call.IsLocal = true, true
	b := &resumableBody{queue: p.queue, byteCount: content.ByteCount, lock: make(chan struct{}, 1), body: content.Body}
	b.reopen = func(offset int64) (*source.Content, error) {
		return p.executeDownload(ctx, call, func(ctx context.Context) (*source.Content, error) {
			body, err := content.Resume(ctx, offset)
			return &source.Content{Body: body, IsRequestInFlight: true}, err
		})
	}
	p.queue.updateDownloads(b, 0)
	return b
}

func (b *resumableBody) Read(buffer []byte) (int, error) {
	b.lock <- struct{}{}
	defer func() { <-b.lock }()
	switch {
	case b.err != nil:
		return 0, b.err
	case b.body == nil && b.offset == b.byteCount:
		return 0, io.EOF
	case b.body == nil:
		rest, err := b.reopen(b.offset)
		if err != nil {
			b.err = err
			b.queue.updateDownloads(nil, -1)
			return 0, err
		}
		b.body = rest.Body
		b.queue.updateDownloads(b, -1)
	}
	length, err := b.body.Read(buffer)
	b.offset += int64(length)
	return length, err
}

func (b *resumableBody) suspend() {
	b.lock <- struct{}{}
	defer func() { <-b.lock }()
	if b.body != nil {
		b.queue.updateDownloads(nil, 1)
		_ = b.body.Close() // Nothing is lost: the rest is read again.
		b.body = nil
	}
}

func (b *resumableBody) Close() (err error) {
	b.lock <- struct{}{}
	defer func() { <-b.lock }()
	if b.body != nil {
		err = b.body.Close()
	} else if b.err == nil {
		b.queue.updateDownloads(nil, -1)
	}
	b.body, b.reopen, b.err = nil, nil, io.ErrClosedPipe
	return err
}

// updateDownloads adds change to suspendedCount. opened, unless it is nil, is a download that has just taken a slot.
func (q *queue) updateDownloads(opened *resumableBody, change int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if opened != nil {
		q.suspendable = opened
	}
	q.suspendedCount += change
	q.dispatch(time.Now())
}

// suspendDownload frees the only slot if a resumable download holds it. With more slots, downloads always leave one.
func (q *queue) suspendDownload() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.suspendable != nil && q.slotCount == 1 {
		go q.suspendable.suspend()
		q.suspendable = nil
	}
}
