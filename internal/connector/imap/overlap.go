package imap

import (
	"bytes"
	"slices"

	"github.com/fedsearch/fedsearch/internal/connector/imap/wire"
)

// A page by person or by date has three phases: a search, the header fields of its result, and the bodies of the
// matches. The server can name each result "$" (RFC 5182), so all three fit into one round trip. The header fields
// still decide. The bodies are a guess by the server's own search, and one that it omits costs a second round trip.

// canOverlap reports whether one pipeline may fetch both the header fields and the bodies of a folder. Dovecot answers
// each command with a response of its own, which routeFetchResponses needs. It ends the connection at a message that it
// cannot read, so the attempt after that takes the phases in turn.
func (o *operation) canOverlap() bool {
	return o.isDovecot && o.canSave() && !o.wasRefused && !o.hasUnreadableMessage && !o.NeedsFormat1Rows()
}

// listSavedSteps returns the steps that read the matches of current while the server holds them as "$".
func (o *operation) listSavedSteps(current *segment, keys serverKeys) (steps []step) {
	overlaps := o.canOverlap() && !keys.hasWords
	switch {
	case overlaps && current.needsHeaders:
		filter := o.newHeaderFilter(current)
		commands := []*wire.Command{newFetchCommand("$", o.formatFieldItems(filter.fieldNames))}
		steps, current.needsHeaders = filter.listSteps(commands, current.recordKey), false
	case current.recordKey != nil:
		// fetchKeys requests any key that this leaves out.
		commands := []*wire.Command{newFetchCommand("$", formatHeaderItems(current.keyFieldNames))}
		steps = append(steps, o.newHeaderStep(current.folder, commands, current.recordKey))
	}
	if !overlaps || current.prefetch == nil {
		return steps
	}
	if key, isSelective := o.buildGuessKey(current, keys); isSelective {
		steps = append(steps, current.prefetch.newSearchedStep(current.folder, key, current.maxGuessCount))
	}
	return steps
}

// newHeaderStep returns a step that passes the items of each message of commands to record.
func (o *operation) newHeaderStep(target *folder, commands []*wire.Command, record func(*fetchedItems) error) step {
	return newFetchStep(target, commands, (*fetchedItems).hasHeader, func(items *fetchedItems) error {
		defer o.releaseItems(items)
		return record(items)
	})
}

// buildGuessKey returns the key for the likely matches of current. isSelective is false if the server cannot search for
// the predicates on the header.
func (o *operation) buildGuessKey(current *segment, keys serverKeys) (key string, isSelective bool) {
	if !keys.needsHeaders {
		return buildAnd("$", current.guessKey), true
	}
	builder := o.newCriteriaBuilder(true)
	builder.isSearchable, builder.isGuess = acceptAny, true
	key = o.buildServerKey(current.filter, builder, acceptAny)
	if !isNarrowedBy(current.filter, isHeaderPredicate) {
		return buildAnd("$", current.guessKey, key), true
	}
	isSelective = key != "" && key != o.buildServerKey(current.filter, builder, isWordless)
	return buildAnd("$", current.guessKey, substringKey, key), isSelective
}

// routeFetchResponses gives each FETCH response of a folder that has two steps of newFetchStep to the step that asked
// for its items. Dovecot may complete a command only after the responses to the next one.
func routeFetchResponses(steps []step) {
	for _, bodies := range steps {
		if !bodies.fetchesBodies {
			continue
		}
		index := slices.IndexFunc(steps, func(other step) bool {
			return other.receive != nil && !other.fetchesBodies && other.folder.encodedName == bodies.folder.encodedName
		})
		if index < 0 {
			continue
		}
		headers := steps[index]
		for _, command := range slices.Concat(headers.commands, bodies.commands) {
			command.Receive = func(response *wire.Response) error {
				if hasBodyItem(response) {
					return bodies.receive(response)
				}
				return headers.receive(response)
			}
		}
	}
}

// hasBodyItem reports whether a FETCH response of Dovecot has the structure, or a section other than header fields.
func hasBodyItem(response *wire.Response) bool {
	items := response.Data.GetElement(0).List
	for index := 0; index < len(items); index += 2 {
		name := items[index].Bytes
		if bytes.HasPrefix(name, []byte("BODY")) && !bytes.HasPrefix(name, []byte("BODY["+headerSection)) {
			return true
		}
	}
	return false
}
