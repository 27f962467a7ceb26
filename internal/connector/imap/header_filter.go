package imap

import (
	"slices"
	"time"

	"github.com/fedsearch/fedsearch/internal/connector/imap/wire"
	"github.com/fedsearch/fedsearch/internal/content/email"
	"github.com/fedsearch/fedsearch/internal/content/rowfit"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/query/match"
	"github.com/fedsearch/fedsearch/internal/record"
)

// headerFilter applies the predicates of a segment that the header decides. It is not safe for concurrent use.
type headerFilter struct {
	*operation
	segment *segment
	matcher *match.Matcher
	// fieldNames lists the header fields that the filter and the keys of the segment need.
	fieldNames          []string
	keepsJournalReports bool
	// members and row are the buffers of excludesMessage.
	members []rowfit.Member
	row     record.Record
}

func (o *operation) newHeaderFilter(current *segment) *headerFilter {
	fieldNames := append(o.addPlaceholderField("Date", email.JournalFieldName), current.keyFieldNames...)
	matcher := match.Compile(current.filter.MapPredicates(func(leaf query.Filter) query.Filter {
		predicate := *leaf.Predicate
		if isHeaderPredicate(&predicate) {
			fieldNames = append(fieldNames, headersByField[predicate.Field]...)
		} else if !isTimePredicate(&predicate) {
			return query.NewConstant(true)
		}
		if predicate.Operator == query.OpMatch || predicate.Operator == query.OpMatchPrefix {
			predicate.Type = query.Text
		}
		return query.Filter{Kind: query.KindPredicate, Predicate: &predicate}
	}))
	slices.Sort(fieldNames)
	return &headerFilter{
		operation: o, segment: current, matcher: matcher, fieldNames: slices.Compact(fieldNames),
		keepsJournalReports: slices.ContainsFunc(listPredicates(current.filter), readsJournalReports),
	}
}

// excludesMessage reports whether the header fields in items prove that their message fails the filter.
func (f *headerFilter) excludesMessage(items *fetchedItems) (bool, error) {
	// The charset of an 8-bit header follows from the body.
	if raw := items.joinFields(); !items.hasHeader() || email.NeedsBodyCharset(string(raw)) || len(raw) >= maxHeaderBytes {
		return false, nil
	}
	root := items.parseHeader()
	isPlaceholder := isPlaceholderHeader(root.Header) && isMailFolder(f.segment.folder.name)
	if isPlaceholder || f.keepsJournalReports && root.IsJournalReport() {
		return false, nil
	}
	otherParties := root.ListOtherParties("")
	document := rowfit.Document{ID: "header", Time: time.Unix(f.getUnixTime(root.Header, items), 0)}
	f.members = append(root.AppendHeaderMembers(f.members[:0]), otherParties.ListMembers(email.FieldOtherParties)...)
	document.Members = f.members
	// The pushed filter can hold only the words of an address, which would exclude a party that may be anybody.
	if slices.ContainsFunc(document.Members, func(member rowfit.Member) bool { return member.HasUnknownAddress() }) {
		return false, nil
	}
	if slices.Contains(f.fieldNames, "Subject") && slices.ContainsFunc(document.Members, func(member rowfit.Member) bool { return member.HasOtherReading() }) {
		return false, nil
	}
	err := document.Encode(&f.row)
	return err == nil && !f.matcher.Match(&f.row), err
}

// listSteps returns the steps that remove the matches of the segment whose header fails the filter. commands fetch
// fieldNames. recordMatch, unless nil, receives the items of each other message.
func (f *headerFilter) listSteps(commands []*wire.Command, recordMatch func(*fetchedItems) error) []step {
	current, isExcluded := f.segment, map[uint32]bool{}
	fetching := newFetchStep(current.folder, commands, (*fetchedItems).hasHeader, func(items *fetchedItems) (err error) {
		defer f.releaseItems(items)
		isExcluded[items.uid], err = f.excludesMessage(items)
		if err != nil || isExcluded[items.uid] || recordMatch == nil {
			return err
		}
		return recordMatch(items)
	})
	return []step{fetching, {folder: current.folder, finish: func() error {
		current.matches = slices.DeleteFunc(current.matches, func(uid uint32) bool {
			_, isRetained := slices.BinarySearch(current.retainedUIDs, uid)
			return isExcluded[uid] && !isRetained
		})
		return nil
	}}}
}
