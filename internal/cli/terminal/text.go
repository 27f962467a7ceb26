// Package terminal formats pages, errors and progress for a terminal. Text from a source or a server never reaches
// it as a control sequence.
package terminal

import (
	"bytes"
	"context"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"syscall"
	"unicode"

	"github.com/mattn/go-runewidth"
	"golang.org/x/term"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/client"
)

// defaultWidth is the width of output that does not go to a terminal.
const defaultWidth = 160

// GetWidth returns the number of columns of output, and whether it is a terminal.
func GetWidth(output io.Writer) (width int, isTerminal bool) {
	if file, ok := output.(*os.File); ok {
		if width, _, err := term.GetSize(int(file.Fd())); err == nil && width > 0 {
			return width, true
		}
	}
	return defaultWidth, false
}

func isUnsafe(character rune) bool {
	return unicode.IsControl(character) || (character > unicode.MaxLatin1 && unicode.Is(unicode.Bidi_Control, character))
}

// Sanitize replaces each line break or tab by a space, and each other control or direction character by U+FFFD.
func Sanitize(text string) string {
	return strings.Map(func(character rune) rune {
		switch {
		case unicode.IsSpace(character):
			return ' '
		case isUnsafe(character):
			return unicode.ReplacementChar
		default:
			return character
		}
	}, text)
}

// WriteJSON writes value on one line. It also escapes the control characters that JSON allows in a string.
func WriteJSON(output io.Writer, value any) error {
	var encoded, escaped bytes.Buffer
	encoder := json.NewEncoder(&encoded)
	encoder.SetEscapeHTML(false)
	if err := encoder.Encode(value); err != nil {
		return err
	}
	for _, character := range encoded.String() {
		if character != '\n' && isUnsafe(character) {
			fmt.Fprintf(&escaped, `\u%04x`, character)
		} else {
			escaped.WriteRune(character)
		}
	}
	_, err := escaped.WriteTo(output)
	return err
}

// FormatError returns the message of err, then a line for each failed source, or a caret under the fault in query.
func FormatError(err error, query string) string {
	if errors.Is(err, context.Canceled) {
		return "interrupted"
	}
	if dialError, ok := errors.AsType[*net.OpError](err); ok && errors.Is(dialError, syscall.ECONNREFUSED) {
		return fmt.Sprintf("no server listens on %s; check --server, or start one with fedsearch demo or fedsearch serve", dialError.Addr)
	}
	message := Sanitize(err.Error())
	if problem, ok := errors.AsType[*api.Problem](err); ok {
		message += FormatFailures(problem.Sources) + formatCaret(query, problem.Position)
		if problem.Code == api.CodeUnauthenticated {
			message += "\nSign in with: fedsearch login --server URL"
		}
		if problem.Code == client.CodeHTTPError && problem.Status == http.StatusBadRequest {
			message += "\nIf the server uses TLS, --server must start with https://."
		}
	}
	if _, isUntrusted := errors.AsType[x509.UnknownAuthorityError](err); isUntrusted {
		message += "\nAdd the server's certificate authority to those of the system. On Linux, SSL_CERT_FILE can name its PEM file instead."
	}
	return message
}

// FormatFailures returns an indented line for each failure, each after a line break.
func FormatFailures(failures []api.SourceFailure) string {
	var builder strings.Builder
	for _, failure := range failures {
		builder.WriteString("\n  " + Sanitize(fmt.Sprintf("%s: %s: %s", failure.Source, failure.Code, failure.Detail)))
	}
	return builder.String()
}

// formatCaret shows only the part of a long query around position, so that the line does not wrap.
func formatCaret(query string, position int) string {
	const contextWidth = 38
	characters := []rune(Sanitize(query))
	if position < 1 || position > len(characters) {
		return ""
	}
	before, after := string(characters[:position-1]), string(characters[position-1:])
	if excess := runewidth.StringWidth(before) - contextWidth; excess > 0 {
		before = runewidth.TruncateLeft(before, excess+1, ellipsis)
	}
	return "\n  " + before + runewidth.Truncate(after, contextWidth, ellipsis) + "\n  " + strings.Repeat(" ", runewidth.StringWidth(before)) + "^"
}
