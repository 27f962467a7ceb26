package source

import (
	"context"
	"errors"
	"io"
)

// ErrRecordNotFound means that the source has no row with the requested id.
var ErrRecordNotFound = errors.New("the source has no row with this id")

// RecordReader is implemented by a connector that can fetch one row by its id. Each method returns
// errors.ErrUnsupported if this source cannot serve it.
type RecordReader interface {
	// FetchRecord calls yield once, with the row as FetchPage gives it.
	FetchRecord(ctx context.Context, id string, yield func(*Row) error) error
	// OpenContent returns the original message or file. ctx also bounds the reads of its Body.
	OpenContent(ctx context.Context, id string) (*Content, error)
}

// GetRecordReader returns the outermost reader of connector, if the connector at the core has one. A wrapper has the methods
// even if it can only answer errors.ErrUnsupported.
func GetRecordReader(connector Connector) (RecordReader, bool) {
	core := connector
	for {
		wrapper, isWrapper := core.(interface{ Unwrap() Connector })
		if !isWrapper {
			break
		}
		core = wrapper.Unwrap()
	}
	if _, canRead := core.(RecordReader); !canRead {
		return nil, false
	}
	return As[RecordReader](connector)
}

// Content is the original of a row.
type Content struct {
	// Body streams from the source. The caller closes it.
	Body io.ReadCloser
	// FileName and MediaType come from the source, and may be empty or hostile.
	FileName, MediaType string
	// ByteCount is -1 if it is unknown.
	ByteCount int64
	// UIDValidity is that of the IMAP folder from which Body is read, and otherwise 0.
	UIDValidity uint32
	// IsRequestInFlight is true if Body is that of a request to the source, which counts against max_concurrency until it is closed.
	IsRequestInFlight bool
	// Resume, if set, opens the same version of the original again at offset, as one request. The caller has closed Body.
	Resume func(ctx context.Context, offset int64) (io.ReadCloser, error)
}

// maxContentBufferBytes is the most of an original that a connector holds at a time.
const maxContentBufferBytes = 2 << 20

// GetBufferBytes returns the memory that Body may hold while it is read slowly.
func (c *Content) GetBufferBytes() int64 {
	if c.ByteCount < 0 {
		return maxContentBufferBytes
	}
	return min(c.ByteCount, maxContentBufferBytes)
}

// As returns the first connector of type T among connector and those that it wraps. A wrapper takes part by
// having the method Unwrap.
func As[T any](connector Connector) (found T, isFound bool) {
	for {
		wrapper, isWrapper := connector.(interface{ Unwrap() Connector })
		found, isFound = connector.(T)
		if isFound || !isWrapper {
			return found, isFound
		}
		connector = wrapper.Unwrap()
	}
}
