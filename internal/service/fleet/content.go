package fleet

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"github.com/fedsearch/fedsearch/internal/base/structcodec"
	"github.com/fedsearch/fedsearch/internal/engine/limiter"
	"github.com/fedsearch/fedsearch/internal/scheduler"
	"github.com/fedsearch/fedsearch/internal/service/fleet/link"
	"github.com/fedsearch/fedsearch/internal/source"
)

// downloadSilenceTimeout frees the slot and the memory of a download whose node is paused or cut off.
const downloadSilenceTimeout = 10 * time.Second

// OpenContent may stream the content through another node, which sends a chunk only when the reader asks for it. A slow
// download therefore holds up nothing else on the link.
func (s *Source) OpenContent(ctx context.Context, id string) (*source.Content, error) {
	return contentOpener{Source: s}.OpenContent(ctx, id)
}

// contentOpener is the source.RecordReader of one request.
type contentOpener struct {
	*Source
	isRelayed bool
}

func (o contentOpener) OpenContent(ctx context.Context, id string) (content *source.Content, err error) {
	reader, canRead := source.As[source.RecordReader](o.inner)
	if !canRead {
		return nil, errors.ErrUnsupported
	}
	readHop := func(opened *hop) error {
		var header contentHeader
		if _, err := structcodec.Decode(opened.chunk, &header); err != nil {
			opened.close()
			return err
		}
		opened.chunk = nil
		body := &contentBody{hop: opened, receive: func() error { return receiveContent(ctx, opened) }, closeHop: sync.OnceFunc(opened.close)}
		content = &source.Content{
			Body: body, FileName: header.FileName, MediaType: header.MediaType, ByteCount: header.ByteCount, IsRequestInFlight: header.IsRequestInFlight,
			UIDValidity: header.UIDValidity,
		}
		return nil
	}
	callConnector := func() (err error) {
		content, err = reader.OpenContent(ctx, id)
		return err
	}
	err = o.runAttempt(ctx, &operation{Kind: operationOpenContent, RecordID: id, IsRelayed: o.isRelayed}, readHop, callConnector)
	return content, err
}

// receiveContent reports the failure of the other node as a refusal that the client can repeat, and not as a failure of the source.
func receiveContent(ctx context.Context, opened *hop) error {
	err := opened.receive(ctx)
	if isHopFailure(err) {
		return limiter.ErrOverloaded
	}
	return err
}

type contentBody struct {
	hop      *hop
	receive  func() error
	closeHop func()
	err      error
}

// Read passes an empty read of the owner on, since that restarts the timeout of its caller.
func (b *contentBody) Read(buffer []byte) (int, error) {
	if len(b.hop.chunk) == 0 && b.err == nil {
		if b.hop.hasEnded {
			return 0, io.EOF
		}
		b.hop.call.Signal()
		b.err = b.receive()
	}
	if b.err != nil {
		return 0, b.err
	}
	length := copy(buffer, b.hop.chunk)
	b.hop.chunk = b.hop.chunk[length:]
	return length, nil
}

func (b *contentBody) Close() error {
	b.err = io.ErrClosedPipe
	b.closeHop()
	return nil
}

func (s *Source) serveContent(ctx context.Context, exchange *link.Exchange, call scheduler.Call, asked *operation, memory *memoryAccount) error {
	if err := memory.Reserve(chunkBytes); err != nil {
		return err
	}
	content, err := scheduler.OpenContent(ctx, s.policy, call, contentOpener{Source: s, isRelayed: asked.IsRelayed}, asked.RecordID)
	if err != nil {
		return err
	}
	defer content.Body.Close()
	heldBytes := memory.reservedBytes.Load() + content.GetBufferBytes()
	isAdmitted := s.fleet.memory.downloads.TryAcquire(heldBytes)
	if !isAdmitted {
		return limiter.ErrOverloaded
	}
	defer s.fleet.memory.downloads.Release(heldBytes)
	exchange.Send(structcodec.Append(nil, &contentHeader{content.FileName, content.MediaType, content.ByteCount, content.IsRequestInFlight, content.UIDValidity}), false)
	buffer := make([]byte, chunkBytes)
	clientContext, cancel := exchange.WatchClient(ctx, downloadSilenceTimeout)
	defer cancel()
	for {
		select {
		case <-exchange.Signals:
		case <-clientContext.Done():
			return errDeclined
		}
		length, err := content.Body.Read(buffer)
		if errors.Is(err, io.EOF) {
			sendResult(exchange, buffer[:length], &result{})
			return nil
		}
		if err != nil {
			return err
		}
		exchange.Send(buffer[:length], false)
	}
}
