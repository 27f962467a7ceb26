package client

import (
	"context"
	"errors"
	"iter"
	"slices"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/ledger"
)

// CatchUpOptions has the members of api.SearchRequest that a ledger does not determine.
type CatchUpOptions struct {
	AllowIncomplete bool
	DropSources     []string
	// RestartSources applies when a pass resumes.
	RestartSources []string
}

// CatchUpBatch holds rows that the ledger lacked. It may have none.
type CatchUpBatch struct {
	Rows []api.Row
	// Result is set in the last batch.
	Result *CatchUpResult
}

// CatchUpResult describes a finished pass.
type CatchUpResult struct {
	AddedRowCount int64
	// MissingRowCounts counts, for each source, the rows of the ledger that no longer match. They count in every pass.
	MissingRowCounts map[string]int64
	// MovedRowCount counts the mails that have a new id. They are neither added nor missing.
	MovedRowCount int64
	// UncheckedSources names the sources that the pass did not read whole, in each way that they need. None of their rows is missing.
	UncheckedSources []string
	Summary          *api.ExportSummary
}

// passState is the position of an unfinished pass.
type passState struct {
	// PageToken belongs to the first walk. Version 0.7.0 also kept that of the second walk here, once Summary was set.
	PageToken     string             `json:"page_token,omitempty"`
	Summary       *api.ExportSummary `json:"summary,omitempty"`
	AddedRowCount int64              `json:"added_row_count"`
	// UnverifiedSources collects those of every batch of the first walk.
	UnverifiedSources []string `json:"unverified_sources,omitempty"`
	// SecondWalk is nil until the first walk has ended.
	SecondWalk *ledger.SecondWalk `json:"second_walk,omitempty"`
}

// CatchUp reads the search of known again, yields the rows that known lacks, and adds them to it. That finds a row that
// has arrived, or that an edit has moved behind the position of a walk. The rows come in no particular order.
//
// A new mail and a changed row are held in memory until the pass ends, since only then can they be told from a moved mail
// and from another row with the same id. An error ends the iteration, and the next call with the same ledger resumes the pass.
func (c *Client) CatchUp(ctx context.Context, known *Ledger, options CatchUpOptions) iter.Seq2[*CatchUpBatch, error] {
	return func(yield func(*CatchUpBatch, error) bool) {
		if known.state.Pass == nil {
			known.beginWalk(true)
			known.state.Pass = new(passState)
		}
		pass := &catchUpPass{server: c, ledger: known, state: known.state.Pass, options: options, yield: yield}
		switch err := pass.readSources(ctx); {
		case err == nil:
			yield(pass.finish(), nil)
		case !errors.Is(err, errStopped):
			known.recordError(err)
			yield(nil, err)
		}
	}
}

var errStopped = errors.New("the caller has ended the iteration")

type catchUpPass struct {
	server  *Client
	ledger  *Ledger
	state   *passState
	options CatchUpOptions
	// firstWalk is set once that walk has ended.
	firstWalk ledger.FirstWalk
	yield     func(*CatchUpBatch, error) bool
}

func (p *catchUpPass) readSources(ctx context.Context) error {
	list, err := p.ledger.recordScopes(ctx, p.server)
	if err != nil {
		return err
	}
	search := &p.ledger.state
	if p.state.Summary == nil {
		first := api.SearchRequest{Query: search.Query, Sources: search.Sources, AllowIncomplete: p.options.AllowIncomplete}
		if p.state.PageToken != "" {
			first = continueRequest(first, p.state.PageToken)
			first.RestartSources = p.options.RestartSources
		}
		first.DropSources = p.options.DropSources
		if err := p.readWalk(ctx, first); err != nil {
			return err
		}
	}
	p.firstWalk = ledger.FirstWalk{Query: search.Query, Order: search.Order, Summary: p.state.Summary, InfoByName: map[string]api.SourceInfo{}}
	p.firstWalk.RowCounts = p.ledger.rows.CountSeenRows()
	for _, info := range list.Sources {
		p.firstWalk.InfoByName[info.Name] = info
	}
	if p.state.SecondWalk == nil {
		p.state.SecondWalk = p.firstWalk.NewSecondWalk()
		p.state.SecondWalk.PageToken = p.state.PageToken
	}
	return p.state.SecondWalk.Run(&p.firstWalk, p.options.DropSources, func(request api.SearchRequest) error { return p.readWalk(ctx, request) })
}

// restateQuery returns the query of request with its original meaning. In that of an earlier ledger, it inserts AND wherever the node
// refuses a pasted list.
func (p *catchUpPass) restateQuery(ctx context.Context, request api.SearchRequest) (string, error) {
	if p.ledger.state.HasPresentSyntax || request.Query == "" {
		return request.Query, nil
	}
	for text := []rune(request.Query); ; {
		explanation, err := p.server.Explain(ctx, api.ExplainRequest{SearchRequest: api.SearchRequest{Query: string(text), Sources: request.Sources}})
		problem, isProblem := errors.AsType[*api.Problem](err)
		switch {
		case err == nil && explanation.HasChangedReading:
			return "", ErrChangedQuery
		case !isProblem || !problem.LacksOperator || problem.Position < 1 || problem.Position > len(text):
			return string(text), err
		}
		text = slices.Insert(text, problem.Position-1, []rune("AND ")...)
	}
}

func (p *catchUpPass) readWalk(ctx context.Context, request api.SearchRequest) (err error) {
	if request.Query, err = p.restateQuery(ctx, request); err != nil {
		return err
	}
	isFirstWalk := p.state.Summary == nil
	for batch, err := range p.server.streamBatches(ctx, request) {
		if err != nil {
			return err
		}
		p.ledger.recordBatchScopes(batch)
		rows := p.selectNewRows(batch.Rows, isFirstWalk)
		p.state.AddedRowCount += int64(len(rows))
		if isFirstWalk {
			p.state.PageToken = batch.NextPageToken
			p.recordSummary(batch)
		} else {
			err = p.state.SecondWalk.RecordBatch(batch.Rows, batch.NextPageToken)
		}
		if !p.yield(&CatchUpBatch{Rows: rows}, nil) {
			return errStopped
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (p *catchUpPass) recordSummary(batch *Batch) {
	p.state.UnverifiedSources = sortNames(slices.Concat(p.state.UnverifiedSources, batch.UnverifiedSources))
	if batch.NextPageToken != "" {
		return
	}
	p.state.Summary = new(api.ExportSummary)
	if batch.Summary != nil {
		*p.state.Summary = *batch.Summary
	}
	p.state.Summary.UnverifiedSources = sortNames(slices.Concat(p.state.UnverifiedSources, p.state.Summary.UnverifiedSources))
}

func (p *catchUpPass) selectNewRows(rows []api.Row, isFirstWalk bool) (newRows []api.Row) {
	observeRow := p.ledger.rows.ObserveInSecondWalk
	if isFirstWalk {
		observeRow = p.ledger.rows.ObserveInPass
	}
	for _, row := range rows {
		status := observeRow(p.ledger.rows.IdentifyRow(&row))
		if status == ledger.StatusRepeated && isFirstWalk {
			p.ledger.reportRepeat(p.server, &row)
		}
		row.MayRepeat, row.Late = status == ledger.StatusNewVersion, false
		switch {
		case status == ledger.StatusNew || status == ledger.StatusNewVersion || p.ledger.isServedVersion(&row):
			p.ledger.recordDelivery(&row)
			newRows = append(newRows, row)
		case status == ledger.StatusHeld:
			p.ledger.heldRows = append(p.ledger.heldRows, row)
		}
	}
	return newRows
}

func (p *catchUpPass) finish() *CatchUpBatch {
	known := p.ledger.rows
	result := known.FinishPass(&p.firstWalk, p.state.SecondWalk)
	var rows []api.Row
	for _, row := range p.ledger.heldRows {
		if outcome := known.GetOutcome(known.IdentifyRow(&row)); !outcome.IsKnownRow() {
			row.MayRepeat = outcome.HasOtherVersion
			p.ledger.recordDelivery(&row)
			rows = append(rows, row)
		}
	}
	p.ledger.heldRows, p.ledger.state.Pass = nil, nil
	return &CatchUpBatch{Rows: rows, Result: &CatchUpResult{
		AddedRowCount: p.state.AddedRowCount + int64(len(rows)), MissingRowCounts: result.MissingRowCounts,
		MovedRowCount: result.MovedRowCount, UncheckedSources: result.UncheckedSources, Summary: p.state.Summary,
	}}
}
