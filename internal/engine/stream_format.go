package engine

import (
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/engine/merge"
	"github.com/fedsearch/fedsearch/internal/engine/stream"
)

// resetFormatPins gives each source the stream format of its position in the token.
func (w *openedWalk) resetFormatPins() {
	w.formatPins = make([]stream.FormatPin, len(w.token.State.Sources))
	for index := range w.formatPins {
		w.formatPins[index].Store(w.token.State.Sources[index].StreamFormat)
	}
}

// formatRecorder is a iterator.BatchReader that stores the stream formats of the sources that the merge has read. Whether a reply of any
// other source has arrived depends on timing, and a token must not.
type formatRecorder struct {
	iterator.BatchReader
	pins   []stream.FormatPin
	isRead []bool
}

// ReadBatch implements iterator.BatchReader.
func (r *formatRecorder) ReadBatch(index int) (*iterator.Batch, error) {
	batch, err := r.BatchReader.ReadBatch(index)
	r.isRead[index] = r.isRead[index] || batch != nil
	return batch, err
}

func (r *formatRecorder) storeFormats(state *merge.State) {
	for index, isRead := range r.isRead {
		if isRead {
			state.Sources[index].StreamFormat = r.pins[index].Load()
		}
	}
}
