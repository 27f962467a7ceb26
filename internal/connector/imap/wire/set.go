package wire

import (
	"cmp"
	"errors"
	"slices"
	"strconv"
	"strings"
)

// Range holds the UIDs from First to Last.
type Range struct{ First, Last uint32 }

// Set holds ascending ranges that do not overlap.
type Set []Range

// NewSet returns the set of uids, which must be distinct.
func NewSet(uids []uint32) (set Set) {
	for _, uid := range slices.Sorted(slices.Values(uids)) {
		if last := len(set) - 1; last >= 0 && set[last].Last+1 == uid {
			set[last].Last = uid
		} else {
			set = append(set, Range{uid, uid})
		}
	}
	return set
}

// String returns the set as a command has it.
func (s Set) String() string {
	var text []byte
	for _, uids := range s {
		text = strconv.AppendUint(append(text, ','), uint64(uids.First), 10)
		if uids.Last != uids.First {
			text = strconv.AppendUint(append(text, ':'), uint64(uids.Last), 10)
		}
	}
	return strings.TrimPrefix(string(text), ",")
}

// CountUIDs returns the size of the set.
func (s Set) CountUIDs() (uidCount uint64) {
	for _, uids := range s {
		uidCount += uint64(uids.Last-uids.First) + 1
	}
	return uidCount
}

// Contains reports whether uid is in the set.
func (s Set) Contains(uid uint32) bool {
	index, _ := slices.BinarySearchFunc(s, uid, func(uids Range, uid uint32) int { return cmp.Compare(uids.Last, uid) })
	return index < len(s) && s[index].First <= uid
}

// Split returns the set in pieces of at most maxUIDCount UIDs. It also keeps each piece below 3,400 bytes, which leaves
// space for a search key in the 8,000 bytes of a command that RFC 7162 asks servers to accept.
func (s Set) Split(maxUIDCount uint32) (pieces []Set) {
	const maxRangeCount = 150
	var remainingCount uint32
	for _, uids := range s {
		for isDone := false; !isDone; {
			if remainingCount == 0 || len(pieces[len(pieces)-1]) == maxRangeCount {
				pieces = append(pieces, nil)
				remainingCount = maxUIDCount
			}
			last := uids.First + min(uids.Last-uids.First, remainingCount-1)
			pieces[len(pieces)-1] = append(pieces[len(pieces)-1], Range{uids.First, last})
			remainingCount -= (last - uids.First + 1)
			isDone = last == uids.Last
			uids.First = last + 1
		}
	}
	return pieces
}

// ErrSequenceNumbers means that the result of UID SEARCH does not hold UIDs.
var ErrSequenceNumbers = errors.New("UID SEARCH returned sequence numbers")

// ParseSearchResult returns the UIDs of a SEARCH response, or those of ALL or MIN in an ESEARCH response.
func ParseSearchResult(response *Response) (ranges []Range, err error) {
	var items []string
	if response.Name == "SEARCH" {
		for _, value := range response.Data.List {
			if !value.IsList {
				items = append(items, value.String())
			}
		}
	} else if text := cmp.Or(response.Data.FindElement("ALL").String(), response.Data.FindElement("MIN").String()); text != "" {
		if response.Data.FindElement("UID").Bytes == nil {
			return nil, ErrSequenceNumbers
		}
		items = strings.Split(text, ",")
	}
	for _, item := range items {
		firstText, lastText, _ := strings.Cut(item, ":")
		first, last := Value{Bytes: []byte(firstText)}.ParseNumber(), Value{Bytes: []byte(cmp.Or(lastText, firstText))}.ParseNumber()
		if first == 0 || last == 0 {
			return nil, ErrSyntax
		}
		ranges = append(ranges, Range{min(first, last), max(first, last)})
	}
	return ranges, nil
}
