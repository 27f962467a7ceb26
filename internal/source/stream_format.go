package source

import (
	"github.com/zeebo/xxh3"

	"github.com/fedsearch/fedsearch/api"
)

// StreamFormat identifies what decides the order, the keys and the matches of a stream and is not in the node's configuration: the
// type of a server's id column, or the settings and the method of a gateway. It is equal for both time orders. A position is valid
// only in the format of the replies that produced it. Zero is an unknown format. Tokens store these values.
type StreamFormat uint32

// StreamFormatWidth is the number of bits of a StreamFormat.
const StreamFormatWidth = 20

// NewStreamFormat returns the format with this description, which is not zero.
func NewStreamFormat(description string) StreamFormat {
	return StreamFormat(max(xxh3.HashString(description)>>(64-StreamFormatWidth), 1))
}

// CheckReply returns a source_reconfigured error unless f is unknown or equals actual, the format of a reply.
func (f StreamFormat) CheckReply(actual StreamFormat) error {
	if f == 0 || f == actual {
		return nil
	}
	return Errorf(api.SourceReconfigured, "the order or the fields of its rows changed: "+
		"its id has another type or collation on the server, an index was closed or opened, or a gateway has other settings for it")
}

// ReportStreamFormat stores actual in ReplyStreamFormat, and returns an error if the request's position has another format.
func (r *PageRequest) ReportStreamFormat(actual StreamFormat) error {
	if r.ReplyStreamFormat != nil {
		*r.ReplyStreamFormat = actual
	}
	return r.StreamFormat.CheckReply(actual)
}
