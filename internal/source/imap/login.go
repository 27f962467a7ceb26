package imap

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/base64"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/source/imap/wire"
	"github.com/fedsearch/fedsearch/internal/source/network"
)

// refusalLifetime is how long a refused login is reported without another attempt. A server delays each refusal by
// seconds, so that retries would end in a timeout that hides the cause, and might lock the account.
const refusalLifetime = 15 * time.Second

type loginRefusal struct {
	err        error
	expiryTime time.Time
}

// connect replaces the connection with one that is logged in. prepareConnection must follow.
func (s *session) connect(ctx context.Context, mailboxName string) error {
	if stored, ok := s.owner.refusalByLogin.Load(mailboxName); ok && time.Now().Before(stored.(*loginRefusal).expiryTime) {
		return stored.(*loginRefusal).err
	}
	s.replaceSocket(nil)
	s.connection = connection{mailboxName: mailboxName}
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
	loginName, discardToken := cmp.Or(s.mailboxName, options.Username), func() {}
	switch {
	case s.owner.getAccessToken != nil:
		token, discard, err := s.owner.getAccessToken(ctx, loginName)
		if err != nil {
			return err
		}
		discardToken = discard
		text, hint = s.formatAuthenticate("XOAUTH2", "user="+loginName+"\x01auth=Bearer "+token+"\x01\x01"), "oauth2, and that its token grants this mailbox"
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
		subject := "the login"
		if s.mailboxName != "" {
			subject = fmt.Sprintf("the login to the mailbox %q", s.mailboxName)
		}
		detail := fmt.Sprintf("the server refused %s; check %s", subject, hint)
		err = &source.Error{Code: api.SourceUnreachable, Detail: detail, IsAuthenticationFailure: true}
		s.owner.refusalByLogin.Store(s.mailboxName, &loginRefusal{err: err, expiryTime: time.Now().Add(refusalLifetime)})
	}
	return err
}

func (s *session) formatAuthenticate(mechanism, response string) string {
	separator := "\r\n"
	if s.extensions["SASL-IR"] {
		separator = " "
	}
	return "AUTHENTICATE " + mechanism + separator + base64.StdEncoding.EncodeToString([]byte(response))
}

// prepareConnection asks, in one round trip, what the server is. A refusal leaves the defaults.
//
// For a source of one folder it also opens the folder, and with readsByte reads from it. In a large Maildir each of the
// two scans the directory, which takes seconds, so a warm connection does that before its first request.
func (s *session) prepareConnection(readsByte bool) error {
	identify := wire.NewCommand("ID NIL", "ID")
	commands := []*wire.Command{wire.NewCommand("CAPABILITY"), identify}
	target := s.owner.newOnlyFolder(0)
	examine := newExamineCommand(target)
	if !s.owner.layout.hasFolders {
		commands = append(commands, examine)
	}
	if readsByte {
		commands = append(commands, wire.NewCommand("FETCH 1 "+formatSectionItem("", 1)))
	}
	if err := s.execute(commands...); err != nil {
		return err
	}
	for _, response := range identify.Responses {
		s.isDovecot = response.Data.GetElement(0).FindElement("name").String() == "Dovecot"
	}
	if examine.Status != nil && checkStatus(examine) == nil {
		s.selected = *target
		s.selected.folderState = parseExamineResponses(examine)
	}
	return nil
}
