package client

import (
	"context"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/ledger"
)

// repeatFilter drops the repeats of one iteration. A nil filter drops nothing.
type repeatFilter struct {
	server *Client
	ledger *Ledger
}

// newRepeatFilter returns the filter for an iteration that starts at request.
func (c *Client) newRepeatFilter(ctx context.Context, request api.SearchRequest) (*repeatFilter, error) {
	isFromStart := request.PageToken == ""
	switch {
	case c.keepsRepeats:
		return nil, nil //nolint:nilnil // repeatFilter defines nil.
	case c.ledger == nil:
		return &repeatFilter{c, &Ledger{rows: ledger.New(), state: ledgerState{IsFromStart: isFromStart}}}, nil
	case isFromStart:
		if err := c.ledger.checkSearch(request); err != nil {
			return nil, err
		}
	}
	if _, err := c.ledger.recordScopes(ctx, c); err != nil {
		return nil, err
	}
	if isFromStart || request.PageToken != c.ledger.state.NextPageToken {
		c.ledger.beginWalk(isFromStart)
	}
	return &repeatFilter{c, c.ledger}, nil
}

// beginBackwardWalk keeps the rows of a forward walk from being dropped, since their pages are revisited.
func (f *repeatFilter) beginBackwardWalk() {
	if f != nil {
		f.ledger.beginWalk(false)
	}
}

// acceptRow records row, and returns false if it is a repeat. It removes a mark that the ledger disproves.
func (f *repeatFilter) acceptRow(row *api.Row) bool {
	if f == nil {
		return true
	}
	identity := f.ledger.rows.IdentifyRow(row)
	switch f.ledger.rows.Observe(identity) {
	case ledger.StatusRepeated:
		f.ledger.reportRepeat(f.server, row)
		return false
	case ledger.StatusNew:
		row.MayRepeat = row.MayRepeat && (!f.ledger.state.IsFromStart || !identity.HasStableID())
	case ledger.StatusNewVersion:
		row.MayRepeat = true
	default:
	}
	f.ledger.recordDelivery(row)
	return true
}

// acceptRows returns the rows that acceptRow accepts, in the memory of rows.
func (f *repeatFilter) acceptRows(rows []api.Row) []api.Row {
	accepted := rows[:0]
	for _, row := range rows {
		if f.acceptRow(&row) {
			accepted = append(accepted, row)
		}
	}
	return accepted
}

// recordPosition takes the token that follows the accepted rows, or "" if there is none.
func (f *repeatFilter) recordPosition(nextPageToken string, failures []api.SourceFailure) {
	if f != nil {
		f.ledger.state.NextPageToken = nextPageToken
		f.ledger.recordFailures(failures)
	}
}

func (f *repeatFilter) recordError(err error) {
	if f != nil {
		f.ledger.recordError(err)
	}
}
