package httpsource

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"

	"github.com/aws/smithy-go/aws-http-auth/credentials"
	"github.com/aws/smithy-go/aws-http-auth/sigv4"
	v4 "github.com/aws/smithy-go/aws-http-auth/v4"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/transport/network"
)

// AWSAccessKey holds the settings of an access key of Amazon Web Services.
type AWSAccessKey struct {
	ID               string `yaml:"access_key_id"`
	Secret           string `yaml:"secret_access_key"`
	SecretFile       string `yaml:"secret_access_key_file"`
	SessionToken     string `yaml:"session_token"`
	SessionTokenFile string `yaml:"session_token_file"`
}

// AWSSigner signs requests with Signature Version 4. It is safe for concurrent use.
type AWSSigner struct {
	signer          *sigv4.Signer
	identity        credentials.Credentials
	service, region string
}

// BuildSigner reads the secrets of k.
func (k *AWSAccessKey) BuildSigner(settings *config.Source, service, region string) (_ *AWSSigner, err error) {
	if k.ID == "" {
		return nil, errors.New("access_key_id is required")
	}
	identity := credentials.Credentials{AccessKeyID: k.ID}
	identity.SecretAccessKey, err = network.ReadSecret(settings, "secret_access_key", k.Secret, k.SecretFile)
	if err == nil && k.SessionToken+k.SessionTokenFile != "" {
		identity.SessionToken, err = network.ReadSecret(settings, "session_token", k.SessionToken, k.SessionTokenFile)
	}
	if err != nil {
		return nil, err
	}
	signer := sigv4.New(func(options *v4.SignerOptions) {
		options.DisableDoublePathEscape = service == "s3" // Every other service escapes the path twice.
		options.AddPayloadHashHeader = true
	})
	return &AWSSigner{signer: signer, identity: identity, service: service, region: region}, nil
}

// SignRequest adds the signature to the header of request. A request with a body needs GetBody.
func (s *AWSSigner) SignRequest(request *http.Request) error {
	payloadHash, err := hashBody(request)
	if err == nil {
		err = s.signer.SignRequest(&sigv4.SignRequestInput{
			Request: request, PayloadHash: payloadHash, Credentials: s.identity, Service: s.service, Region: s.region,
		})
	}
	if err != nil {
		return source.Errorf(api.SourceInvalidResponse, "a request cannot be signed")
	}
	return nil
}

func hashBody(request *http.Request) ([]byte, error) {
	hash := sha256.New()
	if request.GetBody != nil {
		body, err := request.GetBody()
		if err != nil {
			return nil, fmt.Errorf("reopen the body: %w", err)
		}
		defer body.Close()
		if _, err := io.Copy(hash, body); err != nil {
			return nil, fmt.Errorf("hash the body: %w", err)
		}
	}
	return hash.Sum(nil), nil
}
