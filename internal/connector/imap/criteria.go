package imap

import (
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/fedsearch/fedsearch/internal/connector/common/spelling"
	"github.com/fedsearch/fedsearch/internal/connector/imap/wire"
	"github.com/fedsearch/fedsearch/internal/content/email"
	"github.com/fedsearch/fedsearch/internal/query"
)

const (
	day = 24 * time.Hour
	// zoneMargin covers the zone of a message or of the server: SEARCH compares local dates.
	zoneMargin = day
	// The dates of a search stay between 1971 and 2037, which 32-bit servers accept.
	firstSearchTime, lastSearchTime = 31_536_000, 2_114_380_800

	// maxSpellings bounds the search keys of one word, and maxWords the words of one term.
	maxSpellings = 16
	maxWords     = 3
)

const (
	// undatedKey accepts the messages whose Date header Dovecot cannot read, or wraps from before 1970. They may have any
	// time: email.ParseDate is more lenient, and falls back on the arrival. A bound on the arrival would accept all of an
	// imported archive.
	undatedKey = "NOT (SENTSINCE 3-Jan-1970 SENTBEFORE 1-Jan-2036)"
)

// unusualYearKey accepts the messages with a year after 2105, which Dovecot stores modulo 2^32 seconds: those whose Date header lacks the
// decade that Dovecot has stored. A comment may have that decade too, so it also names the years up to 2261 that wrap into one of them.
// It reads the text of every Date header, which takes several times as long as the rest of a search by date.
var unusualYearKey = func() string {
	keys := []string{"SENTBEFORE 1-Jan-1990"}
	for decade := 199; decade <= 203; decade++ {
		keys = append(keys, fmt.Sprintf(`(SENTSINCE 1-Jan-%[1]d0 SENTBEFORE 1-Jan-%[2]d0 NOT HEADER Date " %[1]d")`, decade, decade+1))
	}
	for decade := 212; decade <= 217; decade++ {
		keys = append(keys, fmt.Sprintf(`HEADER Date " %d"`, decade))
	}
	return buildOr(keys...)
}()

// attachmentKey accepts the messages that may have a part whose text the server cannot read: all but plain text, HTML and
// the two as alternatives. The keys without NOT also serve a full-text index.
var attachmentKey = buildOr(
	`(HEADER Content-Type "/" NOT HEADER Content-Type "text/plain" NOT HEADER Content-Type "text/html" NOT HEADER Content-Type "/alternative")`,
	`HEADER Content-Type "application"`, `HEADER Content-Type "name"`, `HEADER Content-Type "mixed"`, `HEADER Content-Disposition "attachment"`,
	`(HEADER Content-Type "multipart" OR TEXT "application" TEXT "calendar")`,
)

// headersByField lists the header fields that a field of the schema comes from.
var headersByField = func() map[string][]string {
	headers := map[string][]string{email.FieldMessageID: {"Message-ID"}, email.FieldSubject: {"Subject"}}
	headers[email.FieldThread] = slices.Concat(email.ReplyFieldNames, headers[email.FieldMessageID])
	addPeople := func(member string, headerNames ...string) {
		headers[member] = headerNames
		headers[member+email.NameSuffix] = headerNames
	}
	for _, field := range email.AddressFields {
		addPeople(field.Member, field.HeaderName)
	}
	addPeople(email.FieldOtherParties, email.RoutingFieldNames...)
	return headers
}()

// readsJournalReports reports whether predicate may match a journal report by its text, whatever its header.
func readsJournalReports(predicate *query.Predicate) bool {
	return isOtherPartiesField(predicate.Field)
}

func isOtherPartiesField(name string) bool {
	return strings.TrimSuffix(name, email.NameSuffix) == email.FieldOtherParties
}

func isTimePredicate(predicate *query.Predicate) bool { return predicate.Type == query.Time }

func isHeaderPredicate(predicate *query.Predicate) bool {
	return headersByField[predicate.Field] != nil
}

func isBodyPredicate(predicate *query.Predicate) bool {
	return predicate.Type == query.Text && !isHeaderPredicate(predicate)
}

func (c *connector) ClassifyPredicate(predicate *query.Predicate) query.Pushdown {
	switch {
	case predicate.Field == fieldCustodian || predicate.Field == fieldFolder:
		return query.PushdownExact
	case isTimePredicate(predicate) || predicate.Field == query.IDField || len(listWordSpellings(predicate, true)) > 0:
		return query.PushdownInexact
	default:
		return query.PushdownNone
	}
}

// criteriaBuilder writes search keys. The empty string accepts every message.
type criteriaBuilder struct {
	layout          cursorLayout
	usesArrival     bool
	allowsSubstring bool
	// searchesDateText selects buildDateTextKey.
	searchesDateText bool
	// isSearchable says which predicates on the header get a key.
	isSearchable func(*query.Predicate) bool
	// isGuess is true for a key that may omit matches. It has only the spellings in ASCII.
	isGuess bool
	// isPeriod is true for the period of a time order. The messages outside it never become rows, so no stored position counts them.
	isPeriod bool
}

func (o *operation) newPeriodBuilder() criteriaBuilder {
	builder := o.newCriteriaBuilder(false)
	builder.isPeriod = true
	return builder
}

// buildKey returns one search key for a superset of the matches of filter, which has no NOT.
func (b criteriaBuilder) buildKey(filter query.Filter) string {
	var operands []string
	times, isTextTerm := allTimes, listTextTerms(filter)
	for _, child := range filter.Children {
		switch {
		case b.searchesDateText && filter.Kind == query.KindAnd && child.Kind == query.KindPredicate && isTimePredicate(child.Predicate):
			times = times.narrow(child.Predicate) // Only both bounds together give a key.
		case !isCoveredByText(child, isTextTerm):
			operands = append(operands, b.buildKey(child))
			if filter.Kind == query.KindOr && b.decidesOr(operands) {
				return buildOr(operands...)
			}
		case child.Predicate.Field == email.FieldAttachmentText:
			operands = append(operands, attachmentKey)
		}
	}
	if times != allTimes {
		operands = append(operands, buildDateTextKey(times))
	}
	switch predicate := filter.Predicate; {
	case filter.Kind == query.KindAnd:
		return buildAnd(operands...)
	case filter.Kind == query.KindOr:
		return buildOr(operands...)
	case filter.Kind != query.KindPredicate:
		return ""
	case predicate.Field == query.IDField:
		return fmt.Sprint("UID ", b.layout.parseID(predicate.Value).uid)
	case predicate.Field == email.FieldAttachmentText:
		return buildOr(b.buildWordKey(predicate), attachmentKey)
	case !isTimePredicate(predicate):
		return b.buildWordKey(predicate)
	default:
		return b.buildTimeKey(getTimeRange(predicate))
	}
}

// decidesOr reports whether further operands are useless, because the last accepts every message, or a guess is too long to be sent.
// Any other key is completed, since stored positions may count the server's matches.
func (b criteriaBuilder) decidesOr(operands []string) bool {
	const checkInterval = 32
	return operands[len(operands)-1] == "" || b.isGuess && len(operands)%checkInterval == 0 && len(buildOr(operands...)) > maxKeyBytes
}

// buildTimeKey accepts every message whose time is in times.
func (b criteriaBuilder) buildTimeKey(times timeRange) string {
	if b.isGuess {
		return b.buildLikelyTimeKey(times)
	}
	if b.usesArrival {
		return b.buildDateKey(times)
	}
	if b.searchesDateText {
		return buildDateTextKey(times)
	}
	return buildOr(b.buildDateKey(times), b.buildUndatedKey(times))
}

// buildUndatedKey accepts the messages that may have a time in times although the server reads another.
func (b criteriaBuilder) buildUndatedKey(times timeRange) string {
	if b.isPeriod && times.latest <= lastSearchTime {
		return undatedKey
	}
	return "OR " + undatedKey + " " + unusualYearKey
}

// buildLikelyTimeKey has no margin for zones, and takes the arrival of a message whose date the server cannot read.
func (b criteriaBuilder) buildLikelyTimeKey(times timeRange) string {
	byArrival := criteriaBuilder{usesArrival: true}.buildDaysKey(times)
	if b.usesArrival {
		return byArrival
	}
	return buildOr(b.buildDaysKey(times), buildAnd(byArrival, b.buildUndatedKey(times)))
}

// isCoveredByText reports whether a sibling in an OR searches the whole message for the term of operand.
func isCoveredByText(operand query.Filter, isTextTerm map[textTerm]bool) bool {
	if operand.Kind != query.KindPredicate || (!isHeaderPredicate(operand.Predicate) && operand.Predicate.Field != email.FieldAttachmentText) {
		return false
	}
	return isTextTerm[textTerm{operand.Predicate.Value, isPrefixPredicate(operand.Predicate)}]
}

type textTerm struct {
	value    string
	isPrefix bool
}

// listTextTerms returns the terms that filter searches in the whole message, if it is an OR.
func listTextTerms(filter query.Filter) map[textTerm]bool {
	if filter.Kind != query.KindOr {
		return nil
	}
	isTextTerm := map[textTerm]bool{}
	for _, child := range filter.Children {
		if child.Kind == query.KindPredicate && child.Predicate.Field == email.FieldText {
			isTextTerm[textTerm{child.Predicate.Value, isPrefixPredicate(child.Predicate)}] = true
		}
	}
	return isTextTerm
}

func buildAnd(operands ...string) string {
	operands = slices.DeleteFunc(operands, func(key string) bool { return key == "" })
	if len(operands) > 1 {
		return "(" + strings.Join(operands, " ") + ")"
	}
	return strings.Join(operands, "")
}

// buildOr returns a balanced tree of the distinct operands, because OR takes two keys and servers limit nesting.
func buildOr(operands ...string) string {
	operands = slices.Compact(slices.Sorted(slices.Values(operands)))
	if len(operands) == 1 || operands[0] == "" {
		return operands[0]
	}
	middle := len(operands) / 2
	return "OR " + buildOr(operands[:middle]...) + " " + buildOr(operands[middle:]...)
}

// timeRange holds the Unix times from earliest to latest.
type timeRange struct{ earliest, latest int64 }

// allTimes holds the time of every row.
var allTimes = timeRange{0, 1<<(8*timeBytes) - 1}

// getTimeRange returns a superset of the times that satisfy predicate.
func getTimeRange(predicate *query.Predicate) timeRange {
	switch bound := predicate.Time.Unix(); predicate.Operator {
	case query.OpLess, query.OpLessOrEqual:
		return timeRange{allTimes.earliest, bound}
	case query.OpGreater, query.OpGreaterOrEqual:
		return timeRange{bound, allTimes.latest}
	default:
		return timeRange{bound, bound}
	}
}

// narrow returns the part of t that getTimeRange gives for predicate.
func (t timeRange) narrow(predicate *query.Predicate) timeRange {
	bounds := getTimeRange(predicate)
	return timeRange{max(t.earliest, bounds.earliest), min(t.latest, bounds.latest)}
}

// buildDateKey accepts every message whose time is in times, if the server can read its date.
func (b criteriaBuilder) buildDateKey(times timeRange) string {
	margin := int64(zoneMargin.Seconds())
	return b.buildDaysKey(timeRange{times.earliest - margin, times.latest + margin})
}

// buildDaysKey accepts the messages whose local date is a day of times in UTC.
func (b criteriaBuilder) buildDaysKey(times timeRange) string {
	formatKey := func(name string, unixTime int64) string {
		if !b.usesArrival {
			name = "SENT" + name
		}
		return name + time.Unix(unixTime, 0).UTC().Format(" 2-Jan-2006")
	}
	var keys []string
	if since := times.earliest; since >= firstSearchTime {
		keys = append(keys, formatKey("SINCE", min(since, lastSearchTime)))
	}
	if before := times.latest + secondsPerDay; before <= lastSearchTime {
		keys = append(keys, formatKey("BEFORE", max(before, firstSearchTime)))
	}
	return buildAnd(keys...)
}

func isPrefixPredicate(predicate *query.Predicate) bool {
	return predicate.Operator == query.OpPrefix || predicate.Operator == query.OpMatchPrefix
}

// listWordSpellings returns, for some words of a keyword or text predicate, all their spellings. Words do not depend on
// how a message quotes an address. Without allowsSubstring it leaves out a word that is only a prefix.
func listWordSpellings(predicate *query.Predicate, allowsSubstring bool) [][]string {
	var words [][]string
	for _, word := range spelling.ExpandWords(predicate.Value, isPrefixPredicate(predicate)) {
		// The server may have decoded other words than those of ASCII letters and digits differently.
		if !isASCII(word.Canonical) || len(words) == maxWords || (!word.HasEndBoundary && !allowsSubstring) {
			continue
		}
		pattern := word.Pattern
		if !word.HasEndBoundary && len(pattern) > 0 {
			// The last letter of a prefix has dozens of spellings.
			pattern = pattern[:len(pattern)-1]
		}
		if spellings := pattern.ListSpellings(maxSpellings); len(pattern) > 0 && spellings != nil {
			words = append(words, spellings)
		}
	}
	return words
}

func selectASCIISpellings(words [][]string) (selected [][]string) {
	for _, spellings := range words {
		spellings = slices.DeleteFunc(slices.Clone(spellings), func(text string) bool { return !isASCII(text) })
		if len(spellings) > 0 {
			selected = append(selected, spellings)
		}
	}
	return selected
}

func isASCII(text string) bool { return utf8.RuneCountInString(text) == len(text) }

// buildWordKey uses TEXT, which unlike BODY includes the headers of the parts and so the names of attachments. It uses
// HEADER, which unlike FROM and TO sees an address that the server cannot parse.
func (b criteriaBuilder) buildWordKey(predicate *query.Predicate) string {
	words := listWordSpellings(predicate, b.allowsSubstring)
	if b.isGuess {
		words = selectASCIISpellings(words)
	}
	if !isHeaderPredicate(predicate) {
		return buildWordsKey("TEXT ", words)
	}
	if !b.isSearchable(predicate) {
		return ""
	}
	var keys []string
	if readsJournalReports(predicate) {
		// One word for each of the many fields keeps the key short. Of an address only the first is selective.
		if !strings.Contains(predicate.Value, "@") {
			slices.SortStableFunc(words, func(a, b []string) int { return len(a) - len(b) })
		}
		words = words[:min(1, len(words))]
		// Cyrus does not find a field without a value. Exchange also marks a report in its Message-ID.
		keys = append(keys, "HEADER "+email.JournalFieldName+` ""`, `HEADER Message-ID "@journal.report.generator"`)
	}
	for _, name := range headersByField[predicate.Field] {
		keys = append(keys, buildWordsKey("HEADER "+name+" ", words))
	}
	return buildOr(keys...)
}

// undecodedMarkers lists texts that Dovecot finds in a field that it fails to decode. It leaves a malformed encoded word as it is,
// replaces invalid bytes, and does not convert a word in an unknown charset to upper case. It normalizes these superscripts to the
// lower-case vowels, which therefore occur only in such a word.
var undecodedMarkers = []string{"=?", "\ufffd", "ª", "ᵉ", "ⁱ", "º", "ᵘ"}

// buildUndecodedKey accepts the messages with one of undecodedMarkers in a header field that filter reads. It returns "" if
// filter reads none.
func buildUndecodedKey(filter query.Filter) string {
	var keys []string
	for _, field := range filter.ListFields() {
		for _, name := range headersByField[field] {
			for _, marker := range undecodedMarkers {
				keys = append(keys, "HEADER "+name+" "+wire.Quote(marker))
			}
		}
	}
	if len(keys) == 0 {
		return ""
	}
	return buildOr(keys...)
}

// buildWordsKey sorts the words, so that both orders of a name give one key.
func buildWordsKey(prefix string, words [][]string) string {
	wordKeys := make([]string, len(words))
	for wordIndex, spellings := range words {
		keys := make([]string, len(spellings))
		for index, text := range spellings {
			keys[index] = prefix + wire.Quote(text)
		}
		wordKeys[wordIndex] = buildOr(keys...)
	}
	slices.Sort(wordKeys)
	return buildAnd(wordKeys...)
}
