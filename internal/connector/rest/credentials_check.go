package rest

import (
	"context"
	"io"

	"github.com/fedsearch/fedsearch/internal/transport/httpsource"
)

// checkCredentials guards against an API that answers wrong credentials with the rows of an anonymous user. It must follow the
// last request of a reply, because the credentials may be revoked between any two.
func (c *connector) checkCredentials(ctx context.Context) error {
	if c.Request.CredentialsCheck == "" || c.Credentials == (httpsource.Credentials{}) {
		return nil
	}
	return prefixDetail("request.credentials_check", httpsource.RetryRowRequest(ctx, func() error {
		response, _, err := c.openResource(ctx, resource{Path: c.Request.CredentialsCheck}, c.bindVariables())
		if err != nil {
			return err
		}
		defer response.Body.Close()
		_, _ = io.CopyN(io.Discard, response.Body, maxErrorBodyBytes) // This only keeps the connection open.
		return nil
	}))
}
