package engine

import (
	"errors"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/plan"
	"github.com/fedsearch/fedsearch/internal/query"
)

// maxListedPeople bounds the response of ListPeople.
const maxListedPeople = 20

// queryParser parses the new queries of one request.
type queryParser struct {
	schemas   []query.Schema
	directory query.Directory
	// isMarkedTerm is the result of findMarkedTerms for the terms of a report.
	isMarkedTerm map[string]bool
}

func (e *Engine) newQueryParser(caller Caller, inputs []plan.Input) *queryParser {
	parser := &queryParser{schemas: make([]query.Schema, len(inputs)), directory: query.Directory{SourceNames: e.listReadableNames(caller)}}
	for index, input := range inputs {
		parser.schemas[index] = e.sourcesByName[input.Name].capabilities.Schema
	}
	if e.people != nil {
		parser.directory.FindPerson = e.people.FindIdentifiers
	}
	return parser
}

// parse returns text with its names resolved.
func (p *queryParser) parse(text string) (*query.Query, *api.Problem) {
	parsed, err := query.Parse(text)
	if err == nil {
		err = parsed.Check(p.schemas)
	}
	if err == nil {
		parsed, err = parsed.Resolve(p.directory, p.schemas)
	}
	if err == nil {
		return parsed, nil
	}
	problem := api.NewProblem(api.CodeInvalidQuery, "%v", err)
	if queryError, ok := errors.AsType[*query.Error](err); ok {
		problem.Position, problem.LacksOperator = queryError.Position, queryError.LacksOperator
	}
	return nil, problem
}

// parseQuery returns the query of a new walk over inputs. For a term report, it also parses the terms.
func (w *openedWalk) parseQuery(text string, inputs []plan.Input) (*query.Query, error) {
	parser := w.engine.newQueryParser(w.caller, inputs)
	parsed, problem := parser.parse(text)
	if problem != nil {
		return nil, problem
	}
	if w.termReport == nil {
		return parsed, nil
	}
	parser.isMarkedTerm = findMarkedTerms(w.termReport.listTypedTerms())
	if err := w.termReport.parseTerms(parser); err != nil {
		return nil, err
	}
	return w.termReport.addTerms(parsed), nil
}

// ListPeople returns the people in whose name or identifiers a word starts with text.
func (e *Engine) ListPeople(caller Caller, text string) (api.PersonList, error) {
	if err := e.requireAnyGrant(caller); err != nil {
		return api.PersonList{}, err
	}
	return api.PersonList{People: e.people.Search(text, maxListedPeople)}, nil
}

// requireAnyGrant guards the people file, which belongs to no source.
func (e *Engine) requireAnyGrant(caller Caller) error {
	if caller.CanRead != nil && len(e.listReadableNames(caller)) == 0 {
		return api.NewProblem(api.CodeForbidden, "none of your groups grants a source")
	}
	return nil
}
