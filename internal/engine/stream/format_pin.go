package stream

import (
	"sync/atomic"

	"github.com/fedsearch/fedsearch/internal/source"
)

// FormatPin holds the source.StreamFormat of one stream: that of its stored position, or else that of its first reply.
// It is safe for concurrent use.
type FormatPin struct{ value atomic.Uint64 }

// Load returns the format, or zero.
func (p *FormatPin) Load() source.StreamFormat { return source.StreamFormat(p.value.Load()) }

// Store replaces the format.
func (p *FormatPin) Store(format source.StreamFormat) { p.value.Store(uint64(format)) }

// AddReply returns a source_reconfigured error if actual, the format of a reply, is not that of the stream.
func (p *FormatPin) AddReply(actual source.StreamFormat) error {
	for {
		pinned := p.Load()
		if err := pinned.CheckReply(actual); err != nil || p.value.CompareAndSwap(uint64(pinned), uint64(actual)) {
			return err
		}
	}
}
