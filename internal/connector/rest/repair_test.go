package rest

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/token"
	"github.com/fedsearch/fedsearch/internal/source"
)

// repairCase is a faulty source, and one of the repairs that its refusal advises.
type repairCase struct {
	mock  sortedAPI
	entry sortedEntry
	// repair changes the API or the entry.
	repair func(mock *sortedAPI, entry *sortedEntry)
	// allowedRefusal, if set, is a part of the error with which the repaired source may still be refused.
	allowedRefusal string
}

func replaceSettings(settings string) func(*sortedAPI, *sortedEntry) {
	return func(_ *sortedAPI, entry *sortedEntry) { entry.settings = settings }
}

func listRepairCases() map[string]repairCase {
	const exactTotal, declaredCap = ", total: total", ", max_results: 60"
	liftCap := func(mock *sortedAPI, _ *sortedEntry) { mock.resultCap = 0 }
	cases := map[string]repairCase{
		"lifted cap below a total": {
			mock: sortedAPI{rows: listSortedRows(0, 460, 3), resultCap: 400}, entry: sortedEntry{response: exactTotal}, repair: liftCap,
		},
		"lifted hidden cap": {
			mock: sortedAPI{rows: listSortedRows(0, 130, 3), resultCap: 100}, entry: sortedEntry{response: ", id: id", settings: "ordered_by: id"}, repair: liftCap,
		},
		"lifted declared cap": {
			mock: sortedAPI{rows: listSortedRows(0, 90, 3), resultCap: 60}, entry: sortedEntry{response: declaredCap},
			repair: func(mock *sortedAPI, entry *sortedEntry) { mock.resultCap, entry.response = 0, "" },
		},
		"deletions below a cap": {
			mock: sortedAPI{rows: listSortedRows(0, 420, 1), resultCap: 400}, entry: sortedEntry{response: exactTotal},
			repair: func(mock *sortedAPI, _ *sortedEntry) { mock.rows = append(mock.rows[:100:100], mock.rows[130:]...) },
		},
	}
	for _, nullCount := range []int{0, 30} {
		cases[fmt.Sprint("added null_keys at a cap after ", nullCount)] = repairCase{
			mock: sortedAPI{rows: listSortedRows(nullCount, 150, 12), resultCap: 60}, entry: sortedEntry{response: declaredCap},
			repair: replaceSettings("null_keys: first"), allowedRefusal: "result cap",
		}
	}
	for _, nullCount := range []int{3, 30} {
		for _, nullKeys := range [][2]string{{"last", "first"}, {"none", "first"}, {"first", "last"}, {"none", "last"}} {
			for _, settings := range []string{"null_keys: " + nullKeys[1], "null_keys: " + nullKeys[0] + "\nread_mode: sequential"} {
				cases[fmt.Sprintf("%d nulls, %s to %q", nullCount, nullKeys[0], settings)] = repairCase{
					mock:  sortedAPI{rows: listSortedRows(nullCount, 50, 2), hasNullsLast: nullKeys[1] == "last"},
					entry: sortedEntry{settings: "null_keys: " + nullKeys[0]}, repair: replaceSettings(settings),
				}
			}
		}
	}
	return cases
}

// checkRepair reports whether the walk was refused before the repair.
func checkRepair(t *testing.T, testCase repairCase, order api.Order) (wasRefused bool) {
	key, mock, entry := token.GenerateKey(), testCase.mock, testCase.entry
	server, reader := startAPI(t, mock.serve), newPageReader(order, 17)
	if reader.readToEnd(t, newEngine(t, key, sourceEntry{server.url, entry.format()})); reader.err == nil {
		return false
	}
	server.applyChange(func() { testCase.repair(&mock, &entry) })
	reader.readToEnd(t, newEngine(t, key, sourceEntry{server.url, entry.format()}))
	if testCase.allowedRefusal != "" && reader.err != nil {
		require.ErrorContains(t, reader.err, testCase.allowedRefusal)
	} else {
		require.NoError(t, reader.err)
	}
	reader.requireNoSilentFault(t, mock.listIDs())
	return true
}

func TestRefusedTokenLosesNoRowAfterTheAdvisedRepair(t *testing.T) {
	t.Parallel()
	for name, testCase := range listRepairCases() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			refusalCount := 0
			for testCase.entry.style = range sortedPagings {
				for _, testCase.entry.ordersTiesByID = range []bool{false, true} {
					for _, order := range engineOrders {
						t.Run(fmt.Sprint(testCase.entry.style, ",", testCase.entry.ordersTiesByID, ",", order), func(t *testing.T) {
							if checkRepair(t, testCase, order) {
								refusalCount++
							}
						})
					}
				}
			}
			require.Positive(t, refusalCount)
		})
	}
}

// Earlier releases gave leading rows without a time such a position if null_keys named the wrong end.
func TestStoredPositionAmongMisplacedNullsIsRefusedAfterTheRepair(t *testing.T) {
	t.Parallel()
	mock := &sortedAPI{rows: listSortedRows(30, 0, 1)}
	server := startAPI(t, mock.serve)
	request := source.PageRequest{Order: source.OrderOldest, UsesContract: true}
	rows, err := walkRows(t, openConnector(t, server.url, sortedEntry{style: "time", settings: "null_keys: last"}.format()), request)
	require.NoError(t, err)
	server.applyChange(func() { mock.rows = listSortedRows(30, 50, 1) })
	request.Cursor = rows[9].cursor
	for _, settings := range []string{"null_keys: first", "read_mode: sequential", ""} {
		_, err := walkRows(t, openConnector(t, server.url, sortedEntry{style: "time", settings: settings}.format()), request)
		requireFailure(t, err, api.SourceChanged, "restart this source")
	}
}
