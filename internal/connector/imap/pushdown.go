package imap

import (
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/fedsearch/fedsearch/internal/connector/imap/wire"
	"github.com/fedsearch/fedsearch/internal/content/email"
	"github.com/fedsearch/fedsearch/internal/content/rowfit"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/query/match"
	"github.com/fedsearch/fedsearch/internal/record"
)

const (
	// maxKeyBytes leaves space for the UIDs in the 8,000 bytes of a command.
	maxKeyBytes = 4500
	// maxBodyKeyCount is where a download becomes cheaper than a SEARCH, which reads each message once for each key.
	maxBodyKeyCount = 16
)

// trustsDates reports whether a search by date finds every message.
func (o *operation) trustsDates() bool {
	return o.options.TimeSource == timeFromArrival || (o.isDovecot || o.options.TrustServerDates) && !o.hasUnreadableMessage
}

// searchesDateText reports whether a search by date uses buildDateTextKey, because the server's reading of a date is unknown.
func (o *operation) searchesDateText() bool {
	return o.options.TimeSource == timeFromDate && !o.isDovecot && !o.acceptsOmissions
}

// trustsHeaderSearch reports whether the server may exclude a message that fails predicate, which reads the header.
//
// Cyrus searches only the addresses that it can parse. Dovecot searches the text of a field, but decodes fewer charsets than package
// email, and in some drops the last letter of each encoded word. No search key reveals such a word, so only a Message-ID is safe.
func (o *operation) trustsHeaderSearch(predicate *query.Predicate) bool {
	if o.hasUnreadableMessage {
		return false
	}
	if !o.acceptsOmissions {
		return o.isDovecot && predicate.Field == email.FieldMessageID && !strings.Contains(predicate.Value, "=?")
	}
	isText := predicate.Field == email.FieldSubject || strings.HasSuffix(predicate.Field, email.NameSuffix)
	return o.isDovecot && (!isText || strings.Contains(predicate.Value, "@"))
}

func (o *operation) newCriteriaBuilder(allowsSubstring bool) criteriaBuilder {
	return criteriaBuilder{
		layout: o.layout, usesArrival: o.options.TimeSource == timeFromArrival, allowsSubstring: allowsSubstring, isSearchable: o.trustsHeaderSearch,
		searchesDateText: o.searchesDateText(),
	}
}

// buildServerKey returns the key for the predicates of filter that satisfy isKept and that the server can apply.
func (o *operation) buildServerKey(filter query.Filter, builder criteriaBuilder, isKept func(*query.Predicate) bool) string {
	build := func(includesBody bool) string {
		return builder.buildKey(keepPredicates(filter, func(predicate *query.Predicate) bool {
			return isKept(predicate) && (!isTimePredicate(predicate) || o.trustsDates()) && (!isBodyPredicate(predicate) || includesBody)
		}))
	}
	for _, includesBody := range []bool{true, false} {
		if key := build(includesBody); len(key) <= maxKeyBytes && countBodyKeys(key) <= maxBodyKeyCount {
			return key
		}
	}
	return ""
}

func countBodyKeys(key string) int {
	return strings.Count(key, `TEXT "`) + strings.Count(key, "TEXT {")
}

func acceptAny(*query.Predicate) bool { return true }

func isWordless(predicate *query.Predicate) bool {
	return !isHeaderPredicate(predicate) && !isBodyPredicate(predicate)
}

// isNarrowedBy reports whether the predicates of filter that satisfy isKept can exclude a message, with those on the time.
func isNarrowedBy(filter query.Filter, isKept func(*query.Predicate) bool) bool {
	kept := keepPredicates(filter, func(predicate *query.Predicate) bool { return isKept(predicate) || isTimePredicate(predicate) })
	return kept.Kind != query.KindTrue && slices.ContainsFunc(listPredicates(filter), isKept)
}

func listPredicates(filter query.Filter) (predicates []*query.Predicate) {
	if filter.Kind == query.KindPredicate {
		return []*query.Predicate{filter.Predicate}
	}
	for _, child := range filter.Children {
		predicates = append(predicates, listPredicates(child)...)
	}
	return predicates
}

func removeBodyPredicates(filter query.Filter) query.Filter {
	return keepPredicates(filter, func(predicate *query.Predicate) bool { return !isBodyPredicate(predicate) })
}

func searchesBodies(filter query.Filter) bool {
	return slices.ContainsFunc(listPredicates(filter), isBodyPredicate)
}

// computeSearchWindow returns the number of messages that one command may search with key.
func (o *operation) computeSearchWindow(key string) uint64 {
	const bodyKeysPerWindow = 3
	return uint64(max(1, o.options.SearchWindow*bodyKeysPerWindow/max(bodyKeysPerWindow, countBodyKeys(key))))
}

// refineSegments applies what the server could not apply to segments in its first round trip. That takes one more.
func (o *operation) refineSegments(segments []*segment) error {
	var steps []step
	for _, current := range segments {
		if len(current.matches) > 0 && current.bodyKey != "" {
			steps = append(steps, o.listBodySearchSteps(current)...)
		}
		if len(current.matches) > 0 && current.needsHeaders {
			steps = append(steps, o.listHeaderFilterSteps(current)...)
		}
	}
	// The filter only saves downloads, so a header that the server refuses is left to the FETCH of its message.
	if err := o.runSteps(steps...); !errors.Is(err, errFetchRefused) {
		return err
	}
	return o.reconnect(o.ctx)
}

// listBodySearchSteps returns the steps that remove the matches that fail bodyKey.
func (o *operation) listBodySearchSteps(current *segment) []step {
	var found []uint32
	searching := o.newSearchStep(current.folder, wire.NewSet(current.matches), current.bodyKey, &found)
	searching.allowsRefusal = !isASCII(current.bodyKey)
	return []step{searching, {folder: current.folder, finish: func() error {
		if !searching.isRefused() {
			current.matches = found
		}
		return nil
	}}}
}

// listHeaderFilterSteps returns the steps that remove the matches whose header fails the filter.
func (o *operation) listHeaderFilterSteps(current *segment) []step {
	fieldNames := o.addPlaceholderField("Date", email.JournalFieldName)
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
	commands := o.listFetchCommands(current.matches, o.formatFieldItems(slices.Compact(fieldNames)), false)
	keepsJournalReports := slices.ContainsFunc(listPredicates(current.filter), readsJournalReports)
	var row record.Record
	isExcluded := map[uint32]bool{}
	fetching := newFetchStep(current.folder, commands, (*fetchedItems).hasHeader, func(items *fetchedItems) error {
		defer o.releaseItems(items)
		// The charset of an 8-bit header follows from the body.
		if raw := items.joinFields(); !items.hasHeader() || email.NeedsBodyCharset(string(raw)) || len(raw) >= maxHeaderBytes {
			return nil
		}
		root := items.parseHeader()
		if isPlaceholderHeader(root.Header) && isMailFolder(current.folder.name) || keepsJournalReports && root.IsJournalReport() {
			return nil
		}
		otherParties := root.ListOtherParties("")
		document := rowfit.Document{ID: "header", Time: time.Unix(o.getUnixTime(root.Header, items.arrival), 0)}
		document.Members = append(root.ListHeaderMembers(), otherParties.ListMembers(email.FieldOtherParties)...)
		if hasUnknownAddress(document.Members) {
			return nil
		}
		err := document.Encode(&row)
		isExcluded[items.uid] = err == nil && !matcher.Match(&row)
		return err
	})
	return []step{fetching, {folder: current.folder, finish: func() error {
		current.matches = slices.DeleteFunc(current.matches, func(uid uint32) bool {
			_, isRetained := slices.BinarySearch(current.retainedUIDs, uid)
			return isExcluded[uid] && !isRetained
		})
		return nil
	}}}
}

// hasUnknownAddress reports whether a party in members may be anybody. The pushed filter can hold only the words of an
// address, which would exclude such a message.
func hasUnknownAddress(members []rowfit.Member) bool {
	return slices.ContainsFunc(members, func(member rowfit.Member) bool {
		return member.LacksAddress || !member.IsText && slices.ContainsFunc(member.Values, match.IsUnreadableAddress)
	})
}
