package imap

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/fedsearch/fedsearch/internal/content/email"
	"github.com/fedsearch/fedsearch/internal/query"
)

const (
	// placeholderText starts the notice that Exchange sends in place of a message that it cannot convert.
	placeholderText = "The server couldn't retrieve the following message"
	// placeholderWord is in the subject of that notice.
	placeholderWord = "IMAP4"
)

var bodyFields = []string{email.FieldAttachmentText, email.FieldAttachments, email.FieldLinks, email.FieldText}

// isPlaceholderHeader reports whether header belongs to that notice.
func isPlaceholderHeader(header email.Header) bool {
	return strings.HasPrefix(header.Get("Subject"), "Retrieval using the "+placeholderWord+" protocol failed")
}

// itemFolderNames holds the default names of the folders in which Exchange sends that notice for every item, in English, German, French,
// Spanish, Italian, Dutch and Portuguese.
//
//nolint:misspell // The names are not English.
var itemFolderNames = strings.Fields(`Calendar Contacts Tasks Notes Kalender Kontakte Aufgaben Notizen Calendrier Tâches Calendario Contactos
	Tareas Notas Contatti Attività Note Agenda Contactpersonen Taken Notities Calendário Contatos Tarefas Anotações`)

// isMailFolder reports whether a notice in the folder called name may stand for a message that a later request gets.
func isMailFolder(name string) bool {
	topName, _, _ := strings.Cut(name, "/")
	return !slices.Contains(itemFolderNames, topName)
}

// addPlaceholderField returns fieldNames with the header field that isPlaceholderHeader reads, unless the server is known to send no notices.
func (s *session) addPlaceholderField(fieldNames ...string) []string {
	if s.isDovecot {
		return fieldNames
	}
	return append(fieldNames, "Subject")
}

// listMessageFields returns the fields whose values come from a FETCH.
func (c *connector) listMessageFields() []string {
	return c.capabilities.Schema.ListNames(query.IDField, query.UnsearchablePartsField, fieldFolder, fieldCustodian)
}

// newRefusedDraft returns the draft of a message of which the server sends no more than partial, which may be nil.
func (c *connector) newRefusedDraft(partial *draft) *draft {
	refused := cmp.Or(partial, &draft{root: email.NewPart(email.Header{}, nil)})
	refused.unsearchableParts = append(refused.unsearchableParts, "message: refused by the server")
	refused.unsearchedFields = bodyFields
	if partial == nil || partial.isPlaceholder || partial.root.IsJournalReport() {
		refused.unsearchedFields = c.listMessageFields()
	}
	return refused
}

// fetchMessages finishes those of messages that stay in the batch.
//
// A message that FETCH leaves out is gone only if SEARCH does too: Exchange leaves out or refuses messages that exist,
// and Dovecot closes the connection at one. Such a message gets a row that says so.
func (d *download) fetchMessages(messages []*message) error {
	d.ignoresExpunges = true
	if err := d.assignFolders(messages); err != nil {
		return err
	}
	release, err := d.reserveMessages(messages)
	if err != nil {
		return err
	}
	defer release()
	err = d.fetchOnce(messages, false)
	for len(d.listUnfinished(messages)) > 0 && (err == nil || errors.Is(err, errFetchRefused)) {
		wasInterrupted := err != nil
		if err := d.markGoneMessages(messages); err != nil {
			return err
		}
		retried := d.listUnfinished(messages)
		if wasInterrupted && len(retried) > 0 {
			// The server sends the messages of a folder in the order of their UIDs, so it stopped at the lowest.
			retried = []*message{slices.MinFunc(retried, func(a, b *message) int {
				return cmp.Or(cmp.Compare(a.state, b.state), cmp.Compare(a.folderKey, b.folderKey), cmp.Compare(a.uid, b.uid))
			})}
		}
		if err := d.checkOutageHasEnded(maps.Keys(d.groupByFolder(retried, statePending, stateNeedsSections))); err != nil {
			return err
		}
		err = d.fetchOnce(retried, true)
		if err != nil && (!errors.Is(err, errFetchRefused) || len(retried) > 1) {
			continue
		}
		if err := d.markRefusedMessages(retried); err != nil {
			return err
		}
		err = d.fetchOnce(messages, false)
	}
	if errors.Is(err, errFetchRefused) {
		return nil // The message is beyond the batch.
	}
	return err
}

// markGoneMessages takes one round trip if any of messages is unfinished.
func (d *download) markGoneMessages(messages []*message) error {
	groups := d.groupByFolder(messages, statePending, stateNeedsSections)
	uidsByFolder := map[*folder][]uint32{}
	for target, group := range groups {
		uidsByFolder[target] = group.listUIDs()
	}
	existing, err := d.findExistingUIDs(uidsByFolder)
	if err != nil {
		return err
	}
	for target, group := range groups {
		for _, uid := range existing[target] {
			delete(group, uid)
		}
		for _, current := range group {
			current.state = stateGone
		}
	}
	return nil
}

// markRefusedMessages finishes those of messages that the server has twice failed to send.
func (d *download) markRefusedMessages(messages []*message) error {
	if err := d.markGoneMessages(messages); err != nil {
		return err
	}
	for target, group := range d.groupByFolder(messages, statePending, stateNeedsSections) {
		if err := d.checkFolderIsReadable(target); err != nil {
			return err
		}
		for _, refused := range group {
			if err := d.finishMessage(refused, d.newRefusedDraft(refused.draft)); err != nil {
				return err
			}
		}
	}
	return d.reconnect(d.ctx)
}
