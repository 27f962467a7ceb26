package auth

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net/http"
	"net/url"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"

	"github.com/fedsearch/fedsearch/api"
)

// loginLifetime bounds the time that a user spends at the provider.
const loginLifetime = 10 * time.Minute

const signedOutPage = `<!doctype html><html lang="en"><meta charset="utf-8"><meta name="color-scheme" content="light dark">
<title>Signed out</title><p>You are signed out of fedsearch. <a href="/auth/login">Sign in</a></p></html>
`

// SignInHandler is implemented by an Authenticator that signs browsers and programs in. A method that returns a
// problem has written no body.
type SignInHandler interface {
	// StartSignIn redirects to the provider.
	StartSignIn(writer http.ResponseWriter, request *http.Request) *api.Problem
	// FinishSignIn exchanges the authorization code, sets the session cookie and redirects to the web page. If a
	// program started the sign-in, it redirects to that with a code.
	FinishSignIn(writer http.ResponseWriter, request *http.Request) *api.Problem
	// IssueToken exchanges a program's code or refresh token for a session.
	IssueToken(writer http.ResponseWriter, request *http.Request) *api.Problem
	// SignOut removes the session cookie.
	SignOut(writer http.ResponseWriter, request *http.Request) *api.Problem
}

// loginState is the content of a login cookie. The cookie's name holds the OAuth state, which binds the
// callback to the browser and lets several tabs sign in at once.
type loginState struct {
	Nonce        string `json:"n"`
	CodeVerifier string `json:"c"`
	// Program is nil for the sign-in of the web page.
	Program *programRequest `json:"p,omitempty"`
}

func (o *OIDC) buildOAuthConfig() (*oauth2.Config, *api.Problem) {
	if o.settings.PublicURL == "" {
		return nil, api.NewProblem(api.CodeNotFound, "sign-in is disabled because auth.public_url is not set")
	}
	provider, problem := o.provider.discover()
	if problem != nil {
		return nil, problem
	}
	return &oauth2.Config{
		ClientID: o.settings.ClientID, ClientSecret: o.settings.ClientSecret, Endpoint: provider.Endpoint(),
		RedirectURL: o.settings.PublicURL + "/auth/callback", Scopes: o.settings.Scopes,
	}, nil
}

func (o *OIDC) StartSignIn(writer http.ResponseWriter, request *http.Request) *api.Problem {
	oauth, problem := o.buildOAuthConfig()
	if problem != nil {
		return problem
	}
	state, login := rand.Text(), loginState{Nonce: rand.Text(), CodeVerifier: oauth2.GenerateVerifier()}
	login.Program, problem = parseProgramRequest(request.URL.Query())
	if problem != nil {
		return problem
	}
	if err := o.cookies.write(writer, loginCookiePrefix+state, login, o.getTime(), loginLifetime); err != nil {
		return api.NewProblem(api.CodeInternal, "start the sign-in: %v", err)
	}
	location := oauth.AuthCodeURL(state, oidc.Nonce(login.Nonce), oauth2.S256ChallengeOption(login.CodeVerifier))
	http.Redirect(writer, request, location, http.StatusSeeOther)
	return nil
}

func (o *OIDC) FinishSignIn(writer http.ResponseWriter, request *http.Request) *api.Problem {
	oauth, problem := o.buildOAuthConfig()
	if problem != nil {
		return problem
	}
	parameters := request.URL.Query()
	cookieName := loginCookiePrefix + parameters.Get("state")
	var login loginState
	if issuedAt, ok := o.cookies.open(cookieName, o.cookies.getValue(request, cookieName), &login); !ok || o.getTime().Sub(issuedAt) > loginLifetime {
		return api.NewProblem(api.CodeUnauthenticated,
			"the sign-in expired or did not start in this browser; start again at %s", o.settings.PublicURL)
	}
	o.cookies.remove(writer, cookieName)
	grant, problem := o.redeemCode(request.Context(), oauth, parameters, login)
	if login.Program != nil {
		o.redirectToProgram(writer, request, login.Program, grant, problem)
		return nil
	}
	if problem != nil {
		return problem
	}
	if err := o.cookies.write(writer, sessionCookieName, grant.User, o.getTime(), o.settings.SessionLifetime); err != nil {
		return api.NewProblem(api.CodeInternal, "store the session: %v", err)
	}
	http.Redirect(writer, request, "/", http.StatusSeeOther)
	return nil
}

func (o *OIDC) redeemCode(ctx context.Context, oauth *oauth2.Config, parameters url.Values, login loginState) (programGrant, *api.Problem) {
	if parameters.Has("error") {
		return programGrant{}, api.NewProblem(api.CodeUnauthenticated,
			"the identity provider refused the sign-in: %.100q: %.300q", parameters.Get("error"), parameters.Get("error_description"))
	}
	tokens, err := oauth.Exchange(newProviderContext(ctx), parameters.Get("code"), oauth2.VerifierOption(login.CodeVerifier))
	if err != nil {
		return programGrant{}, convertTokenError("authorization code", err)
	}
	verified, grant, problem := o.readTokens(ctx, tokens)
	if problem == nil && verified.Nonce != login.Nonce {
		problem = api.NewProblem(api.CodeUnauthenticated, "the nonce of the ID token does not match this sign-in")
	}
	return grant, problem
}

func convertTokenError(subject string, err error) *api.Problem {
	if refusal, ok := errors.AsType[*oauth2.RetrieveError](err); ok {
		return api.NewProblem(api.CodeUnauthenticated,
			"the identity provider refused the %s: status %d, error %.100q", subject, refusal.Response.StatusCode, refusal.ErrorCode)
	}
	return newProviderProblem(err)
}

// readTokens verifies the ID token in a reply of the token endpoint, and resolves its user.
func (o *OIDC) readTokens(ctx context.Context, tokens *oauth2.Token) (*verifiedToken, programGrant, *api.Problem) {
	rawIDToken, _ := tokens.Extra("id_token").(string)
	if rawIDToken == "" {
		return nil, programGrant{}, api.NewProblem(api.CodeUnauthenticated, "the identity provider sent no ID token; auth.scopes must hold openid")
	}
	verified, problem := o.provider.verify(ctx, rawIDToken, oidc.Config{ClientID: o.settings.ClientID, Now: o.getTime})
	if problem != nil {
		return nil, programGrant{}, problem
	}
	search, problem := o.searchGroups(ctx, verified, tokens.AccessToken, true)
	if problem != nil {
		return nil, programGrant{}, problem
	}
	return verified, programGrant{User: o.compactSession(search.buildUser(verified.Subject), maxSessionBytes), RefreshToken: tokens.RefreshToken}, nil
}

// SignOut does not redirect to the web page, which would sign the user in again at once.
func (o *OIDC) SignOut(writer http.ResponseWriter, _ *http.Request) *api.Problem {
	o.cookies.remove(writer, sessionCookieName)
	writer.Header().Set("Content-Type", "text/html; charset=utf-8")
	writer.Header().Set("Content-Security-Policy", "default-src 'none'; frame-ancestors 'none'")
	_, _ = io.WriteString(writer, signedOutPage) // A failed write means that the browser has gone.
	return nil
}
