package source

import (
	"slices"
	"strconv"

	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/query/match"
)

// UnreadReason says why a row that does not match might have, had a part of it been readable. It is zero for any other
// row. Checkpoints and the gateway protocol hold these values. The set is closed, so that it reveals no content.
type UnreadReason uint8

// unreadReasonNames is indexed by UnreadReason. A row counts under the first of its reasons in this order, and a
// reason that is not listed counts as the last.
var unreadReasonNames = [...]string{
	"", "encrypted", "scanned", "unsupported format", "damaged", "too large", "too many parts", "nested too deeply",
	"font without Unicode mapping", "unknown charset", "uuencoded", "image", "audio", "video", "picture", "other",
}

// UnreadReasonMember is the member in which an Excluded row has its UnreadReason, as a number, unless that is zero.
const UnreadReasonMember = "unread_reason"

const otherUnreadReason = UnreadReason(len(unreadReasonNames) - 1)

func (r UnreadReason) String() string { return unreadReasonNames[r] }

// AppendJSON appends the value of UnreadReasonMember.
func (r UnreadReason) AppendJSON(buffer []byte) []byte {
	return strconv.AppendUint(buffer, uint64(r), 10)
}

// UnreadCounts holds a number of rows for each UnreadReason. The element of the reason zero is unused.
type UnreadCounts [len(unreadReasonNames)]int64

// Add adds other times sign, which is 1 or -1.
func (c *UnreadCounts) Add(other *UnreadCounts, sign int64) {
	for reason, rowCount := range other {
		c[reason] += sign * rowCount
	}
}

// MayBeUnread reports whether FindUnreadReason can be other than zero for r.
func (r *Row) MayBeUnread() bool {
	if r.Excluded {
		return r.GetValue(UnreadReasonMember) != nil
	}
	return r.GetValue(query.UnsearchablePartsField) != nil
}

// FindUnreadReason returns the reason of r, which does not match. matcher is not used if r is Excluded.
func (r *Row) FindUnreadReason(matcher *match.Matcher) UnreadReason {
	if r.Excluded {
		value := r.GetValue(UnreadReasonMember)
		if value == nil {
			return 0
		}
		number, err := strconv.ParseUint(string(value), 10, 8)
		if err != nil {
			return otherUnreadReason
		}
		return min(UnreadReason(number), otherUnreadReason)
	}
	names := matcher.ListUnreadReasons(&r.Record)
	if len(names) == 0 {
		return 0
	}
	for reason := UnreadReason(1); reason < otherUnreadReason; reason++ {
		if slices.Contains(names, reason.String()) {
			return reason
		}
	}
	return otherUnreadReason
}
