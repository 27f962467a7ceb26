// Package s3 reads the objects of a bucket in an S3-compatible store, in the order of their keys.
package s3

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"unicode/utf8"

	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/connector/common/objectstore"
	"github.com/fedsearch/fedsearch/internal/content/extract"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/transport/httpsource"
	"github.com/fedsearch/fedsearch/internal/transport/network"
)

// warmConnectionCount lets the objects of a page of 50 rows be downloaded at once over HTTP/1.1, the only protocol of S3.
const warmConnectionCount = 56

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
	*objectstore.Reader
	options     options
	environment source.Environment
	bucketURL   *url.URL
	signer      *httpsource.AWSSigner
	client      *http.Client
	admission   *httpsource.Admission
	keyEncoding atomic.Pointer[keyEncoding]
	// directorySizes decides only when the enclosing directories are requested.
	directorySizes sizeEstimator
}

// Open returns the connector of a source of type s3.
func Open(settings *config.Source, environment source.Environment) (source.Connector, error) {
	c := &connector{options: options{Region: "us-east-1", MaxFileBytes: extract.MaxFileBytes, DocumentDates: true}}
	if err := settings.DecodeOptions(&c.options); err != nil {
		return nil, err
	}
	var err error
	if c.options.Credentials.AWSAccessKey != (httpsource.AWSAccessKey{}) {
		if c.signer, err = c.options.Credentials.BuildSigner(settings, "s3", c.options.Region); err != nil {
			return nil, settings.Errorf("credentials", "%v", err)
		}
	}
	if err := c.validate(settings); err != nil {
		return nil, err
	}
	c.environment = environment
	c.admission = httpsource.NewAdmission(settings.Limits, objectstore.MaxPipelineDepth, environment)
	c.Reader, err = objectstore.NewReader(settings, environment, c, objectstore.Options{
		Prefix: c.options.Prefix, MaxFileBytes: c.options.MaxFileBytes, DocumentDates: c.options.DocumentDates,
		TimeMeaning: "when an object was last uploaded", CursorFormat: "s3 " + c.options.Prefix,
		PipelineDepth: c.admission.PipelineDepth,
	})
	if err != nil {
		return nil, err
	}
	clientOptions := httpsource.Options{TLS: c.options.TLS, Proxy: c.options.Proxy, Pool: httpsource.PoolSize{WarmCount: warmConnectionCount, BurstCount: objectstore.MaxPipelineDepth}}
	c.client, err = clientOptions.BuildClient(settings, environment)
	if err != nil {
		return nil, settings.Errorf("", "%v", err)
	}
	return c, nil
}

func (c *connector) validate(settings *config.Source) (err error) {
	c.bucketURL, err = network.ParseHTTPURL(c.options.URL, c.signer != nil && !c.options.Credentials.AllowPlaintext)
	switch {
	case err != nil && strings.HasPrefix(strings.ToLower(c.options.URL), "s3:"):
		return settings.Errorf("url", "expected the HTTP address of the bucket, such as https://BUCKET.s3.REGION.amazonaws.com")
	case err != nil:
		return settings.Errorf("url", "%s", strings.Replace(err.Error(), "credentials.basic", "credentials", 1))
	case c.bucketURL.RawQuery != "" || strings.Contains(strings.Trim(c.bucketURL.Path, "/"), "/"):
		return settings.Errorf("url", "expected nothing after the bucket; set prefix to select a directory")
	case strings.HasPrefix(c.options.Prefix, "/") || !utf8.ValidString(c.options.Prefix):
		return settings.Errorf("prefix", "expected the start of a key without a leading slash, such as legal/2024/")
	case c.options.RequesterPays && c.signer == nil:
		return settings.Errorf("requester_pays", "credentials are required, since their account is charged")
	}
	c.bucketURL.Path = strings.TrimRight(c.bucketURL.Path, "/")
	c.bucketURL.RawPath = ""
	return nil
}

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
	return scope + "; " + c.FormatTimeNotice() + c.GetRecognizer().FormatScope()
}
