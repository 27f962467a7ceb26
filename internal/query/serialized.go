package query

import (
	"errors"
	"fmt"
)

// Serialized is a Query in the form in which a node sends it to a gateway. It holds everything on which Bind depends besides the
// schema and the name of the source.
type Serialized struct {
	Grammar Grammar
	Text    string
	// ListedTerms are those of WithTerms, and have none themselves.
	ListedTerms []Serialized
}

// Serialize returns the value whose Parse gives a query that binds as q does.
func (q *Query) Serialize() Serialized {
	serialized := Serialized{Grammar: q.grammar, Text: q.GetText()}
	for _, listed := range q.listedTerms {
		serialized.ListedTerms = append(serialized.ListedTerms, listed.Serialize())
	}
	return serialized
}

// Parse is the inverse of Serialize. Its error quotes nothing of the text.
func (s *Serialized) Parse() (*Query, error) {
	if s.Grammar < Grammar1 || s.Grammar > LatestGrammar {
		return nil, fmt.Errorf("the query has grammar %d, expected %d to %d", s.Grammar, Grammar1, LatestGrammar)
	}
	parsed, err := s.Grammar.Parse(s.Text)
	if err != nil {
		return nil, fmt.Errorf("the query is not valid in grammar %d", s.Grammar)
	}
	if len(s.ListedTerms) == 0 {
		return parsed, nil
	}
	terms := make([]*Query, len(s.ListedTerms))
	for index := range terms {
		if len(s.ListedTerms[index].ListedTerms) > 0 {
			return nil, errors.New("a listed term has listed terms")
		}
		if terms[index], err = s.ListedTerms[index].Parse(); err != nil {
			return nil, err
		}
	}
	return parsed.WithTerms(terms), nil
}
