package scheduler

import (
	"context"
	"io"

	"github.com/fedsearch/fedsearch/internal/source"
)

// openedContent is the result of an attempt of OpenContent.
type openedContent struct{ *source.Content }

// Release closes content that is not returned.
func (c openedContent) Release() { _ = c.Body.Close() }

// downloadBody holds the slot of its request until it is closed.
type downloadBody struct {
	io.ReadCloser
	release func()
}

func (b *downloadBody) Close() error {
	defer b.release()
	return b.ReadCloser.Close()
}

// OpenContent opens the content of a row under p. The timeout bounds the opening, and ctx the reads of the body.
func OpenContent(ctx context.Context, p *Policy, call Call, reader source.RecordReader, id string) (*source.Content, error) {
	call.Class = ClassDownload
	open := func(ctx context.Context) (*source.Content, error) { return reader.OpenContent(ctx, id) }
	content, err := p.executeDownload(ctx, call, open)
	if err != nil {
		return nil, err
	}
	if _, holdsSlot := content.Body.(*downloadBody); holdsSlot && p.limits.MaxConcurrency > 0 || content.Resume != nil {
		content.Body = p.newResumableBody(ctx, call, content, open)
	}
	return content, nil
}

func (p *Policy) executeDownload(ctx context.Context, call Call, open openFunc) (*source.Content, error) {
	opened, err := Execute(ctx, p, call, func(attemptContext context.Context) (openedContent, error) {
		bodyContext, cancel := context.WithCancel(context.WithoutCancel(attemptContext))
		detach := context.AfterFunc(attemptContext, cancel)
		defer detach()
		content, err := open(bodyContext)
		if err != nil {
			cancel()
		}
		context.AfterFunc(ctx, cancel)
		return openedContent{content}, err
	})
	return opened.Content, err
}
