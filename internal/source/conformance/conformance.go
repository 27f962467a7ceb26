// Package conformance is the test suite that every connector must pass.
//
// A connector's test loads ListDocuments into a source, then calls Run with the configuration of that source.
package conformance

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/source"
)

// Subject is a configured source that holds the rows of ListDocuments and no others.
type Subject struct {
	Settings *config.Source
	// Open is the constructor of the connector.
	Open func(*config.Source, source.Environment) (source.Connector, error)
}

var environment = source.Environment{FleetSize: 1, Timeout: time.Minute}

// Run tests the connector of subject.
func Run(t *testing.T, subject Subject) {
	connector, err := subject.Open(subject.Settings, environment)
	require.NoError(t, err)
	defer func() { require.NoError(t, connector.Close()) }()
	var rows []byte
	request := source.PageRequest{Order: source.OrderSource, Limit: connector.Capabilities().MaxPageSize}
	for more := true; more; more = request.Cursor.Valid {
		request.Cursor, err = connector.FetchPage(t.Context(), request, func(row *source.Row) error {
			rows = append(rows, row.JSON...)
			return nil
		})
		require.NoError(t, err)
	}
	for _, document := range ListDocuments() {
		require.Equal(t, 1, bytes.Count(rows, []byte(formatMarker(document.Number))), document.Title)
	}
}
