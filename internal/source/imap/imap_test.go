package imap

import (
	"bufio"
	"fmt"
	"math"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/emersion/go-imap/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/source/conformance"
)

func openConnector(t *testing.T, entry string) source.Connector {
	return conformance.NewSubject(t, Open, entry).OpenConnector(t)
}

func TestInvalidConfiguration(t *testing.T) {
	const valid = "url: 'imap://127.0.0.1', username: a, password: secret"
	conformance.CheckRejections(t, Open, map[string]string{
		"url: 'https://127.0.0.1', username: a, password: secret":         "imaps://host/mailbox",
		"url: 'imap://a:secret@127.0.0.1', username: a, password: secret": "no user name",
		"url: 'imap://127.0.0.1', username: a":                            "password",
		valid + ", password_file: absent":                                 "only one",
		valid + ", server_search: all":                                    "none, headers or text",
		valid + ", max_cursor_bytes: 4":                                   "at least 8",
		valid + ", fields: {from: {type: text}}":                          "fixed",
	})
}

func TestRemoteHostRequiresTLS(t *testing.T) {
	c := openConnector(t, "{name: test, type: imap, url: 'imap://mail.example/Archive/2024', username: a, password: b}").(*connector)
	assert.Equal(t, "mail.example:143", c.endpoint.address)
	assert.Equal(t, "Archive/2024", c.endpoint.mailbox)
	assert.Equal(t, "mail.example", c.endpoint.tlsConfig.ServerName)
}

// scriptedServer speaks plain IMAP4rev1, without ESEARCH or UIDNEXT, and answers FETCH in descending order.
type scriptedServer struct {
	uids []imap.UID
	// editReply may change the untagged replies to a command. The connection closes if the result lacks its line end.
	editReply func(reply string) string
}

func (s scriptedServer) openConnector(t *testing.T) source.Connector {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, listener.Close()) })
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			go s.serveConnection(connection)
		}
	}()
	return openConnector(t, fmt.Sprintf("{name: test, type: imap, url: 'imap://%s', username: a, password: b}", listener.Addr()))
}

func (s scriptedServer) serveConnection(connection net.Conn) {
	defer connection.Close()
	fmt.Fprint(connection, "* OK [CAPABILITY IMAP4rev1] ready\r\n")
	for lines := bufio.NewScanner(connection); lines.Scan(); {
		tag, command, _ := strings.Cut(lines.Text(), " ")
		reply := s.buildReply(strings.Fields(command))
		if s.editReply != nil {
			reply = s.editReply(reply)
		}
		if fmt.Fprint(connection, reply); !strings.HasSuffix(reply, "\r\n") {
			return
		}
		fmt.Fprintf(connection, "%s OK done\r\n", tag)
	}
}

func (s scriptedServer) buildReply(words []string) string {
	var reply strings.Builder
	switch {
	case words[0] == "EXAMINE":
		fmt.Fprintf(&reply, "* %d EXISTS\r\n* OK [UIDVALIDITY 7] valid\r\n", len(s.uids))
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
			fmt.Fprintf(&reply, `* 1 FETCH (UID %d INTERNALDATE "01-Mar-2024 08:00:00 +0000" ENVELOPE (%sNIL) `+
				`BODYSTRUCTURE ("text" "plain" NIL NIL NIL "7bit" 5 1) BODY[TEXT]<0> {5}`+"\r\nzebra)\r\n", uid, strings.Repeat("NIL ", 9))
		}
	}
	return reply.String()
}

func (s scriptedServer) selectUIDs(set string) []imap.UID {
	var selected []imap.UID
	for text := range strings.SplitSeq(set, ",") {
		var first, last imap.UID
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
	connector := scriptedServer{uids: []imap.UID{5, 6, 7, 4096, 4097, 1e6, 3e9, math.MaxUint32 - 1, math.MaxUint32}}.openConnector(t)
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
	for _, test := range []struct {
		original, replacement string
		expected              api.SourceCode
	}{
		{"SEARCH 5", "SEARCH 5 999999", api.SourceCursorLoop},
		{"UIDVALIDITY 7", "UIDNEXT 7", api.SourceInvalidResponse},
		{"zebra)\r\n", "ze", api.SourceUnreachable},
		{"* 1 FETCH", "* 1 FETCH (UID 5 FLAGS ())\r\n* 1 FETCH", api.SourceUnreachable},
	} {
		server := scriptedServer{uids: []imap.UID{5}, editReply: strings.NewReplacer(test.original, test.replacement).Replace}
		conformance.RequireFailure(t, server.openConnector(t), source.PageRequest{}, test.expected, "")
	}
}

func TestResumeAfterLostConnection(t *testing.T) {
	var isDown atomic.Bool
	connector := scriptedServer{uids: []imap.UID{5, 6}, editReply: func(reply string) string {
		if isDown.Swap(false) {
			return "* BYE shutting down\r\n*"
		}
		return reply
	}}.openConnector(t)
	_, next, err := conformance.FetchRows(t.Context(), connector, source.PageRequest{Limit: 1})
	require.NoError(t, err)
	isDown.Store(true)
	conformance.RequireFailure(t, connector, source.PageRequest{Cursor: next}, api.SourceUnreachable, "")
	assert.Equal(t, []string{"6"}, conformance.ListIDs(conformance.ReadRows(t, connector, source.PageRequest{Cursor: next})))
}

func FuzzCursor(f *testing.F) {
	f.Add(position{uidValidity: 1, uid: 9, upcoming: []imap.UID{10, 11, 12, 90, 7000, 7001, math.MaxUint32}}.encodeUIDCursor(24), uint8(3))
	f.Fuzz(func(t *testing.T, cursor []byte, upcomingBytes uint8) {
		decode := func(cursor []byte) (position, error) {
			return decodeCursor(source.PageRequest{Order: source.OrderSource, Cursor: source.NewCursor(string(cursor))})
		}
		original, err := decode(cursor)
		if err != nil {
			return
		}
		require.IsIncreasing(t, append([]imap.UID{original.uid}, original.upcoming...))
		maxBytes := minCursorBytes + int(upcomingBytes)
		encoded := original.encodeUIDCursor(maxBytes)
		require.LessOrEqual(t, len(encoded), maxBytes)
		decoded, err := decode(encoded)
		require.NoError(t, err)
		require.Equal(t, original.uid, decoded.uid)
		require.True(t, slices.Equal(original.upcoming[:len(decoded.upcoming)], decoded.upcoming))
	})
}
