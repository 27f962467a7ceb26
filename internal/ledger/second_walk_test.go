package ledger

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
)

// newFirstWalk has sourceCount sources that need a second walk, and "mail", which needs none and alone has the field subject.
func newFirstWalk(sourceCount int) (first *FirstWalk, names []string) {
	first = &FirstWalk{Query: "subject:fee OR text:fee", Summary: new(api.ExportSummary), InfoByName: map[string]api.SourceInfo{}}
	addSource := func(name, fieldName string, readsByRanges bool) {
		described := api.ExportedSource{SourceExplanation: api.SourceExplanation{Source: name, Searched: true}, ReadsByRanges: readsByRanges}
		first.Summary.Sources = append(first.Summary.Sources, described)
		first.InfoByName[name] = api.SourceInfo{Sortable: true, Fields: map[string]api.FieldInfo{fieldName: {Type: "text"}}}
	}
	for index := range sourceCount {
		names = append(names, fmt.Sprint("cases-", index))
		addSource(names[index], "text", true)
	}
	addSource("mail", "subject", false)
	return first, names
}

func newFailure(code api.SourceCode, detail string) *api.Problem {
	problem := api.NewProblem(api.CodeSourceFailed, "a source failed")
	problem.Sources = []api.SourceFailure{{Source: "cases-1", Code: code, Detail: detail}}
	return problem
}

func TestSecondWalkReadsAnyNumberOfSourcesWithTheFieldsOfAllAcrossOutages(t *testing.T) {
	first, expected := newFirstWalk(1000)
	walk := first.NewSecondWalk()
	var readNames []string
	readGroup := func(request api.SearchRequest) error {
		switch {
		case request.PageToken != "":
			return nil
		case !slices.Contains(request.Sources, "mail"):
			return api.NewProblem(api.CodeInvalidQuery, "unknown field")
		case len(request.Sources) > 70:
			return api.NewProblem(api.CodeTokenBudgetExceeded, "too many sources")
		}
		require.Equal(t, []string{"mail"}, request.DropSources)
		readNames, walk.PageToken = append(readNames, request.Sources[:len(request.Sources)-1]...), "token"
		return newFailure(api.SourceTimeout, "")
	}
	for walk.Run(first, nil, readGroup) != nil {
		stored, err := json.Marshal(walk)
		require.NoError(t, err)
		walk = new(SecondWalk)
		require.NoError(t, json.Unmarshal(stored, walk))
	}
	assert.Equal(t, slices.Concat(expected, expected), readNames, "each source in both orders")
	assert.Empty(t, first.ListUncheckedSources(walk))
}

func TestSourceWhoseSecondWalkDidNotEndIsUnchecked(t *testing.T) {
	first, names := newFirstWalk(2)
	capped := newFailure(api.SourceInvalidResponse, "")
	capped.Sources[0].IsResultCap = true
	for _, scenario := range []struct {
		err                   error
		dropSources, expected []string
	}{
		{err: newFailure(api.SourceInvalidResponse, "status 401"), expected: names[1:]},
		{err: newFailure("a code of a later release", ""), expected: names[1:]},
		{err: capped},
		{dropSources: names[:1], expected: names[:1]},
		{dropSources: names, expected: names},
		{err: api.NewProblem(api.CodeInvalidQuery, "invalid"), expected: names},
		{err: api.NewProblem(api.CodeTokenBudgetExceeded, "too long"), expected: names},
	} {
		walk := first.NewSecondWalk()
		require.NoError(t, walk.Run(first, scenario.dropSources, func(api.SearchRequest) error { return scenario.err }))
		assert.ElementsMatch(t, scenario.expected, first.ListUncheckedSources(walk), scenario)
	}
}

func TestProbeOfTheOppositeOrderDropsEachSourceAtItsFirstRowWithATime(t *testing.T) {
	first, names := newFirstWalk(2)
	walk := first.NewSecondWalk()
	var droppedNames [][]string
	require.NoError(t, walk.Run(first, nil, func(request api.SearchRequest) error {
		if request.Order == SecondWalkOrder {
			return nil
		}
		droppedNames = append(droppedNames, request.DropSources)
		return walk.RecordBatch([]api.Row{
			{Source: names[1], Fields: []byte(`{}`)}, {Source: names[len(droppedNames)-1], Fields: []byte(`{"time":"2024-03-01T08:00:00Z"}`)},
		}, "token")
	}))
	assert.Equal(t, [][]string{nil, names[:1]}, droppedNames)
	assert.Empty(t, first.ListUncheckedSources(walk))
}
