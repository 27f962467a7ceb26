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
		{"1,zebra", "list number", 1},
		{`1;"zebra horse"`, "list number", 1},
		{"1.2. zebra", "list number", 1},
		{"1: zebra", "list number", 1},
		{"1)zebra", "list number", 1},
		{"(a) zebra", "list number", 1},
		{"iv) zebra", "list number", 1},
		{"[7] zebra", "list number", 1},
		{"zebra,12", "second column", 6},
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

func TestTermReportRefusesConsecutiveListMarkersAndNotesASingleOne(t *testing.T) {
	node := newTestEngine(t, newTestSources(1, 5, func(int, *testSource) {}))
	for _, markers := range [][2]string{
		{"1 ", "2 "}, {"09 ", "10 "}, {"1.", "2."}, {"1.1 ", "1.2 "}, {"a. ", "b. "}, {"iv. ", "v. "}, {"#1 ", "#2 "}, {"No. 1 ", "No. 2 "},
		{"o ", "o "}, {"-", "-"}, {"–", "–"},
	} {
		terms := []string{markers[0] + "zebra", markers[1] + "horse"}
		_, err := runCount(t, node, api.SearchRequest{Query: "*", Terms: terms}, 0)
		var problem *api.Problem
		require.ErrorAs(t, err, &problem, terms)
		assert.Len(t, problem.InvalidTerms, len(terms), terms)

		lines, err := runCount(t, node, api.SearchRequest{Query: "*", Terms: terms[:1]}, 0)
		require.NoError(t, err, terms)
		notices := lines[len(lines)-1].Notices
		require.Len(t, notices, 1, terms)
		assert.Contains(t, notices[0].Detail, terms[0])
	}
	_, err := runCount(t, node, api.SearchRequest{Query: "*", Terms: []string{"J. Smith", "J. Lee", "5 million", "7 million"}}, 0)
	require.NoError(t, err)
}
