package imap

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/base64"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/connector/imap/wire"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/transport/network"
)

// connect replaces the connection with one that is logged in. It sends followingCommands with the login, and
// identifyServer must follow unless they include those of an identification.
func (s *session) connect(ctx context.Context, followingCommands ...*wire.Command) error {
	s.replaceSocket(nil)
	s.connection = connection{}
	socket, err := s.owner.endpoint.dialer.DialContext(ctx, "tcp", s.owner.endpoint.address)
	if err != nil {
		return network.ClassifyError(err)
	}
	s.replaceSocket(socket)
	if err := s.secureConnection(ctx, disableDelayedAcknowledgements(socket)); err != nil {
		return err
	}
	return s.logIn(ctx, followingCommands)
}

// secureConnection reads the greeting, and starts TLS before or after it.
func (s *session) secureConnection(ctx context.Context, socket net.Conn) error {
	endpoint := &s.owner.endpoint
	// A new client drops what the old one has buffered, and the capabilities that were sent in the clear.
	startTLS := func() error {
		secured := tls.Client(socket, endpoint.tlsConfig)
		if err := secured.HandshakeContext(ctx); err != nil {
			return network.ClassifyError(err)
		}
		s.attachClient(secured)
		return nil
	}
	s.attachClient(socket)
	if endpoint.tlsConfig != nil && !endpoint.usesStartTLS {
		if err := startTLS(); err != nil {
			return err
		}
	}
	if _, err := s.client.ReadGreeting(); err != nil {
		return classifyConnectionError(err)
	}
	if endpoint.tlsConfig == nil || !endpoint.usesStartTLS {
		return nil
	}
	command := wire.NewCommand("STARTTLS")
	if err := s.execute(command); err != nil {
		return err
	}
	if err := checkStatus(command); err != nil {
		return err
	}
	return startTLS()
}

func (s *session) logIn(ctx context.Context, followingCommands []*wire.Command) error {
	options := &s.owner.options
	text, hint := "LOGIN "+wire.Quote(options.Username)+" "+wire.Quote(options.Password), "username and password"
	loginName, discardToken := s.getLoginName(), func() {}
	switch {
	case s.owner.getAccessToken != nil:
		token, discard, err := s.owner.getAccessToken(ctx, loginName)
		if err != nil {
			return err
		}
		discardToken = discard
		text = s.formatAuthenticate("XOAUTH2", "user="+loginName+"\x01auth=Bearer "+token+"\x01\x01")
		hint = "oauth2, and that its token grants this mailbox"
	case s.mailboxName != "":
		text = s.formatAuthenticate("PLAIN", s.mailboxName+"\x00"+options.Username+"\x00"+options.Password)
		hint = "username and password, that username is a master user, and that the mailbox exists"
	}
	command := wire.NewCommand(text)
	executeErr := s.execute(append([]*wire.Command{command}, followingCommands...)...)
	// A server may close the connection at the commands that follow a refused login.
	if executeErr != nil && (len(followingCommands) == 0 || command.Status == nil) {
		return executeErr
	}
	err := checkStatus(command)
	if failure, ok := errors.AsType[*source.Error](err); ok && failure.Code != api.SourceRateLimited {
		discardToken()
		return s.newLoginRefusal("refused %s", hint)
	}
	return cmp.Or(err, executeErr)
}

// newLoginRefusal returns a failure that says what the server did, with the login in place of the %s in action.
func (s *session) newLoginRefusal(action, hint string) error {
	subject := "the login"
	if s.mailboxName != "" {
		subject = fmt.Sprintf("the login to the mailbox %q", s.mailboxName)
	}
	detail := fmt.Sprintf("the server %s; check %s", strings.Replace(action, "%s", subject, 1), hint)
	return &source.Error{Code: api.SourceUnreachable, Detail: detail, IsAuthenticationFailure: true}
}

func (s *session) formatAuthenticate(mechanism, response string) string {
	separator := "\r\n"
	if s.extensions["SASL-IR"] {
		separator = " "
	}
	return "AUTHENTICATE " + mechanism + separator + base64.StdEncoding.EncodeToString([]byte(response))
}

// identification asks for the capabilities and the name of the server.
type identification struct{ id *wire.Command }

func newIdentification() identification { return identification{wire.NewCommand("ID NIL", "ID")} }

func (i identification) listCommands() []*wire.Command {
	return []*wire.Command{wire.NewCommand("CAPABILITY"), i.id}
}

func (i identification) isDovecot() bool {
	return slices.ContainsFunc(i.id.Responses, func(response *wire.Response) bool {
		return response.Data.GetElement(0).FindElement("name").String() == "Dovecot"
	})
}

// identifyServer asks what the server is, in one round trip that also runs otherCommands. A refusal leaves the defaults.
func (s *session) identifyServer(otherCommands ...*wire.Command) error {
	if len(otherCommands) > 0 && (s.limitsView() || s.owner.needsUIDOnly.Load()) {
		if err := s.identifyServer(); err != nil {
			return err
		}
		return s.execute(otherCommands...)
	}
	identifying := newIdentification()
	err := s.execute(append(identifying.listCommands(), otherCommands...)...)
	s.isDovecot = identifying.isDovecot()
	if err != nil || !s.limitsView() {
		return err
	}
	s.owner.needsUIDOnly.Store(true)
	if len(otherCommands) > 0 {
		return errNeedsUIDOnly
	}
	return s.enableUIDOnly()
}

// listsStates reports whether the first listing of a connection may use addStatusOption.
func (s *session) listsStates() bool {
	return s.extensions["LIST-STATUS"] && !s.usesObjectIDs() && s.owner.coversAllFolders()
}

// allowsListingWithLogin reports whether the next connection to this server may use connectAndList. Dovecot passes the
// commands after a login on to the session. A refusal of XOAUTH2 would take the first of them for its empty line.
func (s *session) allowsListingWithLogin() bool {
	return s.client != nil && s.isDovecot && s.listsStates() && !s.limitsView() && s.owner.getAccessToken == nil
}

// connectAndList is connect and prepareConnection for one of many mailboxes, with one round trip less. If the server is
// no longer of the expected kind, it drops the connection, which the first operation then replaces.
func (s *session) connectAndList(ctx context.Context) error {
	identifying, listing := newIdentification(), s.newListing()
	listing.addStatusOption()
	if err := s.connect(ctx, append(identifying.listCommands(), listing.commands...)...); err != nil {
		return err
	}
	s.isDovecot = identifying.isDovecot()
	if !s.allowsListingWithLogin() || s.finishListing(listing) != nil {
		s.owner.listsWithLogin.Store(false)
		s.client = nil
	}
	return nil
}

// prepareConnection is identifyServer that also sets knownFolders.
func (s *session) prepareConnection() error {
	switch layout := s.owner.layout; {
	case layout.hasMailboxes && s.mailboxName == "":
		// This account only discovers the mailboxes, and may see the folders of all of them.
		return s.identifyServer()
	case layout.hasFolders:
		listing := s.newListing()
		if s.listsStates() {
			listing.addStatusOption()
		}
		if err := s.identifyServer(listing.commands...); err != nil {
			return err
		}
		return s.finishListing(listing)
	}
	target := s.owner.newOnlyFolder()
	examine := newExamineCommand(target)
	if err := s.identifyServer(examine); err != nil {
		return err
	}
	return s.verifyFolder(target, examine)
}
