//go:build connectors

package imap

import (
	"bufio"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/emersion/go-imap/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

var moveSeedCount = flag.Uint64("move-seeds", 16, "the number of seeds of RepeatedMovesDuringARequest")

// startCommandProxy returns the address of a proxy that forwards one command at a time, and calls beforeCommand before each.
func startCommandProxy(t *testing.T, serverAddress string, beforeCommand func()) string {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, listener.Close()) })
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			go func() {
				defer client.Close()
				if server, err := new(net.Dialer).DialContext(t.Context(), "tcp", serverAddress); err == nil {
					defer server.Close()
					forwardCommands(client, server, beforeCommand)
				}
			}()
		}
	}()
	return listener.Addr().String()
}

func forwardCommands(client, server net.Conn, beforeCommand func()) {
	commands, responses := bufio.NewReader(client), bufio.NewReader(io.TeeReader(server, client))
	for tag := "*"; ; {
		response, err := responses.ReadString('\n')
		if err != nil {
			return
		}
		isCompletion := strings.HasPrefix(response, tag+" ")
		if !isCompletion && !strings.HasPrefix(response, "+") {
			continue
		}
		line, err := commands.ReadString('\n')
		if err != nil {
			return
		}
		if isCompletion {
			tag, _, _ = strings.Cut(line, " ")
			beforeCommand()
		}
		_, _ = io.WriteString(server, line) // The next read observes a failure.
	}
}

// testMoveDuringARequest moves a message before each command of a walk in turn.
func (f fixture) testMoveDuringARequest(t *testing.T) {
	f.CreateMailbox(t, "a", generateMessages("a", 2))
	f.CreateMailbox(t, "b", generateMessages("b", 2))
	f.CreateMailbox(t, "empty", nil)
	client := f.Connect(t)
	moveLastMessage := func(origin, target string) {
		selected, err := client.Select(origin, nil).Wait()
		if assert.NoError(t, err) {
			_, err = client.Move(imap.SeqSetNum(selected.NumMessages), target).Wait()
			assert.NoError(t, err)
			assert.NoError(t, client.Unselect().Wait())
		}
	}
	var remainingCommandCount atomic.Int64
	var change atomic.Pointer[func()]
	address := startCommandProxy(t, f.Address(), func() {
		if remainingCommandCount.Add(-1) == 0 {
			(*change.Load())()
		}
	})
	connector := openConnector(t, strings.Replace(f.FormatEntry("*"), f.Address(), address, 1)+"sortable: true")
	for _, order := range []source.Order{source.OrderSource, source.OrderNewest} {
		for _, move := range [][2]string{{"a", "b"}, {"b", "a"}, {"a", "empty"}, {"b", "created"}} {
			for commandNumber := int64(1); ; commandNumber++ {
				origin, target, isCreated := move[0], move[1], move[1] == "created"
				if isCreated {
					target = fmt.Sprintf("created-%v-%d", order, commandNumber)
				}
				change.Store(new(func() {
					if !isCreated || assert.NoError(t, client.Create(target, nil).Wait()) {
						moveLastMessage(origin, target)
					}
				}))
				conformance.ReadRows(t, connector, source.PageRequest{Order: order}) // The connection then knows of all earlier changes.
				remainingCommandCount.Store(commandNumber)
				rows := conformance.ReadRows(t, connector, source.PageRequest{Order: order})
				if remainingCommandCount.Swap(0) > 0 {
					break
				}
				assert.Subset(t, listMember(t, rows, "subject"), []string{"a0", "a1", "b0", "b1"}, "order %v, move %v, command %d", order, move, commandNumber)
				moveLastMessage(target, origin)
				if isCreated {
					require.NoError(t, client.Delete(target).Wait())
				}
			}
		}
	}
}

// openBusyMailbox returns a connector to a mailbox with 2 old messages, in which one message is delivered and another deleted before each command.
// With delaysExpunge, each deleted message exists during one command.
func (f fixture) openBusyMailbox(t *testing.T, delaysExpunge bool) source.Connector {
	f.CreateMailbox(t, "old", generateMessages("old", 2))
	f.CreateMailbox(t, "trash", nil)
	f.CreateMailbox(t, "new", nil)
	client := f.Connect(t)
	var (
		mutex        sync.Mutex
		arrivalCount int
		isStopped    bool
	)
	t.Cleanup(func() {
		mutex.Lock()
		defer mutex.Unlock()
		isStopped = true
	})
	_, err := client.Select("trash", nil).Wait()
	require.NoError(t, err)
	address := startCommandProxy(t, f.Address(), func() {
		mutex.Lock()
		defer mutex.Unlock()
		if isStopped {
			return
		}
		arrivalCount++
		content := fmt.Sprintf("Subject: new\r\nDate: 1 Mar 2030 08:00:00 +0000\r\nMessage-ID: <%d@example.com>\r\n\r\nText\r\n", arrivalCount)
		var changeErr error
		if delaysExpunge {
			changeErr = client.Expunge().Close()
		}
		for _, name := range []string{"new", "trash"} {
			command := client.Append(name, int64(len(content)), &imap.AppendOptions{Flags: map[string][]imap.Flag{"trash": {imap.FlagDeleted}}[name]})
			_, writeErr := io.WriteString(command, content)
			closeErr := command.Close()
			_, err := command.Wait()
			changeErr = errors.Join(changeErr, writeErr, closeErr, err)
		}
		if !delaysExpunge {
			changeErr = errors.Join(changeErr, client.Expunge().Close())
		}
		assert.NoError(t, changeErr)
	})
	return openConnector(t, strings.Replace(f.FormatEntry("*"), f.Address(), address, 1)+"sortable: true")
}

func (f fixture) testUnrelatedChangesDuringARequest(t *testing.T) {
	connector := f.openBusyMailbox(t, false)
	for _, order := range []source.Order{source.OrderSource, source.OrderOldest} {
		rows, next, err := conformance.FetchRows(t.Context(), connector, source.PageRequest{Order: order, Limit: 2})
		require.NoError(t, err, "order %v", order)
		assert.Len(t, rows, 2)
		assert.True(t, next.Valid)
	}
}

func TestWalkEndsUnderConstantArrivalsAndDeletions(t *testing.T) {
	for name, order := range map[string]source.Order{"interleave": source.OrderSource, "newest": source.OrderNewest} {
		t.Run(name, func(t *testing.T) {
			connector := fixture{testserver.StartDovecot(t).MailServer}.openBusyMailbox(t, order == source.OrderNewest)
			request := conformance.NewRequest(t, connector, "subject:old0 OR subject:old1")
			request.Order = order
			var subjects []string
			for replyCount := 0; replyCount == 0 || request.Cursor.Valid; replyCount++ {
				require.Less(t, replyCount, 20, "the walk does not end")
				rows, next, err := conformance.FetchRows(t.Context(), connector, request)
				require.NoError(t, err)
				subjects, request.Cursor = append(subjects, listMember(t, rows, "subject")...), next
			}
			assert.ElementsMatch(t, []string{"old0", "old1"}, subjects)
		})
	}
}

// testRepeatedMovesDuringARequest moves one message between 3 folders before random commands.
func (f fixture) testRepeatedMovesDuringARequest(t *testing.T) {
	names := []string{"a", "b", "c"}
	for _, name := range names {
		f.CreateMailbox(t, name, generateMessages(name, 1))
	}
	client := f.Connect(t)
	var change atomic.Pointer[func()]
	var mutex sync.Mutex
	address := startCommandProxy(t, f.Address(), func() {
		mutex.Lock()
		defer mutex.Unlock()
		if apply := change.Load(); apply != nil {
			(*apply)()
		}
	})
	connector := openConnector(t, strings.Replace(f.FormatEntry("*"), f.Address(), address, 1)+"sortable: true")
	folderIndex := 0
	for seed := range *moveSeedCount {
		random := rand.New(rand.NewPCG(seed, 3))
		moveCount, commandsPerMove := 2+random.IntN(20), 2+random.IntN(12)
		change.Store(new(func() {
			if moveCount == 0 || random.IntN(commandsPerMove) > 0 {
				return
			}
			selected, err := client.Select(names[folderIndex], nil).Wait()
			moveCount, folderIndex = moveCount-1, (folderIndex+1+random.IntN(2))%len(names)
			if assert.NoError(t, err) {
				_, err = client.Move(imap.SeqSetNum(selected.NumMessages), names[folderIndex]).Wait()
				assert.NoError(t, errors.Join(err, client.Unselect().Wait()))
			}
		}))
		request := source.PageRequest{Order: []source.Order{source.OrderSource, source.OrderNewest}[seed%2]}
		var subjects []string
		for isFinished := false; !isFinished; {
			rows, next, err := conformance.FetchRows(t.Context(), connector, request)
			if err != nil {
				require.ErrorContains(t, err, "deleted or moved")
				continue
			}
			subjects, request.Cursor, isFinished = append(subjects, listMember(t, rows, "subject")...), next, !next.Valid
		}
		mutex.Lock()
		change.Store(nil)
		mutex.Unlock()
		assert.Subset(t, subjects, []string{"a0", "b0", "c0"}, "seed %d", seed)
	}
}

func TestMessageThatMovesThroughAnEmptyFolderIsDelivered(t *testing.T) {
	t.Parallel()
	runTests(t, testserver.StartDovecot(t).MailServer, map[string]func(fixture, *testing.T){
		"Interleave": func(f fixture, t *testing.T) { f.testMoveThroughAnEmptyFolder(t, source.OrderSource) },
		"Oldest":     func(f fixture, t *testing.T) { f.testMoveThroughAnEmptyFolder(t, source.OrderOldest) },
	})
}

// testMoveThroughAnEmptyFolder moves a message into an empty folder and out of it, before pairs of commands of a walk.
func (f fixture) testMoveThroughAnEmptyFolder(t *testing.T, order source.Order) {
	f.CreateMailbox(t, "origin", generateMessages("origin", 2))
	f.CreateMailbox(t, "target", generateMessages("target", 1))
	f.CreateMailbox(t, "transit", nil)
	f.CreateMailbox(t, "unchanged", generateMessages("unchanged", 1)) // The server reports an arrival in the folder that was opened last.
	client := f.Connect(t)
	route := []string{"origin", "transit", "target", "origin"}
	var (
		mutex                   sync.Mutex
		moveCount, commandCount int
		commandNumbers          []int
	)
	moveMessage := func() {
		selected, err := client.Select(route[moveCount], nil).Wait()
		moveCount++
		if assert.NoError(t, err) {
			_, err = client.Move(imap.SeqSetNum(selected.NumMessages), route[moveCount]).Wait()
			assert.NoError(t, errors.Join(err, client.Unselect().Wait()))
		}
	}
	address := startCommandProxy(t, f.Address(), func() {
		mutex.Lock()
		defer mutex.Unlock()
		if commandCount++; slices.Contains(commandNumbers, commandCount) {
			moveMessage()
		}
	})
	connector := openConnector(t, strings.Replace(f.FormatEntry("*"), f.Address(), address, 1)+"sortable: true")
	// The first listing has 7 commands. These ranges cover the searches that follow it, and the second listing.
	for first := 6; first <= 10; first++ {
		for second := first + 1; second <= 26; second++ {
			request := source.PageRequest{Order: order}
			conformance.ReadRows(t, connector, request) // The connection then knows of all earlier changes.
			mutex.Lock()
			moveCount, commandCount, commandNumbers = 0, 0, []int{first, second}
			mutex.Unlock()
			subjects := listMember(t, conformance.ReadRows(t, connector, request), "subject")
			assert.Subset(t, subjects, []string{"origin0", "origin1", "target0"}, "commands %d and %d", first, second)
			mutex.Lock()
			for commandNumbers = nil; moveCount < len(route)-1; {
				moveMessage()
			}
			mutex.Unlock()
		}
	}
}
