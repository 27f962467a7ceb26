// Package login signs the command-line client in through a browser, and keeps its session.
package login

import (
	"bufio"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"time"

	"golang.org/x/oauth2"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/client"
)

const (
	// signInTimeout equals the time that a node allows for a sign-in.
	signInTimeout  = 10 * time.Minute
	requestTimeout = 30 * time.Second
)

// httpClient follows no redirect, which could carry a code or a token to another host.
var httpClient = &http.Client{Timeout: requestTimeout, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}

func newOAuthConfig(serverURL string) *oauth2.Config {
	return &oauth2.Config{Endpoint: oauth2.Endpoint{AuthURL: serverURL + "/auth/login", TokenURL: serverURL + "/auth/token", AuthStyle: oauth2.AuthStyleInParams}}
}

func newOAuthContext(ctx context.Context) context.Context {
	return context.WithValue(ctx, oauth2.HTTPClient, httpClient)
}

// SignIn calls showURL with the address that the user opens in a browser, and stores the session once the browser
// has returned. A browser on another machine cannot, so the address at which it ends is also accepted as a line of input.
func (s *Store) SignIn(ctx context.Context, input io.Reader, showURL func(string)) (*api.Session, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, signInTimeout, fmt.Errorf("the browser did not return within %v", signInTimeout))
	defer cancel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	receiver := &callbackReceiver{state: rand.Text(), results: make(chan url.Values, 1)}
	callbackServer := &http.Server{Handler: receiver, ReadHeaderTimeout: requestTimeout}
	go func() { _ = callbackServer.Serve(listener) }()
	defer callbackServer.Close()
	go receiver.readPastedURLs(input)

	oauth, verifier := newOAuthConfig(s.serverURL), oauth2.GenerateVerifier()
	oauth.RedirectURL = "http://" + listener.Addr().String() + "/callback"
	signInURL := oauth.AuthCodeURL(receiver.state, oauth2.S256ChallengeOption(verifier))
	if err := checkSignInURL(ctx, signInURL); err != nil {
		return nil, err
	}
	showURL(signInURL)
	select {
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	case parameters := <-receiver.results:
		if parameters.Has("error") {
			return nil, errors.New(parameters.Get("error_description"))
		}
		token, err := oauth.Exchange(newOAuthContext(ctx), parameters.Get("code"), oauth2.VerifierOption(verifier))
		if err != nil {
			return nil, convertTokenError(err)
		}
		return s.saveNewSession(ctx, token)
	}
}

// saveNewSession stores token with the id of its user.
func (s *Store) saveNewSession(ctx context.Context, token *oauth2.Token) (*api.Session, error) {
	server, err := client.New(s.serverURL, client.Options{BearerToken: token.AccessToken})
	if err != nil {
		return nil, err
	}
	session, err := server.GetSession(ctx)
	if err != nil {
		return nil, err
	}
	return session, s.save(&storedSession{Token: *token, UserID: session.UserID})
}

// checkSignInURL reports here what the browser would otherwise show while the command waits.
func checkSignInURL(ctx context.Context, signInURL string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, signInURL, nil)
	if err != nil {
		return err
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode < http.StatusBadRequest {
		return nil
	}
	body, _ := io.ReadAll(io.LimitReader(response.Body, api.MaxRequestBytes)) // The status alone suffices.
	return decodeProblem(response, body)
}

func decodeProblem(response *http.Response, body []byte) *api.Problem {
	problem := &api.Problem{Code: "http_error", Detail: "server answered " + response.Status}
	_ = json.Unmarshal(body, problem) // A balancer's reply keeps the values above.
	problem.Status = response.StatusCode
	return problem
}

func convertTokenError(err error) error {
	if refusal, ok := errors.AsType[*oauth2.RetrieveError](err); ok {
		return decodeProblem(refusal.Response, refusal.Body)
	}
	return err
}

// callbackReceiver passes on the first callback that has state.
type callbackReceiver struct {
	state   string
	results chan url.Values
}

func (r *callbackReceiver) deliver(parameters url.Values) {
	select {
	case r.results <- parameters:
	default:
	}
}

func (r *callbackReceiver) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	parameters := request.URL.Query()
	if parameters.Get("state") != r.state {
		http.Error(writer, "This address does not belong to the running fedsearch login.", http.StatusNotFound)
		return
	}
	const page = "Return to the terminal, which shows the result. You may close this tab.\n"
	writer.Header().Set("Content-Type", "text/plain; charset=utf-8")
	writer.Header().Set("Content-Length", fmt.Sprint(len(page)))
	// The page is sent first, because the server closes once the code is redeemed. A browser that has gone loses nothing.
	_, _ = io.WriteString(writer, page)
	_ = http.NewResponseController(writer).Flush()
	r.deliver(parameters)
}

func (r *callbackReceiver) readPastedURLs(input io.Reader) {
	for lines := bufio.NewScanner(input); lines.Scan(); {
		if pasted, err := url.Parse(strings.TrimSpace(lines.Text())); err == nil && pasted.Query().Get("state") == r.state && pasted.Path == "/callback" {
			r.deliver(pasted.Query())
		}
	}
}
