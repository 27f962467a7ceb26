package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/ledger"
)

// The errors of a ledger, which errors.Is recognizes.
var (
	// ErrLedgerFormat and ErrLedgerDamaged come from ReadLedger.
	ErrLedgerFormat  = ledger.ErrFormat
	ErrLedgerDamaged = ledger.ErrDamaged
	// ErrForeignLedger means that a request has another query or other sources than its ledger.
	ErrForeignLedger = errors.New("the ledger belongs to another search")
	// ErrChangedQuery means that CatchUp cannot know what the query of a ledger of version 0.7.0 has meant.
	ErrChangedQuery = errors.New("the query of the ledger has terms that version 0.7.0 joined by AND and that are now a list; " +
		"write AND or a comma between them, and start a new ledger")
)

// Ledger remembers the rows that one search has delivered. It holds hashes and no content, in at most 32 bytes for each
// row. It serves one iteration at a time.
//
// A walk drops a row only if its source, its id and its fields repeat, of which a mail needs only the UIDVALIDITY and
// the header. A row that repeats an id with other fields has MayRepeat. CatchUp takes an edited row for the known one,
// unless its source has been reconfigured, so that its ids may name other records, or had withheld the row's content.
type Ledger struct {
	rows  *ledger.Ledger
	state ledgerState
	// heldRows are the rows of an unfinished pass that may turn out to be moved or edited ones.
	heldRows []api.Row
}

// ledgerState is the part of a Ledger that is stored as JSON.
type ledgerState struct {
	Query   string    `json:"query"`
	Sources []string  `json:"sources,omitempty"`
	Order   api.Order `json:"order"`
	// HasPresentSyntax is false in a ledger that version 0.7.0 has created, whose query a node of that version may have read.
	HasPresentSyntax bool `json:"present_syntax,omitempty"`
	// ScopeHashBySource holds the hash of the first scope in which each source was read, and IDHashBySource that of its first ledger.SplitIDHash.
	ScopeHashBySource map[string][]byte `json:"scopes,omitempty"`
	IDHashBySource    map[string][]byte `json:"id_hashes,omitempty"`
	// WithheldRows holds a hash of each row that was last delivered without its content.
	WithheldRows map[string]bool `json:"withheld_rows,omitempty"`
	// NextPageToken continues the present walk. An iteration that starts elsewhere may revisit pages.
	NextPageToken string `json:"next_page_token,omitempty"`
	// IsFromStart is true if the ledger has every row of the present walk.
	IsFromStart bool `json:"from_start,omitempty"`
	// RepeatingSources names the sources that OnRepeat has reported in the present walk.
	RepeatingSources []string `json:"repeating_sources,omitempty"`
	// Pass is nil unless the present walk is an unfinished pass of CatchUp.
	Pass *passState `json:"pass,omitempty"`
}

// NewLedger returns an empty ledger for the Query, Sources and Order of search.
func NewLedger(search api.SearchRequest) *Ledger {
	return &Ledger{rows: ledger.New(), state: ledgerState{
		Query: search.Query, Sources: sortNames(search.Sources), Order: cmp.Or(search.Order, api.OrderInterleave), HasPresentSyntax: true,
	}}
}

func sortNames(names []string) []string { return slices.Compact(slices.Sorted(slices.Values(names))) }

// ReadLedger returns the ledger that Save has written for search.
func ReadLedger(reader io.Reader, search api.SearchRequest) (_ *Ledger, err error) {
	loaded := new(Ledger)
	if loaded.rows, err = ledger.Read(reader, &loaded.state); err != nil {
		return nil, err
	}
	if err := loaded.checkSearch(search); err != nil {
		return nil, err
	}
	return loaded, nil
}

// Save writes the ledger with a checksum. Call it once the rows that it has delivered are stored. An unfinished pass
// of CatchUp resumes from the result, unless it is holding rows: it then starts again, and still repeats no row.
func (l *Ledger) Save(writer io.Writer) error {
	state := l.state
	if len(l.heldRows) > 0 {
		state.Pass = nil
	}
	return l.rows.Write(writer, state)
}

func (l *Ledger) checkSearch(search api.SearchRequest) error {
	if search.Query != l.state.Query || !slices.Equal(sortNames(search.Sources), l.state.Sources) {
		return fmt.Errorf("%w (query %q, sources %q)", ErrForeignLedger, l.state.Query, l.state.Sources)
	}
	return nil
}

// Add records a row that the caller has from elsewhere, such as a page of Search or a file.
func (l *Ledger) Add(row api.Row) {
	if identity := l.rows.IdentifyRow(&row); !l.rows.Contains(identity) {
		l.rows.Add(identity)
	}
	l.recordDelivery(&row)
}

// GetNextPageToken returns the token at which an iteration continues the last one, or "" if there is none.
func (l *Ledger) GetNextPageToken() string { return l.state.NextPageToken }

// IsMissing reports whether the last pass of CatchUp has found that row, which the ledger has, no longer matches.
func (l *Ledger) IsMissing(row api.Row) bool {
	return l.rows.GetOutcome(l.rows.IdentifyRow(&row)).IsMissing
}

// WithLedger returns a copy of c whose iterators record their rows in shared. An iteration that starts at the last
// NextPageToken of the previous one continues its walk, and so drops the rows that RestartSources repeats. Any other
// iteration may revisit pages, and drops only its own repeats.
//
// Without WithLedger, each iteration has a ledger of its own. With a nil ledger, the iterators drop no row, and their
// memory does not grow.
func (c *Client) WithLedger(shared *Ledger) *Client {
	changed := *c
	changed.ledger, changed.keepsRepeats = shared, shared == nil
	return &changed
}

func (l *Ledger) beginWalk(isFromStart bool) {
	l.rows.BeginWalk()
	l.heldRows = nil
	l.state.NextPageToken, l.state.IsFromStart, l.state.RepeatingSources, l.state.Pass = "", isFromStart, nil, nil
}

// recordScopes precedes the rows of each iteration, and marks the sources whose scope differs from that of their rows.
func (l *Ledger) recordScopes(ctx context.Context, server *Client) (*api.SourceList, error) {
	list, err := server.ListSources(ctx)
	if err != nil {
		return nil, err
	}
	for _, info := range list.Sources {
		if !info.IsScopeStale {
			l.recordScope(info.Name, info.Scope)
		}
	}
	return list, nil
}

// recordBatchScopes takes the scopes in which a stream has read. The list of sources lacks that of a gateway that was down.
func (l *Ledger) recordBatchScopes(batch *Batch) {
	for name, scope := range batch.ScopeBySource {
		l.recordScope(name, scope)
	}
	if batch.Summary == nil {
		return
	}
	for _, source := range batch.Summary.Sources {
		if source.Searched && !source.IsScopeStale {
			l.recordScope(source.Source, source.Scope)
		}
	}
}

func (l *Ledger) recordScope(sourceName, scope string) {
	description, idHash := ledger.SplitIDHash(scope)
	l.recordFirstHash(&l.state.ScopeHashBySource, sourceName, description)
	l.recordFirstHash(&l.state.IDHashBySource, sourceName, idHash)
}

// recordFirstHash stores the hash of the first text of a source that is not empty, and marks the source as rescoped if a later text differs.
func (l *Ledger) recordFirstHash(hashBySource *map[string][]byte, sourceName, text string) {
	if *hashBySource == nil {
		*hashBySource = map[string][]byte{}
	}
	switch first, present := (*hashBySource)[sourceName], l.rows.HashScope(text); {
	case text == "":
	case first == nil:
		(*hashBySource)[sourceName] = present
	case !slices.Equal(first, present):
		l.rows.MarkRescoped(sourceName)
	}
}

// recordFailures marks the sources that were reconfigured, whose restart may deliver other records under known ids.
func (l *Ledger) recordFailures(failures []api.SourceFailure) {
	for _, failure := range failures {
		if failure.Code == api.SourceReconfigured {
			l.rows.MarkRescoped(failure.Source)
		}
	}
}

func (l *Ledger) recordError(err error) {
	if problem, isProblem := errors.AsType[*api.Problem](err); isProblem {
		l.recordFailures(problem.Sources)
	}
}

// reportRepeat calls OnRepeat if row is the first repeat of its source that has no mark.
func (l *Ledger) reportRepeat(server *Client, row *api.Row) {
	if row.MayRepeat || slices.Contains(l.state.RepeatingSources, row.Source) {
		return
	}
	l.state.RepeatingSources = append(l.state.RepeatingSources, row.Source)
	if server.options.OnRepeat != nil {
		server.options.OnRepeat(row.GetReference())
	}
}
