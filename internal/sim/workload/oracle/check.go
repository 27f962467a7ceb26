package oracle

import (
	"fmt"
	"math"
	"slices"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/sim/workload/apiclient"
)

// Promise numbers one of the engine's four guarantees.
type Promise int

// The promises.
const (
	// PromiseSamePage is that a token returns the identical page on any node.
	PromiseSamePage Promise = iota + 1
	// PromiseExactlyOnce is that a walk returns every matching row once, in an order independent of the page size.
	PromiseExactlyOnce
	// PromiseKeptPosition is that no failure of a node loses a position, and no change of a source with a key does.
	PromiseKeptPosition
	// PromiseNamedFailure is that a failed source is named, and never skipped silently.
	PromiseNamedFailure
)

// Violation is a reply that breaks a promise.
type Violation struct {
	Promise Promise
	Detail  string
}

func (v *Violation) String() string { return fmt.Sprintf("promise %d: %s", v.Promise, v.Detail) }

// NewViolation returns a Violation with a formatted detail.
func NewViolation(promise Promise, format string, arguments ...any) *Violation {
	return &Violation{Promise: promise, Detail: fmt.Sprintf(format, arguments...)}
}

// State is the progress of a walk: what a token stands for. CheckReply never modifies the State that it is given.
type State struct {
	// Positions holds, for each stream of the search, the position after its last delivered row. It is negated if the
	// engine reads a descending source in ascending order.
	Positions []int32 `json:"positions"`
	RowOffset int64   `json:"row_offset"`
	// OrderDigest identifies the sequence of delivered rows.
	OrderDigest uint64 `json:"order_digest"`
	// SortKey is the highest key delivered in a time order.
	SortKey int64 `json:"sort_key"`
	// Reordered is true after an incomplete page or a restart, which may move rows later in the walk.
	Reordered bool `json:"reordered,omitempty"`
	// Restarted is true after a request with restart_sources.
	Restarted bool `json:"restarted,omitempty"`
	// StartVersion counts the changes that the sources had applied before the first request.
	StartVersion int `json:"start_version,omitempty"`
	// IsAtEnd is true after the last page.
	IsAtEnd bool `json:"is_at_end,omitempty"`
	// NeededRowCount counts the rows that the sources must have sent, after the best pushdown.
	NeededRowCount int64 `json:"needed_row_count"`
}

// NewState returns the state before the first page.
func (s *Search) NewState() State {
	return State{Positions: make([]int32, len(s.streams)), SortKey: math.MinInt64}
}

// CheckReply checks the reply to request, whose token stands for state, and returns the state after it. A refusal
// that the API allows leaves the state as it is.
func (s *Search) CheckReply(state State, request *api.SearchRequest, reply *apiclient.Reply) (State, *Violation) {
	switch {
	case reply.Malformed != "":
		return state, NewViolation(PromiseExactlyOnce, "malformed page: %s", reply.Malformed)
	case reply.Problem != nil:
		return state, s.checkProblem(request, reply)
	case reply.Page == nil:
		return state, nil
	case max(len(reply.Page.PageToken), len(reply.Page.NextPageToken)) > api.MaxTokenLength:
		return state, NewViolation(PromiseKeptPosition, "a token is longer than %d characters", api.MaxTokenLength)
	}
	page := reply.Page
	if !page.Exported {
		if violation := s.checkPageInfo(state, request, reply); violation != nil {
			return state, violation
		}
	}
	c := &rowChecker{Search: s, state: StartPage(state, request, reply), buffer: make([]byte, 0, 2048)}
	c.state.Positions = slices.Clone(state.Positions)
	c.state.Reordered = c.state.Reordered || !page.Complete
	c.span = s.oracle.getSpan(c.state.StartVersion, reply.LastVersion)
	c.requestSpan = s.oracle.getSpan(reply.FirstVersion, reply.LastVersion)
	for index := range page.Rows {
		if violation := c.consumeRow(&page.Rows[index]); violation != nil {
			return state, violation
		}
	}
	c.state.IsAtEnd = page.NextPageToken == ""
	if violation := c.checkRemainingRows(c.state.IsAtEnd); violation != nil {
		return state, violation
	}
	return c.state, nil
}

// StartPage returns the state that the page_token of reply stands for, given that of the request's token.
func StartPage(state State, request *api.SearchRequest, reply *apiclient.Reply) State {
	if request.PageToken == "" {
		state.StartVersion = reply.FirstVersion
	}
	if len(request.RestartSources) > 0 {
		state.Restarted, state.Reordered = true, true
	}
	return state
}

// IsLostPosition reports whether code means that a repeated request will fail too, until the source is restarted.
func IsLostPosition(code api.SourceCode) bool {
	return code == api.SourceChanged || code == api.SourceCursorExpired || code == api.SourceCursorLoop
}

func (s *Search) checkProblem(request *api.SearchRequest, reply *apiclient.Reply) *Violation {
	switch code := reply.Problem.Code; {
	case code == api.CodeOverloaded, code == api.CodeTokenBudgetExceeded && request.PageToken == "":
		return nil
	case code == api.CodeSourceFailed:
		return s.checkFailures(reply.Problem.Sources, reply)
	}
	return NewViolation(PromiseKeptPosition, "a valid request was refused with %v", reply.Problem)
}

func (s *Search) checkFailures(failures []api.SourceFailure, reply *apiclient.Reply) *Violation {
	if len(failures) == 0 {
		return NewViolation(PromiseNamedFailure, "a refused or incomplete page names no source")
	}
	for _, failure := range failures {
		streamIndex, ok := s.streamIndexes[failure.Source]
		if !ok || failure.Code == "" {
			return NewViolation(PromiseNamedFailure, "failure of source %q with code %q: the source is not searched or the code is missing", failure.Source, failure.Code)
		}
		// Before any change, these codes can only answer an injected fault.
		rows, span := s.streams[streamIndex], s.oracle.getSpan(0, reply.LastVersion)
		isChanged := span.first[rows.sourceIndex] != span.last[rows.sourceIndex]
		if reply.LastVersion > 0 && IsLostPosition(failure.Code) && (!rows.lacksKey || !isChanged) {
			return NewViolation(PromiseKeptPosition, "the %s source %q lost its position: %s: %s", rows.settings.GetClass(), failure.Source, failure.Code, failure.Detail)
		}
	}
	return nil
}

func (s *Search) checkPageInfo(state State, request *api.SearchRequest, reply *apiclient.Reply) *Violation {
	page := reply.Page
	rowCount, pageSize := len(page.Rows), *request.PageSize
	switch {
	case page.RowOffset != state.RowOffset:
		return NewViolation(PromiseExactlyOnce, "row_offset is %d, expected %d", page.RowOffset, state.RowOffset)
	case rowCount > pageSize || page.StopReason == api.StopPageFull && rowCount != pageSize:
		return NewViolation(PromiseExactlyOnce, "%d rows with stop_reason %s and page_size %d", rowCount, page.StopReason, pageSize)
	case page.StopReason == api.StopEnd && page.NextPageToken != "":
		return NewViolation(PromiseExactlyOnce, "stop_reason end with a next_page_token")
	case page.Complete && len(page.UnavailableSources) > 0:
		return NewViolation(PromiseNamedFailure, "a complete page lists unavailable_sources")
	case page.Complete:
		return nil
	case !request.AllowIncomplete:
		return NewViolation(PromiseNamedFailure, "an incomplete page without allow_incomplete")
	}
	return s.checkFailures(page.UnavailableSources, reply)
}
