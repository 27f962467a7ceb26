package imap

import (
	"context"
	"crypto/tls"
	"encoding/base64"
	"errors"
	"fmt"
	"net"
	"strings"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/connector/imap/wire"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/transport/network"
)

// connect replaces the connection with one that is logged in. identifyServer must follow.
func (s *session) connect(ctx context.Context) error {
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
	return s.logIn(ctx)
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

func (s *session) logIn(ctx context.Context) error {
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
	if err := s.execute(command); err != nil {
		return err
	}
	err := checkStatus(command)
	if failure, ok := errors.AsType[*source.Error](err); ok && failure.Code != api.SourceRateLimited {
		discardToken()
		return s.newLoginRefusal("refused %s", hint)
	}
	return err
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

// identifyServer asks what the server is, in one round trip that also runs otherCommands. A refusal leaves the defaults.
func (s *session) identifyServer(otherCommands ...*wire.Command) error {
	if len(otherCommands) > 0 && (s.limitsView() || s.owner.needsUIDOnly.Load()) {
		if err := s.identifyServer(); err != nil {
			return err
		}
		return s.execute(otherCommands...)
	}
	identify := wire.NewCommand("ID NIL", "ID")
	err := s.execute(append([]*wire.Command{wire.NewCommand("CAPABILITY"), identify}, otherCommands...)...)
	for _, response := range identify.Responses {
		s.isDovecot = response.Data.GetElement(0).FindElement("name").String() == "Dovecot"
	}
	if err != nil || !s.limitsView() {
		return err
	}
	s.owner.needsUIDOnly.Store(true)
	if len(otherCommands) > 0 {
		return errNeedsUIDOnly
	}
	return s.enableUIDOnly()
}

// prepareConnection is identifyServer that also sets knownFolders.
//
// For a source of one folder it opens the folder and reads a byte from it. In a large Maildir each of the two scans the
// directory, which can take seconds.
func (s *session) prepareConnection() error {
	switch layout := s.owner.layout; {
	case layout.hasMailboxes && s.mailboxName == "":
		// This account only discovers the mailboxes, and may see the folders of all of them.
		return s.identifyServer()
	case layout.hasFolders:
		listing := s.newListing()
		if err := s.identifyServer(listing.commands...); err != nil {
			return err
		}
		return s.finishListing(listing)
	}
	target := s.owner.newOnlyFolder()
	examine := newExamineCommand(target)
	commands := []*wire.Command{examine}
	if !s.limitsView() && !s.owner.needsUIDOnly.Load() {
		commands = append(commands, wire.NewCommand("FETCH 1 "+formatSectionItem("", 1)))
	}
	if err := s.identifyServer(commands...); err != nil {
		return err
	}
	return s.verifyFolder(target, examine)
}
