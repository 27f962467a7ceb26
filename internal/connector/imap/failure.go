package imap

import (
	"errors"
	"regexp"
	"strings"
	"time"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/connector/imap/wire"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/transport/network"
)

// errFetchRefused means that the server cannot deliver one of the requested messages.
var errFetchRefused = source.Errorf(api.SourceUnreachable, "the server refused FETCH")

var errSearchRefused = source.Errorf(api.SourceUnreachable, "the server refused SEARCH")

var errDateRefused = source.Errorf(api.SourceInvalidResponse,
	"the server does not send the date of a message; search in the order interleave, which lists it as unsearchable")

// errDatesChanged means that a message may have passed the cursor, since one without a time ranks first.
var errDatesChanged = &source.Error{Code: api.SourceChanged, Transient: true, Detail: "the server withholds the dates of other messages than " +
	"at the previous page; try again, and if that fails restart this source"}

// errRefusalsChanged means that the messages of a folder or a mailbox may have passed the cursor while it was refused.
var errRefusalsChanged = &source.Error{Code: api.SourceChanged, Transient: true, Detail: "the server refuses other folders or " +
	"mailboxes than at the previous page, which fedsearch check names; try again, and if that fails restart this source"}

// errMessageMoved has a code that is retried.
var errMessageMoved = staleError{source.Errorf(api.SourceUnreachable, "a message was deleted or moved during the request")}

// staleError asks for another attempt on the same session. It wraps the failure to report if none succeeds.
type staleError struct{ error }

func (e staleError) Unwrap() error { return e.error }

func unwrapStaleError(err error) error {
	if stale, isStale := errors.AsType[staleError](err); isStale {
		return stale.error
	}
	return err
}

// localError carries a failure of this process, such as that of a memory account, through the client.
type localError struct{ error }

func classifyConnectionError(err error) error {
	if failure, isLocal := errors.AsType[localError](err); isLocal {
		return failure.error
	}
	farewell, isFarewell := errors.AsType[wire.ByeError](err)
	switch {
	case errors.Is(err, wire.ErrSyntax):
		return source.Errorf(api.SourceInvalidResponse, "a response of the server is not IMAP, or is too long")
	case !isFarewell:
		return network.ClassifyError(err)
	case strings.Contains(farewell.Text, "FETCH failed"):
		// This is how Dovecot refuses a message whose file it cannot read.
		return errFetchRefused
	case isThrottled("", farewell.Response):
		return classifyRefusal("the connection", farewell.Response)
	default:
		// Dovecot also ends a connection when its folder is renamed.
		return staleError{classifyRefusal("the connection", farewell.Response)}
	}
}

var (
	// throttlingPattern matches the limits of Exchange and Gmail, which have no response code.
	throttlingPattern = regexp.MustCompile(`(?i)request is throttled|too many simultaneous connections|exceeded .*bandwidth limits`)
	backoffPattern    = regexp.MustCompile(`(?i)backoff time: *(\d{1,9}) *milliseconds`)
)

// isThrottled reports whether status, which may be nil, refuses the command called commandName because of the load. The codes
// UNAVAILABLE and INUSE do not say that of a FETCH, since they may concern one of its messages.
func isThrottled(commandName string, status *wire.Response) bool {
	return status != nil && status.Name != "OK" &&
		(status.HasCode("LIMIT", "THROTTLED") || throttlingPattern.MatchString(status.Text) || commandName != "FETCH" && isUnavailable(status))
}

func isUnavailable(status *wire.Response) bool { return status.HasCode("UNAVAILABLE", "INUSE") }

// unavailableFetchError counts as errFetchRefused. If no message can be read, it reports a failure that asks for a delay.
type unavailableFetchError struct{ error }

func (e unavailableFetchError) Unwrap() error { return e.error }

func (unavailableFetchError) Is(target error) bool { return target == errFetchRefused }

func getCommandName(command *wire.Command) string {
	name, _, _ := strings.Cut(strings.TrimPrefix(command.Text, "UID "), " ")
	return name
}

// isUnconnected reports whether status, which may be nil, is how Exchange refuses a mailbox after it has accepted the login.
func isUnconnected(status *wire.Response) bool {
	return status != nil && status.Name != "OK" && strings.Contains(strings.ToLower(status.Text), "authenticated but not connected")
}

var hintByCommand = map[string]string{"STARTTLS": "; use imaps:// or enable STARTTLS on the server"}

// checkStatus returns the failure of a command that has run, or nil.
func checkStatus(command *wire.Command) error {
	if command.Status.Name == "OK" {
		return nil
	}
	return classifyRefusal(getCommandName(command), command.Status)
}

// classifyRefusal leaves out the server's text, which may quote a search key.
func classifyRefusal(commandName string, status *wire.Response) error {
	switch {
	case isThrottled(commandName, status):
		failure := source.Errorf(api.SourceRateLimited, "the server throttled %s; it may limit the connections or the requests of a user", commandName)
		if groups := backoffPattern.FindStringSubmatch(status.Text); groups != nil {
			failure.RetryAfter, _ = time.ParseDuration(groups[1] + "ms") // The pattern has checked the digits.
		}
		return failure
	case status.Name == "BAD":
		return source.Errorf(api.SourceInvalidResponse, "the server does not support %s%s", commandName, hintByCommand[commandName])
	case commandName == "FETCH" && isUnavailable(status):
		return unavailableFetchError{source.Errorf(api.SourceRateLimited, "the server refused FETCH as unavailable")}
	case commandName == "FETCH":
		return errFetchRefused
	case commandName == "SEARCH":
		return errSearchRefused
	default:
		return source.Errorf(api.SourceUnreachable, "the server refused %s%s", commandName, hintByCommand[commandName])
	}
}
