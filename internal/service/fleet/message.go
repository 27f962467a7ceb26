package fleet

import (
	"encoding/binary"
	"errors"
	"fmt"
	"reflect"
	"sync"
	"time"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/base/structcodec"
	"github.com/fedsearch/fedsearch/internal/engine/limiter"
	"github.com/fedsearch/fedsearch/internal/scheduler"
	"github.com/fedsearch/fedsearch/internal/scheduler/profile"
	"github.com/fedsearch/fedsearch/internal/service/fleet/link"
	"github.com/fedsearch/fedsearch/internal/source"
)

// A request is a settingsDigest and a request. A reply is chunks of rows or of content. Its last chunk ends with a result,
// and then the result's length in resultLengthBytes. An empty last chunk declines the request; that is all that nodes with
// different layouts of the messages need to understand.
const resultLengthBytes = 4

type request struct {
	Call scheduler.Call
	// IsSpeculative is true until the client signals that the merge waits for the reply.
	IsSpeculative bool
	Operation     operation
}

type operationKind uint8

const (
	operationFetchPage operationKind = iota
	operationCountRows
	operationFetchRecord
	operationOpenContent
	operationFetchHealth
	operationAcquirePermit
	operationRecordPage
	operationRequestVote
	operationMeasureSilence
	operationSiteRequest
	operationClaimPool
)

type operation struct {
	Kind operationKind
	// Page holds only a Filter for operationCountRows.
	Page     source.PageRequest
	RecordID string
	// IsRelayed marks an attempt that the receiver must send over its own path to the source.
	IsRelayed bool
	// Rank, with operationAcquirePermit, is the receiver's index among the sender's candidates.
	Rank int
	// FirstByteDelay is that of the page of operationRecordPage.
	FirstByteDelay time.Duration
	Vote           voteRequest
	// RequestAge is the argument of operationMeasureSilence.
	RequestAge time.Duration
	// SiteRequest is the encoded site.Request of operationSiteRequest.
	SiteRequest []byte
	// SiteOpenTimeout is its argument of site.WithOpenTimeout.
	SiteOpenTimeout time.Duration
}

type status uint8

const (
	statusOK status = iota
	// statusFailed is a failure of the source, after the owner's retries.
	statusFailed
	// statusInterrupted is a failure of the source after some of its rows were sent. Only the client can retry it.
	statusInterrupted
	statusOverloaded
	statusUnsupported
	statusNotFound
	statusInternal
)

var (
	// errInternal stands for an error of an unknown type, whose text could hold row content.
	errInternal = errors.New("the source's owner failed to read the reply")
	// errDeclined sends the client to the next candidate: this one has other settings, or is shutting down.
	errDeclined       = errors.New("the node declined the request")
	errPeerOverloaded = fmt.Errorf("on the source's owner: %w", limiter.ErrOverloaded)
)

var errorByStatus = map[status]error{
	statusOK: nil, statusOverloaded: limiter.ErrOverloaded, statusUnsupported: errors.ErrUnsupported,
	statusNotFound: source.ErrRecordNotFound, statusInternal: errInternal,
}

// isHopFailure reports whether err is the failure of a node or a link, which says nothing about the source.
func isHopFailure(err error) bool {
	return errors.Is(err, errDeclined) || errors.Is(err, link.ErrSilent) || errors.Is(err, link.ErrDisconnected)
}

type result struct {
	Status       status
	Failure      *source.Error
	Next         source.Cursor
	IsUnverified bool
	StreamFormat source.StreamFormat
	Hits         api.HitCount
	Health       api.SourceHealth
	Profile      profile.Totals
	// IsCongested accompanies the rows of a read. It is the result of scheduler.Policy.IsCongested.
	IsCongested bool
	// WindowBytes accompanies Health.
	WindowBytes int
	Vote        voteReply
	// NeedsPool answers operationClaimPool.
	NeedsPool bool
	Silence   time.Duration
}

// contentHeader is the first chunk of the reply to operationOpenContent.
type contentHeader struct {
	FileName, MediaType string
	ByteCount           int64
	IsRequestInFlight   bool
	UIDValidity         uint32
}

// describeMessages is part of each digest, so that nodes of different releases never misread each other.
var describeMessages = sync.OnceValues(func() (string, error) {
	return structcodec.Describe(reflect.TypeFor[struct {
		Request request
		Result  result
		Content contentHeader
	}]())
})

func newErrorResult(err error) *result {
	if failure, isFailure := errors.AsType[*source.Error](err); isFailure {
		return &result{Status: statusFailed, Failure: failure}
	}
	for _, known := range []status{statusOverloaded, statusUnsupported, statusNotFound} {
		if errors.Is(err, errorByStatus[known]) {
			return &result{Status: known}
		}
	}
	return &result{Status: statusInternal}
}

func (r *result) getError() error {
	if r.Failure != nil {
		return r.Failure
	}
	if r.Status == statusOverloaded {
		return errPeerOverloaded
	}
	return errorByStatus[r.Status]
}

// sendResult sends the last chunk. It may overwrite the spare capacity of rows.
func sendResult(exchange *link.Exchange, rows []byte, outcome *result) {
	chunk := structcodec.Append(rows, outcome)
	exchange.Send(binary.BigEndian.AppendUint32(chunk, uint32(len(chunk)-len(rows))), true)
}

// splitLastChunk is the inverse of sendResult.
func splitLastChunk(chunk []byte, outcome *result) (rows []byte, err error) {
	if len(chunk) == 0 {
		return nil, errDeclined
	}
	end := len(chunk) - resultLengthBytes
	if end < 0 || int(binary.BigEndian.Uint32(chunk[end:])) > end {
		return nil, structcodec.ErrMalformed
	}
	start := end - int(binary.BigEndian.Uint32(chunk[end:]))
	_, err = structcodec.Decode(chunk[start:end], outcome)
	return chunk[:start], err
}
