// Package s3 reads the objects of a bucket in an S3-compatible store, in the order of their keys.
package s3

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"unicode/utf8"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/content/email"
	"github.com/fedsearch/fedsearch/internal/content/extract"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/transport/httpsource"
	"github.com/fedsearch/fedsearch/internal/transport/network"
)

const (
	// maxListedCount is the most keys that S3 returns in one reply.
	maxListedCount = 1000
	// defaultMaxCursorBytes holds most keys whole. A longer key costs a resume further requests (journal/decisions/s3-positions.md).
	defaultMaxCursorBytes = 96
	minCursorBytes        = 48
	// rowCost lets a page scan 1,200 files.
	rowCost = 100
	// pipelineDepth bounds the downloads that one request has in flight.
	pipelineDepth = 256
	// warmConnectionCount lets the objects of a page of 50 rows be downloaded at once over HTTP/1.1, the only protocol of S3.
	warmConnectionCount = 56
)

// The fields that a listing gives, besides the id and the time.
const (
	fieldExtension = "extension"
	fieldKey       = "key"
	fieldName      = "name"
	fieldSize      = "size"
)

// The notices on the time, without and with document_dates. A client that compares scopes relies on their common start.
const (
	uploadTimeNotice   = "time is when an object was last uploaded, not when its document was written or sent"
	documentTimeNotice = "time is when an object was last uploaded, or the file's own date if only that matches: " +
		"the Date of a mail, or when a document was created or changed"
)

func (o *options) getTimeNotice() string {
	if o.DocumentDates {
		return documentTimeNotice
	}
	return uploadTimeNotice
}

// schema is sorted by name. The fields with pushdown none need the object's content.
var schema = query.Schema{
	{Name: email.FieldAttachmentText, Type: query.Text},
	{Name: fieldExtension, Type: query.Keyword, Pushdown: query.PushdownInexact},
	{Name: query.IDField, Type: query.Keyword, Pushdown: query.PushdownInexact, Traits: query.TraitRowID},
	{Name: fieldKey, Type: query.Keyword, Pushdown: query.PushdownInexact},
	{Name: fieldName, Type: query.Text, Pushdown: query.PushdownInexact, Traits: query.TraitLenientFilter},
	{Name: email.FieldParties, Type: query.Keyword, Traits: query.TraitParticipant},
	{Name: email.FieldParties + email.NameSuffix, Type: query.Text, Traits: query.TraitParticipant},
	{Name: fieldSize, Type: query.Number, Pushdown: query.PushdownInexact},
	{Name: email.FieldText, Type: query.Text},
	{Name: source.TimeField, Type: query.Time, Pushdown: query.PushdownInexact},
	{Name: query.UnsearchablePartsField, Type: query.Keyword},
}

type options struct {
	// URL addresses the bucket, by its path or by its host name.
	URL          string             `yaml:"url"`
	Prefix       string             `yaml:"prefix"`
	Region       string             `yaml:"region"`
	Credentials  accessKey          `yaml:"credentials"`
	MaxFileBytes config.ByteSize    `yaml:"max_file_bytes"`
	TLS          network.TLSOptions `yaml:"tls"`
	Proxy        network.Proxy      `yaml:"proxy"`
	// DocumentDates lets a date range match a file by its own dates, at the cost of its download.
	DocumentDates bool `yaml:"document_dates"`
	// RequesterPays accepts the charges of a Requester Pays bucket.
	RequesterPays bool `yaml:"requester_pays"`
}

// accessKey is the zero value for a public bucket.
type accessKey struct {
	httpsource.AWSAccessKey `yaml:",inline"`

	AllowPlaintext bool `yaml:"allow_plaintext"`
}

type connector struct {
	options
	environment  source.Environment
	capabilities source.Capabilities
	bucketURL    *url.URL
	signer       *httpsource.AWSSigner
	client       *http.Client
	admission    *httpsource.Admission
	scans        *scanQueue
	keyEncoding  atomic.Pointer[keyEncoding]
}

// Open returns the connector of a source of type s3.
func Open(settings *config.Source, environment source.Environment) (source.Connector, error) {
	c := &connector{options: options{Region: "us-east-1", MaxFileBytes: extract.MaxFileBytes, DocumentDates: true}}
	if err := settings.DecodeOptions(&c.options); err != nil {
		return nil, err
	}
	c.capabilities = source.Capabilities{
		Schema: schema, MaxPageSize: min(cmp.Or(settings.MaxPageSize, maxListedCount), maxListedCount), MaxRowBytes: settings.MaxRowBytes,
		RowCost: rowCost, CursorType: source.CursorKeyset, MaxCursorBytes: cmp.Or(settings.MaxCursorBytes, defaultMaxCursorBytes),
		CursorFormat: "s3 " + c.Prefix, HasLocators: true, HasContent: true,
		Notices: []source.Notice{{Field: source.TimeField, Code: api.SourceUploadTime, Detail: c.getTimeNotice()}},
	}
	var err error
	if c.Credentials.AWSAccessKey != (httpsource.AWSAccessKey{}) {
		if c.signer, err = c.Credentials.BuildSigner(settings, "s3", c.Region); err != nil {
			return nil, settings.Errorf("credentials", "%v", err)
		}
	}
	if err := c.validate(settings); err != nil {
		return nil, err
	}
	clientOptions := httpsource.Options{TLS: c.TLS, Proxy: c.Proxy, Pool: httpsource.PoolSize{WarmCount: warmConnectionCount, BurstCount: pipelineDepth}}
	c.client, err = clientOptions.BuildClient(settings, environment)
	if err != nil {
		return nil, settings.Errorf("", "%v", err)
	}
	c.admission = httpsource.NewAdmission(settings.Limits, pipelineDepth, environment)
	c.environment = environment
	c.scans = newScanQueue(environment.MaxFileMemoryBytes)
	c.capabilities.MaxFileMemoryBytes = environment.MaxFileMemoryBytes
	c.capabilities.FileLimit = &source.FileLimit{SettingName: "max_file_bytes", MaxBytes: int(c.MaxFileBytes)}
	for _, field := range schema {
		if field.Pushdown == query.PushdownNone {
			c.capabilities.FileLimit.FieldNames = append(c.capabilities.FileLimit.FieldNames, field.Name)
		}
	}
	return c, nil
}

func (c *connector) validate(settings *config.Source) (err error) {
	c.bucketURL, err = network.ParseHTTPURL(c.URL, c.signer != nil && !c.Credentials.AllowPlaintext)
	switch {
	case err != nil && strings.HasPrefix(strings.ToLower(c.URL), "s3:"):
		return settings.Errorf("url", "expected the HTTP address of the bucket, such as https://BUCKET.s3.REGION.amazonaws.com")
	case err != nil:
		return settings.Errorf("url", "%s", strings.Replace(err.Error(), "credentials.basic", "credentials", 1))
	case c.bucketURL.RawQuery != "" || strings.Contains(strings.Trim(c.bucketURL.Path, "/"), "/"):
		return settings.Errorf("url", "expected nothing after the bucket; set prefix to select a directory")
	case strings.HasPrefix(c.Prefix, "/") || !utf8.ValidString(c.Prefix):
		return settings.Errorf("prefix", "expected the start of a key without a leading slash, such as legal/2024/")
	case c.MaxFileBytes <= 0 || c.MaxFileBytes > extract.MaxFileBytes:
		return settings.Errorf("max_file_bytes", "expected 1 to %d, got %d", extract.MaxFileBytes, c.MaxFileBytes)
	case c.capabilities.MaxCursorBytes < minCursorBytes:
		return settings.Errorf("max_cursor_bytes", "expected at least %d, got %d", minCursorBytes, c.capabilities.MaxCursorBytes)
	case c.RequesterPays && c.signer == nil:
		return settings.Errorf("requester_pays", "credentials are required, since their account is charged")
	case settings.Sortable:
		return settings.Errorf("sortable", "a bucket is listed only in the order of its keys")
	case len(settings.Fields) > 0:
		return settings.Errorf("fields", "the fields of a source of type s3 are fixed")
	}
	c.bucketURL.Path = strings.TrimRight(c.bucketURL.Path, "/")
	c.bucketURL.RawPath = ""
	return nil
}

func (c *connector) Capabilities() source.Capabilities { return c.capabilities }

func (c *connector) KeepWarm(ctx context.Context) { httpsource.KeepWarm(ctx, c.client, c.bucketURL) }

func (c *connector) Close() error {
	c.client.CloseIdleConnections()
	return nil
}

func (c *connector) DescribeScope() string {
	scope := "the current versions of the objects in the bucket " + c.bucketURL.Host + c.bucketURL.Path
	if c.Prefix != "" {
		scope += fmt.Sprintf(" whose keys start with %q", c.Prefix)
	}
	return scope + "; " + c.getTimeNotice()
}
