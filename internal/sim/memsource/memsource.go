// Package memsource connects the engine to simulated sources in memory, so that a test can use a fake clock.
package memsource

import (
	"context"
	"errors"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/base/sleep"
	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/connector/native"
	"github.com/fedsearch/fedsearch/internal/sim/federation"
	"github.com/fedsearch/fedsearch/internal/sim/simsource"
	"github.com/fedsearch/fedsearch/internal/source"
)

// Connector is a source.Connector with the capabilities that a native connector has for the same source.
type Connector struct {
	// Server counts the requests and rows, and takes changes and the faults of paging.
	*simsource.Server
	Name string
	// Latency is the duration of each request: the round trip and the service time.
	Latency time.Duration

	capabilities source.Capabilities
}

// Open returns the connector of one source. It opens no socket.
func Open(settings *federation.Source) (*Connector, error) {
	server, err := simsource.New(settings)
	if err != nil {
		return nil, err
	}
	entryText, err := yaml.Marshal(settings.BuildEngineEntry("memory.invalid:80"))
	if err != nil {
		return nil, err
	}
	entry, err := config.ParseSource(string(entryText))
	if err != nil {
		return nil, err
	}
	remote, err := native.Open(entry, source.Environment{FleetSize: 1, Timeout: time.Minute})
	if err != nil {
		return nil, err
	}
	connector := &Connector{Server: server, Name: settings.Name, Latency: settings.GetRequestLatency(), capabilities: remote.Capabilities()}
	return connector, remote.Close()
}

func (c *Connector) Capabilities() source.Capabilities { return c.capabilities }

// FetchPage reads the rows when half of Latency has passed, and yields them when all of it has.
func (c *Connector) FetchPage(ctx context.Context, request source.PageRequest, yield func(*source.Row) error) (source.Cursor, error) {
	if err := sleep.For(ctx, c.Latency/2); err != nil {
		return source.Cursor{}, err
	}
	rows, nextCursor, readErr := c.ReadRows(request.Filter, string(request.Order), request.Cursor.Value, request.Limit)
	switch err := sleep.For(ctx, c.Latency-c.Latency/2); {
	case err != nil:
		return source.Cursor{}, err
	case errors.Is(readErr, simsource.ErrCursorExpired):
		return source.Cursor{}, source.Errorf(api.SourceCursorExpired, "%v", readErr)
	case readErr != nil:
		return source.Cursor{}, source.Errorf(api.SourceInvalidResponse, "%v", readErr)
	}
	var row source.Row
	for text := range rows {
		if _, err := row.Parse(text); err != nil {
			return source.Cursor{}, source.Errorf(api.SourceInvalidResponse, "%v", err)
		}
		if err := yield(&row); err != nil {
			return source.Cursor{}, err
		}
	}
	if nextCursor == nil {
		return source.Cursor{}, nil
	}
	return source.NewCursor(*nextCursor), nil
}

func (c *Connector) Close() error { return nil }
