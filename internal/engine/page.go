package engine

import (
	"encoding/json"
	"slices"
	"strconv"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/merge"
	"github.com/fedsearch/fedsearch/internal/record"
)

// Page is one page of a walk.
//
// It is encoded by hand because encoding/json would validate and compact every row again, which costs as much as
// the rest of a page. A test holds the two encodings equal.
type Page struct {
	api.Page
	// Query, Order and SourceNames describe the walk.
	Query       string
	Order       api.Order
	SourceNames []string
	// SourceRequestCount counts the source requests of the call so far.
	SourceRequestCount int
	// RowListResult is empty in an export.
	RowListResult RowListResult
	// IsHeartbeat marks a page of an export that only repeats the last checkpoint. It holds its tokens, and may
	// hold ScopeBySource with SourceNames.
	IsHeartbeat bool
	// ScopeBySource is that of api.ExportLine.
	ScopeBySource map[string]string
	// UnreadRows is that of api.ExportLine.
	UnreadRows *api.UnreadRows
	// ExportedSources is set on the page that ends an export.
	ExportedSources []api.ExportedSource

	// hasFailedSource is true if a source is unavailable that the walk has not dropped.
	hasFailedSource bool
	releases        []func()
	// mergedRows holds Rows in the order in which they were read.
	mergedRows []merge.Row
}

// Release returns the page's memory to the limiter. Call it after the page has been written.
func (p *Page) Release() {
	for _, release := range p.releases {
		release()
	}
}

func (p *Page) setRows(rows []merge.Row) {
	p.mergedRows = rows
	p.Rows = make([]api.Row, len(rows))
	for index, row := range rows {
		p.Rows[index] = api.Row{Source: p.SourceNames[row.SourceIndex], ID: row.ID, Fields: row.Fields, Late: row.IsLate, MayRepeat: row.MayRepeat}
	}
}

// reverseRows puts rows that were read backward into the user's order. That moves a marked repeat ahead of its unmarked
// original, so the original is marked too. So is a late row, which lies after the page and comes again on a following one.
func (p *Page) reverseRows() {
	slices.Reverse(p.Rows)
	isMarked := map[[2]string]bool{}
	for index := range p.Rows {
		row := &p.Rows[index]
		key := [2]string{row.Source, row.ID}
		if row.MayRepeat || row.Late {
			isMarked[key] = true
		}
		row.MayRepeat = isMarked[key]
	}
}

// AppendJSON appends the body of a search response.
func (p *Page) AppendJSON(buffer []byte) []byte {
	buffer = appendArray(append(buffer, `{"rows":`...), p.Rows, appendRow)
	buffer = appendToken(append(buffer, `,"page_token":`...), p.PageToken)
	if p.NextPageToken != "" {
		buffer = appendToken(append(buffer, `,"next_page_token":`...), p.NextPageToken)
	}
	if p.PreviousPageToken != "" {
		buffer = appendToken(append(buffer, `,"previous_page_token":`...), p.PreviousPageToken)
	}
	if p.NoPreviousReason != "" {
		buffer = record.AppendString(append(buffer, `,"no_previous_reason":`...), string(p.NoPreviousReason))
	}
	buffer = strconv.AppendInt(append(buffer, `,"row_offset":`...), p.RowOffset, 10)
	if p.StartTime != "" {
		buffer = record.AppendString(append(buffer, `,"start_time":`...), p.StartTime)
	}
	buffer = record.AppendString(append(buffer, `,"stop_reason":`...), string(p.StopReason))
	buffer = strconv.AppendBool(append(buffer, `,"complete":`...), p.Complete)
	buffer = appendArray(append(buffer, `,"unavailable_sources":`...), p.UnavailableSources, appendFailure)
	buffer = appendArray(append(buffer, `,"deferred_sources":`...), p.DeferredSources, record.AppendString)
	buffer = appendArray(append(buffer, `,"skipped_sources":`...), p.SkippedSources, appendFailure)
	buffer = appendArray(append(buffer, `,"unverified_sources":`...), p.UnverifiedSources, record.AppendString)
	if len(p.Notices) > 0 {
		buffer = appendArray(append(buffer, `,"notices":`...), p.Notices, appendFailure)
	}
	buffer = strconv.AppendInt(append(buffer, `,"source_count":`...), int64(p.SourceCount), 10)
	buffer = strconv.AppendInt(append(buffer, `,"rows_scanned":`...), p.RowsScanned, 10)
	if p.Profile != nil {
		encoded, _ := json.Marshal(p.Profile) // Strings and finite numbers cannot fail.
		buffer = append(append(buffer, `,"profile":`...), encoded...)
	}
	return append(buffer, "}\n"...)
}

// AppendExportLines appends a line for each row, and a checkpoint unless the walk has ended.
func (p *Page) AppendExportLines(buffer []byte) []byte {
	for _, row := range p.Rows {
		buffer = append(appendRow(append(buffer, `{"row":`...), row), "}\n"...)
	}
	if p.NextPageToken == "" {
		return buffer
	}
	buffer = appendToken(append(buffer, `{"page_token":`...), p.NextPageToken)
	if len(p.UnverifiedSources) > 0 {
		buffer = appendArray(append(buffer, `,"unverified_sources":`...), p.UnverifiedSources, record.AppendString)
	}
	if p.UnreadRows != nil {
		encoded, _ := json.Marshal(p.UnreadRows) // Strings and integers cannot fail.
		buffer = append(append(buffer, `,"unread_rows":`...), encoded...)
	}
	if len(p.ScopeBySource) > 0 {
		encoded, _ := json.Marshal(p.ScopeBySource) // Strings cannot fail.
		buffer = append(append(buffer, `,"scopes":`...), encoded...)
	}
	return append(buffer, "}\n"...)
}

func appendArray[T any](buffer []byte, elements []T, appendElement func([]byte, T) []byte) []byte {
	buffer = append(buffer, '[')
	for index, element := range elements {
		if index > 0 {
			buffer = append(buffer, ',')
		}
		buffer = appendElement(buffer, element)
	}
	return append(buffer, ']')
}

// appendToken appends base64url text, which needs no escapes.
func appendToken(buffer []byte, text string) []byte {
	return append(append(append(buffer, '"'), text...), '"')
}

func appendRow(buffer []byte, row api.Row) []byte {
	buffer = record.AppendString(append(buffer, `{"source":`...), row.Source)
	buffer = record.AppendString(append(buffer, `,"id":`...), row.ID)
	buffer = append(append(buffer, `,"fields":`...), row.Fields...)
	if row.Late {
		buffer = append(buffer, `,"late":true`...)
	}
	if row.MayRepeat {
		buffer = append(buffer, `,"may_repeat":true`...)
	}
	return append(buffer, '}')
}

func appendFailure(buffer []byte, failure api.SourceFailure) []byte {
	buffer = record.AppendString(append(buffer, `{"source":`...), failure.Source)
	buffer = record.AppendString(append(buffer, `,"code":`...), string(failure.Code))
	buffer = record.AppendString(append(buffer, `,"detail":`...), failure.Detail)
	if failure.Sources != nil {
		buffer = appendArray(append(buffer, `,"sources":`...), failure.Sources, record.AppendString)
	}
	return append(buffer, '}')
}
