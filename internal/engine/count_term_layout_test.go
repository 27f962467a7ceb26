package engine

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
)

func TestTermReportRefusesTheLayoutOfAList(t *testing.T) {
	cases := []struct {
		term, expectedDetail string
		expectedPosition     int
	}{
		{"1. zebra", "list number", 1},
		{" 12) zebra", "list number", 2},
		{"(3)\u00a0zebra", "list number", 1},
		{"4.\tzebra", "list number", 1},
		{"5\tzebra", "a tab", 2},
		{"café \t\tasked by counsel", "a tab", 6},
		{"zebra\vhorse", "manual line break", 6},
		{"zebra\u2028horse", "manual line break", 6},
		{`"""wire transfer"""`, "doubles quotes", 1},
	}
	request := api.SearchRequest{Query: "*", Terms: []string{"zebra"}}
	for _, current := range cases {
		request.Terms = append(request.Terms, current.term)
	}
	_, err := runCount(t, newTestEngine(t, newTestSources(1, 5, func(int, *testSource) {})), request, 0)
	var problem *api.Problem
	require.ErrorAs(t, err, &problem)
	require.Len(t, problem.InvalidTerms, len(cases))
	for index, current := range cases {
		invalid := problem.InvalidTerms[index]
		assert.Equal(t, index+1, invalid.Index, current.term)
		assert.Contains(t, invalid.Detail, current.expectedDetail, current.term)
		assert.Equal(t, current.expectedPosition, invalid.Position, current.term)
	}
}

func TestTermReportAcceptsNumbersAndOuterWhiteSpace(t *testing.T) {
	terms := []string{"\tzebra\t", "2024 zebra", "1.5 zebra", `"1. zebra"`, "401(k) plan", "7."}
	lines, err := runCount(t, newTestEngine(t, newTestSources(1, 5, func(int, *testSource) {})), api.SearchRequest{Query: "*", Terms: terms}, 0)
	require.NoError(t, err)
	assert.Len(t, lines[len(lines)-1].CountsByTerm, len(terms))
}
