package imap

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/fedsearch/fedsearch/internal/base/suggest"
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
	var (
		findings []source.Finding
		listed   []listEntry
		mutex    sync.Mutex
	)
	diagnose := func(o *operation) ([]source.Finding, error) {
		entries, err := o.listEntries("*")
		if err != nil {
			return nil, err
		}
		mutex.Lock()
		listed = append(listed, entries...)
		mutex.Unlock()
		return o.diagnoseMailbox(entries, siblings)
	}
	// A wrong password of a master user would otherwise be tried on every mailbox.
	for batch := range slices.Chunk(mailboxes, mailboxBatchSize) {
		failureCount := 0
		for _, current := range runInMailboxes(ctx, r, batch, diagnose) {
			findings = append(findings, current.result...)
			if current.err != nil {
				findings, failureCount = append(findings, newFault(current.err)), failureCount+1
			}
		}
		findings = slices.Compact(findings)
		if failureCount == len(batch) {
			break
		}
		if len(findings) >= maxListedCount {
			findings = findings[:maxListedCount]
			// A later mailbox may still have an excluded folder.
			if len(c.diagnoseExclusions(listed)) == 0 {
				break
			}
		}
	}
	return append(c.diagnoseExclusions(listed), findings...)
}

// diagnoseExclusions reports each of exclude_folders that matches none of entries, the folders of all mailboxes.
func (c *connector) diagnoseExclusions(entries []listEntry) (findings []source.Finding) {
	if len(entries) == 0 {
		return nil
	}
	for _, excluded := range c.listUnmatchedExclusions(entries) {
		message := fmt.Sprintf("exclude_folders has %q, which matches no folder and so excludes nothing", excluded)
		if nearest, isNear := findNearestFolder(excluded, entries); isNear {
			message += fmt.Sprintf("; did you mean %q?", nearest)
		}
		findings = append(findings, source.Finding{Message: message})
	}
	return findings
}

// findNearestFolder compares name with the paths of entries, and then with their last parts, as "Trash" is of "INBOX.Trash".
func findNearestFolder(name string, entries []listEntry) (path string, isNear bool) {
	pathBySpelling := map[string]string{}
	for _, entry := range entries {
		if index := strings.LastIndex(entry.name, entry.delimiter); entry.delimiter != "" && index >= 0 {
			pathBySpelling[entry.name[index+len(entry.delimiter):]] = entry.name
		}
	}
	for _, entry := range entries {
		pathBySpelling[entry.name] = entry.name
	}
	nearest, isNear := suggest.FindNearest(name, slices.Sorted(maps.Keys(pathBySpelling)))
	return pathBySpelling[nearest], isNear
}

// diagnoseAccess reports the refusedFolders of the mailbox called owner.
func (o *operation) diagnoseAccess(owner string) (findings []source.Finding) {
	for _, refused := range o.refusedFolders {
		cause, remedy := "the server refused this folder", "grant access to it, or add it to exclude_folders"
		switch refused.withholdingCause {
		case causeHidden:
			cause, remedy = "Gmail hides this folder", `turn on "Show in IMAP" in the settings of its labels, or add it to exclude_folders`
		case causeSimilarName:
			cause, remedy = "exclude_folders nearly names this folder", "correct or remove that name"
		}
		findings = append(findings, source.Finding{IsFault: true, Message: fmt.Sprintf("folder %q: %s of %s, so searches list it as unsearchable; %s",
			refused.name, cause, owner, remedy)})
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

func (o *operation) diagnoseMailbox(entries []listEntry, siblings []*connector) (findings []source.Finding, err error) {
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
	findings = o.diagnoseAccess(owner)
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
