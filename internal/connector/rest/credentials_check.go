package rest

import (
	"context"
	"io"
	"maps"
	"net/http"
	"strings"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/connector/common/pinning"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/transport/httpsource"
)

// hasCredentialsCheck reports whether request.credentials_check is a path.
func (o *options) hasCredentialsCheck() bool {
	return o.Request.CredentialsCheck != "" && !strings.EqualFold(string(o.Request.CredentialsCheck), declaredNone)
}

func isCredentialParameter(name string) bool { return pinning.IsCredentialName(name) || name == "key" }

// getCredentialsResource returns the request of the check, with the credentials that request.query holds.
func (o *options) getCredentialsResource() resource {
	parameters := maps.Clone(o.Request.Query)
	maps.DeleteFunc(parameters, func(name string, _ alternatives) bool { return !isCredentialParameter(name) })
	return resource{Path: o.Request.CredentialsCheck, Query: parameters}
}

// checkCredentials guards against an API that answers wrong credentials with the rows of an anonymous user. It must follow the
// last request of a reply, because the credentials may be revoked between any two.
func (c *connector) checkCredentials(ctx context.Context) error {
	if !c.hasCredentialsCheck() || c.isAnonymous {
		return nil
	}
	return prefixDetail("request.credentials_check", httpsource.RetryRowRequest(ctx, func() error {
		return c.probeResource(ctx, c.getCredentialsResource())
	}))
}

// probeResource returns nil if the API serves target.
func (c *connector) probeResource(ctx context.Context, target resource) error {
	response, _, err := c.openResource(ctx, target, c.bindVariables())
	if err != nil {
		return err
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, maxErrorBodyBytes) // This only keeps the connection open.
	return nil
}

// diagnoseCredentials sends a request without credentials, and compares the answer with request.credentials_check.
func (c *connector) diagnoseCredentials(ctx context.Context) []source.Finding {
	const noCheck, pathCheck = "request.credentials_check: none", "request.credentials_check: a path that only a logged-in user can read"
	const undeclared = "request.credentials_check is not declared, so searches list the source in unverified_sources; "
	isDeclared := c.Request.CredentialsCheck != ""
	switch {
	case isDeclared && (c.Preset != "" || !c.hasCredentials):
		return nil
	case !c.hasCredentials:
		return []source.Finding{{Message: undeclared + "the entry has no credentials", Change: noCheck}}
	}
	isServed, err := c.isServedAnonymously(ctx)
	switch {
	case err != nil:
		return []source.Finding{{Message: "request.credentials_check could not be tested: " + err.Error()}}
	case !isServed && isDeclared:
		return nil
	case !isServed:
		return []source.Finding{{Message: undeclared + "the API refuses a request without credentials", Change: noCheck}}
	case c.hasCredentialsCheck():
		message := "the API serves the path of request.credentials_check without credentials, so it guards no search"
		return []source.Finding{{IsFault: true, Message: message, Change: pathCheck}}
	}
	message := "the API serves its list without credentials, so a search with revoked ones may get only the public rows"
	return []source.Finding{{Message: message, Change: pathCheck + ", or none if the API refuses wrong credentials"}}
}

// isServedAnonymously requests the path of the credentials check, or else the list, without the entry's credentials.
func (c *connector) isServedAnonymously(ctx context.Context) (bool, error) {
	anonymous, err := c.openAnonymous()
	if err != nil {
		return false, err
	}
	defer anonymous.client.CloseIdleConnections()
	if c.hasCredentialsCheck() {
		err = anonymous.probeResource(ctx, anonymous.getCredentialsResource())
	} else {
		_, err = anonymous.readPage(ctx, anonymous.newCall(c.newSampleRequest()))
	}
	if source.IsAuthenticationFailure(err) || httpsource.HasCode(err, api.SourceInvalidResponse) {
		return false, nil
	}
	return err == nil, err
}

// openAnonymous returns a copy of c, with a client of its own, that sends no credentials.
func (c *connector) openAnonymous() (_ *connector, err error) {
	anonymous, options, address := *c, *c.options, *c.baseURL
	anonymous.options, anonymous.baseURL = &options, &address
	options.Credentials = httpsource.Credentials{}
	options.Request.Query, options.Request.Headers = maps.Clone(c.Request.Query), maps.Clone(c.Request.Headers)
	maps.DeleteFunc(options.Request.Query, func(name string, _ alternatives) bool { return isCredentialParameter(name) })
	maps.DeleteFunc(options.Request.Headers, func(name, _ string) bool {
		return isCredentialParameter(name) || http.CanonicalHeaderKey(name) == "Cookie"
	})
	parameters := address.Query()
	maps.DeleteFunc(parameters, func(name string, _ []string) bool { return isCredentialParameter(name) })
	address.RawQuery = parameters.Encode()
	anonymous.client, err = options.BuildClient(c.settings, c.environment)
	return &anonymous, err
}
