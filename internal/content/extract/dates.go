package extract

import (
	"bytes"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/fedsearch/fedsearch/internal/content/email"
	"github.com/fedsearch/fedsearch/internal/content/pdf"
	"github.com/fedsearch/fedsearch/internal/record"
	"github.com/fedsearch/fedsearch/internal/source"
)

// maxDateCount bounds Result.Dates. It exceeds the dates of maxFileCount documents.
const maxDateCount = 8 * maxFileCount

var (
	// propertyPartNames lists the entries that hold the properties of an Office or OpenDocument file.
	propertyPartNames = []string{"core.xml", "meta.xml"}
	// dateNames lists the elements and attributes of those entries and of XMP that say when a document was written or changed.
	dateNames = []string{"created", "modified", "creation-date", "date", "createdate", "modifydate"}
)

func (x *extraction) addDate(date time.Time) {
	if len(x.result.Dates) < maxDateCount {
		x.result.Dates = append(x.result.Dates, date.UTC())
	} else {
		x.result.AddMissingDateReason(ReasonTooManyParts)
	}
}

// datelessReasons are those of a part whose dates have been read, or whose format gives none.
var datelessReasons = []Reason{ReasonNoResult, ReasonPicture, ReasonScanned, ReasonUnknownCharset, Reason(pdf.FaultUnmapped)}

// IsMedia reports whether r is the reason of an image, an audio file or a video.
func (r Reason) IsMedia() bool { return r == ReasonImage || r == "audio" || r == "video" }

// AddMissingDateReason sets MissingDateReason, unless a part that is unsearchable for reason hides no date. It keeps the first
// reason, except that any other replaces that of a media file.
func (r *Result) AddMissingDateReason(reason Reason) {
	isReplaceable := r.MissingDateReason == "" || r.MissingDateReason.IsMedia() && !reason.IsMedia()
	if isReplaceable && !slices.Contains(datelessReasons, reason) {
		r.MissingDateReason = reason
	}
}

// setMessageDate replaces the dates from firstIndex on, which are those of the attachments of message, by its Date header.
// previousReason is the MissingDateReason before message.
func (x *extraction) setMessageDate(firstIndex int, previousReason Reason, message *email.Part) {
	if date, hasDate := email.ParseDate(message.Header); hasDate {
		x.result.Dates, x.result.MissingDateReason = x.result.Dates[:firstIndex], previousReason
		x.addDate(date)
	}
}

// AddItemDates implements microsoft.Sink. A walk that an earlier release began keeps the times of its rows.
func (s *microsoftSink) AddItemDates(dates []time.Time, isRecurring bool) {
	if s.x.extractor.RuleRevision == source.RuleRevisionFormat6 {
		return
	}
	for _, date := range dates {
		s.x.addDate(date)
	}
	if isRecurring {
		s.x.result.AddMissingDateReason(ReasonRecurring)
	}
}

// AddDate implements pdf.DateSink.
func (s pdfSink) AddDate(date time.Time) { s.x.addDate(date) }

// readPropertyDates returns handler for the entry called name, with a dateHandler around it if that holds properties.
func (x *extraction) readPropertyDates(name string, handler xmlHandler) xmlHandler {
	if slices.Contains(propertyPartNames, strings.ToLower(path.Base(name))) || path.Ext(name) == ".psmdcp" {
		return &dateHandler{xmlHandler: handler, x: x}
	}
	return handler
}

// dateHandler records the values of dateNames, and passes every token on.
type dateHandler struct {
	xmlHandler
	x        *extraction
	isInDate bool
}

func (h *dateHandler) startElement(element *xmlElement) error {
	h.isInDate = h.isInDate || slices.Contains(dateNames, string(element.name))
	for _, attribute := range element.attributes {
		if slices.Contains(dateNames, string(attribute.name)) {
			h.parseDate(attribute.value)
		}
	}
	return h.xmlHandler.startElement(element)
}

func (h *dateHandler) endElement(name []byte) error {
	h.isInDate = h.isInDate && !slices.Contains(dateNames, string(name))
	return h.xmlHandler.endElement(name)
}

func (h *dateHandler) addText(text []byte) error {
	if h.isInDate {
		h.parseDate(text)
	}
	return h.xmlHandler.addText(text)
}

// parseDate accepts ISO 8601, with or without a time and a zone.
func (h *dateHandler) parseDate(text []byte) {
	// ParseTimeValue would take a bare year for Unix time.
	if date, isDate, _ := record.ParseTimeValue(bytes.TrimSpace(text)); isDate && bytes.Contains(text, []byte("-")) {
		h.x.addDate(date)
	}
}
