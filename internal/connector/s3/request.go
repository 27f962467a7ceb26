package s3

import (
	"cmp"
	"context"
	"encoding/xml"
	"io"
	"net/http"
	"net/url"
	"regexp"
	"strconv"
	"strings"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/transport/httpsource"
)

const maxErrorBytes = 16 << 10

var (
	regionPattern = regexp.MustCompile(`^[a-z0-9-]{1,32}$`)
	// These error codes pass by themselves, although several come with HTTP status 400.
	throttlingPattern = regexp.MustCompile(`SlowDown|Throttl|LimitExceeded|TooManyRequests|Busy`)
	transientPattern  = regexp.MustCompile(`Timeout|TimedOut|Internal|Unavailable|Aborted|Incomplete|ConnectionClosed|NotInitialized`)
)

// hintByCode explains the error codes of S3. The message of a reply is never shown, since it may quote a key.
var hintByCode = map[string]string{
	"AccessDenied":                 "access denied; the credentials need s3:ListBucket and s3:GetObject",
	"AuthorizationHeaderMalformed": "the request is signed for another region; check region",
	"ExpiredToken":                 "the session token has expired",
	"InvalidAccessKeyId":           "the store does not know credentials.access_key_id",
	"InvalidToken":                 "the store rejects credentials.session_token",
	"NoSuchBucket":                 "no such bucket; check url",
	"NoSuchKey":                    "url addresses an object, and not a bucket",
	"PermanentRedirect":            "the bucket is at another endpoint; check url and region",
	"RequestTimeTooSkewed":         "the clocks of this node and the store differ by more than 15 minutes",
	"SignatureDoesNotMatch":        "the signature does not match; check credentials.secret_access_key",
	"TokenRefreshRequired":         "the session token has expired",
}

// refusal is a reply whose status is not 200.
type refusal struct {
	status  int
	code    string
	failure *source.Error
}

// isAboutName is true if the store may have refused a key that it cannot handle.
func (r *refusal) isAboutName() bool {
	return r.status == http.StatusBadRequest && hintByCode[r.code] == "" && !r.failure.IsRetryable()
}

func readRefusal(response *http.Response) *refusal {
	var body struct{ Code, Region string }
	_ = xml.NewDecoder(io.LimitReader(response.Body, maxErrorBytes)).Decode(&body) // A proxy answers in other formats.
	failure := httpsource.ClassifyStatus(response.StatusCode, response.Header)
	if hint, isKnown := hintByCode[body.Code]; isKnown {
		failure.Detail = "HTTP status " + strconv.Itoa(response.StatusCode) + ": " + hint
		if region := cmp.Or(response.Header.Get("X-Amz-Bucket-Region"), body.Region); strings.HasSuffix(hint, "region") && regionPattern.MatchString(region) {
			failure.Detail += " (the bucket is in " + region + ")"
		}
	} else if throttlingPattern.MatchString(body.Code) {
		failure.Code = api.SourceRateLimited
		failure.IsAuthenticationFailure = false
	}
	failure.Transient = transientPattern.MatchString(body.Code)
	return &refusal{status: response.StatusCode, code: body.Code, failure: failure}
}

// escape encodes every byte but the unreserved ones, as Signature Version 4 requires.
func escape(text string) string { return strings.ReplaceAll(url.QueryEscape(text), "+", "%20") }

// sendGet requests an object, or the bucket if key is empty. Exactly one of its results is not nil.
func (c *connector) sendGet(ctx context.Context, key string, parameters url.Values) (*http.Response, *refusal, error) {
	request, err := c.buildGetRequest(ctx, key, parameters)
	if err != nil {
		return nil, nil, err
	}
	response, err := c.admission.Send(c.client, request)
	if err != nil {
		return nil, nil, err
	}
	if response.StatusCode != http.StatusOK {
		defer response.Body.Close()
		refused := readRefusal(response)
		if refused.code == "AccessDenied" && !c.options.RequesterPays {
			// S3 does not say that the missing header is the cause.
			refused.failure.Detail += "; for a Requester Pays bucket, set requester_pays: true"
		}
		httpsource.RecordFailure(response, refused.failure)
		return nil, refused, nil
	}
	return response, nil, nil
}

func (c *connector) buildGetRequest(ctx context.Context, key string, parameters url.Values) (*http.Request, error) {
	address := *c.bucketURL
	if key != "" || address.Path == "" {
		address.Path += "/" + key
	}
	address.RawPath, address.RawQuery = strings.ReplaceAll(escape(address.Path), "%2F", "/"), strings.ReplaceAll(parameters.Encode(), "+", "%20")
	request := (&http.Request{Method: http.MethodGet, URL: &address, Host: address.Host, Header: http.Header{}}).WithContext(ctx)
	if key != "" {
		// An object that was stored with a Content-Encoding must arrive as it was stored.
		request.Header.Set("Accept-Encoding", "identity")
	}
	if c.options.RequesterPays {
		request.Header.Set("X-Amz-Request-Payer", "requester")
	}
	if c.signer != nil {
		return request, c.signer.SignRequest(request)
	}
	return request, nil
}

func (c *connector) fetchXML(ctx context.Context, parameters url.Values, maxBytes int64, target any) (*refusal, error) {
	response, refused, err := c.sendGet(ctx, "", parameters)
	if response == nil {
		return refused, err
	}
	defer response.Body.Close()
	body, err := httpsource.BufferBody(response, maxBytes, nil)
	if err != nil {
		return nil, err
	}
	if xml.Unmarshal(body, target) != nil {
		return nil, source.Errorf(api.SourceInvalidResponse, "the reply is not the listing of a bucket; check that url names one")
	}
	return nil, nil
}
