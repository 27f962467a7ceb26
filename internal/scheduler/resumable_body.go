package scheduler

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"hash"
	"io"
	"sync/atomic"
	"time"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	// maxResumptionDelay is the wait after which a suspended download takes the next free slot.
	maxResumptionDelay = 5 * time.Second
	// emptyReadInterval separates the empty reads of a download that waits for its slot. The reader's timeout therefore does not
	// count that wait as silence of the source.
	emptyReadInterval = 10 * time.Second
)

type openFunc func(context.Context) (*source.Content, error)

// resumableBody is a download that gives the only slot to a waiting page, and goes on with a new request at its next read.
type resumableBody struct {
	queue     *queue
	byteCount int64
	// maxRestartDuration is far below the bound on one attempt, which a restart must not reach.
	maxRestartDuration time.Duration
	reopen             func(offset int64, prefixDigest []byte) resumption
	// cancel ends a call of reopen.
	cancel context.CancelFunc

	// lock holds a value while the following fields are in use.
	lock chan struct{}
	// body is nil while the download is suspended, and after err is set.
	body     io.ReadCloser
	offset   int64
	hasEnded bool
	// readDuration is the time for which the present request was awaited. A restart takes at least as long.
	readDuration time.Duration
	// prefixHash covers the bytes before offset.
	prefixHash hash.Hash
	// pending receives the result of reopen. It is nil unless that result is awaited.
	pending chan resumption
	err     error
}

// resumption is the result of resumableBody.reopen.
type resumption struct {
	rest *source.Content
	err  error
	// isRestart is true if the original was read from its start, which took restartDuration.
	isRestart       bool
	restartDuration time.Duration
}

// suspendableDownload is a download that may give up its slot.
type suspendableDownload struct {
	body *resumableBody
	// needsRestart is true if the source serves no range.
	needsRestart bool
	// A restarted download keeps its slot until holdEndTime, for as long again as the restart took, so that it ends.
	holdEndTime time.Time
}

func (p *Policy) newResumableBody(ctx context.Context, call Call, content *source.Content, open openFunc) *resumableBody {
	call.IsResumption, call.IsLocal = true, true
	b := &resumableBody{queue: p.queue, byteCount: content.ByteCount, lock: make(chan struct{}, 1), body: content.Body, prefixHash: sha256.New()}
	b.maxRestartDuration = p.GetMaxPageWait(true)
	ctx, b.cancel = context.WithCancel(ctx)
	needsRestart := content.Resume == nil
	b.reopen = func(offset int64, prefixDigest []byte) resumption {
		if !needsRestart {
			rest, err := p.executeDownload(ctx, call, func(ctx context.Context) (*source.Content, error) {
				body, err := content.Resume(ctx, offset)
				return &source.Content{Body: body, IsRequestInFlight: true}, err
			})
			needsRestart = hasCode(err, api.SourceChanged) || hasCode(err, api.SourceInvalidResponse)
			if !needsRestart {
				return resumption{rest: rest, err: err}
			}
		}
		var restartDuration atomic.Int64
		rest, err := p.executeDownload(ctx, call, func(ctx context.Context) (*source.Content, error) {
			defer func(startTime time.Time) { restartDuration.Store(int64(time.Since(startTime))) }(time.Now())
			return b.restartDownload(ctx, open, offset, prefixDigest)
		})
		return resumption{rest, err, true, time.Duration(restartDuration.Load())}
	}
	p.queue.updateDownloads(&suspendableDownload{body: b, needsRestart: needsRestart}, 0)
	return b
}

// restartDownload opens the original again and reads up to offset. It fails unless those bytes are the ones that were delivered.
func (b *resumableBody) restartDownload(ctx context.Context, open openFunc, offset int64, prefixDigest []byte) (*source.Content, error) {
	content, err := open(ctx)
	if err != nil {
		return nil, err
	}
	err = source.Errorf(api.SourceChanged, "the original was replaced after %d of its bytes were read", offset)
	if content.ByteCount == b.byteCount {
		prefixHash := sha256.New()
		if _, readErr := io.CopyN(prefixHash, content.Body, offset); readErr != nil {
			err = source.Errorf(api.SourceInvalidResponse, "the transfer of the original was cut")
		} else if bytes.Equal(prefixHash.Sum(nil), prefixDigest) {
			return content, nil
		}
	}
	_ = content.Body.Close() // err is the cause.
	return nil, err
}

func (b *resumableBody) Read(buffer []byte) (int, error) {
	b.lock <- struct{}{}
	defer func() { <-b.lock }()
	if b.body == nil && b.err == nil {
		if b.offset == b.byteCount || b.hasEnded {
			return 0, io.EOF
		}
		b.waitForResumption()
	}
	if b.body == nil {
		return 0, b.err
	}
	startTime := time.Now()
	length, err := b.body.Read(buffer)
	b.readDuration += time.Since(startTime)
	b.offset += int64(length)
	b.prefixHash.Write(buffer[:length])
	b.hasEnded = errors.Is(err, io.EOF)
	return length, err
}

// waitForResumption sets body or err, unless emptyReadInterval passes first.
func (b *resumableBody) waitForResumption() {
	if b.pending == nil {
		pending, offset, prefixDigest := make(chan resumption, 1), b.offset, b.prefixHash.Sum(nil)
		b.pending = pending
		go func() { pending <- b.reopen(offset, prefixDigest) }()
	}
	select {
	case resumed := <-b.pending:
		b.finishResumption(resumed)
	case <-time.After(emptyReadInterval):
	}
}

func (b *resumableBody) finishResumption(resumed resumption) {
	b.pending, b.err = nil, resumed.err
	var suspendable *suspendableDownload
	if resumed.err == nil {
		b.body, b.readDuration = resumed.rest.Body, resumed.restartDuration
		suspendable = &suspendableDownload{body: b, needsRestart: resumed.isRestart, holdEndTime: time.Now().Add(resumed.restartDuration)}
	}
	b.queue.updateDownloads(suspendable, -1)
}

func (b *resumableBody) suspend(needsRestart bool) {
	b.lock <- struct{}{}
	defer func() { <-b.lock }()
	if b.body != nil && (!needsRestart || b.readDuration <= b.maxRestartDuration) {
		b.queue.updateDownloads(nil, 1)
		_ = b.body.Close() // Nothing is lost: the rest is read again.
		b.body = nil
	}
}

func (b *resumableBody) Close() (err error) {
	b.lock <- struct{}{}
	defer func() { <-b.lock }()
	defer b.cancel()
	if b.pending != nil {
		b.cancel()
		b.finishResumption(<-b.pending)
	}
	if b.body != nil {
		err = b.body.Close()
	} else if b.err == nil {
		b.queue.updateDownloads(nil, -1)
	}
	b.body, b.err = nil, io.ErrClosedPipe
	return err
}

// updateDownloads adds change to suspendedCount. opened, unless it is nil, is a download that has just taken a slot.
func (q *queue) updateDownloads(opened *suspendableDownload, change int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if opened != nil {
		q.suspendable = opened
	}
	q.suspendedCount += change
	q.dispatch(time.Now())
}

// SuspendDownload frees the only slot for another node, if a download holds it. Unless allowsRestart is true, that needs byte ranges.
func (p *Policy) SuspendDownload(allowsRestart bool) { p.queue.suspendDownload(allowsRestart) }

// GetSuspensionRequests returns the arguments with which a node whose download holds a permit of p should call SuspendDownload.
func (p *Policy) GetSuspensionRequests() <-chan bool { return p.queue.suspensionRequests }

// suspendDownload frees the only slot if a download holds it. With more slots, downloads always leave one.
func (q *queue) suspendDownload(allowsRestart bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.slotCount != 1 {
		return
	}
	if download := q.suspendable; download != nil && (allowsRestart || !download.needsRestart) && !time.Now().Before(download.holdEndTime) {
		go download.body.suspend(download.needsRestart)
		q.suspendable = nil
	}
	select {
	case q.suspensionRequests <- allowsRestart:
	default:
	}
}

// prioritizeResumption gives the next turn to the download that is waiting to continue.
func (q *queue) prioritizeResumption() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.waiters[ClassDownload][urgencyResumption].Len() > 0 {
		q.skipCounts[ClassDownload] = maxSkipCount
		q.dispatch(time.Now())
	}
}
