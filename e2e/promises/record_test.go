package promises

import (
	"fmt"
	"regexp"
	"time"

	"github.com/tidwall/gjson"

	"github.com/fedsearch/fedsearch/api"
)

// move says which token of an earlier reply a request sends.
type move string

const (
	moveFirst    move = "first"
	moveNext     move = "next"
	moveBookmark move = "bookmark"
	movePrevious move = "previous"
)

// contentPattern matches the text of a row, a marked id and an opaque cursor.
var contentPattern = regexp.MustCompile(contentMarker + `\d{7}|facade[0-9a-f]{18}\b`)

// exchange is one request with its reply: a page, the rows of an export up to a checkpoint, a count or a problem.
type exchange struct {
	search *search
	move   move
	// origin is the reply that held the request's token. It is nil for moveFirst.
	origin  *exchange
	request api.SearchRequest

	interval
	// Every source read of the reply lies between firstTick and lastTick.
	firstTick, lastTick int64
	// failoverCount counts the earlier attempts that a node did not complete.
	failoverCount int

	problem    *api.Problem
	counts     *api.Counts
	info       api.PageInfo
	rows       []deliveredRow
	bodyDigest uint64
	// isExport means that info has only NextPageToken, UnverifiedSources and Complete.
	isExport bool
	// defect says why the reply is malformed, or has a row that no source ever held.
	defect string
	// leak is row content that the reply has outside its rows.
	leak string
}

type deliveredRow struct {
	*row
	isLate, mayRepeat bool
}

func (e *exchange) recordStart() {
	e.start = time.Now()
	e.firstTick = clock.Load()
}

func (e *exchange) recordEnd() {
	e.end = time.Now()
	e.lastTick = clock.Load()
}

// addRow identifies the version of a row by its text, and compares the other fields.
func (e *exchange) addRow(received api.Row) {
	var found *row
	fields := gjson.GetManyBytes(received.Fields, "text", "custodian", "time")
	if selected := e.search.findSource(received.Source); selected != nil {
		found = selected.findRow(fields[0].Str)
	}
	if found == nil || found.id != received.ID || found.custodian != fields[1].Str || found.time != max(fields[2].Time().Unix(), 0) {
		e.defect = fmt.Sprintf("no selected source had the row %s/%s: %s", received.Source, received.ID, received.Fields)
		return
	}
	e.rows = append(e.rows, deliveredRow{found, received.Late, received.MayRepeat})
}

func (e *exchange) listFailures() []api.SourceFailure {
	if e.problem != nil {
		return e.problem.Sources
	}
	return e.info.UnavailableSources
}

// follow returns the unsent request that makes a move from e.
func (e *exchange) follow(selected move) exchange {
	tokens := map[move]string{moveNext: e.info.NextPageToken, moveBookmark: e.info.PageToken, movePrevious: e.info.PreviousPageToken}
	request := api.SearchRequest{PageToken: tokens[selected], PageSize: e.request.PageSize, AllowIncomplete: e.request.AllowIncomplete}
	return exchange{search: e.search, move: selected, origin: e, request: request}
}

// copyRequest returns e without its reply.
func (e *exchange) copyRequest() exchange {
	return exchange{search: e.search, move: e.move, origin: e.origin, request: e.request}
}
