package imap

import (
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/connector/imap/wire"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	// substringKey accepts a message only if the server searches it by substring. A full-text index, which no capability
	// reveals, has no token for "@", and so finds no message, or every message for both keys.
	substringKey = `(HEADER From "@" NOT HEADER From "@~@")`
	// indexedKey accepts every message that substringKey does. It makes Dovecot use its index, as any key on the body does.
	indexedKey = `OR HEADER From "" TEXT "@"`
	// maxResultCount bounds the memory of one SEARCH, whose result may be one short range.
	maxResultCount = 1 << 24
	// maxCommandCount bounds the commands into which MESSAGELIMIT divides one search.
	maxCommandCount = 1 << 16
	// arrivalMargin is the number of UIDs beyond the known ones that a search covers if it is sent before the listing.
	arrivalMargin = 256
)

// segment is a search among some messages of a folder.
type segment struct {
	folder *folder
	uids   wire.Set
	// filter is specialized for folder.
	filter query.Filter
	// dateKey, unless empty, is a further search key.
	dateKey string
	// isSaved asks the server to keep the matches as "$", which requires canSave.
	isSaved bool
	// recordKey, if set, receives the header fields of the saved matches, with those of keyFieldNames.
	recordKey     func(*fetchedItems) error
	keyFieldNames []string
	// prefetch, if set, downloads the first maxGuessCount saved matches that satisfy guessKey and that the server's own
	// search finds.
	prefetch      *prefetch
	guessKey      string
	maxGuessCount int

	// matches is the result: an ascending superset of the messages that satisfy filter.
	matches []uint32
	// needsHeaders is true if the server could not apply the predicates on the header.
	needsHeaders bool
	// retainedUIDs, which is ascending, lists messages that stay in matches even if their header fails filter.
	retainedUIDs []uint32
	// bodyKey is a search key that remains to be applied to matches.
	bodyKey string
}

func countMatches(segments []*segment) (matchCount int) {
	for _, current := range segments {
		matchCount += len(current.matches)
	}
	return matchCount
}

// addUIDs returns uid+count, or the highest possible UID.
func addUIDs(uid uint32, count uint64) uint32 { return uint32(min(uint64(uid)+count, math.MaxUint32)) }

// listWholeFolders returns a segment for each of folders in which filter can match.
func (o *operation) listWholeFolders(folders []folder, filter query.Filter) (segments []*segment) {
	selector := newSelector(filter, o.layout)
	for _, current := range folders {
		specialized := selector.specializeFilter(o.mailbox, &current)
		if specialized.Kind != query.KindFalse && current.messageCount > 0 && !o.skipsFolder(&current) {
			segments = append(segments, &segment{folder: &current, uids: wire.Set{{First: 1, Last: max(1, current.lastUID)}}, filter: specialized})
		}
	}
	return segments
}

// A request sends its searches in the same round trip as the listing, for the folders as the connection last saw them.
// Its reply must not depend on that, so it plans them again from the listing, and reuses only the results that cover the
// new plan. These segments have one range of UIDs.

// extendGuesses lets the guessed segments that end their folders cover the messages that have arrived since.
func extendGuesses(guesses []*segment) {
	for _, guess := range guesses {
		if uids := &guess.uids[0]; uids.Last == guess.folder.lastUID {
			uids.Last = addUIDs(uids.Last, arrivalMargin)
		}
	}
}

// reuseGuesses copies the results of guesses to the segments of planned that they cover, and returns the other segments.
func reuseGuesses(planned, guesses []*segment) (remaining []*segment) {
	for _, current := range planned {
		uids := current.uids[0]
		index := slices.IndexFunc(guesses, func(guess *segment) bool {
			isSameFolder := guess.folder.key == current.folder.key && guess.folder.name == current.folder.name
			return isSameFolder && guess.dateKey == current.dateKey &&
				guess.uids[0].First == uids.First && guess.uids[0].Last >= uids.Last
		})
		if index < 0 {
			remaining = append(remaining, current)
			continue
		}
		guess := guesses[index]
		current.matches = slices.DeleteFunc(guess.matches, func(uid uint32) bool { return uid > uids.Last })
		current.needsHeaders = guess.needsHeaders
		current.retainedUIDs = guess.retainedUIDs
		current.bodyKey = guess.bodyKey
	}
	return remaining
}

// canSave reports whether one command can search a whole folder and keep its result (RFC 5182).
func (s *session) canSave() bool {
	return s.extensions["SEARCHRES"] && s.extensions["ESEARCH"] && s.messageLimit == math.MaxUint32
}

// newSearchCommand returns a command for the messages that satisfy each of keys. A server without ESEARCH gets no returnOptions.
func (s *session) newSearchCommand(returnOptions string, keys ...string) *wire.Command {
	text := "UID SEARCH "
	if s.extensions["ESEARCH"] {
		text += "RETURN (" + returnOptions + ") "
	}
	criteria := strings.TrimSpace(strings.Join(keys, " "))
	if !isASCII(criteria) {
		text += "CHARSET UTF-8 "
	}
	return wire.NewCommand(text+criteria, "SEARCH", "ESEARCH")
}

// newSaveCommand returns a command that keeps the messages that satisfy key, which is ASCII, as "$".
func newSaveCommand(key string) *wire.Command {
	return wire.NewCommand("UID SEARCH RETURN (SAVE) " + key)
}

// newPartialSaveCommand keeps only the first maxCount messages (RFC 5267, and RFC 9394 for the effect on "$").
func newPartialSaveCommand(key string, maxCount int) *wire.Command {
	return wire.NewCommand("UID SEARCH RETURN (SAVE PARTIAL 1:" + strconv.Itoa(maxCount) + ") " + key)
}

func isSearchCommand(command *wire.Command) bool { return slices.Contains(command.Accepts, "SEARCH") }

// newSearchStep returns a step that stores in result the ascending UIDs among uids that satisfy key. Each of its commands
// covers about search_window messages, so that the server shows progress.
func (o *operation) newSearchStep(target *folder, uids wire.Set, key string, result *[]uint32) step {
	width := addUIDs(0, o.computeSearchWindow(key)*target.getUIDsPerMessage())
	if key == "" {
		width = math.MaxUint32
	}
	if target.messageCount > o.messageLimit {
		width = min(width, o.messageLimit)
	}
	if uids.CountUIDs()/uint64(width) > maxCommandCount {
		return step{folder: target, finish: func() error {
			return source.Errorf(api.SourceOverlongPage, "searching a folder %d UIDs at a time, as search_window or the server's "+
				"MESSAGELIMIT requires, takes more than %d commands", width, maxCommandCount)
		}}
	}
	var commands []*wire.Command
	for _, piece := range uids.Split(width) {
		commands = append(commands, o.newSearchCommand("ALL", "UID "+piece.String(), key))
	}
	return o.newResultStep(target, commands, uids, result)
}

func (o *operation) newResultStep(target *folder, commands []*wire.Command, requested wire.Set, result *[]uint32) step {
	return step{folder: target, commands: commands, finish: func() (err error) {
		*result, err = o.parseSearchResults(commands, requested)
		return err
	}}
}

func (o *operation) parseSearchResults(commands []*wire.Command, requested wire.Set) (uids []uint32, err error) {
	for _, command := range commands {
		for _, response := range command.Responses {
			ranges, err := wire.ParseSearchResult(response)
			if err != nil {
				return nil, source.Errorf(api.SourceInvalidResponse, "the result of UID SEARCH is not a set of UIDs")
			}
			for _, found := range ranges {
				if !requested.Contains(found.First) || !requested.Contains(found.Last) {
					return nil, source.Errorf(api.SourceCursorLoop, "SEARCH returned a UID outside the requested range")
				}
				if len(uids)+int(found.Last-found.First) > maxResultCount {
					return nil, source.Errorf(api.SourceOverlongPage, "SEARCH returned more than %d UIDs", maxResultCount)
				}
				for offset := range found.Last - found.First + 1 {
					uids = append(uids, found.First+offset)
				}
			}
		}
	}
	slices.Sort(uids)
	return slices.Compact(uids), o.memory.Reserve(4 * cap(uids))
}

// serverKeys says how much of a filter the server applies.
type serverKeys struct {
	// wordlessKey covers the dates and the ids, and wholeKey also the words. hasWords is true if the two differ.
	wordlessKey, wholeKey string
	hasWords              bool
	// hasUntrusted is true if wholeKey lacks a predicate on the header. needsHeaders is that of segment.
	hasUntrusted, needsHeaders bool
}

func (o *operation) buildServerKeys(filter query.Filter) (keys serverKeys) {
	builder := o.newCriteriaBuilder(true)
	keys.wordlessKey = o.buildServerKey(filter, builder, isWordless)
	keys.wholeKey = o.buildServerKey(filter, builder, acceptAny)
	keys.hasWords = keys.wholeKey != keys.wordlessKey && keys.wholeKey != ""
	keys.hasUntrusted = slices.ContainsFunc(listPredicates(filter), func(predicate *query.Predicate) bool {
		return isHeaderPredicate(predicate) && !o.trustsHeaderSearch(predicate)
	})
	// The days of margin around a period would otherwise fill replies. The turns of an earlier walk count those rows.
	filtersDates := !o.trustsDates() || o.searchesDateText() || o.isDovecot && o.UsesContract
	keys.needsHeaders = (filtersDates && isNarrowedBy(filter, isTimePredicate)) ||
		((!keys.hasWords || keys.hasUntrusted) && isNarrowedBy(filter, isHeaderPredicate))
	return keys
}

// listSearchSteps returns the steps that set the matches of segments in one round trip. refineSegments may narrow them.
func (o *operation) listSearchSteps(segments []*segment) (steps []step) {
	for _, current := range segments {
		keys := o.buildServerKeys(current.filter)
		current.needsHeaders = keys.needsHeaders
		steps = append(steps, o.newSegmentStep(current, keys.wordlessKey, current.isSaved, &current.matches))
		if keys.hasWords {
			steps = append(steps, o.listExclusionSteps(current, keys.wholeKey)...)
		}
		if keys.hasUntrusted && o.NeedsFormat1Rows() {
			steps = append(steps, o.listRetentionSteps(current)...)
		}
		if current.isSaved {
			steps = append(steps, o.listSavedSteps(current, keys)...)
		}
		if o.dependsOnUnusualYearKey(current, keys) {
			steps = append(steps, o.listIndexedDateSteps(current)...)
		}
	}
	return steps
}

// listRetentionSteps returns the steps that set retainedUIDs to the server's own matches, which a walk of token format 1 counts.
func (o *operation) listRetentionSteps(current *segment) []step {
	builder := o.newCriteriaBuilder(true)
	builder.isSearchable = acceptAny
	key := o.buildServerKey(current.filter, builder, acceptAny)
	if key == "" {
		return nil
	}
	searching := o.newSegmentStep(current, buildAnd(substringKey, key), false, &current.retainedUIDs)
	searching.allowsRefusal = !isASCII(key)
	return []step{searching}
}

func (o *operation) newSegmentStep(current *segment, key string, isSaved bool, result *[]uint32) step {
	key = buildAnd(current.dateKey, key)
	if !isSaved {
		return o.newSearchStep(current.folder, current.uids, key, result)
	}
	command := o.newSearchCommand("SAVE ALL", "UID "+current.uids.String(), key)
	return o.newResultStep(current.folder, []*wire.Command{command}, current.uids, result)
}

// listExclusionSteps returns the steps that remove the matches that fail wholeKey. The server excludes a message by its
// words only if that message satisfies substringKey both before and after the search, since it may finish an index at any time.
//
// One search for "substringKey NOT wholeKey" would halve the server's work, but Dovecot 2.3 evaluates some negated trees
// wrongly, and then excludes matches.
func (o *operation) listExclusionSteps(current *segment, wholeKey string) []step {
	var searchable, stillSearchable, matching []uint32
	if undecodedKey := buildUndecodedKey(current.filter); undecodedKey != "" && o.isDovecot {
		wholeKey = buildOr(wholeKey, undecodedKey)
	}
	searching := o.newSegmentStep(current, buildAnd(substringKey, wholeKey), current.isSaved, &matching)
	// Exchange refuses any key beyond ASCII, and most words have such a spelling, as "smith" has "ſmith".
	searching.allowsRefusal = !isASCII(wholeKey)
	probeKey := substringKey
	if countBodyKeys(wholeKey) > 0 {
		probeKey = buildAnd(substringKey, indexedKey)
	}
	probing := o.newSegmentStep(current, probeKey, false, &searchable)
	if current.isSaved {
		// This spares the server a pass over the folder's dates. If it takes "$" for another set, fewer messages are excluded.
		probing = o.newResultStep(current.folder, []*wire.Command{o.newSearchCommand("ALL", "$ UID "+current.uids.String(), probeKey)}, current.uids, &searchable)
	}
	reprobing := o.newSegmentStep(current, probeKey, false, &stillSearchable)
	combine := func() error {
		searchable = slices.DeleteFunc(searchable, func(uid uint32) bool {
			_, isStillSearchable := slices.BinarySearch(stillSearchable, uid)
			return !isStillSearchable
		})
		if len(searchable) == 0 || searching.isRefused() {
			current.needsHeaders = current.needsHeaders || isNarrowedBy(current.filter, isHeaderPredicate)
			current.bodyKey = o.buildServerKey(current.filter, o.newCriteriaBuilder(false), isBodyPredicate)
			return nil
		}
		current.matches = slices.DeleteFunc(current.matches, func(uid uint32) bool {
			_, isSearchable := slices.BinarySearch(searchable, uid)
			_, isMatching := slices.BinarySearch(matching, uid)
			return isSearchable && !isMatching
		})
		return nil
	}
	return []step{probing, searching, reprobing, {folder: current.folder, finish: combine}}
}

// findExistingUIDs returns those of uidsByFolder that SEARCH still finds.
func (o *operation) findExistingUIDs(uidsByFolder map[*folder][]uint32) (map[*folder][]uint32, error) {
	existing := map[*folder][]uint32{}
	if len(uidsByFolder) == 0 {
		return existing, nil
	}
	if err := o.reconnect(o.ctx); err != nil {
		return nil, err
	}
	var steps []step
	for target, uids := range uidsByFolder {
		var found []uint32
		steps = append(steps, o.newSearchStep(target, wire.NewSet(uids), "", &found), step{folder: target, finish: func() error {
			existing[target] = found
			return nil
		}})
	}
	return existing, o.runSteps(steps...)
}
