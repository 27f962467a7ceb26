package pdf

import (
	"time"

	"github.com/pdfcpu/pdfcpu/pkg/pdfcpu/types"
)

// DateSink is a Sink that also receives the times at which the document says that it was created and last changed.
type DateSink interface {
	AddDate(date time.Time)
}

func (r *reader) readDates(properties types.Dict) {
	sink, acceptsDates := r.sink.(DateSink)
	for _, key := range []string{"CreationDate", "ModDate"} {
		if text := r.getText(properties[key]); acceptsDates && text != "" {
			if date, isDate := types.DateTime(text, true); isDate {
				sink.AddDate(date)
			}
		}
	}
}
