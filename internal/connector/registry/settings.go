package registry

import (
	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/source"
)

// declaredConnector adds read_mode and loop_guard to the capabilities of a source.
type declaredConnector struct {
	source.Connector
	settings *config.Source
}

func (c declaredConnector) Unwrap() source.Connector { return c.Connector }

func (c declaredConnector) Capabilities() source.Capabilities {
	capabilities := c.Connector.Capabilities()
	capabilities.ReadsSequentially = capabilities.ReadsSequentially || c.settings.ReadMode == config.ReadModeSequential
	capabilities.RequestsRunAhead = c.settings.LoopGuard == config.LoopGuardRunAhead
	return capabilities
}
