package imap

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
)

// newStorageServer has the folders in stateByName. Each has the UIDs 1 and 2, or none.
func newStorageServer(stateByName *atomic.Pointer[map[string]folderState]) scriptedServer {
	return scriptedServer{uids: []uint32{1, 2}, getReply: func(words []string) string {
		states := *stateByName.Load()
		state := states[strings.Trim(append(words, "")[1], `"`)]
		switch words[0] {
		case "LIST":
			return "* LIST () NIL " + strings.Join(slices.Sorted(maps.Keys(states)), "\r\n* LIST () NIL ") + "\r\n"
		case "STATUS":
			return fmt.Sprintf("* STATUS %s (MESSAGES %d UIDNEXT %d UIDVALIDITY %d)\r\n", words[1], state.messageCount, state.lastUID+1, state.uidValidity)
		case "EXAMINE":
			return fmt.Sprintf("* %d EXISTS\r\n* OK [UIDNEXT %d]\r\n* OK [UIDVALIDITY %d]\r\n", state.messageCount, state.lastUID+1, cmp.Or(state.uidValidity, 999))
		}
		return ""
	}}
}

func buildFolderStates(names ...string) map[string]folderState {
	stateByName := map[string]folderState{}
	for index, name := range names {
		stateByName[name] = folderState{uidValidity: 100 + uint32(index), lastUID: 2, messageCount: 2}
	}
	return stateByName
}

func TestWalkWaitsForAnAbsentMailStorage(t *testing.T) {
	var manyNames []string
	for index := range maxUnboundedMailboxCount + 1 {
		manyNames = append(manyNames, fmt.Sprint("user", index))
	}
	present, absent := buildFolderStates("INBOX", "Archive"), map[string]folderState{"INBOX": {uidValidity: 200}}
	var stateByName atomic.Pointer[map[string]folderState]
	for _, keys := range []string{"", "mailboxes: [ann, bob]", "mailboxes: [" + strings.Join(manyNames, ", ") + "]"} {
		connector := newStorageServer(&stateByName).openFolder(t, "*", keys)
		for _, order := range []source.Order{source.OrderSource, source.OrderOldest, source.OrderNewest} {
			stateByName.Store(&present)
			request := source.PageRequest{Order: order, MaxHintBytes: connector.Capabilities().MaxHintBytes, Limit: 1000}
			rows, _, err := conformance.FetchRows(t.Context(), connector, request)
			require.NoError(t, err)
			for index, row := range rows[:3] {
				request.Cursor = source.NewCursor(row.Cursor)
				stateByName.Store(&absent)
				conformance.RequireFailure(t, connector, request, api.SourceChanged, "storage")
				stateByName.Store(&present)
				remainder, _, err := conformance.FetchRows(t.Context(), connector, request)
				require.NoError(t, err)
				assert.Equal(t, conformance.ListIDs(rows[index+1:index+2]), conformance.ListIDs(remainder[:1]))
			}
			stateByName.Store(&absent)
			assert.Empty(t, conformance.ReadRows(t, connector, source.PageRequest{Order: order}), "a new search of an empty account")
		}
	}
}

func TestFolderWithANewUIDValidityRepeatsNoMailUnmarked(t *testing.T) {
	names := strings.Fields("A B C")
	original := buildFolderStates(names...)
	var stateByName atomic.Pointer[map[string]folderState]
	listLocations := func(rows []conformance.Row) []string {
		locations := listMember(t, rows, fieldFolder)
		for index, id := range conformance.ListIDs(rows) {
			locations[index] += id[len(id)-1:]
		}
		return locations
	}
	for _, route := range openRoutes(t, newStorageServer(&stateByName).openFolder(t, "*", "")) {
		stateByName.Store(&original)
		rows := conformance.ReadRows(t, route, source.PageRequest{})
		// Each bit of mask selects a folder, and the highest gives it a lower UIDVALIDITY in place of a higher one.
		for mask := 1; mask < 2<<len(names); mask++ {
			changed := maps.Clone(original)
			for index, name := range names {
				if state := changed[name]; mask>>index&1 != 0 {
					state.uidValidity += uint32(50 - 100*(mask>>len(names)))
					changed[name] = state
				}
			}
			stateByName.Store(&changed)
			for index, row := range rows {
				remainder := conformance.ReadRows(t, route, source.PageRequest{Cursor: source.NewCursor(row.Cursor)})
				assert.Subset(t, listLocations(remainder), listLocations(rows[index+1:]), "mask %d, row %d", mask, index)
				assert.Subset(t, listLocations(rows[index+1:]), listLocations(selectUnmarked(remainder)), "mask %d, row %d", mask, index)
			}
		}
	}
}

// readAfterChange reads rowCount rows of an interleave over before, and returns the request for the remainder, which finds after.
func readAfterChange(t *testing.T, connector source.Connector, stateByName *atomic.Pointer[map[string]folderState], before, after map[string]folderState, rowCount int) source.PageRequest {
	stateByName.Store(&before)
	rows := conformance.ReadRows(t, connector, source.PageRequest{})
	stateByName.Store(&after)
	return source.PageRequest{Cursor: source.NewCursor(rows[rowCount-1].Cursor), Limit: 100}
}

func TestInterleaveWaitsForAnAbsentStorageInWhichMailHasArrived(t *testing.T) {
	present := buildFolderStates(strings.Fields("A B C D INBOX")...)
	absent := map[string]folderState{"INBOX": {uidValidity: 200, lastUID: 2, messageCount: 2}}
	var stateByName atomic.Pointer[map[string]folderState]
	for _, keys := range []string{"", "mailboxes: [ann]"} {
		connector := newStorageServer(&stateByName).openFolder(t, "*", keys)
		request := readAfterChange(t, connector, &stateByName, present, absent, 7)
		_, request.Cursor, _ = conformance.FetchRows(t.Context(), connector, request)
		conformance.RequireFailure(t, connector, request, api.SourceChanged, "storage")
		stateByName.Store(&present)
		assert.Subset(t, listMember(t, conformance.ReadRows(t, connector, request), fieldFolder), []string{"D", "INBOX"})
	}
}

// readUntilFailure returns the rows from request on, the request that has failed or ended the walk, and its failure.
func readUntilFailure(t *testing.T, connector source.Connector, request source.PageRequest) (rows []conformance.Row, _ source.PageRequest, _ error) {
	for range 100 {
		fetched, next, err := conformance.FetchRows(t.Context(), connector, request)
		if rows = append(rows, fetched...); err != nil || !next.Valid {
			return rows, request, err
		}
		request.Cursor = next
	}
	require.FailNow(t, "the walk has not ended after 100 replies")
	return nil, request, nil
}

func TestInterleaveWaitsForAbsentFoldersBesideItsInbox(t *testing.T) {
	var stateByName atomic.Pointer[map[string]folderState]
	for _, order := range []string{"INBOX A B C D", "A INBOX B C D", "A B C D INBOX"} {
		for _, keys := range []string{"", "mailboxes: [ann]"} {
			present := buildFolderStates(strings.Fields(order)...)
			absent := map[string]folderState{"INBOX": present["INBOX"], "Trash": {uidValidity: 200}}
			connector := newStorageServer(&stateByName).openFolder(t, "*", keys)
			_, request, err := readUntilFailure(t, connector, readAfterChange(t, connector, &stateByName, present, absent, 5))
			require.ErrorIs(t, err, errStorageAbsent, order)
			stateByName.Store(&present)
			assert.Subset(t, listMember(t, conformance.ReadRows(t, connector, request), fieldFolder), []string{"C", "D"}, order)
		}
	}
}

func TestOnlyInboxWithANewUIDValidityIsReadAgain(t *testing.T) {
	var stateByName atomic.Pointer[map[string]folderState]
	connector := newStorageServer(&stateByName).openFolder(t, "*", "")
	for _, uidValidity := range []uint32{50, 200} {
		for rowCount := 1; rowCount <= 2; rowCount++ {
			before := map[string]folderState{"INBOX": {uidValidity: 100, lastUID: 2, messageCount: 2}, "Trash": {uidValidity: 101}}
			after := map[string]folderState{"INBOX": {uidValidity: uidValidity, lastUID: 2, messageCount: 2}, "Trash": before["Trash"]}
			assert.Len(t, conformance.ReadRows(t, connector, readAfterChange(t, connector, &stateByName, before, after, rowCount)), 2)
		}
	}
}

func TestInterleaveWaitsForSomeAbsentFolders(t *testing.T) {
	knownbug.Run(t, "ends without the folder D", func(t *testing.T) {
		var stateByName atomic.Pointer[map[string]folderState]
		present := buildFolderStates(strings.Fields("INBOX A B C D")...)
		absent := map[string]folderState{"INBOX": present["INBOX"], "B": present["B"], "C": present["C"]}
		connector := newStorageServer(&stateByName).openFolder(t, "*", "")
		_, _, err := readUntilFailure(t, connector, readAfterChange(t, connector, &stateByName, present, absent, 5))
		assert.Error(t, err, "the walk ends without the folder D")
	})
}

func TestNewSearchNoticesAnAbsentMailStorage(t *testing.T) {
	knownbug.Run(t, "ends without a row or a failure", func(t *testing.T) {
		var stateByName atomic.Pointer[map[string]folderState]
		stateByName.Store(new(buildFolderStates("INBOX", "Archive")))
		server := newStorageServer(&stateByName)
		require.Len(t, conformance.ReadRows(t, server.openFolder(t, "*", ""), source.PageRequest{}), 4)
		stateByName.Store(&map[string]folderState{"INBOX": {uidValidity: 200}})
		rows, _, err := conformance.FetchRows(t.Context(), server.openFolder(t, "*", ""), source.PageRequest{})
		assert.True(t, err != nil || len(rows) > 0, "the search ends without a row or a failure")
	})
}

func TestNewMailInManyFinishedFoldersMarksNoEarlierMail(t *testing.T) {
	var stateByName atomic.Pointer[map[string]folderState]
	server := newStorageServer(&stateByName)
	for _, test := range []struct {
		createdCount int
		hasRefusal   bool
	}{{1, false}, {2, false}, {maxCreatedCount, false}, {0, true}, {2, true}} {
		server.getStatus = func(command string) string {
			return map[bool]string{true: "BAD denied"}[test.hasRefusal && strings.Contains(command, `"Refused"`)]
		}
		before := buildFolderStates(strings.Fields("A B C D E F G Refused")...)
		after := maps.Clone(before)
		for name := range strings.FieldsSeq("A B C D") {
			after[name] = folderState{uidValidity: before[name].uidValidity, lastUID: 3, messageCount: 3}
		}
		for index := range test.createdCount {
			after[fmt.Sprint("New", index)] = folderState{uidValidity: 200 + uint32(index), lastUID: 2, messageCount: 2}
		}
		connector := server.openFolder(t, "*", "")
		remainder := conformance.ReadRows(t, connector, readAfterChange(t, connector, &stateByName, before, after, 9))
		assert.Len(t, remainder, 7+2*test.createdCount-map[bool]int{true: 1}[test.hasRefusal], "%+v", test)
		assert.Equal(t, strings.Fields("E F F G G"), listMember(t, selectUnmarked(remainder)[:min(5, len(selectUnmarked(remainder)))], fieldFolder), "%+v", test)
	}
}
