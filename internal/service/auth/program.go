package auth

import (
	"cmp"
	"context"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"net/http"
	"net/netip"
	"net/url"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"

	"github.com/fedsearch/fedsearch/api"
)

// A program signs in as an OAuth native application (RFC 8252) whose authorization server is this node. It needs no
// registration of its own at the provider, and gets the same session as a browser. Nothing is stored: the code and
// both tokens are sealed values, each for its own purpose.
const (
	codePurpose    = "program code"
	accessPurpose  = "program access token"
	refreshPurpose = "program refresh token"

	// accessTokenPrefix distinguishes a program's session from a JWT of the provider.
	accessTokenPrefix = "fss1_"
	// pendingAccessToken accompanies a new refresh token if the provider failed after it had issued that. A refusal could
	// not carry the refresh token, and the old one may be single-use. It grants nothing: each request with it gets 503,
	// and it expires at once, so the program's retry renews again.
	pendingAccessToken = accessTokenPrefix + "pending"

	// codeLifetime leaves time to paste the code into a program on another machine.
	codeLifetime = 2 * time.Minute
	// refreshLifetime bounds the renewals after one sign-in.
	refreshLifetime = 24 * time.Hour

	codeChallengeLength = 43
	maxParameterBytes   = 200
	maxTokenFormBytes   = 64 << 10
)

var errRenewalPending = errors.New("the renewal of the session is incomplete; renew it again")

// programRequest is the part of a sign-in that a program started.
type programRequest struct {
	RedirectURI   string `json:"r"`
	State         string `json:"s"`
	CodeChallenge string `json:"c"`
}

// programGrant is the content of a code or a refresh token.
type programGrant struct {
	User user `json:"u"`
	// CodeChallenge is set in a code.
	CodeChallenge string `json:"c,omitempty"`
	// RefreshToken is the provider's. It is empty if the provider issued none.
	RefreshToken string `json:"r,omitempty"`
	// isPending is true if RefreshToken was renewed and User was not.
	isPending bool
}

// parseProgramRequest returns nil for the sign-in of the web page.
func parseProgramRequest(parameters url.Values) (*programRequest, *api.Problem) {
	if !parameters.Has("redirect_uri") {
		return nil, nil
	}
	program := &programRequest{RedirectURI: parameters.Get("redirect_uri"), State: parameters.Get("state"), CodeChallenge: parameters.Get("code_challenge")}
	target, err := url.Parse(program.RedirectURI)
	var address netip.AddrPort
	if err == nil {
		address, err = netip.ParseAddrPort(target.Host)
	}
	switch {
	case err != nil || !address.Addr().IsLoopback() || program.RedirectURI != "http://"+address.String()+"/callback":
		return nil, api.NewProblem(api.CodeInvalidRequest, "redirect_uri must have the form http://127.0.0.1:PORT/callback")
	case parameters.Get("code_challenge_method") != "S256" || len(program.CodeChallenge) != codeChallengeLength:
		return nil, api.NewProblem(api.CodeInvalidRequest, "redirect_uri requires a code_challenge with code_challenge_method S256")
	case len(program.State) > maxParameterBytes:
		return nil, api.NewProblem(api.CodeInvalidRequest, "state exceeds %d bytes", maxParameterBytes)
	}
	return program, nil
}

// redirectToProgram gives the program a code, or tells it why there is none.
func (o *OIDC) redirectToProgram(writer http.ResponseWriter, request *http.Request, program *programRequest, grant programGrant, problem *api.Problem) {
	parameters := url.Values{"state": {program.State}}
	grant.CodeChallenge = program.CodeChallenge
	if problem == nil {
		grant.User = o.compactSession(grant.User, max(maxSessionBytes-len(grant.RefreshToken), minSessionBytes))
		parameters.Set("code", o.cookies.seal(codePurpose, grant, o.getTime()))
	} else {
		parameters.Set("error", "access_denied")
		parameters.Set("error_description", problem.Detail)
	}
	http.Redirect(writer, request, program.RedirectURI+"?"+parameters.Encode(), http.StatusSeeOther)
}

func (o *OIDC) IssueToken(writer http.ResponseWriter, request *http.Request) *api.Problem {
	request.Body = http.MaxBytesReader(writer, request.Body, maxTokenFormBytes)
	if request.ParseForm() != nil {
		return api.NewProblem(api.CodeInvalidRequest, "the body must be a URL-encoded form of at most %d bytes", maxTokenFormBytes)
	}
	var grant programGrant
	var signedInAt time.Time
	var problem *api.Problem
	switch form := request.PostForm; form.Get("grant_type") {
	case "authorization_code":
		grant, signedInAt, problem = o.openGrant(codePurpose, form.Get("code"), codeLifetime)
		challenge := oauth2.S256ChallengeFromVerifier(form.Get("code_verifier"))
		if problem == nil && subtle.ConstantTimeCompare([]byte(challenge), []byte(grant.CodeChallenge)) != 1 {
			problem = api.NewProblem(api.CodeUnauthenticated, "code_verifier does not belong to this code")
		}
	case "refresh_token":
		grant, signedInAt, problem = o.openGrant(refreshPurpose, form.Get("refresh_token"), refreshLifetime)
		if problem == nil {
			grant, problem = o.renewGrant(request.Context(), grant)
		}
	default:
		problem = api.NewProblem(api.CodeInvalidRequest, "grant_type must be authorization_code or refresh_token")
	}
	if problem != nil {
		return problem
	}
	response := api.TokenResponse{
		AccessToken: accessTokenPrefix + o.cookies.seal(accessPurpose, grant.User, o.getTime()),
		TokenType:   "Bearer", ExpiresIn: int(o.settings.SessionLifetime.Seconds()),
	}
	if grant.isPending {
		response.AccessToken, response.ExpiresIn = pendingAccessToken, 1
	}
	if grant.RefreshToken != "" {
		owner := user{Subject: grant.User.Subject, Name: grant.User.Name}
		response.RefreshToken = o.cookies.seal(refreshPurpose, programGrant{User: owner, RefreshToken: grant.RefreshToken}, signedInAt)
	}
	writer.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(writer).Encode(response) // A failed write means that the program has gone.
	return nil
}

func (o *OIDC) openGrant(purpose, text string, lifetime time.Duration) (grant programGrant, issuedAt time.Time, _ *api.Problem) {
	issuedAt, isValid := o.cookies.open(purpose, text, &grant)
	if !isValid || o.getTime().Sub(issuedAt) > lifetime {
		return grant, issuedAt, api.NewProblem(api.CodeUnauthenticated, "the sign-in has expired or is not valid")
	}
	return grant, issuedAt, nil
}

// renewGrant asks the provider again, so that a user who was disabled or left a group loses access as in a browser.
func (o *OIDC) renewGrant(ctx context.Context, grant programGrant) (programGrant, *api.Problem) {
	oauth, problem := o.buildOAuthConfig()
	if problem != nil {
		return grant, problem
	}
	tokens, err := oauth.TokenSource(newProviderContext(ctx), &oauth2.Token{RefreshToken: grant.RefreshToken}).Token()
	if err != nil {
		return grant, convertTokenError("renewal of the sign-in", err)
	}
	renewed, problem := o.renewUser(ctx, grant.User, tokens)
	if problem != nil && problem.Code == api.CodeOverloaded && tokens.RefreshToken != grant.RefreshToken {
		return programGrant{User: grant.User, RefreshToken: tokens.RefreshToken, isPending: true}, nil
	}
	return programGrant{User: renewed, RefreshToken: tokens.RefreshToken}, problem
}

// renewUser resolves the user of a renewal, whose reply need not hold an ID token (OpenID Connect Core, 12.2).
func (o *OIDC) renewUser(ctx context.Context, previous user, tokens *oauth2.Token) (user, *api.Problem) {
	if rawIDToken, _ := tokens.Extra("id_token").(string); rawIDToken != "" {
		verified, renewed, problem := o.readTokens(ctx, tokens)
		if problem == nil && verified.Subject != previous.Subject {
			problem = api.NewProblem(api.CodeUnauthenticated, "the identity provider renewed the sign-in for another subject")
		}
		return renewed.User, problem
	}
	known := &verifiedToken{IDToken: &oidc.IDToken{Subject: previous.Subject}}
	search, problem := o.searchGroups(ctx, known, tokens.AccessToken, true)
	if problem != nil {
		return user{}, problem
	}
	if !search.isFound {
		return user{}, api.NewProblem(api.CodeUnauthenticated, "the renewal has no ID token, and %s", search.explainDenial())
	}
	search.name = cmp.Or(previous.Name, search.name)
	return o.compactSession(search.buildUser(previous.Subject), maxSessionBytes), nil
}
