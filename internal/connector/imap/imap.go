// Package imap reads one folder, all folders of an account, or many accounts of an IMAP server, without changing them.
//
// A "folder" is what the protocol calls a mailbox. A "mailbox" is one person's account, with all its folders.
package imap

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/connector/common/spelling"
	"github.com/fedsearch/fedsearch/internal/content/email"
	"github.com/fedsearch/fedsearch/internal/content/ocr"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/transport/connpool"
)

const (
	defaultMaxPageSize = 100
	// defaultMaxLimit is about 16 MB of typical mail, which takes a server or a link longer than a WAN round trip.
	defaultMaxLimit = 4096
	// defaultMaxCursorBytes leaves at least two bytes after the position, which hold its spacing.
	defaultMaxCursorBytes = 24
)

// The sizes leave space in the 10 connections that Dovecot allows a user from one address.
var (
	folderPoolSize = connpool.Size{Max: 4, Warm: 2, AccountMax: 6}
	// accountPoolSize and mailboxesPoolSize have a further warm connection for the largest folder.
	accountPoolSize = connpool.Size{Max: 6, Warm: 3, AccountMax: 6}
	// mailboxesPoolSize has a third of the 100 login processes that Dovecot allows by default.
	mailboxesPoolSize = connpool.Size{Max: 4, Warm: 3, AccountMax: 32}
)

// The members of a row that say where its message is.
const (
	fieldCustodian = source.CustodianField
	fieldFolder    = "folder"
)

type connector struct {
	options      options
	endpoint     endpoint
	layout       cursorLayout
	capabilities source.Capabilities
	pools        *connpool.Group[*session]
	// maxConnectionCount bounds the connections of all mailboxes together.
	maxConnectionCount int
	// scanSlotsByMailbox holds a *semaphore.Weighted of maxScanCount for each mailbox key.
	scanSlotsByMailbox sync.Map
	maxScanCount       int
	// longReplySlots has the size maxLongReplyCount.
	longReplySlots *semaphore.Weighted
	// maxTimeOrderMailboxCount bounds the mailboxes of a request in a time order.
	maxTimeOrderMailboxCount int
	// getAccessToken is nil unless the source logs in with XOAUTH2.
	getAccessToken accessTokenGetter
	mailboxes      mailboxDirectory
	environment    source.Environment
	// recognizer is nil without OCR.
	recognizer *ocr.Recognizer
	// needsUIDOnly is true once a connection has seen that the server limitsView.
	needsUIDOnly atomic.Bool
	// minRoundTrip is about the least time.Duration that a pipeline has taken.
	minRoundTrip atomic.Int64
	// listsWithLogin is true once a connection has seen that the server allowsListingWithLogin.
	listsWithLogin atomic.Bool
}

// Open returns the connector of a source of type imap.
func Open(settings *config.Source, environment source.Environment) (source.Connector, error) {
	spelling.BuildTables()
	c := &connector{longReplySlots: semaphore.NewWeighted(maxLongReplyCount)}
	c.minRoundTrip.Store(math.MaxInt64)
	var err error
	c.options, err = decodeOptions(settings)
	if err != nil {
		return nil, err
	}
	c.environment = environment
	if c.recognizer, err = ocr.Open(settings); err != nil {
		return nil, err
	}
	c.endpoint, err = c.options.parseEndpoint(settings)
	if err != nil {
		return nil, err
	}
	c.getAccessToken, err = c.options.buildAccessTokenGetter(settings)
	if err != nil {
		return nil, err
	}
	c.layout = cursorLayout{hasFolders: c.endpoint.includesSubfolders || c.options.hasMailboxes(), hasMailboxes: c.options.hasMailboxes()}
	c.layout.maxBytes = cmp.Or(settings.MaxCursorBytes, defaultMaxCursorBytes)
	if c.layout.hasMailboxes {
		c.layout.maxBytes = cmp.Or(settings.MaxCursorBytes, defaultMaxCursorBytes+mailboxKeyBytes)
	}
	if minBytes := len(c.layout.encodeUIDCursor(uidPosition{})); c.layout.maxBytes < minBytes {
		return nil, settings.Errorf("max_cursor_bytes", "expected at least %d", minBytes)
	}
	if len(c.options.ExcludeFolders) > 0 && !c.endpoint.includesSubfolders {
		return nil, settings.Errorf("exclude_folders", "expected a url that ends in /*")
	}
	c.mailboxes.listed, err = buildMailboxes(c.options.Mailboxes)
	if err != nil {
		return nil, settings.Errorf("mailboxes", "%v", err)
	}
	c.mailboxes.description = describeMailboxes(c.mailboxes.listed)
	c.capabilities = source.Capabilities{
		Schema:             c.buildSchema(),
		Sortable:           settings.Sortable,
		MaxPageSize:        cmp.Or(settings.MaxPageSize, defaultMaxPageSize),
		MaxLimit:           cmp.Or(settings.MaxPageSize, defaultMaxLimit),
		HasLocators:        true,
		HasContent:         true,
		MaxRowBytes:        settings.MaxRowBytes,
		MaxFileMemoryBytes: environment.MaxFileMemoryBytes,
		CursorType:         source.CursorKeyset,
		MaxCursorBytes:     c.layout.maxBytes,
		MaxTimeCursorBytes: len(c.layout.encodeTimeCursor(timeKey{}, 0)),
		CursorFormat:       fmt.Sprintf("imap %q %s", c.endpoint.folderName, c.options.TimeSource),
		OrdersTiesByID:     !c.layout.hasFolders,
		NullKeys:           source.NullKeysNone,
		ReversesTies:       true, ReversesCursors: !c.layout.hasFolders,
		FileLimit: &source.FileLimit{
			SettingName: "max_attachment_bytes", MaxBytes: int(c.options.MaxAttachmentBytes),
			FieldNames:     []string{email.FieldAttachmentText, query.UnsearchablePartsField},
			MaxTextBytes:   computeMaxTextBytes(settings.MaxRowBytes),
			TextFieldNames: []string{email.FieldText, email.FieldLinks, email.FieldAttachmentText, query.UnsearchablePartsField},
		},
	}
	if settings.MaxPageSize == 0 {
		c.capabilities.MaxScanLimit = defaultMaxScanLimit
	}
	c.capabilities.MaxHintBytes = c.computeMaxHintBytes()
	if c.layout.hasFolders {
		c.capabilities.CursorFormat += fmt.Sprintf(" subfolders %t mailboxes %t", c.endpoint.includesSubfolders, c.layout.hasMailboxes)
	}
	return c, c.createPools(settings, environment)
}

func (c *connector) createPools(settings *config.Source, environment source.Environment) (err error) {
	size := folderPoolSize
	if c.layout.hasFolders {
		size = accountPoolSize
	}
	size.AccountKey = c.GetAccountKey()
	if c.layout.hasMailboxes {
		// limits.max_concurrency bounds the sum of this source, and a server counts each mailbox on its own.
		sum := connpool.DivideSize(connpool.Size{Max: mailboxesPoolSize.AccountMax}, settings, environment)
		size = connpool.Size{
			Max: min(mailboxesPoolSize.Max, sum.Max), Warm: mailboxesPoolSize.Warm / max(1, environment.FleetSize),
			AccountKey: size.AccountKey + " " + settings.Name, AccountMax: sum.Max, IsStandby: sum.IsStandby, IsShared: sum.IsShared,
		}
	} else {
		size = connpool.DivideSize(size, settings, environment)
	}
	c.maxConnectionCount = max(size.Max, size.AccountMax)
	c.maxScanCount = max(1, size.Max-1)
	c.maxTimeOrderMailboxCount = c.maxConnectionCount * max(1, int(environment.Timeout/minLoginTime))
	c.pools, err = connpool.NewGroup(size, c.openSession)
	return err
}

func (c *connector) buildSchema() query.Schema {
	var headerPushdown, textPushdown query.Pushdown
	if c.options.ServerSearch != searchNone {
		headerPushdown = query.PushdownInexact
	}
	if c.options.ServerSearch == searchText {
		textPushdown = query.PushdownInexact
	}
	const addressTraits = query.TraitWordSearch | query.TraitLenientFilter
	schema := query.Schema{
		{Name: query.IDField, Type: query.Keyword, Pushdown: query.PushdownInexact, Traits: query.TraitRowID},
		{Name: query.UnsearchablePartsField, Type: query.Keyword},
		{Name: source.TimeField, Type: query.Time, Pushdown: headerPushdown, Traits: query.TraitLenientFilter},
		{Name: email.FieldMessageID, Type: query.Keyword, Pushdown: headerPushdown},
		{Name: email.FieldThread, Type: query.Keyword, Pushdown: headerPushdown},
		{Name: email.FieldOtherParties, Type: query.Keyword, Pushdown: headerPushdown, Traits: query.TraitParticipant | addressTraits},
		{Name: email.FieldOtherParties + email.NameSuffix, Type: query.Text, Pushdown: headerPushdown, Traits: query.TraitParticipant | query.TraitLenientFilter},
	}
	for _, name := range []string{email.FieldAttachments, email.FieldAttachmentText, email.FieldLinks, email.FieldSubject, email.FieldText} {
		schema = append(schema, query.Field{Name: name, Type: query.Text, Pushdown: textPushdown, Traits: query.TraitLenientFilter})
	}
	for _, field := range email.AddressFields {
		schema = append(schema,
			query.Field{Name: field.Member, Type: query.Keyword, Pushdown: headerPushdown, Traits: addressTraits},
			query.Field{Name: field.Member + email.NameSuffix, Type: query.Text, Pushdown: headerPushdown, Traits: query.TraitLenientFilter})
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

func (c *connector) KeepWarm(ctx context.Context) { c.pools.KeepWarm(ctx, c.listLogins) }

func (c *connector) Close() error {
	c.pools.Close()
	return nil
}
