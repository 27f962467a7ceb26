package merge

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
)

// maxPageCount ends a walk that does not advance.
const maxPageCount = 10_000

// TestScenarios runs the files in testdata. The row order is part of the token format, so a changed result is a fault,
// and no reason to run with -rewrite. The commands are:
//
//	define [slot-budget=N] [fixed-turns]
//	NAME [window=N] [filtered] [fixed-page-size] [empty] [slot-width=N] [row-bytes=N] [extra-row-cost=N]: ROWS
//		Declares the sources, a line each, with their rows from oldest to newest, and starts an interleave.
//		In ROWS, x is a match and . another row; .x*3 repeats a pattern; x@5 has the time 5 and x@none has no time.
//	start order=ORDER
//		Starts again in that order.
//	list
//		Prints the remaining rows, after checking that every page size and batching gives the same.
//	page size=N [down=(NAME,...)] [allow-incomplete]
//		Prints the next page, from a new Walk, as on another node.
//	drop source=NAME, restart source=NAME
//		Change the state as drop_sources and restart_sources do.
//
// The matches of source a are printed as a1, a2 and so on, and a run of them as a2-11.
func TestScenarios(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		var current scenario
		datadriven.RunTest(t, path, func(t *testing.T, data *datadriven.TestData) string {
			switch data.Cmd {
			case "define":
				current = parseScenario(t, data)
				current.start(api.OrderInterleave)
			case "start":
				current.start(api.Order(scanArgument[string](t, data, "order")))
			case "drop":
				current.state.Drop(slices.Index(current.names, scanArgument[string](t, data, "source")))
			case "restart":
				current.state.Restart(slices.Index(current.names, scanArgument[string](t, data, "source")))
			case "list":
				return current.listRemainingRows(t)
			case "page":
				return current.readPage(t, data)
			default:
				data.Fatalf(t, "unknown command %q", data.Cmd)
			}
			return ""
		})
	})
}

type scenario struct {
	plan  Plan
	names []string
	// oldestRows holds the rows as they were declared, and streamRows as the current walk reads them.
	oldestRows, streamRows [][]testRow
	state                  *State
}

// scanArgument returns the zero value if the command has no argument called name.
func scanArgument[T any](t *testing.T, data *datadriven.TestData, name string) (value T) {
	data.MaybeScanArgs(t, name, &value)
	return value
}

func parseScenario(t *testing.T, data *datadriven.TestData) scenario {
	parsed := scenario{plan: Plan{SlotBudget: scanArgument[int](t, data, "slot-budget"), HasFixedTurns: data.HasArg("fixed-turns")}}
	for line := range strings.Lines(data.Input) {
		header, rowsText, _ := strings.Cut(line, ":")
		name, arguments, err := datadriven.ParseLine(header)
		require.NoError(t, err)
		options := &datadriven.TestData{Pos: data.Pos, CmdArgs: arguments}
		planned := &Source{
			Window: 100, IsFiltered: options.HasArg("filtered"), FixedPageSize: options.HasArg("fixed-page-size"), IsEmpty: options.HasArg("empty"),
			SlotWidth: scanArgument[int](t, options, "slot-width"), ExtraRowCost: scanArgument[int](t, options, "extra-row-cost"),
		}
		options.MaybeScanArgs(t, "window", &planned.Window)
		parsed.names, parsed.plan.Sources = append(parsed.names, name), append(parsed.plan.Sources, planned)
		parsed.oldestRows = append(parsed.oldestRows, parseRows(t, name, rowsText, scanArgument[int](t, options, "row-bytes")))
	}
	return parsed
}

func parseRows(t *testing.T, sourceName, text string, byteCount int) (rows []testRow) {
	parseNumber := func(text string) int {
		number, err := strconv.Atoi(text)
		require.NoError(t, err)
		return number
	}
	matchCount := 0
	for word := range strings.FieldsSeq(text) {
		word, timeText, hasTime := strings.Cut(word, "@")
		key := iterator.FirstKey
		if hasTime && timeText != "none" {
			key = iterator.NewTimeKey(time.Unix(0, int64(parseNumber(timeText))), false)
		}
		pattern, countText, hasCount := strings.Cut(word, "*")
		if hasCount {
			pattern = strings.Repeat(pattern, parseNumber(countText))
		}
		for _, symbol := range pattern {
			row := testRow{key: key, byteCount: byteCount}
			if symbol == 'x' {
				matchCount++
				row.id = sourceName + strconv.Itoa(matchCount)
			}
			rows = append(rows, row)
		}
	}
	return rows
}

func (s *scenario) start(order api.Order) {
	s.plan.Order, s.streamRows = order, nil
	for _, rows := range s.oldestRows {
		if rows = slices.Clone(rows); order == api.OrderNewest {
			slices.Reverse(rows)
			for index := range rows {
				rows[index].key = rows[index].key.Reverse()
			}
		}
		s.streamRows = append(s.streamRows, rows)
	}
	s.state = NewState(&s.plan)
}

func (s *scenario) readPage(t *testing.T, data *datadriven.TestData) string {
	reader := newTestReader(s.streamRows, s.state, batching{batchSize: 100})
	for _, name := range scanArgument[[]string](t, data, "down") {
		reader.streams[slices.Index(s.names, name)].isDown = true
	}
	original := s.state.Clone()
	page, err := NewWalk(&s.plan, s.state, reader, Options{AllowIncomplete: data.HasArg("allow-incomplete")}).NextPage(scanArgument[int](t, data, "size"))
	require.Equal(t, original, s.state, "the Walk changed its caller's state")
	if failure, isSourceError := errors.AsType[*SourceError](err); isSourceError {
		return fmt.Sprintf("error: %s %s", s.names[failure.SourceIndex], failure.Err.Code)
	}
	require.NoError(t, err)
	require.Equal(t, s.state.RowOffset+int64(len(page.Rows)), page.Next.RowOffset)
	s.state = page.Next

	output := formatRows(page.Rows) + "\nstop: " + string(page.StopReason)
	for _, failure := range page.Failures {
		output += "\nfailed: " + s.names[failure.SourceIndex]
	}
	for _, index := range ListDeferred(&s.plan, s.state) {
		output += "\ndeferred: " + s.names[index]
	}
	return output
}

func (s *scenario) listRemainingRows(t *testing.T) string {
	expected := s.walkToEnd(t, 1000, batching{batchSize: 1000}, 0)
	for _, pageSize := range []int{1, 2, 3, 7, 10, 11, 1000} {
		for _, split := range []batching{
			{1, false, false}, {1, true, false}, {3, false, false}, {10, true, false}, {1000, true, false}, {7, false, true}, {1000, true, true},
		} {
			for _, readAhead := range []int{0, 50} {
				require.Equal(t, expected, s.walkToEnd(t, pageSize, split, readAhead), "pageSize %d, %+v, readAhead %d", pageSize, split, readAhead)
			}
		}
	}
	return expected
}

// walkToEnd takes all pages from one Walk if it reads ahead, as an export does, and otherwise each from a new one.
func (s *scenario) walkToEnd(t *testing.T, pageSize int, split batching, readAhead int) string {
	var rows []Row
	var walk *Walk
	for state, pageCount := s.state, 0; !state.IsAtEnd(); pageCount++ {
		require.Less(t, pageCount, maxPageCount)
		if walk == nil || readAhead == 0 {
			walk = NewWalk(&s.plan, state, newTestReader(s.streamRows, state, split), Options{ReadAhead: readAhead})
		}
		page, err := walk.NextPage(pageSize)
		require.NoError(t, err)
		require.LessOrEqual(t, len(page.Rows), pageSize)
		require.Equal(t, page.Next.IsAtEnd(), page.StopReason == api.StopEnd)
		rows, state = append(rows, page.Rows...), page.Next
	}
	return formatRows(rows)
}

func formatRows(rows []Row) string {
	getNumber := func(row Row) int {
		number, _ := strconv.Atoi(strings.TrimLeft(row.ID, "abcdefghijklmnopqrstuvwxyz"))
		return number
	}
	words := []string{"rows:"}
	for start, end := 0, 1; start < len(rows); start, end = end, end+1 {
		first := rows[start]
		for end < len(rows) && rows[end].SourceIndex == first.SourceIndex && getNumber(rows[end]) == getNumber(first)+end-start &&
			rows[end].IsLate == first.IsLate && rows[end].MayRepeat == first.MayRepeat {
			end++
		}
		word := first.ID
		if end-start > 1 {
			word += "-" + strconv.Itoa(getNumber(rows[end-1]))
		}
		if first.IsLate {
			word += "(late)"
		}
		if first.MayRepeat {
			word += "(may_repeat)"
		}
		words = append(words, word)
	}
	return strings.Join(words, " ")
}
