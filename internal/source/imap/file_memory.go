package imap

import (
	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/source"
)

// divideFileMemory divides the memory for one file between the received attachments of a message and the extraction
// of each, so that a message with larger ones is listed, and not refused for ever.
func (c *connector) divideFileMemory(environment source.Environment) {
	const extractionFactor = 2
	attachmentBytes := environment.LimitFileBytes(int(c.options.MaxAttachmentBytes), memoryFactor+extractionFactor)
	c.options.MaxAttachmentBytes = config.ByteSize(attachmentBytes)
	c.maxFileMemoryBytes = max(0, environment.MaxFileMemoryBytes-memoryFactor*attachmentBytes)
}
