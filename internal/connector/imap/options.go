package imap

import (
	"cmp"
	"crypto/tls"
	"net"
	"net/url"
	"os"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/connector/imap/wire"
	"github.com/fedsearch/fedsearch/internal/transport/network"
)

const (
	defaultSearchWindow = 4096
	maxSearchWindow     = 1 << 20
	// defaultMaxAttachmentBytes holds, in base64, the 25 MB that common mail services allow.
	defaultMaxAttachmentBytes = 34 << 20
)

// The values of server_search. Each includes the one before it.
const (
	searchNone    = "none"
	searchHeaders = "headers"
	// searchText also filters by the subject before a download. The server is asked for words only with request.acceptsOmissions,
	// since it matches the HTML source and its own decoding of a charset.
	searchText = "text"
)

// The values of time_source.
const (
	timeFromDate    = "date"
	timeFromArrival = "arrival"
)

type options struct {
	URL          string             `yaml:"url"`
	Username     string             `yaml:"username"`
	Password     string             `yaml:"password"`
	PasswordFile string             `yaml:"password_file"`
	OAuth2       *oauth2Options     `yaml:"oauth2"`
	TLS          network.TLSOptions `yaml:"tls"`
	Proxy        network.Proxy      `yaml:"proxy"`

	Mailboxes       []string `yaml:"mailboxes"`
	MailboxesFile   string   `yaml:"mailboxes_file"`
	MailboxesPrefix string   `yaml:"mailboxes_prefix"`
	ExcludeFolders  []string `yaml:"exclude_folders"`

	ServerSearch string `yaml:"server_search"`
	TimeSource   string `yaml:"time_source"`
	// TrustServerDates saves the download of every Date header on a server other than Dovecot. It requires that the server's
	// SEARCH finds substrings of that header, or none at all.
	TrustServerDates bool `yaml:"trust_server_dates"`
	// SearchWindow bounds the messages of one SEARCH command, and so the time for which the server is silent.
	SearchWindow       int             `yaml:"search_window"`
	MaxAttachmentBytes config.ByteSize `yaml:"max_attachment_bytes"`
	// MaxDailyDownloadBytes applies to each account. It is nil for the default of the server, and 0 for no limit.
	MaxDailyDownloadBytes *config.ByteSize `yaml:"max_daily_download_bytes"`
}

func decodeOptions(settings *config.Source) (options, error) {
	o := options{
		ServerSearch: searchHeaders, TimeSource: timeFromDate, SearchWindow: defaultSearchWindow, MaxAttachmentBytes: defaultMaxAttachmentBytes,
	}
	if err := settings.DecodeOptions(&o); err != nil {
		return o, err
	}
	o.ServerSearch, o.TimeSource = strings.ToLower(o.ServerSearch), strings.ToLower(o.TimeSource)
	err := cmp.Or(o.validate(settings), o.readCredentials(settings), o.readMailboxes(settings))
	return o, err
}

func (o *options) validate(settings *config.Source) error {
	switch {
	case o.ServerSearch != searchNone && o.ServerSearch != searchHeaders && o.ServerSearch != searchText:
		return settings.Errorf("server_search", "expected %s, %s or %s", searchNone, searchHeaders, searchText)
	case o.TimeSource != timeFromDate && o.TimeSource != timeFromArrival:
		return settings.Errorf("time_source", "expected %s or %s", timeFromDate, timeFromArrival)
	case o.SearchWindow < 1 || o.SearchWindow > maxSearchWindow:
		return settings.Errorf("search_window", "expected 1 to %d", maxSearchWindow)
	case o.MaxAttachmentBytes < 0 || o.MaxAttachmentBytes > wire.MaxLiteralBytes:
		return settings.Errorf("max_attachment_bytes", "expected at most %d", wire.MaxLiteralBytes)
	case o.MaxDailyDownloadBytes != nil && *o.MaxDailyDownloadBytes < 0:
		return settings.Errorf("max_daily_download_bytes", "expected a size, or 0 for no limit")
	case len(settings.Fields) > 0:
		return settings.Errorf("fields", "the fields of a source of type imap are fixed")
	default:
		return nil
	}
}

func (o *options) readCredentials(settings *config.Source) error {
	hasPassword := o.Password != "" || o.PasswordFile != ""
	switch {
	case o.Username == "" && (o.OAuth2 == nil || (len(o.Mailboxes) == 0 && o.MailboxesFile == "")):
		return settings.Errorf("username", "a value is required")
	case o.OAuth2 != nil && hasPassword:
		return settings.Errorf("oauth2", "set only one of password and oauth2")
	case o.OAuth2 != nil:
		return nil
	case !hasPassword:
		return settings.Errorf("password", "a value is required, or password_file or oauth2")
	case o.PasswordFile == "":
		return nil
	case o.Password != "":
		return settings.Errorf("password_file", "set only one of password and password_file")
	}
	content, err := os.ReadFile(settings.ResolvePath(o.PasswordFile))
	if err != nil {
		return settings.Errorf("password_file", "%v", err)
	}
	o.Password = strings.Trim(string(content), "\ufeff\r\n")
	return nil
}

// readMailboxes adds the lines of mailboxes_file to Mailboxes.
func (o *options) readMailboxes(settings *config.Source) error {
	for key, isEmpty := range map[string]bool{"mailboxes_file": o.MailboxesFile == "", "mailboxes_prefix": o.MailboxesPrefix == ""} {
		if isEmpty && settings.HasKey(key) {
			return settings.Errorf(key, "expected a value, or no such key")
		}
	}
	if o.MailboxesFile != "" {
		content, err := os.ReadFile(settings.ResolvePath(o.MailboxesFile))
		if err != nil {
			return settings.Errorf("mailboxes_file", "%v", err)
		}
		if !utf8.Valid(content) || slices.Contains(content, 0) {
			return settings.Errorf("mailboxes_file", "expected a file in UTF-8")
		}
		for line := range strings.FieldsFuncSeq(string(content), func(character rune) bool { return character == '\r' || character == '\n' }) {
			line = trimLoginName(lineCommentPattern.ReplaceAllString(line, ""))
			if line != "" {
				o.Mailboxes = append(o.Mailboxes, line)
			}
		}
	}
	for index, name := range o.Mailboxes {
		o.Mailboxes[index] = trimLoginName(name)
	}
	switch {
	case len(o.Mailboxes) == 0 && (o.Mailboxes != nil || o.MailboxesFile != "" || (settings.HasKey("mailboxes") && o.MailboxesPrefix == "")):
		return settings.Errorf("", "mailboxes and mailboxes_file name no mailbox")
	case slices.ContainsFunc(o.Mailboxes, func(name string) bool { return name == "" || strings.ContainsAny(name, "\x00\x01*") }):
		return settings.Errorf("", "expected login names in mailboxes and mailboxes_file; to discover mailboxes, set mailboxes_prefix")
	case slices.ContainsFunc(o.Mailboxes, func(name string) bool { return strings.ContainsAny(name, ",;\t\"<>") }):
		return settings.Errorf("", "expected one login name in each item of mailboxes and each line of mailboxes_file, without separators, quotes or brackets")
	default:
		return nil
	}
}

// lineCommentPattern does not match the # inside a name such as dana#EXT#@north.example.
var lineCommentPattern = regexp.MustCompile(`(^|[\s\p{Z}\p{Cf}])#.*`)

// trimLoginName removes spaces and invisible characters, such as a byte order mark.
func trimLoginName(name string) string {
	return strings.TrimFunc(name, func(character rune) bool { return unicode.IsSpace(character) || unicode.Is(unicode.Cf, character) })
}

func (o *options) hasMailboxes() bool { return len(o.Mailboxes) > 0 || o.MailboxesPrefix != "" }

// endpoint is the parsed url.
type endpoint struct {
	host, address string
	// folderName is empty if the source covers all folders.
	folderName         string
	includesSubfolders bool
	// tlsConfig is nil for a connection without TLS.
	tlsConfig    *tls.Config
	usesStartTLS bool
	dialer       network.Dialer
}

func (o *options) parseEndpoint(settings *config.Source) (endpoint, error) {
	portByScheme := map[string]string{"imap": "143", "imaps": "993"}
	address, err := url.Parse(o.URL)
	if err != nil || portByScheme[address.Scheme] == "" || address.Hostname() == "" {
		return endpoint{}, settings.Errorf("url", "expected imaps://host/folder or imap://host/folder, or * for all folders")
	}
	if address.User != nil || address.RawQuery != "" || address.Fragment != "" {
		return endpoint{}, settings.Errorf("url", "expected no user name, query or fragment; write ? as %%3F and # as %%23")
	}
	parsed := endpoint{
		host:         address.Hostname(),
		address:      net.JoinHostPort(address.Hostname(), cmp.Or(address.Port(), portByScheme[address.Scheme])),
		usesStartTLS: address.Scheme == "imap",
	}
	path, hasWildcard := strings.CutSuffix(strings.TrimRight(address.Path, "/"), "/*")
	parsed.folderName = strings.Trim(path, "/")
	parsed.includesSubfolders = hasWildcard || (parsed.folderName == "" && o.hasMailboxes())
	if !parsed.includesSubfolders {
		parsed.folderName = cmp.Or(parsed.folderName, "INBOX")
	}
	parsed.dialer, err = o.Proxy.BuildDialer()
	if err != nil {
		return endpoint{}, settings.Errorf("proxy", "%v", err)
	}
	if parsed.usesStartTLS && config.IsLoopbackHost(parsed.host) && o.TLS == (network.TLSOptions{}) && parsed.dialer.ProxyURL == nil {
		return parsed, nil
	}
	parsed.tlsConfig, err = o.TLS.BuildConfig(settings)
	if err != nil {
		return endpoint{}, settings.Errorf("", "%v", err)
	}
	parsed.tlsConfig.ServerName = cmp.Or(parsed.tlsConfig.ServerName, parsed.host)
	// A source of many mailboxes opens a connection for each.
	parsed.tlsConfig.ClientSessionCache = tls.NewLRUClientSessionCache(1)
	return parsed, nil
}
