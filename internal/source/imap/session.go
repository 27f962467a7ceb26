package imap

import (
	"context"
	"crypto/tls"
	"errors"
	"net"

	"github.com/emersion/go-imap/v2"
	"github.com/emersion/go-imap/v2/imapclient"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/source/httpsource"
)

// session is an authenticated connection. After an error it must be closed.
type session struct {
	*connector
	socket net.Conn
	client *imapclient.Client
}

func (c *connector) openSession(ctx context.Context) (*session, error) {
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", c.endpoint.address)
	if err != nil {
		return nil, httpsource.ClassifyTransportError(err)
	}
	s := &session{connector: c, socket: socket}
	defer s.closeOnCancel(ctx)()
	if err := s.logIn(ctx); err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

func (s *session) logIn(ctx context.Context) error {
	clientOptions := &imapclient.Options{TLSConfig: s.endpoint.tlsConfig, WordDecoder: wordDecoder}
	switch {
	case s.endpoint.tlsConfig == nil:
		s.client = imapclient.New(s.socket, clientOptions)
	case s.endpoint.usesStartTLS:
		var err error
		if s.client, err = imapclient.NewStartTLS(s.socket, clientOptions); err != nil {
			return classifyError("STARTTLS", err)
		}
	default:
		secured := tls.Client(s.socket, s.endpoint.tlsConfig)
		if err := secured.HandshakeContext(ctx); err != nil {
			return httpsource.ClassifyTransportError(err)
		}
		s.client = imapclient.New(secured, clientOptions)
	}
	if err := s.client.WaitGreeting(); err != nil {
		return classifyError("the connection", err)
	}
	return classifyError("LOGIN", s.client.Login(s.options.Username, s.options.Password).Wait())
}

// closeOnCancel interrupts the client's calls, which take no context, until the returned function is called.
func (s *session) closeOnCancel(ctx context.Context) func() bool {
	return context.AfterFunc(ctx, s.Close)
}

// Close sends no LOGOUT, because a read-only session has nothing to save.
func (s *session) Close() { _ = s.socket.Close() }

func (s *session) Ping(ctx context.Context) error {
	defer s.closeOnCancel(ctx)()
	return classifyError("NOOP", s.client.Noop().Wait())
}

// examineMailbox opens the mailbox read-only. Every request starts with it, pipelined with its other commands, so
// that it sees the current messages and the current UIDVALIDITY whichever connection it gets.
func (s *session) examineMailbox() *imapclient.SelectCommand {
	return s.client.Select(s.endpoint.mailbox, &imap.SelectOptions{ReadOnly: true})
}

// waitForMailbox checks that the UIDs of after, which may be the start, still mean the same messages.
func waitForMailbox(command *imapclient.SelectCommand, after position) (*imap.SelectData, error) {
	mailbox, err := command.Wait()
	switch {
	case err != nil:
		return nil, classifyError("EXAMINE", err)
	case mailbox.UIDValidity == 0:
		return nil, source.Errorf(api.SourceInvalidResponse, "the mailbox has no UIDVALIDITY")
	case !after.isStart() && mailbox.UIDValidity != after.uidValidity:
		return nil, source.Errorf(api.SourceChanged, "the UIDVALIDITY of the mailbox has changed")
	default:
		return mailbox, nil
	}
}

// sendSearch sends a UID SEARCH, with options if the server has the extension ESEARCH.
func (s *session) sendSearch(criteria imap.SearchCriteria, options imap.SearchOptions) *imapclient.SearchCommand {
	if !s.client.Caps().Has(imap.CapESearch) {
		return s.client.UIDSearch(&criteria, nil)
	}
	return s.client.UIDSearch(&criteria, &options)
}

func (s *session) countMessages(filter query.Filter) (api.HitCount, error) {
	examine := s.examineMailbox()
	if filter.Kind == query.KindTrue {
		mailbox, err := waitForMailbox(examine, position{})
		if err != nil {
			return api.HitCount{}, err
		}
		return api.HitCount{Count: int64(mailbox.NumMessages), Exact: true}, nil
	}
	search := s.sendSearch(s.buildCriteria(filter), imap.SearchOptions{ReturnCount: true})
	if _, err := waitForMailbox(examine, position{}); err != nil {
		return api.HitCount{}, err
	}
	result, err := search.Wait()
	if err != nil {
		return api.HitCount{}, classifyError("SEARCH", err)
	}
	count := int64(result.Count)
	ranges, _ := result.All.(imap.UIDSet)
	for _, uids := range ranges {
		count += int64(uids.Stop-uids.Start) + 1
	}
	return api.HitCount{Count: count}, nil
}

var hintByCommand = map[string]string{
	"STARTTLS": "; use imaps:// or enable STARTTLS on the server",
	"LOGIN":    "; check username and password",
	"EXAMINE":  "; check the mailbox in url",
}

// classifyError leaves out the server's text, which may quote a search key.
func classifyError(command string, err error) error {
	if err == nil {
		return nil
	}
	refusal, ok := errors.AsType[*imap.Error](err)
	switch {
	case !ok:
		return httpsource.ClassifyTransportError(err)
	case refusal.Code == imap.ResponseCodeLimit, refusal.Code == imap.ResponseCodeUnavailable, refusal.Code == "THROTTLED":
		return source.Errorf(api.SourceRateLimited, "the server refused %s with %s; it may limit the connections of a user",
			command, refusal.Code)
	case refusal.Type == imap.StatusResponseTypeBad:
		return source.Errorf(api.SourceInvalidResponse, "the server does not support %s%s", command, hintByCommand[command])
	default:
		return source.Errorf(api.SourceUnreachable, "the server refused %s%s", command, hintByCommand[command])
	}
}
