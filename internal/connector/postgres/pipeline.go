package postgres

import (
	"cmp"
	"context"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/scheduler/profile"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	closeTimeout = time.Second
	// cancelTimeout bounds the request that cancels a statement, which needs a connection of its own.
	cancelTimeout = 15 * time.Second
)

var errPipelineBroken = source.Errorf(api.SourceUnreachable, "an earlier request on the same connection was cut")

// pipeline sends the transactions of several goroutines on one connection, each without waiting for the replies to the earlier
// ones. The server runs them one after another, and the failure of one does not affect the next. The pipeline mode of pgconn
// serves only one goroutine, so this type uses the driver to log in and to frame the messages.
type pipeline struct {
	driver *pgconn.PgConn
	// monitor is that of the transaction whose reply is being read, or nil.
	monitor atomic.Pointer[source.Monitor]
	// progressTime is when the last byte arrived, or the wait for a reply started.
	progressTime atomic.Pointer[time.Time]
	// isBroken is true while a reply is being read, and for good once one was left unread.
	isBroken atomic.Bool

	mutex sync.Mutex
	// last is the latest transaction, or nil.
	last *transaction
	// settingByName holds the settings that the server has reported since the login.
	settingByName map[string]string
}

// transaction has channels that are closed when its request was written, and when its reply was read.
type transaction struct{ written, read chan struct{} }

// monitoredReader reports bytes as they arrive, since one row can take longer than the source's timeout.
type monitoredReader struct {
	io.Reader
	pipeline *pipeline
}

func (r monitoredReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.Reader.Read(buffer)
	if byteCount > 0 {
		r.pipeline.progressTime.Store(new(time.Now()))
	}
	if monitor := r.pipeline.monitor.Load(); monitor != nil {
		(*monitor).RecordBytes(byteCount)
	}
	return byteCount, err
}

func (p *pipeline) getSetting(name string) string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if value, isReported := p.settingByName[name]; isReported {
		return value
	}
	return p.driver.ParameterStatus(name)
}

// run sends request, which ends with a Sync message, and calls readRow with the name of the first column and the values of each row
// that has columns. ctx takes effect only once the earlier transactions have ended, since it cuts the connection.
func (p *pipeline) run(ctx context.Context, request []byte, readRow func(firstColumn string, values [][]byte) error) error {
	current := &transaction{written: make(chan struct{}), read: make(chan struct{})}
	defer close(current.read)
	p.mutex.Lock()
	previous := p.last
	p.last = current
	p.mutex.Unlock()
	// The server may not read on until its replies are read, so a write must not block the reader.
	go func() {
		defer close(current.written)
		if previous != nil {
			<-previous.written
		}
		_, _ = p.driver.Conn().Write(request) // The read fails too, and may yet receive the server's reason.
	}()
	monitor := source.GetMonitor(ctx)
	if previous != nil {
		resumeTimeout := monitor.SuspendTimeout() // The wait for another request is no silence of the source.
		<-previous.read
		resumeTimeout()
	}
	if p.isBroken.Load() {
		return errPipelineBroken
	}
	p.progressTime.Store(new(time.Now()))
	p.monitor.Store(&monitor)
	defer p.monitor.Store(nil)
	stop := context.AfterFunc(ctx, func() { _ = p.driver.Conn().SetDeadline(time.Now()) })
	defer stop()
	p.isBroken.Store(true) // It stays so if readRow panics.
	isComplete, err := p.readReply(profile.FromContext(ctx), readRow)
	if !stop() || !isComplete {
		return cmp.Or(err, classifyError(ctx.Err()))
	}
	p.isBroken.Store(false)
	return err
}

// readReply reads to the end of the reply even after an error, so that the next transaction finds its own.
func (p *pipeline) readReply(recorder *profile.Source, readRow func(string, [][]byte) error) (isComplete bool, firstErr error) {
	var firstColumn string
	for {
		received, err := p.driver.Frontend().Receive()
		if err != nil {
			if firstErr == nil {
				firstErr = classifyError(err)
			}
			return false, firstErr
		}
		switch message := received.(type) {
		case *pgproto3.ReadyForQuery:
			return true, firstErr
		case *pgproto3.RowDescription:
			if len(message.Fields) > 0 {
				firstColumn = string(message.Fields[0].Name)
			}
		case *pgproto3.DataRow:
			if firstErr == nil && len(message.Values) > 0 {
				recorder.AddBytes(countBytes(message.Values))
				firstErr = readRow(firstColumn, message.Values)
			}
		case *pgproto3.ErrorResponse:
			if firstErr == nil {
				firstErr = classifyError(pgconn.ErrorResponseToPgError(message))
			}
		case *pgproto3.ParameterStatus:
			p.mutex.Lock()
			p.settingByName[message.Name] = message.Value
			p.mutex.Unlock()
		}
	}
}

func countBytes(values [][]byte) (byteCount int) {
	for _, value := range values {
		byteCount += len(value)
	}
	return byteCount
}

// Close is called after the last transaction. It cancels the statement whose reply was left unread.
func (p *pipeline) Close() {
	if p.isBroken.Load() {
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), cancelTimeout)
			defer cancel()
			_ = p.driver.CancelRequest(ctx) // statement_timeout ends it otherwise.
			_ = p.driver.Conn().Close()
		}()
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), closeTimeout)
	defer cancel()
	_ = p.driver.Close(ctx) // The socket is closed whatever the result.
}
