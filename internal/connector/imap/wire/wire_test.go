package wire

import (
	"bufio"
	"io"
	"math"
	"net"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func reserveAny(int) error { return nil }

// startScript returns a connection to a server that expects the lines that start with "C: " and sends the others.
func startScript(t *testing.T, script ...string) *Conn {
	client, server := net.Pipe()
	t.Cleanup(func() { require.NoError(t, client.Close()) })
	go func() {
		defer server.Close()
		input := bufio.NewReader(server)
		for _, line := range script {
			if expected, isExpected := strings.CutPrefix(line, "C: "); isExpected {
				actual, _ := input.ReadString('\n')
				assert.Equal(t, expected+"\r\n", actual)
			} else {
				_, _ = io.WriteString(server, line+"\r\n") // The client reports a closed pipe.
			}
		}
	}()
	return NewConn(client, reserveAny)
}

func TestStringCannotEndItsCommand(t *testing.T) {
	const text = "é\r\nf2 DELETE {1}"
	login := NewCommand("LOGIN " + Quote(`a"\`) + " " + Quote(text))
	require.NoError(t, startScript(t, `C: f1 LOGIN "a\"\\" {17}`, "+ go", "C: é", "C: f2 DELETE {1}", "f1 OK").Execute(login))
	assert.Equal(t, "OK", login.Status.Name)

	refused, next := NewCommand("LOGIN a "+Quote(text)), NewCommand("NOOP")
	require.NoError(t, startScript(t, "C: f1 LOGIN a {17}", "f1 NO [TOOBIG] no", "C: f2 NOOP", "f2 OK").Execute(refused, next))
	assert.True(t, refused.Status.HasCode("TOOBIG"))
}

func TestNonSynchronizingLiteralIsSentUnchanged(t *testing.T) {
	connection := startScript(t, "C: f1 LOGIN a {17+}", "C: é", "C: f2 DELETE {1}", "f1 OK")
	connection.HasNonSynchronizingLiterals = true
	login := NewCommand("LOGIN a " + Quote("é\r\nf2 DELETE {1}"))
	require.NoError(t, connection.Execute(login))
	assert.Equal(t, "OK", login.Status.Name)
}

func TestFailureChallengeIsAnswered(t *testing.T) {
	command := NewCommand("AUTHENTICATE XOAUTH2\r\nAAAA")
	require.NoError(t, startScript(t, "C: f1 AUTHENTICATE XOAUTH2", "+", "C: AAAA", "+ e30=", "C: ", "f1 NO").Execute(command))
	assert.Equal(t, "NO", command.Status.Name)
}

func TestResponsesGoToTheirCommands(t *testing.T) {
	first, second := NewCommand("SEARCH A", "ESEARCH"), NewCommand("SEARCH B", "ESEARCH")
	examine := &Command{Text: "EXAMINE a", Accepts: []string{"EXISTS"}, IsBarrier: true}
	require.NoError(t, startScript(t, "C: f1 SEARCH A", "C: f2 SEARCH B", "C: f3 EXAMINE a",
		`* ESEARCH (TAG "f2") UID ALL 9:7,11`, "* 5 EXISTS", "f2 OK", "f1 OK", "* 6 EXISTS", "f3 OK").Execute(first, second, examine))
	assert.Empty(t, first.Responses)
	ranges, err := ParseSearchResult(second.Responses[0])
	require.NoError(t, err)
	assert.Equal(t, []Range{{7, 9}, {11, 11}}, ranges)
	require.Len(t, examine.Responses, 1)
	assert.EqualValues(t, 6, examine.Responses[0].Number)
}

func TestSplit(t *testing.T) {
	pieces := Set{{1, 5}, {9, 9}, {math.MaxUint32 - 2, math.MaxUint32}}.Split(4)
	assert.Equal(t, []Set{{{1, 4}}, {{5, 5}, {9, 9}, {math.MaxUint32 - 2, math.MaxUint32 - 1}}, {{math.MaxUint32, math.MaxUint32}}}, pieces)
	assert.Equal(t, "1:4294967295", Set{{1, math.MaxUint32}}.Split(math.MaxUint32)[0].String())
}

// FuzzResponse checks that no input makes the reader panic, or allocate what it has not reserved.
func FuzzResponse(f *testing.F) {
	f.Add("* 1 FETCH (BODY[HEADER.FIELDS (To)]<0> {2}\r\nab X (\"a\\\"\" NIL ()))\r\n")
	f.Add("* OK [UIDNEXT 5] x\r\n* SEARCH 1 2 (MODSEQ 3)\r\n* LIST () \"/\" a[b\r\n* X {99999999}\r\n")
	f.Fuzz(func(t *testing.T, input string) {
		r := reader{input: bufio.NewReader(strings.NewReader(input)), reserve: func(byteCount int) error {
			if byteCount > 1<<20 {
				return io.ErrShortBuffer
			}
			return nil
		}}
		for response, err := r.readResponse(); err == nil; response, err = r.readResponse() {
			require.LessOrEqual(t, len(response.Data.List), len(input))
			_, _ = ParseSearchResult(response)
		}
	})
}
