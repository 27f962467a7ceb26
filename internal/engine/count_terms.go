package engine

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/count"
	"github.com/fedsearch/fedsearch/internal/query"
)

const (
	// maxTermCheckpointBytes leaves space in a request for the terms beside the checkpoint.
	maxTermCheckpointBytes = api.MaxRequestBytes - 2*api.MaxTermBytes
	// maxTermPredicateCount bounds the words, phrases and comparisons of all terms together.
	maxTermPredicateCount = 10_000
)

// termReport holds the terms of a count. The token has only the scope, and the rest of the checkpoint has the terms.
type termReport struct {
	count.TermState
	// queries and firstIndexes are parallel to Terms. addTerms sets firstIndexes.
	queries      []*query.Query
	firstIndexes []int
}

// openTermReport returns nil unless request is a term report. It removes the terms from request and from its checkpoint.
func (e *Engine) openTermReport(request *api.SearchRequest) (*termReport, error) {
	terms, sealed := request.Terms, removeWhitespace(request.PageToken)
	checkpoint, state, err := count.OpenTermState(e.termKeys, sealed)
	request.Terms, request.PageToken = nil, checkpoint
	switch {
	case err != nil:
		return nil, newInvalidTokenProblem(err)
	case state != nil:
		return resumeTermReport(state, terms)
	case terms == nil:
		return nil, nil
	case checkpoint != "":
		return nil, api.NewProblem(api.CodeInvalidRequest, "terms requires query, or a page_token that a count with these terms has returned")
	case len(terms) == 0 || len(terms) > api.MaxTermCount:
		return nil, api.NewProblem(api.CodeInvalidRequest, "terms has %d elements, expected 1 to %d", len(terms), api.MaxTermCount)
	case len(strings.Join(terms, "")) > api.MaxTermBytes:
		return nil, api.NewProblem(api.CodeInvalidRequest, "terms exceeds the limit of %d bytes", api.MaxTermBytes)
	}
	report := &termReport{TermState: count.TermState{Terms: make([]count.StoredTerm, len(terms))}}
	for index, term := range terms {
		report.Terms[index].Typed = term
	}
	return report, nil
}

func resumeTermReport(state *count.TermState, terms []string) (*termReport, error) {
	report := &termReport{TermState: *state}
	if terms != nil && !slices.Equal(terms, report.listTypedTerms()) {
		return nil, api.NewProblem(api.CodeInvalidRequest, "terms differs from the terms with which the count of page_token began")
	}
	for _, stored := range state.Terms {
		if stored.Grammar > query.LatestGrammar {
			return nil, api.NewProblem(api.CodeTokenTooNew, "this node cannot read the terms of page_token; retry on an upgraded node")
		}
		parsed, err := stored.Grammar.Parse(cmp.Or(stored.Text, stored.Typed))
		if err != nil {
			return nil, newInvalidTokenProblem(err)
		}
		report.queries = append(report.queries, parsed)
	}
	return report, nil
}

func (r *termReport) listTypedTerms() []string {
	terms := make([]string, len(r.Terms))
	for index, stored := range r.Terms {
		terms[index] = stored.Typed
	}
	return terms
}

// parseTerms sets queries, or returns one problem with all invalid terms.
func (r *termReport) parseTerms(parser *queryParser) error {
	var invalidTerms []api.InvalidTerm
	var details []string
	predicateCount := 0
	for index := range r.Terms {
		stored := &r.Terms[index]
		parsed, problem := parser.parseTerm(stored.Typed)
		if problem != nil {
			invalidTerms = append(invalidTerms, api.InvalidTerm{Index: index, Term: stored.Typed, Detail: problem.Detail, Position: problem.Position})
			details = append(details, fmt.Sprintf("term %d, %.64q: %s", index+1, stored.Typed, problem.Detail))
			continue
		}
		if predicateCount += parsed.CountTerms(); predicateCount > maxTermPredicateCount {
			return api.NewProblem(api.CodeInvalidRequest, "terms exceeds the limit of %d words, phrases and comparisons", maxTermPredicateCount)
		}
		r.queries, stored.Grammar = append(r.queries, parsed), parsed.GetGrammar()
		if text := parsed.GetText(); text != stored.Typed {
			stored.Text = text
		}
	}
	if invalidTerms == nil {
		return nil
	}
	problem := api.NewProblem(api.CodeInvalidQuery, "%d of %d terms are invalid: %s", len(details), len(r.Terms), strings.Join(details, "; "))
	problem.InvalidTerms = invalidTerms
	return problem
}

// addTerms returns scope with the terms. r may be nil.
func (r *termReport) addTerms(scope *query.Query) *query.Query {
	if r == nil {
		return scope
	}
	var distinct []*query.Query
	distinct, r.firstIndexes = query.OmitRepeatedTerms(r.queries)
	return scope.WithTerms(distinct)
}

// newTally returns the tally at the start of the report, or nil if r is nil.
func (r *termReport) newTally() *count.TermTally {
	if r == nil {
		return nil
	}
	return count.NewTermTally(len(r.Terms))
}

// addCounts adds the counts by term to report, and the terms to its checkpoint.
func (r *termReport) addCounts(report *CountReport, tally *count.TermTally, key []byte) error {
	report.Terms = r.listTypedTerms()
	report.TermCounts = tally.Describe(report.Terms, r.firstIndexes, report.SourceNames, report.End)
	if report.End {
		return nil
	}
	checkpoint, err := (&count.TermState{Terms: r.Terms, Tally: tally}).Seal(key, report.PageToken)
	report.PageToken = checkpoint
	return err
}
