// Package registry maps the `type` of a configured source to its connector.
package registry

import (
	"errors"
	"maps"
	"slices"

	"github.com/fedsearch/fedsearch/internal/base/suggest"
	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/connector/common/overlay"
	"github.com/fedsearch/fedsearch/internal/connector/common/pinning"
	"github.com/fedsearch/fedsearch/internal/connector/directory"
	"github.com/fedsearch/fedsearch/internal/connector/imap"
	"github.com/fedsearch/fedsearch/internal/connector/mysql"
	"github.com/fedsearch/fedsearch/internal/connector/native"
	"github.com/fedsearch/fedsearch/internal/connector/opensearch"
	"github.com/fedsearch/fedsearch/internal/connector/postgres"
	"github.com/fedsearch/fedsearch/internal/connector/rest"
	"github.com/fedsearch/fedsearch/internal/connector/s3"
	"github.com/fedsearch/fedsearch/internal/source"
)

var openerByType = map[string]func(*config.Source, source.Environment) (source.Connector, error){
	// One type a line, in alphabetical order.
	"directory":  directory.Open,
	"gateway":    native.OpenGateway,
	"imap":       imap.Open,
	"mysql":      mysql.Open,
	"native":     native.Open,
	"opensearch": opensearch.Open,
	"postgres":   postgres.Open,
	"rest":       rest.Open,
	"s3":         s3.Open,
}

// ListTypes returns the values of `type`, in ascending order.
func ListTypes() []string { return slices.Sorted(maps.Keys(openerByType)) }

// Open validates the type-specific settings and returns the connector. It performs no I/O with the source.
func Open(settings *config.Source, environment source.Environment) (source.Connector, error) {
	open, ok := openerByType[settings.Type]
	if !ok {
		hint := suggest.FormatHint(settings.Type, ListTypes())
		return nil, settings.Errorf("type", "unknown type %q%s", settings.Type, hint)
	}
	opened, err := open(settings, environment)
	if err != nil {
		return nil, err
	}
	connector, err := wrapConnector(settings, opened)
	if err != nil {
		return nil, errors.Join(err, opened.Close())
	}
	return connector, nil
}

// wrapConnector applies the settings that every type of source has.
func wrapConnector(settings *config.Source, opened source.Connector) (source.Connector, error) {
	connector, err := overlay.Wrap(settings, opened)
	if err != nil {
		return nil, err
	}
	connector = pinning.Wrap(settings, connector)
	switch capabilities := connector.Capabilities(); {
	case settings.LoopGuard != config.LoopGuardRunAhead && settings.ReadMode != config.ReadModeSequential:
		return connector, nil
	case settings.LoopGuard != config.LoopGuardRunAhead:
	case capabilities.AppliesWholeFilter:
		return nil, settings.Errorf("loop_guard", "run_ahead requires every row; behind a gateway, set it in the gateway's configuration")
	case capabilities.CursorType != source.CursorOpaque:
		return nil, settings.Errorf("loop_guard",
			"run_ahead requires opaque cursors; with offsets, page numbers and keysets every loop is already caught")
	}
	return declaredConnector{connector, settings}, nil
}
