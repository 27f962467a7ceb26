package auth

import (
	"context"
	"crypto/subtle"
	"encoding/json"
	"net/http"
	"net/netip"
	"net/url"
	"time"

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

	// codeLifetime leaves time to paste the code into a program on another machine.
	codeLifetime = 2 * time.Minute
	// refreshLifetime bounds the renewals after one sign-in.
	refreshLifetime = 24 * time.Hour

	codeChallengeLength = 43
	maxParameterBytes   = 200
	maxTokenFormBytes   = 64 << 10
)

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
	if grant.RefreshToken != "" {
		response.RefreshToken = o.cookies.seal(refreshPurpose, programGrant{User: user{Subject: grant.User.Subject}, RefreshToken: grant.RefreshToken}, signedInAt)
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
	verified, renewed, problem := o.readTokens(ctx, tokens)
	if problem == nil && verified.Subject != grant.User.Subject {
		problem = api.NewProblem(api.CodeUnauthenticated, "the identity provider renewed the sign-in for another subject")
	}
	return renewed, problem
}
