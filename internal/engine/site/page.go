package site

import (
	"cmp"
	"context"
	"encoding/base64"
	"slices"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/base/structcodec"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/engine/plan"
	"github.com/fedsearch/fedsearch/internal/engine/stream"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/record"
	"github.com/fedsearch/fedsearch/internal/scheduler"
	"github.com/fedsearch/fedsearch/internal/scheduler/profile"
	"github.com/fedsearch/fedsearch/internal/source"
)

// maxPageScanFactor times the limit of a page bounds the rows that the gateway scans for it.
const maxPageScanFactor = 1000

// probeDispatcher gathers the health probes of the process, which are due together. A request for each would open as many
// connections as a site has sources.
var probeDispatcher = NewDispatcher(context.Background(), Options{Linger: SharedLinger})

// pageCursor is the cursor of FetchPage.
type pageCursor struct {
	StreamFormat source.StreamFormat
	Continuation iterator.Continuation
}

func (c pageCursor) encode() []byte {
	return base64.RawURLEncoding.AppendEncode(nil, structcodec.Append(nil, &c))
}

// FetchPage serves source.Connector.FetchPage for probes and checks. It yields only the rows that
// pass request.Filter, each with a cursor, whatever cursors the source has. It does not send the Overlay of connector.
func FetchPage(
	ctx context.Context, connector source.Connector, request source.PageRequest, yield func(*source.Row) error,
) (source.Cursor, error) {
	var cursor pageCursor
	if request.Cursor.Valid {
		encoded, _ := base64.RawURLEncoding.DecodeString(request.Cursor.Value)
		if _, err := structcodec.Decode(encoded, &cursor); err != nil {
			return source.Cursor{}, source.Errorf(api.SourceReconfigured, "the cursor is malformed")
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	dispatcher := NewDispatcher(ctx, Options{})
	if request.IsProbe {
		dispatcher = probeDispatcher
	}
	reader := dispatcher.newMemberReader(findBareMember(connector), buildPageOptions(ctx, connector, &request, cursor))
	limit := int64(max(request.Limit, len(request.Locators)))
	demand := iterator.Demand{MinRowCount: limit, MinMatchCount: limit, MaxRowCount: maxPageScanFactor * limit}
	reader.sendDemand(demand)
	defer source.GetMonitor(ctx).SuspendTimeout()() // The Client and the gateway apply the timeout.
	var row source.Row
	for rowCount := int64(0); ; {
		batch, err := reader.Next(ctx, demand)
		if batch == nil {
			return source.NewCursor(string(cursor.encode())), err
		}
		cursor.StreamFormat = reader.options.Definition.FormatPin.Load()
		if len(request.Locators) == 0 { // Rows that are fetched by locator belong to no stream.
			if err := request.ReportStreamFormat(cursor.StreamFormat); err != nil {
				return source.Cursor{}, err
			}
		}
		for index := range batch.Matches {
			if rowCount++; rowCount > limit {
				return source.NewCursor(string(cursor.encode())), nil
			}
			match := &batch.Matches[index]
			cursor.advance(batch, match.Index+1)
			if err := parseMatch(&row, match); err != nil {
				return source.Cursor{}, err
			}
			row.Cursor = cursor.encode()
			if err := yield(&row); err != nil {
				return source.Cursor{}, err
			}
		}
		if batch.IsLast {
			return source.Cursor{}, nil
		}
		cursor.advance(batch, batch.RowCount)
	}
}

func (c *pageCursor) advance(batch *iterator.Batch, rowCount int) {
	if checkpoint, isFound := batch.Resumer.GetContinuation(rowCount); isFound {
		c.Continuation = checkpoint.Continuation
	}
}

func buildPageOptions(ctx context.Context, connector source.Connector, request *source.PageRequest, cursor pageCursor) ReaderOptions {
	definition := &stream.Definition{
		Pushed: query.And(request.Filter, request.Residual), FormatPin: &stream.FormatPin{},
		Rules: stream.Rules{
			KeepsSourceOrder: request.KeepsSourceOrder, UsesContract: request.UsesContract, KeyRules: request.KeyRules,
			RuleRevision:       request.RuleRevision,
			MaxFileMemoryBytes: request.MaxFileMemoryBytes, MaxFileBytes: request.MaxFileBytes, MaxTextBytes: request.MaxTextBytes,
		},
	}
	methods := plan.ListWalkMethods(connector, request.Order, request.ReadsSequentially)
	index := slices.IndexFunc(methods, func(method iterator.Method) bool { return method.Order == request.Order })
	definition.Method = methods[max(index, 0)]
	definition.Capabilities.ReadsSequentially = request.ReadsSequentially
	definition.FormatPin.Store(cmp.Or(cursor.StreamFormat, request.StreamFormat))
	return ReaderOptions{
		Profile:    profile.FromContext(ctx),
		Definition: definition, Start: iterator.Start{Continuation: cursor.Continuation}, Locators: request.Locators,
		Account: pageAccount{request.Memory},
	}
}

// findBareMember returns the member for a method of connector, which the node's overlay has already wrapped.
func findBareMember(connector source.Connector) *Member {
	bare := new(*FindMember(connector))
	bare.Overlay = nil
	return bare
}

// sendDemand sends demand now, or after the Linger of the dispatcher.
func (r *Reader) sendDemand(demand iterator.Demand) {
	if r.Prepare(demand, scheduler.ClassPage); r.dispatcher.options.Linger == 0 {
		r.dispatcher.Flush()
	}
}

// AppendRow appends match as one JSON object, with its id.
func AppendRow(buffer []byte, match *iterator.Match) []byte {
	buffer = record.AppendString(append(buffer, `{"id":`...), match.ID)
	if len(match.Fields) > len("{}") {
		buffer = append(buffer, ',')
	}
	return append(buffer, match.Fields[1:]...)
}

// parseMatch makes row the row of match.
func parseMatch(row *source.Row, match *iterator.Match) error {
	if _, err := row.Parse(AppendRow(nil, match)); err != nil {
		return source.Errorf(api.SourceInvalidResponse, "a row of the gateway's reply is malformed")
	}
	row.Locator = []byte(match.Locator)
	row.MayRepeat = match.MayRepeat
	return nil
}

// pageAccount is the Account of a source.PageRequest.
type pageAccount struct{ memory source.MemoryAccount }

func (a pageAccount) Reserve(byteCount int) error {
	if a.memory == nil {
		return nil
	}
	return a.memory.Reserve(byteCount)
}

func (pageAccount) LimitRetainedBytes(byteCount int) int { return byteCount }

func (pageAccount) CountRequest() {}
