package imap

import (
	"errors"
	"slices"
	"strings"

	"github.com/fedsearch/fedsearch/internal/connector/imap/wire"
	"github.com/fedsearch/fedsearch/internal/content/email"
	"github.com/fedsearch/fedsearch/internal/query"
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
			filter := o.newHeaderFilter(current)
			commands := o.listFetchCommands(current.matches, o.formatFieldItems(filter.fieldNames), false)
			steps = append(steps, filter.listSteps(commands, nil)...)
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
