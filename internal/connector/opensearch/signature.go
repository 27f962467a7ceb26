package opensearch

import (
	"cmp"
	"net/http"

	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/transport/httpsource"
	"github.com/fedsearch/fedsearch/internal/transport/network"
)

// awsOptions holds the key aws, for a domain of Amazon OpenSearch Service whose access policy needs signed requests.
type awsOptions struct {
	httpsource.AWSAccessKey `yaml:",inline"`

	Region  string `yaml:"region"`
	Service string `yaml:"service"`
}

// buildSigner returns nil if the entry lacks the key aws.
func (o *options) buildSigner(settings *config.Source) (signer *httpsource.AWSSigner, err error) {
	if o.AWS == nil {
		return signer, nil
	}
	if o.Credentials != (httpsource.Credentials{AllowPlaintext: o.Credentials.AllowPlaintext}) {
		return nil, settings.Errorf("aws", "set only one of aws and credentials")
	}
	if o.AWS.Region == "" {
		return nil, settings.Errorf("aws.region", "a value is required, such as eu-central-1")
	}
	if _, err := network.ParseHTTPURL(o.URL, !o.Credentials.AllowPlaintext); err != nil {
		return nil, settings.Errorf("url", "%v", err)
	}
	signer, err = o.AWS.BuildSigner(settings, cmp.Or(o.AWS.Service, "es"), o.AWS.Region)
	if err != nil {
		return nil, settings.Errorf("aws", "%v", err)
	}
	return signer, nil
}

// sendRequest signs request if the entry asks for that, and sends it. Its errors are of type *source.Error.
func (c *connector) sendRequest(request *http.Request) (*http.Response, error) {
	if c.signer != nil {
		if err := c.signer.SignRequest(request); err != nil {
			return nil, err
		}
	}
	response, err := c.client.Do(request)
	if err != nil {
		return nil, httpsource.ClassifyTransportError(err)
	}
	if isReplyOfNode(response) {
		c.membership.recordReply()
	}
	return response, nil
}
