package imap

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/fedsearch/fedsearch/internal/content/rowfit"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/query/match"
	"github.com/fedsearch/fedsearch/internal/record"
)

// formatID returns the UID, after the key of the folder and the name of the mailbox where the source has several.
func (l cursorLayout) formatID(owner mailbox, folderKey, uid uint32) string {
	switch {
	case l.hasMailboxes:
		return fmt.Sprintf("%s.%d.%d", owner.name, folderKey, uid)
	case l.hasFolders:
		return fmt.Sprintf("%d.%d", folderKey, uid)
	default:
		return strconv.FormatUint(uint64(uid), 10)
	}
}

// parseID is the inverse of formatID. The UID is 0 if id is not of that form.
func (l cursorLayout) parseID(id string) (target location) {
	rest := id
	cutNumber := func() uint32 {
		index := strings.LastIndexByte(rest, '.')
		number, _ := strconv.ParseUint(rest[index+1:], 10, 32) // The comparison below rejects a malformed number.
		rest = rest[:max(0, index)]
		return uint32(number)
	}
	target.uid = cutNumber()
	if l.hasFolders {
		target.folderKey = cutNumber()
	}
	if l.hasMailboxes {
		target.mailboxKey = computeMailboxKey(rest)
	}
	if l.formatID(mailbox{name: rest}, target.folderKey, target.uid) != id {
		return location{}
	}
	return target
}

// selector evaluates the predicates of a pushed filter that say where a message is. It is not safe for concurrent use.
type selector struct {
	filter             query.Filter
	layout             cursorLayout
	matcherByPredicate map[*query.Predicate]*match.Matcher
}

func newSelector(filter query.Filter, layout cursorLayout) *selector {
	return &selector{filter: filter, layout: layout, matcherByPredicate: map[*query.Predicate]*match.Matcher{}}
}

// specializeFilter returns what is left of the filter in a mailbox, or in its folder target if that is not nil. In a
// folder no NOT is left, because the other fields are inexact.
func (s *selector) specializeFilter(owner mailbox, target *folder) query.Filter {
	return s.filter.MapPredicates(func(leaf query.Filter) query.Filter {
		switch {
		case leaf.Predicate.Field == fieldCustodian:
			return s.evaluatePredicate(leaf, owner.getCustodian())
		case leaf.Predicate.Field == fieldFolder && target != nil:
			return s.evaluatePredicate(leaf, rowfit.NewText(fieldFolder, target.name))
		case leaf.Predicate.Field == query.IDField:
			found := s.layout.parseID(leaf.Predicate.Value)
			if found.uid == 0 || found.mailboxKey != owner.key || (s.layout.hasFolders && target != nil && found.folderKey != target.key) {
				return query.NewConstant(false)
			}
		}
		return leaf
	})
}

func (s *selector) evaluatePredicate(leaf query.Filter, member rowfit.Member) query.Filter {
	if s.matcherByPredicate[leaf.Predicate] == nil {
		s.matcherByPredicate[leaf.Predicate] = match.Compile(leaf)
	}
	var row record.Record
	_ = rowfit.Document{ID: "location", Members: []rowfit.Member{member}}.Encode(&row) // Any string is valid.
	return query.NewConstant(s.matcherByPredicate[leaf.Predicate].Match(&row))
}

// keepPredicates returns a superset of filter, which has no NOT, that has only the predicates that satisfy isKept.
func keepPredicates(filter query.Filter, isKept func(*query.Predicate) bool) query.Filter {
	return filter.MapPredicates(func(leaf query.Filter) query.Filter {
		if isKept(leaf.Predicate) {
			return leaf
		}
		return query.NewConstant(true)
	})
}
