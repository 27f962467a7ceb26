// Package wire sends pipelined IMAP commands, and splits the responses into atoms, strings and lists.
//
// journal/decisions/imap-folders.md says why go-imap does not serve: it fails on the structure of some messages, and hides the
// response codes of a successful command.
package wire

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
)

const readBufferBytes = 64 << 10

// Command is one command of a pipeline.
type Command struct {
	// Text lacks the tag and the final line end. After any other line end the client waits for the server's
	// continuation request: that of a literal from Quote, or of AUTHENTICATE.
	Text string
	// Accepts lists the names of the untagged responses that go to Responses.
	Accepts []string
	// IsBarrier is true of a command that a server starts only after those before it, such as EXAMINE. No earlier
	// response goes to it or to a later command.
	IsBarrier bool
	// Receive, if set, gets each accepted response as it arrives, in place of Responses. Its error ends Execute.
	Receive func(*Response) error
	// Responses and Status are set by Execute. A server may answer pipelined FETCH or STATUS commands at once, and
	// then one of them receives the responses of both.
	Responses []*Response
	Status    *Response

	tag string
}

// NewCommand returns a command that collects the untagged responses called one of accepts.
func NewCommand(text string, accepts ...string) *Command {
	return &Command{Text: text, Accepts: accepts}
}

// ByeError means that the server has announced the end of the connection.
type ByeError struct{ *Response }

func (ByeError) Error() string { return "the server closed the connection" }

// Conn is a connection. It is not safe for concurrent use, and must not be used after an error.
type Conn struct {
	// HasNonSynchronizingLiterals is true if the server has the extension LITERAL+.
	HasNonSynchronizingLiterals bool
	// Observe, if set, sees every response. isAccepted is true if a command has received it.
	Observe func(response *Response, isAccepted bool)

	output   io.Writer
	reader   reader
	tagCount int
}

// NewConn returns a connection over stream. It calls reserve before it allocates memory that grows with a response,
// and returns its error unchanged.
func NewConn(stream io.ReadWriter, reserve func(byteCount int) error) *Conn {
	return &Conn{output: stream, reader: reader{input: bufio.NewReaderSize(stream, readBufferBytes), reserve: reserve}}
}

// ReadGreeting reads the first response of a connection.
func (c *Conn) ReadGreeting() (*Response, error) { return c.receiveResponse(nil) }

// Execute sends commands in one burst, and returns when each has its Status. A refusal is not an error.
func (c *Conn) Execute(commands ...*Command) error {
	var burst []byte
	for index, command := range commands {
		c.tagCount++
		command.tag = "f" + strconv.Itoa(c.tagCount)
		burst = append(burst, command.tag+" "...)
		for rest := command.Text + "\r\n"; rest != "" && command.Status == nil; {
			line, _, _ := strings.Cut(rest, "\r\n")
			literalLength, isLiteral := parseLiteralLength(line)
			rest = rest[len(line)+2:]
			isNonSynchronizing := isLiteral && c.HasNonSynchronizingLiterals
			if isNonSynchronizing {
				line = line[:len(line)-1] + "+}"
			}
			burst = append(burst, line+"\r\n"...)
			if !isNonSynchronizing && rest != "" {
				if err := c.exchange(burst, commands[:index+1], true); err != nil {
					return err
				}
				burst = nil
			}
			if command.Status == nil {
				burst = append(burst, rest[:literalLength]...)
				rest = rest[literalLength:]
			}
		}
	}
	return c.exchange(burst, commands, false)
}

func parseLiteralLength(line string) (length int, isLiteral bool) {
	if !strings.HasSuffix(line, "}") {
		return 0, false
	}
	length, err := strconv.Atoi(line[strings.LastIndexByte(line, '{')+1 : len(line)-1])
	return length, err == nil
}

// exchange writes while it reads, because a server stops reading commands when its responses are not read.
func (c *Conn) exchange(burst []byte, commands []*Command, awaitsContinuation bool) error {
	written := make(chan error, 1)
	go func() {
		_, err := c.output.Write(burst)
		written <- err
	}()
	for {
		for len(commands) > 0 && commands[0].Status != nil {
			commands = commands[1:]
		}
		if len(commands) == 0 {
			return <-written
		}
		response, err := c.receiveResponse(commands)
		switch {
		case err != nil:
			return err
		case response.tag == "+" && awaitsContinuation:
			return <-written
		case response.tag == "+":
			// XOAUTH2 describes a failure in a challenge, and reports it after an empty line.
			return cmp.Or(<-written, c.exchange([]byte("\r\n"), commands, true))
		}
	}
}

func (c *Conn) receiveResponse(commands []*Command) (*Response, error) {
	response, err := c.reader.readResponse()
	if err != nil {
		return nil, err
	}
	if response.Name == "BYE" {
		return nil, ByeError{response}
	}
	tag := response.tag
	if response.Name == "ESEARCH" {
		tag = cmp.Or(response.Data.GetElement(0).FindElement("TAG").String(), tag)
	}
	index := findRecipient(commands, tag, response.Name)
	switch {
	case index >= 0 && response.tag == "*" && commands[index].Receive != nil:
		err = commands[index].Receive(response)
	case index >= 0 && response.tag == "*":
		commands[index].Responses = append(commands[index].Responses, response)
	case index >= 0:
		commands[index].Status = response
	case response.tag != "*" && response.tag != "+":
		return nil, ErrSyntax
	}
	if c.Observe != nil {
		c.Observe(response, index >= 0)
	}
	return response, err
}

// findRecipient returns the index of the command that a response belongs to, or -1. The first command is unfinished.
func findRecipient(commands []*Command, tag, responseName string) int {
	recipient := -1
	for index, command := range commands {
		if tag == "*" && index > 0 && command.IsBarrier {
			break
		}
		if command.Status != nil || (command.tag != tag && (tag != "*" || !slices.Contains(command.Accepts, responseName))) {
			continue
		}
		// A server may send the results of several searches before it completes the first.
		if responseName != "SEARCH" || len(command.Responses) == 0 {
			return index
		}
		if recipient < 0 {
			recipient = index
		}
	}
	return recipient
}

// Quote returns text as a string of a command.
func Quote(text string) string {
	if strings.ContainsFunc(text, func(character rune) bool { return character < ' ' || character > '~' }) {
		return fmt.Sprintf("{%d}\r\n%s", len(text), text)
	}
	return quoteString(text)
}

func quoteString(text string) string {
	return `"` + strings.NewReplacer(`\`, `\\`, `"`, `\"`).Replace(text) + `"`
}
