package registry

import "github.com/fedsearch/fedsearch/internal/source"

// sequentialConnector is a source with read_mode: sequential.
type sequentialConnector struct{ source.Connector }

func (c sequentialConnector) Unwrap() source.Connector { return c.Connector }

func (c sequentialConnector) Capabilities() source.Capabilities {
	capabilities := c.Connector.Capabilities()
	capabilities.ReadsSequentially = true
	return capabilities
}
