package imap

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/fedsearch/fedsearch/internal/content/ocr"
	"github.com/fedsearch/fedsearch/internal/source"
)

// maxScopeNameCount bounds the mailboxes that a scope names, since a gateway sends the scope with each reply of an export.
const maxScopeNameCount = 50

func (c *connector) DescribeScope() string {
	folders, owner := "the folder "+c.endpoint.folderName, "the account "+c.options.Username
	switch {
	case c.endpoint.folderName == "":
		folders = "all folders"
	case c.endpoint.includesSubfolders:
		folders += " and its subfolders"
	}
	if len(c.options.ExcludeFolders) > 0 {
		folders += ", except " + strings.Join(slices.Sorted(slices.Values(c.options.ExcludeFolders)), ", ") + ","
	}
	var owners []string
	if len(c.mailboxes.listed) > 0 {
		owners = append(owners, c.mailboxes.description)
	}
	if c.options.MailboxesPrefix != "" {
		owners = append(owners, "the mailboxes under "+c.options.MailboxesPrefix)
	}
	return fmt.Sprintf("%s of %s on %s", folders, cmp.Or(strings.Join(owners, " and "), owner), c.endpoint.host) +
		c.recognizer.FormatScope()
}

// describeMailboxes puts the names in angle brackets, which no name contains. A client that compares scopes removes them.
func describeMailboxes(mailboxes []mailbox) string {
	names := slices.Sorted(slices.Values(newValueSet(mailboxes).Names))
	list := strings.Join(names[:min(len(names), maxScopeNameCount)], ", ")
	if len(names) > maxScopeNameCount {
		list += fmt.Sprintf(" and %d more", len(names)-maxScopeNameCount)
	}
	return fmt.Sprintf("%d listed mailboxes <%s> (list %08x)", len(names), list, hashMailboxes(mailboxes))
}

func newValueSet(mailboxes []mailbox) source.ValueSet {
	values := source.ValueSet{IsClosed: true, AreMailboxes: true}
	for _, listed := range mailboxes {
		values.Names = append(values.Names, listed.name)
		values.Aliases = append(values.Aliases, listed.getCustodian().Values[1:]...)
	}
	return values
}

func (c *connector) ListValues(ctx context.Context, field string, maxAge time.Duration) source.ValueSet {
	if field != fieldCustodian || !c.layout.hasMailboxes {
		return source.ValueSet{}
	}
	return c.mailboxes.values.Load(ctx, field, maxAge, func(ctx context.Context) (_ source.ValueSet, err error) {
		mailboxes := c.mailboxes.listed
		if c.options.MailboxesPrefix != "" {
			mailboxes, err = c.newRequest(source.PageRequest{}).discoverMailboxes(ctx)
		}
		return newValueSet(mailboxes), err
	})
}

func (c *connector) GetRecognizer() *ocr.Recognizer { return c.recognizer }
