package imap

import "github.com/fedsearch/fedsearch/internal/source"

// divideFileMemory divides the memory for one file between the received attachments of a message and the extraction
// of each, so that a message with larger ones is listed, and not refused for ever.
func (c *connector) divideFileMemory(environment source.Environment) (attachmentBytes, extractionBytes int) {
	const extractionFactor = 2
	attachmentBytes = environment.LimitFileBytes(int(c.options.MaxAttachmentBytes), memoryFactor+extractionFactor)
	return attachmentBytes, max(0, environment.MaxFileMemoryBytes-memoryFactor*attachmentBytes)
}

// applyFileMemory sets the bounds of r on attachments and on their extraction.
func (r *request) applyFileMemory() {
	r.fileMemory = r.environment.SelectFileMemory(&r.PageRequest)
	var maxExtractionBytes, availableExtractionBytes int
	r.maxAttachmentBytes, maxExtractionBytes = r.divideFileMemory(r.fileMemory.Limit)
	r.availableAttachmentBytes, availableExtractionBytes = r.divideFileMemory(r.fileMemory.Available)
	r.extractor.SetFileMemory(maxExtractionBytes, availableExtractionBytes, r.fileMemory.NewShortageError)
}

func countAttachmentBytes(sections []section) (byteCount int) {
	for _, current := range sections {
		if current.isAttachment {
			byteCount += current.byteCount
		}
	}
	return byteCount
}
