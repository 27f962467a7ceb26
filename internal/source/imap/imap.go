// Package imap reads one folder, all folders of an account, or many accounts of an IMAP server, without changing them.
//
// A "folder" is what the protocol calls a mailbox. A "mailbox" is one person's account, with all its folders.
package imap

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/source/connpool"
	"github.com/fedsearch/fedsearch/internal/source/email"
)

const (
	defaultMaxPageSize = 100
	// defaultMaxCursorBytes leaves at least two bytes after the position, which list one run of upcoming UIDs.
	defaultMaxCursorBytes = 24
)

var (
	// accountPoolSize leaves space in the 10 connections that Dovecot allows a user from one address.
	accountPoolSize = connpool.Size{Max: 3, Warm: 2, AccountMax: 6}
	// mailboxesPoolSize keeps no connection warm, since a connection serves one mailbox.
	mailboxesPoolSize = connpool.Size{Max: 8, AccountMax: 8}
)

// The members of a row that say where its message is.
const (
	fieldCustodian = "custodian"
	fieldFolder    = "folder"
)

type connector struct {
	options      options
	endpoint     endpoint
	layout       cursorLayout
	capabilities source.Capabilities
	timeout      time.Duration
	poolSize     connpool.Size
	pool         *connpool.Pool[*session]
	// getAccessToken is nil unless the source logs in with XOAUTH2.
	getAccessToken accessTokenGetter
	mailboxes      mailboxDirectory
	// refusalByLogin holds a *loginRefusal for each name whose last login was refused.
	refusalByLogin sync.Map
	workDivisors   workDivisors
	// maxFileMemoryBytes is what the received attachments leave of source.Environment.MaxFileMemoryBytes.
	maxFileMemoryBytes int
}

// Open returns the connector of a source of type imap.
func Open(settings *config.Source, environment source.Environment) (source.Connector, error) {
	c := &connector{timeout: environment.Timeout, workDivisors: newWorkDivisors()}
	var err error
	if c.options, err = decodeOptions(settings); err != nil {
		return nil, err
	}
	c.divideFileMemory(environment)
	if c.endpoint, err = c.options.parseEndpoint(settings); err != nil {
		return nil, err
	}
	if c.getAccessToken, err = c.options.buildAccessTokenGetter(settings); err != nil {
		return nil, err
	}
	c.layout = cursorLayout{hasFolders: c.endpoint.includesSubfolders || c.options.hasMailboxes(), hasMailboxes: c.options.hasMailboxes()}
	c.poolSize, c.layout.maxBytes = accountPoolSize, cmp.Or(settings.MaxCursorBytes, defaultMaxCursorBytes)
	if c.layout.hasMailboxes {
		c.poolSize, c.layout.maxBytes = mailboxesPoolSize, cmp.Or(settings.MaxCursorBytes, defaultMaxCursorBytes+mailboxKeyBytes)
	}
	if minBytes := len(c.layout.encodeUIDCursor(uidPosition{})); c.layout.maxBytes < minBytes {
		return nil, settings.Errorf("max_cursor_bytes", "expected at least %d", minBytes)
	}
	if len(c.options.ExcludeFolders) > 0 && !c.endpoint.includesSubfolders {
		return nil, settings.Errorf("exclude_folders", "expected a url that ends in /*")
	}
	if c.mailboxes.listed, err = buildMailboxes(c.options.Mailboxes); err != nil {
		return nil, settings.Errorf("mailboxes", "%v", err)
	}
	c.capabilities = source.Capabilities{
		Schema:             c.buildSchema(),
		Sortable:           settings.Sortable,
		MaxPageSize:        cmp.Or(settings.MaxPageSize, defaultMaxPageSize),
		MaxRowBytes:        settings.MaxRowBytes,
		CursorType:         source.CursorKeyset,
		MaxCursorBytes:     c.layout.maxBytes,
		MaxTimeCursorBytes: len(c.layout.encodeTimeCursor(timeKey{})),
		CursorFormat:       fmt.Sprintf("imap %q %s", c.endpoint.folderName, c.options.TimeSource),
		OrdersTiesByID:     !c.layout.hasFolders,
		ReversesTies:       true, ReversesCursors: !c.layout.hasFolders,
	}
	if c.layout.hasFolders {
		c.capabilities.CursorFormat += fmt.Sprintf(" subfolders %t mailboxes %t", c.endpoint.includesSubfolders, c.layout.hasMailboxes)
	}
	c.poolSize.AccountKey = c.GetAccountKey()
	c.poolSize = connpool.DivideSize(c.poolSize, settings, environment)
	c.pool, err = connpool.New(c.poolSize, c.openSession)
	return c, err
}

func (c *connector) buildSchema() query.Schema {
	var headerPushdown, textPushdown query.Pushdown
	if c.options.ServerSearch != searchNone {
		headerPushdown = query.PushdownInexact
	}
	if c.options.ServerSearch == searchText {
		textPushdown = query.PushdownInexact
	}
	schema := query.Schema{
		{Name: query.IDField, Type: query.Keyword, Pushdown: query.PushdownInexact, Traits: query.TraitRowID},
		{Name: query.UnsearchablePartsField, Type: query.Keyword},
		{Name: source.TimeField, Type: query.Time, Pushdown: headerPushdown},
		{Name: email.FieldMessageID, Type: query.Keyword, Pushdown: headerPushdown},
	}
	for _, name := range []string{email.FieldAttachments, email.FieldAttachmentText, email.FieldLinks, email.FieldSubject, email.FieldText} {
		schema = append(schema, query.Field{Name: name, Type: query.Text, Pushdown: textPushdown})
	}
	for _, field := range email.AddressFields {
		schema = append(schema,
			query.Field{Name: field.Member, Type: query.Keyword, Pushdown: headerPushdown, Traits: query.TraitWordSearch},
			query.Field{Name: field.Member + email.NameSuffix, Type: query.Text, Pushdown: headerPushdown})
	}
	if c.layout.hasFolders {
		schema = append(schema, query.Field{Name: fieldFolder, Type: query.Keyword, Pushdown: query.PushdownExact})
	}
	if c.layout.hasMailboxes {
		schema = append(schema, query.Field{Name: fieldCustodian, Type: query.Keyword, Pushdown: query.PushdownExact})
	}
	slices.SortFunc(schema, func(a, b query.Field) int { return strings.Compare(a.Name, b.Name) })
	return schema
}

func (c *connector) Capabilities() source.Capabilities { return c.capabilities }

func (c *connector) GetAccountKey() string {
	return "imap " + c.endpoint.address + " " + strings.ToLower(c.options.Username)
}

func (c *connector) KeepWarm(ctx context.Context) { c.pool.KeepWarm(ctx) }

func (c *connector) Close() error {
	c.pool.Close()
	return nil
}

func (c *connector) DescribeScope() string {
	folders, owner := "the folder "+c.endpoint.folderName, "the account "+c.options.Username
	switch {
	case c.endpoint.folderName == "":
		folders = "all folders"
	case c.endpoint.includesSubfolders:
		folders += " and its subfolders"
	}
	if len(c.options.ExcludeFolders) > 0 {
		folders += ", except " + strings.Join(c.options.ExcludeFolders, ", ") + ","
	}
	var owners []string
	if len(c.mailboxes.listed) > 0 {
		owners = append(owners, fmt.Sprintf("%d listed mailboxes", len(c.mailboxes.listed)))
	}
	if c.options.MailboxesPrefix != "" {
		owners = append(owners, "the mailboxes under "+c.options.MailboxesPrefix)
	}
	return fmt.Sprintf("%s of %s on %s", folders, cmp.Or(strings.Join(owners, " and "), owner), c.endpoint.host)
}

// page is the reply to a request.
type page struct {
	messages []*message
	next     source.Cursor
}

func (c *connector) FetchPage(ctx context.Context, pageRequest source.PageRequest, yield func(*source.Row) error) (source.Cursor, error) {
	r := c.newRequest(pageRequest)
	defer r.memory.detach()
	fetch := r.fetchPageByTime
	if pageRequest.Order == source.OrderSource {
		fetch = r.fetchPageByUID
	}
	fetched, err := fetch(ctx)
	if err != nil {
		return source.Cursor{}, err
	}
	for _, message := range fetched.messages {
		if err := yield(&message.row); err != nil {
			return source.Cursor{}, err
		}
	}
	return fetched.next, nil
}
