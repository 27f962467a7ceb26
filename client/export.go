package client

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"iter"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/record"
)

// Batch is the rows between two checkpoints of an export, at most 10,000. It may have none.
type Batch struct {
	Rows []api.Row
	// NextPageToken resumes the export after Rows. It is empty in the last batch.
	NextPageToken string
	// UnverifiedSources is that of api.PageInfo, for Rows. In the last batch, Summary holds it instead.
	UnverifiedSources []string
	// ScopeBySource is that of api.ExportLine.
	ScopeBySource map[string]string
	// UnreadRows counts the rows since the previous batch that might have matched if they had been readable. It may be nil.
	UnreadRows *api.UnreadRows
	// Summary is set in the last batch. It names the sources that the query could not search.
	Summary *api.ExportSummary
}

// Export yields every row from request to the end of the results, in the order of paging but much faster. When the
// stream fails, Export resumes it from the last checkpoint. It yields a row only once a checkpoint covers it, and
// drops repeats as WithLedger describes. An error ends the iteration, and the NextPageToken of the last batch resumes it.
func (c *Client) Export(ctx context.Context, request api.SearchRequest) iter.Seq2[*Batch, error] {
	return func(yield func(*Batch, error) bool) {
		filter, err := c.newRepeatFilter(ctx, request)
		if err != nil {
			yield(nil, err)
			return
		}
		for batch, err := range c.streamBatches(ctx, request) {
			if err == nil {
				batch.Rows = filter.acceptRows(batch.Rows)
				filter.recordPosition(batch.NextPageToken, nil)
			}
			filter.recordError(err)
			if !yield(batch, err) {
				return
			}
		}
	}
}

// streamBatches is Export with every row that the server sends.
func (c *Client) streamBatches(ctx context.Context, request api.SearchRequest) iter.Seq2[*Batch, error] {
	return func(yield func(*Batch, error) bool) {
		var decoder rowDecoder
		var rows []api.Row
		// hasAdvanced is true if the token of the last checkpoint of this response was not in isSeen.
		hasAdvanced, isSeen := false, map[[sha256.Size]byte]bool{}
		err := c.followStream(ctx, "v1/export?summary=true", request, func(text []byte, isFirst bool) (event streamEvent, _ error) {
			if isFirst {
				rows, hasAdvanced = nil, false
			}
			if row, ok := decoder.decodeRow(text); ok {
				rows = append(rows, row)
				return event, nil
			}
			var line api.ExportLine
			if err := json.Unmarshal(text, &line); err != nil {
				return event, err
			}
			if line.Row != nil {
				rows = append(rows, *line.Row)
			}
			event.problem = line.Error
			// A checkpoint without rows can precede every failure of one source, so it is progress only before another line.
			event.isProgress = hasAdvanced && (line.Error == nil || line.Error.Code != api.CodeSourceFailed)
			if line.End || line.PageToken != "" {
				digest := sha256.Sum256([]byte(line.PageToken))
				hasAdvanced, isSeen[digest] = !isSeen[digest], true
				event.checkpoint = line.PageToken
				event.isProgress = event.isProgress || len(rows) > 0
				batch := &Batch{Rows: rows, NextPageToken: line.PageToken, UnverifiedSources: line.UnverifiedSources, ScopeBySource: line.ScopeBySource, Summary: line.Summary}
				if batch.UnreadRows = line.UnreadRows; line.Summary != nil {
					batch.UnreadRows = line.Summary.UnreadRows
				}
				event.isLast = !yield(batch, nil) || line.End
				rows = nil
			}
			return event, nil
		})
		if err != nil {
			yield(nil, err)
		}
	}
}

// rowDecoder decodes row lines as the server writes them, in a fraction of the time that encoding/json takes.
type rowDecoder struct {
	parsed record.Record
}

// decodeRow returns false for any other line, and for a row that needs the general decoder.
func (d *rowDecoder) decodeRow(line []byte) (row api.Row, ok bool) {
	content, ok := bytes.CutPrefix(line, []byte(`{"row":`))
	if !ok {
		return row, false
	}
	length, err := d.parsed.Parse(content)
	if err != nil || string(content[length:]) != "}" || len(d.parsed.Members) != 2 {
		return row, false
	}
	source, fields := d.parsed.GetValue("source"), d.parsed.GetValue("fields")
	if source == nil || source[0] != '"' || fields == nil {
		return row, false
	}
	return api.Row{Source: record.FormatValue(source), ID: string(d.parsed.ID), Fields: bytes.Clone(fields)}, true
}
