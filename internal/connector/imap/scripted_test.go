package imap

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"math"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
)

// scriptedServer speaks plain IMAP4rev1, without ESEARCH or UIDNEXT, and answers FETCH in descending order.
type scriptedServer struct {
	uids []uint32
	// getReply may return the untagged replies to the command with these words, in place of those of buildReply.
	getReply func(words []string) string
	// editReply may change the untagged replies to a command. The connection closes if the result lacks its line end.
	editReply func(reply string) string
	// getStatus may replace the status "OK done" of a command. One that gets BAD has no untagged reply.
	getStatus func(command string) string
	// messageLimit, if set, cuts each result to its highest UIDs as in RFC 9738.
	messageLimit int
}

func (s scriptedServer) openConnector(t *testing.T) source.Connector { return s.openFolder(t, "", "") }

// openFolder returns a connector for the path folderName, with further keys of its entry.
func (s scriptedServer) openFolder(t *testing.T, folderName, keys string) source.Connector {
	return openConnector(t, s.startListening(t, folderName, keys))
}

// startListening returns the source entry of the server.
func (s scriptedServer) startListening(t *testing.T, folderName, keys string) string {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, listener.Close()) })
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			go s.serveConnection(connection)
		}
	}()
	return fmt.Sprintf("{name: test, type: imap, url: 'imap://%s/%s', username: a, password: b, %s}", listener.Addr(), folderName, keys)
}

func (s scriptedServer) serveConnection(connection net.Conn) {
	defer connection.Close()
	fmt.Fprint(connection, "* OK [CAPABILITY IMAP4rev1] ready\r\n")
	for lines := bufio.NewReader(connection); ; {
		line, err := lines.ReadString('\n')
		if err != nil {
			return
		}
		tag, command, _ := strings.Cut(strings.TrimSuffix(line, "\r\n"), " ")
		words, code := strings.Fields(command), ""
		if len(words) == 0 { // A client of another test has reached a reused port.
			return
		}
		status := ""
		if s.getStatus != nil {
			status = s.getStatus(command)
		}
		// The refusal of a literal also ends its command.
		if strings.HasPrefix(status, "BAD") || (status != "" && strings.HasSuffix(command, "}")) {
			fmt.Fprintf(connection, "%s %s\r\n", tag, status)
			continue
		}
		limited := s
		if words[0] == "UID" && s.messageLimit > 0 {
			limited.uids = s.selectUIDs(words[map[string]int{"SEARCH": 3, "FETCH": 2}[words[1]]])
			if len(limited.uids) > s.messageLimit {
				limited.uids = limited.uids[len(limited.uids)-s.messageLimit:]
				code = fmt.Sprintf("[MESSAGELIMIT %d %d] ", s.messageLimit, limited.uids[0])
			}
		}
		reply := limited.buildReply(words)
		if s.getReply != nil {
			reply = cmp.Or(s.getReply(words), reply)
		}
		if s.editReply != nil {
			reply = s.editReply(reply)
		}
		fmt.Fprint(connection, reply)
		if !strings.HasSuffix(reply, "\r\n") {
			return
		}
		fmt.Fprintf(connection, "%s %s\r\n", tag, cmp.Or(status, "OK "+code+"done"))
	}
}

func (s scriptedServer) buildReply(words []string) string {
	var reply strings.Builder
	switch {
	case words[0] == "EXAMINE":
		fmt.Fprintf(&reply, "* %d EXISTS\r\n* OK [UIDVALIDITY 7] valid\r\n", len(s.uids))
	case words[0] == "LIST":
		reply.WriteString("* LIST () NIL INBOX\r\n")
	case words[0] == "STATUS":
		fmt.Fprintf(&reply, "* STATUS inbox (MESSAGES %d UIDVALIDITY 7)\r\n", len(s.uids))
	case words[0] != "UID":
		reply.WriteString("* CAPABILITY IMAP4rev1\r\n")
	case words[1] == "SEARCH":
		reply.WriteString("* SEARCH")
		for _, uid := range s.selectUIDs(words[3]) {
			fmt.Fprintf(&reply, " %d", uid)
		}
		reply.WriteString("\r\n")
	default:
		for _, uid := range slices.Backward(s.selectUIDs(words[2])) {
			fmt.Fprintf(&reply, `* 1 FETCH (UID %d INTERNALDATE "01-Mar-2024 08:00:00 +0000" `+
				`BODYSTRUCTURE ("text" "plain" NIL NIL NIL "7bit" 5 1) BODY[HEADER.FIELDS (Date)]<0> "" BODY[1]<0> "zebra" BODY[TEXT]<0> {5}`+"\r\nzebra)\r\n", uid)
		}
	}
	if reply.Len() == 0 {
		return "* OK no message\r\n"
	}
	return reply.String()
}

func (s scriptedServer) selectUIDs(set string) []uint32 {
	var selected []uint32
	for text := range strings.SplitSeq(set, ",") {
		var first, last uint32
		_, _ = fmt.Sscanf(text, "%d:%d", &first, &last) // A single UID has no last.
		for _, uid := range s.uids {
			if uid >= first && uid <= max(first, last) {
				selected = append(selected, uid)
			}
		}
	}
	return selected
}

func TestSparseUIDs(t *testing.T) {
	connector := scriptedServer{uids: []uint32{5, 6, 7, 4096, 4097, 1e6, 3e9, math.MaxUint32 - 1, math.MaxUint32}}.openConnector(t)
	expected := strings.Fields("5 6 7 4096 4097 1000000 3000000000 4294967294 4294967295")
	for _, limit := range []int{1, 2, 100} {
		rows := conformance.ReadRows(t, connector, source.PageRequest{Limit: limit})
		require.Equal(t, expected, conformance.ListIDs(rows))
		for index, row := range rows {
			remainder := conformance.ReadRows(t, connector, source.PageRequest{Cursor: source.NewCursor(row.Cursor)})
			require.Equal(t, expected[index+1:], conformance.ListIDs(remainder))
		}
	}
}

func TestFaultyServer(t *testing.T) {
	afterUID3 := cursorLayout{}.newUIDCursor(uidPosition{location: location{folderKey: 7, uid: 3}})
	for _, test := range []struct {
		original, replacement string
		expected              api.SourceCode
	}{
		{"SEARCH 5", "SEARCH 2 5", api.SourceCursorLoop},
		{"UIDVALIDITY 7", "UIDNEXT 7", api.SourceInvalidResponse},
		{"zebra)\r\n", "ze", api.SourceUnreachable},
		{"zebra)", "zebra))", api.SourceInvalidResponse},
	} {
		server := scriptedServer{uids: []uint32{5}, editReply: strings.NewReplacer(test.original, test.replacement).Replace}
		conformance.RequireFailure(t, server.openConnector(t), source.PageRequest{Cursor: afterUID3}, test.expected, "")
	}
}

func TestResumeAfterLostConnection(t *testing.T) {
	var isDown atomic.Bool
	connector := scriptedServer{uids: []uint32{5, 6}, editReply: func(reply string) string {
		if isDown.Swap(false) {
			return "*"
		}
		return reply
	}}.openConnector(t)
	_, next, err := conformance.FetchRows(t.Context(), connector, source.PageRequest{Limit: 1})
	require.NoError(t, err)
	isDown.Store(true)
	conformance.RequireFailure(t, connector, source.PageRequest{Cursor: next}, api.SourceUnreachable, "")
	assert.Equal(t, []string{"6"}, conformance.ListIDs(conformance.ReadRows(t, connector, source.PageRequest{Cursor: next})))
}

func TestUnsolicitedFlagsAreIgnored(t *testing.T) {
	addFlags := strings.NewReplacer("* 1 FETCH", "* 1 FETCH (UID 5 FLAGS ())\r\n* 1 FETCH").Replace
	conformance.CheckSearches(t, scriptedServer{uids: []uint32{5}, editReply: addFlags}.openConnector(t), map[string]string{"zebra": "5"})
}

func TestMessageLimit(t *testing.T) {
	server := scriptedServer{messageLimit: 7}
	for uid := range uint32(40) {
		server.uids = append(server.uids, 1+3*uid)
	}
	for _, capability := range []string{"IMAP4rev1", "IMAP4rev1 MESSAGELIMIT=7"} {
		server.editReply = strings.NewReplacer("IMAP4rev1", capability, "UIDVALIDITY 7)", "UIDVALIDITY 7 UIDNEXT 119)", "valid\r\n", "\r\n* OK [UIDNEXT 119]\r\n").Replace
		for _, order := range []source.Order{source.OrderSource, source.OrderNewest} {
			assert.Len(t, conformance.ReadRows(t, server.openConnector(t), source.PageRequest{Order: order}), len(server.uids), capability)
		}
	}
}

type refusingAccount struct{ err error }

func (a refusingAccount) Reserve(int) error { return a.err }

func TestErrorOfMemoryAccountIsReturned(t *testing.T) {
	errFull := errors.New("full")
	_, _, err := conformance.FetchRows(t.Context(), scriptedServer{uids: []uint32{5}}.openConnector(t), source.PageRequest{Memory: refusingAccount{errFull}})
	assert.Same(t, errFull, err)
}

// A cancelled request can close its connection within a command.
func TestScriptedServerIgnoresAnIncompleteCommand(t *testing.T) {
	client, server := net.Pipe()
	go func() {
		defer client.Close()
		_, _ = bufio.NewReader(client).ReadString('\n')
		fmt.Fprint(client, "f1")
	}()
	commandCount := 0
	scriptedServer{getStatus: func(string) string { commandCount++; return "" }}.serveConnection(server)
	require.Zero(t, commandCount)
}
