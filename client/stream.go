package client

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"

	"github.com/fedsearch/fedsearch/api"
)

const streamBufferBytes = 256 << 10

// errTokenExpired is retried, unlike the problem that it stands for, because the next attempt has a new token.
var errTokenExpired = errors.New("the bearer token expired during the stream")

// streamEvent is what one line means for its stream. The zero value lets it continue.
type streamEvent struct {
	checkpoint string
	// isProgress resets the count of consecutive attempts.
	isProgress bool
	isLast     bool
	problem    *api.Problem
}

// lineHandler handles one NDJSON line, and fails only if that is malformed. isFirst marks the first of a response.
type lineHandler func(text []byte, isFirst bool) (streamEvent, error)

// followStream posts request and handles each line. When the stream fails, it resumes from the last checkpoint.
func (c *Client) followStream(ctx context.Context, target string, request api.SearchRequest, handleLine lineHandler) error {
	if err := validateEncoding(request); err != nil {
		return err
	}
	for attemptCount := 1; ; attemptCount++ {
		err := c.readStream(ctx, target, request, func(text []byte, isFirst bool) (streamEvent, error) {
			event, err := handleLine(text, isFirst)
			if event.isProgress {
				attemptCount = 1
			}
			if event.checkpoint != "" {
				// A token does not record that the caller has dropped a source which cannot serve the order.
				request = api.SearchRequest{PageToken: event.checkpoint, AllowIncomplete: request.AllowIncomplete, DropSources: request.DropSources}
			}
			return event, err
		})
		if err == nil {
			return nil
		}
		if err := c.waitForRetry(ctx, err, attemptCount); err != nil {
			return err
		}
	}
}

// readStream reads one response. It returns nil after the last line.
func (c *Client) readStream(ctx context.Context, target string, request api.SearchRequest, handleLine lineHandler) error {
	response, err := c.sendRequest(ctx, http.MethodPost, target, request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	lines := bufio.NewScanner(response.Body)
	lines.Buffer(make([]byte, streamBufferBytes), math.MaxInt)
	for isFirst := true; lines.Scan(); isFirst = false {
		switch event, err := handleLine(lines.Bytes(), isFirst); {
		case err != nil:
			return errors.Join(errors.New("the stream has a cut or malformed line"), lines.Err())
		case event.isLast:
			return nil
		case event.problem == nil:
		case event.problem.Code == api.CodeUnauthenticated && c.options.GetBearerToken != nil:
			return errTokenExpired
		default:
			return event.problem
		}
	}
	if err := lines.Err(); err != nil {
		return fmt.Errorf("read the stream: %w", err)
	}
	return fmt.Errorf("the stream has no end line: %w", io.ErrUnexpectedEOF)
}
