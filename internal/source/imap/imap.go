// Package imap reads one mailbox of an IMAP server by UID, without changing it.
package imap

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/url"
	"os"
	"strings"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/source/connpool"
	"github.com/fedsearch/fedsearch/internal/source/httpsource"
)

const (
	defaultMaxPageSize    = 100
	defaultMaxCursorBytes = 24
	defaultSearchWindow   = 4096
)

// defaultPoolSize lets three nodes behind one address share the 10 connections that Dovecot allows a user.
var defaultPoolSize = connpool.Size{Max: 3, Warm: 2}

// The values of server_search. Each includes the one before it.
const (
	searchNone    = "none"
	searchHeaders = "headers"
	// searchText saves the download of every message in a search for a word. It is not the default because a server
	// matches the HTML source and its own decoding of a charset, and so loses matches. Turn it on for plain-text
	// mail on a server without stemming. See journal/connector-pushdown.md.
	searchText = "text"
)

// The values of time_source.
const (
	timeFromDate    = "date"
	timeFromArrival = "arrival"
)

// The members of a row.
const (
	fieldAttachments = "attachments"
	fieldCc          = "cc"
	fieldFrom        = "from"
	fieldMessageID   = "message_id"
	fieldSubject     = "subject"
	fieldText        = "text"
	fieldTime        = "time"
	fieldTo          = "to"
)

var schema = query.Schema{
	{Name: fieldAttachments, Type: query.Text},
	{Name: fieldCc, Type: query.Keyword},
	{Name: fieldFrom, Type: query.Keyword},
	{Name: fieldMessageID, Type: query.Keyword},
	{Name: fieldSubject, Type: query.Text},
	{Name: fieldText, Type: query.Text},
	{Name: fieldTime, Type: query.Time},
	{Name: fieldTo, Type: query.Keyword},
}

type options struct {
	URL          string                `yaml:"url"`
	Username     string                `yaml:"username"`
	Password     string                `yaml:"password"`
	PasswordFile string                `yaml:"password_file"`
	TLS          httpsource.TLSOptions `yaml:"tls"`
	ServerSearch string                `yaml:"server_search"`
	TimeSource   string                `yaml:"time_source"`
	// SearchWindow bounds the range of UIDs of one SEARCH, and so the time that the server spends on a page.
	SearchWindow int `yaml:"search_window"`
}

// endpoint is the parsed url.
type endpoint struct {
	address, mailbox string
	// tlsConfig is nil for a connection without TLS.
	tlsConfig    *tls.Config
	usesStartTLS bool
}

type connector struct {
	options      options
	endpoint     endpoint
	capabilities source.Capabilities
	pool         *connpool.Pool[*session]
}

// Open returns the connector of a source of type imap.
func Open(settings *config.Source, environment source.Environment) (source.Connector, error) {
	c := &connector{options: options{ServerSearch: searchHeaders, TimeSource: timeFromDate, SearchWindow: defaultSearchWindow}}
	err := cmp.Or(settings.DecodeOptions(&c.options), c.options.readPasswordFile(settings), c.options.validate(settings))
	if err != nil {
		return nil, err
	}
	if c.endpoint, err = c.options.parseEndpoint(settings); err != nil {
		return nil, err
	}
	c.capabilities = source.Capabilities{
		Sortable:           settings.Sortable,
		MaxPageSize:        cmp.Or(settings.MaxPageSize, defaultMaxPageSize),
		MaxRowBytes:        settings.MaxRowBytes,
		CursorType:         source.CursorKeyset,
		MaxCursorBytes:     cmp.Or(settings.MaxCursorBytes, defaultMaxCursorBytes),
		MaxTimeCursorBytes: timeCursorBytes,
		CursorFormat:       fmt.Sprintf("imap %q %s", c.endpoint.mailbox, c.options.TimeSource),
	}
	for _, field := range schema {
		if c.options.ServerSearch == searchText || (c.options.ServerSearch == searchHeaders && field.Type != query.Text) {
			field.Pushdown = query.PushdownInexact
		}
		c.capabilities.Schema = append(c.capabilities.Schema, field)
	}
	c.pool, err = connpool.New(connpool.DivideSize(defaultPoolSize, settings, environment), c.openSession)
	return c, err
}

func (o *options) readPasswordFile(settings *config.Source) error {
	if o.PasswordFile == "" {
		return nil
	}
	if o.Password != "" {
		return settings.Errorf("password_file", "set only one of password and password_file")
	}
	content, err := os.ReadFile(settings.ResolvePath(o.PasswordFile))
	if err != nil {
		return settings.Errorf("password_file", "%v", err)
	}
	o.Password = strings.Trim(string(content), "\ufeff\r\n")
	return nil
}

func (o *options) validate(settings *config.Source) error {
	o.ServerSearch, o.TimeSource = strings.ToLower(o.ServerSearch), strings.ToLower(o.TimeSource)
	switch {
	case o.Username == "":
		return settings.Errorf("username", "a value is required")
	case o.Password == "":
		return settings.Errorf("password", "a value is required, or password_file")
	case o.ServerSearch != searchNone && o.ServerSearch != searchHeaders && o.ServerSearch != searchText:
		return settings.Errorf("server_search", "expected %s, %s or %s", searchNone, searchHeaders, searchText)
	case o.TimeSource != timeFromDate && o.TimeSource != timeFromArrival:
		return settings.Errorf("time_source", "expected %s or %s", timeFromDate, timeFromArrival)
	case o.SearchWindow < 1 || o.SearchWindow > maxSearchWindow:
		return settings.Errorf("search_window", "expected 1 to %d", maxSearchWindow)
	case settings.MaxCursorBytes != 0 && settings.MaxCursorBytes < minCursorBytes:
		return settings.Errorf("max_cursor_bytes", "expected at least %d", minCursorBytes)
	case len(settings.Fields) > 0:
		return settings.Errorf("fields", "the fields of a source of type imap are fixed")
	default:
		return nil
	}
}

func (o *options) parseEndpoint(settings *config.Source) (endpoint, error) {
	portByScheme := map[string]string{"imap": "143", "imaps": "993"}
	address, err := url.Parse(o.URL)
	if err != nil || portByScheme[address.Scheme] == "" || address.Hostname() == "" {
		return endpoint{}, settings.Errorf("url", "expected imaps://host/mailbox or imap://host/mailbox")
	}
	if address.User != nil || address.RawQuery != "" || address.Fragment != "" {
		return endpoint{}, settings.Errorf("url", "expected no user name, query or fragment; write ? as %%3F and # as %%23")
	}
	parsed := endpoint{
		address:      net.JoinHostPort(address.Hostname(), cmp.Or(address.Port(), portByScheme[address.Scheme])),
		mailbox:      cmp.Or(strings.Trim(address.Path, "/"), "INBOX"),
		usesStartTLS: address.Scheme == "imap",
	}
	if parsed.usesStartTLS && config.IsLoopbackHost(address.Hostname()) && o.TLS == (httpsource.TLSOptions{}) {
		return parsed, nil
	}
	if parsed.tlsConfig, err = (&httpsource.Options{TLS: o.TLS}).BuildTLSConfig(settings); err != nil {
		return endpoint{}, settings.Errorf("", "%v", err)
	}
	parsed.tlsConfig.ServerName = cmp.Or(parsed.tlsConfig.ServerName, address.Hostname())
	return parsed, nil
}

func (c *connector) Capabilities() source.Capabilities { return c.capabilities }

func (c *connector) KeepWarm(ctx context.Context) { c.pool.KeepWarm(ctx) }

func (c *connector) Close() error {
	c.pool.Close()
	return nil
}

func (c *connector) FetchPage(ctx context.Context, request source.PageRequest, yield func(*source.Row) error) (source.Cursor, error) {
	after, err := decodeCursor(request)
	if err != nil {
		return source.Cursor{}, err
	}
	return connpool.FetchPage(ctx, c.pool, yield, func(ctx context.Context, s *session, emit func(*source.Row)) (source.Cursor, error) {
		defer s.closeOnCancel(ctx)()
		if request.Order == source.OrderSource {
			return s.fetchPageByUID(request, after, emit)
		}
		return s.fetchPageByTime(request, after, emit)
	})
}

func (c *connector) CountRows(ctx context.Context, filter query.Filter) (api.HitCount, error) {
	return connpool.Use(ctx, c.pool, func(ctx context.Context, s *session) (api.HitCount, error) {
		defer s.closeOnCancel(ctx)()
		return s.countMessages(filter)
	})
}
