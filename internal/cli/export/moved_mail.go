package export

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/client"
	"github.com/fedsearch/fedsearch/internal/ledger"
)

// An interleave delivers a mail again, under a new id and without a mark, if it is moved into an unread folder. No token can tell that
// from a copy. An export can, by asking whether the id under which it has written the same mail still exists.

// maxComparedCopyCount bounds the earlier ids of one mail that are looked up, since their number could grow with the mailbox.
const maxComparedCopyCount = 16

// mailIndex holds the ids of the mail of one mailbox. An interleave finishes a mailbox before it starts the next of that source.
type mailIndex struct {
	mailboxHash      uint32
	idsByFingerprint map[uint64][]string
}

// recordMail adds a row to the index of its source, and returns the earlier ids of the same mail.
func (e *exporter) recordMail(sourceName, id string, identity ledger.Identity) (earlierIDs []string) {
	if !identity.IsMail() || e.state.Pass != nil || e.state.Order != api.OrderInterleave {
		return nil
	}
	mailboxHash, fingerprint := identity.GetMailKey()
	index := e.mailIndexBySource[sourceName]
	if index.idsByFingerprint == nil || index.mailboxHash != mailboxHash {
		index = mailIndex{mailboxHash, map[uint64][]string{}}
		e.mailIndexBySource[sourceName] = index
	}
	earlierIDs = index.idsByFingerprint[fingerprint]
	if slices.Contains(earlierIDs, id) {
		return nil
	}
	kept := earlierIDs[max(0, len(earlierIDs)+1-maxComparedCopyCount):]
	index.idsByFingerprint[fingerprint] = slices.Concat(kept, []string{strings.Clone(id)})
	return earlierIDs
}

// recordCopies adds rows to the index, and returns the earlier ids of each unmarked one that has any.
func (e *exporter) recordCopies(rows []api.Row) (earlierIDsByRow map[*api.Row][]string) {
	earlierIDsByRow = map[*api.Row][]string{}
	for index := range rows {
		row := &rows[index]
		if !bytes.Contains(row.Fields, []byte(api.UIDValidityField)) {
			continue
		}
		if earlierIDs := e.recordMail(row.Source, row.ID, e.ledger.IdentifyRow(row)); len(earlierIDs) > 0 && !row.MayRepeat {
			earlierIDsByRow[row] = earlierIDs
		}
	}
	return earlierIDsByRow
}

func isOverloaded(err error) bool { return hasProblemCode(err, api.CodeOverloaded) }

// markMovedMail sets MayRepeat in each row of earlierIDsByRow that has an earlier id which is not known to exist, and clears it in the others.
// It reports whether the node has refused a lookup as overloaded.
func markMovedMail(ctx context.Context, server *client.Client, earlierIDsByRow map[*api.Row][]string) (isRefused bool) {
	isFoundBySource := map[string]map[string]bool{}
	for row, earlierIDs := range earlierIDsByRow {
		if isFoundBySource[row.Source] == nil {
			isFoundBySource[row.Source] = map[string]bool{}
		}
		for _, id := range earlierIDs {
			isFoundBySource[row.Source][id] = false
		}
	}
	for sourceName, isFound := range isFoundBySource {
		// The export's own stream reports any other failure that lasts.
		isRefused = isOverloaded(findExistingIDs(ctx, server, sourceName, isFound)) || isRefused
	}
	for row, earlierIDs := range earlierIDsByRow {
		row.MayRepeat = slices.ContainsFunc(earlierIDs, func(id string) bool { return !isFoundBySource[row.Source][id] })
	}
	return isRefused
}

// findExistingIDs sets isFound for those of its ids that the source has.
func findExistingIDs(ctx context.Context, server *client.Client, sourceName string, isFound map[string]bool) error {
	for _, group := range groupIDs(slices.Sorted(maps.Keys(isFound))) {
		request := api.SearchRequest{Query: formatIDQuery(group), Sources: []string{sourceName}, PageSize: new(len(group) + 1)}
		for row, err := range server.IterateRows(ctx, request) {
			if err != nil {
				return err
			}
			isFound[row.ID] = true
		}
	}
	return nil
}
