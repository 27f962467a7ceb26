package imap

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// maxListedCount bounds the names in one finding, and the findings of one source.
const maxListedCount = 20

func (c *connector) Diagnose(ctx context.Context, others []source.Connector) []source.Finding {
	r := c.newRequest(source.PageRequest{})
	mailboxes, err := r.listMailboxes(ctx, query.Filter{})
	if err != nil {
		return []source.Finding{newFault(err)}
	}
	siblings := []*connector{c}
	for _, other := range others {
		if sibling, isIMAP := source.As[*connector](other); isIMAP && sibling.endpoint.address == c.endpoint.address {
			siblings = append(siblings, sibling)
		}
	}
	var findings []source.Finding
	// A wrong password of a master user would otherwise be tried on every mailbox.
	for batch := range slices.Chunk(mailboxes, mailboxBatchSize) {
		failureCount := 0
		for _, current := range runInMailboxes(ctx, r, batch, func(o *operation) ([]source.Finding, error) { return o.diagnoseMailbox(siblings) }) {
			findings = append(findings, current.result...)
			if current.err != nil {
				findings, failureCount = append(findings, newFault(current.err)), failureCount+1
			}
		}
		findings = slices.Compact(findings)
		if failureCount == len(batch) || len(findings) >= maxListedCount {
			break
		}
	}
	return findings
}

func newFault(err error) source.Finding {
	finding := source.Finding{IsFault: true, Message: err.Error()}
	if failure, ok := errors.AsType[*source.Error](err); ok {
		finding.Message = failure.Detail
	}
	if failure, ok := errors.AsType[folderError](err); ok {
		finding.Message = fmt.Sprintf("folder %q: %s", failure.folderName, finding.Message)
	}
	return finding
}

// coversMailbox reports whether the source reads the account with this login. Discovery is taken to find every one.
func (c *connector) coversMailbox(loginName string) bool {
	if !c.layout.hasMailboxes {
		return strings.EqualFold(c.options.Username, loginName)
	}
	key := computeMailboxKey(loginName)
	return c.options.MailboxesPrefix != "" || slices.ContainsFunc(c.mailboxes.listed, func(listed mailbox) bool { return listed.key == key })
}

func (o *operation) diagnoseMailbox(siblings []*connector) (findings []source.Finding, err error) {
	entries, err := o.listEntries("*")
	if err != nil {
		return nil, err
	}
	entries = slices.DeleteFunc(entries, func(entry listEntry) bool { return !entry.isSelectable })
	loginName, owner := o.options.Username, "the account"
	if o.mailbox.name != "" {
		loginName, owner = o.mailbox.name, fmt.Sprintf("the mailbox %q", o.mailbox.name)
	}
	covered, err := o.listFolders()
	switch {
	case o.client != nil && o.endpoint.folderName != "" && (err != nil || len(covered) == 0) && !slices.ContainsFunc(entries, o.coversFolder):
		var names []string
		for _, entry := range entries {
			names = append(names, fmt.Sprintf("%q", entry.name))
		}
		return []source.Finding{{IsFault: !o.layout.hasMailboxes, Message: fmt.Sprintf("%s has no folder %q; change url to one of %s, or end it in /*",
			owner, o.endpoint.folderName, formatNames(names))}}, nil
	case err != nil:
		return nil, err
	}
	uncovered := slices.DeleteFunc(entries, func(entry listEntry) bool {
		return slices.ContainsFunc(siblings, func(sibling *connector) bool { return sibling.coversMailbox(loginName) && sibling.coversFolder(entry) })
	})
	if descriptions, err := o.describeFolders(uncovered); err != nil {
		return nil, err
	} else if len(descriptions) > 0 {
		findings = append(findings, source.Finding{Message: fmt.Sprintf("no source covers these folders of %s: %s; a url that ends in /* covers all",
			owner, formatNames(descriptions))})
	}
	if o.capabilities.Sortable && !o.trustsDates() {
		findings = append(findings, source.Finding{Message: "the server is not Dovecot, so each page in a time order downloads every Date header; " +
			"for large folders set time_source to arrival, or trust_server_dates"})
	}
	return findings, nil
}

// describeFolders returns the name and the size of each of entries.
func (s *session) describeFolders(entries []listEntry) (descriptions []string, err error) {
	states := s.newStateQuery(listEntryFolders(entries))
	if err := s.execute(states.commands...); err != nil {
		return nil, err
	}
	stateByName := states.parseStates()
	slices.SortStableFunc(entries, func(a, b listEntry) int {
		return int(stateByName[b.encodedName].messageCount) - int(stateByName[a.encodedName].messageCount)
	})
	for _, entry := range entries {
		if state, isReadable := stateByName[entry.encodedName]; isReadable {
			descriptions = append(descriptions, fmt.Sprintf("%q (%d messages)", entry.name, state.messageCount))
		} else {
			descriptions = append(descriptions, fmt.Sprintf("%q (no access)", entry.name))
		}
	}
	return descriptions, nil
}

func formatNames(names []string) string {
	if len(names) > maxListedCount {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:maxListedCount], ", "), len(names)-maxListedCount)
	}
	return strings.Join(names, ", ")
}
