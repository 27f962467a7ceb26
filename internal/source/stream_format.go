package source

import (
	"cmp"

	"github.com/zeebo/xxh3"

	"github.com/fedsearch/fedsearch/api"
)

// StreamFormat identifies what decides the order, the keys and the matches of a stream and is not in the node's configuration: the
// type of a server's id column, or the settings and the method of a gateway. It is equal for both time orders. A position is valid
// only in the format of the replies that produced it. Zero is an unknown format. Tokens store these values.
//
// A gateway's format has a second part above StreamFormatWidth, its relayed part. That is the format of a source with
// Capabilities.MayOmitStreamFormat. Every gateway passes it on unchanged in both directions, so that the source itself compares it.
type StreamFormat uint64

// StreamFormatWidth is the number of bits of each part of a StreamFormat.
const StreamFormatWidth = 20

// SplitParts returns f without its relayed part, and that part.
func (f StreamFormat) SplitParts() (own, relayed StreamFormat) {
	return f & (1<<StreamFormatWidth - 1), f >> StreamFormatWidth
}

// JoinStreamFormat is the inverse of StreamFormat.SplitParts.
func JoinStreamFormat(own, relayed StreamFormat) StreamFormat {
	return own | relayed<<StreamFormatWidth
}

// AddReply returns f with each unknown part taken from actual, the format of a reply.
func (f StreamFormat) AddReply(actual StreamFormat) StreamFormat {
	own, relayed := f.SplitParts()
	actualOwn, actualRelayed := actual.SplitParts()
	return JoinStreamFormat(cmp.Or(own, actualOwn), cmp.Or(relayed, actualRelayed))
}

// NewStreamFormat returns the format with this description, which is not zero.
func NewStreamFormat(description string) StreamFormat {
	return StreamFormat(max(xxh3.HashString(description)>>(64-StreamFormatWidth), 1))
}

// CheckReply returns a source_reconfigured error unless each part of f is unknown or equals that of actual, the format of a reply.
func (f StreamFormat) CheckReply(actual StreamFormat) error {
	if f.AddReply(actual) == actual {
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
