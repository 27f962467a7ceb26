package imap

import (
	"context"
	"math"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/connector/imap/wire"
	"github.com/fedsearch/fedsearch/internal/scheduler/profile"
	"github.com/fedsearch/fedsearch/internal/source"
)

// memoryFactor covers the decoded text and the row besides the bytes that were received.
const memoryFactor = 3

// session is a slot of the pool of one mailbox. It holds at most one connection, and replaces one that is lost.
type session struct {
	owner *connector
	// mailboxName is "" for the account username.
	mailboxName string
	// mutex guards socket and isClosed, because Close interrupts an operation.
	mutex    sync.Mutex
	socket   net.Conn
	isClosed bool

	connection
	// refusalCountByName holds, by encoded name, the consecutive refusals of each folder, up to confirmedRefusalCount.
	refusalCountByName map[string]int
	// meter caches getMeter.
	meter *downloadMeter
	// account, monitor and recorder belong to the current or the last request.
	account  source.MemoryAccount
	monitor  source.Monitor
	recorder *profile.Source
	// hasArrivals and hasExpunges are true if the server has reported such changes to a folder while it was open.
	hasArrivals, hasExpunges bool
	// removalKeys lists those of knownFolders that this attempt has found to have lost a message.
	removalKeys []uint32
}

// connection is the state that ends with the socket.
type connection struct {
	// client is nil if there is no connection.
	client     *wire.Conn
	extensions map[string]bool
	isDovecot  bool
	// isUIDOnly is true if the server uses no sequence numbers (RFC 9586).
	isUIDOnly bool
	// hasUnavailableFetch is true if the server has refused a FETCH of this attempt as unavailable.
	hasUnavailableFetch bool
	// messageLimit is the most messages that the server processes in one command (RFC 9738). wasCut is true if it has
	// cut a result.
	messageLimit uint32
	wasCut       bool
	// knownFolders is the last result of listFolders. It saves a round trip, and every use verifies it.
	knownFolders []folder
	// refusedFolders lists the folders of that listing that the server does not open. They have no key and no state.
	refusedFolders []folder
}

// openSession logs in and lists the folders, so that a request on a warm connection takes one round trip.
func (c *connector) openSession(ctx context.Context, mailboxName string) (*session, error) {
	s := &session{owner: c, mailboxName: mailboxName}
	s.attachRequest(ctx, nil)
	defer s.closeOnCancel(ctx)()
	connect, listsWithLogin := func() error { return s.connect(ctx) }, mailboxName != "" && c.listsWithLogin.Load()
	if listsWithLogin {
		connect = func() error { return s.connectAndList(ctx) }
	}
	if err := connect(); err != nil {
		s.Close()
		return nil, unwrapStaleError(err)
	}
	if listsWithLogin {
		return s, nil
	}
	// The request meets any failure from here on again, and reports it.
	if err := s.prepareConnection(); source.IsAuthenticationFailure(err) {
		s.Close()
		return nil, err
	} else if err != nil {
		s.client = nil
	}
	if mailboxName != "" && s.allowsListingWithLogin() {
		c.listsWithLogin.Store(true)
	}
	return s, nil
}

func (s *session) attachRequest(ctx context.Context, account source.MemoryAccount) {
	s.account = account
	s.monitor = source.GetMonitor(ctx)
	s.recorder = profile.FromContext(ctx)
}

// reconnect replaces the connection if it was lost.
func (s *session) reconnect(ctx context.Context) error {
	if s.client != nil {
		return nil
	}
	span := s.recorder.StartConnect()
	defer span.End()
	err := s.connect(ctx)
	if err == nil {
		err = s.identifyServer()
	}
	if err != nil {
		s.client = nil
	}
	return err
}

// startAttempt forgets the changes that the server has reported.
func (s *session) startAttempt(ctx context.Context) error {
	if err := s.reconnect(ctx); err != nil {
		return err
	}
	s.hasUnavailableFetch = false
	s.hasArrivals = false
	s.hasExpunges = false
	s.removalKeys = nil
	return nil
}

// replaceSocket closes the current socket, and socket too if the session is closed.
func (s *session) replaceSocket(socket net.Conn) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.socket != nil {
		_ = s.socket.Close()
	}
	s.socket = socket
	if s.isClosed && socket != nil {
		_ = socket.Close()
	}
}

// closeOnCancel interrupts the client's calls, which take no context, until the returned function is called.
func (s *session) closeOnCancel(ctx context.Context) func() bool {
	return context.AfterFunc(ctx, s.Close)
}

// Close sends no LOGOUT, because a read-only session has nothing to save.
func (s *session) Close() {
	s.mutex.Lock()
	s.isClosed = true
	s.mutex.Unlock()
	s.replaceSocket(nil)
}

func (s *session) Ping(ctx context.Context) error {
	if s.client == nil {
		return nil
	}
	s.attachRequest(ctx, nil)
	defer s.closeOnCancel(ctx)()
	return s.execute(wire.NewCommand("CAPABILITY"))
}

// monitoredStream reports the bytes that a session receives to its request.
type monitoredStream struct {
	net.Conn
	session *session
}

func (m monitoredStream) Read(buffer []byte) (int, error) {
	byteCount, err := m.Conn.Read(buffer)
	m.session.monitor.RecordBytes(byteCount)
	m.session.recorder.AddBytes(byteCount)
	if meter := m.session.getMeter(); meter != nil {
		meter.recordBytes(byteCount)
	}
	return byteCount, err
}

func (s *session) attachClient(stream net.Conn) {
	s.client = wire.NewConn(monitoredStream{stream, s}, func(byteCount int) error {
		if s.account == nil {
			return nil
		}
		if err := s.account.Reserve(memoryFactor * byteCount); err != nil {
			return localError{err}
		}
		return nil
	})
	s.client.Observe = s.observeResponse
	s.extensions = nil
	s.messageLimit = math.MaxUint32
}

// observeResponse records what a server may report during any command.
func (s *session) observeResponse(response *wire.Response, isAccepted bool) {
	if response.IsTagged() {
		s.monitor.RecordProgress()
	}
	switch {
	case response.Name == "CAPABILITY":
		var names []string
		for _, value := range response.Data.List {
			names = append(names, value.String())
		}
		s.setCapabilities(names)
	case response.HasCode("CAPABILITY"):
		s.setCapabilities(response.Code[1:])
	case response.HasCode("MESSAGELIMIT"):
		s.wasCut = true
		s.lowerMessageLimit(append(response.Code, "")[1])
	case response.Name == "EXISTS" && !isAccepted:
		s.hasArrivals = true
	case response.Name == "EXPUNGE" || response.Name == "VANISHED" || response.HasCode("EXPUNGEISSUED"):
		s.hasExpunges = true
	}
}

func (s *session) setCapabilities(names []string) {
	s.extensions = map[string]bool{}
	for _, name := range names {
		name = strings.ToUpper(name)
		s.extensions[name] = true
		if limit, hasLimit := strings.CutPrefix(name, "MESSAGELIMIT="); hasLimit {
			s.lowerMessageLimit(limit)
		}
	}
	s.client.HasNonSynchronizingLiterals = s.extensions["LITERAL+"]
}

func (s *session) lowerMessageLimit(text string) {
	if limit := (wire.Value{Bytes: []byte(text)}).ParseNumber(); limit > 0 {
		s.messageLimit = min(s.messageLimit, limit)
	}
}

// newUnselectCommand returns a command that closes the open folder. A failed EXAMINE does that on any server (RFC 3691,
// section 1). CLOSE would make Dovecot synchronize the folder.
func (s *session) newUnselectCommand() *wire.Command {
	if s.extensions["UNSELECT"] {
		return &wire.Command{Text: "UNSELECT", IsBarrier: true}
	}
	return newExamineCommand(&folder{encodedName: "fedsearch-nonexistent-folder"})
}

// execute runs a pipeline. It fails only if the connection does, or if the server has throttled a command or cut a result.
//
// Invariant: no folder stays open after a pipeline. If another folder takes the name of an open one, Dovecot answers STATUS
// for the old folder, and on mdbox and sdbox the next NOOP, SEARCH or FETCH resets the index of the new folder for all clients.
func (s *session) execute(commands ...*wire.Command) error {
	if len(commands) == 0 {
		return nil
	}
	if slices.ContainsFunc(commands, func(command *wire.Command) bool { return command.IsBarrier }) {
		commands = append(slices.Clip(commands), s.newUnselectCommand())
	}
	s.wasCut = false
	span, startTime := s.recorder.StartRequest(), time.Now()
	err := s.client.Execute(commands...)
	span.End()
	if err != nil {
		s.client = nil
	} else if duration := int64(time.Since(startTime)); duration < s.owner.minRoundTrip.Load() {
		s.owner.minRoundTrip.Store(duration)
	}
	// Exchange closes the connection after it has throttled several commands.
	for _, command := range commands {
		if isThrottled(getCommandName(command), command.Status) {
			return checkStatus(command)
		}
		s.hasUnavailableFetch = s.hasUnavailableFetch || command.Status != nil && isUnavailable(command.Status)
		if isUnconnected(command.Status) {
			s.client = nil
			return s.newLoginRefusal("accepted %s, but gives it no access", "that the user has the rights to the mailbox "+
				"(FullAccess on Exchange), that IMAP is enabled for it, and that the login is its primary address")
		}
	}
	switch {
	case err != nil:
		return classifyConnectionError(err)
	case s.wasCut:
		s.knownFolders = nil
		return staleError{source.Errorf(api.SourceInvalidResponse, "the server cuts its results below its own MESSAGELIMIT")}
	default:
		return nil
	}
}
