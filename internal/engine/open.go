package engine

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/base/suggest"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/engine/limiter"
	"github.com/fedsearch/fedsearch/internal/engine/merge"
	"github.com/fedsearch/fedsearch/internal/engine/plan"
	"github.com/fedsearch/fedsearch/internal/engine/stream"
	"github.com/fedsearch/fedsearch/internal/engine/token"
	"github.com/fedsearch/fedsearch/internal/source"
)

// openedWalk is a request that has been reduced to a token, which the caller may use.
type openedWalk struct {
	engine *Engine
	caller Caller
	token  *token.Token
	// text is the sealed form of token without its row list.
	text string
	// knownFailure, if not nil, is a failure that this request has already waited for.
	knownFailure *merge.SourceError
	// earlierFailures is nil unless the page is merged again because of errWithheldRows. It holds the failures of the first run.
	earlierFailures map[int]*source.Error
	// sources is parallel to the plan's sources, with nil for one that is no longer configured. authorize also clears the caller's endedSources.
	sources []*boundSource
	// sourceNames is parallel to them too, and is shared by the pages of the request.
	sourceNames []string
	// formatPins is parallel to them too.
	formatPins []stream.FormatPin
	// hidesUnread is parallel to them once describeUnreadRows has been called.
	hidesUnread []bool
	// unguardedIndexes is set by findUnguardedSources.
	unguardedIndexes []int
	// scopeLogs is parallel to them in an export, and nil otherwise.
	scopeLogs []source.ScopeLog
	// uncertainValues holds the fields with a term that no cached list spells, once hasPrefetchedValues.
	uncertainValues     []*fieldValues
	hasPrefetchedValues bool
	// planning is nil unless the request is for one page.
	planning *limiter.Planning
	// termReport is nil unless the request is a count with terms.
	termReport *termReport
	// lastCheckpoint is the latest checkpoint of a count that a request can hold.
	lastCheckpoint string
}

// openWalk validates request and authorizes caller. A page is always computed from a token that was opened, also a
// first page, so that its page_token reproduces it byte for byte.
func (e *Engine) openWalk(caller Caller, request *api.SearchRequest) (*openedWalk, error) {
	current := &openedWalk{engine: e, caller: caller}
	if err := current.openRequest(request, false); err != nil {
		return nil, err
	}
	return current, nil
}

// openRequest is openWalk. With acceptsCheckpoint, the token may also be the first part of a checkpoint.
func (w *openedWalk) openRequest(request *api.SearchRequest, acceptsCheckpoint bool) error {
	if err := validateRequest(request); err != nil {
		return err
	}
	w.text = removeWhitespace(request.PageToken)
	var err error
	isChanged := true
	if request.PageToken == "" {
		if w.token, err = w.createToken(request); err == nil {
			w.sources = w.engine.findSources(w.token.Plan.Sources)
			w.findUnguardedSources()
		}
		if err == nil && request.StartTime != "" {
			err = w.moveToStartTime(request)
		}
	} else {
		isChanged, err = w.resume(request, acceptsCheckpoint)
		if err == nil {
			err = w.engine.checkQueue(w.caller, w.sourceNames)
		}
	}
	if err == nil && isChanged {
		w.text, err = w.seal(w.token.State)
		if err == nil {
			err = w.open()
		}
	}
	if err != nil {
		return err
	}
	return w.authorize()
}

// checkQueue refuses a request as soon as its sources are known, if the limiter would refuse it later.
func (e *Engine) checkQueue(caller Caller, sourceNames []string) error {
	if e.limiter.CheckQueue(limiter.FormatAccountID(caller.ID, sourceNames)) != nil {
		return newOverloadedProblem()
	}
	return nil
}

// removeWhitespace joins a token that a mail client has wrapped.
func removeWhitespace(text string) string { return strings.Join(strings.Fields(text), "") }

func validateRequest(request *api.SearchRequest) error {
	hasToken := request.PageToken != ""
	switch {
	case request.PageSize != nil && (*request.PageSize < 1 || *request.PageSize > api.MaxPageSize):
		return api.NewProblem(api.CodeInvalidRequest, "page_size is %d, expected 1 to %d", *request.PageSize, api.MaxPageSize)
	case !hasToken && request.Query == "":
		return api.NewProblem(api.CodeInvalidRequest, `query or page_token is required; the query "*" matches every row`)
	case hasToken && (request.Query != "" || request.Sources != nil || request.Order != ""):
		return api.NewProblem(api.CodeInvalidRequest, "page_token holds the query, the sources and the order, so these cannot be given with it")
	case hasToken && request.StartTime != "":
		return api.NewProblem(api.CodeInvalidRequest, "start_time requires query; page_token holds its own position")
	case request.ReadMode != "" && request.ReadMode != api.ReadModeSequential:
		return api.NewProblem(api.CodeInvalidRequest, `read_mode is %.64q, expected "sequential"`, request.ReadMode)
	case request.ReadMode != "" && (hasToken || request.StartTime != ""):
		return api.NewProblem(api.CodeInvalidRequest, "read_mode requires query, and cannot be given with start_time, which needs ranges")
	case token.IsCheckpoint(request.PageToken):
		return newCheckpointProblem()
	case !hasToken && len(request.DropSources) > 0:
		return api.NewProblem(api.CodeInvalidRequest, "drop_sources requires page_token; with query, select the sources with sources")
	case !hasToken && len(request.RestartSources) > 0:
		return api.NewProblem(api.CodeInvalidRequest, "restart_sources requires page_token; a query starts every source")
	case request.Sources != nil && len(request.Sources) == 0:
		return api.NewProblem(api.CodeInvalidRequest, "sources is empty; omit it to search all sources")
	case !slices.Contains([]api.Order{"", api.OrderInterleave, api.OrderNewest, api.OrderOldest}, request.Order):
		return api.NewProblem(api.CodeInvalidRequest, `order is %.64q, expected "interleave", "newest" or "oldest"`, request.Order)
	}
	return nil
}

func (w *openedWalk) createToken(request *api.SearchRequest) (*token.Token, error) {
	e := w.engine
	inputs, err := e.selectSources(w.caller, request.Sources)
	if err != nil {
		return nil, err
	}
	parsed, err := w.parseQuery(request.Query, inputs)
	if err != nil {
		return nil, err
	}
	if err := w.caller.memory.admitNewQuery(parsed, inputs, e.sourcesByName); err != nil {
		return nil, err
	}
	walkPlan := plan.BuildParsed(parsed, cmp.Or(request.Order, api.OrderInterleave), inputs, request.ReadMode == api.ReadModeSequential)
	walkPlan.HasAllSources = request.Sources == nil
	skipped := listSkipped(walkPlan)
	if len(skipped) == len(inputs) {
		return nil, newProblemWithSources(api.CodeInvalidQuery, skipped, "no selected source can match the query")
	}
	var unsortable []api.SourceFailure
	var unsortableIndexes []int
	for index, input := range inputs {
		if walkPlan.Order != api.OrderInterleave && !walkPlan.Sources[index].IsEmpty && !e.sourcesByName[input.Name].capabilities.Sortable {
			unsortable, unsortableIndexes = append(unsortable, newUnsortableFailure(input.Name, walkPlan.Order)), append(unsortableIndexes, index)
		}
	}
	if len(unsortable) > 0 && !request.AllowIncomplete {
		return nil, newProblemWithSources(api.CodeInvalidRequest, unsortable, "leave them out of sources, or set allow_incomplete")
	}
	pageSize := api.DefaultPageSize
	if request.PageSize != nil {
		pageSize = *request.PageSize
	}
	created, err := token.New(walkPlan, pageSize, e.directory)
	if err != nil {
		return nil, api.NewProblem(api.CodeTokenBudgetExceeded, "%v%s", err, e.formatNullKeysAdvice(walkPlan))
	}
	for _, index := range unsortableIndexes {
		created.State.Drop(index)
	}
	return created, nil
}

// selectSources returns the sources that names selects, or if that is nil all that caller may read.
func (e *Engine) selectSources(caller Caller, names []string) ([]plan.Input, error) {
	names, err := e.expandSourcePatterns(caller, names)
	if err != nil {
		return nil, err
	}
	if err := e.checkQueue(caller, names); err != nil {
		return nil, err
	}
	if len(names) == 0 {
		return nil, api.NewProblem(api.CodeForbidden, "none of your groups grants a source")
	}
	names = slices.Compact(slices.Sorted(slices.Values(names)))
	inputs := make([]plan.Input, 0, min(len(names), len(e.sources)))
	var forbidden []api.SourceFailure
	for _, name := range names {
		switch bound := e.sourcesByName[name]; {
		case bound == nil:
			return nil, api.NewProblem(api.CodeInvalidRequest, "sources names %.64q, which is not configured%s", name, suggest.FormatHint(name, e.listReadableNames(caller)))
		case !caller.canRead(name):
			forbidden = append(forbidden, newForbiddenFailure(name))
		default:
			inputs = append(inputs, plan.Input{Name: name, Connector: bound.Connector})
		}
	}
	if len(forbidden) > 0 {
		return nil, newProblemWithSources(api.CodeForbidden, forbidden, "leave them out of sources")
	}
	return inputs, nil
}

func (e *Engine) listReadableNames(caller Caller) []string {
	names := make([]string, 0, len(e.sources))
	for _, bound := range e.sources {
		if caller.canRead(bound.Name) {
			names = append(names, bound.Name)
		}
	}
	return names
}

// resume opens the request's token and applies its changes. It reports whether the token must be sealed again.
func (w *openedWalk) resume(request *api.SearchRequest, acceptsCheckpoint bool) (isChanged bool, err error) {
	if err := w.open(); err != nil {
		return false, err
	}
	opened := w.token
	if opened.IsCheckpoint() && !acceptsCheckpoint {
		return false, newCheckpointProblem()
	}
	w.findUnguardedSources()
	isChanged = w.adoptPageSizes() || !opened.IsKeyCurrent && opened.Bookmark == nil // Opening a bookmark seals it again.
	isChanged = w.adoptFileLimits() || isChanged
	if request.PageSize != nil && *request.PageSize != opened.PageSize {
		opened.PageSize = *request.PageSize
		isChanged = true
	}
	dropped, err := w.findSources("drop_sources", request.DropSources)
	if err != nil {
		return false, err
	}
	restarted, err := w.findSources("restart_sources", request.RestartSources)
	if err != nil {
		return false, err
	}
	if len(restarted) > 0 && opened.State.IsBackward {
		return false, api.NewProblem(api.CodeInvalidRequest, "restart_sources cannot be given with a previous_page_token; use the page_token of the later page")
	}
	for _, index := range restarted {
		if planned := &opened.Plan.Sources[index]; slices.Contains(dropped, index) {
			return false, api.NewProblem(api.CodeInvalidRequest, "drop_sources and restart_sources both name %q", planned.Name)
		} else if !planned.IsEmpty {
			if err := w.restartSource(index); err != nil {
				return false, err
			}
			w.recheckGuard(index)
		}
	}
	for _, index := range dropped {
		opened.State.IsIncomplete = opened.State.IsIncomplete || opened.State.Sources[index].Status != merge.Dropped && hasRowsBefore(opened.State)
		opened.State.Drop(index)
	}
	return isChanged || len(dropped)+len(restarted) > 0, nil
}

// restartSource makes the walk read the source at index again, unless the walk had to leave it out from its first page.
func (w *openedWalk) restartSource(index int) error {
	state := w.token.State
	if failure := w.describeDropped(index); failure.Code == api.SourceUnsupportedOrder {
		return newProblemWithSources(api.CodeInvalidRequest, []api.SourceFailure{failure}, "leave it out of restart_sources")
	}
	if state.HasStartTime() {
		state.RestartAtStartTime(index)
	} else {
		state.Restart(index)
	}
	if w.token.Plan.HasWindow() {
		state.ReleaseSlot(index)
	}
	state.IsIncomplete = true
	return w.renewPlan(index)
}

// findSources returns the indexes in the plan of names, which the request gives in the member memberName.
func (w *openedWalk) findSources(memberName string, names []string) (indexes []int, err error) {
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		index := slices.IndexFunc(w.token.Plan.Sources, func(planned plan.Source) bool { return token.IsSameSource(planned.Name, name) })
		if index < 0 {
			return nil, api.NewProblem(api.CodeInvalidRequest, "%s names %.64q, which is not a source of this page_token", memberName, name)
		}
		indexes = append(indexes, index)
	}
	return indexes, nil
}

func (w *openedWalk) open() (err error) {
	directory := w.engine.directory
	if w.termReport != nil {
		directory = directory.WithQueryExtension(w.termReport.addTerms)
	}
	w.token, err = w.engine.keys.Open(w.text, directory)
	if errors.Is(err, token.ErrTooNew) {
		problem := api.NewProblem(api.CodeTokenTooNew, "this node cannot read page_token, because %v; retry on an upgraded node", err)
		problem.RetryAfterSeconds = 1
		return problem
	}
	if err != nil {
		return newInvalidTokenProblem(err)
	}
	w.token.Plan.Query = w.termReport.addTerms(w.token.Plan.Query)
	w.sources, w.sourceNames = w.engine.findSources(w.token.Plan.Sources), w.token.Plan.ListSourceNames()
	w.resetFormatPins()
	if w.token.Bookmark != nil {
		w.text = w.token.Bookmark.StartText
	}
	return w.caller.memory.admitPlan(w.token.Plan)
}

func newCheckpointProblem() *api.Problem {
	return api.NewProblem(api.CodeInvalidToken, "page_token is a checkpoint of a count, which only /v1/count accepts")
}

func newInvalidTokenProblem(err error) *api.Problem {
	return api.NewProblem(api.CodeInvalidToken, "page_token is invalid: %v", err)
}

func (w *openedWalk) seal(state *merge.State) (string, error) { return w.sealToken(w.token, state) }

func (w *openedWalk) sealToken(sealed *token.Token, state *merge.State) (string, error) {
	text, err := w.engine.keys.Seal(sealed, state)
	if errors.Is(err, token.ErrTooLarge) && !state.HasFailures {
		name := w.token.Plan.Sources[state.Turn].Name
		return "", newSourceProblem([]api.SourceFailure{{Source: name, Code: api.SourceReconfigured, Detail: err.Error()}})
	}
	if err != nil {
		return "", fmt.Errorf("seal token: %w", err)
	}
	return text, nil
}

// authorize binds the plan's sources to the configured ones. A token is not a credential, so this runs on every page.
func (w *openedWalk) authorize() error {
	planned := w.token.Plan.Sources
	var forbidden []api.SourceFailure
	for index := range planned {
		name := planned[index].Name
		if w.sources[index] == nil || slices.Contains(w.caller.endedSources, name) {
			w.sources[index] = nil
			continue
		}
		state := &w.token.State.Sources[index]
		planned[index].IsUnread = state.RowCount == 0 && state.StreamFormat == 0 && !state.IsRestarted
		w.token.Plan.HasProgress = w.token.Plan.HasProgress || state.RowCount > 0
		limits := w.sources[index].Policy.GetDeclaredLimits()
		planned[index].SetLimits(limits.RequestsPerSecond, limits.MaxConcurrency)
		planned[index].IsRemote = w.sources[index].capabilities.AppliesWholeFilter
		planned[index].HasRanges = planned[index].Method.Class == iterator.ClassSeekable && w.sources[index].capabilities.AllowsRanges()
		if planned[index].IsFiltered {
			planned[index].MaxLimit = w.sources[index].capabilities.MaxLimit
		}
		if state.Status != merge.Dropped && !w.caller.canRead(name) {
			forbidden = append(forbidden, newForbiddenFailure(name))
		}
	}
	if len(forbidden) > 0 {
		return newProblemWithSources(api.CodeForbidden, forbidden, "continue without them with drop_sources")
	}
	w.assignHintBytes()
	return nil
}
